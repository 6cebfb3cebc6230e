package io.leasefs.client.write;

import io.leasefs.protocol.pipeline.PipelinePool;
import io.leasefs.protocol.pipeline.WriteStream;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MemberStatus;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** One attempt to create a chunk and, once that is logged, the open chunk. Confined to the writer's loop. */
final class WriterChunk implements WriteStream.Listener {
    interface Listener {
        void onCreated(WriterChunk chunk);

        void onAcknowledged(WriterChunk chunk);

        void onMemberStatus(WriterChunk chunk);

        void onBroken(WriterChunk chunk, Failure failure);
    }

    private final CreateReplica replica;
    private final WriteStream stream;
    private final PipelineProbe probe;
    private final boolean isInOneDomain;
    private Listener listener;
    private Progress lastAcknowledgement = Progress.getDefaultInstance();
    private boolean isRetired;
    private boolean isWritten;
    private long startOffset;
    private long acknowledgedOffset;
    private long sentOffset;
    private long sentFlushPoint;

    WriterChunk(PipelinePool pool, CreateReplica replica, boolean isInOneDomain, Listener listener) {
        this.isInOneDomain = isInOneDomain;
        this.replica = replica;
        this.listener = listener;
        this.stream = pool.openWriteStream(replica, this);
        this.probe = new PipelineProbe(stream, replica.getMembersList());
    }

    void setListener(Listener listener) {
        this.listener = listener;
    }

    int getIndex() {
        return replica.getChunkIndex();
    }

    long getPipelineId() {
        return replica.getPipelineId();
    }

    List<ServerEndpoint> getMembers() {
        return replica.getMembersList();
    }

    boolean isInOneDomain() {
        return isInOneDomain;
    }

    boolean hasMember(long storageId) {
        for (int index = 0; index < replica.getMembersCount(); index++) {
            if (replica.getMembers(index).getStorageId() == storageId) {
                return true;
            }
        }
        return false;
    }

    String describeChunk() {
        return "chunk %d on %s"
                .formatted(
                        getIndex(),
                        getMembers().stream().map(ServerEndpoint::getAddress).toList());
    }

    /** Starts the extent at the stream's first unacknowledged packet. */
    void activate(long offset) {
        isWritten = true;
        startExtent(offset);
    }

    /** Until the chunk is also activated, its extent stays empty whatever is sent to it. */
    void startExtent(long offset) {
        startOffset = offset;
        acknowledgedOffset = offset;
        sentOffset = Math.max(sentOffset, offset);
    }

    long getSentOffset() {
        return sentOffset;
    }

    Progress getLastAcknowledgement() {
        return lastAcknowledgement;
    }

    /** Returns the highest file offset that fits. */
    long getLimitOffset() {
        return startOffset + replica.getCapacityBytes();
    }

    void sendPackets(ByteBuf packets, long endOffset, long flushPoint) {
        sentOffset = endOffset;
        sentFlushPoint = Math.max(sentFlushPoint, flushPoint);
        stream.appendPackets(packets);
    }

    /** Ends the stream. Later acknowledgements are ignored, so the extent is final. */
    void retire() {
        isRetired = true;
        stream.close();
    }

    PipelineProbe getProbe() {
        return probe;
    }

    boolean isRetired() {
        return isRetired;
    }

    boolean isWritten() {
        return isWritten;
    }

    /**
     * Returns whether everything ever sent to this chunk is acknowledged, here or in a later chunk. An earlier seal
     * could cut off a flush point that was committed here, and seen by a reader, although its acknowledgement was lost.
     */
    boolean isSealable(SendWindow window) {
        return isRetired && window.getAcknowledgedOffset() >= sentOffset && window.getFlushedLength() >= sentFlushPoint;
    }

    void recordAcknowledgement(long offset) {
        acknowledgedOffset = offset;
    }

    ChunkSeal createSeal() {
        ChunkSeal.Builder seal = ChunkSeal.newBuilder().setChunkIndex(getIndex());
        if (isWritten) {
            seal.setStartOffset(startOffset).setEndOffset(acknowledgedOffset);
        }
        return seal.build();
    }

    @Override
    public void onCreated() {
        listener.onCreated(this);
    }

    @Override
    public void onAcknowledged(Progress progress) {
        lastAcknowledgement = progress;
        listener.onAcknowledged(this);
    }

    @Override
    public void onMemberStatus(MemberStatus status) {
        probe.recordStatus(status);
        listener.onMemberStatus(this);
    }

    @Override
    public void onFailure(Failure failure) {
        retire();
        listener.onBroken(this, failure);
    }
}
