package io.leasefs.recorder.spool;

import static io.leasefs.recorder.spool.DataFile.CHECKSUM_PREFIX;
import static io.leasefs.recorder.spool.DataFile.DATA_PREFIX;
import static io.leasefs.recorder.spool.DataFile.OFFSET_DIGIT_COUNT;
import static io.leasefs.recorder.spool.DataFile.PAGE_BYTES;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The spooled input: a range of bytes in {@link DataFile}s, with their arrival times. Confined to a loop. */
final class SpoolLog {
    private static final Pattern FILE_NAME =
            Pattern.compile("(?:" + DATA_PREFIX + "|" + CHECKSUM_PREFIX + ")(\\d{" + OFFSET_DIGIT_COUNT + "})");
    private static final int READ_BYTES = 128 << 10;

    /** One each for the uploader, the scanner, and the scanner's last key frame. */
    private static final int MAX_CACHED_FILE_COUNT = 3;

    private final SpoolStorage storage;
    private final long unverifiedEndOffset;
    private final TreeMap<Long, DataFile> filesByOffset = new TreeMap<>();
    private final LinkedHashSet<DataFile> cachedFiles = new LinkedHashSet<>();
    private final RangeSet<Long> damagedRanges = TreeRangeSet.create();
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(READ_BYTES);
    private final boolean hasDamagedEnd;
    private long storedBytes;
    private long endOffset;
    private @Nullable DataFile appendedFile;

    /**
     * Keeps the intact bytes from {@code firstOffset} on.
     *
     * @param unverifiedEndOffset the data files below it have no checksums, and count as intact
     */
    SpoolLog(SpoolStorage storage, long firstOffset, long unverifiedEndOffset) throws IOException {
        this.storage = storage;
        filesByOffset.putAll(findFiles(storage));
        RangeSet<Long> intactRanges = TreeRangeSet.create();
        long storedEndOffset = firstOffset;
        endOffset = firstOffset;
        for (DataFile file : List.copyOf(filesByOffset.values())) {
            storedEndOffset = Math.max(storedEndOffset, file.getEndOffset());
            RangeSet<Long> ranges = findRestoredRanges(file, firstOffset, unverifiedEndOffset);
            if (ranges.isEmpty()) {
                file.deleteFiles();
                filesByOffset.remove(file.getStartOffset());
            } else {
                intactRanges.addAll(ranges);
                endOffset = ranges.span().upperEndpoint();
                file.truncateAt(endOffset);
                storedBytes += file.getStoredBytes();
            }
        }
        damagedRanges.addAll(intactRanges.complement().subRangeSet(Range.closedOpen(firstOffset, endOffset)));
        hasDamagedEnd = storedEndOffset > endOffset;
        this.unverifiedEndOffset = Math.min(unverifiedEndOffset, endOffset);
    }

    static boolean isLogFile(String name) {
        return FILE_NAME.matcher(name).matches();
    }

    /** It starts with the last file, so that a crash leaves no hole. */
    static void truncateFiles(SpoolStorage storage, long endOffset) throws IOException {
        for (DataFile file : findFiles(storage).descendingMap().values()) {
            if (file.getStartOffset() >= endOffset) {
                file.deleteFiles();
            } else {
                file.truncateAt(endOffset);
            }
        }
    }

    private static NavigableMap<Long, DataFile> findFiles(SpoolStorage storage) throws IOException {
        var files = new TreeMap<Long, DataFile>();
        for (String name : storage.listFiles()) {
            Matcher matcher = FILE_NAME.matcher(name);
            if (matcher.matches()) {
                files.computeIfAbsent(Long.parseLong(matcher.group(1)), offset -> new DataFile(storage, offset));
            }
        }
        return files;
    }

    long getEndOffset() {
        return endOffset;
    }

    long getUnverifiedEndOffset() {
        return unverifiedEndOffset;
    }

    /** Returns the offsets whose bytes were missing or did not match their checksums when the log was opened. */
    RangeSet<Long> getDamagedRanges() {
        return damagedRanges;
    }

    /** Returns whether damaged bytes were removed from the end of the log when it was opened. */
    boolean hasDamagedEnd() {
        return hasDamagedEnd;
    }

    /** Includes the checksums. */
    long getStoredBytes() {
        return storedBytes;
    }

    /** Returns whether the next append starts a data file. It does once the last one has {@code maxFileBytes}. */
    boolean prepareFile(long maxFileBytes) {
        if (appendedFile != null && appendedFile.getStoredBytes() < maxFileBytes) {
            return false;
        }
        appendedFile = filesByOffset.computeIfAbsent(endOffset, offset -> new DataFile(storage, offset));
        return true;
    }

