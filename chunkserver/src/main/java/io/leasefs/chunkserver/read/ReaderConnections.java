package io.leasefs.chunkserver.read;

import io.leasefs.protocol.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.LongSupplier;

/**
 * Keeps the authenticated connections that only read or query within a third of the process's file descriptors, so
 * that writers can connect and the log can open its next segment. Above that the oldest is closed, and its reader
 * connects again. Refusing new ones would let idle connections keep out every other reader, and repair. Thread-safe.
 */
public final class ReaderConnections {
    /** One counted connection. */
    public final class Registration {
        private final EventLoop loop;
        private final Runnable closer;

        private Registration(EventLoop loop, Runnable closer) {
            this.loop = loop;
            this.closer = closer;
        }

        /** Must be called when the connection closes or starts to write. Idempotent. */
        public void unregister() {
            synchronized (ReaderConnections.this) {
                registrations.remove(this);
            }
        }
    }

    private final SequencedSet<Registration> registrations = new LinkedHashSet<>();
    private final LongSupplier descriptorLimit;

    public ReaderConnections(LongSupplier descriptorLimit) {
        this.descriptorLimit = descriptorLimit;
    }

    /** Counts a connection, which {@code closer} closes on {@code loop} if it is evicted. */
    public synchronized Registration registerConnection(EventLoop loop, Runnable closer) {
        var registration = new Registration(loop, closer);
        registrations.add(registration);
        for (long limit = descriptorLimit.getAsLong() / 3; registrations.size() > limit; ) {
            Registration oldest = registrations.removeFirst();
            oldest.loop.execute(oldest.closer);
        }
        return registration;
    }
}
