package io.leasefs.chunkserver;

import static java.util.Objects.requireNonNull;

import io.leasefs.chunkserver.access.GrantVerifier;
import io.leasefs.chunkserver.pipeline.PipelineService;
import io.leasefs.chunkserver.pipeline.WriteStatistics;
import io.leasefs.chunkserver.read.ReadService;
import io.leasefs.chunkserver.read.ReaderConnections;
import io.leasefs.chunkserver.replica.DiscardListener;
import io.leasefs.chunkserver.replica.ReplicaManager;
import io.leasefs.chunkserver.replica.ReplicaTable;
import io.leasefs.chunkserver.report.CommandProcessor;
import io.leasefs.chunkserver.report.ReportService;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.transfer.ReplicaCopier;
import io.leasefs.chunkserver.transfer.Scrubber;
import io.leasefs.chunkserver.volume.JournalDirectory;
import io.leasefs.chunkserver.volume.ReplicaStores;
import io.leasefs.chunkserver.volume.StorageFormatter;
import io.leasefs.chunkserver.volume.VolumeSet;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.OffloadingNetwork;
import io.leasefs.protocol.security.GrantSigner;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.ServerHello;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A chunk server as a deterministic function of its loops, network and disks. Pipelines, reports and commands share one
 * loop, so a fence and a packet never race. Reads run on the read loops, and the sockets of pipelines on the socket loops,
 * if there are any. The server ends when its loops do.
 */
