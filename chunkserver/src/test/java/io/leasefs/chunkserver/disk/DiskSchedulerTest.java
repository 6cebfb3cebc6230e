package io.leasefs.chunkserver.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.wire.ReadRequest.ReadPurpose;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

final class DiskSchedulerTest {
    private static final long SEEK_NANOS = 13_000_000;

    private final List<Runnable> startedTasks = new ArrayList<>();
    private final List<String> finishedNames = new ArrayList<>();
    private long nowNanos;
    private final LocalDisk unusedDisk = new LocalDisk(Path.of("unused"));
    private final DiskScheduler scheduler =
            new DiskScheduler(new AttachedDisk(unusedDisk, startedTasks::add), () -> nowNanos);
    private final AttachedDisk disk = scheduler.attachDisk(unusedDisk);

    @Test
    void writeFindsOneSliceBeforeItAndLaterSlicesWaitForIt() {
        submitTasks(disk.readExecutor(), "read", 3);
        submitTasks(disk.writeExecutor(), "write", 1);

        finishFirstTask(SEEK_NANOS);
        assertThat(startedTasks).hasSize(1);
        finishAllTasks();

        assertThat(finishedNames).containsExactly("read", "write", "read", "read");
        assertThat(scheduler.isIdle()).isTrue();
    }

    @Test
    void overlappingWritesDoNotStarveSlices() {
        submitTasks(disk.writeExecutor(), "write", 2);
        submitTasks(disk.backgroundExecutor(), "background", 1);

        for (int index = 0; index < 3; index++) {
            finishFirstTask(SEEK_NANOS);
            submitTasks(disk.writeExecutor(), "write", 1);
        }

        assertThat(finishedNames).contains("background");
    }

    @Test
    void announcedWritesPassSlicesThreeAtATime() {
        submitTasks(disk.writeExecutor(), "write", 1);
        submitTasks(disk.readExecutor(), "read", 2);

        for (int count = 0; count < 3; count++) {
            finishWriteBeforeAnnouncedOne();
        }
        finishAllTasks();

        assertThat(finishedNames).containsExactly("write", "write", "write", "read", "write", "read");
    }

    @Test
    void slicesContinueIfTheAnnouncedWriteNeverComes() {
        Runnable announcementEnd = disk.writeAnnouncer().get();
        submitTasks(disk.readExecutor(), "read", 1);
        assertThat(startedTasks).isEmpty();

        announcementEnd.run();

        assertThat(startedTasks).hasSize(1);
    }

    @Test
    void destagingYieldsToReadsAndFlushesOnlyUntilItIsBehind() {
        submitTasks(disk.readExecutor(), "read", 100);
        submitTasks(disk.destageExecutor(), "destage", 2);
        for (int count = 0; count < 20; count++) {
            finishFirstTask(SEEK_NANOS);
        }
        assertThat(finishedNames).containsOnly("read");

        submitTasks(disk.writeExecutor(), "write", 1);
        finishFirstTask(40 * SEEK_NANOS);
        finishWriteBeforeAnnouncedOne();
        finishAllTasks();

        assertThat(finishedNames).containsSequence("read", "write", "destage", "write");
    }

    @Test
    void estimatesAWaitFromTheQueueAndTheRecentSlices() {
        submitTasks(disk.readExecutor(), "read", 30);
        finishAllTasks();
        assertThat(scheduler.estimateWaitNanos(0)).isZero();

        for (int flow = 0; flow < 5; flow++) {
            submitTasks(scheduler.getReadExecutor(flow), "read", 1);
        }

        assertThat(scheduler.estimateWaitNanos(0)).isBetween(4 * SEEK_NANOS, 5 * SEEK_NANOS);
    }

    @Test
    void destagingGetsFourFifthsOfTheTime() {
        submitTasks(disk.destageExecutor(), "destage", 3);
        submitTasks(disk.backgroundExecutor(), "bulk", 5);

        for (int count = 0; count < 2; count++) {
            finishFirstTask(8 * SEEK_NANOS);
            finishFirstTask(SEEK_NANOS);
            finishFirstTask(SEEK_NANOS);
        }

        assertThat(finishedNames).containsExactly("destage", "bulk", "bulk", "destage", "bulk", "bulk");
    }