    /** Appends all of {@code block} or nothing, or with a {@code writer} as much as that writes. Needs {@link #prepareFile}. */
    void appendBlock(ByteBuffer block, long arrivalMillis, DataFile.@Nullable BlockWriter writer) throws IOException {
        DataFile file = Objects.requireNonNull(appendedFile);
        long previousBytes = file.getStoredBytes();
        try {
            if (writer == null) {
                file.appendBlock(block, arrivalMillis);
            } else {
                file.appendBlock(block, arrivalMillis, writer);
            }
        } finally {
            storedBytes += file.getStoredBytes() - previousBytes;
            endOffset = file.getEndOffset();
        }
    }

    /** Reads at least one byte from {@code offset} on into {@code target}, without verifying it. */
    void readBytes(long offset, ByteBuffer target) throws IOException {
        int position = target.position();
        getFile(offset).readBytes(offset, target);
        if (target.position() == position) {
            throw createMissingInput(offset);
        }
    }

    /**
     * Returns a nonempty prefix of a range, in a buffer that the next call overwrites.
     *
     * @throws IOException also if the disk no longer returns the bytes that were appended
     */
    ByteBuffer readVerifiedBytes(long offset, long rangeEndOffset) throws IOException {
        DataFile file = getFile(offset);
        long pageOffset = file.getPageOffset(offset);
        long partEndOffset = Math.min(Math.min(rangeEndOffset, file.getEndOffset()), pageOffset + READ_BYTES);
        file.readBytes(
                pageOffset, buffer.clear().limit((int) Math.min(READ_BYTES, partEndOffset - pageOffset + PAGE_BYTES)));
        if (buffer.flip().limit() < partEndOffset - pageOffset
                || (offset >= unverifiedEndOffset
                        && !cacheEntries(file)
                                .findIntactRanges(pageOffset, buffer)
                                .encloses(Range.closedOpen(offset, partEndOffset)))) {
            throw new IOException("%s/%s does not match its checksums"
                    .formatted(storage.getLocation(), file.getNames().getFirst()));
        }
        return buffer.slice((int) (offset - pageOffset), (int) (partEndOffset - offset));
    }

    /** Returns null if no time is stored for {@code offset}. */
    @Nullable
    Arrival findArrival(long offset) throws IOException {
        return cacheEntries(getFile(offset)).findArrival(offset);
    }

    /** Returns the names of the files that hold input at or after {@code offset}. */
    List<String> listFilesFrom(long offset) {
        return filesByOffset
                .tailMap(Objects.requireNonNullElse(filesByOffset.floorKey(offset), offset))
                .values()
                .stream()
                .filter(file -> file.getEndOffset() > offset)
                .flatMap(file -> file.getNames().stream())
                .toList();
    }

    /** Returns whether {@link #deleteFilesBefore} would delete a file. */
    boolean hasFileBefore(long offset, boolean includesLastFile) {
        Map.Entry<Long, DataFile> first = filesByOffset.firstEntry();
        return first != null
                && first.getKey() < offset
                && first.getValue().getEndOffset() <= offset
                && (includesLastFile || filesByOffset.size() > 1);
    }

    void deleteFilesBefore(long offset) throws IOException {
        while (hasFileBefore(offset, true)) {
            DataFile file = filesByOffset.firstEntry().getValue();
            file.deleteFiles();
            filesByOffset.remove(file.getStartOffset());
            cachedFiles.remove(file);
            storedBytes -= file.getStoredBytes();
            if (file.equals(appendedFile)) {
                appendedFile = null;
            }
        }
    }

    private DataFile getFile(long offset) throws EOFException {
        Map.Entry<Long, DataFile> entry = filesByOffset.floorEntry(offset);
        if (entry == null || offset >= entry.getValue().getEndOffset()) {
            throw createMissingInput(offset);
        }
        return entry.getValue();
    }

    private EOFException createMissingInput(long offset) {
        return new EOFException("%s lacks the input at offset %d".formatted(storage.getLocation(), offset));
    }

    private DataFile cacheEntries(DataFile file) {
        cachedFiles.addLast(file);
        if (cachedFiles.size() > MAX_CACHED_FILE_COUNT) {
            cachedFiles.removeFirst().unloadEntries();
        }
        return file;
    }

    private RangeSet<Long> findRestoredRanges(DataFile file, long firstOffset, long uncheckedEndOffset)
            throws IOException {
        long startOffset = Math.max(firstOffset, file.getStartOffset());
        long fileEndOffset = Math.min(
                file.getEndOffset(),
                Objects.requireNonNullElse(filesByOffset.higherKey(file.getStartOffset()), Long.MAX_VALUE));
        RangeSet<Long> ranges = TreeRangeSet.create();
        if (startOffset >= fileEndOffset) {
            return ranges;
        }
        if (file.getStartOffset() < uncheckedEndOffset) {
            ranges.add(Range.all());
        } else {
            for (long offset = file.getPageOffset(startOffset); offset < fileEndOffset; offset += READ_BYTES) {
                file.readBytes(offset, buffer.clear());
                ranges.addAll(file.findIntactRanges(offset, buffer.flip()));
            }
            file.unloadEntries();
        }
        return ranges.subRangeSet(Range.closedOpen(startOffset, fileEndOffset));
    }
}