public final class ChunkServer {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkServer.class);

    /**
     * The limit on the open replica files of all disks together. Sockets and reads need the rest of a process limit of
     * 20,000 descriptors.
     */
    private static final int MAX_OPEN_REPLICA_FILES = 8192;

    private final EventLoop loop;
    private final List<EventLoop> readLoops;
    private final Network network;
    private final Network pipelineNetwork;
    private final ByteBufAllocator allocator;
    private final ChunkServerConfig config;
    private final ChunkServerSettings settings;
    private final GrantSigner grantSigner;
    private final VolumeSet volumes;
    private DiscardListener discardListener = DiscardListener.NONE;
    private @Nullable Services services;

    private record Services(PipelineService pipelines, ReadService reads, ReportService reports) {}

    /**
     * @param readLoops not empty; may include {@code loop}
     * @param journalDisks the journal directory with separate threads for each of {@code disks}, or empty if there is none
     */
    public ChunkServer(
            EventLoop loop,
            List<EventLoop> readLoops,
            List<EventLoop> socketLoops,
            Network network,
            ByteBufAllocator allocator,
            List<AttachedDisk> disks,
            List<AttachedDisk> journalDisks,
            ChunkServerConfig config,
            ChunkServerSettings settings,
            GrantSigner grantSigner) {
        this.loop = loop;
        this.readLoops = List.copyOf(readLoops);
        this.network = network;
        this.pipelineNetwork = socketLoops.isEmpty() ? network : new OffloadingNetwork(network, socketLoops);
        this.allocator = allocator;
        this.config = config;
        this.settings = settings;
        this.grantSigner = grantSigner;
        this.volumes = new VolumeSet(
                loop,
                disks,
                new ReplicaStores(
                        loop,
                        allocator,
                        new JournalDirectory(disks, journalDisks, settings.journalBytes()),
                        MAX_OPEN_REPLICA_FILES / disks.size()));
    }

    /**
     * Formats the blank disks, and has no effect on the others. Blank disks join the storage id of formatted ones; if
     * all are blank, the server gets a new storage id. Blocks.
     *
     * @throws IOException if a disk belongs to another cluster or server, or no disk is usable
     */
    public static void formatStorage(String clusterId, List<Disk> disks, RandomGenerator random) throws IOException {
        StorageFormatter.formatDisks(clusterId, disks, random);
    }

    /** Must precede {@link #start}. */
    public void setDiscardListener(DiscardListener listener) {
        discardListener = listener;
    }

    /**
     * Loads the disks, listens, and connects to the metadata servers. Must be called on the loop.
     *
     * @return a future that fails if no disk is usable, or a disk belongs to another cluster or server
     */
    public CompletableFuture<Void> start() {
        return startServices().thenAccept(reportService -> reportService.start(config.metadataAddresses()));
    }

    /** Valid once {@link #start} has completed. */
    public long getStorageId() {
        return volumes.getState().storageId();
    }

    /**
     * Like {@link #start}, without starting the reports. The leader directs clients to a server that reports, so the
     * reports must wait until the port is bound.
     */
    CompletableFuture<ReportService> startServices() {
        return volumes.loadVolumes(config.clusterId()).thenCompose(this::createServices);
    }

    /** Valid once the services have started. Must be called on the loop. */
    WriteStatistics getWriteStatistics() {
        return requireNonNull(services).pipelines().getStatistics();
    }

    /** Valid once the services have started. Must be called on the loop. */
    ChunkServerStatistics collectStatistics() {
        ReportService reports = requireNonNull(services).reports();
        return new ChunkServerStatistics(
                reports.describeUsage(),
                reports.countFullReports(),
                getWriteStatistics().getWrittenBytes(),
                services.reads().getSentBytes(),
                getWriteStatistics().getFailedStreamCount());
    }

    private CompletableFuture<ReportService> createServices(List<StoredReplica> inventory) {
        ServerEndpoint unsignedEndpoint = ServerEndpoint.newBuilder()
                .setStorageId(getStorageId())
                .setAddress(config.address())
                .setIpAddress(network.findIpAddress(config.address()))
                .setBootId(loop.getRandom().nextLong(1, Long.MAX_VALUE))
                .build();
        var grants = new GrantVerifier(loop, grantSigner, volumes.getState().seenPosition());
        var readers = new ReaderConnections(network::getDescriptorLimit);
        ServerEndpoint endpoint = grants.signIpAddress(unsignedEndpoint);
        var table = new ReplicaTable();
        volumes.limitReplicaCount(table::getReplicaCount, settings.computeMaxReplicaCount(volumes.getDiskCount()));
        var replicaManager = new ReplicaManager(loop, volumes, table, inventory, discardListener);

        BufferLimits limits = BufferLimits.computeLimits(settings, volumes.getDiskCount());
        var pipelineService = new PipelineService(
                loop, pipelineNetwork, endpoint, volumes, table, replicaManager, grants, readers, limits.writeBytes());
        pipelineNetwork.listen(Protocols.PIPELINE, () -> loop, pipelineService::acceptConnection);
        var readService = new ReadService(loop, grants, readers, volumes, table, replicaManager, limits.readBytes());
        readService.listen(network, readLoops);

        var copier = new ReplicaCopier(
                loop,
                pipelineNetwork,
                allocator,
                volumes,
                replicaManager,
                grants,
                settings.copyBytesPerSecond(),
                limits.copyBytesPerDisk());
        var scrubber = new Scrubber(
                loop, volumes, table, replicaManager, settings.scrubPeriod(), settings.scrubBytesPerSecond());
        scrubber.start();

        LOG.info(
                "Chunk server {} loaded {} replicas under storage id {}",
                config.name(),
                table.getReplicaCount(),
                Long.toHexString(getStorageId()));
        ServerHello identity = ServerHello.newBuilder()
                .setSupportedVersion(ClusterVersions.CURRENT_VERSION)
                .setEndpoint(endpoint)
                .setName(config.name())
                .setFailureDomain(config.failureDomain())
                .setDiskCount(volumes.getDiskCount())
                .build();
        var commandProcessor =
                new CommandProcessor(loop, volumes, replicaManager, copier, scrubber, pipelineService, grants);
        var reportService = new ReportService(
                loop,
                network,
                identity,
                volumes,
                table,
                pipelineService,
                commandProcessor,
                settings.sliceReplicaCount());
        services = new Services(pipelineService, readService, reportService);
        return replicaManager.waitForInventory().thenApply(_ -> reportService);
    }
}
