package io.leasefs.benchmarks.scale;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.io.Closer;
import com.sun.management.OperatingSystemMXBean;
import io.leasefs.benchmarks.emulation.ClusterSize;
import io.leasefs.benchmarks.emulation.EmulatedChunkServers;
import io.leasefs.benchmarks.emulation.EmulatedIngestServers;
import io.leasefs.benchmarks.emulation.MetadataClients;
import io.leasefs.benchmarks.emulation.RelayedNetwork;
import io.leasefs.benchmarks.emulation.SyntheticImage;
import io.leasefs.benchmarks.emulation.SyntheticNamespace;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.common.Deadline;
import io.leasefs.cli.node.NodeConfigFiles;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.MetadataServerStatus;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Three real metadata server processes on a {@link SyntheticNamespace}, with emulated chunk servers and writers. */
final class ScaleCluster implements Closeable {
    /** A writer holds three sockets while there is no leader, and a process has a limited number. */
    private static final int WRITERS_PER_PROCESS = 4500;

    /** Each session has a socket to every metadata server. Beyond this many, child processes hold those sockets. */
    private static final int SESSIONS_PER_PROCESS = 2000;

    // The heap sizing rule of docs/guides/sizing.md, for files of 60 chunks.
    private static final long BASE_HEAP_BYTES = 512 << 20;
    private static final long HEAP_BYTES_PER_CHUNK = 36;
    private static final long HEAP_BYTES_PER_CONNECTION = 64 << 10;
    private static final long HEAP_BYTES_PER_FEED = 20 << 10;

    /** The heap has room for this many sessions of feeds. */
    private static final int MAX_CONNECTION_COUNT = 10_000;

    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

    final SyntheticNamespace namespace;
    final LocalCluster processes;
    final CommandAuditor auditor;
    final EmulatedChunkServers chunkServers;
    final ClientConfig clientConfig;
    final MetadataClient client;
    private final Closer resources = Closer.create();
    private final Duration timeout;
    private final int feedCount;
    private final Stopwatch runTime = Stopwatch.createStarted();

    /** A condition that is polled. */
    interface Condition {
        boolean isMet() throws IOException;
    }

    /**
     * Generates the stored state in a temporary directory, and starts nothing.
     *
     * @param feedCount the feeds that {@link #startFeeds} adds to the leases of {@code namespace}
     */
    ScaleCluster(SyntheticNamespace namespace, ScaleSettings settings, int feedCount) throws IOException {
        this.feedCount = feedCount;
        this.namespace = namespace;
        timeout = Duration.ofMinutes(2).plusSeconds(namespace.getSize().chunkCount() / 1_000_000 + feedCount / 1000);
        checkMemory();
        try {
            processes = LocalCluster.createTemporary(settings.temporaryDirectory(), settings.cluster());
            resources.register(processes::close);
            installImages();
            clientConfig = ClientConfig.load(processes.getClientConfigFile()).withOperationTimeout(timeout);
            auditor = new CommandAuditor(getServerCount());
            chunkServers = new EmulatedChunkServers(
                    namespace,
                    clientConfig.clusterId(),
                    clientConfig.metadataAddresses(),
                    processes.getCredentials().loadNodeCredentials(NodeRole.CHUNK_SERVER),
                    auditor);
            resources.register(chunkServers::close);
            var clients = new MetadataClients(clientConfig, 1);
            resources.register(clients::close);
            client = clients.createClient();
        } catch (IOException | RuntimeException error) {
            resources.close();
            throw error;
        }
    }

    int getServerCount() {
        return namespace.getSize().chunkServerCount();
    }

    long getHeapLimitBytes() {
        ClusterSize size = namespace.getSize();
        return BASE_HEAP_BYTES
                + HEAP_BYTES_PER_CHUNK * size.chunkCount()
                + HEAP_BYTES_PER_FEED * feedCount
                + HEAP_BYTES_PER_CONNECTION
                        * (size.chunkServerCount() + size.leaseCount() + Math.min(feedCount, MAX_CONNECTION_COUNT));
    }

    void printProgress(String step) {
        System.err.printf(Locale.ROOT, "%6.1f s  %s%n", getSeconds(runTime), step);
    }

    static double getSeconds(Stopwatch stopwatch) {
        return stopwatch.elapsed().toMillis() / 1e3;
    }

