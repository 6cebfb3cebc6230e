package io.leasefs.metadata.raft.storage;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import io.leasefs.metadata.raft.StorageDevice;
import io.leasefs.protocol.io.DurableFiles;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of consecutive log entries, named for its first index. One thread modifies it and any thread reads it.
 *
 * <p>Only an interrupted append is dropped; see {@link LogRecords}. Any other invalid record is damage, even if it is
 * the last one, because it may have been acknowledged.
 */
final class LogSegment implements Closeable {
    private static final Logger logger = LoggerFactory.getLogger(LogSegment.class);
    private static final Pattern NAME_PATTERN = Pattern.compile("(0\\d{18})\\.log");

    private final Path file;
    private final long firstIndex;
    private final FileChannel writeChannel;
    // Not a channel: JRaft interrupts some of its threads, and an interrupted read closes a channel.
    private final RandomAccessFile reader;
    // The offset of each record, then the end of the last one.
    private final IntArrayList offsets = IntArrayList.of(0);

    private LogSegment(Path file, long firstIndex) throws IOException {
        this.file = file;
        this.firstIndex = firstIndex;
        writeChannel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        reader = new RandomAccessFile(file.toFile(), "r");
    }

    static LogSegment createSegment(Path directory, long firstIndex) throws IOException {
        var segment =
                new LogSegment(directory.resolve(String.format(Locale.ROOT, "%019d.log", firstIndex)), firstIndex);
        DurableFiles.syncPath(directory);
        return segment;
    }

    /** Opens an existing file. The segment has no entries until {@link #loadEntries} is called. */
    static LogSegment openSegment(Path file) throws IOException {
        Matcher matcher = NAME_PATTERN.matcher(file.getFileName().toString());
        if (!matcher.matches()) {
            throw new IOException("%s is not a log segment. Move it out of that directory.".formatted(file));
        }
        return new LogSegment(file, Long.parseLong(matcher.group(1)));
    }

    /** Verifies every record and passes its entry to {@code visitor}. Only the last segment may have a torn tail. */
    void loadEntries(boolean isLastSegment, StorageDevice device, Consumer<LogEntry> visitor) throws IOException {
        byte[] content = Files.readAllBytes(file);
        var records = new LogRecords(content);
        int offset = 0;
        int lastAppendOffset = 0;
        for (int length; (length = records.verifyRecord(offset)) != LogRecords.INVALID_LENGTH; ) {
            visitor.accept(decodePayload(content, offset, length, getNextIndex()));
            if (records.hasFirstTerminator(offset, length)) {
                lastAppendOffset = offset;
            }
            offset += LogRecords.OVERHEAD_BYTES + length;
            offsets.add(offset);
        }
        if (offset < content.length) {
            if (!isLastSegment || !records.isTornRecord(offset)) {
                throw createDamageException(getNextIndex());
            }
            logger.warn("Dropping a torn tail of {} bytes from {}", content.length - offset, file);
        }
        try {
            writeChannel.truncate(offset);
            if (isLastSegment) {
                // After a crash between a failed sync and its truncation, these pages are clean but not on the disk.
                writeRecords(
                        ByteBuffer.wrap(content).slice(lastAppendOffset, offset - lastAppendOffset),
                        lastAppendOffset,
                        device);
            }
            // A killed process may have left these entries in the page cache only.
            device.syncLogSegment(writeChannel);
        } catch (IOException e) {
            throw new IOException("cannot write %s: %s".formatted(file, e.getMessage()), e);
        }
    }

    /** Appends and syncs {@code entries}. After a failure the segment must not be modified again. */
    void appendEntries(List<LogEntry> entries, StorageDevice device) throws IOException {
        List<byte[]> payloads = entries.stream().map(V2Encoder.INSTANCE::encode).toList();
        ByteBuffer records = ByteBuffer.allocate(payloads.stream()
                .mapToInt(payload -> LogRecords.OVERHEAD_BYTES + payload.length)
                .sum());
        int startOffset = getSizeBytes();
        var endOffsets = new IntArrayList(payloads.size());
        for (byte[] payload : payloads) {
            LogRecords.putRecord(records, payload);
            endOffsets.add(Math.addExact(startOffset, records.position()));
        }
        records.flip();
        try {
            writeRecords(records, startOffset, device);
            device.syncLogSegment(writeChannel);
        } catch (IOException e) {
            // After a failed sync Linux may keep the pages cached and clean. A restarted process would read them,
            // sync nothing, and acknowledge entries that are not on the disk.
            try {
                writeChannel.truncate(startOffset);
            } catch (IOException truncateFailure) {
                e.addSuppressed(truncateFailure);
            }
            throw new IOException("cannot append to %s: %s".formatted(file, e.getMessage()), e);
        }
        synchronized (this) {
            offsets.addAll(endOffsets);
        }
    }

    /** Unlike a failed sync, a failed write can be repeated. */
    private void writeRecords(ByteBuffer records, int startOffset, StorageDevice device) throws IOException {
        while (records.hasRemaining()) {
            try {
                writeChannel.write(records, startOffset + records.position());
            } catch (IOException e) {
                if (!device.releaseReserve()) {
                    throw e;
                }
            }
        }
    }

    /** Returns the entry at {@code index}, or null if this segment does not hold it. */
    synchronized @Nullable LogEntry readEntry(long index) throws IOException {
        if (index < firstIndex || index >= getNextIndex()) {
            return null;
        }
        int recordIndex = (int) (index - firstIndex);
        int offset = offsets.getInt(recordIndex);
        byte[] record = new byte[offsets.getInt(recordIndex + 1) - offset];
        reader.seek(offset);
        reader.readFully(record);
        int length = new LogRecords(record).verifyRecord(0);
        if (length == LogRecords.INVALID_LENGTH) {
            throw createDamageException(index);
        }
        return decodePayload(record, 0, length, index);
    }

    void truncateSuffix(long lastIndexKept) throws IOException {
        synchronized (this) {
            offsets.size((int) (Math.min(lastIndexKept + 1, getNextIndex()) - firstIndex) + 1);
        }
        writeChannel.truncate(getSizeBytes());
        writeChannel.force(true);
    }

    /** Fails if the file is missing: it may return with an unmounted disk, and would then leave a gap in the log. */
    void deleteFile() throws IOException {
        close();
        Files.delete(file);
        DurableFiles.syncParent(file);
    }

    long getFirstIndex() {
        return firstIndex;
    }

    synchronized long getNextIndex() {
        return firstIndex + offsets.size() - 1;
    }

    synchronized int getSizeBytes() {
        return offsets.getInt(offsets.size() - 1);
    }

    @Override
    public synchronized void close() throws IOException {
        offsets.size(1);
        reader.close();
        writeChannel.close();
    }

    private LogEntry decodePayload(byte[] content, int offset, int length, long index) throws IOException {
        int payloadOffset = offset + LogRecords.HEADER_BYTES;
        byte[] payload = Arrays.copyOfRange(content, payloadOffset, payloadOffset + length);
        LogEntry entry;
        try {
            entry = V2Decoder.INSTANCE.decode(payload);
        } catch (RuntimeException e) {
            throw new DamagedStateException("%s has an invalid entry at log index %d".formatted(file, index), e);
        }
        if (entry == null
                || entry.getId().getIndex() != index
                || (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION && entry.getPeers() == null)) {
            throw createDamageException(index);
        }
        return entry;
    }

    private IOException createDamageException(long index) {
        return new DamagedStateException("%s has a damaged record at log index %d".formatted(file, index));
    }
}
