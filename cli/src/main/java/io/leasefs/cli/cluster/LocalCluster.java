package io.leasefs.cli.cluster;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import io.leasefs.cli.admin.GroupStatus;
import io.leasefs.cli.admin.MetadataProbe;
import io.leasefs.cli.cluster.LocalNode.Role;
import io.leasefs.cli.common.Deadline;
import io.leasefs.cli.credentials.CredentialsDirectory;
import io.leasefs.client.ClientConfig;
import io.leasefs.gateway.GatewayConfig;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.protocol.io.DurableFiles;
import io.leasefs.protocol.transport.PortRange;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster with one process per node on loopback, kept in one directory. It may be used from several threads, and
 * several processes may control the same directory at once.
 */
public final class LocalCluster implements AutoCloseable {
    public static final Path TEMPORARY_DIRECTORY = Path.of(System.getProperty("java.io.tmpdir"));

    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

    /** A gateway with the default settings drains for up to 15 s, and then closes its files. */
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration GATEWAY_STOP_TIMEOUT = GatewayConfig.DEFAULT_DRAIN_TIMEOUT.multipliedBy(2);

    /** An ingest server whose token is suspended or revoked cannot register, which must not fail the start of the cluster. */
    private static final Duration INGEST_REGISTRATION_TIMEOUT = Duration.ofSeconds(20);

    private final ClusterDirectory directory;
    private final List<LocalNode> metadataServers;
    private final List<LocalNode> chunkServers;
    private final List<LocalNode> gateways;
    private final List<LocalNode> ingestServers;
    private final ClientConfig rootConfig;
    private final boolean isTemporary;
    private final @Nullable PortRange reservedPorts;
    private final Thread shutdownHook = new Thread(this::destroyOnShutdown, "destroy-cluster");
    private @Nullable MetadataProbe probe;

    private LocalCluster(ClusterDirectory directory, boolean isTemporary, @Nullable PortRange reservedPorts)
            throws IOException {
        this.directory = directory;
        this.rootConfig = directory.loadRootConfig();
        this.metadataServers = directory.createNodes(Role.METADATA);
        this.chunkServers = directory.createNodes(Role.CHUNK);
        this.gateways = directory.createNodes(Role.GATEWAY);
        this.ingestServers = directory.createNodes(Role.INGEST);
        this.isTemporary = isTemporary;
        this.reservedPorts = reservedPorts;
    }

    /** Returns the cluster in {@code path}, and starts nothing. Its nodes outlive this process. */
    public static LocalCluster open(Path path) throws IOException {
        return new LocalCluster(ClusterDirectory.load(path), false, null);
    }

    /** Saves a new cluster in {@code path}, and starts nothing. Its nodes outlive this process. */
    public static LocalCluster create(Path path, ClusterSettings settings) throws IOException {
        return createCluster(path, settings, false);
    }

    /** Calls {@link #startTemporary(Path, ClusterSettings)} with the system's temporary directory. */
    public static LocalCluster startTemporary(ClusterSettings settings) throws IOException {
        return startTemporary(TEMPORARY_DIRECTORY, settings);
    }

    /**
     * Starts a cluster in a new subdirectory of {@code parentDirectory}, and returns when writes work. {@link #close}
     * or the exit of this JVM kills its nodes and deletes that subdirectory.
     */
    public static LocalCluster startTemporary(Path parentDirectory, ClusterSettings settings) throws IOException {
        LocalCluster cluster = createTemporary(parentDirectory, settings);
        try {
            cluster.start();
            return cluster;
        } catch (IOException | RuntimeException error) {
            cluster.close();
            throw error;
        }
    }

    /** Like {@link #startTemporary(Path, ClusterSettings)}, but only writes the configuration files. */
    public static LocalCluster createTemporary(Path parentDirectory, ClusterSettings settings) throws IOException {
        Path path = Files.createTempDirectory(Files.createDirectories(parentDirectory), "leasefs-");
        try {
            LocalCluster cluster = createCluster(path, settings, true);
            cluster.directory.writeMissingConfigFiles(cluster.getNodes(), false);
            Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
            return cluster;
        } catch (IOException error) {
            DurableFiles.deletePath(path);
            throw error;
        }
    }

    private static LocalCluster createCluster(Path path, ClusterSettings settings, boolean isTemporary)
            throws IOException {
        if (settings.basePort() != 0) {
            return new LocalCluster(ClusterDirectory.create(path, settings), isTemporary, null);
        }
        PortRange ports = PortRange.reservePorts(settings.getNodeCount());
        try {
            return new LocalCluster(
                    ClusterDirectory.create(path, settings.withBasePort(ports.getBasePort())), isTemporary, ports);
        } catch (IOException error) {
            ports.close();
            throw error;
        }
    }

