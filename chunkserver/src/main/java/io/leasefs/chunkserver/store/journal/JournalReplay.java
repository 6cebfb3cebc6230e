package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.wire.JournalBatch;
import io.leasefs.chunkserver.wire.JournalDescriptor;
import io.leasefs.chunkserver.wire.JournalRecord;
import io.leasefs.protocol.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tables of a journal from its trim address on. A batch with two invalid tables is the end, unless a valid one follows it or the data
 * disk states that it was synced. Then records are lost. A table that {@link TableSummaries} repeat is not read from its batch. Methods block.
 */
final class JournalReplay {
    /** Spans the longest batch, so one damaged table never hides the next. */
    private static final long SEARCH_BYTES = 2L * Journal.MAX_BATCH_BYTES;

    /** On a hard disk, reading the payloads between the tables is faster than seeking. */
    private static final int LOCAL_WINDOW_BYTES = 4 << 20;

    private static final int EXTERNAL_WINDOW_BYTES = 64 << 10;

    /** Ends the replay of a device that fails every read. It permits 8 MiB of bad sectors. */
    private static final int MAX_READ_ERROR_COUNT = 4096;

    private record Table(long address, int encodedBytes, JournalBatch batch) {
        long getEndAddress() {
            return address
                    + JournalFormat.computeBatchBytes(
                            encodedBytes, JournalFormat.sumPayloadBytes(batch.getRecordsList()));
        }
    }

    final RingFile ring;
    final Map<Long, ReplayedReplica> replicas = new LinkedHashMap<>();
    long endAddress;
    final LostRecords lostRecords = new LostRecords();

    /** Whether unreadable blocks may hide a batch, so that a later replay may find more. */
    boolean hasReadError;

    private final JournalDescriptor descriptor;
    private final ByteBuffer window;
    private final Map<Long, ByteBuffer> summarizedTables;
    private long windowAddress;
    private long unreadableEndAddress;
    private int readErrorCount;
    private JournalBatch previousBatch = JournalBatch.getDefaultInstance();

    private JournalReplay(RingFile ring, JournalDescriptor descriptor) {
        this.ring = ring;
        this.descriptor = descriptor;
        this.endAddress = descriptor.getTrimAddress();
        this.summarizedTables = TableSummaries.readTables(ring, descriptor);
        int windowBytes = descriptor.getIsExternal() ? EXTERNAL_WINDOW_BYTES : LOCAL_WINDOW_BYTES;
        this.window = ByteBuffer.allocate((int) Math.min(windowBytes, descriptor.getSizeBytes()))
                .limit(0);
    }

    /** The caller closes {@link #ring}. */
    static JournalReplay replayJournal(Disk disk, JournalDescriptor descriptor) throws IOException {
        return replayFile(RingFile.openFile(disk, descriptor), descriptor);
    }

    static JournalReplay replayFile(RingFile ring, JournalDescriptor descriptor) throws IOException {
        var replay = new JournalReplay(ring, descriptor);
        replay.readBatches();
        replay.replicas.remove(TableSummaries.SERIAL_NUMBER);
        return replay;
    }

    private void readBatches() {
        long limitAddress = descriptor.getTrimAddress() + descriptor.getSizeBytes();
        long address = endAddress;
        boolean isEndUnreadable = false;
        while (address < Math.min(limitAddress, Math.max(endAddress, descriptor.getSyncedAddress()) + SEARCH_BYTES)
                && !ring.isUnwritten(address)
                && readErrorCount < MAX_READ_ERROR_COUNT) {
            int earlierErrorCount = readErrorCount;
            Table table = findSummarizedTable(address);
            table = table != null ? table : findTable(address, false);
            isEndUnreadable |= address == endAddress && readErrorCount > earlierErrorCount;
            table = table != null ? table : findTable(address, true);
            if (table == null) {
                address += Disk.BLOCK_BYTES;
                continue;
            }
            if (table.address() > endAddress) {
                lostRecords.addGap(endAddress, table.address(), table.batch());
                hasReadError |= isEndUnreadable;
            }
            isEndUnreadable = false;
            applyTable(table);
            endAddress = table.getEndAddress();
            address = endAddress;
        }
        hasReadError |= isEndUnreadable || readErrorCount >= MAX_READ_ERROR_COUNT;
        if (endAddress < descriptor.getSyncedAddress() || hasReadError) {
            lostRecords.addLostEnd();
        }
    }

