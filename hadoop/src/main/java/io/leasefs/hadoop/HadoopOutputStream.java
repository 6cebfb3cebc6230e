package io.leasefs.hadoop;

import com.google.common.base.Ascii;
import io.leasefs.client.LeaseFsOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.hadoop.fs.Abortable;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.fs.Syncable;
import org.apache.hadoop.fs.impl.StoreImplementationUtils;
import org.jspecify.annotations.Nullable;

/**
 * Hadoop's view of a {@link LeaseFsOutputStream}. {@code hflush} and {@code hsync} are durable flush points. The
 * inherited {@code flush} does nothing, because wrapping streams call it in the middle of a record.
 */
final class HadoopOutputStream extends OutputStream implements Syncable, Abortable, StreamCapabilities {
    private final LeaseFsOutputStream output;
    private final Consumer<HadoopOutputStream> closeListener;
    private final AtomicReference<State> state = new AtomicReference<>(State.UNFLUSHED);

    private enum State {
        UNFLUSHED,
        FLUSHED,
        CLOSED,
        ABORTED,
        ABORTED_AT_SHUTDOWN
    }

    private record AbortResult(
            boolean alreadyClosed, @Nullable IOException anyCleanupException) implements AbortableResult {}

    HadoopOutputStream(LeaseFsOutputStream output, Consumer<HadoopOutputStream> closeListener) {
        this.output = output;
        this.closeListener = closeListener;
    }

    @Override
    public void write(int value) throws IOException {
        output.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        output.write(bytes, offset, length);
    }

    @Override
    public void hflush() throws IOException {
        hsync();
    }

    @Override
    public void hsync() throws IOException {
        state.compareAndSet(State.UNFLUSHED, State.FLUSHED);
        output.flush();
    }

    @Override
    public boolean hasCapability(String capability) {
        return StoreImplementationUtils.isProbeForSyncable(capability)
                || Ascii.equalsIgnoreCase(capability, ABORTABLE_STREAM);
    }

    @Override
    public void close() throws IOException {
        try {
            if (endStream(State.CLOSED) != State.ABORTED) {
                output.close();
            }
        } finally {
            closeListener.accept(this);
        }
    }

    /** Drops the bytes after the last flush point. As Hadoop specifies, a later {@link #close} does nothing. */
    @Override
    public AbortableResult abort() {
        boolean wasOpen = isOpen(endStream(State.ABORTED));
        if (wasOpen) {
            output.abort();
            closeListener.accept(this);
        }
        return new AbortResult(!wasOpen, null);
    }

    /**
     * Aborts a stream that has flushed, so that its file ends at the last flush point and a later {@code close} fails.
     * Closes a stream that has never flushed.
     */
    void closeAtShutdown() throws IOException {
        if (state.compareAndSet(State.FLUSHED, State.ABORTED_AT_SHUTDOWN)) {
            output.abort();
        } else {
            close();
        }
    }

    /** Sets {@code finalState} unless the stream has one, and returns the previous state. */
    private State endStream(State finalState) {
        return state.getAndUpdate(current -> isOpen(current) ? finalState : current);
    }

    private static boolean isOpen(State state) {
        return state == State.UNFLUSHED || state == State.FLUSHED;
    }
}
