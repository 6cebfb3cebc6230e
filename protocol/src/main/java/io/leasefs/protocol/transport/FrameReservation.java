package io.leasefs.protocol.transport;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.SharedByteBudget;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges the incomplete frame of an accepted connection to its server's budget. The receive buffer takes its size
 * from the frame's prefix, so without a charge eight bytes per connection could exhaust the server's memory.
 */
final class FrameReservation {
    /** A frame of up to this size is not charged. It exceeds a full packet, so that small flushes are never refused. */
    static final int UNCHARGED_FRAME_BYTES = 80 << 10;

    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_STALLED_CHECK_COUNT = 30;

    private final SharedByteBudget budget;
    private final EventLoop loop;
    private final BooleanSupplier isReadEnabled;
    private final Runnable timeoutHandler;
    private EventLoop.@Nullable Timer timer;
    private int reservedBytes;
    private int stalledCheckCount;

    /** @param timeoutHandler runs if a charged frame stays incomplete although the connection is being read */
    FrameReservation(SharedByteBudget budget, EventLoop loop, BooleanSupplier isReadEnabled, Runnable timeoutHandler) {
        this.budget = budget;
        this.loop = loop;
        this.isReadEnabled = isReadEnabled;
        this.timeoutHandler = timeoutHandler;
    }

    /** Returns whether the rest of the current frame may be received. It may be called repeatedly for one frame. */
    boolean tryReserveFrame(int frameBytes) {
        if (reservedBytes > 0 || frameBytes <= UNCHARGED_FRAME_BYTES) {
            return true;
        }
        if (!budget.tryAcquireBytes(frameBytes)) {
            return false;
        }
        reservedBytes = frameBytes;
        stalledCheckCount = 0;
        if (timer == null) {
            timer = loop.schedule(CHECK_INTERVAL.toNanos(), this::checkProgress);
        }
        return true;
    }

    void releaseFrame() {
        if (reservedBytes > 0) {
            budget.releaseBytes(reservedBytes);
            reservedBytes = 0;
        }
    }

    private void checkProgress() {
        timer = null;
        if (reservedBytes > 0 && isReadEnabled.getAsBoolean() && ++stalledCheckCount > MAX_STALLED_CHECK_COUNT) {
            timeoutHandler.run();
        } else if (reservedBytes > 0) {
            timer = loop.schedule(CHECK_INTERVAL.toNanos(), this::checkProgress);
        }
    }
}
