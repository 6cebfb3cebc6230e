package io.leasefs.recorder.spool;

import com.google.common.base.Strings;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An append-only file of spooled input, and the file with its checksums and arrival times. A block's checksums are written
 * before the block, one for each page, so that they also prove the prefix that an interrupted write has stored.
 */
final class DataFile {
    /** Writes a prefix of a block at a position of a file, and returns its length. */
    interface BlockWriter {
        int writeBlock(Path file, long position);
    }

    static final String DATA_PREFIX = "data-";
    static final String CHECKSUM_PREFIX = "checksums-";
    static final int OFFSET_DIGIT_COUNT = 18;
    static final int PAGE_BYTES = 4096;

    private static final int ENTRY_BYTES = 3 * Integer.BYTES;

    /** Blocks share an arrival entry within each multiple of this duration. */
    private static final int ARRIVAL_RESOLUTION_MILLIS = 10;

    private final SpoolStorage storage;
    private final long startOffset;
    private final String dataName;
    private final String checksumName;
    private long length;
    private int entryBytes;
    private long lastArrivalMillis = Long.MIN_VALUE;

    /** The content of the checksum file, while it is cached. */
    private @Nullable ByteBuffer cachedEntries;

    /** The arrival entry that {@link #findArrival} used last, and the first position to which it applies. */
    private int hintIndex;

    private long hintPosition;

    DataFile(SpoolStorage storage, long startOffset) {
        this.storage = storage;
        this.startOffset = startOffset;
        String digits = Strings.padStart(Long.toString(startOffset), OFFSET_DIGIT_COUNT, '0');
        dataName = DATA_PREFIX + digits;
        checksumName = CHECKSUM_PREFIX + digits;
        length = storage.getFileLength(dataName);
        entryBytes = Math.toIntExact(storage.getFileLength(checksumName) / ENTRY_BYTES * ENTRY_BYTES);
    }

    List<String> getNames() {
        return List.of(dataName, checksumName);
    }

    long getStartOffset() {
        return startOffset;
    }

    long getEndOffset() {
        return startOffset + length;
    }

    long getStoredBytes() {
        return length + entryBytes;
    }

    /** Appends all of {@code block}, or nothing. */
    void appendBlock(ByteBuffer block, long arrivalMillis) throws IOException {
        ByteBuffer entries = writeEntries(block, arrivalMillis);
        try {
            storage.writeFile(dataName, length, block);
        } catch (IOException error) {
            // A restart would otherwise find bytes that the input still has too.
            storage.truncateFile(dataName, length);
            throw error;
        }
        recordAppend(block.remaining(), entries, arrivalMillis);
    }

    /** Appends as much of {@code block} as {@code writer} does, which is nothing if this file is in no file system. */
    void appendBlock(ByteBuffer block, long arrivalMillis, BlockWriter writer) throws IOException {
        Optional<Path> path = storage.findPath(dataName);
        if (path.isEmpty()) {
            return;
        }
        ByteBuffer entries = writeEntries(block, arrivalMillis);
        int byteCount = writer.writeBlock(path.get(), length);
        if (byteCount <= 0) {
            return;
        }
        try {
            if (byteCount < block.remaining()) {
                ByteBuffer prefix = block.slice(block.position(), byteCount);
                entries = createEntries(prefix, arrivalMillis);
                storage.writeFile(checksumName, entryBytes, entries);
            }
        } finally {
            recordAppend(byteCount, entries, arrivalMillis);
        }
    }

    /** Fills {@code target} from the spool offset {@code offset} on, up to the end of the file. */
    void readBytes(long offset, ByteBuffer target) throws IOException {
        storage.readFile(dataName, offset - startOffset, target);
    }

    /** Returns the spool offset of the page that contains {@code offset}. No checksum covers bytes of two pages. */
    long getPageOffset(long offset) {
        return offset - (offset - startOffset) % PAGE_BYTES;
    }

    /** Returns the spool offsets that match a checksum among {@code bytes}, which this file has at {@code offset}. */
    RangeSet<Long> findIntactRanges(long offset, ByteBuffer bytes) throws IOException {
        RangeSet<Long> ranges = TreeRangeSet.create();
        ByteBuffer entries = loadEntries();
        for (int entryIndex = 0; entryIndex < entryBytes; entryIndex += ENTRY_BYTES) {
            long position = entries.getInt(entryIndex);
            int byteCount = entries.getInt(entryIndex + Integer.BYTES);
            long index = startOffset + position - offset;
            if (position >= 0
                    && index >= 0
                    && byteCount > 0
                    && index + byteCount <= bytes.limit()
                    && entries.getInt(entryIndex + 2 * Integer.BYTES)
                            == computeChecksum(position, bytes.slice((int) index, byteCount))) {
                ranges.add(Range.closedOpen(startOffset + position, startOffset + position + byteCount));
            }
        }
        return ranges;
    }

