package io.leasefs.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.VisibleLength.Certainty;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaView;
import io.leasefs.protocol.wire.ReplicaView.State;
import java.util.List;
import org.junit.jupiter.api.Test;

class VisibleLengthTest {
    private static final ReplicaView NO_ANSWER = ReplicaView.getDefaultInstance();

    @Test
    void returnsLoggedFlushPointWithoutOpenChunks() {
        assertThat(VisibleLength.computeLength(70, List.of())).isEqualTo(new VisibleLength(70, Certainty.EXACT));
    }

    @Test
    void takesCommittedRatherThanDurableFlushPointOfHead() {
        assertThat(computeForChunk(10, createHead(50, 90), NO_ANSWER, NO_ANSWER))
                .isEqualTo(new VisibleLength(50, Certainty.EXACT));
    }

    @Test
    void keepsLoggedFlushPointAboveCommittedOne() {
        assertThat(computeForChunk(80, createHead(0, 0), NO_ANSWER, NO_ANSWER))
                .isEqualTo(new VisibleLength(80, Certainty.EXACT));
    }

    @Test
    void membersThatAgreeDoNotRaiseLength() {
        assertThat(computeForChunk(
                        10,
                        createView(State.RESTARTED, 50),
                        createView(State.CONTINUOUS, 50),
                        createView(State.CONTINUOUS, 50)))
                .isEqualTo(new VisibleLength(10, Certainty.LOWER_BOUND));
    }

    @Test
    void lowestContinuousMemberBoundsChunkWithoutHead() {
        assertThat(computeForChunk(10, NO_ANSWER, createView(State.CONTINUOUS, 50), createView(State.CONTINUOUS, 10)))
                .isEqualTo(new VisibleLength(10, Certainty.EXACT));
    }

    @Test
    void memberThatAnswersAtAddressOfHeadGivesOnlyBound() {
        assertThat(computeForChunk(10, createView(State.CONTINUOUS, 50), NO_ANSWER, NO_ANSWER))
                .isEqualTo(new VisibleLength(10, Certainty.LOWER_BOUND));
    }

    @Test
    void restartedAndAbsentMembersBoundNothing() {
        assertThat(computeForChunk(
                        10,
                        createView(State.RESTARTED, 0),
                        createView(State.ABSENT, 0),
                        createView(State.RESTARTED, 0)))
                .isEqualTo(new VisibleLength(10, Certainty.LOWER_BOUND));
    }

    @Test
    void waitsForChunkWithoutAnyAnswer() {
        assertThat(VisibleLength.computeLength(
                        10, List.of(List.of(createHead(50, 50)), List.of(NO_ANSWER, NO_ANSWER, NO_ANSWER))))
                .isEqualTo(new VisibleLength(50, Certainty.LOWER_BOUND));
    }

    @Test
    void laterChunkThatCommitsBoundEndsWait() {
        List<ReplicaView> abandonedChunk = List.of(NO_ANSWER, createView(State.CONTINUOUS, 50), NO_ANSWER);

        assertThat(VisibleLength.computeLength(10, List.of(abandonedChunk, List.of(createHead(49, 50))))
                        .isExact())
                .isFalse();
        assertThat(VisibleLength.computeLength(10, List.of(abandonedChunk, List.of(createHead(50, 50)))))
                .isEqualTo(new VisibleLength(50, Certainty.EXACT));
    }

    @Test
    void sealedReplicaOutdatesList() {
        assertThat(computeForChunk(10, createView(State.SEALED, 50), createView(State.CONTINUOUS, 0), NO_ANSWER))
                .isEqualTo(new VisibleLength(10, Certainty.OUTDATED_LIST));
    }

    private static VisibleLength computeForChunk(long loggedFlushPoint, ReplicaView... views) {
        return VisibleLength.computeLength(loggedFlushPoint, List.of(List.of(views)));
    }

    private static ReplicaView createHead(long committedFlushPoint, long durableFlushPoint) {
        return createView(State.CONTINUOUS, durableFlushPoint).toBuilder()
                .setCommitted(createProgress(committedFlushPoint))
                .build();
    }

    private static ReplicaView createView(State state, long durableFlushPoint) {
        return ReplicaView.newBuilder()
                .setState(state)
                .setDurable(createProgress(durableFlushPoint))
                .build();
    }

    private static Progress createProgress(long flushPoint) {
        return Progress.newBuilder()
                .setEndOffset(flushPoint + 5)
                .setFlushPoint(flushPoint)
                .build();
    }
}
