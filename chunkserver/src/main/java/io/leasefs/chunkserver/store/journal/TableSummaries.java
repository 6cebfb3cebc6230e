package io.leasefs.chunkserver.store.journal;

import com.google.protobuf.ByteString;
import io.leasefs.chunkserver.wire.JournalAppend;
import io.leasefs.chunkserver.wire.JournalDescriptor;
import io.leasefs.chunkserver.wire.JournalRecord;
import io.leasefs.chunkserver.wire.JournalSummary;
import io.leasefs.chunkserver.wire.JournalSummaryLocation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the tables of a journal in one record per {@link #INTERVAL_BYTES}, so that a replay reads the records without the packets
 * between them. Each summary names the previous one, and the data disk the latest. Confined to the store's loop.
 */
final class TableSummaries {
    /** A hard disk reads this many bytes in the time of 64 seeks, and a replay reads about half of them after the last summary. */
    static final long INTERVAL_BYTES = 64 << 20;

    /** No replica has this number, so release 0.4.0 ignores the record. */
    static final long SERIAL_NUMBER = 0;

    /** Ends an interval of many short batches. */
    private static final int TARGET_SUMMARY_BYTES = 512 << 10;

    private final boolean isEnabled;
    private final JournalSummary.Builder nextSummary = JournalSummary.newBuilder();
    private JournalSummaryLocation latestLocation;
    private long startAddress;
    private int tableBytes;

    TableSummaries(JournalDescriptor descriptor, long endAddress) {
        this.isEnabled = descriptor.getSizeBytes() >= 2 * INTERVAL_BYTES;
        this.latestLocation = descriptor.getSummary();
        this.startAddress = endAddress;
    }

    /** Returns the unverified prefix and table of each retained batch that a readable summary has, by its address. Blocks. */
    static Map<Long, ByteBuffer> readTables(RingFile ring, JournalDescriptor descriptor) {
        Map<Long, ByteBuffer> tablesByAddress = new HashMap<>();
        JournalSummaryLocation location = descriptor.getSummary();
        long limitAddress = descriptor.getSyncedAddress();
        while (location.getAddress() > descriptor.getTrimAddress()
                && location.getAddress() < limitAddress
                && Integer.toUnsignedLong(location.getLength()) <= Journal.MAX_BATCH_BYTES) {
            JournalSummary summary = readSummary(ring, location);
            summary.getTablesList().stream()
                    .filter(table -> table.size() >= JournalFormat.PREFIX_BYTES)
                    .map(table -> ByteBuffer.wrap(table.toByteArray()))
                    .forEach(table -> tablesByAddress.put(JournalFormat.getAddress(table), table));
            limitAddress = location.getAddress();
            location = summary.getPrevious();
        }
        return tablesByAddress;
    }

    /** Sets the latest summary of {@code descriptor}. */
    JournalDescriptor.Builder describeSummary(JournalDescriptor.Builder descriptor) {
        return latestLocation.getLength() == 0 ? descriptor : descriptor.setSummary(latestLocation);
    }

    /**
     * Records a synced batch, and returns the control record of a summary if one is due.
     *
     * @param hasData whether the batch has data, and so has left the journal's reserve, which holds a summary
     */
    RecordQueue.@Nullable Request recordBatch(ByteBuffer encodedTable, long endAddress, boolean hasData) {
        if (!isEnabled) {
            return null;
        }
        if (tableBytes < TARGET_SUMMARY_BYTES) {
            nextSummary.addTables(ByteString.copyFrom(encodedTable.slice(0, encodedTable.limit())));
            tableBytes += encodedTable.limit();
        }
        if (!hasData || (endAddress - startAddress < INTERVAL_BYTES && tableBytes < TARGET_SUMMARY_BYTES)) {
            return null;
        }
        byte[] payload = nextSummary.setPrevious(latestLocation).build().toByteArray();
        // A replay requires the appends of a serial number to ascend, and a summary is shorter than its interval.
        JournalRecord record = JournalRecord.newBuilder()
                .setSerialNumber(SERIAL_NUMBER)
                .setAppend(JournalAppend.newBuilder().setPosition(startAddress).setLength(payload.length))
                .build();
        nextSummary.clear();
        startAddress = endAddress;
        tableBytes = 0;
        var request = new RecordQueue.Request(record, List.of(ByteBuffer.wrap(payload)), true);
        // After a failed write, a replay reads the tables of this interval from their batches.
        request.result.thenAccept(extent -> latestLocation = JournalSummaryLocation.newBuilder()
                .setAddress(extent.address())
                .setLength(extent.lengthBytes())
                .build());
        return request;
    }

    /** An unreadable or invalid summary is empty. */
    private static JournalSummary readSummary(RingFile ring, JournalSummaryLocation location) {
        try {
            ByteBuffer bytes = ByteBuffer.allocate(location.getLength());
            ring.readBytes(bytes, location.getAddress());
            return JournalSummary.parseFrom(bytes.flip());
        } catch (IOException _) {
            return JournalSummary.getDefaultInstance();
        }
    }
}
