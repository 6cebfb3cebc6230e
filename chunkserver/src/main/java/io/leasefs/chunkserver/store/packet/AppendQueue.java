package io.leasefs.chunkserver.store.packet;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The messages of one replica that wait for a write. In order they are urgent, due or deferred: an urgent message makes
 * all before it urgent, because a replica has no gaps.
 */
final class AppendQueue {
    /**
     * This limit exceeds one second of a mean feed, so that a flush does not wait behind a write of its own deferred
     * packets.
     */
    private static final int MAX_DEFERRED_BYTES = 2 << 20;

    private final Queue<ByteBuf> messages = new ArrayDeque<>(2);
    private int urgentCount;

    /** Includes the urgent messages. */
    private int dueCount;

    private long deferredBytes;

    void addPackets(ByteBuf packets, boolean isUrgent) {
        messages.add(packets);
        deferredBytes += packets.readableBytes();
        if (isUrgent) {
            urgentCount = messages.size();
        }
        if (isUrgent || deferredBytes >= MAX_DEFERRED_BYTES) {
            endDeferral();
        }
    }

    void endDeferral() {
        dueCount = messages.size();
        deferredBytes = 0;
    }

    void makeUrgent() {
        endDeferral();
        urgentCount = dueCount;
    }

    boolean hasUrgentPackets() {
        return urgentCount > 0;
    }

    boolean hasDuePackets() {
        return dueCount > 0;
    }

    boolean hasDeferredPackets() {
        return dueCount < messages.size();
    }

    /** Removes due messages until they reach {@code limitBytes}. The caller releases them. */
    List<ByteBuf> takePackets(long limitBytes) {
        List<ByteBuf> batch = new ArrayList<>(dueCount);
        for (long takenBytes = 0; takenBytes < limitBytes && dueCount > 0; dueCount--) {
            batch.add(messages.remove());
            takenBytes += batch.getLast().readableBytes();
        }
        urgentCount = Math.max(0, urgentCount - batch.size());
        return batch;
    }

    void releasePackets() {
        endDeferral();
        takePackets(Long.MAX_VALUE).forEach(ByteBuf::release);
    }
}