    /** Starts the writers in child processes, which exit when this process closes their stdin or exits. */
    void startWriters() throws IOException {
        int leaseCount = namespace.getSize().leaseCount();
        for (int startIndex = 0; startIndex < leaseCount; startIndex += WRITERS_PER_PROCESS) {
            int endIndex = Math.min(leaseCount, startIndex + WRITERS_PER_PROCESS);
            ProcessBuilder builder = createCommand(
                    "bench", "emulate", "writers", Integer.toString(startIndex), Integer.toString(endIndex));
            builder.environment().put("LEASEFS_JAVA_OPTIONS", "-Xmx1g");
            resources.register(builder.start()::destroyForcibly);
        }
    }

    /** Starts the feeds in {@code sessionCount} sessions, and waits until each has its reserves. */
    EmulatedIngestServers startFeeds(int sessionCount) throws IOException {
        printProgress("Starting %d feeds in %d sessions".formatted(feedCount, sessionCount));
        List<Network> relays = new ArrayList<>();
        while (sessionCount > SESSIONS_PER_PROCESS && relays.size() * SESSIONS_PER_PROCESS < sessionCount) {
            ProcessBuilder builder = createCommand("bench", "emulate", "sockets");
            builder.environment().put("LEASEFS_JAVA_OPTIONS", "-Xmx512m");
            var relay = new RelayedNetwork(builder.start());
            resources.register(relay::close);
            relays.add(relay);
        }
        var feeds = new EmulatedIngestServers(clientConfig, relays, chunkServers, feedCount, sessionCount);
        resources.register(feeds::close);
        feeds.startFeeds();
        waitForFeeds(feeds);
        printProgress("The feeds have %d open replicas".formatted(chunkServers.countOpenReplicas()));
        return feeds;
    }

    /** Waits until the feeds have taken all steps of their last event, and no more replicas await a seal or a delete than under their steady load. */
    void waitForFeeds(EmulatedIngestServers feeds) throws IOException {
        waitForFeeds(feeds, true);
    }

    /** Like {@link #waitForFeeds(EmulatedIngestServers)}, but ignores the replicas unless {@code awaitsDeletes}. */
    void waitForFeeds(EmulatedIngestServers feeds, boolean awaitsDeletes) throws IOException {
        var timeSinceMessage = Stopwatch.createStarted();
        waitUntil(
                () -> {
                    long obsoleteCount = chunkServers.countObsoleteReplicas();
                    if (timeSinceMessage.elapsed().compareTo(PROGRESS_INTERVAL) > 0) {
                        timeSinceMessage.reset().start();
                        printProgress("%s; %d obsolete replicas"
                                .formatted(feeds.getProgress().describeProgress(), obsoleteCount));
                    }
                    return feeds.getProgress().isComplete() && (!awaitsDeletes || obsoleteCount <= feedCount / 20);
                },
                "feeds have not finished their steps, or replicas of sealed chunks are neither sealed nor deleted");
    }

    /** Undoes {@link ServiceProbe#failLeader}. */
    void restoreNode(LocalNode node, boolean isPaused) throws IOException {
        if (isPaused) {
            node.resume();
        } else {
            node.kill();
            processes.startNode(node);
        }
    }

    /** Requires that only the writers and feeds have open files. The benchmark has revoked {@code recoveredLeaseCount} leases. */
    long countLostLeases(int recoveredLeaseCount) throws IOException {
        ClusterStatus status = getLeaderStatus();
        return namespace.getSize().leaseCount()
                + feedCount
                - recoveredLeaseCount
                - status.getOpenFileCount()
                + status.getStorage().getRecoveringFileCount();
    }

    List<String> listViolations(long lostLeaseCount) {
        List<String> errors = new ArrayList<>();
        if (auditor.getPrematureCount() != 0) {
            errors.add(auditor.getPrematureCount() + " deletes and copies were issued before the view was complete");
        }
        if (lostLeaseCount != 0) {
            errors.add(lostLeaseCount + " leases of live writers were recovered");
        }
        return errors;
    }

    /** Returns a builder for a {@code leasefs} command that is a client of this cluster. */
    ProcessBuilder createCommand(String... arguments) {
        ProcessBuilder builder = Launcher.createProcessBuilder(
                "--config", processes.getClientConfigFile().toString());
        builder.command().addAll(List.of(arguments));
        return builder.redirectError(ProcessBuilder.Redirect.INHERIT);
    }

