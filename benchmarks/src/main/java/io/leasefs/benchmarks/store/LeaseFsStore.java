package io.leasefs.benchmarks.store;

import io.leasefs.benchmarks.store.FeedStore.Client;
import io.leasefs.benchmarks.store.FeedStore.PositionalReader;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.client.write.FlushTrace;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;

/**
 * LeaseFS through its own clients. Each writing client runs on the loop of its feeds, so a flush needs no thread hop.
 * Reads use a separate client, so they cannot be served from a writer's memory.
 */
public final class LeaseFsStore implements FeedStore {
    private static final int WRITE_BUFFER_BYTES = 256 << 10;
    private static final int METADATA_THREAD_COUNT = 2;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

    private final ClientConfig config;
    private final LeaseFsClient blockingClient;
    private final List<AsyncClient> writingClients = new ArrayList<>();
    private final List<SocketNetwork> networks = new ArrayList<>();

    /** As in {@link LeaseFsClient}, a writing client's metadata calls do not share a thread with its flushes. */
    private final EventLoopPool metadataLoops = new EventLoopPool("metadata-client", METADATA_THREAD_COUNT);

    /** A write holds its buffer only while the client pushes back, so few buffers serve all feeds. */
    private final ConcurrentLinkedDeque<byte[]> freeBuffers = new ConcurrentLinkedDeque<>();

    public LeaseFsStore(ClientConfig config) {
        this.config = config;
        blockingClient = LeaseFsClient.connect(config);
    }

    public ClientConfig getConfig() {
        return config;
    }

    /** Returns the client that serves the blocking calls. */
    public LeaseFsClient getBlockingClient() {
        return blockingClient;
    }

    /** Opens a client with its own connections, which {@link #close} closes. */
    public AsyncClient openAsyncClient(EventLoop loop) {
        return openAsyncClient(metadataLoops.getLoops().get(writingClients.size() % METADATA_THREAD_COUNT), loop);
    }

    private AsyncClient openAsyncClient(EventLoop metadataLoop, EventLoop loop) {
        networks.add(config.createNetwork());
        var client = new AsyncClient(
                metadataLoop, List.of(loop), networks.getLast(), PooledByteBufAllocator.DEFAULT, config);
        writingClients.add(client);
        return client;
    }

    @Override
    public NamespaceClient openNamespaceClient(EventLoop loop) {
        return new LeaseFsNamespaceClient(openAsyncClient(loop, loop));
    }

    @Override
    public Client openClient(EventLoop loop) {
        AsyncClient client = openAsyncClient(loop);
        return (path, isOpenedAhead) -> client.createFile(path)
                .thenCompose(
                        writer -> (isOpenedAhead ? writer.reserveChunks() : CompletableFuture.completedFuture(null))
                                .thenApply(_ -> new LeaseFsWriter(writer, path)));
    }

    @Override
    public long probeChunkSize(String path) throws IOException {
        blockingClient.createFile(path).close();
        return blockingClient.getStatus(path).chunkSizeBytes();
    }

    @Override
    public void createDirectory(String path) throws IOException {
        blockingClient.createDirectory(path, false);
    }

    @Override
    public void deletePath(String path) throws IOException {
        blockingClient.deletePathPermanently(path, true);
    }

    @Override
    public InputStream openFile(String path) throws IOException {
        return blockingClient.openFile(path);
    }

    @Override
    public InputStream rewindFile(String path, InputStream input) throws IOException {
        ((LeaseFsInputStream) input).seek(0);
        return input;
    }

    @Override
    public OutputStream createFile(String path) throws IOException {
        return blockingClient.createFile(path);
    }

    @Override
    public PositionalReader openPositionalReader(String path) throws IOException {
        LeaseFsInputStream input = blockingClient.openFile(path);
        return new PositionalReader() {
            @Override
            public void readFully(long offset, byte[] buffer) throws IOException {
                input.readFully(offset, buffer, 0, buffer.length);
            }

            @Override
            public void close() {
                input.close();
            }
        };
    }

    @Override
    public InputStream followFile(String path, CompletableFuture<?> closed) throws IOException {
        LeaseFsInputStream input = blockingClient.openFile(path);
        input.setFollowing(true);
        return input;
    }

    @Override
    public OptionalLong getChunkCount(String path) throws IOException {
        return OptionalLong.of(blockingClient.getStatus(path).chunkCount());
    }

    @Override
    public void close() throws IOException {
        CompletableFuture.allOf(writingClients.stream().map(AsyncClient::close).toArray(CompletableFuture[]::new))
                .handle((_, _) -> true)
                .completeOnTimeout(false, CLOSE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .join();
        networks.forEach(SocketNetwork::close);
        metadataLoops.close();
        blockingClient.close();
    }

    private final class LeaseFsWriter implements Writer {
        private final AsyncWriter writer;
        private final FeedData data;

        LeaseFsWriter(AsyncWriter writer, String path) {
            this.writer = writer;
            data = new FeedData(path);
        }

        @Override
        public CompletableFuture<?> appendBytes(int lengthBytes, boolean shouldFlush) {
            byte[] pooledBuffer = freeBuffers.pollFirst();
            byte[] buffer = pooledBuffer == null ? new byte[WRITE_BUFFER_BYTES] : pooledBuffer;
            return writeBytes(buffer, lengthBytes, shouldFlush);
        }

        private CompletableFuture<Long> writeBytes(byte[] buffer, int lengthBytes, boolean shouldFlush) {
            for (int remaining = lengthBytes; remaining > 0; ) {
                int count = Math.min(remaining, buffer.length);
                data.fillBuffer(writer.getPosition(), buffer, count);
                CompletableFuture<Void> write = writer.write(ByteBuffer.wrap(buffer, 0, count));
                remaining -= count;
                if (write.state() != CompletableFuture.State.SUCCESS) {
                    int unwrittenBytes = remaining;
                    return write.thenCompose(_ -> writeBytes(buffer, unwrittenBytes, shouldFlush));
                }
            }
            freeBuffers.addFirst(buffer);
            return shouldFlush ? writer.flush() : CompletableFuture.completedFuture(writer.getPosition());
        }

        @Override
        public CompletableFuture<?> closeFile() {
            return writer.close();
        }

        @Override
        public Optional<FlushTrace> getLastFlushTrace() {
            return writer.getLastFlushTrace();
        }
    }
}
