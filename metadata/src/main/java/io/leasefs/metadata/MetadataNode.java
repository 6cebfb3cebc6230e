package io.leasefs.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.leasefs.metadata.audit.FileAuditLog;
import io.leasefs.metadata.config.BackupSettings;
import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.metadata.image.ImageReader;
import io.leasefs.metadata.overview.GatewayFile;
import io.leasefs.metadata.overview.NodeRegistry;
import io.leasefs.metadata.overview.OverviewCollector;
import io.leasefs.metadata.raft.backup.BackupFile;
import io.leasefs.metadata.raft.backup.BackupScheduler;
import io.leasefs.metadata.raft.backup.GroupRestore;
import io.leasefs.metadata.raft.consensus.RaftEditLog;
import io.leasefs.metadata.raft.storage.MetadataDirectory;
import io.leasefs.protocol.credentials.ListenerConfig;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import io.leasefs.protocol.wire.MetadataServerStatus;
import io.leasefs.protocol.wire.NodeStatus;
import java.io.IOException;
import java.lang.Thread.UncaughtExceptionHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running metadata server: the wiring of its threads, sockets and files. A storage failure or an uncaught exception
 * halts the process, because the other members can continue and this one's state is no longer known.
 */
public final class MetadataNode implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(MetadataNode.class);
    private static final int MAX_WORKER_COUNT = 16;

    private final Closer resources = Closer.create();
    private volatile boolean isClosing;
    private @Nullable OverviewCollector overviewCollector;
    private @Nullable NodeRegistry nodeRegistry;

    private MetadataNode() {}

    /** Formats an empty or missing data directory. Has no effect on a formatted directory of this cluster. */
    public static void formatStorage(MetadataNodeConfig config) throws IOException {
        MetadataDirectory.formatDirectory(config.dataDirectory(), config.clusterId());
    }

    /** Fills an empty or missing data directory from {@code backupFile}, as the only member of a new group. */
    public static void restoreBackup(MetadataNodeConfig config, NodeCredentials credentials, Path backupFile)
            throws IOException {
        BackupFile.verifyBackup(backupFile, config.clusterId());
        try (var network = new SocketNetwork(config.clusterId(), credentials.getTransportSecurity())) {
            GroupRestore.restoreGroup(
                    config,
                    network::createControlChannel,
                    output -> BackupFile.copyImage(backupFile, config.clusterId(), output));
        }
    }

    /** Starts the server. Refuses a data directory that is unformatted, in use, or belongs to another cluster. */
    public static MetadataNode start(MetadataNodeConfig config, ListenerConfig listener) throws IOException {
        var node = new MetadataNode();
        try {
            node.startServer(config, listener);
            return node;
        } catch (IOException | RuntimeException e) {
            node.close();
            throw e;
        }
    }

    public OverviewCollector getOverviewCollector() {
        return requireNonNull(overviewCollector);
    }

    /** Adds this server's certificate, the URL of its status page and its failure domain to its status. */
    public void describeEndpoints(
            NodeCredentials credentials, String address, Optional<String> monitoringAddress, String failureDomain) {
        MetadataServerStatus.Builder fields = MetadataServerStatus.newBuilder().setFailureDomain(failureDomain);
        credentials
                .findCertificateExpiryTime()
                .ifPresent(time -> fields.setCertificateExpiryMillis(time.toEpochMilli()));
        monitoringAddress.map(HostAndPort::fromString).ifPresent(listener -> {
            String host = listener.getHost();
            boolean isWildcard = InetAddresses.isInetAddress(host)
                    && InetAddresses.forString(host).isAnyLocalAddress();
            fields.setMonitoringUrl((fields.hasCertificateExpiryMillis() ? "https://" : "http://")
                    + HostAndPort.fromParts(
                            isWildcard ? HostAndPort.fromString(address).getHost() : host, listener.getPort()));
        });
        requireNonNull(nodeRegistry).setLocalFields(fields.build());
    }

    private void startServer(MetadataNodeConfig config, ListenerConfig listener) throws IOException {
        MetadataDirectory directory =
                resources.register(MetadataDirectory.openDirectory(config.dataDirectory(), config.clusterId()));
        UncaughtExceptionHandler exceptionHandler = (_, failure) -> haltProcess(failure);
        if (Thread.getDefaultUncaughtExceptionHandler() == null) {
            Thread.setDefaultUncaughtExceptionHandler(exceptionHandler);
            resources.register(() -> Thread.setDefaultUncaughtExceptionHandler(null));
        }
        ExecutorService workerPool = Executors.newFixedThreadPool(
                Math.min(Runtime.getRuntime().availableProcessors(), MAX_WORKER_COUNT),
                Thread.ofPlatform()
                        .daemon()
                        .name("metadata-worker-", 0)
                        .uncaughtExceptionHandler(exceptionHandler)
                        .factory());
        resources.register(workerPool::shutdownNow);
        FileAuditLog auditLog =
                resources.register(new FileAuditLog(config.dataDirectory().resolve("audit")));
        var loopPool = new EventLoopPool("metadata-loop", 1, exceptionHandler);
        resources.register(loopPool::close);
        EventLoop loop = loopPool.getLoops().getFirst();
        var network =
                new SocketNetwork(config.clusterId(), listener.credentials().getTransportSecurity());
        resources.register(network::close);
        var editLog = new RaftEditLog(
                config, directory, loop, network::createControlChannel, ImageReader::verifyImage, this::haltProcess);
        resources.register(editLog::close);

        var server = new MetadataServer(
                loop,
                workerPool,
                network,
                editLog,
                config.settings(),
                listener.credentials().createClusterSecrets(),
                auditLog);
        CompletableFuture.runAsync(server::start, loop).join();
        BackupSettings backups = config.backups();
        if (backups != null) {
            var backupScheduler = new BackupScheduler(
                    loop,
                    task -> Thread.ofPlatform()
                            .daemon()
                            .name("scheduled-backup")
                            .uncaughtExceptionHandler(exceptionHandler)
                            .start(task),
                    backups,
                    config.clusterId(),
                    server);
            loop.execute(() -> server.startBackups(backupScheduler));
        }
        overviewCollector = new OverviewCollector(config.clusterId(), loop, network, server);
        overviewCollector.startListening();
        nodeRegistry = server.getNodeRegistry();
        var gatewayFile = new GatewayFile(config.dataDirectory().resolve("gateways"), workerPool);
        List<NodeStatus> gateways = gatewayFile.readGateways();
        loop.execute(() -> server.getNodeRegistry().restoreGateways(gateways, gatewayFile::startWrite));
        nodeRegistry.startListening(network, listener.credentials().deriveHeartbeatSecret(), editLog::getMembership);
        // Bound first, so that clients are redirected and status is answered while a large image loads.
        network.bindControlPlane(listener.listenAddress(), List.of(editLog.createService()));
        editLog.start(server);
    }

    private void haltProcess(Throwable failure) {
        if (isClosing) {
            logger.debug("Ignoring a failure during shutdown", failure);
            return;
        }
        try {
            logger.error("Stopping the metadata server", failure);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    @Override
    public void close() throws IOException {
        isClosing = true;
        resources.close();
    }
}
