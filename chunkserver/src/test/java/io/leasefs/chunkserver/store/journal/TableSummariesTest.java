package io.leasefs.chunkserver.store.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.disk.LocalDisk;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.wire.JournalAppend;
import io.leasefs.chunkserver.wire.JournalDescriptor;
import io.leasefs.chunkserver.wire.JournalRecord;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The model of a replay with summaries is one that reads every table from its batch, as release 0.4.0 does. */
final class TableSummariesTest {
    private static final long SIZE_BYTES = 3 * TableSummaries.INTERVAL_BYTES;
    private static final ByteBuffer PAYLOAD = ByteBuffer.allocateDirect(1 << 20);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void replayFindsSameRecordsAfterRestartsAndWraps(long seed) throws IOException {
        var journal = new TestJournal(seed);
        for (int index = 0; index < 5; index++) {
            journal.appendBytes(journal.scheduler.getRandom().nextLong(2 * TableSummaries.INTERVAL_BYTES));
            JournalDescriptor descriptor = journal.descriptor;
            journal.appendBytes(journal.scheduler.getRandom().nextLong(SIZE_BYTES / 8));

            assertThat(journal.replayRecords(descriptor)).isEqualTo(journal.replayWithoutSummaries(descriptor));
            if (journal.scheduler.drawChance(0.5)) {
                journal.restartWriter();
            }
        }
        assertThat(journal.descriptor.hasSummary()).isTrue();
    }

    @Test
    void replayReadsNoSummarizedTableAndSurvivesDamagedSummary() throws IOException {
        var journal = new TestJournal(1);
        journal.appendBytes(TableSummaries.INTERVAL_BYTES + (8 << 20));
        JournalDescriptor descriptor = journal.descriptor;
        Records expectedRecords = journal.replayWithoutSummaries(descriptor);

        journal.zeroBytes(16 << 20, 16 << 20);
        assertThat(journal.replayRecords(descriptor)).isEqualTo(expectedRecords);

        journal.zeroBytes(
                descriptor.getSummary().getAddress(), descriptor.getSummary().getLength());
        assertThat(journal.replayRecords(descriptor)).isEqualTo(journal.replayWithoutSummaries(descriptor));
        assertThat(journal.replayRecords(descriptor).hasLostRecords()).isTrue();
    }

    @Test
    void summaryDoesNotHideRollbackOfDataDisk() throws IOException {
        var journal = new TestJournal(1);
        journal.appendBytes(TableSummaries.INTERVAL_BYTES + (8 << 20));
        JournalDescriptor oldDescriptor = journal.descriptor;
        journal.appendBytes(SIZE_BYTES - oldDescriptor.getSyncedAddress() + (8 << 20));

        assertThat(journal.replayRecords(oldDescriptor)).isEqualTo(journal.replayWithoutSummaries(oldDescriptor));
        assertThat(journal.replayRecords(oldDescriptor).hasLostRecords()).isTrue();
    }

    private record Records(Map<Long, List<Object>> bySerialNumber, long endAddress, boolean hasLostRecords) {}

    /** A journal on a real file that retains up to two thirds of its size. */
    private final class TestJournal implements JournalWriter.Listener {
        final Scheduler scheduler;
        JournalDescriptor descriptor = JournalDescriptor.newBuilder()
                .setId(1)
                .setSalt(2)
                .setIsExternal(true)
                .setSizeBytes(SIZE_BYTES)
                .build();

        private final Disk disk = new LocalDisk(directory);
        private final SimulatedProcess process;
        private final EventLoop loop;
        private final List<Long> batchAddresses = new ArrayList<>();
        private JournalWriter writer;

        TestJournal(long seed) throws IOException {
            scheduler = new Scheduler(seed);
            process = new SimulatedNetwork(scheduler).addHost("host").startProcess();
            loop = process.createLoop();
            DirectoryMarker.createMarker(disk);
            RingFile.createFile(disk, descriptor).close();
            restartWriter();
        }

        void restartWriter() throws IOException {
            JournalReplay replay = JournalReplay.replayJournal(disk, descriptor);
            var device = new AttachedDisk(disk, process.createWorkerPool(1_000_000));
            writer = new JournalWriter(loop, device, replay.ring, descriptor, replay.endAddress, this);
        }

        /** A later call moves the trim address only when it needs the space. */
        void appendBytes(long byteCount) {
            long endAddress = writer.getEndAddress() + byteCount;
            long trimAddress = descriptor.getTrimAddress();
            while (writer.getEndAddress() < endAddress) {
                while (writer.getEndAddress() - trimAddress > SIZE_BYTES * (byteCount > SIZE_BYTES / 8 ? 4 : 6) / 7) {
                    trimAddress = batchAddresses.removeFirst();
                }
                writer.trimJournal(trimAddress);
                appendBatch();
            }
            scheduler.runFor(Duration.ofSeconds(1));
            descriptor = writer.summaries
                    .describeSummary(descriptor.toBuilder())
                    .setTrimAddress(trimAddress)
                    .setSyncedAddress(writer.getEndAddress())
                    .build();
        }

        Records replayWithoutSummaries(JournalDescriptor replayed) throws IOException {
            return replayRecords(replayed.toBuilder().clearSummary().build());
        }

        Records replayRecords(JournalDescriptor replayed) throws IOException {
            JournalReplay replay = JournalReplay.replayJournal(disk, replayed);
            replay.ring.close();
            return new Records(
                    replay.replicas.entrySet().stream()
                            .collect(Collectors.toMap(
                                    Map.Entry::getKey,
                                    entry -> List.of(
                                            entry.getValue().getExtents(),
                                            entry.getValue().getHeaderAddress(),
                                            entry.getValue().getSyncedBytes()))),
                    replay.endAddress,
                    !replay.lostRecords.isEmpty());
        }

        void zeroBytes(long position, int lengthBytes) throws IOException {
            try (DiskFile file = disk.openFile(RingFile.formatPath(descriptor))) {
                file.writeBytes(position, ByteBuffer.allocate(lengthBytes));
            }
        }

        @Override
        public void onUsedBytesChange() {}

        @Override
        public void onThrottling() {}

        @Override
        public void onPersistentFailure(IOException cause) {
            throw new AssertionError(cause);
        }

        private void appendBatch() {
            List<CompletableFuture<JournalExtent>> results = new ArrayList<>();
            for (int serialNumber = 1; serialNumber <= 3; serialNumber++) {
                int lengthBytes = scheduler.getRandom().nextInt(1, PAYLOAD.capacity());
                JournalRecord.Builder record = JournalRecord.newBuilder().setSerialNumber(serialNumber);
                if (scheduler.drawChance(0.1)) {
                    record.setHeader(JournalFormat.encodeHeader(StoreFixture.HEADER));
                    results.add(writer.submitControl(record.build()));
                } else {
                    record.setAppend(JournalAppend.newBuilder()
                            .setPosition(writer.getEndAddress())
                            .setLength(lengthBytes));
                    results.add(writer.submitData(
                            record.build(),
                            List.of(PAYLOAD.slice(0, lengthBytes)),
                            RecordQueue.EXEMPT_SHARE,
                            true,
                            false));
                }
            }
            assertThat(scheduler.runUntil(
                            () -> results.stream().allMatch(CompletableFuture::isDone), Duration.ofMinutes(1)))
                    .isTrue();
            batchAddresses.add(results.getFirst().join().batchAddress());
        }
    }
}
