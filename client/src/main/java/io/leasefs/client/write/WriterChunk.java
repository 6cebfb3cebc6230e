package io.leasefs.client.write;

import com.google.common.collect.Lists;
import io.leasefs.client.write.SuspectServers.Cause;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.pipeline.WriteStream;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MemberStatus;
import io.leasefs.protocol.wire.MemberTiming;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.StreamPace;
import io.netty.buffer.ByteBuf;
import java.util.BitSet;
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

        PaceMeter getPaceMeter();

        /** Delivers a logged chunk, which is retired if its pipeline broke meanwhile. */
        void onChunkLogged(WriterChunk chunk);

        /** Follows {@link #onChunkLogged} with the number of chunks in that edit, and the time that the leader took for it. */
        void onEditLogged(int chunkCount, long latencyNanos);

        void onAttemptFailed(LeaseFsException cause);

        void onProbeAnswered(PipelineProbe probe);

        void onBroken(WriterChunk chunk, Failure failure);
    }

    final CreateReplica replica;
    final List<Long> memberIds;
    final ChunkPlacement placement;
    final PipelineProbe probe = new PipelineProbe();
    final TransitWindow transit;
    private final SuspectServers suspects;
    private final Listener listener;
    private final WriteStream stream;
    private final BitSet queuedMembers = new BitSet(0);
    private final ChunkSeal.Builder seal = ChunkSeal.newBuilder();

    private Progress lastAcknowledgement = Progress.getDefaultInstance();
    private List<MemberTiming> memberTimings = List.of();
    private @Nullable String suspectAddress;
    private boolean isCreated;
    private boolean isRetired;
    private boolean hasDeferredPackets;
    private long limitOffset;
    private long maxLimitOffset;
    private long sentPosition;
    private long sentOffset;
    private long receiveStartNanos;
    private int packetCount;

    WriterChunk(WriterGroup group, CreateReplica replica, ChunkPlacement placement, Listener listener) {
        this.replica = replica;
        this.memberIds = placement.memberIds();
        this.placement = placement;
        this.transit = new TransitWindow(group.transitLimit, group.eventLoop);
        this.suspects = group.suspects;
        this.listener = listener;
        this.stream = group.loop.getPipelinePool().openWriteStream(replica, this);
    }

    int getIndex() {
        return replica.getChunkIndex();
    }

    boolean hasAnyMember(Collection<Long> storageIds) {
        return !storageIds.isEmpty() && !Collections.disjoint(storageIds, memberIds);
    }

    boolean isCreated() {
        return isCreated;
    }

    @Override
    public String toString() {
        return "chunk " + getIndex() + " on " + Lists.transform(replica.getMembersList(), ServerEndpoint::getAddress);
    }

    /** Ends the reserved state. The first packet will be the one at {@code position}, which has file offset {@code offset}. */
    void startReceiving(long position, long offset, long loopNanos) {
        receiveStartNanos = loopNanos;
        sentPosition = position;
        limitOffset = offset + replica.getExpectedBytes();
        maxLimitOffset = offset + replica.getCapacityBytes();
    }

    /** Makes room beyond the chunk size for the bytes up to {@code endOffset}, as far as the replicas accept them. */
    void raiseLimit(long endOffset) {
        limitOffset = Math.max(limitOffset, Math.min(endOffset, maxLimitOffset));
    }

    /** Tells this chunk's followers, through its head, where the writer may continue. */
    void announceChunks(List<CreateReplica> laterChunks) {
        stream.announceChunks(laterChunks);
    }

    long getReceiveStartNanos() {
        return receiveStartNanos;
    }

    boolean hasUncommittedPackets() {
        return lastAcknowledgement.getEndOffset() < sentOffset;
    }

    /** Returns the timings of the last acknowledgement, head first. */
    List<MemberTiming> getMemberTimings() {
        return memberTimings;
    }

    /** Returns the member that has failed, has not answered a probe, or has reported a slow disk. */
    @Nullable
    String getSuspectAddress() {
        return probe.isPending() ? replica.getMembers(probe.getAnswerCount()).getAddress() : suspectAddress;
    }

    /** Returns whether a member has last answered that the packets wait for their turn. */
    boolean isQueued() {
        return !queuedMembers.isEmpty();
    }

    boolean isFeed() {
        return listener.getPaceMeter().getPace().getKind() == StreamPace.Kind.FEED;
    }

    boolean isReserved() {
        return !isRetired && limitOffset == 0;
    }

    /** Returns the highest file offset that fits. */
    long getLimitOffset() {
        return limitOffset;
    }

    /**
     * Ends the chunk at {@code flushPoint} if another flush of {@code flushBytes} would not fit. A flush across two
     * chunks waits for their syncs one after the other. At most a quarter of the chunk stays unused.
     */
    void avoidSplitFlush(long flushPoint, long flushBytes) {
        if (flushPoint + flushBytes > limitOffset && flushBytes <= replica.getExpectedBytes() / 4) {
            limitOffset = Math.min(limitOffset, flushPoint);
        }
    }

    /** Counts a packet that is about to be sent. The last one that fits is left for an empty flush packet. */
    void countPacket(long endOffset) {
        sentOffset = endOffset;
        if (++packetCount == Packets.MAX_CHUNK_PACKET_COUNT - 1) {
            limitOffset = endOffset;
            maxLimitOffset = endOffset;
        }
    }

    long getSentOffset() {
        return sentOffset;
    }

    long getSentPosition() {
        return sentPosition;
    }

    void sendPackets(ByteBuf packets, boolean mayDefer) {
        sentPosition += packets.readableBytes();
        hasDeferredPackets = mayDefer;
        stream.setPace(listener.getPaceMeter().getPace());
        stream.appendPackets(packets, mayDefer);
    }

    /** Takes back the packets that the stream has not sent yet, if they were meant for a faster link. */
    void recallPacketsIfStalled() {
        if (transit.isStalled()) {
            sentPosition -= stream.countUnsentBytes();
            stream.dropUnsentPackets();
        }
    }

    /** Makes the members store the packets that they were allowed to defer. */
    void releaseDeferredPackets() {
        hasDeferredPackets = hasDeferredPackets && !sendProbe();
    }

    /** Asks the head to confirm the bytes in transit if their limit leaves no room for another packet. */
    void probeIfTransitIsFull() {
        if (sentPosition + TransitLimit.MAX_PACKET_BYTES > transit.getLimitPosition() && !transit.hasPendingProbe()) {
            hasDeferredPackets &= !sendProbe();
        }
    }

    private boolean sendProbe() {
        boolean isSent = stream.sendProbe();
        if (isSent) {
            transit.recordProbe(sentPosition - stream.countUnsentBytes());
        }
        return isSent;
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

    /** Sends a probe behind bytes that take {@code transferNanos}, unless one was sent at {@code minSendNanos} or later. */
    void probePipeline(long timeoutNanos, long minSendNanos, long transferNanos, long nowNanos) {
        if (probe.startProbe(minSendNanos, nowNanos, transferNanos, timeoutNanos)) {
            sendProbe();
        }
    }

    /** Suspects the member that has missed a probe's deadline, and returns that deadline if it is still ahead. */
    long suspectSilentMember(long nowNanos) {
        if (nowNanos < probe.getDeadlineNanos()) {
            return probe.getDeadlineNanos();
        }
        suspects.addSuspect(memberIds.get(probe.getAnswerCount()), Cause.CONNECTION);
        return Long.MAX_VALUE;
    }

    void clearSuspects(Cause refutedCause) {
        memberIds.forEach(storageId -> suspects.clearSuspect(storageId, refutedCause));
    }

    @Override
    public void onCreated() {
        isCreated = true;
        transit.recordCreation();
        probe.discardProbe();
        clearSuspects(Cause.CONNECTION);
        listener.advanceStream();
    }

    @Override
    public void onTimings(List<MemberTiming> timings) {
        memberTimings = timings;
    }

    @Override
    public void onAcknowledged(Progress progress) {
        lastAcknowledgement = progress;
        transit.recordAcknowledgement();
        probe.cancelDeadline();
        listener.advanceStream();
    }

    @Override
    public void onMemberStatus(MemberStatus status) {
        if (status.getMemberIndex() == 0) {
            transit.recordAnswer();
        }
        if (isMember(status)) {
            queuedMembers.set(status.getMemberIndex(), status.getIsQueued());
            if (probe.recordAnswer(status.getMemberIndex(), status.getRecentSyncMicros() * 1000L) && isCreated) {
                listener.onProbeAnswered(probe);
            }
            suspects.clearSuspect(memberIds.get(status.getMemberIndex()), Cause.CONNECTION);
            listener.advanceStream();
        }
    }

    @Override
    public void onMemberDelay(MemberStatus status) {
        if (isMember(status) && status.getDelayNanos() == 0) {
            suspects.clearSuspect(memberIds.get(status.getMemberIndex()), Cause.DISK);
        } else if (isMember(status)) {
            addSuspect(memberIds.get(status.getMemberIndex()), Cause.DISK);
        }
        listener.advanceStream();
    }

    @Override
    public void onFailure(Failure failure) {
        if (failure.getCode() != ErrorCode.TIMEOUT) {
            transit.recordFailure();
        }
        retire();
        if (failure.getCode() != ErrorCode.LEASE_LOST && failure.getSuspectStorageId() != 0) {
            addSuspect(failure.getSuspectStorageId(), Cause.CONNECTION);
        }
        listener.onBroken(this, failure);
    }

    private void addSuspect(long storageId, Cause cause) {
        suspects.addSuspect(storageId, cause);
        if (memberIds.contains(storageId)) {
            suspectAddress = replica.getMembers(memberIds.indexOf(storageId)).getAddress();
        }
    }

    private boolean isMember(MemberStatus status) {
        return Integer.compareUnsigned(status.getMemberIndex(), memberIds.size()) < 0;
    }
}
