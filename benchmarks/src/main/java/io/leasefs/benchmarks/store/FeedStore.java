package io.leasefs.benchmarks.store;

import io.leasefs.client.write.FlushTrace;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The file system under test. Only {@link Client} and {@link Writer} are non-blocking. */
public interface FeedStore extends AutoCloseable {
    /** Opens a client with its own session and connections, whose futures complete on {@code loop}. */
    Client openClient(EventLoop loop) throws IOException;

    /** Like {@link #openClient}, for calls that involve only the leader. */
    default NamespaceClient openNamespaceClient(EventLoop loop) throws IOException {
        throw new IOException("namespace benchmarks need LeaseFS through its own client, or HDFS");
    }

    /** Creates an empty file, and returns the size at which its writer would move to the next chunk or block. */
    long probeChunkSize(String path) throws IOException;

    void createDirectory(String path) throws IOException;

    /** Deletes a file, or a directory with its contents. */
    void deletePath(String path) throws IOException;

    /** Creates a file that is durable on all replicas once the stream is closed. */
    OutputStream createFile(String path) throws IOException;

    PositionalReader openPositionalReader(String path) throws IOException;

    InputStream openFile(String path) throws IOException;

    /** Returns a stream at the start of {@code path}, in place of {@code input}, which {@link #openFile} opened there. */
    default InputStream rewindFile(String path, InputStream input) throws IOException {
        input.close();
        return openFile(path);
    }

    /** Returns a stream that waits for further flushes, and ends once {@code closed} is done or the file is closed. */
    InputStream followFile(String path, CompletableFuture<?> closed) throws IOException;

    /** Returns the number of chunks that the file has used, if the store reports it. */
    OptionalLong getChunkCount(String path) throws IOException;

    @Override
    void close() throws IOException;

    /** An open file. Thread-safe. */
    interface PositionalReader extends Closeable {
        /** Fills {@code buffer} with the bytes at file offset {@code offset}. */
        void readFully(long offset, byte[] buffer) throws IOException;
    }

    /** Confined to its event loop. */
    interface Client {
        /** Creates a file. If it is opened ahead of its first flush, it is prepared as far as the store allows. */
        CompletableFuture<Writer> createFile(String path, boolean isOpenedAhead);
    }

    /** Confined to its client's event loop. At most one call is outstanding. */
    interface Writer {
        /** Appends the next {@code lengthBytes} bytes of the file's {@link FeedData}. */
        CompletableFuture<?> appendBytes(int lengthBytes, boolean shouldFlush);

        CompletableFuture<?> closeFile();

        /** Returns where the last flush spent its time, if the store reports it. */
        default Optional<FlushTrace> getLastFlushTrace() {
            return Optional.empty();
        }
    }
}