    /** Returns null if this file has no intact arrival entry for {@code offset}. */
    @Nullable
    Arrival findArrival(long offset) throws IOException {
        ByteBuffer entries = loadEntries();
        long position = offset - startOffset;
        Long timeMillis = null;
        for (int index = position < hintPosition ? 0 : hintIndex;
                index + ENTRY_BYTES < entryBytes;
                index += ENTRY_BYTES) {
            int tag = entries.getInt(index);
            if (tag >= 0 || tag != computeArrivalTag(entries.getLong(index + Integer.BYTES))) {
                continue;
            }
            long firstPosition = entries.getInt(index + ENTRY_BYTES);
            if (firstPosition > position) {
                return timeMillis == null
                        ? null
                        : new Arrival(timeMillis, startOffset + Math.min(length, firstPosition));
            }
            timeMillis = entries.getLong(index + Integer.BYTES);
            hintIndex = index;
            hintPosition = firstPosition;
        }
        return timeMillis == null ? null : new Arrival(timeMillis, getEndOffset());
    }

    void unloadEntries() {
        cachedEntries = null;
    }

    void truncateAt(long endOffset) throws IOException {
        if (endOffset < getEndOffset()) {
            storage.truncateFile(dataName, endOffset - startOffset);
            length = endOffset - startOffset;
        }
    }

    void deleteFiles() throws IOException {
        storage.deleteFile(dataName);
        storage.deleteFile(checksumName);
    }

    private ByteBuffer loadEntries() throws IOException {
        ByteBuffer entries = cachedEntries;
        if (entries == null) {
            entries = ByteBuffer.allocate(entryBytes);
            if (entryBytes > 0) {
                storage.readFile(checksumName, 0, entries);
            }
            cachedEntries = entries;
        }
        return entries;
    }

    private void recordAppend(int byteCount, ByteBuffer newEntries, long arrivalMillis) {
        ByteBuffer entries = cachedEntries;
        int newEntryBytes = entryBytes + newEntries.remaining();
        if (entries != null) {
            if (entries.capacity() < newEntryBytes) {
                entries = ByteBuffer.allocate(2 * newEntryBytes).put(0, entries, 0, entryBytes);
            }
            cachedEntries = entries.put(entryBytes, newEntries, 0, newEntries.remaining());
        }
        entryBytes = newEntryBytes;
        length += byteCount;
        lastArrivalMillis = arrivalMillis;
    }

    /** Writes the entries of the next block after those of the appended ones. */
    private ByteBuffer writeEntries(ByteBuffer block, long arrivalMillis) throws IOException {
        if (length == 0) {
            storage.writeFile(dataName, 0, ByteBuffer.allocate(0));
        }
        ByteBuffer entries = createEntries(block, arrivalMillis);
        storage.writeFile(checksumName, entryBytes, entries);
        return entries;
    }

    private ByteBuffer createEntries(ByteBuffer block, long arrivalMillis) {
        ByteBuffer entries = ByteBuffer.allocate((block.remaining() / PAGE_BYTES + 3) * ENTRY_BYTES);
        if (arrivalMillis / ARRIVAL_RESOLUTION_MILLIS != lastArrivalMillis / ARRIVAL_RESOLUTION_MILLIS) {
            entries.putInt(computeArrivalTag(arrivalMillis)).putLong(arrivalMillis);
        }
        for (int index = 0; index < block.remaining(); ) {
            long position = length + index;
            int byteCount = Math.min(block.remaining() - index, PAGE_BYTES - (int) (position % PAGE_BYTES));
            entries.putInt((int) position)
                    .putInt(byteCount)
                    .putInt(computeChecksum(position, block.slice(block.position() + index, byteCount)));
            index += byteCount;
        }
        return entries.flip();
    }

    /** The sign bit distinguishes an arrival entry from a checksum entry, which starts with a position. */
    private static int computeArrivalTag(long timeMillis) {
        return Hashing.crc32c().hashBytes(Longs.toByteArray(timeMillis)).asInt() | Integer.MIN_VALUE;
    }

    private int computeChecksum(long position, ByteBuffer bytes) {
        var checksum = new CRC32C();
        checksum.update(Longs.toByteArray(startOffset + position));
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
