package io.leasefs.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadAheadPolicyTest {
    private static final long FULL_LIMIT_BYTES = 8 << 20;
    private static final long FAST_LATENCY_NANOS = 300_000;

    private long nowNanos;

    @Test
    void shrinksLimitUntilFastResponseExpires() {
        var policy = new ReadAheadPolicy(() -> nowNanos, FULL_LIMIT_BYTES, () -> true);

        policy.recordLatency(FAST_LATENCY_NANOS);
        nowNanos += 19_000_000;
        assertThat(policy.getLimitBytes()).isEqualTo(2 << 20);

        nowNanos += 1_000_000;
        assertThat(policy.getLimitBytes()).isEqualTo(FULL_LIMIT_BYTES);
    }

    @Test
    void keepsFullLimitAfterSlowResponse() {
        var policy = new ReadAheadPolicy(() -> nowNanos, FULL_LIMIT_BYTES, () -> true);
        policy.recordLatency(2_000_000);
        assertThat(policy.getLimitBytes()).isEqualTo(FULL_LIMIT_BYTES);
    }

    @Test
    void keepsFullLimitForParallelReceiving() {
        var policy = new ReadAheadPolicy(() -> nowNanos, FULL_LIMIT_BYTES, () -> false);
        policy.recordLatency(FAST_LATENCY_NANOS);
        assertThat(policy.getLimitBytes()).isEqualTo(FULL_LIMIT_BYTES);
    }

    @Test
    void neverExceedsConfiguredLimit() {
        var policy = new ReadAheadPolicy(() -> nowNanos, 0, () -> true);
        policy.recordLatency(FAST_LATENCY_NANOS);
        assertThat(policy.getLimitBytes()).isZero();
    }
}
