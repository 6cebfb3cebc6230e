package io.leasefs.recorder;

import static io.leasefs.recorder.DataFile.CHECKSUM_PREFIX;
import static io.leasefs.recorder.DataFile.DATA_PREFIX;
import static io.leasefs.recorder.DataFile.OFFSET_DIGIT_COUNT;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The spooled input: a range of bytes in {@link DataFile}s. Stored bytes that do not match their checksums form gaps.
 * One thread at a time may append, and any thread may read.
 */
final class SpoolLog {
    static final int MAX_APPEND_BYTES = 64 << 10;

    private final SpoolDirectory directory;
    private final long fileBytes;
    private final long unverifiedEndOffset;
    private final ConcurrentSkipListMap<Long, DataFile> filesByOffset = new ConcurrentSkipListMap<>();

    /** Not stored: a restart scans the input again, and so finds the same ones. */
    private final ConcurrentSkipListMap<Long, ByteString> replacementsByOffset = new ConcurrentSkipListMap<>();

    /** Includes all offsets that this process appends. Only the constructor changes it. */
    private final RangeSet<Long> intactRanges = TreeRangeSet.create();

    private final AtomicLong storedBytes = new AtomicLong();
    private volatile long endOffset;
    private long syncedOffset;
    private @Nullable DataFile appendedFile;

