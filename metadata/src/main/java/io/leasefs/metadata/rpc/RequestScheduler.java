package io.leasefs.metadata.rpc;

import com.google.common.collect.MapMaker;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * Bounds the client requests in one turn of the loop, which is the time between two runs of this class's task. Once a turn
 * has had its share, a connection that sends many requests is not read until it is resumed, in round-robin order. A
 * connection with few requests is never suspended.
 *
 * <p>While the queue of edits is long, a burst waits in its client instead: refusing it would only make the client repeat it.
 * Confined to the loop.
 */
public final class RequestScheduler {
    /** About 2 ms of the loop. */
    private static final int MAX_REQUESTS_PER_TURN = 512;

    private static final int EXEMPT_REQUESTS_PER_CONNECTION = 8;

    private static final int MAX_PENDING_EDITS_BESIDE_LONG_QUEUE = 32;

    private final EventLoop loop;
    private final BooleanSupplier isEditQueueLong;
    private final SequencedSet<Share> suspendedShares = new LinkedHashSet<>();

    /** For each connection that has not been read because of its pending calls: when that ended, or the maximum while it lasts. */
    private final Map<Connection<?>, Long> throttleEndNanosByConnection =
            new MapMaker().weakKeys().makeMap();

    private long turnNumber;
    private int turnRequestCount;
    private boolean isTurnEndScheduled;

    public RequestScheduler(EventLoop loop, BooleanSupplier isEditQueueLong) {
        this.isEditQueueLong = isEditQueueLong;
        this.loop = loop;
    }

    /** Returns whether requests of {@code connection} may have stayed unread within the last {@code periodNanos}. */
    public boolean wasThrottled(Connection<?> connection, long periodNanos) {
        return throttleEndNanosByConnection.getOrDefault(connection, Long.MIN_VALUE) > loop.getNanoTime() - periodNanos;
    }

    void setThrottled(Connection<?> connection, boolean isThrottled) {
        throttleEndNanosByConnection.put(connection, isThrottled ? Long.MAX_VALUE : loop.getNanoTime());
    }

    /** The requests of one connection. */
    final class Share {
        private final Runnable resumeListener;
        private long lastTurnNumber;
        private int requestCount;
        private boolean isSuspended;

        Share(Runnable resumeListener) {
            this.resumeListener = resumeListener;
        }

        /** The caller asks again after each response. */
        boolean mayRead(int pendingEditCount) {
            return !isSuspended
                    && (pendingEditCount < MAX_PENDING_EDITS_BESIDE_LONG_QUEUE || !isEditQueueLong.getAsBoolean());
        }

        void recordRequest() {
            requestCount = lastTurnNumber == turnNumber ? requestCount + 1 : 1;
            lastTurnNumber = turnNumber;
            if (++turnRequestCount >= MAX_REQUESTS_PER_TURN && requestCount >= EXEMPT_REQUESTS_PER_CONNECTION) {
                isSuspended = true;
                suspendedShares.add(this);
            }
            scheduleTurnEnd();
        }
    }

    private void scheduleTurnEnd() {
        if (!isTurnEndScheduled) {
            isTurnEndScheduled = true;
            loop.execute(this::endTurn);
        }
    }

    private void endTurn() {
        isTurnEndScheduled = false;
        turnNumber++;
        turnRequestCount = 0;
        if (!suspendedShares.isEmpty()) {
            Share share = suspendedShares.removeFirst();
            share.isSuspended = false;
            share.resumeListener.run();
            scheduleTurnEnd();
        }
    }
}
