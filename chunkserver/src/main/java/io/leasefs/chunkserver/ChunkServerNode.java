package io.leasefs.chunkserver;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.chunkserver.disk.DirectoryLock;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.disk.LocalDisk;
import io.leasefs.chunkserver.report.ReportService;
import io.leasefs.chunkserver.store.journal.DirectoryMarker;
import io.leasefs.chunkserver.volume.DirectoryProbe;
import io.leasefs.chunkserver.volume.NoUsableDiskException;
import io.leasefs.chunkserver.volume.StorageFormatter;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.credentials.ListenerConfig;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link ChunkServer} on real disks, threads and sockets. An uncaught exception halts the process. */
public final class ChunkServerNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkServerNode.class);

    /** The write threads of each disk. Concurrent syncs share the file system's journal commits. */
    private static final int WRITE_THREAD_COUNT = 32;

    private static final int READ_THREAD_COUNT = 8;
    private static final int BACKGROUND_THREAD_COUNT = 4;
    private static final int JOURNAL_WRITE_THREAD_COUNT = 2;
    private static final int JOURNAL_READ_THREAD_COUNT = 4;
    private static final int MAX_READ_LOOP_COUNT = 4;

    /** Fewer disks do not saturate the server's loop, and a socket loop would only add thread switches. */
    private static final int DISKS_PER_SOCKET_LOOP = 3;

    private static final Duration JOURNAL_LOCK_INTERVAL = Duration.ofMillis(500);
    private static final Duration MIN_START_RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_START_RETRY_DELAY = Duration.ofSeconds(8);

    private final Closer resources = Closer.create();
    private volatile boolean isClosing;
    private @Nullable RunningServer runningServer;

    private record RunningServer(ChunkServer server, EventLoop loop, ReportService reports) {}

    private ChunkServerNode() {}

    /**
     * Creates missing data and journal directories, and then does what {@link ChunkServer#formatStorage} does.
     *
     * @throws DirectoryProbe.SilentDirectoryException if a directory does not answer; its state is unknown, so none is formatted
     */
    public static void formatStorage(ChunkServerConfig config) throws IOException {
        List<Path> directories = Stream.concat(
                        config.dataDirectories().stream(), Stream.ofNullable(config.journalDirectory()))
                .toList();
        DirectoryProbe.checkDirectories(directories);
        for (Path directory : directories) {
            try {
                createDirectoryDurably(directory.toAbsolutePath());
                if (directory.equals(config.journalDirectory())) {
                    DirectoryMarker.createMarker(new LocalDisk(directory));
                }
            } catch (IOException e) {
                LOG.error("Cannot create directory {}: {}", directory, e.toString());
            }
        }
        try (Closer locks = Closer.create()) {
            ChunkServer.formatStorage(config.clusterId(), lockDisks(config, locks), new SecureRandom());
        }
    }

    /**
     * Formats the one data directory whose disk was replaced. A running server takes it into service by itself. The directory must exist,
     * so that a missing mount is noticed.
     */
    public static void formatReplacementDisk(ChunkServerConfig config, Path directory) throws IOException {
        Path target = directory.toAbsolutePath().normalize();
        List<Path> directories = config.dataDirectories().stream()
                .map(path -> path.toAbsolutePath().normalize())
                .toList();
        if (!directories.contains(target)) {
            throw new IOException("%s is not in data.directories: %s".formatted(target, directories));
        }
        DirectoryProbe.checkDirectories(List.of(target));
        if (!Files.isDirectory(target)) {
            throw new IOException(
                    "data directory " + target + " does not exist. Mount the disk, and create the directory");
        }
        List<Disk> otherDisks = new ArrayList<>();
        for (Path otherDirectory : directories) {
            try {
                if (!otherDirectory.equals(target)) {
                    DirectoryProbe.checkDirectories(List.of(otherDirectory));
                    otherDisks.add(new LocalDisk(otherDirectory));
                }
            } catch (DirectoryProbe.SilentDirectoryException e) {
                LOG.warn("Skipping a disk: {}", e.getMessage());
            }
        }
        var disk = new LocalDisk(target);
        disk.lockDirectory();
        try {
            StorageFormatter.formatReplacement(config.clusterId(), disk, otherDisks);
        } finally {
            disk.unlockDirectory();
        }
    }

    /** Does what {@link #formatStorage} does before a start, which a hung directory must not prevent. */
    public static void formatStorageUnlessHung(ChunkServerConfig config) throws IOException {
        try {
            formatStorage(config);
        } catch (DirectoryProbe.SilentDirectoryException e) {
            LOG.error("Formatting no directory: {}", e.getMessage());
        }
    }

    /**
     * Starts a server, and returns once it listens. It runs without a data directory that is missing or unusable.
     *
     * @throws IOException if no directory is formatted, one is in use or belongs to another cluster or server, or the
     *     address cannot be bound
     */
    public static ChunkServerNode start(ChunkServerConfig config, ChunkServerSettings settings, ListenerConfig listener)
            throws IOException {
        var node = new ChunkServerNode();
        try {
            node.startServer(config, settings, listener);
            return node;
        } catch (IOException | RuntimeException e) {
            node.close();
            throw e;
        }
    }

    /** Does what {@link #start} does, but waits while no data directory is usable, as before its disk is mounted. */
    public static ChunkServerNode startOnceDiskIsUsable(
            ChunkServerConfig config, ChunkServerSettings settings, ListenerConfig listener) throws IOException {
        for (Duration delay = MIN_START_RETRY_DELAY;
                ;
                delay = Comparators.min(delay.multipliedBy(2), MAX_START_RETRY_DELAY)) {
            try {
                return start(config, settings, listener);
            } catch (NoUsableDiskException e) {
                LOG.error("Waiting for a disk: {}. Mount it, or start with --format if it is new", e.getMessage());
                Uninterruptibles.sleepUninterruptibly(delay);
            }
        }
    }

    public long getStorageId() {
        return requireNonNull(runningServer).server().getStorageId();
    }

    /** Returns the members that the metadata servers last announced, or none before the first announcement. */
    public List<String> listMetadataServers() {
        return requireNonNull(runningServer).reports().listMembers();
    }

    public CompletableFuture<ChunkServerStatistics> fetchStatistics() {
        RunningServer running = requireNonNull(runningServer);
        return CompletableFuture.supplyAsync(running.server()::collectStatistics, running.loop());
    }

    /** Calls {@code observer} on the server's loop with the nanoseconds that each flush took at its pipeline's head. */
    public void observeFlushes(LongConsumer observer) {
        RunningServer running = requireNonNull(runningServer);
        running.loop().execute(() -> running.server().getWriteStatistics().observeFlushes(observer));
    }

    /** Stops the server. It has nothing to flush, because it acknowledges only what is durable. */
    @Override
    public void close() {
        isClosing = true;
        try {
            resources.close();
        } catch (IOException e) {
            LOG.warn("Cannot release a data directory: {}", e.toString());
        }
    }

    /** Resources close in the reverse order of their registration. */
    private void startServer(ChunkServerConfig config, ChunkServerSettings settings, ListenerConfig listener)
            throws IOException {
        List<AttachedDisk> disks = new ArrayList<>();
        for (Path directory : config.dataDirectories()) {
            var disk = new LocalDisk(directory);
            resources.register(disk::unlockDirectory);
            String prefix = "disk" + disks.size();
            disks.add(new AttachedDisk(
                    disk,
                    createExecutor(prefix + "-write-", WRITE_THREAD_COUNT),
                    createExecutor(prefix + "-read-", READ_THREAD_COUNT),
                    createExecutor(prefix + "-background-", BACKGROUND_THREAD_COUNT)));
        }
        Path journalDirectory = config.journalDirectory();
        List<AttachedDisk> journalDisks =
                journalDirectory == null ? List.of() : attachJournalDirectory(journalDirectory, disks.size());
        EventLoop loop = createLoops("chunk-server", 1).getFirst();
        int readLoopCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_READ_LOOP_COUNT);
        List<EventLoop> readLoops = createLoops("chunk-read", readLoopCount);
        int socketLoopCount = Math.min(
                disks.size() / DISKS_PER_SOCKET_LOOP, Runtime.getRuntime().availableProcessors() / 2);
        List<EventLoop> socketLoops = socketLoopCount == 0 ? List.of() : createLoops("chunk-socket", socketLoopCount);
        var network =
                new SocketNetwork(config.clusterId(), listener.credentials().getTransportSecurity());
        resources.register(network::close);
        network.waitForLookup(config.address());

        var server = new ChunkServer(
                loop,
                readLoops,
                socketLoops,
                network,
                PooledByteBufAllocator.DEFAULT,
                disks,
                journalDisks,
                config,
                settings,
                listener.credentials().createClusterSecrets().grantSigner());
        ReportService reportService;
        try {
            reportService = CompletableFuture.supplyAsync(server::startServices, loop)
                    .thenCompose(services -> services)
                    .join();
        } catch (CompletionException e) {
            throw DiskTasks.unwrapIoException(e);
        }
        runningServer = new RunningServer(server, loop, reportService);
        network.bindDataPlane(listener.listenAddress());
        loop.execute(() -> reportService.start(config.metadataAddresses()));
    }

    /** Only a lock that another server holds is an error. After any other failure, or a hang, the disks use journals of their own. */
    private List<AttachedDisk> attachJournalDirectory(Path directory, int diskCount) throws IOException {
        var disk = new LocalDisk(directory);
        resources.register(disk::unlockDirectory);
        List<AttachedDisk> disks = new ArrayList<>();
        for (int index = 0; index < diskCount; index++) {
            Executor writeExecutor = createExecutor("journal" + index + "-write-", JOURNAL_WRITE_THREAD_COUNT);
            Executor readExecutor = createExecutor("journal" + index + "-read-", JOURNAL_READ_THREAD_COUNT);
            disks.add(new AttachedDisk(disk, writeExecutor, readExecutor, writeExecutor));
        }
        var lock = new FutureTask<>(() -> {
            disk.lockDirectory();
            return true;
        });
        disks.getFirst().readExecutor().execute(lock);
        try {
            Uninterruptibles.getUninterruptibly(lock, VolumeSet.START_TIMEOUT);
        } catch (ExecutionException | TimeoutException e) {
            if (e.getCause() instanceof DirectoryLock.HeldException heldError) {
                throw heldError;
            }
            LOG.error("Cannot lock journal directory {}: {}", directory, e.toString());
        }
        ScheduledExecutorService lockExecutor = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("journal-lock").daemon().factory());
        resources.register(lockExecutor::close);
        var _ = lockExecutor.scheduleWithFixedDelay(
                new JournalLockKeeper(disk)::updateLock, 0, JOURNAL_LOCK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        return disks;
    }

    /**
     * Only a lock that another server holds is an error here. After any other failure the directory stays in the list,
     * and fails when it is loaded.
     */
    private static List<Disk> lockDisks(ChunkServerConfig config, Closer locks) throws IOException {
        List<Disk> disks = new ArrayList<>();
        for (Path directory : config.dataDirectories()) {
            var disk = new LocalDisk(directory);
            locks.register(disk::unlockDirectory);
            try {
                disk.lockDirectory();
            } catch (DirectoryLock.HeldException e) {
                throw e;
            } catch (IOException e) {
                LOG.warn("Cannot lock data directory {}: {}", directory, e.toString());
            }
            disks.add(disk);
        }
        return disks;
    }

    private static void createDirectoryDurably(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectoryDurably(parent);
            Files.createDirectories(directory);
            new LocalDisk(parent).syncDirectory("");
        }
    }

    private List<EventLoop> createLoops(String name, int threadCount) {
        var pool = new EventLoopPool(name, threadCount, this::haltProcess);
        resources.register(pool::close);
        return pool.getLoops();
    }

    /** The queue needs no bound: a replica, a connection and a command each have a bounded number of tasks. */
    private Executor createExecutor(String namePrefix, int threadCount) {
        ExecutorService executor = Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform()
                        .name(namePrefix, 0)
                        .daemon()
                        .uncaughtExceptionHandler(this::haltProcess)
                        .factory());
        resources.register(executor::close);
        return executor;
    }

    private void haltProcess(Thread thread, Throwable error) {
        if (isClosing && error instanceof RejectedExecutionException) {
            return;
        }
        try {
            LOG.error("Halting after an uncaught exception on thread {}", thread.getName(), error);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }
}
