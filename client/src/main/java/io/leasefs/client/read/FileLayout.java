package io.leasefs.client.read;

import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.wire.AccessGrant;
import io.leasefs.protocol.wire.ChunkList;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.SealedChunk;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What a reader knows about its file: a visible length, and a bounded cache of extents. Confined to the reader's
 * loop, except for the length, the modification time and the open flag.
 *
 * <p>Invariant: an extent ends at or below a length that was visible in the epoch of its chunk list. Recovery may cut
 * the bytes after that, and a new append would put different bytes at the same offsets.
 */
final class FileLayout {
    private static final int MAX_SEALED_EXTENT_COUNT = 16_384;

    private final TreeMap<Long, Extent> sealedExtents = new TreeMap<>();
    private final TreeMap<Integer, Extent> openExtents = new TreeMap<>();

    /** Extents whose replicas all failed. They are tried again only while the leader does not answer. */
    private final TreeMap<Long, Extent> failedExtents = new TreeMap<>();

    /** The greatest length that this reader has observed under each writer epoch. */
    private final TreeMap<Long, Long> visibleLengthsByEpoch = new TreeMap<>();

    private boolean hasLostBytes;
    private AccessGrant grant = AccessGrant.getDefaultInstance();
    private final AtomicLong length = new AtomicLong();
    private volatile long firstLoggedLength = -1;
    private volatile boolean hasStatusChanged;
    private volatile boolean isFileOpen;
    private volatile long modificationTimeMillis;
    private volatile long writerEpoch;
    private volatile InodeStatus firstStatus = InodeStatus.getDefaultInstance();

    /** Returns the grant of the latest chunk list. */
    AccessGrant getGrant() {
        return grant;
    }

    long getLength() {
        return length.get();
    }

    /** Adds a length that another observer of the file has proven. */
    void raiseLength(long provenLength) {
        length.accumulateAndGet(provenLength, Math::max);
    }

    /** Returns whether the length is still the logged one of the first chunk list. */
    boolean hasFirstLength() {
        return getLength() == firstLoggedLength;
    }

    /** Returns whether the open flag or the modification time has changed since the first chunk list. */
    boolean hasStatusChanged() {
        return hasStatusChanged;
    }

    boolean isFileOpen() {
        return isFileOpen;
    }

    long getModificationTimeMillis() {
        return modificationTimeMillis;
    }

    long getWriterEpoch() {
        return writerEpoch;
    }

    InodeStatus getFirstStatus() {
        return firstStatus;
    }

    /** Returns whether a restore or an accepted loss has removed bytes that were visible, and a later lease has written others there. */
    boolean hasLostBytes() {
        return hasLostBytes;
    }

    /** Adds what an observation with {@code visibleLength} shows, up to that length or {@code priorLength}. */
    void addObservation(ChunkList list, Collection<OpenChunkWatch> watches, long visibleLength, long priorLength) {
        long provenLength = Math.max(visibleLength, priorLength);
        if (firstLoggedLength < 0) {
            firstLoggedLength = list.getStatus().getLength();
            firstStatus = list.getStatus();
        } else if (isFileOpen != list.getStatus().getIsOpen()
                || modificationTimeMillis != list.getStatus().getModificationTimeMillis()) {
            hasStatusChanged = true;
        }
        addSealedChunks(list, provenLength);
        openExtents
                .keySet()
                .removeIf(chunkIndex ->
                        watches.stream().noneMatch(watch -> watch.getChunk().getChunkIndex() == chunkIndex));
        for (OpenChunkWatch watch : watches) {
            Extent extent = watch.findExtent(provenLength);
            if (extent != null && checkChunk(extent.version(), extent.startOffset())) {
                openExtents.merge(
                        extent.chunkIndex(),
                        extent,
                        (known, added) -> added.endOffset() >= known.endOffset() ? added : known);
            }
        }
        if (hasLostBytes) {
            return;
        }
        writerEpoch = ChunkVersion.getWriterEpoch(list.getStatus()).value();
        if (visibleLength > getVisibleLengthBefore(writerEpoch + 1)) {
            visibleLengthsByEpoch.put(writerEpoch, visibleLength);
        }
        raiseLength(provenLength);
        modificationTimeMillis = list.getStatus().getModificationTimeMillis();
        isFileOpen = list.getStatus().getIsOpen();
    }