    /** Starts the metadata servers and all chunk servers, and waits until every report is applied. */
    void startServers() throws IOException {
        chunkServers.startServers(0, getServerCount());
        startMetadataServers();
        waitForCompleteView();
        waitForHotFollowers();
    }

    void startMetadataServers() throws IOException {
        processes.startNodes(processes.getMetadataServers());
    }

    /** Polls the leader's own status first, because frequent polls of the whole status would delay the view. */
    void waitForCompleteView() throws IOException {
        waitUntil(
                () -> getLeaderServerStatus().getReportedServerCount() == getServerCount(), "the leader lacks reports");
        waitUntil(() -> getLeaderStatus().getStorage().getIsViewComplete(), "the leader's view is incomplete");
    }

    /** Waits until every metadata server has applied the full report of every chunk server. */
    void waitForHotFollowers() throws IOException {
        waitUntil(
                () -> processes.fetchGroupStatus().getStatuses().stream()
                                .filter(status -> status.getServer().getReportedServerCount() == getServerCount()
                                        && !status.getServer()
                                                .getLeaderAddress()
                                                .isEmpty())
                                .count()
                        == processes.getMetadataServers().size(),
                "a metadata server lacks reports");
    }

    ClusterStatus getLeaderStatus() throws IOException {
        return callLeader(MetadataRequest.newBuilder().setGetStatus(Empty.getDefaultInstance()))
                .getClusterStatus();
    }

    MetadataServerStatus getLeaderServerStatus() throws IOException {
        return callLeader(MetadataRequest.newBuilder()
                        .setGetStatus(Empty.getDefaultInstance())
                        .setIsServerStatusOnly(true))
                .getClusterStatus()
                .getServer();
    }

    long countServers(ChunkServerStatus.State state) throws IOException {
        return getLeaderStatus().getStorage().getServersList().stream()
                .filter(server -> server.getState() == state)
                .count();
    }

    /** Declares the stopped servers from {@code startIndex} up to {@code endIndex} dead, as an operator does. */
    void declareServersDead(int startIndex, int endIndex) throws IOException {
        waitUntil(
                () -> countServers(ChunkServerStatus.State.SILENT) == endIndex - startIndex,
                "the leader has not seen the chunk servers stop");
        auditor.markServersDead(startIndex, endIndex);
        callLeader(MetadataRequest.newBuilder()
                .setAdmin(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance())));
    }

    MetadataResponse callLeader(MetadataRequest.Builder request) throws IOException {
        return waitForResult(client.callLeader(request));
    }

    static <T> T waitForResult(CompletableFuture<T> future) throws IOException {
        try {
            return future.join();
        } catch (CompletionException error) {
            throw new IOException(Throwables.getRootCause(error).getMessage(), error);
        }
    }

    void waitUntil(Condition condition, String problem) throws IOException {
        var deadline = new Deadline(timeout);
        while (!condition.isMet()) {
            deadline.waitForNextPoll(problem);
        }
    }

    /** Measures a follower, because the full collection would depose a leader. */
    MemoryUsage measureMemory() throws IOException {
        LocalNode leader = processes.waitForLeader();
        LocalNode follower = processes.getMetadataServers().stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow();
        return MemoryUsage.measureProcess(
                follower.findPid().orElseThrow(() -> new IOException(follower + " has exited")));
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }

    private void checkMemory() throws IOException {
        long requiredBytes = ClusterSettings.DEFAULT.metadataServerCount() * getHeapLimitBytes() * 5 / 4;
        long totalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        if (requiredBytes > totalBytes) {
            throw new IOException(
                    "--chunks %d needs %d MiB of memory for three metadata servers, and this machine has %d MiB"
                            .formatted(namespace.getSize().chunkCount(), requiredBytes >> 20, totalBytes >> 20));
        }
    }

    private void installImages() throws IOException {
        printProgress("Generating %d files with %d chunks"
                .formatted(namespace.getClosedFileCount(), namespace.getSize().chunkCount()));
        try {
            processes.getMetadataServers().parallelStream().forEach(this::installImage);
        } catch (UncheckedIOException error) {
            throw error.getCause();
        }
    }

    private void installImage(LocalNode node) {
        try {
            Files.write(node.getJvmOptionsFile(), List.of("-Xmx" + getHeapLimitBytes(), MemoryUsage.TRACKING_OPTION));
            SyntheticImage.installImage(namespace, NodeConfigFiles.loadMetadataServerConfig(node.getConfigFile()));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