    /** The first table must come from its batch, which shows that no later pass has overwritten the retained ones. */
    private @Nullable Table findSummarizedTable(long address) {
        ByteBuffer bytes = summarizedTables.remove(address);
        if (bytes == null || endAddress == descriptor.getTrimAddress() || !lostRecords.isEmpty()) {
            return null;
        }
        JournalBatch batch = JournalFormat.decodeTable(descriptor.getSalt(), bytes);
        return batch == null ? null : new Table(address, bytes.limit(), batch);
    }

    /** Returns the table of a batch that starts with the block at {@code blockAddress}, or ends with it if {@code isTrailer}. */
    private @Nullable Table findTable(long blockAddress, boolean isTrailer) {
        long blockEnd = blockAddress + Disk.BLOCK_BYTES;
        ByteBuffer prefix =
                readBytes(isTrailer ? blockEnd - JournalFormat.PREFIX_BYTES : blockAddress, JournalFormat.PREFIX_BYTES);
        int encodedBytes = prefix == null ? -1 : JournalFormat.getEncodedBytes(prefix);
        if (prefix == null || encodedBytes < 0 || JournalFormat.getAddress(prefix) < endAddress) {
            return null;
        }
        long statedAddress = JournalFormat.getAddress(prefix);
        if (statedAddress % Disk.BLOCK_BYTES != 0 || (isTrailer && blockEnd - encodedBytes < endAddress)) {
            return null;
        }
        ByteBuffer bytes = readBytes(isTrailer ? blockEnd - encodedBytes : blockAddress, encodedBytes);
        JournalBatch batch = bytes == null
                ? null
                : JournalFormat.decodeTable(
                        descriptor.getSalt(), isTrailer ? JournalFormat.decodeTrailer(bytes) : bytes);
        if (batch == null) {
            return null;
        }
        var table = new Table(statedAddress, encodedBytes, batch);
        if (isTrailer ? table.getEndAddress() == blockEnd : statedAddress == blockAddress) {
            return table;
        }
        // A later pass has overwritten the trim address, so the data disk was rolled back.
        if (statedAddress > blockAddress) {
            lostRecords.addLostEnd();
        }
        return null;
    }

    private void applyTable(Table table) {
        if (table.batch().getIsPreviousSynced()) {
            previousBatch.getRecordsList().stream()
                    .filter(JournalRecord::hasAppend)
                    .forEach(this::recordSync);
        }
        previousBatch = table.batch();
        long payloadAddress = table.address() + table.encodedBytes();
        for (JournalRecord record : table.batch().getRecordsList()) {
            applyRecord(record, table.address(), payloadAddress);
            payloadAddress += record.getAppend().getLength();
        }
    }

    private void applyRecord(JournalRecord record, long batchAddress, long payloadAddress) {
        ReplayedReplica replica = getReplica(record);
        switch (record.getChangeCase()) {
            case HEADER -> {
                replica.header = JournalFormat.decodeHeader(record.getHeader());
                replica.headerAddress = batchAddress;
            }
            case APPEND -> {
                long position = record.getAppend().getPosition();
                if (!replica.extents.isEmpty()
                        && position < replica.extents.getLast().getEndPosition()) {
                    lostRecords.addLostEnd();
                    return;
                }
                replica.extents.add(
                        new JournalExtent(position, record.getAppend().getLength(), payloadAddress, batchAddress));
                replica.syncedBytes = position;
            }
            case IS_RELEASED -> replica.isReleased = true;
            case CHANGE_NOT_SET -> lostRecords.addLostEnd();
        }
    }

    private void recordSync(JournalRecord record) {
        getReplica(record).syncedBytes =
                record.getAppend().getPosition() + record.getAppend().getLength();
    }

    private ReplayedReplica getReplica(JournalRecord record) {
        return replicas.computeIfAbsent(record.getSerialNumber(), _ -> new ReplayedReplica());
    }

    /** Returns null if the range is unreadable. The result is valid until the next call. */
    private @Nullable ByteBuffer readBytes(long address, int lengthBytes) {
        if (address + lengthBytes > windowAddress + window.limit() && address >= unreadableEndAddress) {
            windowAddress = address;
            if (!tryRead(window.clear(), address)) {
                unreadableEndAddress = address + window.capacity();
                window.limit(0);
            }
        }
        if (address >= windowAddress && address + lengthBytes <= windowAddress + window.limit()) {
            return window.slice((int) (address - windowAddress), lengthBytes);
        }
        ByteBuffer bytes = ByteBuffer.allocate(lengthBytes);
        if (tryRead(bytes, address)) {
            return bytes.flip();
        }
        readErrorCount++;
        return null;
    }

    private boolean tryRead(ByteBuffer target, long address) {
        try {
            ring.readBytes(target, address);
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
