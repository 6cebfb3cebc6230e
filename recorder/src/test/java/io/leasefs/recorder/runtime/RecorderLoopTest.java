package io.leasefs.recorder.runtime;

import static org.assertj.core.api.Assertions.assertThatNoException;

import io.leasefs.protocol.transport.EventLoopPool;
import org.junit.jupiter.api.Test;

class RecorderLoopTest {
    /** The thread that waits for stdin outlives a refused recorder, and would print the exception. */
    @Test
    void ignoresTaskAfterItsLoopHasClosed() {
        RecorderLoop loop;
        try (var loops = new EventLoopPool("recorder", 1)) {
            loop = new RecorderLoop(loops.getLoops().getFirst(), Runnable::run, _ -> {});
        }

        assertThatNoException().isThrownBy(() -> loop.submitTask(() -> {}));
    }
}
