package io.leasefs.http;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * A socket that can withhold responses until its peer pauses. With {@code -http_persistent}, ffmpeg pipelines its
 * uploads and closes without reading. Any response that reaches it then makes the kernel of ffmpeg's machine reset the
 * connection, and discard the segments that it has not yet sent.
 */
final class DeferringEndPoint extends SocketChannelEndPoint {
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final int MAX_DEFERRED_BYTES = 64 << 10;

    private final ByteArrayOutputStream deferredBytes = new ByteArrayOutputStream(0);
    private volatile boolean isUsed;
    private boolean isDeferring;
    private long requestCount;

    DeferringEndPoint(SocketChannel channel, ManagedSelector selector, SelectionKey key, Scheduler scheduler) {
        super(channel, selector, key, scheduler);
    }

    synchronized void startRequest() {
        requestCount++;
    }

    synchronized void deferOutput() {
        isUsed = true;
        isDeferring = true;
    }

    /** Sends the deferred bytes after {@link #PAUSE}, unless another request starts. Any other output sends them too. */
    synchronized void finishRequest() {
        if (isDeferring) {
            isDeferring = false;
            long expectedRequestCount = requestCount;
            getScheduler().schedule(() -> sendIfPaused(expectedRequestCount), PAUSE);
        }
    }

    @Override
    public boolean flush(ByteBuffer... buffers) throws IOException {
        if (!isUsed) {
            return super.flush(buffers);
        }
        synchronized (this) {
            if (!isDeferring || deferredBytes.size() > MAX_DEFERRED_BYTES) {
                return sendDeferredBytes() && super.flush(buffers);
            }
            for (ByteBuffer buffer : buffers) {
                BufferUtil.writeTo(buffer, deferredBytes);
            }
            return true;
        }
    }

    private synchronized void sendIfPaused(long expectedRequestCount) {
        try {
            if (requestCount == expectedRequestCount) {
                sendDeferredBytes();
            }
        } catch (IOException _) {
            // The peer has closed the connection, which the pending read reports.
        }
    }

    private boolean sendDeferredBytes() throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(deferredBytes.toByteArray());
        boolean isComplete = !bytes.hasRemaining() || super.flush(bytes);
        deferredBytes.reset();
        BufferUtil.writeTo(bytes, deferredBytes);
        return isComplete;
    }
}
