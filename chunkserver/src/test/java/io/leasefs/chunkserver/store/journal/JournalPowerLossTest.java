package io.leasefs.chunkserver.store.journal;

import static io.leasefs.chunkserver.store.StoreFixture.createHeader;
import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.TestPackets;
import io.leasefs.chunkserver.store.AppendListener;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.testkit.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Interrupts a workload, which fills its journal several times, before each of its writes, syncs, renames and deletions. */
final class JournalPowerLossTest {
    private static final int CHUNK_COUNT = 8;
    private static final int FLUSH_COUNT = 14;
    private static final int FLUSH_BYTES = 9000;
    private static final long FENCE_VERSION = 9;

    enum Fault {
        POWER_LOSS,
        /** The next process must not rely on the page cache, which a power loss during its start then drops. */
        CRASH_THEN_POWER_LOSS,
        FAILED_SYNC_THEN_POWER_LOSS
    }

    private JournalFixture journal;
    private StoreFixture fixture;
    private int remainingOperationCount;

    @ParameterizedTest
    @CsvSource({
        "false, POWER_LOSS", "true, POWER_LOSS",
        "false, CRASH_THEN_POWER_LOSS", "true, CRASH_THEN_POWER_LOSS",
        "false, FAILED_SYNC_THEN_POWER_LOSS", "true, FAILED_SYNC_THEN_POWER_LOSS"
    })
    void keepsEveryConfirmedStep(boolean isExternal, Fault fault) throws IOException {
        int operationCount = 0;
        do {
            operationCount++;
        } while (runWorkload(isExternal, fault, operationCount));

        assertThat(operationCount).isGreaterThan(150);
    }

    /** Returns whether the workload had {@code operationCount} operations. */
    private boolean runWorkload(boolean isExternal, Fault fault, int operationCount) throws IOException {
        journal = new JournalFixture(operationCount, isExternal, JournalFixture.SMALL_BYTES);
        fixture = journal.fixture;
        fixture.simulatedDisk.disableJournal();
        remainingOperationCount = operationCount;
        for (SimulatedDisk disk : List.of(fixture.simulatedDisk, journal.journalDisk)) {
            disk.observeOperations(_ -> injectFault(disk, fault));
        }
        List<Chunk> chunks =
                IntStream.range(0, CHUNK_COUNT).mapToObj(Chunk::new).toList();
        chunks.forEach(Chunk::startChunk);
        fixture.scheduler.runUntil(() -> !fixture.host.isRunning(), Duration.ofSeconds(5));
        boolean wasInterrupted = remainingOperationCount <= 0;
        fixture.simulatedDisk.clearTransientFaults();
        journal.journalDisk.clearTransientFaults();
        remainingOperationCount = 0;

        for (int startCount = 0; startCount < 2; startCount++) {
            Map<Integer, StoredReplica> replicas = journal.restartStore();
            assertThat(fixture.store.hasLostRecords())
                    .as("operation %d", operationCount)
                    .isFalse();
            for (Chunk chunk : chunks) {
                chunk.verifyReplica(replicas.get(chunk.index), fault, "operation " + operationCount);
            }
            if (fault != Fault.CRASH_THEN_POWER_LOSS) {
                // The loaded replicas leave the journal meanwhile.
                fixture.scheduler.runFor(Duration.ofMinutes(operationCount % 4 == 0 ? 3 : 0));
            }
        }
        return wasInterrupted;
    }

    private void injectFault(SimulatedDisk disk, Fault fault) {
        if (--remainingOperationCount == 0) {
            switch (fault) {
                case POWER_LOSS -> fixture.host.cutPower();
                case CRASH_THEN_POWER_LOSS -> fixture.host.crashProcess();
                case FAILED_SYNC_THEN_POWER_LOSS -> disk.failNextSyncs(1);
            }
        }
    }

    /** By its index a chunk stays empty, stays open, or is fenced, sealed or deleted. */
    private final class Chunk {
        final int index;
        final List<UnsealedReplica> created = new ArrayList<>();
        long confirmedBytes;
        boolean isFenced;
        boolean isSealed;
        boolean isDeleting;
        boolean isDeleted;

        Chunk(int index) {
            this.index = index;
        }

        void startChunk() {
            fixture.store.createReplica(createHeader(index)).thenAccept(replica -> {
                created.add(replica);
                if (index > 0) {
                    appendFlush(replica);
                }
            });
        }

        void appendFlush(UnsealedReplica replica) {
            if (confirmedBytes == (long) FLUSH_COUNT * FLUSH_BYTES) {
                endChunk(replica);
                return;
            }
            replica.appendPackets(
                    TestPackets.createPacket(
                            fixture.process.getAllocator(),
                            replica.getPacketEpoch(),
                            confirmedBytes,
                            FLUSH_BYTES,
                            true),
                    new AppendListener() {
                        @Override
                        public void onDurable(Progress durable) {
                            confirmedBytes = durable.getEndOffset();
                            appendFlush(replica);
                        }

                        @Override
                        public void onAppendFailure(IOException cause) {}
                    });
        }

        void endChunk(UnsealedReplica replica) {
            CompletableFuture<Void> fence = index % 2 == 0
                    ? replica.fenceReplica(FENCE_VERSION).thenRun(() -> isFenced = true)
                    : CompletableFuture.completedFuture(null);
            if (index >= 3 && index <= 6) {
                fence.thenCompose(_ -> replica.sealReplica(0, confirmedBytes)).thenAccept(sealedReplica -> {
                    isSealed = true;
                    if (index >= 5) {
                        deleteReplica(sealedReplica);
                    }
                });
            } else if (index == 7) {
                deleteReplica(replica);
            }
        }

        void deleteReplica(StoredReplica replica) {
            isDeleting = true;
            replica.deleteReplica().thenRun(() -> isDeleted = true);
        }

        /** What a load reports counts as confirmed for the next one. */
        void verifyReplica(StoredReplica replica, Fault fault, String context) throws IOException {
            String description = context + ", chunk " + index;
            if (replica == null) {
                assertThat(created.isEmpty() || isDeleting).as(description).isTrue();
                return;
            }
            // The failed sync may be that of the release.
            assertThat(isDeleted && fault != Fault.FAILED_SYNC_THEN_POWER_LOSS)
                    .as(description)
                    .isFalse();
            if (isDeleting) {
                return;
            }
            assertThat(replica.readExtent().getEndOffset()).as(description).isGreaterThanOrEqualTo(confirmedBytes);
            confirmedBytes = replica.readExtent().getEndOffset();
            verifyRange(replica, 0, confirmedBytes);
            assertThat(!isFenced || replica.getVersion() == FENCE_VERSION)
                    .as(description)
                    .isTrue();
            assertThat(!isSealed || replica instanceof SealedReplica)
                    .as(description)
                    .isTrue();
            if (replica instanceof UnsealedReplica unsealed && unsealed.getDamage() != null) {
                assertThat(unsealed.getDamage().getTail()).as(description).isNotEqualTo(ReplicaDamage.Tail.DAMAGED);
            }
        }
    }
}
