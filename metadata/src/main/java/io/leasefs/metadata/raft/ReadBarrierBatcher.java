package io.leasefs.metadata.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares one ReadIndex round among all barriers that were requested before the round began. One round runs at a time.
 * Confined to the event loop.
 */
final class ReadBarrierBatcher {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop;
    private final Consumer<ReadIndexClosure> readIndex;
    private List<Consumer<Boolean>> waitingCallbacks = new ArrayList<>();
    private boolean isRoundRunning;

    ReadBarrierBatcher(EventLoop loop, Consumer<ReadIndexClosure> readIndex) {
        this.loop = loop;
        this.readIndex = readIndex;
    }

    void awaitBarrier(Consumer<Boolean> callback) {
        waitingCallbacks.add(callback);
        if (!isRoundRunning) {
            startRound();
        }
    }

    private void startRound() {
        isRoundRunning = true;
        var round = new Round(waitingCallbacks);
        waitingCallbacks = new ArrayList<>();
        readIndex.accept(round);
    }

    private final class Round extends ReadIndexClosure {
        private final List<Consumer<Boolean>> callbacks;
        private final EventLoop.Timer timer;
        private boolean isFinished;

        Round(List<Consumer<Boolean>> callbacks) {
            // No timeout in JRaft, whose timer wakes a thread every millisecond.
            super(-1);
            this.callbacks = callbacks;
            timer = loop.schedule(TIMEOUT_NANOS, () -> finishRound(false));
        }

        @Override
        public void run(Status status, long index, byte @Nullable [] requestContext) {
            loop.execute(() -> finishRound(status.isOk()));
        }

        private void finishRound(boolean isConfirmed) {
            if (isFinished) {
                return;
            }
            isFinished = true;
            timer.cancel();
            isRoundRunning = false;
            if (!waitingCallbacks.isEmpty()) {
                startRound();
            }
            callbacks.forEach(callback -> callback.accept(isConfirmed));
        }
    }
}
