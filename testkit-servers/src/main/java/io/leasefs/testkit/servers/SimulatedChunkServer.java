package io.leasefs.testkit.servers;

import io.leasefs.chunkserver.ChunkServer;
import io.leasefs.chunkserver.ChunkServerConfig;
import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.chunkserver.replica.DiscardListener;
import io.leasefs.chunkserver.store.journal.DirectoryMarker;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.report.SliceReader;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A production {@link ChunkServer} on simulated disks. If it cannot start, its process exits. */
public final class SimulatedChunkServer extends SimulatedNode {
    private static final String REPLICA_DIRECTORY = "replicas/";

    /** The default of a real server. With the heap size of this JVM, a seed would give another run in another JVM. */
    private static final long HEAP_BYTES = 2L << 30;

    /** What one report connection has carried. */
    private static final class ReportedState {
        final Map<ChunkId, ReplicaState> replicas = new TreeMap<>();
        boolean isComplete;
    }

    private final Scheduler scheduler;
    private final ChunkServerConfig config;
    private final ChunkServerSettings settings;
    private final List<SimulatedDisk> disks;
    private final @Nullable SimulatedDisk journalDisk;
    private final Map<SimulatedHost, ReportedState> reportsByDestination = new HashMap<>();
    private Map<ChunkId, ReplicaState> reportedReplicas = Map.of();
    private long storageId;
    private DiscardListener discardListener = DiscardListener.NONE;

    SimulatedChunkServer(Scheduler scheduler, SimulatedHost host, ChunkServerConfig config, ClusterOptions options) {
        super(host);
        this.scheduler = scheduler;
        this.config = config;
        settings = options.chunkServerSettings().withHeapBytes(HEAP_BYTES);
        disks = IntStream.range(0, options.diskCount())
                .mapToObj(index -> new SimulatedDisk(scheduler, host.getName() + "-disk-" + index))
                .toList();
        journalDisk = options.hasJournalDisk() ? new SimulatedDisk(scheduler, host.getName() + "-journal") : null;
        formatDisks();
        formatJournalDisk();
    }

    /** Returns the data disks. */
    public List<SimulatedDisk> getDisks() {
        return disks;
    }

    public @Nullable SimulatedDisk findJournalDisk() {
        return journalDisk;
    }

    /** Does what {@code --format} does to a working journal disk. Until then a wiped one counts as unmounted. */
    public void formatJournalDisk() {
        try {
            if (journalDisk != null) {
                DirectoryMarker.createMarker(journalDisk.mountDisk());
            }
        } catch (IOException error) {
            scheduler.writeTrace("cannot format the journal disk of %s: %s", this, error);
        }
    }

    /** Returns the data disks and any journal disk. */
    public List<SimulatedDisk> listDevices() {
        return Stream.concat(disks.stream(), Stream.ofNullable(journalDisk)).toList();
    }

    /** Returns the storage id with which the server last started, or 0. */
    public long getStorageId() {
        return storageId;
    }

    /** Returns the outermost level of the failure domain. */
    public String getZone() {
        return FailureDomain.parse(getFailureDomain()).getAncestor(1).toString();
    }

    public String getFailureDomain() {
        return config.failureDomain();
    }

    /** Returns the replicas as of the latest message on a report connection whose full report has ended. */
    public Map<ChunkId, ReplicaState> getReportedReplicas() {
        return isAlive() ? Collections.unmodifiableMap(reportedReplicas) : Map.of();
    }

    /** Returns the paths of the replica files on all disks, of which a shared log has none. */
    public List<String> listReplicaFiles() {
        return disks.stream()
                .flatMap(disk -> disk.listFileSizes().keySet().stream())
                .filter(path -> path.startsWith(REPLICA_DIRECTORY))
                .toList();
    }

    /** Returns whether {@code path} is a replica file, a journal, a log segment, a dedicated file, or one of the two copies of a log's checkpoint. */
    public static boolean isReplicaStorage(String path) {
        return path.startsWith(REPLICA_DIRECTORY)
                || path.endsWith(".journal")
                || path.endsWith(".replica")
                || path.endsWith("checkpoint.0");
    }

    @Override
    public void cutPower() {
        super.cutPower();
        listDevices().forEach(SimulatedDisk::losePower);
    }

    /** Crashes the process, and replaces {@code replacedDisks} and any failed or blank disk with formatted, empty ones. */
    public void replaceDisks(List<SimulatedDisk> replacedDisks) {
        crashProcess();
        for (SimulatedDisk disk : disks) {
            disk.clearTransientFaults();
            if (replacedDisks.contains(disk) || disk.needsReplacement()) {
                disk.wipeDisk();
            }
        }
        formatDisks();
    }

    public static void visitReplicaReports(ReportMessage message, BiConsumer<ChunkId, ReplicaState> visitor) {
        for (ReplicaReport replica : message.getChanges().getReplicasList()) {
            visitor.accept(new ChunkId(replica.getFileId(), replica.getChunkIndex()), replica.getState());
        }
        for (var reader = new SliceReader(message.getSlice()); reader.readReplica(); ) {
            visitor.accept(new ChunkId(reader.getFileId(), reader.getChunkIndex()), ReplicaState.SEALED);
        }
    }

    void setDiscardListener(DiscardListener listener) {
        discardListener = listener;
    }

    void recordReport(SimulatedHost destination, ReportMessage message) {
        ReportedState reported = reportsByDestination.compute(
                destination, (_, previous) -> previous == null || message.hasHello() ? new ReportedState() : previous);
        visitReplicaReports(
                message,
                (chunkId, state) ->
                        reported.replicas.compute(chunkId, (_, _) -> state == ReplicaState.REMOVED ? null : state));
        reported.isComplete |= message.getSlice().getIsLast();
        if (reported.isComplete) {
            reportedReplicas = reported.replicas;
        }
    }

    @Override
    protected void launchProgram(SimulatedProcess process) {
        reportedReplicas = Map.of();
        EventLoop loop = process.createLoop();
        var server = new ChunkServer(
                loop,
                List.of(process.createLoop()),
                disks.size() > 1 ? List.of(process.createLoop(), process.createLoop()) : List.of(),
                process,
                process.getAllocator(),
                process.attachDisks(disks),
                journalDisk == null ? List.of() : Collections.nCopies(disks.size(), journalDisk.attachDisk(process)),
                config,
                settings,
                SimulatedCredentials.GRANT_SIGNER);
        server.setDiscardListener((replica, keptExtent) -> {
            storageId = server.getStorageId();
            discardListener.onDiscard(replica, keptExtent);
        });
        loop.execute(() -> server.start()
                .whenCompleteAsync(
                        (_, error) -> {
                            if (error == null) {
                                storageId = server.getStorageId();
                            } else {
                                scheduler.writeTrace("EXIT start failed: %s", error);
                                crashProcess();
                            }
                        },
                        loop));
    }

    private void formatDisks() {
        try {
            ChunkServer.formatStorage(
                    config.clusterId(),
                    disks.stream().map(SimulatedDisk::mountDisk).toList(),
                    scheduler.getRandom());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
