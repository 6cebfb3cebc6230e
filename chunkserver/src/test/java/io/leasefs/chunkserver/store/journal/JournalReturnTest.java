package io.leasefs.chunkserver.store.journal;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static io.leasefs.chunkserver.store.journal.JournalFixture.listJournalPaths;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.testkit.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A store recovers from each failure of a journal without a restart, and deletes exactly the journals that it no longer needs. */
final class JournalReturnTest {
    private static final int FLUSH_BYTES = 3000;

    private JournalFixture journal;
    private StoreFixture fixture;

    /** No check notices an outage of 0 s. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 7200})
    void destagesFromDeviceThatIsMountedAgain(int outageSeconds) throws IOException {
        UnsealedReplica replica = startStoreWithReplica(1, true);
        journal.journalDisk.setFailed(true);
        fixture.scheduler.runFor(Duration.ofSeconds(outageSeconds));

        journal.journalDisk.remountDisk();
        fixture.scheduler.runFor(Duration.ofSeconds(outageSeconds == 0 ? 150 : 15));

        assertThat(fixture.store.describeJournal().backlogBytes()).isZero();
        assertThat(verifyRange(replica, 0, FLUSH_BYTES)).isEqualTo(FLUSH_BYTES);
        assertThat(journal.reloadCauses).isEmpty();
    }

    /** The device may also return by itself, with a file system that its errors have made read-only. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holdsNoFileOfOfflineDevice(boolean returnsReadOnly) throws IOException {
        UnsealedReplica replica = startStoreWithReplica(1, true);
        journal.journalDisk.setFailed(true);
        fixture.scheduler.runFor(Duration.ofSeconds(5));

        assertThat(journal.journalDisk.getOpenHandleCount()).isZero();

        if (returnsReadOnly) {
            journal.journalDisk.setReadOnly(true);
            journal.journalDisk.setFailed(false);
        } else {
            journal.journalDisk.remountDisk();
        }
        fixture.scheduler.runFor(Duration.ofSeconds(15));
        assertThat(fixture.store.describeJournal().backlogBytes()).isZero();
        assertThat(verifyRange(replica, 0, FLUSH_BYTES)).isEqualTo(FLUSH_BYTES);
        assertThat(journal.reloadCauses).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reloadsDiskWhoseJournalReturnsIncomplete(boolean isWiped) {
        UnsealedReplica replica = startStoreWithReplica(1, true);
        SimulatedDisk.Snapshot snapshot = journal.journalDisk.takeSnapshot();
        journal.appendFlush(replica, FLUSH_BYTES);
        journal.journalDisk.setFailed(true);
        fixture.scheduler.runFor(Duration.ofSeconds(5));

        journal.journalDisk.remountDisk();
        if (isWiped) {
            journal.journalDisk.wipeDisk();
            journal.formatJournalDisk();
        } else {
            journal.journalDisk.restoreSnapshot(snapshot);
        }
        fixture.waitUntil(() -> !journal.reloadCauses.isEmpty());

        assertThat(journal.restartStore().values())
                .allMatch(loaded -> ((UnsealedReplica) loaded).getDamage().getTail() == ReplicaDamage.Tail.DAMAGED);
        assertThat(fixture.store.hasLostRecords()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesFailedJournalOnceItsDeviceWorks(boolean restarts) {
        UnsealedReplica replica = startStoreWithReplica(1, true);
        fixture.waitFor(replica.deleteReplica());
        String failedPath = journal.getJournalPath();
        journal.journalDisk.setFailed(true);
        fixture.scheduler.runFor(Duration.ofSeconds(15));
        if (restarts) {
            journal.restartStore();
        }

        journal.journalDisk.remountDisk();
        fixture.scheduler.runFor(Duration.ofMinutes(1));

        assertThat(listJournalPaths(journal.journalDisk)).hasSize(1).doesNotContain(failedPath);
    }

    @Test
    void returnsToDeviceAsSoonAfterLaterOutageAsAfterFirst() {
        startStoreWithReplica(1, true);
        for (Duration outage : List.of(Duration.ofHours(1), Duration.ofSeconds(2))) {
            fixture.scheduler.runFor(Duration.ofHours(1));
            journal.journalDisk.setFailed(true);
            fixture.scheduler.runFor(outage);
            journal.journalDisk.remountDisk();
        }

        fixture.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(fixture.store.describeJournal().isDegraded()).isFalse();
    }

    @Test
    void replacesUnwritableJournalOnDataDisk() throws IOException {
        UnsealedReplica replica = startStoreWithReplica(1, false);
        String failedPath = journal.getJournalPath();
        fixture.simulatedDisk.setUnwritablePaths(failedPath::equals);

        List<Boolean> failures = new ArrayList<>();
        for (int chunkIndex = 1; chunkIndex <= 8; chunkIndex++) {
            failures.add(fixture.waitFor(fixture.store
                    .createReplica(StoreFixture.createHeader(chunkIndex))
                    .handle((_, error) -> error != null)));
            fixture.scheduler.runFor(Duration.ofSeconds(1));
        }

        assertThat(failures).startsWith(true).endsWith(false);
        fixture.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(journal.getJournalPath()).isNotEqualTo(failedPath);
        assertThat(verifyRange(replica, 0, FLUSH_BYTES)).isEqualTo(FLUSH_BYTES);
    }

    /** The directory may also be {@code journal.directory}, or be linked to that of another disk. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsJournalsThatItsStateDoesNotList(boolean isStateDamaged) throws IOException {
        startStoreWithReplica(1, false);
        fixture.host.cutPower();
        Disk disk = fixture.simulatedDisk.mountDisk();
        try (DiskFile file = disk.createFile("journal/1f.journal")) {
            file.sync();
        }
        disk.syncDirectory("journal");
        List<String> expectedPaths = listJournalPaths(fixture.simulatedDisk);
        if (isStateDamaged) {
            fixture.simulatedDisk.flipBit("journal-state", 100);
            fixture.simulatedDisk.flipBit("journal-state", Disk.BLOCK_BYTES + 100);
        }

        journal.restartStore();
        fixture.scheduler.runFor(Duration.ofMinutes(3));

        assertThat(listJournalPaths(fixture.simulatedDisk)).containsAll(expectedPaths);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    /** No fault destroys a byte, so the model is that every flushed chunk stays whole. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryFlushAndOneJournalAfterRandomOutages(long seed) throws IOException {
        List<UnsealedReplica> replicas = new ArrayList<>(List.of(startStoreWithReplica(seed, true)));
        RandomGenerator random = fixture.scheduler.getRandom();
        for (int round = 0; round < 8; round++) {
            journal.journalDisk.setFailed(true);
            fixture.scheduler.runFor(Duration.ofMillis(random.nextInt(600, 20_000)));
            journal.journalDisk.remountDisk();
            fixture.scheduler.runFor(Duration.ofMillis(random.nextInt(100, 20_000)));
            if (random.nextInt(3) == 0) {
                journal.sizeBytes = (1L << 20) << random.nextInt(2);
                replicas = new ArrayList<>(journal.restartStore().values().stream()
                        .map(UnsealedReplica.class::cast)
                        .toList());
            }
            replicas.add(journal.createReplica(replicas.size()));
            journal.appendFlush(replicas.getLast(), FLUSH_BYTES);
        }
        fixture.scheduler.runFor(Duration.ofMinutes(10));

        assertThat(replicas).hasSize(9);
        for (UnsealedReplica replica : replicas) {
            assertThat(verifyRange(replica, 0, FLUSH_BYTES)).isEqualTo(FLUSH_BYTES);
        }
        assertThat(listJournalPaths(journal.journalDisk)).hasSize(1);
        assertThat(journal.reloadCauses).isEmpty();
    }

    private UnsealedReplica startStoreWithReplica(long seed, boolean isExternal) {
        journal = new JournalFixture(seed, isExternal, 1 << 20);
        fixture = journal.fixture;
        UnsealedReplica replica = journal.createReplica(0);
        journal.appendFlush(replica, FLUSH_BYTES);
        return replica;
    }
}
