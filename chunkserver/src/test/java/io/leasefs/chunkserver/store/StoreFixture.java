package io.leasefs.chunkserver.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.leasefs.chunkserver.TestPackets;
import io.leasefs.chunkserver.disk.LocalDisk;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** A restartable store on a simulated loop, over a simulated disk or a real directory. */
public final class StoreFixture implements AppendListener {
    public static final ReplicaHeader HEADER = createHeader(0);

    /** A store implementation. */
    public interface StoreType {
        void formatStore(Disk disk) throws IOException;

        ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk disk);
    }

    public final Scheduler scheduler;
    public final SimulatedHost host;
    public final SimulatedDisk simulatedDisk;
    public final List<Progress> durableReports = new ArrayList<>();
    public final List<IOException> appendFailures = new ArrayList<>();
    public SimulatedProcess process;
    public ReplicaStore store;

    private final StoreType storeType;
    private final Disk localDisk;

    /** @param directory null for the simulated disk */
    public StoreFixture(StoreType storeType, long seed, Path directory) {
        this.storeType = storeType;
        scheduler = new Scheduler(seed);
        host = new SimulatedNetwork(scheduler).addHost("host");
        simulatedDisk = new SimulatedDisk(scheduler, "disk");
        localDisk = directory == null ? null : new LocalDisk(directory);
        try {
            storeType.formatStore(localDisk != null ? localDisk : simulatedDisk.mountDisk());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        assertThat(restartStore()).isEmpty();
    }

    public static ReplicaHeader createHeader(int chunkIndex) {
        return new ReplicaHeader(
                new ChunkId(TestPackets.FILE_ID, chunkIndex), 3, TestPackets.EPOCH, 5, 0xFEDC_BA98_7654_3210L, false);
    }

    /** Cuts the power, if it is on, and returns the new store's verified inventory. */
    public List<StoredReplica> restartStore() {
        List<StoredReplica> inventory = waitFor(startLoad());
        completeLoads(inventory);
        return inventory;
    }

    public void completeLoads(List<StoredReplica> inventory) {
        waitFor(CompletableFuture.allOf(Streams.stream(Iterables.filter(inventory, UnsealedReplica.class))
                .filter(UnsealedReplica::isLoadPending)
                .map(replica -> replica.completeLoad(() -> true))
                .toArray(CompletableFuture[]::new)));
    }

    public CompletableFuture<List<StoredReplica>> startLoad() {
        if (host.isRunning()) {
            host.cutPower();
        }
        process = host.startProcess();
        AttachedDisk disk = localDisk != null
                ? new AttachedDisk(localDisk, process.createWorkerPool(1_000_000))
                : simulatedDisk.attachDisk(process);
        store = storeType.createStore(process.createLoop(), process.getAllocator(), disk);
        return store.loadReplicas();
    }

    public <T extends StoredReplica> T restartWithOneReplica(Class<T> expectedType) {
        List<StoredReplica> inventory = restartStore();
        assertThat(inventory).singleElement().isInstanceOf(expectedType);
        return expectedType.cast(inventory.getFirst());
    }

    public UnsealedReplica createReplica() {
        return waitFor(store.createReplica(HEADER));
    }

    public void appendPacket(UnsealedReplica replica, long offset, int length, boolean isFlushPoint) {
        replica.appendPackets(
                TestPackets.createPacket(
                        process.getAllocator(), replica.getPacketEpoch(), offset, length, isFlushPoint),
                this);
    }

    /** Appends packets of random sizes, empty ones included, and a flush point at the end. Waits until it is durable. */
    public void appendRange(UnsealedReplica replica, long startOffset, long endOffset) {
        for (long offset = startOffset; offset < endOffset; ) {
            int length = (int) Math.min(endOffset - offset, scheduler.drawLogUniform(1, Packets.MAX_PAYLOAD_BYTES));
            appendPacket(replica, offset, length, false);
            offset += length;
            if (offset == endOffset || scheduler.drawChance(0.2)) {
                appendPacket(replica, offset, 0, true);
            }
        }
        waitUntil(() -> replica.getDurable().getFlushPoint() == endOffset);
    }

    /** Reads the range, checks its content, and returns the offset after the last packet read. */
    public static long verifyRange(StoredReplica replica, long startOffset, long endOffset) throws IOException {
        long offset = startOffset;
        while (offset < endOffset) {
            ByteBuf packets = replica.readPackets(offset, (int) Math.min(endOffset - offset, Protocols.MAX_READ_BYTES));
            assertThat(packets.readableBytes()).isLessThanOrEqualTo(Protocols.MAX_MESSAGE_PAYLOAD_BYTES);
            offset = TestPackets.verifyContent(packets, offset);
            packets.release();
        }
        return offset;
    }

    public <T> T waitFor(CompletableFuture<T> future) {
        waitUntil(future::isDone);
        return future.join();
    }

    public void waitUntil(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Duration.ofMinutes(1))).isTrue();
    }

    @Override
    public void onDurable(Progress durable) {
        durableReports.add(durable);
    }

    @Override
    public void onAppendFailure(IOException cause) {
        appendFailures.add(cause);
    }

    /** Advances the simulation by {@code duration}, and returns the number of disk operations in that time. */
    public int countDiskOperations(Duration duration) {
        var operationCount = new AtomicInteger();
        simulatedDisk.observeOperations(_ -> operationCount.incrementAndGet());
        scheduler.runFor(duration);
        return operationCount.get();
    }

    public List<String> listReplicaPaths() {
        return simulatedDisk.listFileSizes().keySet().stream()
                .filter(path -> path.startsWith("replicas/"))
                .toList();
    }

    public List<Map.Entry<String, Integer>> listSegments() {
        return simulatedDisk.listFileSizes().entrySet().stream()
                .filter(file -> file.getKey().endsWith(".segment"))
                .toList();
    }
}
