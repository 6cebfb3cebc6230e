package io.leasefs.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PreVoteArbiterTest {
    private static final LogPosition POSITION = new LogPosition(2, 10);

    private final PreVoteArbiter arbiter = new PreVoteArbiter(0);

    @Test
    void ranksConcurrentCandidatesByLogThenAddressUntilWindowEnds() {
        assertThat(arbiter.outranksCandidate("c", POSITION, 0)).isFalse();
        assertThat(arbiter.tryStartCandidacy("b", POSITION, 0)).isTrue();

        assertThat(arbiter.outranksCandidate("c", POSITION, 1)).isTrue();
        assertThat(arbiter.outranksCandidate("a", POSITION, 1)).isFalse();
        assertThat(arbiter.outranksCandidate("a", new LogPosition(2, 9), 1)).isTrue();
        assertThat(arbiter.outranksCandidate("c", new LogPosition(2, 11), 1)).isFalse();
        assertThat(arbiter.outranksCandidate("c", POSITION, PreVoteArbiter.WINDOW_NANOS))
                .isFalse();
    }

    @Test
    void withholdsOwnCandidacyAfterGrantUntilWindowEnds() {
        arbiter.recordGrant(0);

        assertThat(arbiter.tryStartCandidacy("b", POSITION, 1)).isFalse();
        assertThat(arbiter.tryStartCandidacy("b", POSITION, PreVoteArbiter.WINDOW_NANOS))
                .isTrue();
    }
}
