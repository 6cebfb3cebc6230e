package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends every type of metadata request with extreme values. An exception in a server fails the simulation. */
final class ExtremeRequestTest {
    private static final int REQUEST_COUNT = 4000;
    private static final List<Long> NUMBERS = List.of(
            0L,
            1L,
            2L,
            3L,
            4L,
            -1L,
            (long) Integer.MAX_VALUE,
            (long) Integer.MIN_VALUE,
            Long.MAX_VALUE,
            Long.MIN_VALUE);
    private static final List<String> STRINGS = List.of(
            "", "/", "/a", "/a/file", "/a/b.m3u8", "//a/", "/..", "\0", "%s%n", "root", "/é", "/a".repeat(2048));

    private SplittableRandom random;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void answersEveryRequestWithoutAnUnexpectedException(long seed) throws IOException {
        random = new SplittableRandom(seed);
        SimulatedCluster cluster = SimulatedCluster.startCluster(seed, ClusterOptions.DEFAULT);
        var connection = new DirectConnection(cluster, cluster.waitForLeader());
        Set<MetadataRequest.BodyCase> sentTypes = new HashSet<>();
        long sessionId = 0;
        for (int index = 1; index <= REQUEST_COUNT; index++) {
            if (index % 200 == 1) {
                sessionId = cluster.waitForResult(connection.sendRequest(
                                MetadataRequest.newBuilder().setOpenSession(Empty.getDefaultInstance())))
                        .getSession()
                        .getSessionId();
            }
            MetadataRequest.Builder request = MetadataRequest.newBuilder();
            List<FieldDescriptor> types =
                    MetadataRequest.getDescriptor().getOneofs().getFirst().getFields();
            fillField(request, random.nextBoolean() ? choose(types) : getField(choose(List.of("edit", "admin"))));
            if (request.hasEdit()) {
                request.getEditBuilder()
                        .setSessionId(sessionId)
                        .setRequestId(index)
                        .setLowestPendingRequestId(index);
            }
            sentTypes.add(request.getBodyCase());

            MetadataResponse response = cluster.waitForResult(connection.sendRequest(request));

            assertThat(response.getFailure().getCode())
                    .as("%s for %s", response, request)
                    .isNotEqualTo(ErrorCode.IO_ERROR);
        }
        assertThat(sentTypes).hasSize(MetadataRequest.BodyCase.values().length - 1);
    }

    private static FieldDescriptor getField(String name) {
        return MetadataRequest.getDescriptor().findFieldByName(name);
    }

    private void fillField(Message.Builder message, FieldDescriptor field) {
        if (field.isRepeated()) {
            for (int count = random.nextInt(4); count > 0; count--) {
                message.addRepeatedField(field, generateValue(message, field));
            }
        } else {
            message.setField(field, generateValue(message, field));
        }
    }

    private Object generateValue(Message.Builder parent, FieldDescriptor field) {
        return switch (field.getJavaType()) {
            case INT -> Integer.valueOf(choose(NUMBERS).intValue());
            case LONG -> choose(NUMBERS);
            case FLOAT -> Float.valueOf(choose(NUMBERS).floatValue());
            case DOUBLE -> Double.valueOf(choose(NUMBERS).doubleValue());
            case BOOLEAN -> random.nextBoolean();
            case STRING -> choose(STRINGS);
            case BYTE_STRING -> ByteString.copyFrom(new byte[choose(List.of(0, 1, 32, 4096))]);
            case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown(random.nextInt(-1, 6));
            case MESSAGE -> {
                Message.Builder child = parent.newBuilderForField(field);
                child.getDescriptorForType()
                        .getRealOneofs()
                        .forEach(oneof -> fillField(child, choose(oneof.getFields())));
                for (FieldDescriptor childField : child.getDescriptorForType().getFields()) {
                    // A message that contains its own type is nested once.
                    boolean isRecursive = childField.getJavaType() == FieldDescriptor.JavaType.MESSAGE
                            && childField.getMessageType().equals(field.getContainingType());
                    if (!isRecursive && childField.getRealContainingOneof() == null && random.nextInt(4) > 0) {
                        fillField(child, childField);
                    }
                }
                yield child.build();
            }
        };
    }

    private <T> T choose(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
