package io.leasefs.chunkserver.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.TestPackets;
import io.leasefs.chunkserver.disk.LocalDisk;
import io.leasefs.chunkserver.store.file.FileReplicaStoreTest;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.wire.Progress;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads race with appends, seals and deletions, on real threads and a real directory. The simulator runs
 * one task at a time, and has no page cache that a direct write could leave stale.
 */
@Timeout(180)
final class StoreConcurrencyTest {
    private static final int WRITER_COUNT = 4;
    private static final int READER_COUNT = 3;
    private static final int REPLICAS_PER_WRITER = 25;
    private static final int REPLICA_BYTES = 100_000;

    /** The replicas that must be readable, by chunk index. */
    private final AtomicReferenceArray<StoredReplica> liveReplicas =
            new AtomicReferenceArray<>(WRITER_COUNT * REPLICAS_PER_WRITER);

    private final Queue<Throwable> uncaughtErrors = new ConcurrentLinkedQueue<>();
    private volatile boolean isFinished;
    private EventLoop loop;

    @TempDir
    Path directory;

    @Test
    void fileStoreServesEveryLiveReplicaThroughRenames() throws Exception {
        runWorkload(new FileReplicaStoreTest().getStoreType());
    }

    private void runWorkload(StoreFixture.StoreType storeType) throws Exception {
        var disk = new LocalDisk(directory);
        storeType.formatStore(disk);
        try (ExecutorService diskThreads = Executors.newFixedThreadPool(4);
                var loops = new EventLoopPool("store", 1, (_, error) -> uncaughtErrors.add(error));
                ExecutorService clients = Executors.newFixedThreadPool(WRITER_COUNT + READER_COUNT)) {
            loop = loops.getLoops().getFirst();
            ReplicaStore store =
                    storeType.createStore(loop, PooledByteBufAllocator.DEFAULT, new AttachedDisk(disk, diskThreads));
            callOnLoop(store::loadReplicas);
            List<Future<?>> readers = new ArrayList<>();
            List<Future<?>> writers = new ArrayList<>();
            for (int index = 0; index < READER_COUNT; index++) {
                var random = new SplittableRandom(index);
                readers.add(clients.submit(() -> readReplicas(random)));
            }
            for (int index = 0; index < WRITER_COUNT; index++) {
                int firstChunkIndex = index * REPLICAS_PER_WRITER;
                writers.add(clients.submit(() -> writeReplicas(store, firstChunkIndex)));
            }
            try {
                for (Future<?> writer : writers) {
                    writer.get();
                }
                verifyLiveReplicas();
            } finally {
                isFinished = true;
            }
            for (Future<?> reader : readers) {
                reader.get();
            }
            assertThat(uncaughtErrors).isEmpty();
        }
    }

    /** Keeps one replica in four, sealed and fenced ones in turn. */
    private void writeReplicas(ReplicaStore store, int firstChunkIndex) {
        var random = new SplittableRandom(firstChunkIndex);
        for (int chunkIndex = firstChunkIndex; chunkIndex < firstChunkIndex + REPLICAS_PER_WRITER; chunkIndex++) {
            var header = StoreFixture.createHeader(chunkIndex);
            UnsealedReplica replica = callOnLoop(() -> store.createReplica(header));
            liveReplicas.set(chunkIndex, replica);
            for (int offset = 0, length; offset < REPLICA_BYTES; offset += length) {
                length = Math.min(REPLICA_BYTES - offset, random.nextInt(1, 40_000));
                appendPacket(replica, offset, length);
            }
            callOnLoop(() -> replica.fenceReplica(header.version() + 1));
            if (chunkIndex % 8 != 0) {
                liveReplicas.set(chunkIndex, callOnLoop(() -> replica.sealReplica(0, REPLICA_BYTES)));
            }
            if (chunkIndex % 4 != 0) {
                callOnLoop(liveReplicas.getAndSet(chunkIndex, null)::deleteReplica);
            }
        }
    }

    private void appendPacket(UnsealedReplica replica, int offset, int length) {
        var result = new CompletableFuture<Progress>();
        var listener = new AppendListener() {
            @Override
            public void onDurable(Progress durable) {
                result.complete(durable);
            }

            @Override
            public void onAppendFailure(IOException cause) {
                result.completeExceptionally(cause);
            }
        };
        loop.execute(() -> replica.appendPackets(
                TestPackets.createPacket(PooledByteBufAllocator.DEFAULT, offset, length, true), listener));
        result.join();
    }

    private Void readReplicas(SplittableRandom random) throws IOException {
        while (!isFinished) {
            int chunkIndex = random.nextInt(liveReplicas.length());
            StoredReplica replica = liveReplicas.get(chunkIndex);
            try {
                long endOffset = replica == null ? 0 : replica.readExtent().getEndOffset();
                if (endOffset > 0) {
                    StoreFixture.verifyRange(replica, random.nextLong(endOffset), endOffset);
                }
            } catch (DamagedReplicaException error) {
                if (liveReplicas.get(chunkIndex) != null) {
                    throw error;
                }
            }
        }
        return null;
    }

    private void verifyLiveReplicas() throws IOException {
        for (int chunkIndex = 0; chunkIndex < liveReplicas.length(); chunkIndex += 4) {
            assertThat(StoreFixture.verifyRange(liveReplicas.get(chunkIndex), 0, REPLICA_BYTES))
                    .isEqualTo(REPLICA_BYTES);
        }
    }

    private <T> T callOnLoop(Supplier<CompletableFuture<T>> operation) {
        return CompletableFuture.supplyAsync(operation, loop)
                .thenCompose(result -> result)
                .join();
    }
}
