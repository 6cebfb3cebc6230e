package io.leasefs.recorder;

import com.google.common.base.Strings;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * An append-only file of spooled input, and the file with its checksums. A block's checksums are written before the
 * block, one for each page, so that they also prove the prefix that an interrupted write has stored.
 */
final class DataFile {
    /** Writes a prefix of a block at a position of a file, and returns its length. */
    interface BlockWriter {
        int writeBlock(Path file, long position);
    }

    static final String DATA_PREFIX = "data-";
    static final String CHECKSUM_PREFIX = "checksums-";
    static final int OFFSET_DIGIT_COUNT = 18;

    private static final int PAGE_BYTES = 4096;
    private static final int ENTRY_BYTES = 3 * Integer.BYTES;

    private final SpoolDirectory directory;
    private final long startOffset;
    private final String dataName;
    private final String checksumName;
    private volatile long length;
    private volatile long checksumBytes;

    DataFile(SpoolDirectory directory, long startOffset) {
        this.directory = directory;
        this.startOffset = startOffset;
        String digits = Strings.padStart(Long.toString(startOffset), OFFSET_DIGIT_COUNT, '0');
        dataName = DATA_PREFIX + digits;
        checksumName = CHECKSUM_PREFIX + digits;
        length = getPath().toFile().length();
        checksumBytes = directory.getPath().resolve(checksumName).toFile().length();
    }

    Path getPath() {
        return directory.getPath().resolve(dataName);
    }

    long getStartOffset() {
        return startOffset;
    }

    long getEndOffset() {
        return startOffset + length;
    }

    long getStoredBytes() {
        return length + checksumBytes;
    }

    /** Appends all of {@code block}, or nothing. */
    void appendBlock(ByteBuffer block) throws IOException {
        int entryBytes = writeChecksums(block);
        try {
            directory.writeFile(dataName, length, block);
        } catch (IOException error) {
            // A restart would otherwise find bytes that the input still has too.
            directory.truncateFile(dataName, length);
            throw error;
        }
        recordAppend(block.remaining(), entryBytes);
    }

    /** Appends as much of {@code block} as {@code writer} does. It leaves the file as it was if that is nothing. */
    void appendBlock(ByteBuffer block, BlockWriter writer) throws IOException {
        int entryBytes = writeChecksums(block);
        int byteCount = Math.max(0, writer.writeBlock(getPath(), length));
        try {
            if (byteCount < block.remaining()) {
                entryBytes = writeChecksums(block.slice(block.position(), byteCount));
            }
        } finally {
            recordAppend(byteCount, entryBytes);
        }
    }

    /** Fills {@code target} from the spool offset {@code offset} on, up to the end of the file. */
    void readBytes(long offset, ByteBuffer target) throws IOException {
        long firstPosition = offset - startOffset - target.position();
        try (FileChannel channel = FileChannel.open(getPath())) {
            while (target.hasRemaining()) {
                if (channel.read(target, firstPosition + target.position()) < 0) {
                    return;
                }
            }
        }
    }

    /** Returns the spool offsets from {@code firstOffset} to {@code endOffset} whose bytes match a checksum. */
    RangeSet<Long> findIntactRanges(long firstOffset, long endOffset) throws IOException {
        long firstPosition = Math.max(0, firstOffset - startOffset) / PAGE_BYTES * PAGE_BYTES;
        long endPosition = Math.min(length, endOffset - startOffset + PAGE_BYTES);
        RangeSet<Long> ranges = TreeRangeSet.create();
        if (firstPosition >= endPosition) {
            return ranges;
        }
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(endPosition - firstPosition));
        readBytes(startOffset + firstPosition, bytes);
        for (ByteBuffer entries = directory.readFile(checksumName); entries.remaining() >= ENTRY_BYTES; ) {
            long position = Integer.toUnsignedLong(entries.getInt());
            int byteCount = entries.getInt();
            int checksum = entries.getInt();
            long index = position - firstPosition;
            if (index >= 0
                    && byteCount > 0
                    && index + byteCount <= bytes.position()
                    && checksum == computeChecksum(position, bytes.slice((int) index, byteCount))) {
                ranges.add(Range.closedOpen(startOffset + position, startOffset + position + byteCount));
            }
        }
        return ranges.subRangeSet(Range.closedOpen(firstOffset, endOffset));
    }

    void truncateAt(long endOffset) throws IOException {
        if (endOffset < getEndOffset()) {
            directory.truncateFile(dataName, endOffset - startOffset);
            length = endOffset - startOffset;
        }
    }

    void syncFiles() throws IOException {
        directory.syncFile(dataName);
        directory.syncFile(checksumName);
    }

    void deleteFiles() throws IOException {
        directory.deleteFile(dataName);
        directory.deleteFile(checksumName);
    }

    private synchronized void recordAppend(int byteCount, int entryBytes) {
        checksumBytes += entryBytes;
        length += byteCount;
    }

    /** Writes the entries of the next block after those of the appended ones, and returns their byte count. */
    private int writeChecksums(ByteBuffer block) throws IOException {
        if (length == 0) {
            directory.writeFile(dataName, 0, ByteBuffer.allocate(0));
        }
        ByteBuffer entries = ByteBuffer.allocate((block.remaining() / PAGE_BYTES + 2) * ENTRY_BYTES);
        for (int index = 0; index < block.remaining(); ) {
            long position = length + index;
            int byteCount = Math.min(block.remaining() - index, PAGE_BYTES - (int) (position % PAGE_BYTES));
            entries.putInt((int) position)
                    .putInt(byteCount)
                    .putInt(computeChecksum(position, block.slice(block.position() + index, byteCount)));
            index += byteCount;
        }
        directory.writeFile(checksumName, checksumBytes, entries.flip());
        return entries.limit();
    }

    private int computeChecksum(long position, ByteBuffer bytes) {
        var checksum = new CRC32C();
        checksum.update(Longs.toByteArray(startOffset + position));
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