    public Path getDirectory() {
        return directory.path();
    }

    public Path getClientConfigFile() {
        return directory.getClientConfigFile();
    }

    public CredentialsDirectory getCredentials() {
        return directory.getCredentials();
    }

    /** Returns the file that holds a copy of the root token. */
    public Path getTokenFile() {
        return directory.getTokenFile();
    }

    /** Returns the base URL of a node's metrics and health checks. The nodes of a temporary cluster do not serve it. */
    public String getMonitoringUrl(LocalNode node) {
        return formatUrl(node.getMonitoringAddress());
    }

    public ClusterSettings getSettings() {
        return directory.settings();
    }

    public List<LocalNode> getMetadataServers() {
        return metadataServers;
    }

    public List<LocalNode> getChunkServers() {
        return chunkServers;
    }

    public List<LocalNode> getGateways() {
        return gateways;
    }

    public List<LocalNode> getIngestServers() {
        return ingestServers;
    }

    /** Returns the URL of the first gateway, without a trailing slash. */
    public Optional<String> findGatewayUrl() {
        return gateways.stream().findFirst().map(gateway -> formatUrl(gateway.getAddress()));
    }

    public List<LocalNode> getNodes() {
        return ImmutableList.<LocalNode>builder()
                .addAll(metadataServers)
                .addAll(chunkServers)
                .addAll(gateways)
                .addAll(ingestServers)
                .build();
    }

    public LocalNode getNode(String name) throws IOException {
        return getNodes().stream()
                .filter(node -> node.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IOException("%s has no node named \"%s\"; its nodes are %s"
                        .formatted(getDirectory(), name, joinNames(getNodes()))));
    }

    /** Starts the nodes that are down, and returns when a leader serves and every chunk server has registered. */
    public void start() throws IOException {
        startNodes(getNodes());
    }

    /**
     * Starts {@code node} unless it is running, and formats its data directory if that is empty or missing. Returns
     * when a gateway listens, when a metadata server answers, with or without a leader, or when a chunk server has registered at the leader.
     */
    public void startNode(LocalNode node) throws IOException {
        startNodes(List.of(node));
    }

    /** Starts {@code nodes} concurrently, each as {@link #startNode} does. */
    public void startNodes(List<LocalNode> nodes) throws IOException {
        directory.writeMissingConfigFiles(nodes, !isTemporary);
        List<LocalNode> ingestNodes =
                nodes.stream().filter(ingestServers::contains).toList();
        if (!ingestNodes.isEmpty() && Files.notExists(directory.getIngestTokenFile())) {
            startNodes(nodes.stream().filter(LocalNode::hasPort).toList());
            directory.createIngestToken();
        }
        var registrationDeadline = new Deadline(INGEST_REGISTRATION_TIMEOUT);
        Set<LocalNode> spawnedNodes = new HashSet<>();
        var deadline = new Deadline(START_TIMEOUT);
        while (true) {
            // A node that was killed just before this call may still be exiting, so this is checked in every poll.
            for (LocalNode node : nodes) {
                if (node.isRunning()) {
                    continue;
                }
                if (!spawnedNodes.add(node)) {
                    throw new IOException("%s exited while starting. The end of %s:\n%s"
                            .formatted(node, node.getLogFile(), node.readLogTail()));
                }
                node.spawnProcess(isTemporary);
            }
            Optional<String> problem = findStartProblem(
                    registrationDeadline.hasExpired()
                            ? nodes.stream().filter(LocalNode::hasPort).toList()
                            : nodes);
            if (problem.isEmpty()) {
                return;
            }
            deadline.waitForNextPoll(problem.get());
        }
    }

    /** Sends SIGKILL to all of {@code nodes} before it waits for any to exit. */
    public static void killNodes(List<LocalNode> nodes) throws IOException {
        nodes.forEach(LocalNode::sendKillSignal);
        for (LocalNode node : nodes) {
            node.waitForExit();
        }
    }

