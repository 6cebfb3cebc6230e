package io.leasefs.metadata.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.MetadataRequest;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FeedAccessTest {
    @Test
    void creationInFeedNeedsPermissionForFeedName() throws IOException {
        MetadataRequest.Builder request = MetadataRequest.newBuilder();
        request.getEditBuilder()
                .getCreateBuilder()
                .setPath("/gate/1")
                .getFeedOwnerBuilder()
                .setName("/vault/%H");

        assertThat(AccessPolicy.listRequiredAccess(request.build()))
                .contains(new Access.ToPath(Permission.RECORD, "/vault/%H"));
    }
}
