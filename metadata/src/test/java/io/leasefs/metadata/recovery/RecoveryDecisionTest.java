package io.leasefs.metadata.recovery;

import static io.leasefs.metadata.recovery.RecoveryDecision.decideRecovery;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.recovery.RecoveryDecision.AwaitMembers;
import io.leasefs.metadata.recovery.RecoveryDecision.BytesMissing;
import io.leasefs.metadata.recovery.RecoveryDecision.CloseFile;
import io.leasefs.metadata.recovery.RecoveryDecision.EndDamaged;
import io.leasefs.metadata.recovery.RecoveryDecision.ReplicasLost;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.protocol.wire.ReplicaDamage.Tail;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryDecisionTest {
    private static final FenceResult ABSENT = FenceResult.getDefaultInstance();

    @Test
    void takesShortestContinuousReplicaAndCutsAtItsFlushPoint() {
        var chunk = createEvidence(
                0, true, createContinuous(0, 300, 300), createContinuous(0, 250, 200), createRestarted(0, 100, 100));

        assertThat(decideRecovery(0, 0, List.of(chunk), false))
                .isEqualTo(new CloseFile(200, List.of(createSeal(0, 0, 200))));
    }

    @Test
    void decidesFromOneContinuousAnswer() {
        var chunk = createEvidence(0, false, createContinuous(0, 100, 100));

        assertThat(decideRecovery(0, 0, List.of(chunk), false))
                .isEqualTo(new CloseFile(100, List.of(createSeal(0, 0, 100))));
    }

    @Test
    void waitsForAllMembersWithoutContinuousAnswer() {
        var chunk = createEvidence(4, false, createRestarted(0, 100, 100), createRestarted(0, 100, 100));

        assertThat(decideRecovery(0, 0, List.of(chunk), false)).isEqualTo(new AwaitMembers(4));
    }

    @Test
    void takesLongestRestartedReplicaOnceAllMembersAreAccountedFor() {
        var chunk = createEvidence(0, true, createRestarted(0, 200, 100), ABSENT, createRestarted(0, 200, 200));

        assertThat(decideRecovery(0, 0, List.of(chunk), false))
                .isEqualTo(new CloseFile(200, List.of(createSeal(0, 0, 200))));
    }

    @Test
    void doesNotTakeAbsentReplicasForAnEmptyChunk() {
        assertThat(decideRecovery(0, 0, List.of(createEvidence(2, true, ABSENT, ABSENT)), false))
                .isEqualTo(new ReplicasLost(2));
    }

    @Test
    void givesOverlapToLaterChunkAndLeavesReservedChunksEmpty() {
        var chunks = List.of(
                createEvidence(1, true, createContinuous(50, 180, 120)),
                createEvidence(2, true, createContinuous(120, 260, 240)),
                createEvidence(3, true, createContinuous(0, 0, 0)));

        assertThat(decideRecovery(100, 90, chunks, false))
                .isEqualTo(new CloseFile(240, List.of(createSeal(1, 100, 120), createSeal(2, 120, 240))));
    }

    @Test
    void givesNoExtentToReplicatedChunkThatStartsBeyondEarlierChunks() {
        FenceResult holder = createContinuous(100, 200, 0).toBuilder()
                .setIsVersionDurable(true)
                .build();
        var chunks = List.of(
                createEvidence(1, true, holder, holder, holder),
                createEvidence(2, true, createContinuous(0, 150, 0)),
                createEvidence(3, true, createContinuous(150, 260, 260)));

        assertThat(decideRecovery(0, 0, chunks, false))
                .isEqualTo(new CloseFile(260, List.of(createSeal(2, 0, 150), createSeal(3, 150, 260))));
    }

    @Test
    void givesOverlapToEarlierChunkThatAllMembersHold() {
        FenceResult holder = createContinuous(0, 180, 120).toBuilder()
                .setIsVersionDurable(true)
                .build();
        var chunks = List.of(
                createEvidence(1, true, holder, holder, holder),
                createEvidence(2, false, createContinuous(120, 260, 240)));

        assertThat(decideRecovery(0, 0, chunks, false))
                .isEqualTo(new CloseFile(240, List.of(createSeal(1, 0, 180), createSeal(2, 180, 240))));
    }

    @Test
    void mergesIntactPacketsOfDamagedReplicas() {
        var chunk = createEvidence(
                0, true, createDamaged(100, Tail.INTACT, 200, 500), createDamaged(300, Tail.DAMAGED, 400, 450), ABSENT);

        assertThat(decideRecovery(0, 0, List.of(chunk), false))
                .isEqualTo(new CloseFile(500, List.of(createSeal(0, 0, 500))));
    }

    @Test
    void damagedReplicasProveNoEndBeforeTheirLastPacket() {
        FenceResult damaged = createDamaged(100, Tail.INTACT, 200, 500);
        var chunks = List.of(createEvidence(0, true, damaged, damaged, damaged));

        assertThat(decideRecovery(0, 0, chunks, false)).isEqualTo(new EndDamaged(0, 100));
        assertThat(decideRecovery(0, 0, chunks, true)).isEqualTo(new CloseFile(100, List.of(createSeal(0, 0, 100))));
    }

    @Test
    void shortReplicasProveNoEndBeforePacketsBehindAReadError() {
        FenceResult.Builder unreadable = createDamaged(120, Tail.INTACT, 130, 200).toBuilder();
        unreadable.getDamageBuilder().setHasReadError(true);
        FenceResult rolledBack = createRestarted(0, 100, 100);
        var chunks = List.of(createEvidence(0, true, rolledBack, rolledBack, unreadable.build()));

        assertThat(decideRecovery(0, 0, chunks, false)).isEqualTo(new EndDamaged(0, 120));
    }

    @Test
    void shortReplicaProvesNoEndBeforeSkippedPackets() {
        FenceResult.Builder damaged = createDamaged(120, Tail.DAMAGED).toBuilder();
        damaged.getDamageBuilder().setSkippedEndOffset(200);
        FenceResult rolledBack = createRestarted(0, 100, 100);

        assertThat(decideRecovery(
                        0, 0, List.of(createEvidence(0, true, rolledBack, rolledBack, damaged.build())), false))
                .isEqualTo(new EndDamaged(0, 120));
        assertThat(decideRecovery(
                        0,
                        0,
                        List.of(createEvidence(0, true, rolledBack, createRestarted(0, 200, 200), damaged.build())),
                        false))
                .isEqualTo(new CloseFile(200, List.of(createSeal(0, 0, 200))));
    }

    @Test
    void acceptsTornTailOnlyIfAllThreeReplicasArePresent() {
        FenceResult torn = createDamaged(100, Tail.INVALID);

        assertThat(decideRecovery(0, 0, List.of(createEvidence(0, true, torn, torn, torn)), false))
                .isEqualTo(new CloseFile(100, List.of(createSeal(0, 0, 100))));
        assertThat(decideRecovery(0, 0, List.of(createEvidence(0, true, torn, torn, ABSENT)), false))
                .isEqualTo(new EndDamaged(0, 100));
    }

    @Test
    void takesFlushPointFromEmptyPacketInLaterChunk() {
        var chunks = List.of(
                createEvidence(0, true, createContinuous(0, 100, 0)),
                createEvidence(1, true, createContinuous(100, 100, 100)));

        assertThat(decideRecovery(0, 0, chunks, false)).isEqualTo(new CloseFile(100, List.of(createSeal(0, 0, 100))));
    }

    @Test
    void cutsSealedBytesPastLastFlushPoint() {
        var chunk = createEvidence(2, true, createContinuous(200, 230, 0));

        assertThat(decideRecovery(200, 80, List.of(chunk), false)).isEqualTo(new CloseFile(80, List.of()));
    }

    @Test
    void reportsGapUntilOperatorAcceptsLoss() {
        var chunks = List.of(
                createEvidence(0, true, createRestarted(0, 60, 60)),
                createEvidence(1, true, createContinuous(100, 200, 200)));

        assertThat(decideRecovery(0, 0, chunks, false)).isEqualTo(new BytesMissing(60, 200));
        assertThat(decideRecovery(0, 0, chunks, true)).isEqualTo(new CloseFile(60, List.of(createSeal(0, 0, 60))));
    }

    @Test
    void reportsLoggedFlushPointThatNoReplicaReaches() {
        var chunk = createEvidence(0, true, createRestarted(0, 60, 60));

        assertThat(decideRecovery(0, 100, List.of(chunk), false)).isEqualTo(new BytesMissing(60, 100));
    }

    @Test
    void acceptedLossEndsAtFlushPoint() {
        var chunks = List.of(
                createEvidence(0, true, createRestarted(0, 80, 60)),
                createEvidence(1, true, createContinuous(100, 200, 200)));

        assertThat(decideRecovery(0, 0, chunks, true)).isEqualTo(new CloseFile(60, List.of(createSeal(0, 0, 60))));
    }

    @Test
    void acceptedLossUsesIncompleteAnswers() {
        var chunks = List.of(createEvidence(1, false, createRestarted(100, 160, 150)), createEvidence(2, false));

        assertThat(decideRecovery(100, 100, chunks, true))
                .isEqualTo(new CloseFile(150, List.of(createSeal(1, 100, 150))));
    }

    private static ChunkEvidence createEvidence(int chunkIndex, boolean isComplete, FenceResult... answers) {
        return new ChunkEvidence(chunkIndex, List.of(answers), isComplete);
    }

    private static FenceResult createContinuous(long startOffset, long endOffset, long flushPoint) {
        return createRestarted(startOffset, endOffset, flushPoint).toBuilder()
                .setIsContinuous(true)
                .build();
    }

    private static FenceResult createRestarted(long startOffset, long endOffset, long flushPoint) {
        return FenceResult.newBuilder()
                .setIsPresent(true)
                .setDurable(Progress.newBuilder()
                        .setStartOffset(startOffset)
                        .setEndOffset(endOffset)
                        .setFlushPoint(flushPoint))
                .build();
    }

    /** @param laterOffsets the start and the end of each intact extent after the damage */
    private static FenceResult createDamaged(long prefixEndOffset, Tail tail, long... laterOffsets) {
        ReplicaDamage.Builder damage = ReplicaDamage.newBuilder().setTail(tail);
        for (int index = 0; index < laterOffsets.length; index += 2) {
            damage.addLaterExtents(
                    createRestarted(laterOffsets[index], laterOffsets[index + 1], laterOffsets[index + 1])
                            .getDurable());
        }
        return createRestarted(0, prefixEndOffset, prefixEndOffset).toBuilder()
                .setDamage(damage)
                .build();
    }

    private static ChunkSeal createSeal(int chunkIndex, long startOffset, long endOffset) {
        return ChunkSeal.newBuilder()
                .setChunkIndex(chunkIndex)
                .setStartOffset(startOffset)
                .setEndOffset(endOffset)
                .build();
    }
}
