package io.leasefs.chunkserver.store.inventory;

import static io.leasefs.chunkserver.store.StoreFixture.createHeader;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.file.FileReplicaStore;
import io.leasefs.chunkserver.store.journal.JournalOptions;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedDisk.Operation;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A load that reads the inventory returns what a listing would. */
final class InventoryTest implements StoreFixture.StoreType {
    private static final int MIN_FILE_COUNT = 4;
    private static final Duration SCAN_TIME = Duration.ofSeconds(6);

    enum Fault {
        POWER_LOSS,
        CRASH_THEN_POWER_LOSS,
        FAILED_SYNC,
        FULL_DISK,
        OUTAGE
    }

    private final List<IOException> reloadCauses = new ArrayList<>();
    private final List<StoredReplica> sealedReplicas = new ArrayList<>();
    private boolean isJournaled = true;
    private StoreFixture fixture;
    private SimulatedDisk disk;
    private int nextChunkIndex;

    @Override
    public void formatStore(Disk formattedDisk) throws IOException {
        FileReplicaStore.formatStore(formattedDisk);
    }

    @Override
    public ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk device) {
        var store = new FileReplicaStore(
                loop, allocator, device, 2, new JournalOptions(null, 256 << 10, 1), _ -> isJournaled);
        store.setMinInventoryCount(MIN_FILE_COUNT);
        store.setReloadListener(reloadCauses::add);
        return store;
    }

    /** The files are created, renamed and deleted before, during and after the scan that writes the inventory. */
    @ParameterizedTest
    @EnumSource
    void matchesTheDirectoryAfterAFaultAtEveryOperation(Fault fault) throws IOException {
        int inventoryCount = 0;
        var remainingCount = new AtomicInteger();
        for (int operationCount = 1; remainingCount.get() <= 0; operationCount++) {
            startStore(operationCount, MIN_FILE_COUNT);
            fixture.scheduler.runFor(Duration.ofNanos(4_985_000_000L - fixture.scheduler.getNanoTime()));
            remainingCount.set(operationCount);
            disk.observeOperations(_ -> {
                if (remainingCount.decrementAndGet() == 0) {
                    injectFault(fault);
                }
            });
            for (int round = 0; round < 6 && fixture.host.isRunning(); round++) {
                changeFiles();
                fixture.scheduler.runFor(Duration.ofMillis(10L << round));
                disk.clearTransientFaults();
                disk.setFailed(false);
            }
            int unusedCount = remainingCount.getAndSet(-1);
            if (fault == Fault.CRASH_THEN_POWER_LOSS && !fixture.host.isRunning()) {
                sealedReplicas.clear();
                sealedReplicas.addAll(fixture.restartStore());
                changeFiles();
                fixture.scheduler.runFor(Duration.ofMillis(operationCount % 20));
            }
            if (fixture.host.isRunning()) {
                fixture.host.cutPower();
            }
            List<String> loadedNames = new ArrayList<>();
            new Inventory(disk.mountDisk(), FileReplicaStore.DIRECTORY).loadNames(loadedNames::add);
            assertThat(loadedNames)
                    .as("operation %d", operationCount)
                    .containsExactlyInAnyOrderElementsOf(disk.mountDisk().listDirectory(FileReplicaStore.DIRECTORY));
            inventoryCount += hasInventory() ? 1 : 0;
            remainingCount.set(unusedCount);
        }

        assertThat(inventoryCount).isGreaterThan(30);
        assertThat(reloadCauses).isEmpty();
    }

    @Test
    void loadUsesTheInventoryAndThenFindsFilesThatAnotherProgramChanged() throws IOException {
        startStoreWithInventory(MIN_FILE_COUNT);
        disk.mountDisk().deleteFile(fixture.listReplicaPaths().getFirst());
        disk.mountDisk().syncDirectory(FileReplicaStore.DIRECTORY);

        assertThat(fixture.restartStore()).hasSize(MIN_FILE_COUNT);
        fixture.waitUntil(() -> !reloadCauses.isEmpty());

        assertThat(fixture.restartStore()).hasSize(MIN_FILE_COUNT - 1);
    }

    @Test
    void ownChangesDuringTheVerificationCauseNoReload() {
        startStoreWithInventory(700);
        sealedReplicas.clear();
        sealedReplicas.addAll(fixture.restartStore());

        for (int round = 0; round < 10; round++) {
            changeFiles();
            fixture.scheduler.runFor(Duration.ofMillis(1));
        }
        fixture.scheduler.runFor(SCAN_TIME);

        assertThat(reloadCauses).isEmpty();
        assertThat(hasInventory()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.5, 0.999})
    void damagedInventoryIsReplaced(double relativePosition) {
        startStoreWithInventory(MIN_FILE_COUNT);
        sealReplicas(1);
        disk.flipBit(InventoryFile.PATH, (int) (relativePosition * disk.readFile(InventoryFile.PATH).length));

        assertThat(fixture.restartStore()).hasSize(MIN_FILE_COUNT + 1);
        sealReplicas(1);
        assertThat(hasInventory()).isFalse();
        fixture.scheduler.runFor(SCAN_TIME);

        assertThat(hasInventory()).isTrue();
        assertThat(fixture.restartStore()).hasSize(MIN_FILE_COUNT + 2);
    }

    @Test
    void inventoryThatWasUnreadableAtALoadIsNotUsedAfterLaterChanges() {
        startStoreWithInventory(MIN_FILE_COUNT);
        disk.setOpenFault(path -> path.equals(InventoryFile.PATH) ? new IOException("I/O error") : null);
        fixture.restartStore();
        disk.setOpenFault(_ -> null);

        sealReplicas(1);

        assertThat(fixture.restartStore()).hasSize(MIN_FILE_COUNT + 1);
    }

    @Test
    void rolledBackDiskHasTheReplicasOfItsSnapshot() {
        startStoreWithInventory(MIN_FILE_COUNT);
        SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
        sealReplicas(3);
        fixture.waitFor(sealedReplicas.getFirst().deleteReplica());
        fixture.host.cutPower();
        disk.restoreSnapshot(snapshot);

        assertThat(fixture.restartStore())
                .extracting(replica -> replica.getChunkId().chunkIndex())
                .containsExactlyInAnyOrder(0, 1, 2, 3);
    }

    @Test
    void massDeletionSharesSyncsAndShrinksTheInventory() {
        startStoreWithInventory(600);
        int fullBytes = disk.readFile(InventoryFile.PATH).length;
        List<Operation> operations = new ArrayList<>();
        disk.observeOperations(operations::add);

        sealedReplicas.subList(MIN_FILE_COUNT, 600).stream()
                .map(StoredReplica::deleteReplica)
                .toList()
                .forEach(fixture::waitFor);
        fixture.scheduler.runFor(SCAN_TIME);

        assertThat(operations)
                .filteredOn(new Operation(Operation.Type.SYNC_FILE, InventoryFile.PATH)::equals)
                .hasSizeLessThan(60);
        assertThat(disk.readFile(InventoryFile.PATH).length).isLessThan(fullBytes / 10);
        assertThat(fixture.restartStore()).hasSize(MIN_FILE_COUNT);
    }

    @Test
    void diskThatAnEarlierReleaseMayOpenGetsNoInventory() {
        isJournaled = false;
        startStore(1, MIN_FILE_COUNT);

        fixture.scheduler.runFor(SCAN_TIME);

        assertThat(hasInventory()).isFalse();
    }

    private void startStore(long seed, int replicaCount) {
        fixture = new StoreFixture(this, seed, null);
        disk = fixture.simulatedDisk;
        sealedReplicas.clear();
        sealReplicas(replicaCount);
    }

    private void startStoreWithInventory(int replicaCount) {
        startStore(1, replicaCount);
        fixture.scheduler.runFor(SCAN_TIME);
        assertThat(hasInventory()).isTrue();
    }

    private void sealReplicas(int replicaCount) {
        for (int count = 0; count < replicaCount; count++) {
            fixture.waitFor(
                    fixture.store.createReplica(createHeader(nextChunkIndex++)).thenCompose(this::sealReplica));
        }
    }

    private CompletableFuture<?> sealReplica(UnsealedReplica replica) {
        fixture.appendPacket(replica, 0, 100, true);
        return replica.stopAppends()
                .thenCompose(_ -> replica.getDurable().getEndOffset() == 0
                        ? CompletableFuture.completedFuture(false)
                        : replica.sealReplica(0, 100).thenApply(sealedReplicas::add));
    }

    private void changeFiles() {
        fixture.store.createReplica(createHeader(nextChunkIndex++)).thenCompose(this::sealReplica);
        fixture.store.createCopy(createHeader(nextChunkIndex++)).thenCompose(this::sealReplica);
        if (!sealedReplicas.isEmpty()) {
            sealedReplicas.removeFirst().deleteReplica();
        }
    }

    private void injectFault(Fault fault) {
        switch (fault) {
            case POWER_LOSS -> fixture.host.cutPower();
            case CRASH_THEN_POWER_LOSS -> fixture.host.crashProcess();
            case FAILED_SYNC -> disk.failNextSyncs(1);
            case FULL_DISK -> disk.setFull(true);
            case OUTAGE -> disk.setFailed(true);
        }
    }

    private boolean hasInventory() {
        return disk.listFileSizes().containsKey(InventoryFile.PATH);
    }
}
