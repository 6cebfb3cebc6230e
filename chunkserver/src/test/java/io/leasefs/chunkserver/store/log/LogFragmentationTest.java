package io.leasefs.chunkserver.store.log;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.leasefs.chunkserver.store.CompactionMode;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.testkit.ExpectedFailure;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The disk reads that interleaved small flushes cost the shared-log store, and the safety of defragmentation. */
final class LogFragmentationTest {
    private static final int REPLICA_COUNT = 6;
    private static final int FLUSH_COUNT = 40;
    private static final int FLUSH_BYTES = 4000;
    private static final int REPLICA_BYTES = FLUSH_COUNT * FLUSH_BYTES;

    /** Lies within a packet of the first segment. */
    private static final int PAYLOAD_POSITION = 120_000;

    private static final Duration MAINTENANCE_TIME = Duration.ofSeconds(60);

    private int readCount;

    /** A position in the first segment that cannot be read, or -1. */
    private long unreadablePosition = -1;

    private StoreFixture fixture = createFixture(1);

    @Test
    void readsSealedReplicaWithOneDiskReadAndReclaimsItsFragments() throws IOException {
        List<StoredReplica> replicas = sealReplicas(writeInterleavedReplicas());
        assertThat(countReads(replicas.getFirst())).isEqualTo(FLUSH_COUNT);

        fixture.scheduler.runFor(MAINTENANCE_TIME);

        assertContiguous(replicas, REPLICA_COUNT);
        assertThat(fixture.sumSegmentBytes()).isLessThan(REPLICA_COUNT * REPLICA_BYTES * 3L / 2);
        assertThat(fixture.countDiskOperations(Duration.ofMinutes(10))).isZero();
    }

    @Test
    void defragmentsReplicaOfSeveralRunsAroundLargeExtent() throws IOException {
        UnsealedReplica replica = fixture.createReplica();
        appendFlushes(List.of(replica), 50, 30_000);
        appendLargeExtent(replica, 500_000);
        appendFlushes(List.of(replica), 50, 30_000);
        StoredReplica sealed = fixture.waitFor(replica.sealReplica(0, 3_500_000));

        fixture.scheduler.runFor(MAINTENANCE_TIME);

        assertThat(countReads(sealed)).isLessThan(12);
    }

