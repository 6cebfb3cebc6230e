package io.leasefs.chunkserver.transfer;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.AppendListener;
import io.leasefs.chunkserver.store.PacketSequence;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.StoreFailures;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.volume.Volume;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.PacketHeader;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.CopyResult;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One copy: it appends the packets of its sources to a temporary replica, and then installs that replica. */
final class CopyJob implements AppendListener {
    /** The most bytes that are requested and not yet written. */
    private static final int WINDOW_BYTES = 8 << 20;

    final CopyReplica command;
    final CompletableFuture<CopyResult> result = new CompletableFuture<>();

    private final ReplicaCopier copier;
    private final ChunkId chunkId;
    private final PacketSequence copiedPackets = new PacketSequence();
    private @Nullable Volume volume;
    private @Nullable UnsealedReplica copy;
    private final Progress extent;
    private long nextOffset;
    private @Nullable CopySourceReader reader;
    private boolean isCreating;
    private boolean isInstalling;

    CopyJob(ReplicaCopier copier, CopyReplica command) {
        this.copier = copier;
        this.command = command;
        this.chunkId = new ChunkId(command.getFileId(), command.getChunkIndex());
        this.extent = command.getExtent();
    }

    void startCopy() {
        long extentBytes = extent.getEndOffset() - extent.getStartOffset();
        if (extent.getStartOffset() < 0
                || extent.getEndOffset() < extent.getStartOffset()
                || (extentBytes == 0 ? !isFencedCopy() : command.getSourcesCount() == 0)) {
            failCopy(LeaseFsException.createFailure(
                    ErrorCode.INVALID_ARGUMENT, "copy of chunk %s has an invalid extent or no source", chunkId));
            return;
        }

        nextOffset = extent.getStartOffset();
        try {
            volume = copier.volumes.selectVolume(extent.getEndOffset() - extent.getStartOffset());
        } catch (LeaseFsException e) {
            failCopy(e.getFailure());
            return;
        }
        reader = new CopySourceReader(copier, command, volume, this::continueCopy, this::failCopy);
        continueCopy();
    }

    /** The replica's header needs the epoch of its packets, so the first of them precedes the creation. */
    private void createReplica(long packetEpoch) {
        var header = new ReplicaHeader(chunkId, command.getVersion(), packetEpoch, 0, command.getPipelineId(), false);
        isCreating = true;
        DiskTasks.handleResult(
                copier.loop,
                getVolume().getStore().createCopy(header),
                replica -> {
                    copy = replica;
                    isCreating = false;
                    if (result.isDone()) {
                        deleteCopy(replica);
                    } else {
                        continueCopy();
                    }
                },
                this::onAppendFailure);
    }

    /** Returns the bytes that are requested and not yet written, or 0 unless the copy goes to {@code targetVolume}. */
    long getBufferedBytes(Volume targetVolume) {
        return reader == null || !targetVolume.equals(volume)
                ? 0
                : Math.max(0, reader.getRequestedEndOffset() - getWrittenOffset());
    }

    void cancelCopy() {
        if (!isInstalling) {
            failCopy(LeaseFsException.createFailure(ErrorCode.UNAVAILABLE, "copy of chunk %s was cancelled", chunkId));
        }
    }

    void failCopy(Failure failure) {
        if (reader != null) {
            reader.close();
        }
        if (result.complete(createResult().setFailure(failure).build()) && copy != null) {
            deleteCopy(copy);
        }
    }

