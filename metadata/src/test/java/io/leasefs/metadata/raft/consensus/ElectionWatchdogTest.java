package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.ElectionWatchdog.MAX_TIMEOUT_MILLIS;
import static io.leasefs.metadata.raft.consensus.ElectionWatchdog.MIN_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ElectionWatchdogTest {
    private final List<Long> attemptDelaysMillis = new ArrayList<>();
    private long term = 1;
    private long contactMillis;
    private long nowMillis;
    private final ElectionWatchdog watchdog =
            new ElectionWatchdog(lastContactMillis -> attemptDelaysMillis.add(nowMillis - lastContactMillis));

    @BeforeEach
    void receivePunctualHeartbeats() {
        for (int count = 0; count < 1000; count++) {
            receiveHeartbeatAfter(30);
        }
        assertThat(attemptDelaysMillis).isEmpty();
    }

    private void receiveHeartbeatAfter(long gapMillis) {
        for (long endMillis = nowMillis + gapMillis; nowMillis < endMillis; nowMillis++) {
            watchdog.checkSilence(term, contactMillis, nowMillis);
        }
        contactMillis = nowMillis;
    }

    @Test
    void retriesBrieflyAfterMinimumTimeoutAndAgainInNextSilence() {
        receiveHeartbeatAfter(5000);
        assertThat(attemptDelaysMillis).containsExactly(MIN_TIMEOUT_MILLIS, 240L, 280L, 320L, 360L);

        attemptDelaysMillis.clear();
        receiveHeartbeatAfter(5000);
        assertThat(attemptDelaysMillis).startsWith(MAX_TIMEOUT_MILLIS);
    }

    @Test
    void lateHeartbeatRaisesTimeoutUntilHeartbeatsArePunctualAgain() {
        receiveHeartbeatAfter(160);
        receiveHeartbeatAfter(300);
        receivePunctualHeartbeats();

        receiveHeartbeatAfter(300);
        assertThat(attemptDelaysMillis).startsWith(MIN_TIMEOUT_MILLIS);
    }

    @Test
    void leaderThatYieldsIsNotAwaitedUntilItsHeartbeatsResume() {
        watchdog.expectSilence(term, nowMillis);
        receiveHeartbeatAfter(30);
        assertThat(attemptDelaysMillis).containsExactly(ElectionWatchdog.YIELDED_TIMEOUT_MILLIS);
        attemptDelaysMillis.clear();

        nowMillis += MIN_TIMEOUT_MILLIS;
        contactMillis = nowMillis;
        receivePunctualHeartbeats();
    }

    @Test
    void yieldOfEndedTermDoesNotShortenTimeout() {
        watchdog.expectSilence(term, nowMillis);
        term++;
        receiveHeartbeatAfter(30);
        watchdog.expectSilence(term - 1, nowMillis);
        receiveHeartbeatAfter(30);
        assertThat(attemptDelaysMillis).isEmpty();
    }

    @Test
    void ownPauseRaisesTimeout() {
        nowMillis += 300;
        receiveHeartbeatAfter(20);
        assertThat(attemptDelaysMillis).isEmpty();
    }

    @Test
    void newTermStartsWithMaximumTimeout() {
        term++;
        receiveHeartbeatAfter(1000);
        assertThat(attemptDelaysMillis).startsWith(MAX_TIMEOUT_MILLIS);
    }
}
