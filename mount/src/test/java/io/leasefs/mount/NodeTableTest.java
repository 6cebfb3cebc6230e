package io.leasefs.mount;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.FileStatus;
import io.leasefs.mount.fuse.ErrnoException;
import io.leasefs.protocol.wire.FileHealth;
import org.junit.jupiter.api.Test;

class NodeTableTest {
    private final NodeTable nodes = new NodeTable(2);

    @Test
    void evictsTheLeastRecentlyUsedNodeAndNeverReusesItsId() throws ErrnoException {
        Node usedNode = lookUpLiveFile(10, 0);
        Node idleNode = lookUpLiveFile(11, 0);
        lookUpLiveFile(10, 0);
        lookUpLiveFile(12, 0);

        assertThat(nodes.getNode(usedNode.id)).isSameAs(usedNode);
        assertThatThrownBy(() -> nodes.getNode(idleNode.id)).isInstanceOf(ErrnoException.class);
        Node newNode = lookUpLiveFile(11, 0);
        nodes.forgetLookups(idleNode.id, 1);
        assertThat(newNode.id).isNotEqualTo(idleNode.id);
        assertThat(nodes.getNode(newNode.id)).isSameAs(newNode);
    }

    @Test
    void lowerBoundDoesNotShortenLiveFile() {
        lookUpLiveFile(10, 1000);

        assertThat(lookUpLiveFile(10, 0).getStatus().length()).isEqualTo(1000);
    }

    @Test
    void lateLookupDoesNotReplaceNewerTime() {
        lookUpLiveFile(10, 0, 2);

        assertThat(lookUpLiveFile(10, 0, 1).getStatus().modificationTimeMillis())
                .isEqualTo(2);
    }

    private Node lookUpLiveFile(long fileId, long length) {
        return lookUpLiveFile(fileId, length, 0);
    }

    /** {@code time} is both the modification time and the time of the request. */
    private Node lookUpLiveFile(long fileId, long length, long time) {
        return nodes.recordLookup(
                1,
                new FileStatus(
                        "a", fileId, false, length, true, true, false, time, 1, 1, FileHealth.getDefaultInstance()),
                time);
    }
}
