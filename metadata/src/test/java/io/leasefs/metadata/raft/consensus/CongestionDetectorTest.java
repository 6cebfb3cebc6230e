package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.CongestionDetector.BURST_EFFECT_MILLIS;
import static io.leasefs.metadata.raft.consensus.CongestionDetector.HOLD_MILLIS;
import static io.leasefs.metadata.raft.consensus.CongestionDetector.LATE_RESPONSE_MILLIS;
import static io.leasefs.metadata.raft.consensus.CongestionDetector.MAX_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.log.ClientLoad;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CongestionDetectorTest {
    private final CongestionDetector detector = new CongestionDetector();
    private int connectionCount = 9000;
    private long term = 1;
    private long burstCount;
    private long nowMillis;

    @BeforeEach
    void leadQuietCluster() {
        assertThat(checkFor(2 * BURST_EFFECT_MILLIS, 0)).isZero();
    }

    /** Returns the last timeout. */
    private int checkFor(long durationMillis, long responseAgeMillis) {
        int timeoutMillis = 0;
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 10) {
            timeoutMillis =
                    detector.checkLoad(term, new ClientLoad(connectionCount, burstCount), responseAgeMillis, nowMillis);
        }
        return timeoutMillis;
    }

    @Test
    void slowLinkWithoutBurstIsNoCongestion() {
        assertThat(checkFor(1000, 5000)).isZero();
        assertThat(detector.isAfterBurst(nowMillis)).isFalse();
    }

    @Test
    void burstRaisesTimeoutBeforeAnyResponseIsLate() {
        burstCount++;

        assertThat(checkFor(10, 0)).isEqualTo(MAX_TIMEOUT_MILLIS);
        assertThat(checkFor(HOLD_MILLIS, 0)).isZero();
        assertThat(checkFor(10, LATE_RESPONSE_MILLIS)).isEqualTo(MAX_TIMEOUT_MILLIS);
    }

    @Test
    void newTermStartsCongestedAndStaysSoWhileResponsesAreLate() {
        term++;

        assertThat(checkFor(2 * BURST_EFFECT_MILLIS, LATE_RESPONSE_MILLIS)).isEqualTo(MAX_TIMEOUT_MILLIS);
        assertThat(detector.isAfterBurst(nowMillis)).isFalse();
        assertThat(checkFor(HOLD_MILLIS, 0)).isZero();
    }

    @Test
    void fewClientsNeverRaiseTimeout() {
        connectionCount = 500;
        term++;
        burstCount++;

        assertThat(checkFor(10, 5000)).isZero();
        assertThat(detector.isAfterBurst(nowMillis)).isFalse();
    }
}
