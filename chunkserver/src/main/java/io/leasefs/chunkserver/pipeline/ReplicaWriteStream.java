package io.leasefs.chunkserver.pipeline;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.replica.OpenReplica;
import io.leasefs.chunkserver.store.AppendListener;
import io.leasefs.chunkserver.store.PacketSequence;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.StoreFailures;
import io.leasefs.chunkserver.volume.Volume;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.ReserveLimits;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.pipeline.WriteStream;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.LeaseId;
import io.leasefs.protocol.wire.MemberStatus;
import io.leasefs.protocol.wire.MemberTiming;
import io.leasefs.protocol.wire.OpenChunk;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.StreamPace;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's part of one pipeline. It verifies packets, forwards and stores them in parallel, and acknowledges them
 * once they are durable here and downstream.
 *
 * <p>Invariant: a closed stream acknowledges nothing, and does not advance the committed progress. A fence relies on it.
 */
final class ReplicaWriteStream implements SessionStream, AppendListener, WriteStream.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaWriteStream.class);

    /**
     * This limit exceeds a request with three members of the longest host names. It is needed because a stream retains
     * its request.
     */
    private static final int MAX_CREATE_BYTES = 1280;

    /** Exceeds the time for which a member may defer packets. */
    private static final long MAX_PROMPT_NANOS = Duration.ofSeconds(2).toNanos();

    private record PendingAppend(Progress progress, int byteCount, long arrivalNanoTime) {}

    private final PipelineService service;
    private final PipelineSession session;
    private final long streamId;
    private final CreateReplica create;
    private final ChunkId chunkId;
    private final PacketSequence receivedPackets = new PacketSequence();
    private final ArrayDeque<PendingAppend> pendingAppends = new ArrayDeque<>(2);
    private final FlushTimer flushTimer = new FlushTimer();

    /** Null if the sender is of release 0.3.0. */
    private final @Nullable ReceiveWindow window;

    private @Nullable OpenReplica replica;
    private @Nullable WriteStream downstream;
    private Progress localProgress = Progress.getDefaultInstance();
    private Progress downstreamProgress = Progress.getDefaultInstance();
    private long pendingBytes;
    private int receivedPacketCount;
    private long committedFlushPoint;
    private long activityPeriod = -1;
    private boolean isDownstreamCreated;
    private boolean isDelayPublished;
    private boolean isClosed;

    ReplicaWriteStream(
            PipelineService service,
            PipelineSession session,
            long streamId,
            CreateReplica create,
            boolean obeysWindow) {
        this.window = obeysWindow ? new ReceiveWindow(service.bufferLimiter) : null;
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
        if (create.getMemberIndex() + 1 < create.getMembersCount()) {
            ServerEndpoint next = create.getMembers(create.getMemberIndex() + 1);
            service.network.addFallbackAddress(next.getAddress(), service.grants.findAuthenticIpAddress(next));
            downstream = service.downstreamPool.openWriteStream(service.grants.createForwardedRequest(create), this);
        } else {
            isDownstreamCreated = true;
        }
        var header = new ReplicaHeader(
                chunkId, create.getVersion(), getPacketEpoch(), create.getAttempt(), create.getPipelineId(), false);
        long requiredBytes = create.getExpectedBytes() > 0 ? create.getExpectedBytes() : create.getCapacityBytes();
        DiskTasks.handleResult(
                service.loop,
                service.replicaManager.createReplica(header, requiredBytes, this::failStream),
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

    void failIfAmong(Set<Long> pipelineIds) {
        if (pipelineIds.contains(create.getPipelineId())) {
            failStream(LeaseFsException.create(
                            ErrorCode.UNAVAILABLE, "the leader has ended the pipeline of chunk %s", chunkId)
                    .getFailure());
        }
    }

    /** A writer avoids whole servers, so with three of them only a failure moves it to another disk. */
    void failIfStoredOn(Volume hungVolume) {
        if (replica != null && replica.getVolume().equals(hungVolume)) {
            failLocally(new IOException("disk " + hungVolume.getName() + " is hung"));
        }
    }

    void failIfReplicaHasFailed() {
        if (replica != null && replica.getStored().isFailed()) {
            failLocally(new IOException("the replica of chunk " + chunkId + " has failed"));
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
        if (downstream != null) {
            downstream.appendPackets(packets.retainedDuplicate(), mayDefer);
        }
        target.recordPacket();
        if (mayDefer) {
            target.getStored().deferPackets(packets.retainedDuplicate(), this);
            if (service.bufferLimiter.isMostlyUsed()) {
                target.getStored().endDeferral();
            }
        } else {
            target.getStored().appendPackets(packets.retainedDuplicate(), this);
        }
        if (window != null && window.isOutdated(isPrompt(), pendingBytes)) {
            session.sendResponse(streamId, window.announceWindow(PipelineResponse.newBuilder(), isPrompt()));
        }
        recordActivity(false);
    }

    /** A heartbeat shows that an idle writer runs, although it may not have found a new leader yet. */
    void recordActivityOfConnection() {
        if (session.hasReceivedInPeriod()) {
            recordActivity(true);
        }
    }

    private void recordActivity(boolean isIdle) {
        if (activityPeriod != service.activityPeriod && isHead()) {
            activityPeriod = service.activityPeriod;
            service.activeLeases.add(LeaseId.newBuilder()
                    .setFileId(create.getFileId())
                    .setEpoch(create.getVersion())
                    .setIsIdle(isIdle)
                    .build());
        }
    }

    void updatePace(StreamPace pace) {
        if (replica != null) {
            replica.getStored().getShare().updatePace(pace, service.loop.getNanoTime());
        }
        if (downstream != null) {
            downstream.setPace(pace);
        }
    }

    /** Passes {@code laterChunks} to the followers, who connect to their members. So the leader must have signed those. */
    void announceChunks(List<CreateReplica> laterChunks) {
        if (replica == null
                || laterChunks.size() > ReserveLimits.MAX_LATER_CHUNKS
                || !laterChunks.stream().allMatch(chunk -> service.grants.isOfSameLease(chunk, create))) {
            failLocally(createViolation("has later_chunks that are too early, too many, or without a valid grant"));
            return;
        }
        replica.setLaterChunks(laterChunks.stream().map(this::describeChunk).toList());
        service.watches.notifyWatches(chunkId);
    }

    private OpenChunk describeChunk(CreateReplica laterChunk) {
        OpenChunk.Builder chunk = OpenChunk.newBuilder()
                .setChunkIndex(laterChunk.getChunkIndex())
                .setPipelineId(laterChunk.getPipelineId())
                .setVersion(create.getVersion());
        for (ServerEndpoint member : laterChunk.getMembersList()) {
            chunk.addMembersBuilder().setStorageId(member.getStorageId()).setAddress(member.getAddress());
        }
        return chunk.build();
    }

    void endDeferral() {
        if (replica != null) {
            replica.getStored().endDeferral();
        }
        if (downstream != null) {
            downstream.endDeferral();
        }
    }

    void answerProbe() {
        if (replica != null) {
            replica.getStored().endDeferral();
        }
        MemberStatus.Builder status = describeStatus()
                .setIsQueued(replica != null
                        && replica.getStored().getShare().isQueued(service.loop.getNanoTime())
                        && !replica.getVolume().getMonitor().isHung());
        if (downstream != null) {
            status.setDownstreamSilenceNanos(downstream.getSilenceNanos());
            downstream.sendProbe();
        }
        status.setRecentSyncMicros(service.recentSyncs.getMeanMicros(service.loop.getNanoTime()));
        onMemberStatus(status.build());
    }

    @Override
    public void onMemberStatus(MemberStatus status) {
        session.sendResponse(streamId, PipelineResponse.newBuilder().setMemberStatus(status));
    }

    @Override
    public void onMemberDelay(MemberStatus status) {
        onMemberStatus(status);
    }

    @Override
    public void onDurable(Progress durable) {
        localProgress = durable;
        flushTimer.recordSync(service.loop.getNanoTime());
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
    public void onCreated() {
        isDownstreamCreated = true;
        acknowledgeCreation();
    }

    @Override
    public void onTimings(List<MemberTiming> timings) {
        flushTimer.recordDownstream(timings, service.loop.getNanoTime());
    }

    @Override
    public void onAcknowledged(Progress progress) {
        downstreamProgress = progress;
        acknowledgePackets();
    }

    @Override
    public void onFailure(Failure failure) {
        failStream(failure);
    }

    @Override
    public void close() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        service.writeStreams.remove(this);
        session.removeStream(streamId);
        if (window != null) {
            window.setThrottled(false);
        }
        if (downstream != null) {
            downstream.close();
        }
        if (replica != null) {
            detachReplica(replica);
        }
    }

    private void validateCreate() throws LeaseFsException {
        int memberIndex = create.getMemberIndex();
        if (create.getMembersCount() != Protocols.REPLICA_COUNT
                || create.getSerializedSize() > MAX_CREATE_BYTES
                || memberIndex < 0
                || memberIndex >= create.getMembersCount()
                || create.getPipelineId() == 0
                || create.getChunkIndex() < 0
                || (create.getPacketVersion() != 0 && create.getPacketVersion() != Packets.VERSION)
                || create.getCapacityBytes() <= 0
                || create.getCapacityBytes() > Packets.MAX_CHUNK_BYTES) {
            throw createViolation(
                    "has invalid members, member_index, pipeline_id, chunk_index, packet_version or capacity_bytes");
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
            if (Packets.getEpoch(packets, index) != getPacketEpoch()) {
                throw createViolation("has a packet of epoch %d, expected %d"
                        .formatted(Packets.getEpoch(packets, index), getPacketEpoch()));
            }
            // A writer of release 0.3.0, which sends version 1, does not know this limit.
            if (getPacketEpoch() != Packets.NO_EPOCH && ++receivedPacketCount > Packets.MAX_CHUNK_PACKET_COUNT) {
                throw createViolation("exceeds " + Packets.MAX_CHUNK_PACKET_COUNT + " packets");
            }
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
        if (pendingBytes > Protocols.STREAM_WINDOW_BYTES) {
            throw createViolation("exceeds the window of " + Protocols.STREAM_WINDOW_BYTES + " bytes");
        }
        return progress;
    }

    private void acquireResources(OpenReplica target, int byteCount) throws LeaseFsException {
        if (!target.getVolume().chargeBytes(byteCount)) {
            throw LeaseFsException.create(
                    ErrorCode.NO_SPACE, "disk %s is full", target.getVolume().getName());
        }
        if (isHead() && window == null) {
            service.bufferLimiter.acquireOrPause(byteCount, session);
        } else if (!service.bufferLimiter.tryAcquire(byteCount, isPrompt())) {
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
        service.bufferLimiter.releaseAfter(oldReplica.getStored().stopAppends(), pendingBytes);
    }

    private void acknowledgeCreation() {
        if (replica != null && isDownstreamCreated) {
            PipelineResponse.Builder response = PipelineResponse.newBuilder().setCreated(Empty.getDefaultInstance());
            session.sendResponse(streamId, window == null ? response : window.announceInitialWindow(response));
        }
    }

    private void acknowledgePackets() {
        if (isClosed || replica == null) {
            return;
        }
        Progress acknowledged = null;
        long releasedBytes = 0;
        long arrivalNanos = 0;
        while (!pendingAppends.isEmpty() && isDurableEverywhere(pendingAppends.getFirst())) {
            PendingAppend append = pendingAppends.removeFirst();
            acknowledged = append.progress();
            releasedBytes += append.byteCount();
            arrivalNanos = append.arrivalNanoTime();
            if (isHead() && acknowledged.getFlushPoint() > committedFlushPoint) {
                committedFlushPoint = acknowledged.getFlushPoint();
                service.recordFlush(
                        create.getFileId(),
                        create.getVersion(),
                        committedFlushPoint,
                        service.loop.getNanoTime() - append.arrivalNanoTime());
            }
        }
        if (acknowledged == null) {
            return;
        }
        pendingBytes -= releasedBytes;
        service.statistics.writtenBytes += releasedBytes;
        service.bufferLimiter.releaseBytes(releasedBytes);
        PipelineResponse.Builder response = PipelineResponse.newBuilder().setAcknowledged(acknowledged);
        if (window != null) {
            window.recordAcknowledgement(releasedBytes, pendingBytes);
            window.announceWindow(response, isPrompt());
        }
        if (acknowledged.getFlushPoint() == acknowledged.getEndOffset()) {
            flushTimer.addTimings(response, arrivalNanos, service);
        }
        session.sendResponse(streamId, response);
        if (isHead()) {
            replica.setCommitted(acknowledged);
            service.watches.notifyWatches(chunkId);
        }
    }

    /** See {@link WriteBufferLimiter}. */
    private boolean isPrompt() {
        return replica != null
                && replica.getStored().getShare().hasTokens(service.loop.getNanoTime())
                && (pendingAppends.isEmpty()
                        || service.loop.getNanoTime()
                                        - pendingAppends.getFirst().arrivalNanoTime()
                                < MAX_PROMPT_NANOS);
    }

    private boolean isDurableEverywhere(PendingAppend append) {
        return PacketSequence.includesProgress(localProgress, append.progress())
                && (downstream == null || PacketSequence.includesProgress(downstreamProgress, append.progress()));
    }

    private long getPacketEpoch() {
        return Packets.selectEpoch(create.getPacketVersion(), create.getVersion());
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
