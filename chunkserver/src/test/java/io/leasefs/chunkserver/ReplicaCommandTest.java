package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.ChunkServerFixture.PIPELINE_ID;
import static io.leasefs.chunkserver.ChunkServerFixture.TERM;
import static io.leasefs.chunkserver.ChunkServerFixture.VERSION;
import static io.leasefs.chunkserver.TestPackets.FILE_ID;
import static io.leasefs.chunkserver.TestPackets.createProgress;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.chunkserver.ChunkServerFixture.Server;
import io.leasefs.chunkserver.ChunkServerFixture.Writer;
import io.leasefs.chunkserver.ScriptedMetadataServer.ReportStream;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.CopyResult;
import io.leasefs.protocol.wire.CopySource;
import io.leasefs.protocol.wire.DeleteReplica;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReplicaView;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.SealReplica;
import io.leasefs.protocol.wire.VerifyReplica;
import io.leasefs.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReplicaCommandTest {
    private static final int CHUNK_BYTES = 2_500_000;
    private static final int COPY_BYTES_PER_SECOND = 1 << 20;

    private final ChunkServerFixture fixture = new ChunkServerFixture(
            new ChunkServerSettings(Duration.ofMinutes(10), 16 << 20, COPY_BYTES_PER_SECOND, 64 << 20, 16_384));

    @Test
    void sealsOnlyReplicaWithSealedVersionAndExtent() {
        fixture.writeChunk(0, 1000);

        assertThat(fixture.head.sealReplica(0, VERSION, 1000)).isEqualTo(ReplicaState.SEALED);
        assertThat(fixture.middle.sealReplica(0, VERSION + 1, 1000)).isEqualTo(ReplicaState.STALE);
        assertThat(fixture.tail.sealReplica(0, VERSION, 1001)).isEqualTo(ReplicaState.STALE);

        assertThat(fixture.head.readChunk(0, 0, VERSION, 1000)).isNull();
        assertThat(fixture.middle.readChunk(0, 0, VERSION + 1, 1000)).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
        assertThat(fixture.tail.queryReplica(0, PIPELINE_ID).getState()).isEqualTo(ReplicaView.State.SEALED);
        assertThat(fixture.tail.fenceReplica(0, PIPELINE_ID, VERSION + 1).getIsPresent())
                .isFalse();
    }

    /** Every second packet is damaged, so each result lists 20,000 extents. */
    @Test
    void splitsLargeFenceResultsIntoSeveralMessages() {
        int packetCount = 40_000;
        int fenceCount = 20;
        var writer = fixture.openWriter(fixture.describeCreate(0));
        for (int offset = 0; offset < packetCount; offset++) {
            writer.sendPacket(offset, 1, true);
        }
        fixture.waitUntil(() -> writer.acknowledged.getFlushPoint() == packetCount);
        fixture.head.destageReplicas();
        for (SimulatedDisk disk : fixture.head.disks) {
            for (String path : fixture.head.listReplicaPaths(disk)) {
                int packetBytes = disk.readFile(path).length / packetCount;
                for (int index = 1; index < packetCount; index += 2) {
                    disk.flipBit(path, index * packetBytes - 1);
                }
            }
        }
        int resultBytes = fixture.head.fenceReplica(0, PIPELINE_ID, fenceCount).getSerializedSize();
        assertThat(resultBytes * fenceCount).isGreaterThan(Protocols.MAX_MESSAGE_BYTES);

        var reports = fixture.head.getReports();
        reports.fenceResults.clear();
        ReportCommand.Builder command = ReportCommand.newBuilder();
        for (int version = 0; version < fenceCount; version++) {
            command.addFences(FenceReplica.newBuilder()
                    .setFileId(FILE_ID)
                    .setPipelineId(PIPELINE_ID)
                    .setVersion(version));
        }
        reports.sendCommand(TERM, command);

        fixture.waitUntil(() -> reports.fenceResults.size() == fenceCount);
    }

    @Test
    void deletesByPipelineIdOnlyMatchingUnsealedReplica() {
        fixture.writeSealedChunk(0, 100);
        fixture.openWriter(fixture.describeCreate(1).setPipelineId(1));
        fixture.openWriter(fixture.describeCreate(2));

        for (int chunkIndex = 0; chunkIndex < 3; chunkIndex++) {
            fixture.head.getReports().sendCommand(TERM, createDelete(chunkIndex, PIPELINE_ID));
        }
        fixture.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(fixture.head.getReports().replicas.keySet())
                .extracting(ChunkId::chunkIndex)
                .containsExactly(0, 1);
        fixture.head.destageReplicas();
        assertThat(fixture.head.countReplicaFiles()).isEqualTo(2);
    }

    @Test
    void keepsReplicaThatIsLongerThanTheReportOfItsDelete() {
        fixture.writeChunk(0, 1000);
        ReportStream reports = fixture.head.getReports();
        ReplicaReport.Builder reported = ReplicaReport.newBuilder()
                .setState(ReplicaState.STALE)
                .setVersion(VERSION)
                .setPipelineId(PIPELINE_ID)
                .setDurable(createProgress(0, 500, 500));

        for (int attempt = 0; attempt < 2; attempt++) {
            reports.sendCommand(TERM, createDelete(reported));
            fixture.scheduler.runFor(Duration.ofSeconds(1));
            assertThat(reports.replicas).isEmpty();
            assertThat(fixture.head.readChunk(0, 0, VERSION, 1000)).isNull();
            reported.setIsDuplicate(true);
        }

        reports.sendCommand(TERM, createDelete(reported.setDurable(createProgress(0, 1000, 1000))));
        fixture.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(fixture.head.countReplicaFiles()).isZero();
    }

    @Test
    void doesNotCutFencedReplicaThatIsLongerThanTheReportOfItsSeal() {
        fixture.writeChunk(0, 1000);
        fixture.head.fenceReplica(0, PIPELINE_ID, VERSION + 1);
        ReportStream reports = fixture.head.getReports();
        SealReplica.Builder seal = SealReplica.newBuilder()
                .setFileId(FILE_ID)
                .setVersion(VERSION + 1)
                .setEndOffset(500);

        reports.sendCommand(TERM, ReportCommand.newBuilder().addSeals(seal.setReportedEndOffset(500)));
        fixture.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(reports.getState(0)).isEqualTo(ReplicaState.UNSEALED);

        reports.sendCommand(TERM, ReportCommand.newBuilder().addSeals(seal.setReportedEndOffset(1000)));
        fixture.head.waitForState(0, ReplicaState.SEALED);
    }

    @Test
    void refusesLowerTermAfterRestartWithoutEitherDisk() {
        fixture.writeSealedChunk(0, 100);
        fixture.writeSealedChunk(1, 100);
        fixture.head.getReports().sendCommand(5, ReportCommand.newBuilder());
        fixture.waitUntil(() -> fixture.head.getReports().acceptedTerm == 5);

        for (SimulatedDisk lostDisk : fixture.head.disks) {
            lostDisk.setFailed(true);
            fixture.head.restartServer();
            ReportStream reports = fixture.head.getReports();
            reports.sendCommand(
                    4, createDelete(0, 0).mergeFrom(createDelete(1, 0).build()));
            fixture.scheduler.runFor(Duration.ofSeconds(1));

            assertThat(reports.rejectingTerm).isEqualTo(5);
            assertThat(reports.seenPosition.getIndex()).isEqualTo(500);
            assertThat(reports.usage.getFailedDisksList()).containsExactly(lostDisk.getName());
            assertThat(reports.replicas).hasSize(1);
            lostDisk.setFailed(false);
        }
        assertThat(fixture.head.countReplicaFiles()).isEqualTo(2);
    }

    @Test
    void finishesOrCancelsOlderCommandsBeforeAcknowledgingTerm() {
        fixture.writeSealedChunk(0, CHUNK_BYTES);
        fixture.writeSealedChunk(1, 100);
        assertThat(copyReplica(fixture.spare, createCopy(1, 100, fixture.head)).hasFailure())
                .isFalse();
        ReportStream reports = fixture.spare.getReports();
        reports.sendCommand(TERM, ReportCommand.newBuilder().addCopies(createCopy(0, CHUNK_BYTES, fixture.head)));
        fixture.scheduler.runFor(Duration.ofMillis(500));

        reports.sendCommand(TERM, createDelete(1, 0));
        reports.sendCommand(TERM + 1, ReportCommand.newBuilder());
        fixture.waitUntil(() -> reports.acceptedTerm == TERM + 1);

        assertThat(reports.replicas).isEmpty();
        assertThat(reports.copyResults.getLast().hasFailure()).isTrue();
        fixture.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(fixture.spare.countReplicaFiles()).isZero();
    }

    @Test
    void reportsFullStateAgainAfterSilentConnection() {
        fixture.writeSealedChunk(0, 100);
        ReportStream oldStream = fixture.head.getReports();
        fixture.network.partitionHosts(List.of(fixture.head.host), List.of(fixture.metadataHost));
        fixture.writeChunk(1, 100);
        fixture.scheduler.runFor(Duration.ofSeconds(15));

        fixture.network.removePartitions();
        fixture.waitUntil(() -> !fixture.head.getReports().equals(oldStream) && fixture.head.getReports().isComplete);

        assertThat(fixture.head.getReports().getState(0)).isEqualTo(ReplicaState.SEALED);
        assertThat(fixture.head.getReports().getState(1)).isEqualTo(ReplicaState.UNSEALED);
    }

    @Test
    void copiesAtLimitedRateFromSourcesDamagedAtDifferentOffsets() {
        fixture.writeSealedChunk(0, CHUNK_BYTES);
        fixture.head.flipBit(200_000);
        fixture.middle.flipBit(1_500_000);
        fixture.tail.host.cutPower();
        long startNanos = fixture.scheduler.getNanoTime();

        CopyResult result =
                copyReplica(fixture.spare, createCopy(0, CHUNK_BYTES, fixture.head, fixture.middle, fixture.tail));

        assertThat(result.hasFailure()).isFalse();
        assertThat(Duration.ofNanos(fixture.scheduler.getNanoTime() - startNanos))
                .isGreaterThan(Duration.ofSeconds(CHUNK_BYTES / COPY_BYTES_PER_SECOND - 1));
        assertThat(fixture.spare.getReports().getState(0)).isEqualTo(ReplicaState.SEALED);
        assertThat(fixture.head.getReports().getState(0)).isEqualTo(ReplicaState.CORRUPT);
        fixture.spare.restartServer();
        assertThat(fixture.spare.readChunk(0, 0, VERSION, CHUNK_BYTES)).isNull();
    }

    @Test
    void replacesCorruptReplicaOnlyWithCompleteCopy() {
        fixture.writeSealedChunk(0, 300_000);
        fixture.head.flipBit(200_000);
        fixture.middle.flipBit(200_000);
        assertThat(fixture.head.readChunk(0, 0, VERSION, 300_000)).isEqualTo(ErrorCode.CHECKSUM_MISMATCH);
        fixture.head.waitForState(0, ReplicaState.CORRUPT);

        assertThat(copyReplica(fixture.head, createCopy(0, 300_000, fixture.middle))
                        .hasFailure())
                .isTrue();
        fixture.head.restartServer();
        assertThat(fixture.head.getReports().getState(0)).isEqualTo(ReplicaState.CORRUPT);

        assertThat(copyReplica(fixture.head, createCopy(0, 300_000, fixture.tail))
                        .hasFailure())
                .isFalse();
        assertThat(fixture.head.getReports().getState(0)).isEqualTo(ReplicaState.SEALED);
        assertThat(fixture.head.countReplicaFiles()).isEqualTo(2);
        ReplicaReport report =
                fixture.head.getReports().replicas.values().iterator().next();
        fixture.head.getReports().sendCommand(TERM, createDelete(report.getDuplicates().getReplicas(0).toBuilder()));
        fixture.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(fixture.head.countReplicaFiles()).isOne();
        assertThat(fixture.head.readChunk(0, 0, VERSION, 300_000)).isNull();
    }

    @Test
    void servesReadsAndCopiesFromIntactDuplicateOfDamagedPrimary() {
        fixture.writeSealedChunk(0, 300_000);
        SimulatedDisk duplicateDisk = fixture.head.disks.stream()
                .filter(disk -> !fixture.head.listReplicaPaths(disk).isEmpty())
                .findAny()
                .orElseThrow();
        String duplicatePath = fixture.head.listReplicaPaths(duplicateDisk).getFirst();
        assertThat(copyReplica(fixture.head, createCopy(0, 300_000, fixture.tail))
                        .hasFailure())
                .isFalse();
        assertThat(fixture.head.countReplicaFiles()).isEqualTo(2);
        for (SimulatedDisk disk : fixture.head.disks) {
            fixture.head.listReplicaPaths(disk).stream()
                    .filter(path -> !disk.equals(duplicateDisk) || !path.equals(duplicatePath))
                    .forEach(path -> disk.flipBit(path, 200_000));
        }

        assertThat(fixture.head.readChunk(0, 0, VERSION, 300_000)).isNull();

        fixture.head.waitForState(0, ReplicaState.CORRUPT);
        assertThat(copyReplica(fixture.middle, createCopy(0, 300_000, fixture.head))
                        .hasFailure())
                .isFalse();
    }

    @Test
    void fenceOfDeletedFileDoesNotOutrankSealedReplica() {
        fixture.writeChunk(0, 1000);
        fixture.head.fenceReplica(0, PIPELINE_ID, ChunkVersion.DELETED_FILE.value());
        assertThat(copyReplica(fixture.head, createCopy(0, 1000, fixture.tail)).hasFailure())
                .isFalse();

        fixture.head.restartServer();

        assertThat(fixture.head.getReports().getState(0)).isEqualTo(ReplicaState.SEALED);
    }

    @Test
    void copyFallsBackToTheIpAddressOfItsSource() {
        fixture.writeSealedChunk(0, 1000);
        ByteString ipAddress = ByteString.copyFrom(new byte[] {10, 0, 0, 1});
        CopyReplica.Builder copy = createCopy(0, 1000, fixture.tail);
        copy.getSourcesBuilder(0).getEndpointBuilder().setIpAddress(ipAddress);

        assertThat(copyReplica(fixture.spare, copy).hasFailure()).isFalse();

        assertThat(fixture.spare.host.getProcess().getFallbackAddresses())
                .containsEntry(fixture.tail.getEndpoint().getAddress(), ipAddress);
    }

    @Test
    void keepsFlushPointOfEmptyPacketInRecoveryCopy() {
        for (int payloadBytes : new int[] {0, 100}) {
            Writer writer = fixture.openWriter(fixture.describeCreate(payloadBytes));
            if (payloadBytes > 0) {
                writer.sendPacket(500, payloadBytes, false);
            }
            writer.sendPacket(500 + payloadBytes, 0, true);
            fixture.waitUntil(() -> writer.acknowledged.getFlushPoint() > 0);
            Progress extent = fixture.head
                    .fenceReplica(payloadBytes, PIPELINE_ID, VERSION + 1)
                    .getDurable();

            CopyResult result = copyReplica(
                    fixture.spare,
                    createCopy(payloadBytes, 0, fixture.head)
                            .setExtent(extent)
                            .setPipelineId(PIPELINE_ID)
                            .setVersion(VERSION + 1));

            assertThat(result.hasFailure()).isFalse();
            fixture.spare.restartServer();
            FenceResult answer = fixture.spare.fenceReplica(payloadBytes, PIPELINE_ID, VERSION + 2);
            assertThat(answer.getDurable()).isEqualTo(writer.acknowledged);
            assertThat(answer.getIsContinuous()).isFalse();
        }
    }

    @Test
    void refusesRecoveryCopyThatLaterFenceSuperseded() {
        fixture.writeChunk(0, 100);
        fixture.tail.fenceReplica(0, PIPELINE_ID, VERSION + 2);

        CopyResult result = copyReplica(
                fixture.tail,
                createCopy(0, 100, fixture.head).setPipelineId(PIPELINE_ID).setVersion(VERSION + 1));

        assertThat(result.getFailure().getCode()).isEqualTo(ErrorCode.ALREADY_EXISTS);
        assertThat(fixture.tail.queryReplica(0, PIPELINE_ID).getState()).isEqualTo(ReplicaView.State.CONTINUOUS);
    }

    @Test
    void scrubberReportsDamageThatNobodyReads() {
        fixture.writeSealedChunk(0, 300_000);
        fixture.head.flipBit(299_000);

        fixture.scheduler.runFor(Duration.ofMinutes(11));

        assertThat(fixture.head.getReports().getState(0)).isEqualTo(ReplicaState.CORRUPT);
        assertThat(fixture.middle.getReports().getState(0)).isEqualTo(ReplicaState.SEALED);
    }

    @Test
    void verificationFailsDamagedOpenReplicaButNotGrowingOne() {
        Writer writer = fixture.writeChunk(0, 100_000);
        ReportCommand.Builder command = ReportCommand.newBuilder()
                .addVerifications(VerifyReplica.newBuilder().setFileId(FILE_ID));
        fixture.head.getReports().sendCommand(TERM, command);
        writer.sendRange(100_000, CHUNK_BYTES);
        fixture.scheduler.runFor(Duration.ofSeconds(2));
        assertThat(writer.acknowledged.getFlushPoint()).isEqualTo(CHUNK_BYTES);

        fixture.head.flipBit(1_000_000);
        fixture.head.getReports().sendCommand(TERM, command);

        assertThat(writer.waitForFailure().getCode()).isEqualTo(ErrorCode.IO_ERROR);
        assertThat(fixture.head.sealReplica(0, VERSION, CHUNK_BYTES)).isEqualTo(ReplicaState.STALE);
    }

    private CopyResult copyReplica(Server target, CopyReplica.Builder copy) {
        ReportStream reports = target.getReports();
        reports.copyResults.clear();
        reports.sendCommand(TERM, ReportCommand.newBuilder().addCopies(copy));
        fixture.waitUntil(() -> !reports.copyResults.isEmpty());
        return reports.copyResults.getFirst();
    }

    static CopyReplica.Builder createCopy(int chunkIndex, long endOffset, Server... sources) {
        CopyReplica.Builder copy = CopyReplica.newBuilder()
                .setCopyId(1 + chunkIndex)
                .setFileId(FILE_ID)
                .setChunkIndex(chunkIndex)
                .setVersion(VERSION)
                .setExtent(createProgress(0, endOffset, endOffset));
        for (Server source : sources) {
            copy.addSources(
                    CopySource.newBuilder().setEndpoint(source.getEndpoint()).setVersion(VERSION));
        }
        return copy;
    }

    private static ReportCommand.Builder createDelete(ReplicaReport.Builder reported) {
        return ReportCommand.newBuilder()
                .addDeletes(DeleteReplica.newBuilder().setFileId(FILE_ID).setReported(reported));
    }

    static ReportCommand.Builder createDelete(int chunkIndex, long pipelineId) {
        return ReportCommand.newBuilder()
                .addDeletes(DeleteReplica.newBuilder()
                        .setFileId(FILE_ID)
                        .setChunkIndex(chunkIndex)
                        .setPipelineId(pipelineId));
    }
}
