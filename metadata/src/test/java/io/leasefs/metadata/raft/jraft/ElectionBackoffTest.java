package io.leasefs.metadata.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ElectionBackoffTest {
    @Test
    void doublesAfterEachFailedBallotAndResetsAfterASuccess() {
        var backoff = new ElectionBackoff();

        assertThat(backoff.startBallot(8, 7)).isEqualTo(300);
        assertThat(backoff.startBallot(8, 7)).isEqualTo(300);
        assertThat(backoff.startBallot(9, 7)).isBetween(600, 900);
        for (long term = 10; term < 100; term++) {
            assertThat(backoff.startBallot(term, 7)).isBetween(1200, ElectionBackoff.MAX_TIMEOUT_MILLIS);
        }
        assertThat(backoff.startBallot(100, 99)).isEqualTo(300);
    }
}
