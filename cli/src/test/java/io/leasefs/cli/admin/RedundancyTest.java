package io.leasefs.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class RedundancyTest {
    @Test
    void clusterWithHungDiskIsNotSafe() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        ChunkServerStatus.Builder server = status.getStorageBuilder()
                .setIsViewComplete(true)
                .addServersBuilder()
                .setName("chunk-1")
                .setState(ChunkServerStatus.State.LIVE);
        var group = new GroupStatus(Map.of());
        assertThat(Redundancy.listProblems(status.build(), group)).isEmpty();

        server.addHungDisks("/mnt/disk-1");

        assertThat(Redundancy.listProblems(status.build(), group))
                .containsExactly("chunk servers [chunk-1] have a hung disk");
    }
}
