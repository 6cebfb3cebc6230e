package io.leasefs.chunkserver.store.journal;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.TestPackets;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.testkit.SimulatedDisk.Operation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What reaches the data disk and when, and what happens if it cannot. */
final class DestagingTest {
    private static final int FLUSH_BYTES = 60_000;

    private final List<Operation> operations = new ArrayList<>();
    private JournalFixture journal;
    private StoreFixture fixture;

    @Test
    void creationFlushReadAndFenceNeedOnlyTheJournalDevice() throws IOException {
        startStore(true, 4 << 20);
        fixture.simulatedDisk.stallFor(Duration.ofHours(1));
        fixture.simulatedDisk.setOpenFault(_ -> new IOException("the data disk was read"));

        UnsealedReplica replica = journal.createReplica(0);
        journal.appendFlush(replica, FLUSH_BYTES);
        fixture.waitFor(replica.verifyPackets());
        fixture.waitFor(replica.fenceReplica(9));

        assertThat(replica.findReadExecutor(0, FLUSH_BYTES)).isNotNull();
        assertThat(verifyRange(replica, 0, FLUSH_BYTES)).isEqualTo(FLUSH_BYTES);
        assertThat(replica.getDamage()).isNull();
    }

    @Test
    void chunkCostsTheDataDiskOneSyncOfItsFile() throws IOException {
        startStore(true, 128 << 20);
        UnsealedReplica replica = journal.createReplica(0);
        for (int count = 0; count < 400; count++) {
            journal.appendFlush(replica, FLUSH_BYTES);
        }
        fixture.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(fixture.store.describeJournal().backlogBytes()).isBetween(1L, 8L << 20);

        StoredReplica sealed = fixture.waitFor(replica.sealReplica(0, 400L * FLUSH_BYTES));

        assertThat(countReplicaOperations(Operation.Type.SYNC_FILE)).isOne();
        assertThat(fixture.store.describeJournal().backlogBytes()).isZero();
        assertThat(verifyRange(sealed, 0, 400L * FLUSH_BYTES)).isEqualTo(400L * FLUSH_BYTES);
    }

    @Test
    void slowFeedIsDestagedFromMemoryBesideAFastOne() throws IOException {
        startStore(false, 256 << 20);
        UnsealedReplica slowReplica = journal.createReplica(0);
        journal.appendFlush(slowReplica, 20_000);
        fixture.simulatedDisk.makeSectorUnreadable(journal.getJournalPath(), 15_000);
        UnsealedReplica fastReplica = journal.createReplica(1);
        for (int count = 0; count < 1200; count++) {
            journal.appendFlush(fastReplica, FLUSH_BYTES);
        }

        StoredReplica sealed = fixture.waitFor(slowReplica.sealReplica(0, 20_000));

        assertThat(verifyRange(sealed, 0, 20_000)).isEqualTo(20_000);
    }

