package io.leasefs.chunkserver.volume;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.leasefs.chunkserver.store.journal.DirectoryMarker;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNetwork;
import io.leasefs.testkit.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** A real thread replays a journal, and blocks in each call for 1.4 s of simulated time. It and the simulation never run at the same time. */
final class LongReplayTest {
    private static final Duration CALL_DURATION = Duration.ofMillis(1400);

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedHost host = new SimulatedNetwork(scheduler).addHost("host");
    private final List<SimulatedDisk> disks =
            List.of(new SimulatedDisk(scheduler, "disk-0"), new SimulatedDisk(scheduler, "disk-1"));
    private final SimulatedDisk journalDisk = new SimulatedDisk(scheduler, "ssd");
    private final Semaphore threadStops = new Semaphore(0);
    private final Semaphore threadResumptions = new Semaphore(0);
    private SimulatedProcess process;
    private Thread replayThread;

    @Test
    void keepsDiskInServiceWhileOnlyItsJournalDeviceAnswers() throws IOException {
        StorageFormatter.formatDisks(
                "cluster", disks.stream().map(SimulatedDisk::mountDisk).toList(), scheduler.getRandom());
        DirectoryMarker.createMarker(journalDisk.mountDisk());
        loadVolumes(false);
        host.cutPower();
        long startNanos = scheduler.getNanoTime();

        VolumeSet volumes = loadVolumes(true);

        assertThat(scheduler.getNanoTime() - startNanos).isGreaterThan(VolumeSet.START_TIMEOUT.toNanos());
        assertThat(volumes.hasOfflineDisk()).isFalse();
    }

    private VolumeSet loadVolumes(boolean isReplaySlow) {
        process = host.startProcess();
        EventLoop loop = process.createLoop();
        List<AttachedDisk> dataDisks = process.attachDisks(disks);
        AttachedDisk fastDevice = journalDisk.attachDisk(process);
        var slowDevice = new AttachedDisk(
                delayCalls(Disk.class, fastDevice.disk()),
                task -> fastDevice.writeExecutor().execute(() -> runTask(task)));
        var directory = new JournalDirectory(dataDisks, List.of(fastDevice, isReplaySlow ? slowDevice : fastDevice), 0);
        var volumes = new VolumeSet(loop, dataDisks, new ReplicaStores(loop, process.getAllocator(), directory, 8));
        assertThat(scheduler.runUntil(volumes.loadVolumes("cluster")::isDone, Duration.ofMinutes(5)))
                .isTrue();
        return volumes;
    }

    /** The replay is the first task. */
    private void runTask(Runnable task) {
        if (replayThread != null) {
            task.run();
            return;
        }
        replayThread = Thread.ofPlatform().daemon().unstarted(() -> {
            try {
                task.run();
            } finally {
                threadStops.release();
            }
        });
        replayThread.start();
        threadStops.acquireUninterruptibly();
    }

    private <T> T delayCalls(Class<T> type, T target) {
        return Reflection.newProxy(type, (_, method, arguments) -> {
            if (Thread.currentThread().equals(replayThread)) {
                process.scheduleTask(CALL_DURATION.toNanos(), () -> {
                    threadResumptions.release();
                    threadStops.acquireUninterruptibly();
                });
                threadStops.release();
                threadResumptions.acquireUninterruptibly();
            }
            Object result = method.invoke(target, arguments);
            return result instanceof DiskFile file ? delayCalls(DiskFile.class, file) : result;
        });
    }
}
