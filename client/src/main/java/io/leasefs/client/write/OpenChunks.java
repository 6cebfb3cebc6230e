package io.leasefs.client.write;

import io.leasefs.client.runtime.SuspectList;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A writer's logged, unsealed chunks in index order: retired ones, at most one active, and reserved ones. One reserve
 * may become the successor, which receives the packets after a full active chunk. It is activated once that chunk has
 * acknowledged everything, and is otherwise sealed empty.
 */
final class OpenChunks {
    private final SuspectList suspects;
    private final List<WriterChunk> chunks = new ArrayList<>(4);
    private @Nullable WriterChunk activeChunk;
    private @Nullable WriterChunk successor;
    private boolean hasProbed;

    OpenChunks(SuspectList suspects) {
        this.suspects = suspects;
    }

    void addChunk(WriterChunk chunk) {
        chunks.add(chunk);
    }

    int getChunkCount() {
        return chunks.size();
    }

    @Nullable
    WriterChunk getActiveChunk() {
        return activeChunk;
    }

    /** Returns the successor, which is retired if its pipeline has broken. */
    @Nullable
    WriterChunk getSuccessor() {
        return successor;
    }

    /** Makes the best reserve the successor, if there is one. */
    void startSuccessor(long startOffset) {
        successor = findBestReserve();
        if (successor != null) {
            successor.startExtent(startOffset);
        }
    }

    /** Returns the active chunk and the reserved ones. */
    List<WriterChunk> getUsableChunks() {
        return chunks.stream().filter(chunk -> !chunk.isRetired()).toList();
    }

    /** A server's failure calls this for thousands of writers in one task, before it is compiled, so it uses no stream. */
    boolean hasServerInAllUsableChunks() {
        for (WriterChunk chunk : chunks) {
            if (!chunk.isRetired()) {
                for (ServerEndpoint member : chunk.getMembers()) {
                    if (isInAllUsableChunks(member.getStorageId())) {
                        return true;
                    }
                }
                break;
            }
        }
        return false;
    }

    private boolean isInAllUsableChunks(long storageId) {
        for (WriterChunk chunk : chunks) {
            if (!chunk.isRetired() && !chunk.hasMember(storageId)) {
                return false;
            }
        }
        return true;
    }

    int countReserves() {
        return countReservesAfter(-1);
    }

    /** Returns the number of reserved chunks with an index above {@code chunkIndex}. */
    int countReservesAfter(int chunkIndex) {
        int reserveCount = 0;
        for (WriterChunk chunk : chunks) {
            reserveCount += isReserved(chunk) && chunk.getIndex() > chunkIndex ? 1 : 0;
        }
        return reserveCount;
    }

    /** Returns the first reserved chunk among those whose servers are least suspected. */
    @Nullable
    WriterChunk findBestReserve() {
        WriterChunk bestChunk = null;
        long bestScore = Long.MAX_VALUE;
        for (WriterChunk chunk : chunks) {
            long score = isReserved(chunk) ? suspects.getScore(chunk.getMembers()) : Long.MAX_VALUE;
            if (score < bestScore) {
                bestChunk = chunk;
                bestScore = score;
            }
        }
        return bestChunk;
    }

    /** Makes the next {@link #probePipeline} discard all earlier answers, because a new wait begins. */
    void resetProbes() {
        hasProbed = false;
    }

    PipelineProbe probePipeline(WriterChunk chunk, long waitNanos, long silenceTimeoutNanos) {
        if (!hasProbed) {
            hasProbed = true;
            chunks.forEach(openChunk -> openChunk.getProbe().reset());
        }
        chunk.getProbe().sendProbeIfDue(waitNanos, silenceTimeoutNanos);
        return chunk.getProbe();
    }

    /** Makes {@code reserve} the active chunk. Chunks are used in index order, so all earlier ones are retired. */
    void activateChunk(WriterChunk reserve, long startOffset) {
        chunks.subList(0, chunks.indexOf(reserve)).forEach(WriterChunk::retire);
        reserve.activate(startOffset);
        activeChunk = reserve;
        successor = null;
    }

    /** Retires the successor too, because the packets before its extent must be resent into a later chunk. */
    void retireActiveChunk() {
        if (successor != null) {
            successor.retire();
            successor = null;
        }
        if (activeChunk != null) {
            activeChunk.retire();
            activeChunk = null;
        }
    }

    void retireAllChunks() {
        chunks.forEach(WriterChunk::retire);
        activeChunk = null;
    }

    /** Returns the chunks that may be sealed now: written ones in index order only, unwritten ones in any order. */
    List<WriterChunk> findSealableChunks(SendWindow window) {
        var sealableChunks = new ArrayList<WriterChunk>();
        boolean isPrefixSealable = true;
        for (WriterChunk chunk : chunks) {
            if (chunk.isSealable(window) && (isPrefixSealable || !chunk.isWritten())) {
                sealableChunks.add(chunk);
            } else {
                isPrefixSealable = false;
            }
        }
        return sealableChunks;
    }

    void removeChunks(List<WriterChunk> sealedChunks) {
        chunks.removeAll(sealedChunks);
    }

    private boolean isReserved(WriterChunk chunk) {
        return !chunk.isRetired() && !chunk.isWritten() && !chunk.equals(successor);
    }
}