    @Test
    void reservedReplicaOutlivesManyPassesWithoutAFile() {
        startStore(true, JournalFixture.SMALL_BYTES);
        journal.createReplica(0);
        UnsealedReplica replica = journal.createReplica(1);
        for (int count = 0; count < 200; count++) {
            journal.appendFlush(replica, 10_000);
        }

        assertThat(fixture.listReplicaPaths()).hasSize(1);
        assertThat(journal.restartStore()).containsOnlyKeys(0, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bulkBytesBypassTheJournalUnlessTheWriterHasFlushed(boolean hasFlushed) throws IOException {
        startStore(true, 256 << 20);
        UnsealedReplica replica = journal.createReplica(0);
        if (hasFlushed) {
            journal.appendFlush(replica, 1);
        }
        long offset = replica.getDurable().getEndOffset();
        for (int count = 0; count < 640; count++, offset += Packets.MAX_PAYLOAD_BYTES) {
            replica.deferPackets(
                    TestPackets.createPacket(
                            fixture.process.getAllocator(),
                            replica.getPacketEpoch(),
                            offset,
                            Packets.MAX_PAYLOAD_BYTES,
                            false),
                    fixture);
        }
        long endOffset = offset;
        fixture.waitUntil(() -> replica.getDurable().getEndOffset() == endOffset);
        journal.appendFlush(replica, 1);

        assertThat(fixture.store.describeJournal().usedBytes() > 20 << 20).isEqualTo(hasFlushed);
        assertThat(verifyRange(journal.restartStore().get(0), 0, endOffset + 1)).isEqualTo(endOffset + 1);
    }

    @Test
    void fullJournalDelaysThenRefusesPacketsButTakesFencesAndDeletions() throws IOException {
        startStore(true, 1 << 20);
        UnsealedReplica other = journal.createReplica(1);
        UnsealedReplica replica = journal.createReplica(0);
        fixture.simulatedDisk.stallFor(Duration.ofHours(1));
        while (fixture.store.describeJournal().delayNanos() == 0) {
            journal.appendFlush(replica, 10_000);
        }
        long warnedOffset = replica.getDurable().getEndOffset();
        for (int count = 0; count < 20; count++) {
            fixture.appendPacket(replica, warnedOffset + count * 10_000L, 10_000, true);
            fixture.scheduler.runFor(Duration.ofMillis(50));
        }
        assertThat(replica.getDurable().getEndOffset()).isGreaterThan(warnedOffset);
        assertThat(fixture.appendFailures).isEmpty();

        fixture.waitFor(replica.fenceReplica(9));
        fixture.waitFor(other.deleteReplica());

        assertThat(fixture.appendFailures).singleElement().isInstanceOf(ResourceLimitException.class);
        assertThat(replica.isFailed()).isFalse();
        fixture.simulatedDisk.stallFor(Duration.ZERO);
        journal.appendFlush(journal.createReplica(2), FLUSH_BYTES);
        Map<Integer, StoredReplica> replicas = journal.restartStore();
        assertThat(replicas).containsOnlyKeys(0, 2);
        assertThat(replicas.get(0).readExtent()).isEqualTo(replica.getDurable());
        assertThat(replicas.get(0).getVersion()).isEqualTo(9);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completelyFullDiskKeepsBacklogThroughRestartAndFence(boolean isExternal) throws IOException {
        startStore(isExternal, 4 << 20);
        journal.appendFlush(journal.createReplica(0), FLUSH_BYTES);
        fixture.simulatedDisk.setFull(true);
        fixture.scheduler.runFor(Duration.ofMinutes(5));

        var replica = (UnsealedReplica) journal.restartStore().get(0);
        fixture.waitFor(replica.fenceReplica(9));
        CompletableFuture<?> seal = replica.sealReplica(0, FLUSH_BYTES);
        fixture.waitUntil(seal::isDone);

        assertThat(replica.isFailed()).isFalse();
        assertThat(verifyRange(replica, 0, FLUSH_BYTES)).isEqualTo(FLUSH_BYTES);
        fixture.simulatedDisk.setFull(false);
        fixture.waitFor(replica.sealReplica(0, FLUSH_BYTES));
        assertThat(verifyRange(journal.restartStore().get(0), 0, FLUSH_BYTES)).isEqualTo(FLUSH_BYTES);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void sealsAfterAnotherProgramHasTakenAllFreeSpace(boolean isExternal, boolean restarts) throws IOException {
        startStore(isExternal, 128 << 20);
        long flushCount = 30;
        List<StoredReplica> replicas = new ArrayList<>();
        for (int index = 0; index < 16; index++) {
            UnsealedReplica replica = journal.createReplica(index);
            replicas.add(replica);
            for (int count = 0; count < flushCount; count++) {
                journal.appendFlush(replica, FLUSH_BYTES);
            }
        }
        fixture.scheduler.runFor(Duration.ofSeconds(1));
        assertThat(fixture.store.describeJournal().backlogBytes()).isGreaterThan(20 << 20);

        for (StoredReplica replica : restarts ? restartOnFullDisk() : replicas) {
            fixture.simulatedDisk.consumeFreeSpace();
            fixture.waitFor(((UnsealedReplica) replica).fenceReplica(9));
            fixture.waitFor(((UnsealedReplica) replica).sealReplica(0, flushCount * FLUSH_BYTES));
        }

        journal.journalDisk.wipeDisk();
        assertThat(journal.restartStore().values()).hasSize(16).allSatisfy(replica -> {
            assertThat(replica).isInstanceOf(SealedReplica.class);
            assertThat(verifyRange(replica, 0, flushCount * FLUSH_BYTES)).isEqualTo(flushCount * FLUSH_BYTES);
        });
    }

    @Test
    void unreadableExtentDoesNotBlockTheJournalForever() {
        startStore(true, JournalFixture.SMALL_BYTES);
        UnsealedReplica damaged = journal.createReplica(0);
        journal.appendFlush(damaged, 20_000);
        journal.journalDisk.makeSectorUnreadable(journal.getJournalPath(), 15_000);

        for (int index = 1; index < 60; index++) {
            fixture.store
                    .createReplica(StoreFixture.createHeader(index))
                    .thenAccept(replica -> fixture.appendPacket(replica, 0, 20_000, true));
            fixture.scheduler.runFor(Duration.ofSeconds(3));
        }

        assertThat(damaged.isFailed()).isTrue();
        journal.appendFlush(journal.createReplica(100), 20_000);
    }

    private void startStore(boolean isExternal, long sizeBytes) {
        journal = new JournalFixture(1, isExternal, sizeBytes);
        fixture = journal.fixture;
        fixture.simulatedDisk.observeOperations(operations::add);
    }

    private List<StoredReplica> restartOnFullDisk() {
        fixture.simulatedDisk.consumeFreeSpace();
        return fixture.restartStore();
    }

    private long countReplicaOperations(Operation.Type type) {
        return operations.stream()
                .filter(operation ->
                        operation.type() == type && operation.path().startsWith("replicas/"))
                .count();
    }
}
