package io.leasefs.metadata.raft.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LinkHandoverBackoffTest {
    private final LinkHandoverBackoff backoff = new LinkHandoverBackoff();

    @Test
    void spacesHandoversWhileEveryLeaderHasSlowLink() {
        List<Integer> handoverSeconds = new ArrayList<>();
        for (int seconds = 0; seconds < 1200; seconds++) {
            if (backoff.allowsHandover(seconds * 1000L)) {
                backoff.recordHandover(seconds * 1000L);
                handoverSeconds.add(seconds);
            }
        }

        assertThat(handoverSeconds).containsExactly(0, 30, 150, 630, 1110);
    }

    @Test
    void returnsToShortestDelayAfterQuietPeriod() {
        backoff.recordHandover(0);
        backoff.recordHandover(30_000);
        backoff.recordHandover(3_600_000);

        assertThat(backoff.allowsHandover(3_629_999)).isFalse();
        assertThat(backoff.allowsHandover(3_630_000)).isTrue();
    }
}
