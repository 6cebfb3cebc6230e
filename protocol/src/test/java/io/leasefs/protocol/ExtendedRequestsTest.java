package io.leasefs.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.leasefs.protocol.wire.MetadataRequest;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ExtendedRequestsTest {
    /** In the stored messages, release 0.1.0 knows only the fields below this number. */
    private static final int FIRST_NEW_FIELD_NUMBER = 100;

    @Test
    void hidesBodyFromPreviousReleaseOnlyIfItHasNewField() {
        assertNewFieldsAreWrapped(request -> request.getEditBuilder().getCreateBuilder());
        assertNewFieldsAreWrapped(request -> request.getEditBuilder().getDeleteBuilder());
        assertNewFieldsAreWrapped(request -> request.getEditBuilder().getRenameBuilder());
        assertNewFieldsAreWrapped(request -> request.getEditBuilder().getMakeDirectoryBuilder());
        assertNewFieldsAreWrapped(request -> request.getAdminBuilder().getCreateTokenBuilder());
    }

    private static void assertNewFieldsAreWrapped(Function<MetadataRequest.Builder, Message.Builder> selectOperation) {
        for (FieldDescriptor field : selectOperation
                .apply(MetadataRequest.newBuilder())
                .getDescriptorForType()
                .getFields()) {
            var builder = MetadataRequest.newBuilder().setCallId(7).setToken(ByteString.copyFromUtf8("token"));
            Message.Builder operation = selectOperation.apply(builder);
            if (!field.isRepeated()) {
                operation.setField(
                        field, field.getType() == FieldDescriptor.Type.BOOL ? true : operation.getField(field));
            }
            MetadataRequest request = builder.build();
            MetadataRequest message = ExtendedRequests.wrapRequest(request);

            assertThat(message.getBodyCase() == MetadataRequest.BodyCase.BODY_NOT_SET)
                    .as(field.getFullName())
                    .isEqualTo(field.getNumber() >= FIRST_NEW_FIELD_NUMBER);
            assertThat(ExtendedRequests.unwrapRequest(message)).isEqualTo(request);
        }
    }
}
