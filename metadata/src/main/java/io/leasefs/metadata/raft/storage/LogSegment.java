package io.leasefs.metadata.raft.storage;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import io.leasefs.metadata.raft.StorageDevice;
import io.leasefs.protocol.Crc32c;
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
 * <p>A record is the payload length, the CRC32C of that length, the CRC32C of the payload, the payload and a nonzero
 * terminator. An interrupted append leaves a record that passes the end of the file or ends in zeros. Any other
 * invalid record is damage, even if it is the last one, because it may have been acknowledged.
 */
final class LogSegment implements Closeable {
    private static final Logger logger = LoggerFactory.getLogger(LogSegment.class);
    private static final Pattern NAME_PATTERN = Pattern.compile("(0\\d{18})\\.log");
    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final int OVERHEAD_BYTES = HEADER_BYTES + 1;
    private static final byte TERMINATOR = (byte) 0xff;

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
            throw new IOException("%s is not a log segment".formatted(file));
        }
        return new LogSegment(file, Long.parseLong(matcher.group(1)));
    }

    /** Verifies every record and passes its entry to {@code visitor}. Only the last segment may have a torn tail. */
    void loadEntries(boolean isLastSegment, Consumer<LogEntry> visitor) throws IOException {
        byte[] content = Files.readAllBytes(file);
        int writtenBytes = content.length;
        while (isLastSegment && writtenBytes > 0 && content[writtenBytes - 1] == 0) {
            writtenBytes--;
        }
        int offset = 0;
        while (writtenBytes - offset >= HEADER_BYTES) {
            long endOffset = (long) offset + OVERHEAD_BYTES + readPayloadLength(content, offset, getNextIndex());
            if (endOffset > writtenBytes) {
                break;
            }
            visitor.accept(decodeRecord(content, offset, getNextIndex()));
            offset = (int) endOffset;
            offsets.add(offset);
        }
        if (offset < content.length) {
            if (!isLastSegment) {
                throw createDamageException(getNextIndex());
            }
            logger.warn("Dropping a torn tail of {} bytes from {}", content.length - offset, file);
            writeChannel.truncate(offset);
        }
        // A killed process may have left these entries in the page cache only.
        writeChannel.force(true);
    }

    /** Appends and syncs {@code entries}. After a failure the segment must not be modified again. */
    void appendEntries(List<LogEntry> entries, StorageDevice device) throws IOException {
        List<byte[]> payloads = entries.stream().map(V2Encoder.INSTANCE::encode).toList();
        ByteBuffer records = ByteBuffer.allocate(payloads.stream()
                .mapToInt(payload -> OVERHEAD_BYTES + payload.length)
                .sum());
        int startOffset = getSizeBytes();
        var endOffsets = new IntArrayList(payloads.size());
        for (byte[] payload : payloads) {
            int headerOffset = records.position();
            records.putInt(payload.length)
                    .putInt(Crc32c.computeChecksum(records.slice(headerOffset, Integer.BYTES)))
                    .putInt(Crc32c.computeChecksum(ByteBuffer.wrap(payload)))
                    .put(payload)
                    .put(TERMINATOR);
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
        return decodeRecord(record, 0, index);
    }

    void truncateSuffix(long lastIndexKept) throws IOException {
        synchronized (this) {
            offsets.size((int) (Math.min(lastIndexKept + 1, getNextIndex()) - firstIndex) + 1);
        }
        writeChannel.truncate(getSizeBytes());
        writeChannel.force(true);
    }

    void deleteFile() throws IOException {
        close();
        DurableFiles.deletePath(file);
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

    private int readPayloadLength(byte[] content, int offset, long index) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        int length = buffer.getInt(offset);
        if (length < 0
                || buffer.getInt(offset + Integer.BYTES)
                        != Crc32c.computeChecksum(buffer.slice(offset, Integer.BYTES))) {
            throw createDamageException(index);
        }
        return length;
    }

    private LogEntry decodeRecord(byte[] content, int offset, long index) throws IOException {
        int payloadOffset = offset + HEADER_BYTES;
        int length = readPayloadLength(content, offset, index);
        if (length >= content.length - payloadOffset || content[payloadOffset + length] != TERMINATOR) {
            throw createDamageException(index);
        }
        byte[] payload = Arrays.copyOfRange(content, payloadOffset, payloadOffset + length);
        int expectedChecksum = ByteBuffer.wrap(content).getInt(payloadOffset - Integer.BYTES);
        if (expectedChecksum != Crc32c.computeChecksum(ByteBuffer.wrap(payload))) {
            throw createDamageException(index);
        }
        LogEntry entry;
        try {
            entry = V2Decoder.INSTANCE.decode(payload);
        } catch (RuntimeException e) {
            throw new IOException("%s has an invalid entry at log index %d".formatted(file, index), e);
        }
        if (entry == null
                || entry.getId().getIndex() != index
                || (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION && entry.getPeers() == null)) {
            throw createDamageException(index);
        }
        return entry;
    }

    private IOException createDamageException(long index) {
        return new IOException("%s has a damaged record at log index %d".formatted(file, index));
    }
}
