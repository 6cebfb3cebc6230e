package io.leasefs.simulator;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Series of faults, with random targets and timing, whose order independent draws would almost never produce. */
final class FaultSequences {
    /** A create request that is held, so that its writer makes another attempt at the same chunk. */
    private static final class HeldCreate {
        final ChunkId chunkId;
        final SimulatedChunkServer server;
        Envelope.@Nullable StreamKey retryStream;
        boolean hasRetryPackets;

        @Nullable
        SimulatedDisk retryDisk;

        HeldCreate(ChunkId chunkId, SimulatedChunkServer server) {
            this.chunkId = chunkId;
            this.server = server;
        }
    }

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final FaultInjector injector;
    private boolean isLateCreateArmed;
    private @Nullable HeldCreate heldCreate;

    FaultSequences(SimulatedCluster cluster, FaultInjector injector) {
        this.cluster = cluster;
        this.injector = injector;
        scheduler = cluster.getScheduler();
        cluster.getNetwork().observeSends(envelope -> {
            if (isLateCreateArmed && envelope.message() instanceof PipelineRequest request && request.hasCreate()) {
                holdCreate(envelope, request.getCreate());
            } else if (envelope.message() instanceof PipelineResponse response) {
                removeDiskAfterFlush(envelope, response);
            }
        });
        cluster.getNetwork().observeDeliveries(this::observeDelivery);
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            for (SimulatedDisk disk : server.getDisks()) {
                disk.observeOperations(operation -> observeOperation(server, disk, operation));
            }
        }
    }

    /**
     * Leaves a rolled-back replica as the only one of an open chunk that answers, while its writer is gone and the
     * other members stay down, often for long enough to be declared dead.
     */
    void isolateOldReplica() {
        List<FileInode> files = cluster.listFilesWithOpenChunks();
        if (files.isEmpty()) {
            return;
        }
        FileInode file = scheduler.drawElement(files);
        AddChunk chunk = file.getOpenChunks().getFirst();
        var members = new ArrayList<>(cluster.getMembers(chunk));
        if (members.isEmpty()) {
            return;
        }
        SimulatedChunkServer oldMember = members.remove(scheduler.getRandom().nextInt(members.size()));
        injector.takeSnapshot(oldMember);
        injector.scheduleWhileActive(scheduler.drawLogUniform(10_000_000, 1_000_000_000), () -> {
            injector.crashWriter(file.id());
            injector.injectFault(FaultKind.DISK_ROLLBACK, oldMember, drawMillis(5, 500));
            for (SimulatedChunkServer member : members) {
                FaultKind kind = scheduler.drawElement(List.of(FaultKind.CRASH, FaultKind.POWER_LOSS, FaultKind.PAUSE));
                injector.injectFault(kind, member, drawMillis(2_000, 40_000));
            }
        });
    }

    /**
     * Delivers the create request of a failed attempt after the server has lost the replica of the successful one
     * with a disk. The server then holds an empty, continuous replica of a chunk that has committed bytes.
     */
    void armLateCreate() {
        isLateCreateArmed = heldCreate == null && cluster.getOptions().diskCount() > 1;
    }

    /**
     * Breaks pipelines at their empty flush packets, which are rare and which a resend must not omit, or at the
     * acknowledgement that follows one.
     */
    void dropEmptyFlushes() {
        var flushedStreams = new HashSet<Envelope.StreamKey>();
        cluster.getNetwork().dropMessages(envelope -> {
            boolean isTarget = envelope.payloadLength() == Packets.HEADER_BYTES;
            if (isTarget && envelope.message() instanceof PipelineRequest request) {
                flushedStreams.add(envelope.getStreamKey(request.getStreamId()));
            } else if (envelope.message() instanceof PipelineResponse response && response.hasAcknowledged()) {
                isTarget = flushedStreams.remove(envelope.getStreamKey(response.getStreamId()))
                        && cluster.getNode(envelope.destination()) instanceof SimulatedClient;
            }
            return isTarget && injector.isActive() && scheduler.drawChance(envelope.payloadLength() > 0 ? 0.2 : 0.5);
        });
    }

    private void holdCreate(Envelope envelope, CreateReplica create) {
        FileInode file = cluster.getCommittedState().getNamespace().findLiveFile(create.getFileId());
        if (file == null || !file.getOpenChunks().isEmpty() || !injector.isActive() || scheduler.drawChance(0.5)) {
            return;
        }
        isLateCreateArmed = false;
        scheduler.writeTrace("FAULT hold %s", envelope);
        MessageRule rule = cluster.getNetwork().holdMessages(envelope::equals);
        heldCreate = new HeldCreate(new ChunkId(create.getFileId(), create.getChunkIndex()), (SimulatedChunkServer)
                cluster.getNode(envelope.destination()));
        scheduler.schedule(drawMillis(2_000, 3_000).toNanos(), () -> {
            rule.removeRule();
            // Most retries avoid the server, or wait behind the held request.
            isLateCreateArmed = true;
            heldCreate = null;
        });
    }

    private void observeDelivery(Envelope envelope) {
        HeldCreate create = heldCreate;
        if (create == null
                || !envelope.destination().equals(create.server.getHost())
                || !(envelope.message() instanceof PipelineRequest request)) {
            return;
        }
        Envelope.StreamKey stream = envelope.getStreamKey(request.getStreamId());
        if (request.hasCreate()
                && request.getCreate().getFileId() == create.chunkId.fileId()
                && request.getCreate().getChunkIndex() == create.chunkId.chunkIndex()) {
            create.retryStream = stream;
        } else if (request.hasAppend() && stream.equals(create.retryStream)) {
            create.hasRetryPackets = true;
        }
    }

    /** The first write after the packets of the successful attempt have arrived is likely to be on its disk. */
    private void observeOperation(SimulatedChunkServer server, SimulatedDisk disk, SimulatedDisk.Operation operation) {
        HeldCreate create = heldCreate;
        if (create != null
                && create.hasRetryPackets
                && create.retryDisk == null
                && create.server.equals(server)
                && operation.type() == SimulatedDisk.Operation.Type.WRITE
                && SimulatedChunkServer.isReplicaStorage(operation.path())) {
            create.retryDisk = disk;
        }
    }

    private void removeDiskAfterFlush(Envelope envelope, PipelineResponse response) {
        HeldCreate create = heldCreate;
        SimulatedDisk disk = create == null ? null : create.retryDisk;
        if (create != null
                && disk != null
                && response.getAcknowledged().getFlushPoint() > 0
                && envelope.getStreamKey(response.getStreamId()).equals(create.retryStream)) {
            create.retryStream = null;
            injector.scheduleWhileActive(scheduler.drawLogUniform(20_000_000, 200_000_000), () -> {
                injector.crashWriter(create.chunkId.fileId());
                injector.injectDiskRemoval(create.server, disk, drawMillis(5_000, 20_000));
            });
        }
    }

    private Duration drawMillis(int minimum, int maximum) {
        return Duration.ofMillis(scheduler.getRandom().nextInt(minimum, maximum));
    }
}
