package io.leasefs.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.StorageStatus;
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

    @Test
    void failingDiskIsNeitherSafeNorBackFromMaintenance() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        status.getStorageBuilder()
                .setIsViewComplete(true)
                .addServersBuilder()
                .setName("chunk-1")
                .setFailureDomain("rack-1")
                .setState(ChunkServerStatus.State.LIVE)
                .setHasFailingDisk(true);

        assertThat(Redundancy.listProblems(status.build(), new GroupStatus(Map.of())))
                .containsExactly("chunk servers [chunk-1] have a failing disk");
        assertThat(Redundancy.listMaintenanceProblems(status.getStorage(), "rack-1"))
                .containsExactly("chunk servers [chunk-1] have a failing disk");
        assertThat(Redundancy.listMaintenanceProblems(status.getStorage(), "rack-2"))
                .isEmpty();
    }

    @Test
    void clusterWithStuckRecoveryOrPendingSweepIsNotSafe() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        status.getStorageBuilder()
                .setIsViewComplete(true)
                .setIsSweepPending(true)
                .setStuckRecoveryCount(2);

        assertThat(Redundancy.listProblems(status.build(), new GroupStatus(Map.of())))
                .containsExactly(
                        "the leader is checking the replicas of its chunks", "2 files are stuck in lease recovery");
    }

    @Test
    void maintenanceDoesNotEndWithoutDeadServerOrNeededDisk() {
        StorageStatus.Builder storage = StorageStatus.newBuilder().setIsViewComplete(true);
        ChunkServerStatus.Builder server = storage.addServersBuilder()
                .setName("chunk-1")
                .setFailureDomain("rack-1")
                .setState(ChunkServerStatus.State.DEAD);
        assertThat(Redundancy.listMaintenanceProblems(storage.build(), "rack-1"))
                .containsExactly("chunk servers [chunk-1] are not live");
        assertThat(Redundancy.listMaintenanceProblems(storage.build(), "rack-2"))
                .isEmpty();

        server.setState(ChunkServerStatus.State.LIVE).addFailedDisks("/mnt/disk-1");
        assertThat(Redundancy.listMaintenanceProblems(storage.build(), "rack-1"))
                .isEmpty();

        storage.setUnderReplicatedChunkCount(1);
        assertThat(Redundancy.listMaintenanceProblems(storage.build(), "rack-1"))
                .containsExactly("disks [/mnt/disk-1 of chunk-1] are offline");
    }
}
