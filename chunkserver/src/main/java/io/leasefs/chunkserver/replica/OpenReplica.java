package io.leasefs.chunkserver.replica;

import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.volume.Volume;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.OpenChunk;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaView;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An unsealed or stale replica, with what only this process knows about it. Confined to the server's loop. */
public final class OpenReplica {
    private final UnsealedReplica stored;
    private final Volume volume;
    private final boolean isCreatedByThisProcess;
    private @Nullable Consumer<Failure> streamTerminator;
    private @Nullable Progress committed;
    private List<OpenChunk> laterChunks = List.of();
    private boolean hasPackets;

    /** Whether a fence has arrived, also if its version is not durable. */
    boolean isFenced;

    /** Whether the chunk is sealed and this replica is not current. A restart forgets it. */
    boolean isStale;

    /** Whether the packets were read back after the last append, and no read has failed since. */
    boolean isVerified;

    /** Whether the last fence could neither read every packet nor write to the disk. */
    boolean mayBeOffline;

    OpenReplica(UnsealedReplica stored, Volume volume, boolean isCreatedByThisProcess) {
        this.stored = stored;
        this.volume = volume;
        this.isCreatedByThisProcess = isCreatedByThisProcess;
        this.hasPackets = !stored.getDurable().equals(Progress.getDefaultInstance());
        this.isFenced = stored.getHeader().isFenced();
        this.isVerified = !isCreatedByThisProcess && !stored.hasRestoredIndex();
    }

    /** Any thread may call it. */
    public UnsealedReplica getStored() {
        return stored;
    }

    public Volume getVolume() {
        return volume;
    }

    /** Records that the write stream has accepted a packet, which need not be durable yet. */
    public void recordPacket() {
        hasPackets = true;
    }

    /** Records, on the head only, what is durable on every member. */
    public void setCommitted(Progress progress) {
        committed = progress;
    }

    /** Records the chunks in which the writer may continue. */
    public void setLaterChunks(List<OpenChunk> chunks) {
        laterChunks = chunks;
    }

    /** Records that the write stream has ended. */
    public void detachStream() {
        streamTerminator = null;
    }

    void attachStream(Consumer<Failure> terminator) {
        streamTerminator = terminator;
    }

    /** Ends the write stream, if it is open. Afterwards the replica accepts no packet and acknowledges none. */
    void terminateStream(Failure failure) {
        if (streamTerminator != null) {
            streamTerminator.accept(failure);
        }
    }

    boolean hasPackets() {
        return hasPackets;
    }

    boolean hasPipelineId(long pipelineId) {
        return stored.getHeader().pipelineId() == pipelineId;
    }

    /** A continuous replica holds every packet that it has ever acknowledged. */
    boolean isContinuous() {
        return isCreatedByThisProcess && !stored.isFailed() && stored.getDamage() == null;
    }

    boolean hasReadError() {
        return ReadErrorRetries.hasReadError(stored);
    }

    /** Returns null unless this is a continuous head. */
    @Nullable
    Progress findCommitted() {
        return isContinuous() ? committed : null;
    }

    ReplicaView describeView() {
        ReplicaView.Builder view = ReplicaView.newBuilder()
                .setState(isContinuous() ? ReplicaView.State.CONTINUOUS : ReplicaView.State.RESTARTED)
                .setDurable(stored.getDurable())
                .setIsReceiving(streamTerminator != null);
        if (committed != null && isContinuous()) {
            view.setCommitted(committed).addAllLaterChunks(laterChunks);
        }
        return view.build();
    }
}
