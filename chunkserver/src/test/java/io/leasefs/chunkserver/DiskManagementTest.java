package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.ChunkServerFixture.PIPELINE_ID;
import static io.leasefs.chunkserver.ChunkServerFixture.TERM;
import static io.leasefs.chunkserver.ChunkServerFixture.VERSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.chunkserver.ChunkServerFixture.Server;
import io.leasefs.chunkserver.ChunkServerFixture.Writer;
import io.leasefs.chunkserver.volume.StorageFormatter;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.testkit.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DiskManagementTest {
    private final ChunkServerFixture fixture = new ChunkServerFixture(ChunkServerSettings.DEFAULT);
    private final Server server = fixture.head;

    @Test
    void removesReplicasOfFailedDiskAndContinuesOnOther() {
        for (int chunkIndex = 0; chunkIndex < 4; chunkIndex++) {
            fixture.writeSealedChunk(chunkIndex, 100);
        }
        List<Writer> writers = List.of(fixture.writeChunk(4, 100), fixture.writeChunk(5, 100));

        server.disks.getFirst().setFailed(true);
        fixture.waitUntil(() -> server.getReports().usage.getFailedDisksCount() == 1);
        assertThat(server.getReports().replicas)
                .as("the leader learns of the disk first")
                .hasSize(6);
        fixture.scheduler.runFor(Duration.ofMillis(50));

        assertThat(server.getReports().replicas).hasSize(3);
        assertThat(writers).filteredOn(writer -> writer.failure != null).hasSize(1);
        for (ChunkId chunkId : server.getReports().replicas.keySet()) {
            assertThat(server.readChunk(chunkId.chunkIndex(), 0, VERSION, 100)).isNull();
        }
        fixture.writeSealedChunk(6, 100);
        fixture.writeSealedChunk(7, 100);
        server.getReports().sendCommand(TERM + 1, ReportCommand.newBuilder());
        fixture.waitUntil(() -> server.getReports().acceptedTerm == TERM + 1);
    }

    @Test
    void keepsStorageIdAndTermWhenDisksAreReplacedInTurn() {
        long storageId = server.getEndpoint().getStorageId();
        server.getReports().sendCommand(5, ReportCommand.newBuilder());
        fixture.waitUntil(() -> server.getReports().acceptedTerm == 5);

        for (SimulatedDisk disk : server.disks) {
            server.host.cutPower();
            disk.wipeDisk();
            server.formatStorage();
            server.restartServer();
        }

        assertThat(server.getEndpoint().getStorageId()).isEqualTo(storageId);
        assertThat(server.getReports().usage.getFailedDisksList()).isEmpty();
        server.getReports().sendCommand(4, ReportCommand.newBuilder());
        fixture.waitUntil(() -> server.getReports().rejectingTerm == 5);
    }

    @Test
    void usesReplacementDiskWithoutRestart() throws IOException {
        long bootId = server.getEndpoint().getBootId();
        List<Writer> writers = List.of(fixture.writeChunk(0, 100), fixture.writeChunk(1, 100));
        SimulatedDisk disk = server.disks.getFirst();
        disk.setFailed(true);
        fixture.waitUntil(() -> server.getReports().usage.getFailedDisksCount() == 1);
        disk.wipeDisk();
        fixture.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(server.getReports().usage.getFailedDisksList())
                .as("a blank disk may be an unmounted one")
                .hasSize(1);

        StorageFormatter.formatReplacement(
                "cluster", disk.mountDisk(), List.of(server.disks.getLast().mountDisk()));

        fixture.waitUntil(() -> server.getReports().usage.getFailedDisksCount() == 0);
        assertThat(server.getEndpoint().getBootId()).isEqualTo(bootId);
        assertThat(writers).filteredOn(writer -> writer.failure == null).hasSize(1);
        assertThat(server.getReports().replicas).hasSize(1);
        fixture.writeSealedChunk(2, 100);
        fixture.writeSealedChunk(3, 100);
        assertThat(server.listReplicaPaths(disk)).hasSize(1);
    }

    /** However empty one disk is, it takes five replicas while the other takes four. */
    @Test
    void prefersEmptierDiskWithinBound() {
        server.disks.getFirst().setCapacityBytes(200_000_000);
        server.restartServer();
        fixture.scheduler.runFor(Duration.ofSeconds(1));

        for (int chunkIndex = 0; chunkIndex < 36; chunkIndex++) {
            fixture.writeSealedChunk(chunkIndex, 100);
        }

        assertThat(server.listReplicaPaths(server.disks.getFirst())).hasSize(16);
        assertThat(server.listReplicaPaths(server.disks.getLast())).hasSize(20);
    }

    @Test
    void needsFormatAndTakesNewStorageIdWhenAllDisksAreWiped() {
        long storageId = server.getEndpoint().getStorageId();
        server.host.cutPower();
        server.disks.forEach(SimulatedDisk::wipeDisk);

        assertThatThrownBy(server::restartServer).hasMessageContaining("is not formatted");
        server.formatStorage();
        server.restartServer();

        assertThat(server.getEndpoint().getStorageId()).isNotEqualTo(storageId);
    }

    @Test
    void refusesDiskOfAnotherServer() {
        server.host.cutPower();
        server.disks.getLast().restoreSnapshot(fixture.spare.disks.getLast().takeSnapshot());

        assertThatThrownBy(server::restartServer).hasMessageContaining("has storage id");
    }

    @Test
    void survivesDamageOfEitherStateSlot() {
        for (int position : new int[] {10, 4096 + 10}) {
            server.disks.forEach(disk -> disk.flipBit("state", position));

            server.restartServer();

            assertThat(server.getReports().usage.getFailedDisksList()).isEmpty();
        }
    }

    @Test
    void keepsLaterReplicaWhenMissingDiskReturnsWithEarlierAttempt() {
        fixture.openWriter(fixture.describeCreate(0).setAttempt(1).setPipelineId(1));
        server.destageReplicas();
        SimulatedDisk missingDisk = server.disks.stream()
                .filter(disk -> !server.listReplicaPaths(disk).isEmpty())
                .findFirst()
                .orElseThrow();
        missingDisk.setFailed(true);
        server.restartServer();
        fixture.scheduler.runFor(Duration.ofSeconds(5));
        fixture.writeChunk(0, 100);

        missingDisk.setFailed(false);
        server.restartServer();

        assertThat(server.readChunk(0, PIPELINE_ID, 0, 100)).isNull();
        server.destageReplicas();
        assertThat(server.countReplicaFiles()).isOne();
    }

    @Test
    void refusesChunksWhenFullButFencesSealsAndResumesAfterDeletion() {
        server.disks.forEach(disk -> disk.setCapacityBytes(1_000_000));
        // A start sizes the journals for the new capacity.
        server.restartServer();
        fixture.scheduler.runFor(Duration.ofSeconds(1));
        List<Writer> writers =
                IntStream.range(0, 20).mapToObj(this::openSmallChunk).toList();
        assertThat(writers).as("empty replicas take no space").allMatch(writer -> writer.isCreated);
        writers.getFirst().sendRange(0, 400_000);
        fixture.waitUntil(() -> writers.getFirst().acknowledged.getFlushPoint() == 400_000);

        writers.subList(1, 20).forEach(writer -> writer.sendRange(0, 400_000));

        assertThat(writers.getLast().waitForFailure().getCode()).isEqualTo(ErrorCode.NO_SPACE);
        assertThat(openSmallChunk(20).waitForFailure().getCode()).isEqualTo(ErrorCode.NO_SPACE);
        FenceResult fence = server.fenceReplica(0, PIPELINE_ID, VERSION + 1);
        assertThat(fence.getIsContinuous() && fence.getIsVersionDurable()).isTrue();
        assertThat(server.sealReplica(0, VERSION + 1, 400_000)).isEqualTo(ReplicaState.SEALED);
        for (int chunkIndex = 1; chunkIndex < 20; chunkIndex++) {
            server.getReports().sendCommand(TERM, ReplicaCommandTest.createDelete(chunkIndex, 0));
        }
        fixture.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(openSmallChunk(21).isCreated).isTrue();
    }

    @Test
    void reportsLargeInventoryInSlicesWithoutReadingReplicas() throws IOException {
        for (int index = 0; index < 40_000; index++) {
            String path = "replicas/%d_%d_3_%d.sealed".formatted(1 + index / 7, index % 7, index);
            fixture.spare.disks.get(index % 2).mountDisk().createFile(path).close();
        }
        fixture.spare.host.crashProcess();

        fixture.spare.restartServer();

        assertThat(fixture.spare.getReports().replicas.values())
                .hasSize(40_000)
                .allMatch(report -> report.getState() == ReplicaState.SEALED && report.getVersion() == 3);
    }

    private Writer openSmallChunk(int chunkIndex) {
        return fixture.openWriter(fixture.describeCreate(chunkIndex).setCapacityBytes(400_000));
    }
}