    /** Adds the grant of {@code list}, and its sealed extents up to {@code provenLength}. */
    void addSealedChunks(ChunkList list, long provenLength) {
        if (sealedExtents.size() > MAX_SEALED_EXTENT_COUNT) {
            sealedExtents.clear();
        }
        for (SealedChunk chunk : list.getSealedChunksList()) {
            long endOffset = Math.min(chunk.getEndOffset(), provenLength);
            if (checkChunk(chunk.getVersion(), chunk.getStartOffset()) && chunk.getStartOffset() < endOffset) {
                // A salvage divides a file into other chunks, and an extent within this one would hide its end.
                sealedExtents.subMap(chunk.getStartOffset(), endOffset).clear();
                sealedExtents.put(
                        chunk.getStartOffset(),
                        new Extent(
                                chunk.getChunkIndex(),
                                chunk.getStartOffset(),
                                endOffset,
                                0,
                                chunk.getVersion(),
                                chunk.getLocationsList(),
                                chunk.getPartialReplicasList()));
            }
        }
        grant = list.getGrant();
    }

    /**
     * Returns false from the first chunk on that starts below a length of an earlier lease. The recovery of a lease gives its chunks
     * the next version, and a salvage copies them under the first version of a generation.
     */
    private boolean checkChunk(long version, long startOffset) {
        ChunkVersion chunkVersion = ChunkVersion.of(version);
        hasLostBytes |= !chunkVersion.isFirstOfGeneration()
                && startOffset
                        < getVisibleLengthBefore(
                                chunkVersion.getRecoveredEpoch().value());
        return !hasLostBytes;
    }

    private long getVisibleLengthBefore(long epoch) {
        Map.Entry<Long, Long> entry = visibleLengthsByEpoch.lowerEntry(epoch);
        return entry == null ? 0 : entry.getValue();
    }

    @Nullable
    Extent findExtent(long offset) {
        Map.Entry<Long, Extent> sealedEntry = sealedExtents.floorEntry(offset);
        if (sealedEntry != null && sealedEntry.getValue().containsOffset(offset)) {
            return sealedEntry.getValue();
        }
        // Open extents overlap after a switch. The later chunk is the one whose servers responded.
        for (Extent extent : openExtents.descendingMap().values()) {
            if (extent.containsOffset(offset)) {
                return extent;
            }
        }
        return null;
    }

    void removeExtent(Extent extent) {
        sealedExtents.remove(extent.startOffset(), extent);
        openExtents.remove(extent.chunkIndex(), extent);
        if (failedExtents.size() >= ReaderGroup.CHUNK_PAGE_SIZE) {
            failedExtents.clear();
        }
        failedExtents.put(extent.startOffset(), extent);
    }

    @Nullable
    Extent findFailedExtent(long offset) {
        Map.Entry<Long, Extent> entry = failedExtents.floorEntry(offset);
        return entry != null && entry.getValue().containsOffset(offset) ? entry.getValue() : null;
    }

    /** Reverts {@link #removeExtent} for an extent that was readable after all, unless a later list has replaced it. */
    void restoreExtent(Extent extent) {
        if (!failedExtents.remove(extent.startOffset(), extent)) {
            return;
        }
        if (extent.pipelineId() == PipelineIds.MATCH_BY_VERSION) {
            sealedExtents.putIfAbsent(extent.startOffset(), extent);
        } else {
            openExtents.putIfAbsent(extent.chunkIndex(), extent);
        }
    }

    /** Returns where the first extent of an open chunk starts, or {@link Long#MAX_VALUE}. */
    long getFirstOpenOffset() {
        return openExtents.values().stream()
                .mapToLong(Extent::startOffset)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
