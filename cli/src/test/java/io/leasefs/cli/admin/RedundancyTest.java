package io.leasefs.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.StorageStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @ParameterizedTest
    @CsvSource({"3, 0, true", "3, 1, true", "3, 2, false", "3, 3, false", "5, 3, true", "5, 4, false", "1, 1, true"})
    void groupIsSafeOnlyIfMemberWithDiskSpaceRemains(int memberCount, int fullCount, boolean isSafe) {
        ClusterStatus.Builder leader = ClusterStatus.newBuilder();
        var responsesByAddress = new HashMap<String, MetadataResponse>();
        for (int index = 0; index < memberCount; index++) {
            String address = "meta-" + index;
            leader.getServerBuilder().setAddress(address).addMemberAddresses(address);
            MetadataResponse.Builder response = MetadataResponse.newBuilder();
            response.getClusterStatusBuilder().getServerBuilder().setLeaderAddress("meta-" + (memberCount - 1));
            if (index < fullCount) {
                response.getClusterStatusBuilder()
                        .getServerBuilder()
                        .addAlertsBuilder()
                        .setKind("metadata_disk_full");
            }
            responsesByAddress.put(address, response.build());
        }

        assertThat(Redundancy.listMemberProblems(leader.build(), new GroupStatus(responsesByAddress)))
                .hasSize(isSafe ? 0 : 1)
                .allMatch(problem -> problem.contains("meta-0") && problem.endsWith("have a nearly full disk"));
    }

    @Test
    void memberWithFullDiskIsTheLastChoiceOfSuccessor() {
        MetadataResponse.Builder fullResponse = MetadataResponse.newBuilder();
        fullResponse
                .getClusterStatusBuilder()
                .getServerBuilder()
                .addAlertsBuilder()
                .setKind("metadata_disk_full");
        var group = new GroupStatus(
                Map.of("meta-0", fullResponse.build(), "meta-1", MetadataResponse.getDefaultInstance()));

        assertThat(Redundancy.sortSuccessors(group, List.of("meta-0", "meta-1", "meta-2")))
                .containsExactly("meta-1", "meta-2", "meta-0");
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
    void serverWithUnverifiedReplicasIsNotSafe() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        status.getStorageBuilder()
                .setIsViewComplete(true)
                .addServersBuilder()
                .setName("chunk-1")
                .setState(ChunkServerStatus.State.LIVE)
                .setHasUnverifiedReplicas(true);

        assertThat(Redundancy.listProblems(status.build(), new GroupStatus(Map.of())))
                .containsExactly("chunk servers [chunk-1] are verifying their open replicas");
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
    void upgradeWaitsForTheReplicaCheckOfTheEarlierRelease() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder();
        status.getStorageBuilder().setIsViewComplete(true).setUncheckedServerCount(2);
        String expectedProblem = "2 chunk servers are checking their replicas after a restore by release 0.3.0";

        assertThat(Redundancy.listProblems(status.build(), new GroupStatus(Map.of())))
                .containsExactly(expectedProblem);
        assertThat(Redundancy.listMemberProblems(status.build(), new GroupStatus(Map.of())))
                .containsExactly(expectedProblem);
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
