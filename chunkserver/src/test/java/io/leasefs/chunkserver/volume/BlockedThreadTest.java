package io.leasefs.chunkserver.volume;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.TestPackets;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.AppendListener;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A real thread blocks inside a call to a simulated disk. It and the simulation never run at the same time. */
final class BlockedThreadTest implements AppendListener {
    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedProcess process =
            new SimulatedNetwork(scheduler).addHost("host").startProcess();
    private final EventLoop loop = process.createLoop();
    private final SimulatedDisk disk = new SimulatedDisk(scheduler, "disk");
    private final Semaphore threadStops = new Semaphore(0);
    private final Semaphore threadResumptions = new Semaphore(0);

    private final List<String> appendResults = new ArrayList<>();

    private Volume volume;
    private UnsealedReplica replica;
    private boolean usesThread;
    private boolean hasBlocked;

    @BeforeEach
    void loadVolume() throws IOException {
        StorageFormatter.formatDisks("cluster", List.of(disk.mountDisk()), scheduler.getRandom());
        AttachedDisk attachedDisk = disk.attachDisk(process);
        var device = new AttachedDisk(
                attachedDisk.disk(), task -> attachedDisk.writeExecutor().execute(() -> runTask(task)));
        var volumes = new VolumeSet(
                loop,
                List.of(device),
                new ReplicaStores(
                        loop, process.getAllocator(), new JournalDirectory(List.of(device), List.of(), 0), 8));
        waitUntil(volumes.loadVolumes("cluster")::isDone);
        volume = volumes.selectVolume(1);
        CompletableFuture<UnsealedReplica> creation = volume.getStore().createReplica(StoreFixture.HEADER);
        waitUntil(creation::isDone);
        replica = creation.join();
        scheduler.runFor(Duration.ofSeconds(5));
    }

    @AfterEach
    void resumeThread() {
        if (hasBlocked && usesThread) {
            usesThread = false;
            threadResumptions.release();
            threadStops.acquireUninterruptibly();
        }
    }

    @Test
    void failsBlockedAppendButKeepsItsBufferAndIgnoresItsLateResult() {
        ByteBuf blockedPacket = TestPackets.createPacket(process.getAllocator(), 0, 100, true);
        ByteBuf queuedPacket = TestPackets.createPacket(process.getAllocator(), 100, 100, true);
        disk.observeOperations(operation -> blockOnce(operation.type() == SimulatedDisk.Operation.Type.SYNC_FILE
                && !operation.path().equals("state")));
        usesThread = true;
        replica.appendPackets(blockedPacket, this);
        waitUntil(() -> hasBlocked);
        replica.appendPackets(queuedPacket, this);

        waitUntil(replica.stopAppends()::isDone);

        assertThat(queuedPacket.refCnt()).isZero();
        assertThat(blockedPacket.refCnt()).isOne();
        resumeThread();
        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(blockedPacket.refCnt()).isZero();
        assertThat(appendResults).containsExactly("failed");
        assertThat(replica.getDurable().getEndOffset()).isZero();
    }

    @Test
    void takesDiskOutOfServiceWhenOnlyOneReadHangs() {
        disk.setOpenFault(path -> {
            blockOnce(path.equals("unreadable"));
            return null;
        });
        usesThread = true;
        AttachedDisk attachedDisk = volume.getAttachedDisk();

        CompletableFuture<?> read = DiskTasks.submitTask(
                attachedDisk.readExecutor(), loop, () -> attachedDisk.disk().openFile("unreadable"));

        waitUntil(read::isCompletedExceptionally);
        assertThat(volume.isFailed()).isTrue();
    }

    @Override
    public void onDurable(Progress durable) {
        appendResults.add("durable");
    }

    @Override
    public void onAppendFailure(IOException cause) {
        appendResults.add("failed");
    }

    private void runTask(Runnable task) {
        if (!usesThread || hasBlocked) {
            task.run();
            return;
        }
        Thread.ofPlatform().daemon().start(() -> {
            try {
                task.run();
            } finally {
                threadStops.release();
            }
        });
        threadStops.acquireUninterruptibly();
    }

    private void blockOnce(boolean shouldBlock) {
        if (shouldBlock && usesThread && !hasBlocked) {
            hasBlocked = true;
            threadStops.release();
            threadResumptions.acquireUninterruptibly();
        }
    }

    private void waitUntil(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, Duration.ofMinutes(2))).isTrue();
    }
}
