package io.leasefs.metadata.repair;

import static io.leasefs.metadata.namespace.StateDriver.createSeal;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.metadata.report.CommandSender;
import io.leasefs.metadata.report.DiscardingConnection;
import io.leasefs.metadata.report.InlineLoop;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.LocationStore;
import io.leasefs.metadata.report.ReplicaIndex;
import io.leasefs.metadata.report.ReportReceiver;
import io.leasefs.metadata.report.ServerDirectory;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.report.SliceWriter;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.ServerHello;
import io.leasefs.protocol.wire.ServerUsage;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChunkReconcilerTest {
    private static final long CHUNK_BYTES = 1 << 16;
    private static final long CAPACITY_BYTES = 1 << 30;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final LeaderTerm TERM = LeaderTerm.newBuilder().setTerm(1).build();

    private final EventLoop loop = new InlineLoop();
    private final StateDriver driver = new StateDriver();
    private final LocationStore locations = new LocationStore();
    private final ServerDirectory directory = new ServerDirectory(
            driver.getState(), new MetadataSettings(CHUNK_BYTES, TIMEOUT, TIMEOUT, TIMEOUT), locations);
    private final ReplicaIndex replicas = new ReplicaIndex(driver.getState(), directory, locations);
    private final ReportReceiver receiver = new ReportReceiver(loop, loop, driver.getState(), directory, replicas);

    ChunkReconcilerTest() throws IOException {}

    @Test
    void chunksThatCannotLeaveTheirDomainDoNotBlockRepair() throws IOException {
        FileLease confinedFile = writeFile("/confined");
        FileLease underReplicatedFile = writeFile("/under-replicated");
        addServer(1, "rack-1", CAPACITY_BYTES, List.of(confinedFile, underReplicatedFile));
        addServer(2, "rack-1", CAPACITY_BYTES, List.of(confinedFile, underReplicatedFile));
        addServer(3, "rack-1", CAPACITY_BYTES, List.of(confinedFile));
        addServer(4, "rack-2", 0, List.of());
        var commands = new CommandSender(loop, driver.getState(), directory, TERM);
        var scope =
                new LeaderScope(TERM, loop, driver.getState(), directory, replicas, commands, () -> 1, (_, _) -> {});
        var queue = new RepairQueue(1);
        var deletes = new PendingDeletes(scope);
        var copies = new CopyScheduler(scope);
        var reconciler = new ChunkReconciler(
                scope,
                () -> true,
                queue,
                deletes,
                new CopyPlanner(scope, () -> true, queue, deletes, copies, () -> {}),
                new Rebalancer(scope, copies, deletes),
                (_, _) -> {});

        var confinedChunkId = new ChunkId(confinedFile.getFileId(), 0);
        reconciler.reconcileChunk(confinedChunkId, true);
        assertThat(queue.findEntry(confinedChunkId)).isNotNull();
        assertThat(copies.getIssuedCount()).isZero();

        reconciler.reconcileChunk(new ChunkId(underReplicatedFile.getFileId(), 0), true);
        assertThat(copies.getIssuedCount()).isOne();
    }

    private FileLease writeFile(String path) throws IOException {
        FileLease lease = driver.createFile(path, 1);
        driver.closeFile(lease, 10, createSeal(0, 0, 10));
        locations.addFile(driver.getFile(path));
        return lease;
    }

    /** Registers a server that has accepted the term and reported the first chunk of each of {@code files}. */
    private void addServer(long storageId, String failureDomain, long availableBytes, List<FileLease> files)
            throws IOException {
        String name = "server-" + storageId;
        driver.applyEdit(Edit.newBuilder()
                .setRegisterServer(ChunkServerRecord.newBuilder()
                        .setStorageId(storageId)
                        .setName(name)
                        .setAddress(name)
                        .setFailureDomain(failureDomain)));
        ServerHello.Builder hello = ServerHello.newBuilder()
                .setSupportedVersion(ClusterVersions.CURRENT_VERSION)
                .setEndpoint(ServerEndpoint.newBuilder().setStorageId(storageId).setAddress(name))
                .setName(name)
                .setFailureDomain(failureDomain)
                .setUsage(ServerUsage.newBuilder()
                        .setCapacityBytes(CAPACITY_BYTES)
                        .setAvailableBytes(availableBytes));
        var slice = new SliceWriter();
        files.forEach(file -> slice.addReplica(file.getFileId(), 0, file.getEpoch()));
        ConnectionListener<ReportMessage> listener = receiver.acceptConnection(new DiscardingConnection(loop));
        Stream.of(
                        ReportMessage.newBuilder().setHello(hello),
                        ReportMessage.newBuilder().setSlice(slice.buildSlice(true)),
                        ReportMessage.newBuilder().setTermAccepted(TERM))
                .forEach(message -> listener.onMessage(message.build(), Unpooled.EMPTY_BUFFER));
    }
}
