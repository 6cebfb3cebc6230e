package io.leasefs.chunkserver.store.migration;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.leasefs.chunkserver.wire.HeaderRecord;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.protocol.ChunkId;
import org.jspecify.annotations.Nullable;

/** The state of one replica in the log. Immutable. */
sealed interface CatalogEntry {
    long serialNumber();

    ChunkId getChunkId();

    /** Returns the occupied bytes per segment, as {@link ExtentMap#computeFootprint} does. */
    long[] computeFootprint();

    /** An open or fenced replica, or a copy that was never installed, whose {@code header} is null. */
    record Unsealed(long serialNumber, @Nullable HeaderRecord header, ExtentMap extents) implements CatalogEntry {
        @Override
        public ChunkId getChunkId() {
            return new ChunkId(requireNonNull(header).getFileId(), header.getChunkIndex());
        }

        @Override
        public long[] computeFootprint() {
            return extents.computeFootprint();
        }
    }

    /** The extents of a sealed replica stay on disk, in its index. */
    record Sealed(long serialNumber, SealRecord seal, boolean isCorrupt) implements CatalogEntry {
        boolean hasDedicatedFile() {
            return Addresses.getSegment(seal.getIndexAddress()) == Addresses.DEDICATED_SEGMENT;
        }

        @Override
        public ChunkId getChunkId() {
            return new ChunkId(seal.getFileId(), seal.getChunkIndex());
        }

        @Override
        public long[] computeFootprint() {
            return Longs.toArray(seal.getFootprintList());
        }
    }
}
