package io.leasefs.metadata.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.leasefs.metadata.raft.StorageDevice;
import io.leasefs.metadata.raft.consensus.TestGroup;
import io.leasefs.protocol.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentLogTest {
    @TempDir
    Path directory;

    private final List<Throwable> fatalErrors = new ArrayList<>();

    private SegmentLog openLog(long segmentSizeBytes) throws IOException {
        return new SegmentLog(directory, segmentSizeBytes, StorageDevice.LOCAL, fatalErrors::add);
    }

    private static LogEntry createEntry(long index, long term) {
        var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(index, term));
        entry.setData(ByteBuffer.wrap(new byte[] {(byte) index, 0, 0}));
        return entry;
    }

    private static void appendEntries(SegmentLog log, long firstIndex, long lastIndex, long term) {
        for (long index = firstIndex; index <= lastIndex; index++) {
            assertThat(log.appendEntry(createEntry(index, term))).isTrue();
        }
    }

    private Path writeSegment(int entryCount) throws IOException {
        SegmentLog log = openLog(1 << 20);
        appendEntries(log, 1, entryCount, 1);
        log.shutdown();
        return DurableFiles.listDirectory(directory).getFirst();
    }

    /** Only a write makes the kernel repeat a write-back that has failed. */
    @Test
    void writesTheLastAppendAgainAtAStart() throws IOException {
        Path segment = writeSegment(3);
        byte[] content = Files.readAllBytes(segment);
        Files.setLastModifiedTime(segment, FileTime.fromMillis(0));

        openLog(1 << 20).shutdown();

        assertThat(Files.getLastModifiedTime(segment).toMillis()).isPositive();
        assertThat(segment).hasBinaryContent(content);
    }

    @Test
    void detectsBitFlipAtEveryOffsetIncludingLastRecord() throws IOException {
        Path segment = writeSegment(3);
        byte[] content = Files.readAllBytes(segment);

        for (int offset = 0; offset < content.length; offset++) {
            TestGroup.flipBit(segment, offset);
            assertThatThrownBy(() -> openLog(1 << 20), "offset %d", offset).hasMessageContaining("damaged record");
            Files.write(segment, content);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropsTailThatIsTornAtAnyOffset(boolean isZeroFilled) throws IOException {
        Path segment = writeSegment(2);
        byte[] content = Files.readAllBytes(segment);

        for (int length = 0; length < content.length; length++) {
            Files.write(segment, Arrays.copyOf(Arrays.copyOf(content, length), isZeroFilled ? content.length : length));
            SegmentLog log = openLog(1 << 20);
            long expectedLastIndex = length / (content.length / 2);
            assertThat(log.getLastLogIndex()).isEqualTo(expectedLastIndex);
            appendEntries(log, expectedLastIndex + 1, 2, 1);
            log.shutdown();
            assertThat(segment).hasBinaryContent(content);
        }
    }

    @Test
    void keepsTruncationsAcrossRestart() throws IOException {
        SegmentLog log = openLog(100);
        appendEntries(log, 1, 30, 1);
        log.truncateSuffix(18);
        appendEntries(log, 19, 22, 2);
        log.truncatePrefix(11);
        log.purgeSegments();
        assertThat(log.getEntry(1))
                .as("an entry that a concurrent reader still expects")
                .isNotNull();
        log.purgeSegments();
        log.shutdown();

        log = openLog(100);
        assertThat(log.getFirstLogIndex()).isBetween(7L, 11L);
        assertThat(log.getLastLogIndex()).isEqualTo(22);
        assertThat(log.getEntry(18)).isEqualTo(createEntry(18, 1));
        assertThat(log.getEntry(19)).isEqualTo(createEntry(19, 2));

        log.truncatePrefix(50);
        appendEntries(log, 50, 51, 3);
        log.shutdown();
        log = openLog(100);
        assertThat(log.getFirstLogIndex()).isEqualTo(50);
        log.shutdown();
    }

    @Test
    void purgeInUnmountedDirectoryFailsAndLeavesNoGap(@TempDir Path otherDirectory) throws IOException {
        SegmentLog log = openLog(1);
        appendEntries(log, 1, 10, 1);
        log.truncatePrefix(4);
        log.purgeSegments();

        Path hiddenDirectory = Files.move(directory, otherDirectory.resolve("hidden"));
        assertThatThrownBy(log::purgeSegments).isInstanceOf(IOException.class);
        Files.move(hiddenDirectory, directory);
        log.shutdown();

        SegmentLog reopenedLog = openLog(1);
        assertThat(reopenedLog.getFirstLogIndex()).isEqualTo(1);
        assertThat(reopenedLog.getLastLogIndex()).isEqualTo(10);
        reopenedLog.shutdown();
    }

    @Test
    void truncationInUnmountedDirectoryIsFatal(@TempDir Path otherDirectory) throws IOException {
        SegmentLog log = openLog(1);
        appendEntries(log, 1, 10, 1);

        Path hiddenDirectory = Files.move(directory, otherDirectory.resolve("hidden"));
        boolean isTruncated = log.truncateSuffix(5);
        Files.move(hiddenDirectory, directory);
        log.shutdown();

        assertThat(isTruncated).isFalse();
        assertThat(fatalErrors).hasSize(1);
    }

    @Test
    void finishesInterruptedPurgeButKeepsEntriesForSlowFollowers() throws IOException {
        SegmentLog log = openLog(1);
        appendEntries(log, 1, 10, 1);
        long segmentBytes = log.getSizeBytes() / 10;

        log.finishPurge(8, 3 * segmentBytes);
        log.shutdown();

        SegmentLog reopenedLog = openLog(1);
        assertThat(reopenedLog.getFirstLogIndex()).isEqualTo(5);
        assertThat(reopenedLog.getLastLogIndex()).isEqualTo(10);
        reopenedLog.shutdown();
    }

    @Test
    void detectsMissingSegment() throws IOException {
        SegmentLog log = openLog(1);
        appendEntries(log, 1, 3, 1);
        log.shutdown();
        Files.delete(DurableFiles.listDirectory(directory).get(1));

        assertThatThrownBy(() -> openLog(1)).hasMessageContaining("does not continue at log index 2");
    }

    @Test
    void damageFoundByReadIsFatalAndEndsAppends() throws IOException {
        Path segment = writeSegment(3);
        SegmentLog log = openLog(1 << 20);
        TestGroup.flipMiddleBit(segment);

        assertThat(log.getEntry(2)).isNull();
        assertThat(fatalErrors).hasSize(1);
        assertThat(log.appendEntry(createEntry(4, 1))).isFalse();
        log.shutdown();
    }

    /** Writes three appends: entry 1, entries 2 to 4 and, if {@code hasLaterAppend}, entry 5. Returns each end offset. */
    private int[] writeAppends(int secondAppendOffset, boolean hasLaterAppend) throws IOException {
        MoreFiles.deleteDirectoryContents(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        int firstDataBytes = secondAppendOffset - (getRecordBytes(createLargeEntry(1, 200)) - 200);
        List<LogEntry> entries = IntStream.rangeClosed(1, 5)
                .mapToObj(index -> createLargeEntry(index, index == 1 ? firstDataBytes : 600))
                .toList();
        SegmentLog log = openLog(1 << 20);
        log.appendEntry(entries.getFirst());
        log.appendEntries(entries.subList(1, 4));
        if (hasLaterAppend) {
            log.appendEntry(entries.getLast());
        }
        log.shutdown();
        int[] endOffsets =
                entries.stream().mapToInt(SegmentLogTest::getRecordBytes).toArray();
        Arrays.parallelPrefix(endOffsets, Integer::sum);
        assertThat(endOffsets[0]).isEqualTo(secondAppendOffset);
        return endOffsets;
    }

    private static LogEntry createLargeEntry(long index, int dataBytes) {
        LogEntry entry = createEntry(index, 1);
        entry.setData(ByteBuffer.wrap("x".repeat(dataBytes).getBytes(StandardCharsets.UTF_8)));
        return entry;
    }

    private static int getRecordBytes(LogEntry entry) {
        return LogRecords.OVERHEAD_BYTES + V2Encoder.INSTANCE.encode(entry).length;
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 502, 508, 509, 510, 511, 512})
    void dropsUnsyncedAppendOfWhichAnySectorsPersisted(int appendOffset) throws IOException {
        int[] endOffsets = writeAppends(appendOffset, false);
        Path segment = DurableFiles.listDirectory(directory).getFirst();
        byte[] content = Files.readAllBytes(segment);
        int sectorCount = Math.ceilDiv(content.length, 512);
        for (int lostSectors = 1; lostSectors < 1 << sectorCount; lostSectors++) {
            byte[] tornContent = content.clone();
            for (int offset = appendOffset; offset < content.length; offset++) {
                if ((lostSectors >> (offset / 512) & 1) == 1) {
                    tornContent[offset] = 0;
                }
            }
            int mismatchOffset = Arrays.mismatch(content, tornContent);
            int intactBytes = mismatchOffset < 0 ? content.length : mismatchOffset;
            Files.write(segment, tornContent);

            SegmentLog log = openLog(1 << 20);

            assertThat(log.getLastLogIndex())
                    .as("lost sectors %s", Integer.toBinaryString(lostSectors))
                    .isEqualTo(IntStream.of(endOffsets)
                            .filter(offset -> offset <= intactBytes)
                            .count());
            log.shutdown();
        }
    }

    @Test
    void zeroedSectorBeforeLaterAppendIsDamage() throws IOException {
        writeAppends(300, true);
        Path segment = DurableFiles.listDirectory(directory).getFirst();
        byte[] content = Files.readAllBytes(segment);
        Arrays.fill(content, 1024, 1536, (byte) 0);
        Files.write(segment, content);

        assertThatThrownBy(() -> openLog(1 << 20)).hasMessageContaining("damaged record at log index 3");
    }

    @Test
    void bitFlipInHeaderThatStartsWithZerosAtSectorEndIsDamage() throws IOException {
        writeAppends(510, false);
        TestGroup.flipBit(DurableFiles.listDirectory(directory).getFirst(), 515);

        assertThatThrownBy(() -> openLog(1 << 20)).hasMessageContaining("damaged record at log index 2");
    }
}
