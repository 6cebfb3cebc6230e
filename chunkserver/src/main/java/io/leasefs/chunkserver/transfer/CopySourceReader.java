package io.leasefs.chunkserver.transfer;

import io.leasefs.chunkserver.volume.Volume;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.read.ReadListener;
import io.leasefs.protocol.read.VerifiedPackets;
import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.CopySource;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReadRequest;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the extent of one copy ahead of its appends, and returns the packets in order. It stays with one source until that
 * fails, and fails when every source has failed at the same offset. All offsets are those of the copy.
 */
final class CopySourceReader {
    /** These bytes are requested together, so that a hard disk reads them with one seek. */
    private static final int BATCH_BYTES = 4 * Protocols.MAX_READ_BYTES;

    /** The intervals at which a batch tests for buffer space. An urgent one usually gets it first. */
    private static final Duration BUFFER_POLL_INTERVAL = Duration.ofMillis(20);

    private static final Duration URGENT_BUFFER_POLL_INTERVAL = Duration.ofMillis(2);

    private final ReplicaCopier copier;
    private final Volume volume;
    private final CopyReplica command;
    private final RateLimiter limiter;
    private final Runnable onResponse;
    private final Consumer<Failure> onExhaustion;
    private final Deque<RangeRead> reads = new ArrayDeque<>();
    private long requestedEndOffset;
    private int sourceIndex;
    private int failedSourceCount;
    private boolean isAwaitingLimiter;
    private boolean isClosed;

    /**
     * @param onResponse runs when {@link #findPackets} or {@link #readAhead} may make progress
     * @param onExhaustion gets the last source's failure
     */
    CopySourceReader(
            ReplicaCopier copier,
            CopyReplica command,
            Volume volume,
            Runnable onResponse,
            Consumer<Failure> onExhaustion) {
        this.copier = copier;
        this.command = command;
        this.volume = volume;
        this.limiter = copier.getRateLimiter(volume);
        this.onResponse = onResponse;
        this.onExhaustion = onExhaustion;
        requestedEndOffset = command.getExtent().getStartOffset();
    }

    /** Requests the next batch once the rate allows, if it ends at or before {@code limitOffset}. */
    void readAhead(long limitOffset) {
        long endOffset =
                requestedEndOffset + Math.min(BATCH_BYTES, command.getExtent().getEndOffset() - requestedEndOffset);
        if (isClosed || isAwaitingLimiter || endOffset == requestedEndOffset || endOffset > limitOffset) {
            return;
        }
        isAwaitingLimiter = true;
        int batchBytes = (int) (endOffset - requestedEndOffset);
        int lastReadBytes = Math.min(batchBytes, Protocols.MAX_READ_BYTES);
        if (batchBytes > lastReadBytes) {
            // The batch starts when its last read is due, so it never runs ahead of the rate.
            limiter.scheduleTransfer(batchBytes - lastReadBytes, command.getIsUrgent(), () -> {});
        }
        limiter.scheduleTransfer(lastReadBytes, command.getIsUrgent(), () -> requestBatch(endOffset));
    }

    long getRequestedEndOffset() {
        return requestedEndOffset;
    }

    private void requestBatch(long endOffset) {
        if (!isClosed && !copier.hasBufferSpace(volume)) {
            Duration interval = command.getIsUrgent() ? URGENT_BUFFER_POLL_INTERVAL : BUFFER_POLL_INTERVAL;
            copier.loop.schedule(interval.toNanos(), () -> requestBatch(endOffset));
            return;
        }
        isAwaitingLimiter = false;
        while (!isClosed && requestedEndOffset < endOffset) {
            long startOffset = requestedEndOffset;
            requestedEndOffset += Math.min(endOffset - startOffset, Protocols.MAX_READ_BYTES);
            reads.add(startRead(startOffset, requestedEndOffset));
        }
        onResponse.run();
    }

