package io.leasefs.ingest.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.Conditions;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TaskLimiterTest {
    @Test
    void taskThatHangsBlocksNoOtherLoop() {
        var timerLoop = new ThreadEventLoop("timer", Runnable::run);
        var limiter = new TaskLimiter(1, timerLoop);
        var hungLoop = new ThreadEventLoop("hung", limiter);
        var otherLoop = new ThreadEventLoop("other", limiter);
        var started = new CompletableFuture<Boolean>();
        var released = new CompletableFuture<Boolean>();
        hungLoop.execute(() -> {
            started.complete(true);
            released.join();
        });

        assertThat(started.thenApplyAsync(_ -> released.complete(true), otherLoop))
                .succeedsWithin(Conditions.TIMEOUT);

        timerLoop.closeLoop();
        hungLoop.closeLoop();
        otherLoop.closeLoop();
    }
}
