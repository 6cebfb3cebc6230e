package io.leasefs.ingest.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Longs;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.ingest.IngestHost;
import io.leasefs.ingest.IngestServer;
import io.leasefs.ingest.IngestSettings;
import io.leasefs.ingest.camera.CameraConnection;
import io.leasefs.ingest.camera.RemuxOptions;
import io.leasefs.ingest.ffmpeg.Ffmpeg;
import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.io.DurableFiles;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.recorder.spool.SpoolDirectory;
import io.leasefs.recorder.spool.SpoolStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An ingest server on real threads, files, sockets and child processes. It has the life of its process. */
public final class IngestNode implements IngestHost, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(IngestNode.class);
    private static final String STORAGE_ID_NAME = "storage-id";
    private static final String SPOOL_PREFIX = "spool-";
    private static final Pattern SPOOL_NAME_PATTERN = Pattern.compile(SPOOL_PREFIX + "[0-9a-f]{16}");

    /** The spools hold the backlog, so the client's buffers can be small. */
    private static final long STREAM_BUFFER_BYTES = 2 << 20;

    /** A lease outlasts an outage of the whole cluster, so waiting keeps a recording in its file. */
    private static final Duration CLIENT_TIMEOUT = Duration.ofMinutes(10);

    private final Path directory;
    private final Ffmpeg ffmpeg;
    private final SpoolDirectory lockedDirectory;
    private final ExecutorService diskExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("spool-sync").factory());
    private final EventLoop serverLoop = new ThreadEventLoop("ingest", Runnable::run);
    private final TaskLimiter feedLimiter = new TaskLimiter(Runtime.getRuntime().availableProcessors(), serverLoop);
    private final LeaseFsClient client;
    private final IngestServer server;

    private IngestNode(IngestConfig config) throws IOException {
        directory = config.spoolDirectory();
        ffmpeg = Ffmpeg.verifyExecutable(config.ffmpegExecutable());
        lockedDirectory = SpoolDirectory.openDirectory(directory);
        var settings = new IngestSettings(
                config.client().clusterId(),
                config.name(),
                config.failureDomain(),
                loadStorageId(lockedDirectory),
                config.maxFeedCount(),
                config.spoolBytes());
        ClientConfig clientConfig = config.client()
                .withStreamBufferBytes(STREAM_BUFFER_BYTES)
                .withOperationTimeout(CLIENT_TIMEOUT)
                .withFlushTimeout(CLIENT_TIMEOUT);
        client = LeaseFsClient.connect(clientConfig);
        server = new IngestServer(serverLoop, this, client.getAsyncClient(), settings);
    }

    public static IngestNode startNode(IngestConfig config) throws IOException {
        var node = new IngestNode(config);
        node.server.startServer(listSpoolNames(node.directory));
        return node;
    }

    /** Omits the directories that the server has not named, because it deletes a spool without an index. */
    static List<String> listSpoolNames(Path directory) throws IOException {
        return DurableFiles.listDirectory(directory).stream()
                .filter(Files::isDirectory)
                .map(path -> path.getFileName().toString())
                .filter(SPOOL_NAME_PATTERN.asMatchPredicate())
                .map(name -> name.substring(SPOOL_PREFIX.length()))
                .toList();
    }

    /** Hands over the feeds and uploads the spools, which takes at most {@link IngestServer#STOP_TIMEOUT}. */
    public void drainNode() {
        if (!server.stopServer().join()) {
            LOG.warn("{} keeps input that the cluster lacks, which the next start uploads", directory);
        }
    }

    @Override
    public void close() throws IOException {
        try (lockedDirectory) {
            client.close();
        }
    }

    @Override
    public CameraConnection connectCamera(FeedSource source, RemuxOptions options, Runnable wakeUp) {
        return ffmpeg.connectCamera(source, options, wakeUp);
    }

    @Override
    public EventLoop createLoop() {
        return new ThreadEventLoop("feed", feedLimiter);
    }

    @Override
    public void closeLoop(EventLoop loop) {
        ((ThreadEventLoop) loop).closeLoop();
    }

    @Override
    public Executor getDiskExecutor() {
        return task -> {
            try {
                diskExecutor.execute(task);
            } catch (OutOfMemoryError _) {
                // No thread can be started, so the spool's own one waits for the disk.
                task.run();
            }
        };
    }

    @Override
    public SpoolStorage openSpool(String name) throws IOException {
        SpoolDirectory spool = SpoolDirectory.openDirectory(directory.resolve(SPOOL_PREFIX + name));
        try {
            lockedDirectory.syncDirectory();
        } catch (IOException error) {
            spool.close();
            throw error;
        }
        return spool;
    }

    @Override
    public void deleteSpool(String name) throws IOException {
        DurableFiles.deletePath(directory.resolve(SPOOL_PREFIX + name));
    }

    /** A lost id only delays the next start until the leader finds the previous process silent, so it is not synced. */
    private static long loadStorageId(SpoolStorage storage) throws IOException {
        Long storedId = Longs.tryParse(
                US_ASCII.decode(storage.readFile(STORAGE_ID_NAME)).toString());
        if (storedId != null && storedId != 0) {
            return storedId;
        }
        long storageId = new SecureRandom().nextLong() | 1;
        storage.deleteFile(STORAGE_ID_NAME);
        storage.writeFile(STORAGE_ID_NAME, 0, US_ASCII.encode(Long.toString(storageId)));
        return storageId;
    }
}
