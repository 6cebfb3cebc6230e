package io.leasefs.recorder;

import com.google.protobuf.ByteString;
import io.leasefs.recorder.spool.InputSource;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A pipe of unlimited size, which outlives its readers. */
final class SimulatedPipe implements InputSource {
    private final Identity identity;
    private ByteString writtenBytes = ByteString.EMPTY;
    private boolean isClosed;
    private @Nullable Runnable readableCallback;
    int consumedCount;
    int maxReadBytes = Integer.MAX_VALUE;
    boolean isRegularFile;

    /** False for the input of a recorder without a spool, whose peek consumes. */
    boolean isContinuable = true;

    SimulatedPipe(Identity identity) {
        this.identity = identity;
    }

    void writeBytes(ByteString bytes) {
        writeBytesWithoutNotification(bytes);
        notifyReader();
    }

    void writeBytesWithoutNotification(ByteString bytes) {
        writtenBytes = writtenBytes.concat(bytes);
    }

    void closePipe() {
        isClosed = true;
        notifyReader();
    }

    boolean isEmpty() {
        return consumedCount == writtenBytes.size();
    }

    ByteString getConsumedBytes() {
        return writtenBytes.substring(0, consumedCount);
    }

    @Override
    public Optional<Identity> getIdentity() {
        return Optional.of(identity).filter(_ -> isContinuable);
    }

    @Override
    public boolean isRegularFile() {
        return isRegularFile;
    }

    @Override
    public int peekBytes(ByteBuffer target) {
        int byteCount = Math.min(Math.min(maxReadBytes, target.remaining()), writtenBytes.size() - consumedCount);
        writtenBytes.substring(consumedCount, consumedCount + byteCount).copyTo(target);
        consumedCount += isContinuable ? 0 : byteCount;
        return byteCount == 0 && isClosed ? -1 : byteCount;
    }

    @Override
    public void consumeBytes(ByteBuffer block) {
        consumedCount += isContinuable ? block.remaining() : 0;
    }

    @Override
    public void notifyWhenReadable(Runnable callback) {
        readableCallback = callback;
    }

    private void notifyReader() {
        Runnable callback = readableCallback;
        readableCallback = null;
        if (callback != null) {
            callback.run();
        }
    }
}
