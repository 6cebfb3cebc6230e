package io.leasefs.chunkserver.store.log;

import com.google.common.primitives.Longs;
import io.leasefs.chunkserver.wire.HeaderRecord;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.chunkserver.wire.SealRecord;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The durable state of one replica. Immutable. */
sealed interface CatalogEntry {
    long serialNumber();

    /** Returns the occupied bytes per segment, as {@link ExtentMap#computeFootprint} does. */
    long[] computeFootprint();

    default long countOccupiedBytes() {
        return Arrays.stream(computeFootprint()).map(Addresses::getPosition).sum();
    }

    /** Returns the records that rebuild this entry from a checkpoint. */
    List<LogRecord> encodeRecords();

    default LogRecord.Builder createRecord() {
        return LogRecord.newBuilder().setSerialNumber(serialNumber());
    }

    /** An open or fenced replica, or a copy that is not installed yet, whose {@code header} is null. */
    record Unsealed(long serialNumber, @Nullable HeaderRecord header, ExtentMap extents) implements CatalogEntry {
        @Override
        public long[] computeFootprint() {
            return extents.computeFootprint();
        }

        @Override
        public List<LogRecord> encodeRecords() {
            LogRecord extentsRecord = createRecord()
                    .setExtents(extents.encodeExtents(extents.getSizeBytes()))
                    .build();
            return header == null
                    ? List.of(extentsRecord)
                    : List.of(extentsRecord, createRecord().setHeader(header).build());
        }
    }

    /** The extents of a sealed replica stay on disk, in its index. */
    record Sealed(long serialNumber, SealRecord seal, boolean isCorrupt) implements CatalogEntry {
        boolean hasDedicatedFile() {
            return Addresses.getSegment(seal.getIndexAddress()) == Addresses.DEDICATED_SEGMENT;
        }

        @Override
        public long[] computeFootprint() {
            return Longs.toArray(seal.getFootprintList());
        }

        @Override
        public List<LogRecord> encodeRecords() {
            LogRecord sealRecord = createRecord().setSeal(seal).build();
            return isCorrupt
                    ? List.of(sealRecord, createRecord().setIsCorrupt(true).build())
                    : List.of(sealRecord);
        }
    }
}
