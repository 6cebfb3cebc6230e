package io.leasefs.client.write;

import com.google.common.collect.Lists;
import io.leasefs.protocol.ReserveLimits;
import io.leasefs.protocol.wire.CreateReplica;
import java.util.ArrayList;
import java.util.List;

/** A writer's logged, unsealed chunks in index order: retired ones, those that receive packets, and reserved ones. */
final class OpenChunks {
    private final List<WriterChunk> chunks = new ArrayList<>(4);

    /** A chunk that spans two zones replaces all that do not, because repair spreads only sealed chunks. */
    void addChunk(WriterChunk chunk) {
        if (!chunk.placement.isInOneDomain() && !chunk.isRetired()) {
            chunks.stream().filter(other -> other.placement.isInOneDomain()).forEach(WriterChunk::retire);
        }
        chunks.add(chunk);
    }

    List<WriterChunk> getChunks() {
        return chunks;
    }

    long countUsableChunks() {
        return chunks.stream().filter(chunk -> !chunk.isRetired()).count();
    }

    List<WriterChunk> listReserves() {
        return chunks.stream().filter(WriterChunk::isReserved).toList();
    }

    /** Returns whether a standby is usable and no regular chunk is, as after the loss of a zone. */
    boolean hasOnlyStandbys() {
        return countUsableChunks() > 0
                && chunks.stream().allMatch(chunk -> chunk.isRetired() || chunk.placement.isStandby());
    }

    int countRegularReserves() {
        return (int) chunks.stream()
                .filter(chunk -> chunk.isReserved() && !chunk.placement.isStandby())
                .count();
    }

    /**
     * Returns the reserves in the order of preference: the first {@code regularCount} regular ones, the standbys, and the rest.
     *
     * @param followsFault whether a zone may be failing. A regular reserve may then be about to fail too, so it precedes the
     *     standbys only if its use does not end all of them.
     */
    List<WriterChunk> rankReserves(int regularCount, boolean followsFault) {
        var reserves = new ArrayList<WriterChunk>();
        var standbys = new ArrayList<WriterChunk>();
        int coveredCount = 0;
        for (WriterChunk chunk : listReserves()) {
            (chunk.placement.isStandby() ? standbys : reserves).add(chunk);
            coveredCount = chunk.placement.isStandby() || !followsFault ? reserves.size() : coveredCount;
        }
        reserves.addAll(Math.min(regularCount, coveredCount), standbys);
        return reserves;
    }

    /** Tells the heads of the earlier chunks about the last {@code newCount}, which a follower's chunk list may lack. */
    void announceChunks(int newCount) {
        for (int index = 0; index < chunks.size() - newCount; index++) {
            List<CreateReplica> laterChunks = chunks.subList(index + 1, chunks.size()).stream()
                    .filter(chunk -> !chunk.isRetired())
                    .limit(ReserveLimits.MAX_LATER_CHUNKS)
                    .map(chunk -> chunk.replica)
                    .toList();
            if (!chunks.get(index).isRetired() && !laterChunks.isEmpty()) {
                chunks.get(index).announceChunks(laterChunks);
            }
        }
    }

    /** Returns the members of the regular chunks, newest first, so that neighbors in the list still share no failure domain. */
    List<List<Long>> listReusablePipelines() {
        return Lists.reverse(chunks).stream()
                .filter(chunk -> !chunk.isRetired() && !chunk.placement.isStandby())
                .map(chunk -> chunk.memberIds)
                .toList();
    }

    List<WriterChunk> listStandbys() {
        return chunks.stream()
                .filter(chunk -> chunk.isReserved() && chunk.placement.isStandby())
                .toList();
    }

    /** Extents follow the index order, so no chunk before {@code activeChunk} can be used again. */
    void retireChunksBefore(WriterChunk activeChunk) {
        chunks.subList(0, chunks.indexOf(activeChunk)).forEach(WriterChunk::retire);
    }

    /** Returns the chunks that may be sealed now: those with an extent in index order only, empty ones in any order. */
    List<WriterChunk> findSealableChunks(SendWindow window) {
        var sealableChunks = new ArrayList<WriterChunk>();
        boolean isPrefixSealable = true;
        for (WriterChunk chunk : chunks) {
            if (chunk.isSealable(window) && (isPrefixSealable || !chunk.hasExtent())) {
                sealableChunks.add(chunk);
            } else {
                isPrefixSealable = false;
            }
        }
        return sealableChunks;
    }
}
