package io.leasefs.client.write;

import io.leasefs.client.write.SuspectServers.Cause;
import io.leasefs.protocol.pipeline.WriteStream;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MemberStatus;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.netty.buffer.ByteBuf;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to create a chunk and, once that is logged, the open chunk. It records its pipeline's responses, and the
 * suspects that they show. Positions are those of {@link SendWindow}. Confined to the writer's loop.
 */
final class WriterChunk implements WriteStream.Listener {
    interface Listener {
        /** Follows every response. */
        void advanceStream();

        void onBroken(WriterChunk chunk, Failure failure);
    }

    private final CreateReplica replica;
    private final List<Long> memberIds;
    private final boolean isInOneDomain;
    private final SuspectServers suspects;
    private final Listener listener;
    private final WriteStream stream;
    private final ChunkSeal.Builder seal = ChunkSeal.newBuilder();
    private @Nullable PipelineProbe probe;
    private Progress lastAcknowledgement = Progress.getDefaultInstance();
    private boolean isCreated;
    private boolean isRetired;
    private boolean hasDeferredPackets;
    private long limitOffset;
    private long sentPosition;

    WriterChunk(WriterGroup group, CreateReplica replica, boolean isInOneDomain, Listener listener) {
        this.replica = replica;
        this.memberIds = listStorageIds(replica.getMembersList());
        this.isInOneDomain = isInOneDomain;
        this.suspects = group.getSuspects();
        this.listener = listener;
        this.stream = group.getLoop().getPipelinePool().openWriteStream(replica, this);
    }

    static List<Long> listStorageIds(List<ServerEndpoint> members) {
        return members.stream().map(ServerEndpoint::getStorageId).toList();
    }

    int getIndex() {
        return replica.getChunkIndex();
    }

    long getPipelineId() {
        return replica.getPipelineId();
    }

    List<Long> getMemberIds() {
        return memberIds;
    }

    boolean hasAnyMember(Collection<Long> storageIds) {
        return !storageIds.isEmpty() && !Collections.disjoint(storageIds, memberIds);
    }

    boolean isInOneDomain() {
        return isInOneDomain;
    }

    boolean isCreated() {
        return isCreated;
    }

    String describeChunk() {
        return "chunk %d on %s"
                .formatted(
                        getIndex(),
                        replica.getMembersList().stream()
                                .map(ServerEndpoint::getAddress)
                                .toList());
    }

    /** Ends the reserved state. The first packet will be the one at {@code position}, which has file offset {@code offset}. */
    void startReceiving(long position, long offset) {
        sentPosition = position;
        limitOffset = offset + replica.getCapacityBytes();
    }

    boolean isReserved() {
        return !isRetired && limitOffset == 0;
    }

    /** Returns the highest file offset that fits. */
    long getLimitOffset() {
        return limitOffset;
    }

    /**
     * Ends the chunk at {@code flushPoint} if another flush of {@code flushBytes} would not fit. A flush across two chunks
     * waits for their syncs one after the other. It gives up at most a quarter of the chunk.
     */
    void avoidSplitFlush(long flushPoint, long flushBytes) {
        if (flushPoint + flushBytes > limitOffset && flushBytes <= replica.getCapacityBytes() / 4) {
            limitOffset = Math.min(limitOffset, flushPoint);
        }
    }

    long getSentPosition() {
        return sentPosition;
    }

    void sendPackets(ByteBuf packets, boolean mayDefer) {
        sentPosition += packets.readableBytes();
        hasDeferredPackets = mayDefer;
        stream.appendPackets(packets, mayDefer);
    }

    /** Makes the members store the packets that they were allowed to defer. */
    void releaseDeferredPackets() {
        hasDeferredPackets = hasDeferredPackets && !stream.sendProbe();
    }

    Progress getLastAcknowledgement() {
        return lastAcknowledgement;
    }

    /** Adds the bytes that this chunk was the first to commit to its extent. They follow any earlier ones. */
    void extendExtent(long startOffset, long endOffset) {
        seal.setStartOffset(hasExtent() ? seal.getStartOffset() : startOffset).setEndOffset(endOffset);
    }

    boolean hasExtent() {
        return seal.getStartOffset() < seal.getEndOffset();
    }

    /** Ends the stream. Later acknowledgements are ignored, so the extent is final. */
    void retire() {
        isRetired = true;
        stream.close();
    }

    boolean isRetired() {
        return isRetired;
    }

    /**
     * Returns whether everything ever sent to this chunk is acknowledged, here or in another chunk. An earlier seal
     * could cut off a flush point that was committed here, and seen by a reader, without the writer's knowledge.
     */
    boolean isSealable(SendWindow window) {
        return isRetired && window.getAcknowledgedPosition() >= sentPosition;
    }

    ChunkSeal createSeal() {
        return seal.setChunkIndex(getIndex()).build();
    }

    /** Sends a probe, unless one was sent at {@code minSendNanos} or later, and returns the latest. */
    PipelineProbe probePipeline(long minSendNanos, long nowNanos) {
        if (probe == null || probe.getSendNanos() < minSendNanos) {
            probe = new PipelineProbe(memberIds.size(), nowNanos);
            stream.sendProbe();
        }
        return probe;
    }

    /** Suspects the member that has not answered a probe which was sent from {@code minSendNanos} to {@code maxSendNanos}. */
    void suspectSilentMember(long minSendNanos, long maxSendNanos) {
        if (probe != null
                && !probe.isAnswered()
                && probe.getSendNanos() >= minSendNanos
                && probe.getSendNanos() <= maxSendNanos) {
            suspects.addSuspect(memberIds.get(probe.getSilentMemberIndex()), Cause.CONNECTION);
        }
    }

    void clearSuspects(Cause refutedCause) {
        memberIds.forEach(storageId -> suspects.clearSuspect(storageId, refutedCause));
    }

    @Override
    public void onCreated() {
        isCreated = true;
        clearSuspects(Cause.CONNECTION);
        listener.advanceStream();
    }

    @Override
    public void onAcknowledged(Progress progress) {
        lastAcknowledgement = progress;
        listener.advanceStream();
    }

    @Override
    public void onMemberStatus(MemberStatus status) {
        if (probe != null && isMember(status)) {
            probe.recordStatus(status);
            suspects.clearSuspect(memberIds.get(status.getMemberIndex()), Cause.CONNECTION);
            listener.advanceStream();
        }
    }

    @Override
    public void onMemberDelay(MemberStatus status) {
        if (isMember(status)) {
            long storageId = memberIds.get(status.getMemberIndex());
            if (status.getDelayNanos() == 0) {
                suspects.clearSuspect(storageId, Cause.DISK);
            } else {
                suspects.addSuspect(storageId, Cause.DISK);
            }
            listener.advanceStream();
        }
    }

    @Override
    public void onFailure(Failure failure) {
        retire();
        if (failure.getCode() != ErrorCode.LEASE_LOST && failure.getSuspectStorageId() != 0) {
            suspects.addSuspect(failure.getSuspectStorageId(), Cause.CONNECTION);
        }
        listener.onBroken(this, failure);
    }

    private boolean isMember(MemberStatus status) {
        return Integer.compareUnsigned(status.getMemberIndex(), memberIds.size()) < 0;
    }
}
