package io.leasefs.benchmarks.store;

import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DistributedFileSystem;

/** Any Hadoop file system. Its API blocks, so each outstanding call occupies a pooled thread. */
public final class HadoopStore implements FeedStore {
    private static final int WRITE_BUFFER_BYTES = 64 << 10;
    private static final Duration FOLLOW_POLL_INTERVAL = Duration.ofMillis(10);

    private final URI uri;
    private final Configuration configuration = new Configuration();
    private final FileSystem fileSystem;
    private final List<FileSystem> fileSystems = new ArrayList<>();
    private final ExecutorService callExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("hadoop-call-", 0).daemon().factory());

    /** Applies {@code configurationFiles} in order, then {@code properties}. */
    public HadoopStore(
            URI uri,
            List<java.nio.file.Path> jars,
            List<java.nio.file.Path> configurationFiles,
            Map<String, String> properties)
            throws IOException {
        this.uri = uri;
        URL[] jarUrls = new URL[jars.size()];
        for (int index = 0; index < jarUrls.length; index++) {
            jarUrls[index] = jars.get(index).toRealPath().toUri().toURL();
        }
        // Hadoop finds file systems with a ServiceLoader on the context class loader.
        ClassLoader classLoader = new URLClassLoader(jarUrls, HadoopStore.class.getClassLoader());
        Thread.currentThread().setContextClassLoader(classLoader);
        configuration.setClassLoader(classLoader);
        for (java.nio.file.Path file : configurationFiles) {
            configuration.addResource(new Path(file.toRealPath().toUri()));
        }
        properties.forEach(configuration::set);
        fileSystem = openFileSystem();
    }

    /** Passing the user name gives the instance its own RPC connection. */
    private FileSystem openFileSystem() throws IOException {
        try {
            fileSystems.add(FileSystem.newInstance(uri, configuration, System.getProperty("user.name")));
            return fileSystems.getLast();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while connecting to " + uri);
        }
    }

    @Override
    public Client openClient(EventLoop loop) throws IOException {
        FileSystem clientFileSystem = openFileSystem();
        return (path, _) -> submitCall(loop, () -> new HadoopWriter(loop, clientFileSystem, path));
    }

    @Override
    public NamespaceClient openNamespaceClient(EventLoop loop) throws IOException {
        return openFileSystem() instanceof DistributedFileSystem hdfs
                ? new NameNodeClient(this, loop, hdfs.getClient())
                : FeedStore.super.openNamespaceClient(loop);
    }

    <T> CompletableFuture<T> submitCall(EventLoop loop, Callable<T> call) {
        return BlockingCalls.submitCall(callExecutor, loop, call);
    }

    @Override
    public long probeChunkSize(String path) throws IOException {
        fileSystem.create(new Path(path)).close();
        return fileSystem.getFileStatus(new Path(path)).getBlockSize();
    }

    @Override
    public void createDirectory(String path) throws IOException {
        if (!fileSystem.mkdirs(new Path(path))) {
            throw new IOException("cannot create directory " + path + " in " + uri);
        }
    }

    @Override
    public void deletePath(String path) throws IOException {
        fileSystem.delete(new Path(path), true);
    }

    @Override
    public InputStream openFile(String path) throws IOException {
        return fileSystem.open(new Path(path));
    }

    @Override
    public OutputStream createFile(String path) throws IOException {
        return createSyncedFile(fileSystem, new Path(path));
    }

    private static FSDataOutputStream createSyncedFile(FileSystem clientFileSystem, Path hadoopPath)
            throws IOException {
        // Without SYNC_BLOCK, HDFS syncs a block neither when it fills up nor when the file is closed.
        return clientFileSystem.create(
                hadoopPath,
                FsPermission.getFileDefault(),
                EnumSet.of(CreateFlag.CREATE, CreateFlag.SYNC_BLOCK),
                WRITE_BUFFER_BYTES,
                clientFileSystem.getDefaultReplication(hadoopPath),
                clientFileSystem.getDefaultBlockSize(hadoopPath),
                null);
    }

    @Override
    public PositionalReader openPositionalReader(String path) throws IOException {
        FSDataInputStream input = fileSystem.open(new Path(path));
        return new PositionalReader() {
            @Override
            public void readFully(long offset, byte[] buffer) throws IOException {
                input.readFully(offset, buffer, 0, buffer.length);
            }

            @Override
            public void close() throws IOException {
                input.close();
            }
        };
    }

    @Override
    public InputStream followFile(String path, CompletableFuture<?> closed) throws IOException {
        return new PollingStream(new Path(path), closed);
    }

    @Override
    public OptionalLong getChunkCount(String path) {
        return OptionalLong.empty();
    }

    @Override
    public void close() throws IOException {
        callExecutor.shutdownNow();
        for (FileSystem instance : fileSystems) {
            instance.close();
        }
    }

    private final class HadoopWriter implements Writer {
        private final EventLoop loop;
        private final FSDataOutputStream output;
        private final FeedData data;
        private final byte[] buffer = new byte[WRITE_BUFFER_BYTES];

        HadoopWriter(EventLoop loop, FileSystem clientFileSystem, String path) throws IOException {
            this.loop = loop;
            data = new FeedData(path);
            output = createSyncedFile(clientFileSystem, new Path(path));
            output.hsync();
        }

        @Override
        public CompletableFuture<?> appendBytes(int lengthBytes, boolean shouldFlush) {
            return submitCall(loop, () -> {
                for (int remaining = lengthBytes; remaining > 0; remaining -= buffer.length) {
                    int count = Math.min(remaining, buffer.length);
                    data.fillBuffer(output.getPos(), buffer, count);
                    output.write(buffer, 0, count);
                }
                if (shouldFlush) {
                    output.hsync();
                }
                return output;
            });
        }

        @Override
        public CompletableFuture<?> closeFile() {
            return submitCall(loop, () -> {
                output.close();
                return output;
            });
        }
    }

    /** Hadoop has no call to follow a file, and a stream does not see later flushes, so this one reopens it. */
    private final class PollingStream extends InputStream {
        private final Path path;
        private final CompletableFuture<?> closed;
        private FSDataInputStream input;

        PollingStream(Path path, CompletableFuture<?> closed) throws IOException {
            this.path = path;
            this.closed = closed;
            input = fileSystem.open(path);
        }

        @Override
        public int read() throws IOException {
            byte[] value = new byte[1];
            return read(value, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(value[0]);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int count = input.read(buffer, offset, length);
            boolean wasClosed = false;
            while (count < 0 && !wasClosed) {
                try {
                    Thread.sleep(FOLLOW_POLL_INTERVAL);
                } catch (InterruptedException e) {
                    Thread.currentThread().interrupt();
                    throw new InterruptedIOException("interrupted while following " + path);
                }
                wasClosed = closed.isDone();
                long position = input.getPos();
                input.close();
                input = fileSystem.open(path);
                input.seek(position);
                count = input.read(buffer, offset, length);
            }
            return count;
        }

        @Override
        public void close() throws IOException {
            input.close();
        }
    }
}