    @Test
    void rotatesAmongReadersAndGivesEveryThirdSliceToBackgroundWork() {
        submitTasks(scheduler.getReadExecutor("export"), "export", 4);
        submitTasks(scheduler.getReadExecutor("player"), "player", 1);
        submitTasks(disk.backgroundExecutor(), "scrub", 2);

        finishAllTasks();

        assertThat(finishedNames).containsExactly("export", "export", "scrub", "player", "export", "scrub", "export");
    }

    @Test
    void givesEveryOtherReadToCopiesAndThreeOfFourToUrgentOnes() {
        for (int index = 0; index < 100; index++) {
            submitTasks(scheduler.getReadExecutor(index), "client", 1);
        }
        submitTasks(scheduler.getReadExecutor("copy", ReadPurpose.COPY), "copy", 10);
        submitTasks(scheduler.getReadExecutor("urgent", ReadPurpose.URGENT_COPY), "urgent", 10);

        finishAllTasks();

        assertThat(finishedNames)
                .startsWith(
                        "client", "urgent", "client", "urgent", "client", "urgent", "client", "copy", "client",
                        "urgent")
                .hasSize(120);
    }

    @Test
    void overlapsSlicesOnlyWhileTheyAreFast() {
        submitTasks(disk.readExecutor(), "read", 1000);
        for (int index = 0; index < 300; index++) {
            finishFirstTask(100_000);
        }
        assertThat(startedTasks).hasSize(DiskScheduler.MAX_SLICE_COUNT);

        for (int index = 0; index < DiskScheduler.MAX_SLICE_COUNT; index++) {
            finishFirstTask(SEEK_NANOS);
        }
        assertThat(startedTasks).hasSize(1);
    }

    @Test
    void overlapsTwoSlowSlicesOnlyWithoutRecentWrites() {
        nowNanos += 3_000_000_000L;
        submitTasks(disk.readExecutor(), "read", 10);
        assertThat(startedTasks).hasSize(2);

        submitTasks(disk.writeExecutor(), "write", 1);
        for (int index = 0; index < 3; index++) {
            finishFirstTask(SEEK_NANOS);
        }

        assertThat(startedTasks).hasSize(1);
    }

    @Test
    void readsPassHungWrite() {
        submitTasks(disk.writeExecutor(), "write", 1);
        submitTasks(disk.readExecutor(), "read", 1);
        assertThat(startedTasks).hasSize(1);

        scheduler.setWritesHung(true);

        assertThat(startedTasks).hasSize(2);
    }

    @Test
    void destagingKeepsMostOfTheTimeBesideLongerSlices() {
        for (int count = 0; count < 100; count++) {
            disk.destageExecutor().execute(() -> runSlice("destage", 60));
            disk.backgroundExecutor().execute(() -> runSlice("copy", 240));
        }

        while (finishedNames.size() < 100) {
            finishFirstTask(0);
        }

        assertThat(finishedNames).filteredOn("copy"::equals).hasSizeBetween(5, 8);
    }

    private void runSlice(String name, long durationMillis) {
        nowNanos += durationMillis * 1_000_000;
        finishedNames.add(name);
    }

    private void submitTasks(Executor executor, String name, int count) {
        for (int index = 0; index < count; index++) {
            executor.execute(() -> finishedNames.add(name));
        }
    }

    private void finishFirstTask(long serviceNanos) {
        nowNanos += serviceNanos;
        startedTasks.removeFirst().run();
    }

    private void finishWriteBeforeAnnouncedOne() {
        Runnable announcementEnd = disk.writeAnnouncer().get();
        finishFirstTask(SEEK_NANOS);
        submitTasks(disk.writeExecutor(), "write", 1);
        announcementEnd.run();
    }

    private void finishAllTasks() {
        while (!startedTasks.isEmpty()) {
            finishFirstTask(SEEK_NANOS);
        }
    }
}
