package io.leasefs.client.write;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the writers of one loop that create reserved chunks at the same time. A roll-over or a failed server makes
 * thousands of writers need new ones at once, and creating them all at once would delay flushes. Each writer whose
 * packets wait for a chunk lowers the bound, so that its creation goes first. Confined to the loop.
 */
final class CreationLimiter {
    private static final int MAX_ADMITTED_COUNT = 24;

    /** A steady load of small files must not keep the loop's other writers from their reserves. */
    private static final int MIN_ADMITTED_COUNT = 4;

    private final EventLoop loop;
    private final Set<ChunkWriter> admittedWriters = new HashSet<>();
    private final Set<ChunkWriter> waitingWriters = new LinkedHashSet<>();
    private final Set<ChunkWriter> blockedWriters = new HashSet<>();

    CreationLimiter(EventLoop loop) {
        this.loop = loop;
    }

    /** Records whether {@code writer} has packets and no chunk for them. */
    void setBlocked(ChunkWriter writer, boolean isBlocked) {
        if (isBlocked) {
            blockedWriters.add(writer);
        } else if (blockedWriters.remove(writer)) {
            admitNextWriter();
        }
    }

    /** Returns whether {@code writer} may create chunks. If not, it is admitted and advanced later. */
    boolean tryAdmit(ChunkWriter writer) {
        if (hasCapacity()) {
            admittedWriters.add(writer);
        } else if (!admittedWriters.contains(writer)) {
            waitingWriters.add(writer);
        }
        return admittedWriters.contains(writer);
    }

    /** Ends the admission or the wait of {@code writer}, if it has one. */
    void release(ChunkWriter writer) {
        waitingWriters.remove(writer);
        if (admittedWriters.remove(writer)) {
            admitNextWriter();
        }
    }

    private boolean hasCapacity() {
        return admittedWriters.size() < Math.max(MIN_ADMITTED_COUNT, MAX_ADMITTED_COUNT - blockedWriters.size());
    }

    private void admitNextWriter() {
        if (hasCapacity() && !waitingWriters.isEmpty()) {
            Iterator<ChunkWriter> writers = waitingWriters.iterator();
            ChunkWriter nextWriter = writers.next();
            writers.remove();
            admittedWriters.add(nextWriter);
            loop.execute(nextWriter::onCreatorIdle);
        }
    }
}