    /**
     * Returns packets that contain {@code offset}, or null until they have arrived. They are valid until the next call, whose
     * offset must be greater unless it follows {@link #rejectPackets}.
     */
    @Nullable
    ByteBuf findPackets(long offset) {
        while (!reads.isEmpty() && reads.element().endOffset <= offset) {
            reads.remove().discardResult();
        }
        RangeRead read = reads.peek();
        if (read == null) {
            return null;
        }
        Failure failure = read.failure;
        if (failure != null) {
            rejectPackets(offset, failure);
        } else if (read.packets != null) {
            if (offset < read.receivedEndOffset) {
                return read.packets;
            }
            // The response has covered only a prefix of its range.
            repeatFirstRead(offset);
        }
        return null;
    }

    /** Follows the use of the packets that {@link #findPackets} has returned. */
    void acceptPackets() {
        failedSourceCount = 0;
    }

    /** Reads from {@code offset} again, from the next source unless the failed read was sent to an earlier one. */
    void rejectPackets(long offset, Failure failure) {
        if (reads.element().sourceIndex == sourceIndex) {
            if (++failedSourceCount == command.getSourcesCount()) {
                onExhaustion.accept(failure.toBuilder()
                        .setSuspectStorageId(
                                command.getSources(sourceIndex).getEndpoint().getStorageId())
                        .build());
                return;
            }
            sourceIndex = (sourceIndex + 1) % command.getSourcesCount();
        }
        repeatFirstRead(offset);
    }

    void close() {
        isClosed = true;
        reads.forEach(RangeRead::discardResult);
        reads.clear();
    }

    private void repeatFirstRead(long offset) {
        RangeRead read = reads.remove();
        read.discardResult();
        reads.addFirst(startRead(offset, read.endOffset));
    }

    private RangeRead startRead(long startOffset, long endOffset) {
        CopySource source = command.getSources(sourceIndex);
        long sourceFileId = command.hasOrigin() ? command.getOrigin().getFileId() : command.getFileId();
        ReadRequest.Builder request = ReadRequest.newBuilder()
                .setFileId(sourceFileId)
                .setChunkIndex(source.hasChunkIndex() ? source.getChunkIndex() : command.getChunkIndex())
                .setPipelineId(command.getIsPrefix() ? PipelineIds.MATCH_BY_VERSION : command.getPipelineId())
                .setVersion(source.getVersion())
                .setGrant(copier.grants.signCopyGrant(sourceFileId))
                .setPurpose(command.getIsUrgent() ? ReadRequest.ReadPurpose.URGENT_COPY : ReadRequest.ReadPurpose.COPY)
                .setOffset(command.getOrigin().getOffset() + startOffset)
                .setLength((int) (endOffset - startOffset));
        var read = new RangeRead(endOffset, sourceIndex);
        copier.readPool.readPackets(source.getEndpoint().getAddress(), request, read);
        return read;
    }

    private final class RangeRead implements ReadListener {
        final long endOffset;
        final int sourceIndex;
        long receivedEndOffset;

        @Nullable
        ByteBuf packets;

        @Nullable
        Failure failure;

        private boolean isDiscarded;

        RangeRead(long endOffset, int sourceIndex) {
            this.endOffset = endOffset;
            this.sourceIndex = sourceIndex;
        }

        @Override
        public void onPackets(VerifiedPackets response) {
            if (!isDiscarded) {
                receivedEndOffset = response.endOffset() - command.getOrigin().getOffset();
                packets = command.hasOrigin()
                        ? PacketTranslator.translatePackets(copier.allocator, response.buffer(), command)
                        : response.buffer().retainedSlice();
                onResponse.run();
            }
        }

        @Override
        public void onFailure(Failure cause) {
            if (!isDiscarded) {
                failure = cause;
                onResponse.run();
            }
        }

        void discardResult() {
            isDiscarded = true;
            if (packets != null) {
                packets.release();
                packets = null;
            }
        }
    }
}
