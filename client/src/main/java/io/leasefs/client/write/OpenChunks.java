package io.leasefs.client.write;

import com.google.common.collect.Lists;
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

    /** Returns the reserves in the order of preference: the first {@code regularCount} regular ones, the standbys, and the rest. */
    List<WriterChunk> rankReserves(int regularCount) {
        var reserves = new ArrayList<WriterChunk>();
        var standbys = new ArrayList<WriterChunk>();
        listReserves().forEach(chunk -> (chunk.placement.isStandby() ? standbys : reserves).add(chunk));
        reserves.addAll(Math.min(regularCount, reserves.size()), standbys);
        return reserves;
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
