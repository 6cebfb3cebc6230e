package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.ChunkServerFixture.PIPELINE_ID;
import static io.leasefs.chunkserver.ChunkServerFixture.VERSION;
import static io.leasefs.chunkserver.TestPackets.FILE_ID;
import static io.leasefs.chunkserver.TestPackets.createProgress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.leasefs.chunkserver.ChunkServerFixture.Server;
import io.leasefs.chunkserver.ChunkServerFixture.Writer;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReplicaView;
import io.leasefs.testkit.Envelope;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PipelineTest {
    private static final int WRITE_BUFFER_BYTES = 1 << 20;

    private final ChunkServerFixture fixture = new ChunkServerFixture(
            new ChunkServerSettings(Duration.ofDays(1), 1 << 20, 1 << 20, WRITE_BUFFER_BYTES, 16_384));

    @Test
    void keepsAcknowledgedBytesOnEveryMemberThroughPowerLoss() {
        fixture.writeChunk(0, 300_000);

        fixture.members.forEach(member -> member.host.cutPower());

        for (Server member : fixture.members) {
            member.restartServer();
            ReplicaView view = member.queryReplica(0, PIPELINE_ID);
            assertThat(view.getState()).isEqualTo(ReplicaView.State.RESTARTED);
            assertThat(view.hasCommitted()).isFalse();
            assertThat(member.readChunk(0, PIPELINE_ID, 0, 300_000)).isNull();
        }
    }

    @Test
    void commitsNothingWhileAnyMemberHasNotSynced() {
        Writer writer = fixture.writeChunk(0, 100);
        for (Server stalledMember : fixture.members) {
            long offset = writer.acknowledged.getEndOffset();
            stalledMember.disks.forEach(disk -> disk.stallFor(Duration.ofSeconds(10)));

            writer.sendRange(offset, offset + 100);
            fixture.scheduler.runFor(Duration.ofSeconds(8));

            assertThat(writer.acknowledged.getEndOffset()).isEqualTo(offset);
            assertThat(fixture.head.queryReplica(0, PIPELINE_ID).getCommitted()).isEqualTo(writer.acknowledged);
            fixture.waitUntil(() -> writer.acknowledged.getEndOffset() == offset + 100);
        }
        assertThat(fixture.middle.queryReplica(0, PIPELINE_ID).hasCommitted()).isFalse();
    }

    @Test
    void pushesFlushPointsAndStateChangesToWatch() {
        Writer writer = fixture.writeChunk(0, 100);
        List<ReplicaView> views = fixture.head.openQuery(0, PIPELINE_ID, true);

        writer.sendPacket(100, 50, false);
        writer.sendPacket(150, 0, true);
        fixture.waitUntil(() -> views.size() == 2);
        writer.stream.close();
        fixture.waitUntil(() -> views.size() == 3);
        fixture.head.sealReplica(0, VERSION, 150);
        fixture.waitUntil(() -> views.size() == 4);

        assertThat(views)
                .extracting(
                        ReplicaView::getState, view -> view.getCommitted().getFlushPoint(), ReplicaView::getIsReceiving)
                .containsExactly(
                        tuple(ReplicaView.State.CONTINUOUS, 100L, true),
                        tuple(ReplicaView.State.CONTINUOUS, 150L, true),
                        tuple(ReplicaView.State.CONTINUOUS, 150L, false),
                        tuple(ReplicaView.State.SEALED, 0L, false));
    }

    @Test
    void namesSilentMemberOfIdlePipeline() {
        Writer writer = fixture.openWriter(fixture.describeCreate(0));
        fixture.scheduler.runFor(Duration.ofSeconds(30));
        assertThat(writer.failure).isNull();

        fixture.tail.host.pauseProcess();

        verifyFailure(writer, ErrorCode.TIMEOUT, fixture.tail);
    }

    @Test
    void namesMemberWhoseSyncFailedAndMarksItsReplicaStale() {
        Writer writer = fixture.writeChunk(0, 100);
        fixture.middle.disks.forEach(disk -> disk.failNextSyncs(1));

        writer.sendRange(100, 200);

        verifyFailure(writer, ErrorCode.IO_ERROR, fixture.middle);
        assertThat(writer.acknowledged.getEndOffset()).isEqualTo(100);
        assertThat(fixture.middle.queryReplica(0, PIPELINE_ID).getState()).isEqualTo(ReplicaView.State.RESTARTED);
        assertThat(fixture.middle.sealReplica(0, VERSION, 100)).isEqualTo(ReplicaState.STALE);
        fixture.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(fixture.middle.getReports().usage.getFailedDisksList()).isEmpty();
    }

    @Test
    void neitherStoresNorAcknowledgesPacketDamagedInTransit() {
        Writer writer = fixture.writeChunk(0, 100);
        fixture.network.corruptMessages(Envelope.matchMessage(PipelineRequest.class, PipelineRequest::hasAppend)
                .and(envelope -> envelope.destination().equals(fixture.tail.host)));

        writer.sendRange(100, 200);

        verifyFailure(writer, ErrorCode.CHECKSUM_MISMATCH, fixture.tail);
        assertThat(writer.acknowledged.getEndOffset()).isEqualTo(100);
        assertThat(fixture.tail.fenceReplica(0, PIPELINE_ID, VERSION + 1).getDurable())
                .isEqualTo(writer.acknowledged);
    }

    @Test
    void refusesGapExcessBytesAndMalformedCreate() {
        Writer gapWriter = fixture.writeChunk(0, 100);
        gapWriter.sendRange(101, 200);
        Writer excessWriter = fixture.openWriter(fixture.describeCreate(1).setCapacityBytes(100));
        excessWriter.sendRange(0, 101);
        Writer malformedWriter = fixture.openWriter(fixture.describeCreate(2).removeMembers(2));

        for (Writer writer : List.of(gapWriter, excessWriter, malformedWriter)) {
            assertThat(writer.waitForFailure().getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        }
    }

    @Test
    void refusesPacketOfOtherEpochOrVersion() {
        Writer epochWriter = fixture.openWriter(fixture.describeCreate(0).setVersion(VERSION + 1));
        epochWriter.sendRange(0, 100);
        Writer versionWriter = fixture.openWriter(fixture.describeCreate(1).clearPacketVersion());
        versionWriter.sendRange(0, 100);

        assertThat(epochWriter.waitForFailure().getMessage()).contains("epoch 3, expected 4");
        assertThat(versionWriter.waitForFailure().getMessage()).contains("epoch 3, expected 0");
        assertThat(fixture.openWriter(fixture.describeCreate(2).setPacketVersion(3))
                        .waitForFailure()
                        .getMessage())
                .contains("packet_version");
    }

    @Test
    void refusesMorePacketsThanAFenceResultCanDescribe() {
        Writer writer = fixture.openWriter(fixture.describeCreate(0));
        for (int offset = 0; offset <= Packets.MAX_CHUNK_PACKET_COUNT; offset++) {
            writer.deferPacket(offset, 1);
        }

        assertThat(writer.waitForFailure().getMessage()).contains("exceeds 65536 packets");
    }

    @Test
    void refusesCreateForEarlierBoot() {
        CreateReplica.Builder delayedCreate = fixture.describeCreate(0);
        fixture.tail.restartServer();

        verifyFailure(fixture.openWriter(delayedCreate), ErrorCode.UNAVAILABLE, fixture.tail);
        assertThat(fixture.tail.countReplicaFiles()).isZero();
    }

    @Test
    void replacesOnlyEmptyUnfencedReplicaOfEarlierAttempt() {
        fixture.openWriter(fixture.describeCreate(0));
        fixture.writeChunk(1, 100);
        fixture.openWriter(fixture.describeCreate(2));
        fixture.head.fenceReplica(2, PIPELINE_ID, VERSION + 1);

        assertThat(fixture.openWriter(fixture.describeCreate(0).setAttempt(6).setPipelineId(1)).isCreated)
                .isTrue();
        assertThat(fixture.head.queryReplica(0, PIPELINE_ID).getState()).isEqualTo(ReplicaView.State.ABSENT);
        for (CreateReplica.Builder create : List.of(
                fixture.describeCreate(0).setAttempt(4),
                fixture.describeCreate(1).setAttempt(6),
                fixture.describeCreate(2).setVersion(VERSION + 2))) {
            assertThat(fixture.openWriter(create.setPipelineId(2))
                            .waitForFailure()
                            .getCode())
                    .isEqualTo(ErrorCode.ALREADY_EXISTS);
        }
        fixture.head.destageReplicas();
        assertThat(fixture.head.countReplicaFiles()).isEqualTo(3);
    }

    @Test
    void stopsCommitsWhenOneMemberIsFenced() {
        Writer writer = fixture.writeChunk(0, 100);
        fixture.network.holdMessages(Envelope.matchMessage(PipelineRequest.class, PipelineRequest::hasAppend)
                .and(envelope -> envelope.destination().equals(fixture.tail.host)));
        writer.sendRange(100, 200);
        fixture.scheduler.runFor(Duration.ofMillis(100));

        FenceResult result = fixture.tail.fenceReplica(0, PIPELINE_ID, VERSION + 1);

        assertThat(result.getIsContinuous()).isTrue();
        assertThat(result.getIsVersionDurable()).isTrue();
        assertThat(result.getDurable()).isEqualTo(createProgress(0, 100, 100));
        assertThat(writer.waitForFailure().getCode()).isEqualTo(ErrorCode.LEASE_LOST);
        assertThat(fixture.head.queryReplica(0, PIPELINE_ID).getCommitted()).isEqualTo(result.getDurable());
        fixture.tail.restartServer();
        assertThat(fixture.tail
                        .getReports()
                        .replicas
                        .get(new ChunkId(FILE_ID, 0))
                        .getVersion())
                .isEqualTo(VERSION + 1);
    }

    @Test
    void answersFenceAsContinuousOnlyForIntactReplicaOfThisBoot() {
        fixture.writeChunk(0, 100_000);
        fixture.head.flipBit(90_000);
        fixture.middle.restartServer();

        FenceResult damaged = fixture.head.fenceReplica(0, PIPELINE_ID, VERSION + 1);
        FenceResult restarted = fixture.middle.fenceReplica(0, PIPELINE_ID, VERSION + 1);
        FenceResult unmatched = fixture.tail.fenceReplica(0, PIPELINE_ID + 1, VERSION + 1);

        assertThat(List.of(damaged, restarted, unmatched))
                .extracting(FenceResult::getIsPresent, FenceResult::getIsContinuous, FenceResult::getDurable)
                .containsExactly(
                        tuple(true, false, createProgress(0, Packets.MAX_PAYLOAD_BYTES, 0)),
                        tuple(true, false, createProgress(0, 100_000, 100_000)),
                        tuple(false, false, Progress.getDefaultInstance()));
    }

    @Test
    void stopsReadingFromWriterAboveMemoryLimitAndResumes() {
        Writer writer = fixture.writeChunk(0, 100);
        fixture.head.disks.forEach(disk -> disk.stallFor(Duration.ofSeconds(20)));

        writer.sendRange(100, 6 << 20);
        fixture.scheduler.runFor(Duration.ofSeconds(15));

        assertThat(fixture.head.host.getProcess().getAllocator().getLiveBufferCount())
                .isBetween(1, 2 * WRITE_BUFFER_BYTES / Packets.MAX_PAYLOAD_BYTES);
        fixture.waitUntil(() -> writer.acknowledged.getFlushPoint() == 6 << 20);
        fixture.members.forEach(
                member -> assertThat(member.host.getProcess().getAllocator().getLiveBufferCount())
                        .isZero());
    }

    @Test
    void reportsLeaseAsActiveOnlyAtHeadAndWhileItsWriterIsConnected() {
        fixture.writeChunk(0, 100);
        fixture.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(fixture.head.getReports().activeLeases)
                .anyMatch(LeaseId::getIsIdle)
                .filteredOn(lease -> !lease.getIsIdle())
                .containsExactly(LeaseId.newBuilder()
                        .setFileId(FILE_ID)
                        .setEpoch(VERSION)
                        .build());
        assertThat(fixture.middle.getReports().activeLeases).isEmpty();

        fixture.network.holdMessages(Envelope.matchMessage(PipelineRequest.class, _ -> true));
        fixture.scheduler.runFor(Duration.ofSeconds(1));
        fixture.head.getReports().activeLeases.clear();
        fixture.scheduler.runFor(Duration.ofSeconds(5));
        assertThat(fixture.head.getReports().activeLeases).isEmpty();
    }

    private static void verifyFailure(Writer writer, ErrorCode expectedCode, Server expectedSuspect) {
        Failure failure = writer.waitForFailure();
        assertThat(failure.getCode()).isEqualTo(expectedCode);
        assertThat(failure.getSuspectStorageId())
                .isEqualTo(expectedSuspect.getEndpoint().getStorageId());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void servesOtherPipelinesWhileDownstreamServerIsPaused(boolean pausesTail) {
        checkOtherPipelineDuringPause(pausesTail, 600_000);
    }

    @Test
    void servesOtherPipelinesWhileManyBytesWaitForPausedServer() {
        checkOtherPipelineDuringPause(false, 1_500_000);
    }

    private static void checkOtherPipelineDuringPause(boolean pausesTail, int blockedEndOffset) {
        var limitedFixture = new ChunkServerFixture(
                new ChunkServerSettings(Duration.ofDays(21), 16 << 20, 64 << 20, 300_000, 16_384));
        Writer blockedWriter = limitedFixture.writeChunk(0, 100);
        Writer otherWriter = limitedFixture.openWriter(
                limitedFixture.describeCreate(1).setMembers(pausesTail ? 2 : 1, limitedFixture.spare.getEndpoint()));
        (pausesTail ? limitedFixture.tail : limitedFixture.middle).host.pauseProcess();

        blockedWriter.sendRange(100, blockedEndOffset);
        otherWriter.sendRange(0, 100);
        limitedFixture.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(otherWriter.acknowledged.getFlushPoint()).isEqualTo(100);
    }
}
