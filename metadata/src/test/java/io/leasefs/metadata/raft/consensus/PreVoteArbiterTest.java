package io.leasefs.metadata.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PreVoteArbiterTest {
    private static final LogPosition POSITION = new LogPosition(2, 10);

    private final PreVoteArbiter arbiter = new PreVoteArbiter(0);

    @Test
    void ranksConcurrentCandidatesByLogThenAddressUntilWindowEnds() {
        assertThat(arbiter.tryStartCandidacy("b", POSITION, 0)).isTrue();

        assertThat(arbiter.tryGrantPreVote("c", POSITION, 1)).isFalse();
        assertThat(arbiter.tryGrantPreVote("a", POSITION, 1)).isTrue();
        assertThat(arbiter.tryGrantPreVote("a", new LogPosition(2, 9), 1)).isFalse();
        assertThat(arbiter.tryGrantPreVote("c", new LogPosition(2, 11), 1)).isTrue();
        assertThat(arbiter.tryGrantPreVote("c", POSITION, PreVoteArbiter.WINDOW_NANOS))
                .isTrue();
    }

    @Test
    void withholdsOwnCandidacyAfterGrantUntilWindowEnds() {
        assertThat(arbiter.tryGrantPreVote("c", POSITION, 0)).isTrue();

        assertThat(arbiter.tryStartCandidacy("b", POSITION, 1)).isFalse();
        assertThat(arbiter.tryStartCandidacy("b", POSITION, PreVoteArbiter.WINDOW_NANOS))
                .isTrue();
    }
}
