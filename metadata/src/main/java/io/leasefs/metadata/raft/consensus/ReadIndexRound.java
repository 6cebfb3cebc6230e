package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes the result of one ReadIndex round, or its timeout, to a callback on the event loop, exactly once. */
final class ReadIndexRound extends ReadIndexClosure {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop;
    private final Consumer<Boolean> callback;
    private final EventLoop.Timer timer;
    private boolean isFinished;

    /** Must be called on {@code loop}. */
    ReadIndexRound(EventLoop loop, long congestionTimeoutMillis, Consumer<Boolean> callback) {
        // No timeout in JRaft, whose timer wakes a thread every millisecond.
        super(-1);
        this.loop = loop;
        this.callback = callback;
        timer = loop.schedule(
                Math.max(TIMEOUT_NANOS, TimeUnit.MILLISECONDS.toNanos(congestionTimeoutMillis)),
                () -> finishRound(false));
    }

    @Override
    public void run(Status status, long index, byte @Nullable [] requestContext) {
        loop.execute(() -> finishRound(status.isOk()));
    }

    private void finishRound(boolean isConfirmed) {
        if (!isFinished) {
            isFinished = true;
            timer.cancel();
            callback.accept(isConfirmed);
        }
    }
}