    private void addPackets(ByteBuf buffer) {
        int startIndex = buffer.readerIndex();
        while (Packets.getEndOffset(buffer, startIndex) <= nextOffset) {
            startIndex += Packets.getPacketLength(buffer, startIndex);
        }
        if (copy == null) {
            createReplica(Packets.getEpoch(buffer, startIndex));
            return;
        }
        long packetEpoch = copy.getPacketEpoch();
        int endIndex = startIndex;
        while (endIndex < buffer.writerIndex()
                && Packets.getEpoch(buffer, endIndex) == packetEpoch
                && (nextOffset < extent.getEndOffset()
                        || (!isFencedCopy() && Packets.getPayloadLength(buffer, endIndex) == 0))
                && copiedPackets.addPacket(buffer, endIndex)) {
            nextOffset = Packets.getEndOffset(buffer, endIndex);
            endIndex += Packets.getPacketLength(buffer, endIndex);
        }
        if (endIndex == startIndex) {
            getReader()
                    .rejectPackets(
                            nextOffset,
                            LeaseFsException.createFailure(
                                    ErrorCode.CHECKSUM_MISMATCH,
                                    "no packet of chunk %s and epoch %d starts at offset %d",
                                    chunkId,
                                    packetEpoch,
                                    nextOffset));
            return;
        }
        getReader().acceptPackets();
        appendPackets(buffer.retainedSlice(startIndex, endIndex - startIndex));
    }

    @Override
    public void onDurable(Progress durable) {
        continueCopy();
    }

    @Override
    public void onAppendFailure(IOException cause) {
        getVolume().reportError(cause);
        failCopy(StoreFailures.createFailure(cause));
    }

    private void continueCopy() {
        while (!result.isDone() && !isCreating && !isInstalling) {
            boolean lacksFlushPacket = isFencedCopy()
                    && nextOffset == extent.getFlushPoint()
                    && copiedPackets.getProgress().getFlushPoint() < nextOffset;
            if (!lacksFlushPacket && nextOffset < extent.getEndOffset()) {
                getReader().readAhead(getWrittenOffset() + WINDOW_BYTES);
                ByteBuf packets = getReader().findPackets(nextOffset);
                if (packets == null) {
                    return;
                }
                addPackets(packets);
            } else if (copy == null) {
                createReplica(command.getPacketEpoch());
            } else if (lacksFlushPacket) {
                appendFlushPacket();
            } else if (PacketSequence.includesProgress(getWrittenProgress(), copiedPackets.getProgress())) {
                installCopy();
            } else {
                return;
            }
        }
    }

    private void installCopy() {
        isInstalling = true;
        getReader().close();
        DiskTasks.handleResult(
                copier.loop,
                copier.replicaManager.installCopy(getCopy(), extent),
                _ -> result.complete(createResult().build()),
                this::onAppendFailure);
    }

    /** A read may omit empty packets at the ends of its range, and a later recovery needs the last flush point. */
    private void appendFlushPacket() {
        long packetEpoch = getCopy().getPacketEpoch();
        int headerLength = Packets.getHeaderLength(packetEpoch);
        ByteBuf packet = copier.allocator.buffer(headerLength).writerIndex(headerLength);
        Packets.setHeader(packet, 0, new PacketHeader(command.getFileId(), packetEpoch, nextOffset, 0, true));
        copiedPackets.addPacket(packet, 0);
        appendPackets(packet);
    }

    private void appendPackets(ByteBuf packets) {
        if (getVolume().chargeBytes(packets.readableBytes())) {
            getCopy().appendPackets(packets, this);
        } else {
            packets.release();
            failCopy(LeaseFsException.createFailure(
                    ErrorCode.NO_SPACE, "disk %s is full", getVolume().getName()));
        }
    }

    private void deleteCopy(UnsealedReplica replica) {
        DiskTasks.handleCompletion(copier.loop, getVolume().deleteReplica(replica), () -> {});
    }

    private boolean isFencedCopy() {
        return command.getPipelineId() != PipelineIds.SEALED_COPY;
    }

    private long getWrittenOffset() {
        return Math.max(extent.getStartOffset(), getWrittenProgress().getEndOffset());
    }

    private Progress getWrittenProgress() {
        return copy == null ? Progress.getDefaultInstance() : copy.getDurable();
    }

    private CopySourceReader getReader() {
        return Objects.requireNonNull(reader);
    }

    private UnsealedReplica getCopy() {
        return Objects.requireNonNull(copy);
    }

    private Volume getVolume() {
        return Objects.requireNonNull(volume);
    }

    private CopyResult.Builder createResult() {
        return CopyResult.newBuilder().setCopyId(command.getCopyId());
    }
}