    /** Sends SIGTERM to all of {@code nodes}, paused ones too, and SIGKILL to any that does not exit in time. */
    public static void stopNodes(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            node.sendTerminationSignal();
        }
        var deadline = new Deadline(
                nodes.stream().anyMatch(node -> node.getRole() == Role.GATEWAY || node.getRole() == Role.INGEST)
                        ? GATEWAY_STOP_TIMEOUT
                        : STOP_TIMEOUT);
        while (nodes.stream().anyMatch(LocalNode::isRunning) && !deadline.hasExpired()) {
            Deadline.sleepPollInterval();
        }
        killNodes(nodes);
    }

    /** The gateways and ingest servers stop first, because they need the other servers to close their files. */
    public void stop() throws IOException {
        stopNodes(Stream.concat(gateways.stream(), ingestServers.stream()).toList());
        stopNodes(getNodes());
    }

    /** Asks the running metadata servers for their status. */
    public GroupStatus fetchGroupStatus() {
        return getProbe()
                .fetchGroupStatus(metadataServers.stream()
                        .filter(LocalNode::isRunning)
                        .map(LocalNode::getAddress)
                        .toList());
    }

    public Optional<LocalNode> findLeader() {
        return fetchGroupStatus().findLeaderStatus().map(this::getMetadataServer);
    }

    public LocalNode waitForLeader() throws IOException {
        return getMetadataServer(getLeaderStatus());
    }

    /** Waits for a leader, and returns its status. */
    public ClusterStatus getLeaderStatus() throws IOException {
        return getProbe()
                .waitForLeader(
                        metadataServers.stream().map(LocalNode::getAddress).toList(), START_TIMEOUT);
    }

    /** Releases this object's threads and sockets. A temporary cluster is also killed and deleted. */
    @Override
    public synchronized void close() throws IOException {
        if (probe != null) {
            probe.close();
            probe = null;
        }
        if (isTemporary) {
            destroyCluster();
            try {
                Runtime.getRuntime().removeShutdownHook(shutdownHook);
            } catch (IllegalStateException _) {
                // The JVM is exiting, and the hook finds nothing left to destroy.
            }
        }
        if (reservedPorts != null) {
            reservedPorts.close();
        }
    }

    private String formatUrl(String address) {
        return (getSettings().hasTls() ? "https://" : "http://") + address;
    }

    private synchronized MetadataProbe getProbe() {
        if (probe == null) {
            probe = new MetadataProbe(rootConfig);
        }
        return probe;
    }

    private LocalNode getMetadataServer(ClusterStatus status) {
        return metadataServers.stream()
                .filter(node -> node.getAddress().equals(status.getServer().getAddress()))
                .findFirst()
                .orElseThrow();
    }

    private Optional<String> findStartProblem(List<LocalNode> nodes) {
        List<LocalNode> unboundNodes = nodes.stream()
                .filter(node -> node.hasPort() && !node.isListening())
                .toList();
        if (!unboundNodes.isEmpty()) {
            return Optional.of("waiting for %s to listen".formatted(joinNames(unboundNodes)));
        }
        GroupStatus group = fetchGroupStatus();
        List<LocalNode> pendingNodes =
                nodes.stream().filter(node -> !isNodeReady(node, group)).toList();
        if (pendingNodes.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("%s not ready%s; logs are in %s%s"
                .formatted(
                        joinNames(pendingNodes),
                        group.findLeaderStatus().isPresent() ? "" : ", and there is no leader",
                        pendingNodes.getFirst().getLogFile().getParent(),
                        group.describeProblems()));
    }

    private static boolean isNodeReady(LocalNode node, GroupStatus group) {
        if (node.getRole() == Role.GATEWAY) {
            return true;
        }
        if (node.getRole() == Role.INGEST) {
            return group.findLeaderStatus().stream()
                    .flatMap(status -> status.getIngest().getServersList().stream())
                    .anyMatch(server ->
                            server.getName().equals(node.getName()) && server.getIsLive() && !server.getIsStopping());
        }
        if (node.getRole() == Role.METADATA) {
            return group.hasAnswerFrom(node.getAddress());
        }
        return group.findLeaderStatus().stream()
                .flatMap(status -> status.getStorage().getServersList().stream())
                .anyMatch(server ->
                        server.getName().equals(node.getName()) && server.getState() == ChunkServerStatus.State.LIVE);
    }

    private synchronized void destroyCluster() throws IOException {
        killNodes(getNodes());
        DurableFiles.deletePath(getDirectory());
    }

    private void destroyOnShutdown() {
        try {
            destroyCluster();
        } catch (IOException error) {
            ErrorMessages.printError(error);
        }
    }

    private static String joinNames(List<LocalNode> nodes) {
        return nodes.stream().map(LocalNode::getName).collect(joining(", "));
    }
}
