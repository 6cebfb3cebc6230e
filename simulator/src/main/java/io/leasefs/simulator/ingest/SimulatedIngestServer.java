package io.leasefs.simulator.ingest;

import static java.util.Objects.requireNonNull;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.ingest.IngestHost;
import io.leasefs.ingest.IngestServer;
import io.leasefs.ingest.IngestSettings;
import io.leasefs.ingest.camera.CameraConnection;
import io.leasefs.ingest.camera.RemuxOptions;
import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.recorder.spool.MemoryStorage;
import io.leasefs.recorder.spool.SpoolStorage;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A production {@link IngestServer} on a simulated machine, whose spools outlive its processes. */
final class SimulatedIngestServer implements IngestHost {
    private static final Duration CLIENT_TIMEOUT = Duration.ofMinutes(10);

    final String name;
    final SimulatedClient node;

    private final SimulatedCluster cluster;
    private final String failureDomain;
    private final Map<String, SimulatedCamera> camerasByUrl;
    private final Map<String, SimulatedCamera.Connection> connectionsByUrl = new HashMap<>();
    private final List<SimulatedCamera.Connection> connections = new ArrayList<>();
    private final Map<String, MemoryStorage> spoolsByName = new TreeMap<>();
    private final List<HangingLoop> loops = new ArrayList<>();
    private long storageId;
    private IngestServer server;
    private boolean isCutOffFromCameras;
    private boolean isDiskHung;
    private boolean isAtThreadLimit;

    SimulatedIngestServer(
            SimulatedCluster cluster, String name, String failureDomain, Map<String, SimulatedCamera> camerasByUrl) {
        this.cluster = cluster;
        this.name = name;
        this.failureDomain = failureDomain;
        this.camerasByUrl = camerasByUrl;
        storageId = cluster.getScheduler().getRandom().nextLong(1, 1L << 62);
        node = cluster.createClient(
                config -> config.withOperationTimeout(CLIENT_TIMEOUT).withFlushTimeout(CLIENT_TIMEOUT));
        server = startServer();
    }

    void restartProcess() {
        node.restartProcess();
        loops.clear();
        connections.forEach(SimulatedCamera.Connection::abortConnection);
        connections.clear();
        isDiskHung = false;
        server = startServer();
    }

    CompletableFuture<Boolean> startStop() {
        return server.stopServer();
    }

    /** Returns whether the cluster had all spooled input at the exit. */
    boolean stopProcess() {
        var result = startStop();
        cluster.waitUntil(result::isDone);
        node.crashProcess();
        return result.resultNow();
    }

    /** Needs the process to be down. */
    void wipeDisk() {
        spoolsByName.values().forEach(MemoryStorage::close);
        spoolsByName.clear();
        storageId++;
    }

    void deleteSpoolFiles(String fileName) {
        spoolsByName.values().forEach(spool -> spool.deleteFile(fileName));
    }

    int getSpoolCount() {
        return spoolsByName.size();
    }

    /** Acts as a disk operation that never returns, in the oldest spool. */
    void hangOldestLoop() {
        loops.getFirst().hangLoop();
    }

    /** All present and later spools hang, until the process restarts. */
    void hangDisk() {
        isDiskHung = true;
        loops.forEach(HangingLoop::hangLoop);
    }

    void setAtThreadLimit(boolean isAtLimit) {
        isAtThreadLimit = isAtLimit;
    }

    int getThreadCount() {
        return loops.size();
    }

    long countOpenConnections() {
        return connections.stream().filter(SimulatedCamera.Connection::isOpen).count();
    }

    void cutOffFrom(List<? extends SimulatedNode> nodes) {
        var _ = cluster.getNetwork()
                .partitionHosts(
                        List.of(node.getHost()),
                        nodes.stream().map(SimulatedNode::getHost).toList());
    }

    void setCutOffFromCameras(boolean isCutOff) {
        isCutOffFromCameras = isCutOff;
        if (isCutOff) {
            connections.forEach(SimulatedCamera.Connection::silenceConnection);
        }
    }

    void breakConnection(String url) {
        getLastConnection(url).abortConnection();
    }

    SimulatedCamera.Connection getLastConnection(String url) {
        return requireNonNull(connectionsByUrl.get(url));
    }

    @Override
    public CameraConnection connectCamera(FeedSource source, RemuxOptions options, Runnable wakeUp) {
        SimulatedCamera.Connection connection = requireNonNull(camerasByUrl.get(source.revealUrl())).new Connection();
        connectionsByUrl.put(source.revealUrl(), connection);
        connections.add(connection);
        if (isCutOffFromCameras) {
            connection.silenceConnection();
            connection.requestStop();
        }
        return connection;
    }

    @Override
    public EventLoop createLoop() {
        if (isAtThreadLimit) {
            throw new OutOfMemoryError("unable to create native thread");
        }
        loops.add(new HangingLoop(getProcess().createLoop()));
        return loops.getLast();
    }

    @Override
    public void closeLoop(EventLoop loop) {
        ((HangingLoop) loop).hangLoop();
        loops.remove(loop);
    }

    @Override
    public Executor getDiskExecutor() {
        return getProcess().createWorkerPool(Duration.ofMillis(20).toNanos());
    }

    @Override
    public SpoolStorage openSpool(String spoolName) {
        if (isDiskHung) {
            loops.forEach(HangingLoop::hangLoop);
        }
        return spoolsByName.computeIfAbsent(spoolName, _ -> new MemoryStorage());
    }

    @Override
    public void deleteSpool(String spoolName) {
        spoolsByName.remove(spoolName);
    }

    private IngestServer startServer() {
        var settings = new IngestSettings(SimulatedCluster.CLUSTER_ID, name, failureDomain, storageId, 100, 1 << 20);
        var newServer = new IngestServer(getProcess().createLoop(), this, node.getAsyncClient(), settings);
        newServer.startServer(List.copyOf(spoolsByName.keySet()));
        return newServer;
    }

    private SimulatedProcess getProcess() {
        return requireNonNull(node.getHost().getProcess());
    }
}
