package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.ElectionWatchdog.SILENCE_TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ElectionWatchdogTest {
    private final AtomicInteger timeoutCount = new AtomicInteger();
    private final ElectionWatchdog watchdog = new ElectionWatchdog(timeoutCount::incrementAndGet);

    @Test
    void countsSilenceFromLastContact() {
        watchdog.checkSilence(0, SILENCE_TIMEOUT_MILLIS - 1);
        watchdog.checkSilence(100, SILENCE_TIMEOUT_MILLIS);
        assertThat(timeoutCount).hasValue(0);

        watchdog.checkSilence(100, 100 + SILENCE_TIMEOUT_MILLIS);
        assertThat(timeoutCount).hasValue(1);
    }

    @Test
    void runsHandlerOncePerSilence() {
        watchdog.checkSilence(0, 1000);
        watchdog.checkSilence(0, 2000);
        assertThat(timeoutCount).hasValue(1);

        watchdog.checkSilence(2000, 3000);
        assertThat(timeoutCount).hasValue(2);
    }
}
