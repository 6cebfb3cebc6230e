package io.leasefs.testkit.servers;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.leasefs.chunkserver.ChunkServerConfig;
import io.leasefs.metadata.image.ImageWriter;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.InvariantViolation;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Production metadata and chunk servers in one simulation, for scripted scenarios and randomized runs. Simulated time
 * advances only within a call that waits. Queries such as {@link #getFile} read the committed state directly, so no
 * fault affects them. Every cluster checks P6, each deletion and cut of a replica, and the agreement of images while it runs.
 */
public class SimulatedServers {
    /** The simulated time after which a wait without an explicit timeout fails. */
    public static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(10);

    public static final String CLUSTER_ID = "simulation";

    private final Scheduler scheduler;
    private final ClusterOptions options;
    private final SimulatedNetwork network;
    private final SimulatedLogGroup logGroup;
    private final CommittedHistory history;
    private final DiscardChecker discardChecker = new DiscardChecker(this);
    private final Map<SimulatedHost, SimulatedNode> nodesByHost = new LinkedHashMap<>();
    private final List<SimulatedMetadataServer> metadataServers = new ArrayList<>();
    private final List<SimulatedChunkServer> chunkServers = new ArrayList<>();
    private final Map<Long, SimulatedNode> clientsBySessionId = new LinkedHashMap<>();

    /** Creates the servers, all of them down. */
    public SimulatedServers(Scheduler scheduler, ClusterOptions options) {
        this.scheduler = scheduler;
        this.options = options;
        network = new SimulatedNetwork(scheduler);
        logGroup = new SimulatedLogGroup(
                network,
                IntStream.rangeClosed(1, options.metadataServerCount())
                        .mapToObj(number -> network.addHost("metadata-" + number))
                        .toList());
        history = new CommittedHistory(scheduler, logGroup);
        for (SimulatedLogMember member : logGroup.getMembers()) {
            addNode(metadataServers, new SimulatedMetadataServer(member, options.metadataSettings()));
        }
        for (int index = 0; index < options.chunkServerCount(); index++) {
            addChunkServer(options.getFailureDomain(index));
        }
        network.observeSends(this::observeSend);
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public ClusterOptions getOptions() {
        return options;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public SimulatedLogGroup getLogGroup() {
        return logGroup;
    }

    public List<SimulatedMetadataServer> getMetadataServers() {
        return List.copyOf(metadataServers);
    }

    public List<SimulatedChunkServer> getChunkServers() {
        return List.copyOf(chunkServers);
    }

    /** Returns the metadata servers and the chunk servers. */
    public List<SimulatedNode> getServers() {
        return Streams.<SimulatedNode>concat(metadataServers.stream(), chunkServers.stream())
                .toList();
    }

    /** Returns the metadata servers and the chunk servers in the failure domain {@code path}, at any level. */
    public List<SimulatedNode> listServersInDomain(String path) {
        return getServers().stream()
                .filter(node -> node instanceof SimulatedChunkServer server
                        ? FailureDomain.containsPath(path, server.getFailureDomain())
                        : options.zoneCount() > 0
                                && options.getZone(metadataServers.indexOf(node))
                                        .equals(path))
                .toList();
    }

    /** Cuts the servers of the failure domain {@code path} off from all other hosts, but not from each other. */
    public SimulatedNetwork.Partition isolateDomain(String path) {
        List<SimulatedHost> hosts =
                listServersInDomain(path).stream().map(SimulatedNode::getHost).toList();
        return network.partitionHosts(
                hosts,
                network.getHosts().stream()
                        .filter(host -> !hosts.contains(host))
                        .toList());
    }

    /** Returns the servers and the clients. */
    public List<SimulatedNode> getNodes() {
        return List.copyOf(nodesByHost.values());
    }

    public SimulatedNode getNode(SimulatedHost host) {
        SimulatedNode node = nodesByHost.get(host);
        checkArgument(node != null, "host %s runs no node of this cluster", host);
        return node;
    }

    /** Adds a formatted chunk server, which is down until {@link SimulatedNode#startProcess}. */
    public final SimulatedChunkServer addChunkServer(String failureDomain) {
        SimulatedHost host = network.addHost("chunk-" + (chunkServers.size() + 1));
        var config = new ChunkServerConfig(
                CLUSTER_ID, host.getName(), host.getAddress(), failureDomain, getMetadataAddresses(), List.of(), null);
        var server = new SimulatedChunkServer(scheduler, host, config, options);
        server.setDiscardListener((replica, keptExtent) -> discardChecker.checkDiscard(server, replica, keptExtent));
        return addNode(chunkServers, server);
    }

    /** Returns the leader of the latest term, unless it has stepped down or crashed. */
    public Optional<SimulatedMetadataServer> findLeader() {
        return Optional.ofNullable(logGroup.findLeader())
                .map(member -> (SimulatedMetadataServer) getNode(member.getHost()));
    }

    /** Waits until a running server leads the latest term. */
    public SimulatedMetadataServer waitForLeader() {
        waitUntil(() -> logGroup.findLeader() != null
                && findLeader().orElseThrow().getHost().isRunning());
        return findLeader().orElseThrow();
    }

    /** Crashes the leader, and returns it so that the caller can start it again. */
    public SimulatedMetadataServer crashLeader() {
        SimulatedMetadataServer leader = waitForLeader();
        leader.crashProcess();
        return leader;
    }

    /** Cuts {@code node} off from every host that exists now. */
    public SimulatedNetwork.Partition isolateNode(SimulatedNode node) {
        return network.isolateHost(node.getHost());
    }

    public void removePartitions() {
        network.removePartitions();
    }

    /** Returns random bytes that depend only on the seed. */
    public byte[] generateBytes(int length) {
        var bytes = new byte[length];
        scheduler.getRandom().nextBytes(bytes);
        return bytes;
    }

    public void runFor(Duration duration) {
        scheduler.runFor(duration);
    }

    public void waitUntil(BooleanSupplier condition) {
        waitUntil(condition, DEFAULT_TIMEOUT);
    }

    /** Evaluates {@code condition} after every event, and fails if it is still false after {@code timeout}. */
    public void waitUntil(BooleanSupplier condition, Duration timeout) {
        InvariantViolation.checkInvariant(
                scheduler.runUntil(condition, timeout), "liveness", "a condition is still false after %s", timeout);
    }

    /** Waits until every metadata server has applied the whole log, and compares their images. */
    public void checkMembersAgree() {
        waitUntil(() -> logGroup.getMembers().stream()
                .allMatch(member -> member.getAppliedIndex() == logGroup.getCommitIndex()));
        logGroup.checkMembersAgree();
    }

    /** Returns the image that {@code admin backup} would store now. */
    public ByteString takeBackup() throws IOException {
        var output = ByteString.newOutput();
        ImageWriter.writeImage(getCommittedState().takeBackupSnapshot(), output);
        return output.toByteString();
    }

    /** Crashes all metadata servers, and starts them from {@code backup}. */
    public void restoreBackup(ByteString backup) throws IOException {
        metadataServers.forEach(SimulatedNode::crashProcess);
        scheduler.writeTrace("FAULT restore a backup");
        discardChecker.recordRestore();
        history.restoreImage(backup);
        logGroup.restoreImage(backup);
        metadataServers.forEach(SimulatedNode::startProcess);
    }

    /** Returns the state after the last committed edit. A restore replaces it. */
    public MetadataState getCommittedState() {
        return history.getState();
    }

    /** Calls {@code observer} when an edit commits, before any server has applied it. */
    public void observeEdits(BiConsumer<Edit, MetadataResponse> observer) {
        history.observeEdits(observer);
    }

    /** Returns the files that are not deleted, in id order. */
    public List<FileInode> listFiles() {
        return Streams.stream(getCommittedState().getNamespace().iterateFiles())
                .filter(file -> getCommittedState().getNamespace().findLiveFile(file.id()) != null)
                .sorted(Comparator.comparingLong(FileInode::id))
                .toList();
    }

    public FileInode getFile(String path) {
        try {
            return getCommittedState().getNamespace().resolveFile(FilePath.parse(path));
        } catch (LeaseFsException error) {
            throw new UncheckedIOException(error);
        }
    }

    public FileInode getFile(long fileId) {
        FileInode file = getCommittedState().getNamespace().findLiveFile(fileId);
        checkArgument(file != null, "file %s does not exist", fileId);
        return file;
    }

    public boolean isFileClosed(String path) {
        return !getFile(path).isOpen();
    }

    /** Returns the head, middle and tail of an open chunk, without servers whose storage id has changed. */
    public List<SimulatedChunkServer> getMembers(AddChunk openChunk) {
        return openChunk.getMemberStorageIdsList().stream()
                .flatMap(storageId -> chunkServers.stream().filter(server -> server.getStorageId() == storageId))
                .toList();
    }

    /** Returns the members of the lowest open chunk of the file at {@code path}. */
    public List<SimulatedChunkServer> getPipeline(String path) {
        return getMembers(getFile(path).getOpenChunks().getFirst());
    }

    /** Returns the live servers whose latest report calls their replica of {@code chunkId} sealed and current. */
    public List<SimulatedChunkServer> listSealedReplicaHolders(ChunkId chunkId) {
        return chunkServers.stream()
                .filter(server -> server.getReportedReplicas().get(chunkId) == ReplicaState.SEALED)
                .toList();
    }

    /** Returns whether each nonempty sealed chunk of the file has exactly three current replicas. */
    public boolean isFullyReplicated(String path) {
        FileInode file = getFile(path);
        return IntStream.range(0, file.extents().getCount())
                .filter(index -> !file.extents().isEmpty(index))
                .allMatch(index ->
                        listSealedReplicaHolders(new ChunkId(file.id(), index)).size() == Protocols.REPLICA_COUNT);
    }

    public List<FileInode> listFilesWithOpenChunks() {
        return listFiles().stream()
                .filter(file -> !file.getOpenChunks().isEmpty())
                .toList();
    }

    public Optional<SimulatedNode> findLeaseHolder(FileInode file) {
        return Optional.ofNullable(file.lease()).map(lease -> clientsBySessionId.get(lease.sessionId()));
    }

    public void startServers() {
        new CompleteViewChecker(this).startChecking();
        discardChecker.startChecking();
        getServers().forEach(SimulatedNode::startProcess);
        waitUntil(() -> getCommittedState().getChunkServers().getServers().size() == chunkServers.size());
        runFor(Protocols.REPORT_HEARTBEAT_INTERVAL);
    }

    protected List<String> getMetadataAddresses() {
        return metadataServers.stream()
                .map(server -> server.getHost().getAddress())
                .toList();
    }

    protected final <N extends SimulatedNode> N addNode(List<N> nodes, N node) {
        nodes.add(node);
        nodesByHost.put(node.getHost(), node);
        return node;
    }

    private void observeSend(Envelope envelope) {
        if (envelope.message() instanceof ReportMessage report
                && nodesByHost.get(envelope.source()) instanceof SimulatedChunkServer server) {
            server.recordReport(envelope.destination(), report);
        } else if (envelope.message() instanceof MetadataResponse response && response.hasSession()) {
            clientsBySessionId.put(response.getSession().getSessionId(), nodesByHost.get(envelope.destination()));
        }
    }
}
