package io.leasefs.chunkserver.store.log;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.CompactionMode;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.log.LogReplicaStoreTest.LogStoreType;
import io.leasefs.protocol.disk.Disk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The shared log on a completely full disk, and under flushes that are much smaller than a block. */
final class LogSpaceTest {
    private static final int REPLICA_BYTES = 70_000;
    private static final Duration MAINTENANCE_TIME = Duration.ofSeconds(30);

    private StoreFixture fixture = new StoreFixture(new LogStoreType(CompactionMode.EAGER), 1, null);

    @Test
    void sealsOnCompletelyFullDisk() throws IOException {
        UnsealedReplica replica = writeReplica(0);
        fixture.simulatedDisk.setFull(true);

        CompletableFuture<SealedReplica> seal = replica.sealReplica(0, REPLICA_BYTES);
        fixture.waitUntil(seal::isDone);

        assertThat(seal).isCompleted();
        assertThat(verifyRange(fixture.restartWithOneReplica(SealedReplica.class), 0, REPLICA_BYTES))
                .isEqualTo(REPLICA_BYTES);
    }

    @Test
    void fencesOnFullDiskAcrossRestartsAndAppendsOnceSpaceReturns() throws IOException {
        UnsealedReplica replica = writeReplica(0);
        fixture.simulatedDisk.setFull(true);

        for (long version = 4; version < 10; version++) {
            CompletableFuture<Void> fence = replica.fenceReplica(version);
            fixture.waitUntil(fence::isDone);
            assertThat(fence).isCompleted();
            replica = fixture.restartWithOneReplica(UnsealedReplica.class);
            assertThat(replica.getVersion()).isEqualTo(version);
            assertThat(replica.getDamage()).isNull();
        }

        fixture.simulatedDisk.setFull(false);
        writeReplica(1);
        List<StoredReplica> replicas = fixture.restartStore();
        assertThat(replicas).hasSize(2);
        for (StoredReplica loaded : replicas) {
            assertThat(verifyRange(loaded, 0, REPLICA_BYTES)).isEqualTo(REPLICA_BYTES);
        }
    }

    @Test
    void freesDedicatedFileWhoseFirstDeletionFails() {
        SealedReplica sealed = fixture.waitFor(writeReplica(0).sealReplica(0, REPLICA_BYTES));
        fixture.scheduler.runFor(MAINTENANCE_TIME);
        assertThat(fixture.simulatedDisk.listFileSizes().keySet()).anyMatch(path -> path.endsWith(".replica"));

        fixture.waitFor(sealed.deleteReplica());
        fixture.simulatedDisk.setFailed(true);
        fixture.scheduler.runFor(Duration.ofSeconds(1));
        fixture.simulatedDisk.setFailed(false);
        fixture.scheduler.runFor(MAINTENANCE_TIME);

        assertThat(fixture.simulatedDisk.listFileSizes().keySet()).noneMatch(path -> path.endsWith(".replica"));
    }

    @Test
    void freesDedicatedFileAfterSpareSegmentIsUsedUp() {
        SealedReplica sealed = fixture.waitFor(writeReplica(0).sealReplica(0, REPLICA_BYTES));
        fixture.waitFor(writeReplica(1).sealReplica(0, REPLICA_BYTES));
        UnsealedReplica open = writeReplica(2);
        fixture.scheduler.runFor(MAINTENANCE_TIME);
        fixture.simulatedDisk.setFull(true);
        for (int index = 0; index <= LogReplicaStoreTest.SEGMENT_BYTES / Disk.BLOCK_BYTES; index++) {
            fixture.waitUntil(open.fenceReplica(4 + index)::isDone);
        }

        fixture.waitFor(sealed.deleteReplica());
        fixture.scheduler.runFor(MAINTENANCE_TIME);

        assertThat(fixture.simulatedDisk.listFileSizes()).doesNotContainKey(DedicatedFiles.getPath(1));
        fixture.host.crashProcess();
        assertThat(fixture.restartStore())
                .extracting(replica -> replica.getChunkId().chunkIndex())
                .containsExactlyInAnyOrder(1, 2);
    }

    @Test
    void reclaimsPaddingOfSmallFlushesAtAnyAppendRateAndThenStops() throws IOException {
        int flushBytes = 200;
        int flushCount = 4000;
        fixture = new StoreFixture(new LogStoreType(), 1, null);
        fixture.simulatedDisk.setCapacityBytes(32 << 20);
        List<UnsealedReplica> replicas =
                IntStream.range(0, 8).mapToObj(this::createReplica).toList();

        for (int offset = 0; offset < flushCount * flushBytes; offset += flushBytes) {
            for (UnsealedReplica replica : replicas) {
                fixture.appendPacket(replica, offset, flushBytes, true);
                fixture.scheduler.runFor(Duration.ofMillis(3));
                assertThat(fixture.appendFailures).as("offset %d", offset).isEmpty();
            }
        }
        fixture.scheduler.runFor(Duration.ofMinutes(20));

        assertThat(fixture.countDiskOperations(Duration.ofMinutes(10))).isZero();
        assertThat(fixture.sumSegmentBytes()).isLessThan(2L * replicas.size() * flushCount * flushBytes);
        for (StoredReplica replica : fixture.restartStore()) {
            assertThat(verifyRange(replica, 0, (long) flushCount * flushBytes))
                    .isEqualTo((long) flushCount * flushBytes);
        }
    }

    private UnsealedReplica createReplica(int chunkIndex) {
        return fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(chunkIndex)));
    }

    private UnsealedReplica writeReplica(int chunkIndex) {
        UnsealedReplica replica = createReplica(chunkIndex);
        fixture.appendRange(replica, 0, REPLICA_BYTES);
        return replica;
    }
}