    /**
     * Keeps the intact bytes from {@code firstOffset} on.
     *
     * @param unverifiedEndOffset the data files below it have no checksums, and count as intact
     */
    SpoolLog(SpoolDirectory directory, long fileBytes, long firstOffset, long unverifiedEndOffset) throws IOException {
        this.directory = directory;
        this.fileBytes = fileBytes;
        String pattern = "{%s,%s}%s".formatted(DATA_PREFIX, CHECKSUM_PREFIX, "[0-9]".repeat(OFFSET_DIGIT_COUNT));
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory.getPath(), pattern)) {
            for (Path path : paths) {
                String name = path.toString();
                long offset = Long.parseLong(name.substring(name.length() - OFFSET_DIGIT_COUNT));
                filesByOffset.put(offset, new DataFile(directory, offset));
            }
        }
        long intactEndOffset = firstOffset;
        for (DataFile file : filesByOffset.values()) {
            RangeSet<Long> ranges = findRestoredRanges(file, firstOffset, unverifiedEndOffset);
            if (ranges.isEmpty()) {
                file.deleteFiles();
                filesByOffset.remove(file.getStartOffset());
            } else {
                intactRanges.addAll(ranges);
                intactEndOffset = ranges.span().upperEndpoint();
                file.truncateAt(intactEndOffset);
                storedBytes.addAndGet(file.getStoredBytes());
            }
        }
        endOffset = intactEndOffset;
        intactRanges.add(Range.closedOpen(intactEndOffset, Long.MAX_VALUE));
        this.unverifiedEndOffset = Math.min(unverifiedEndOffset, intactEndOffset);
    }

    long getEndOffset() {
        return endOffset;
    }

    long getUnverifiedEndOffset() {
        return unverifiedEndOffset;
    }

    /** Returns the first gap at or after {@code offset}, or the end of the log. */
    long getIntactEndOffset(long offset) {
        Range<Long> range = intactRanges.rangeContaining(offset);
        return range == null ? offset : Math.min(endOffset, range.upperEndpoint());
    }

    /** Returns the first offset at or after {@code offset} that is not in a gap. */
    long getIntactStartOffset(long offset) {
        return intactRanges.subRangeSet(Range.atLeast(offset)).span().lowerEndpoint();
    }

    long getSyncedOffset() {
        return syncedOffset;
    }

    /** Includes the checksums. */
    long getStoredBytes() {
        return storedBytes.get();
    }

    /** Appends and consumes the remaining bytes of {@code source}, or none of them. */
    synchronized void appendBytes(ByteBuffer source) throws IOException {
        DataFile file = prepareFile();
        long previousBytes = file.getStoredBytes();
        file.appendBlock(source);
        recordAppend(file, previousBytes);
        source.position(source.limit());
    }

    /** Appends as much of {@code block} as {@code writer} writes, and returns whether that is any byte. */
    synchronized boolean appendBytes(ByteBuffer block, DataFile.BlockWriter writer) throws IOException {
        DataFile file = prepareFile();
        long previousBytes = file.getStoredBytes();
        try {
            file.appendBlock(block, writer);
        } finally {
            recordAppend(file, previousBytes);
        }
        return file.getStoredBytes() > previousBytes;
    }

    /** Makes later reads return {@code replacement} at {@code offset}. */
    void replaceBytes(long offset, ByteString replacement) {
        replacementsByOffset.put(offset, replacement);
    }

    /** Fills the remaining space of {@code target}. */
    void readBytes(long offset, ByteBuffer target) throws IOException {
        ByteBuffer bytes = target.slice();
        readStoredBytes(offset, target);
        long firstOffset = Objects.requireNonNullElse(replacementsByOffset.floorKey(offset), offset);
        replacementsByOffset.subMap(firstOffset, offset + bytes.limit()).forEach((replacedOffset, replacement) -> {
            int startIndex = Math.clamp(offset - replacedOffset, 0, replacement.size());
            int endIndex = Math.clamp(offset + bytes.limit() - replacedOffset, 0, replacement.size());
            replacement.substring(startIndex, endIndex).copyTo(bytes.position((int)
                    Math.max(0, replacedOffset - offset)));
        });
    }

    /** Like {@link #readBytes}, but without the replacements. */
    void readStoredBytes(long offset, ByteBuffer target) throws IOException {
        for (long position = offset; target.hasRemaining(); ) {
            Map.Entry<Long, DataFile> entry = filesByOffset.floorEntry(position);
            int byteCount =
                    entry == null ? 0 : Math.clamp(entry.getValue().getEndOffset() - position, 0, target.remaining());
            ByteBuffer part = target.slice(target.position(), byteCount);
            if (entry != null) {
                entry.getValue().readBytes(position, part);
            }
            if (part.position() == 0) {
                throw new EOFException("%s lacks the input at offset %d".formatted(directory.getPath(), position));
            }
            target.position(target.position() + part.position());
            position += part.position();
        }
    }

    /** Throws if the disk no longer returns the bytes that were appended in this range. */
    void verifyBytes(long startOffset, long rangeEndOffset) throws IOException {
        for (long offset = Math.max(startOffset, unverifiedEndOffset); offset < rangeEndOffset; ) {
            DataFile file =
                    Objects.requireNonNull(filesByOffset.floorEntry(offset)).getValue();
            long partEndOffset = Math.min(rangeEndOffset, file.getEndOffset());
            if (partEndOffset <= offset
                    || !file.findIntactRanges(offset, partEndOffset)
                            .encloses(Range.closedOpen(offset, partEndOffset))) {
                throw new IOException(file.getPath() + " does not match its checksums");
            }
            offset = partEndOffset;
        }
    }

    /** Makes the appended bytes survive a power loss. Only one thread may call it. */
    void syncBytes() throws IOException {
        long offset = endOffset;
        for (DataFile file : filesByOffset.values()) {
            if (file.getEndOffset() > syncedOffset) {
                file.syncFiles();
            }
        }
        directory.syncDirectory();
        syncedOffset = offset;
    }

    /** Returns whether {@link #deleteFilesBefore} would delete a file. */
    boolean hasFileBefore(long offset) {
        return filesByOffset.headMap(offset, true).size() > 1;
    }

    void deleteFilesBefore(long offset) throws IOException {
        while (hasFileBefore(offset)) {
            deleteFirstFile();
        }
        Long firstReplacedOffset = replacementsByOffset.floorKey(offset);
        if (firstReplacedOffset != null) {
            replacementsByOffset.headMap(firstReplacedOffset).clear();
        }
    }

    void deleteAllFiles() throws IOException {
        while (!filesByOffset.isEmpty()) {
            deleteFirstFile();
        }
    }

    private RangeSet<Long> findRestoredRanges(DataFile file, long firstOffset, long uncheckedEndOffset)
            throws IOException {
        long startOffset = Math.max(firstOffset, file.getStartOffset());
        long fileEndOffset = Math.min(
                file.getEndOffset(),
                Objects.requireNonNullElse(filesByOffset.higherKey(file.getStartOffset()), Long.MAX_VALUE));
        RangeSet<Long> ranges = TreeRangeSet.create();
        if (startOffset < fileEndOffset && file.getStartOffset() < uncheckedEndOffset) {
            ranges.add(Range.closedOpen(startOffset, fileEndOffset));
        } else if (startOffset < fileEndOffset) {
            ranges.addAll(file.findIntactRanges(startOffset, fileEndOffset));
        }
        return ranges;
    }

    private DataFile prepareFile() {
        DataFile file = appendedFile;
        if (file == null || file.getStoredBytes() >= fileBytes) {
            file = filesByOffset.computeIfAbsent(endOffset, offset -> new DataFile(directory, offset));
            appendedFile = file;
        }
        return file;
    }

    private void recordAppend(DataFile file, long previousBytes) {
        storedBytes.addAndGet(file.getStoredBytes() - previousBytes);
        endOffset = file.getEndOffset();
    }

    private void deleteFirstFile() throws IOException {
        DataFile file = filesByOffset.firstEntry().getValue();
        file.deleteFiles();
        filesByOffset.remove(file.getStartOffset());
        storedBytes.addAndGet(-file.getStoredBytes());
    }
}
