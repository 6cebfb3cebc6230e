package io.leasefs.chunkserver.pipeline;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.replica.OpenReplica;
import io.leasefs.chunkserver.store.AppendListener;
import io.leasefs.chunkserver.store.PacketSequence;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.StoreFailures;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.pipeline.WriteStream;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.MemberStatus;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's part of one pipeline. It verifies packets, forwards and stores them in parallel, and acknowledges them
 * once they are durable here and downstream.
 *
 * <p>Invariant: a closed stream acknowledges nothing, and does not advance the committed progress. A fence relies on it.
 */
final class ReplicaWriteStream implements SessionStream, AppendListener {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaWriteStream.class);

    /** Above three members with the longest host names. A stream retains its request. */
    private static final int MAX_CREATE_BYTES = 1664;

    private record PendingAppend(Progress progress, int byteCount, long arrivalNanoTime) {}

    private final PipelineService service;
    private final PipelineSession session;
    private final long streamId;
    private final CreateReplica create;
    private final ChunkId chunkId;
    private final PacketSequence receivedPackets = new PacketSequence();
    private final ArrayDeque<PendingAppend> pendingAppends = new ArrayDeque<>(2);
    private @Nullable OpenReplica replica;
    private final List<Downstream> downstreams = new ArrayList<>(1);

    /** Committed by the other three members, and not yet durable here. */
    private final ArrayDeque<PendingAppend> laggingAppends = new ArrayDeque<>(0);

    private Progress localProgress = Progress.getDefaultInstance();
    private long pendingBytes;
    private long committedFlushPoint;
    private long activityPeriod = -1;
    private boolean isDownstreamCreated;
    private boolean isDelayPublished;
    private boolean isClosed;

    ReplicaWriteStream(PipelineService service, PipelineSession session, long streamId, CreateReplica create) {
        this.service = service;
        this.session = session;
        this.streamId = streamId;
        this.create = create;
        this.chunkId = new ChunkId(create.getFileId(), create.getChunkIndex());
    }

    /** Creates the local replica and the downstream ones in parallel. */
    void createReplicas() {
        service.writeStreams.add(this);
        failIfDecommissioned();
        if (isClosed) {
            return;
        }
        try {
            validateCreate();
        } catch (LeaseFsException e) {
            failStream(e.getFailure());
            return;
        }
        // A paused member must not cut off those behind it, so a head with a spare forwards to all members itself.
        int endIndex = Math.min(create.getMemberIndex() + 2, create.getMembersCount());
        if (hasSpare()) {
            endIndex = isHead() ? create.getMembersCount() : 0;
        }
        for (int index = create.getMemberIndex() + 1; index < endIndex; index++) {
            downstreams.add(new Downstream(index));
        }
        isDownstreamCreated = downstreams.isEmpty();
        var header =
                new ReplicaHeader(chunkId, create.getVersion(), create.getAttempt(), create.getPipelineId(), false);
        DiskTasks.handleResult(
                service.loop,
                service.replicaManager.createReplica(header, create.getCapacityBytes(), this::failStream),
                this::attachReplica,
                this::failLocally);
        publishDelay();
    }

    /** Tells the writer that this member's disk is slow, or has recovered since the last time. */
    void publishDelay() {
        long delayNanos = replica == null
                ? service.volumes.getMinDelayNanos()
                : replica.getVolume().getMonitor().getDelayNanos();
        if (!isClosed && (delayNanos > 0 || isDelayPublished)) {
            isDelayPublished = delayNanos > 0;
            onMemberStatus(describeStatus().setDelayNanos(delayNanos).build());
        }
    }

    private MemberStatus.Builder describeStatus() {
        return MemberStatus.newBuilder().setMemberIndex(create.getMemberIndex()).setDurable(localProgress);
    }

    void failIfDecommissioned() {
        if (service.getDecommissionId() != 0) {
            failLocally(LeaseFsException.create(
                    ErrorCode.UNAVAILABLE, "chunk server %s is decommissioned", service.localEndpoint.getAddress()));
        }
    }

    void appendPackets(ByteBuf packets, boolean mayDefer) {
        int byteCount = packets.readableBytes();
        OpenReplica target = replica;
        try {
            if (target == null || !isDownstreamCreated) {
                throw createViolation("has packets before its replicas are created");
            }
            Progress progress = verifyPackets(packets);
            acquireResources(target, byteCount);
            pendingAppends.add(new PendingAppend(progress, byteCount, service.loop.getNanoTime()));
            pendingBytes += byteCount;
        } catch (LeaseFsException e) {
            failLocally(e);
            return;
        }
        downstreams.forEach(downstream -> downstream.forwardPackets(packets, mayDefer));
        target.recordPacket();
        if (mayDefer) {
            target.getStored().deferPackets(packets.retainedDuplicate(), this);
            if (service.bufferLimiter.isHalfUsed()) {
                target.getStored().endDeferral();
            }
        } else {
            target.getStored().appendPackets(packets.retainedDuplicate(), this);
        }
        if (activityPeriod != service.activityPeriod) {
            recordActivity();
        }
    }

    private void recordActivity() {
        activityPeriod = service.activityPeriod;
        if (isHead()) {
            service.activeLeases.add(LeaseId.newBuilder()
                    .setFileId(create.getFileId())
                    .setEpoch(create.getVersion())
                    .build());
        }
    }

    void answerProbe() {
        if (replica != null) {
            replica.getStored().endDeferral();
        }
        MemberStatus.Builder status = describeStatus();
        for (Downstream downstream : downstreams) {
            status.setDownstreamSilenceNanos(downstream.stream.getSilenceNanos());
            downstream.stream.sendProbe();
        }
        onMemberStatus(status.build());
    }

    private void onMemberStatus(MemberStatus status) {
        session.sendResponse(streamId, PipelineResponse.newBuilder().setMemberStatus(status));
    }

    @Override
    public void onDurable(Progress durable) {
        localProgress = durable;
        acknowledgePackets();
    }

    @Override
    public void onAppendFailure(IOException cause) {
        LOG.warn("Cannot append to chunk {}: {}", chunkId, cause.toString());
        if (replica != null) {
            replica.getVolume().reportError(cause);
        }
        failLocally(cause);
        service.watches.notifyWatches(chunkId);
    }

    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        service.writeStreams.remove(this);
        session.removeStream(streamId);
        downstreams.forEach(downstream -> downstream.stream.close());
        if (replica != null) {
            detachReplica(replica);
        }
    }

    private void validateCreate() throws LeaseFsException {
        int memberIndex = create.getMemberIndex();
        if (!Protocols.isPipelineSize(create.getMembersCount())
                || create.getSerializedSize() > MAX_CREATE_BYTES
                || memberIndex < 0
                || memberIndex >= create.getMembersCount()
                || create.getPipelineId() == 0
                || create.getChunkIndex() < 0
                || create.getCapacityBytes() <= 0
                || create.getCapacityBytes() > Packets.MAX_CHUNK_BYTES) {
            throw createViolation("has invalid members, member_index, pipeline_id, chunk_index or capacity_bytes");
        }
        ServerEndpoint expected = create.getMembers(memberIndex);
        if (expected.getStorageId() != service.localEndpoint.getStorageId()
                || expected.getBootId() != service.localEndpoint.getBootId()) {
            Failure failure = LeaseFsException.createFailure(
                    ErrorCode.UNAVAILABLE,
                    "chunk server %s has restarted since the pipeline of chunk %s was allocated",
                    service.localEndpoint.getAddress(),
                    chunkId);
            throw LeaseFsException.fromFailure(failure.toBuilder()
                    .setSuspectStorageId(expected.getStorageId())
                    .build());
        }
    }

    private Progress verifyPackets(ByteBuf packets) throws LeaseFsException {
        int index = packets.readerIndex();
        do {
            int packetLength = Packets.verifyPacket(packets, index, chunkId.fileId());
            if (!receivedPackets.addPacket(packets, index)) {
                throw createViolation("has a packet at offset %d, expected %d"
                        .formatted(
                                Packets.getStartOffset(packets, index),
                                receivedPackets.getProgress().getEndOffset()));
            }
            index += packetLength;
        } while (index < packets.writerIndex());

        Progress progress = receivedPackets.getProgress();
        if (progress.getEndOffset() - progress.getStartOffset() > create.getCapacityBytes()) {
            throw createViolation("exceeds capacity_bytes " + create.getCapacityBytes());
        }
        // Checked before this message is counted: the sender may take a repeated flush point for acknowledged.
        if (pendingBytes > (hasSpare() ? 2L : 1L) * Protocols.STREAM_WINDOW_BYTES) {
            throw createViolation("exceeds the window of " + Protocols.STREAM_WINDOW_BYTES + " bytes");
        }
        return progress;
    }

    private void acquireResources(OpenReplica target, int byteCount) throws LeaseFsException {
        if (!target.getVolume().chargeBytes(byteCount)) {
            throw LeaseFsException.create(
                    ErrorCode.NO_SPACE, "disk %s is full", target.getVolume().getName());
        }
        if (isHead()) {
            service.bufferLimiter.acquireForWriter(byteCount, session);
        } else if (!service.bufferLimiter.tryAcquireForServer(byteCount)) {
            throw LeaseFsException.create(
                    ErrorCode.UNAVAILABLE,
                    "the write buffers of chunk server %s are full",
                    service.localEndpoint.getAddress());
        }
    }

    private void attachReplica(OpenReplica newReplica) {
        replica = newReplica;
        if (isHead()) {
            newReplica.setCommitted(Progress.getDefaultInstance());
        }
        if (isClosed) {
            detachReplica(newReplica);
        } else {
            acknowledgeCreation();
        }
    }

    /** The pending packets stay in memory until the store has written them. */
    private void detachReplica(OpenReplica oldReplica) {
        oldReplica.detachStream();
        service.watches.notifyWatches(chunkId);
        DiskTasks.handleCompletion(
                service.loop,
                oldReplica.getStored().stopAppends(),
                () -> service.bufferLimiter.releaseBytes(pendingBytes));
    }

    private void acknowledgeCreation() {
        if (replica != null && isDownstreamCreated) {
            session.sendResponse(streamId, PipelineResponse.newBuilder().setCreated(Empty.getDefaultInstance()));
        }
    }

    private void acknowledgePackets() {
        if (isClosed || replica == null) {
            return;
        }
        Progress acknowledged = null;
        long releasedBytes = 0;
        while (!pendingAppends.isEmpty() && isCommitted(pendingAppends.getFirst())) {
            PendingAppend append = pendingAppends.removeFirst();
            acknowledged = append.progress();
            laggingAppends.add(append);
            if (isHead() && acknowledged.getFlushPoint() > committedFlushPoint) {
                committedFlushPoint = acknowledged.getFlushPoint();
                service.recordFlush(
                        create.getFileId(), committedFlushPoint, service.loop.getNanoTime() - append.arrivalNanoTime());
            }
        }
        while (!laggingAppends.isEmpty()
                && PacketSequence.includesProgress(
                        localProgress, laggingAppends.getFirst().progress())) {
            releasedBytes += laggingAppends.removeFirst().byteCount();
        }
        pendingBytes -= releasedBytes;
        service.statistics.writtenBytes += releasedBytes;
        if (acknowledged != null) {
            session.sendResponse(streamId, PipelineResponse.newBuilder().setAcknowledged(acknowledged));
            if (isHead()) {
                replica.setCommitted(acknowledged);
                service.watches.notifyWatches(chunkId);
            }
        }
        service.bufferLimiter.releaseBytes(releasedBytes);
    }

    private boolean isCommitted(PendingAppend append) {
        int missingCount = PacketSequence.includesProgress(localProgress, append.progress()) ? 0 : 1;
        for (Downstream downstream : downstreams) {
            missingCount += PacketSequence.includesProgress(downstream.progress, append.progress()) ? 0 : 1;
        }
        return missingCount <= (hasSpare() && isHead() ? 1 : 0);
    }

    private boolean hasSpare() {
        return create.getMembersCount() == Protocols.SPARE_PIPELINE_SIZE;
    }

    /** The stream to one later member. A head with a spare goes on without the first member that fails. */
    private final class Downstream implements WriteStream.Listener {
        final WriteStream stream;
        Progress progress = Progress.getDefaultInstance();
        boolean isCreated;
        boolean isDropped;

        Downstream(int memberIndex) {
            ServerEndpoint member = create.getMembers(memberIndex);
            service.network.addFallbackAddress(member.getAddress(), service.grants.findAuthenticIpAddress(member));
            stream = service.downstreamPool.openWriteStream(
                    service.grants.createForwardedRequest(create, memberIndex), this);
        }

        void forwardPackets(ByteBuf packets, boolean mayDefer) {
            if (!isDropped) {
                stream.appendPackets(packets.retainedDuplicate(), mayDefer);
            }
        }

        @Override
        public void onCreated() {
            isCreated = true;
            isDownstreamCreated = downstreams.stream().allMatch(downstream -> downstream.isCreated);
            acknowledgeCreation();
        }

        @Override
        public void onAcknowledged(Progress newProgress) {
            progress = newProgress;
            acknowledgePackets();
        }

        @Override
        public void onMemberStatus(MemberStatus status) {
            ReplicaWriteStream.this.onMemberStatus(status);
        }

        @Override
        public void onMemberDelay(MemberStatus status) {
            onMemberStatus(status);
        }

        @Override
        public void onFailure(Failure failure) {
            boolean isSpared = hasSpare()
                    && isDownstreamCreated
                    && receivedPackets.getProgress().getEndOffset() > 0
                    && failure.getCode() != ErrorCode.LEASE_LOST
                    && downstreams.stream().noneMatch(downstream -> downstream.isDropped);
            isDropped = true;
            if (!isSpared) {
                failStream(failure);
            }
        }
    }

    private boolean isHead() {
        return create.getMemberIndex() == 0;
    }

    private void failLocally(IOException error) {
        failStream(StoreFailures.createFailure(error).toBuilder()
                .setSuspectStorageId(service.localEndpoint.getStorageId())
                .build());
    }

    private void failStream(Failure failure) {
        if (!isClosed) {
            service.statistics.failedStreamCount++;
            session.sendResponse(streamId, PipelineResponse.newBuilder().setFailure(failure));
            close();
        }
    }

    private LeaseFsException createViolation(String problem) {
        return LeaseFsException.create(ErrorCode.INVALID_ARGUMENT, "write stream of chunk %s %s", chunkId, problem);
    }
}