    @Test
    void boundsFragmentsOfOpenReplicaWhileItGrows() throws IOException {
        UnsealedReplica replica = fixture.createReplica();

        for (int index = 0; index < 500; index++) {
            appendFlushes(List.of(replica), 1, FLUSH_BYTES);
            fixture.scheduler.runFor(Duration.ofSeconds(1));
            if (index % 10 == 0) {
                assertThat(countReads(replica)).isLessThan(120);
            }
        }

        UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);
        assertThat(loaded.getDurable().getFlushPoint()).isEqualTo(500L * FLUSH_BYTES);
        assertThat(countReads(loaded)).isLessThan(120);
    }

    @Test
    void keepsAcknowledgedFlushesWhenPowerFailsWhileOpenReplicaIsDefragmented() throws IOException {
        int defragmentedCount = 0;
        for (int seed = 0; seed < 150; seed++) {
            fixture = createFixture(seed);
            UnsealedReplica replica = fixture.createReplica();
            appendFlushes(List.of(replica), 100, FLUSH_BYTES);
            readCount = 0;
            fixture.waitUntil(() -> readCount > 0);
            cutPowerAtOperation(1 + seed % 50);
            long offset = 100L * FLUSH_BYTES;
            while (fixture.host.isRunning()) {
                fixture.appendPacket(replica, offset, FLUSH_BYTES, true);
                offset += FLUSH_BYTES;
                fixture.scheduler.runFor(Duration.ofMillis(fixture.scheduler.drawLogUniform(1, 1000)));
            }
            long acknowledgedOffset = fixture.durableReports.getLast().getFlushPoint();

            UnsealedReplica loaded = fixture.restartWithOneReplica(UnsealedReplica.class);

            assertThat(loaded.getDurable().getFlushPoint()).isGreaterThanOrEqualTo(acknowledgedOffset);
            defragmentedCount += countReads(loaded) < 100 ? 1 : 0;
        }
        assertThat(defragmentedCount).isBetween(30, 140);
    }

    @Test
    void resumesAfterPowerLossAtAnyStep() throws IOException {
        int interruptedCount = 0;
        for (int seed = 0; seed < 150; seed++) {
            fixture = createFixture(seed);
            sealReplicas(writeInterleavedReplicas());
            AtomicInteger remainingOperationCount = cutPowerAtOperation(1 + seed % 50);
            fixture.scheduler.runFor(MAINTENANCE_TIME);
            interruptedCount += fixture.host.isRunning() ? 0 : 1;
            remainingOperationCount.set(-1);

            List<StoredReplica> replicas = fixture.restartStore();
            fixture.scheduler.runFor(MAINTENANCE_TIME);

            assertContiguous(replicas, REPLICA_COUNT);
        }
        assertThat(interruptedCount).isBetween(50, 149);
    }

    @Test
    void keepsSurvivorsAndLeaksNoSpaceWhenDeletionsAndCompactionOverlap() throws IOException {
        for (int seed = 0; seed < 150; seed++) {
            fixture = createFixture(seed);
            List<StoredReplica> replicas = sealReplicas(writeInterleavedReplicas());
            UnsealedReplica feed = createReplica(REPLICA_COUNT);
            fixture.simulatedDisk.setLatency(Duration.ofMillis(5), Duration.ofMillis(400));
            appendFor(feed, Duration.ofMillis(2000 + 100L * seed), Duration.ZERO);
            replicas.subList(2, REPLICA_COUNT).forEach(replica -> fixture.waitFor(replica.deleteReplica()));
            appendFor(feed, Duration.ofSeconds(10), Duration.ZERO);
            fixture.waitFor(feed.deleteReplica());
            fixture.scheduler.runFor(MAINTENANCE_TIME);

            for (StoredReplica survivor : replicas.subList(0, 2)) {
                assertThat(countReads(survivor)).as("seed %d", seed).isLessThan(FLUSH_COUNT / 4);
                fixture.waitFor(survivor.deleteReplica());
            }
            fixture.scheduler.runFor(MAINTENANCE_TIME);
            // Only the batches of the three last deletions may remain.
            assertThat(fixture.sumSegmentBytes()).as("seed %d", seed).isLessThanOrEqualTo(3L * Disk.BLOCK_BYTES);
        }
    }

    @Test
    void keepsLargeExtentThatCompactionMovesDuringDefragmentation() throws IOException {
        for (int seed = 0; seed < 200; seed++) {
            fixture = createFixture(seed);
            List<UnsealedReplica> replicas = List.of(createReplica(0), createReplica(1));
            appendFlushes(replicas, 10, 1000);
            appendLargeExtent(replicas.getLast(), 70_000);
            appendLargeExtent(replicas.getFirst(), 160_000);
            StoredReplica survivor = fixture.waitFor(replicas.getFirst().sealReplica(0, 170_000));
            fixture.scheduler.runFor(Duration.ofMillis(3000 + 5L * seed));
            fixture.waitFor(replicas.getLast().deleteReplica());
            fixture.simulatedDisk.setLatency(Duration.ofMillis(1), Duration.ofSeconds(3));

            fixture.scheduler.runFor(MAINTENANCE_TIME);

            assertThat(verifyRange(survivor, 0, 170_000)).isEqualTo(170_000);
        }
    }

    @Test
    void postponesDefragmentationWhileAppendRateIsHigh() throws IOException {
        List<StoredReplica> replicas = sealReplicas(writeInterleavedReplicas());
        fixture.simulatedDisk.setLatency(Duration.ofNanos(1000), Duration.ofNanos(2000));

        appendFor(createReplica(REPLICA_COUNT), Duration.ofSeconds(12), Duration.ofMillis(3));

        assertThat(countReads(replicas.getFirst())).isEqualTo(FLUSH_COUNT);
        fixture.scheduler.runFor(MAINTENANCE_TIME);
        assertContiguous(replicas, REPLICA_COUNT);
    }

    @Test
    @ExpectedFailure("a disk with more than 200 appends per second is never defragmented")
    void defragmentsUnderSustainedHighAppendRate() throws IOException {
        List<StoredReplica> replicas = sealReplicas(writeInterleavedReplicas());
        fixture.simulatedDisk.setLatency(Duration.ofNanos(1000), Duration.ofNanos(2000));

        appendFor(createReplica(REPLICA_COUNT), Duration.ofSeconds(40), Duration.ofMillis(4));

        assertThat(countReads(replicas.getFirst())).isLessThan(FLUSH_COUNT);
    }

    @Test
    void postponesDefragmentationWhileSpaceIsLow() throws IOException {
        List<StoredReplica> replicas = sealReplicas(writeInterleavedReplicas());
        long usedBytes = fixture.simulatedDisk.listFileSizes().values().stream()
                .mapToLong(Integer::longValue)
                .sum();
        fixture.simulatedDisk.setCapacityBytes(usedBytes * 109 / 100);
        readCount = 0;

        fixture.scheduler.runFor(MAINTENANCE_TIME);

        assertThat(readCount).isZero();
        fixture.simulatedDisk.setCapacityBytes(1L << 40);
        fixture.scheduler.runFor(MAINTENANCE_TIME);
        assertContiguous(replicas, REPLICA_COUNT);
    }

    @Test
    void defragmentsOtherReplicasAroundUnreadableSector() throws IOException {
        List<StoredReplica> replicas = sealReplicas(writeInterleavedReplicas());
        unreadablePosition = PAYLOAD_POSITION;

        fixture.scheduler.runFor(MAINTENANCE_TIME);

        int damagedCount = 0;
        for (StoredReplica replica : replicas) {
            try {
                assertThat(countReads(replica)).isOne();
            } catch (DamagedReplicaException _) {
                damagedCount++;
            }
        }
        assertThat(damagedCount).isOne();
    }

    @Test
    void loadsOpenReplicasWithFewDiskReads() throws IOException {
        writeInterleavedReplicas();
        readCount = 0;

        List<StoredReplica> replicas = fixture.restartStore();

        assertThat(readCount).isLessThan(REPLICA_COUNT * FLUSH_COUNT / 10);
        assertComplete(replicas, REPLICA_COUNT);
    }

    @Test
    void loadsOtherOpenReplicasAroundUnreadableSector() throws IOException {
        writeInterleavedReplicas();
        unreadablePosition = PAYLOAD_POSITION;

        List<StoredReplica> replicas = fixture.restartStore();

        assertThat(replicas).hasSize(REPLICA_COUNT);
        assertComplete(
                replicas.stream()
                        .filter(replica -> ((UnsealedReplica) replica).getDamage() == null)
                        .toList(),
                REPLICA_COUNT - 1);
    }

    private List<UnsealedReplica> writeInterleavedReplicas() {
        List<UnsealedReplica> replicas =
                IntStream.range(0, REPLICA_COUNT).mapToObj(this::createReplica).toList();
        appendFlushes(replicas, FLUSH_COUNT, FLUSH_BYTES);
        return replicas;
    }

    /** Returns the count of the disk operations that remain before the power loss. */
    private AtomicInteger cutPowerAtOperation(int operationCount) {
        var remainingCount = new AtomicInteger(operationCount);
        fixture.simulatedDisk.observeOperations(_ -> {
            if (remainingCount.decrementAndGet() == 0) {
                fixture.host.cutPower();
            }
        });
        return remainingCount;
    }

    private UnsealedReplica createReplica(int chunkIndex) {
        return fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(chunkIndex)));
    }

    private void appendFlushes(List<UnsealedReplica> replicas, int flushCount, int flushBytes) {
        for (int index = 0; index < flushCount; index++) {
            long offset = replicas.getFirst().getDurable().getEndOffset();
            replicas.forEach(replica -> fixture.appendPacket(replica, offset, flushBytes, true));
            fixture.waitUntil(() ->
                    replicas.stream().allMatch(replica -> replica.getDurable().getEndOffset() > offset));
        }
    }

    /** The packets after the first share one batch. */
    private void appendLargeExtent(UnsealedReplica replica, int length) {
        long startOffset = replica.getDurable().getEndOffset();
        for (int index = 0; index < 10; index++) {
            fixture.appendPacket(replica, startOffset + index * (length / 10L), length / 10, false);
        }
        fixture.waitUntil(() -> replica.getDurable().getEndOffset() == startOffset + length);
    }

    private void appendFor(UnsealedReplica replica, Duration duration, Duration flushInterval) {
        long endNanos = fixture.scheduler.getNanoTime() + duration.toNanos();
        while (fixture.scheduler.getNanoTime() < endNanos) {
            appendFlushes(List.of(replica), 1, 10);
            fixture.scheduler.runFor(flushInterval);
        }
    }

    private List<StoredReplica> sealReplicas(List<UnsealedReplica> replicas) {
        List<StoredReplica> sealedReplicas = new ArrayList<>();
        replicas.forEach(replica -> sealedReplicas.add(fixture.waitFor(replica.sealReplica(0, REPLICA_BYTES))));
        return sealedReplicas;
    }

    /** Verifies every byte of {@code replica}, and returns the disk reads of its packets. */
    private int countReads(StoredReplica replica) throws IOException {
        long endOffset = replica.readExtent().getEndOffset();
        // Caches the index.
        verifyRange(replica, 0, 1);
        readCount = 0;
        assertThat(verifyRange(replica, 0, endOffset)).isEqualTo(endOffset);
        return readCount;
    }

    private void assertContiguous(List<StoredReplica> replicas, int expectedCount) throws IOException {
        assertComplete(replicas, expectedCount);
        for (StoredReplica replica : replicas) {
            assertThat(countReads(replica)).isOne();
        }
    }

    private static void assertComplete(List<StoredReplica> replicas, int expectedCount) throws IOException {
        assertThat(replicas).hasSize(expectedCount);
        for (StoredReplica replica : replicas) {
            assertThat(verifyRange(replica, 0, REPLICA_BYTES)).isEqualTo(REPLICA_BYTES);
        }
    }

    private StoreFixture createFixture(long seed) {
        return new StoreFixture(new ObservedLogStoreType(), seed, null);
    }

    /** Counts the reads of the store, and fails those that include {@code unreadablePosition}. */
    private final class ObservedLogStoreType implements StoreFixture.StoreType {
        @Override
        public void formatStore(Disk disk) throws IOException {
            LogReplicaStore.formatStore(disk, new SplittableRandom(1));
        }

        @Override
        public ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk disk) {
            Disk observedDisk = Reflection.newProxy(Disk.class, (_, method, arguments) -> {
                Object result = invokeMethod(disk.disk(), method, arguments);
                return result instanceof DiskFile file ? observeReads(file, (String) arguments[0]) : result;
            });
            return new LogReplicaStore(
                    loop,
                    allocator,
                    new AttachedDisk(observedDisk, disk.writeExecutor()),
                    LogReplicaStoreTest.SEGMENT_BYTES,
                    CompactionMode.LAZY);
        }

        private DiskFile observeReads(DiskFile file, String path) {
            return Reflection.newProxy(DiskFile.class, (_, method, arguments) -> {
                if (method.getName().equals("readBytes")) {
                    readCount++;
                    long distance = unreadablePosition - (long) arguments[1];
                    if (path.equals("log/1.segment")
                            && distance >= 0
                            && distance < ((ByteBuffer) arguments[0]).remaining()) {
                        throw new IOException("Input/output error");
                    }
                }
                return invokeMethod(file, method, arguments);
            });
        }

        private static Object invokeMethod(Object target, Method method, Object[] arguments) throws Throwable {
            try {
                return method.invoke(target, arguments);
            } catch (InvocationTargetException error) {
                throw error.getCause();
            }
        }
    }
}
