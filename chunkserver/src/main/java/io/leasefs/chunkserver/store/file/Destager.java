package io.leasefs.chunkserver.store.file;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.journal.Journal;
import io.leasefs.protocol.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when the replicas of one disk are copied from the journal to their files. A seal does that by itself. Confined to the
 * store's loop.
 *
 * <ol>
 *   <li>A replica is synced when it retains a record in the older half of its journal, or the journal has failed. A journal on
 *       the same disk retains less while it has few replicas, because a start reads all of that. It is synced earlier if the feeds
 *       would otherwise reach its records first.
 *   <li>A replica with a whole step of unwritten bytes gets one write, which costs one seek and no sync. Less
 *       suffices while writes other than those of feeds would wait for it.
 *   <li>A replica is synced after {@link #MAX_AGE}, as far as a tenth of the disk's time suffices. That bounds what a start replays,
 *       and what a lost journal costs.
 * </ol>
 */
final class Destager {
    private static final Logger LOG = LoggerFactory.getLogger(Destager.class);

    /** A hard disk transfers for 89% of such a write, which holds a read for 60 ms. */
    private static final int EXTERNAL_STEP_BYTES = 8 << 20;

    /** A flush on the same disk may wait for such a write, which takes 20 ms. */
    private static final int LOCAL_STEP_BYTES = 2 << 20;

    /** On a degraded disk, a longer step would delay the trim of the journal, and make the disk count as hung. */
    private static final double MAX_STEP_SECONDS = 0.25;

    private static final int MIN_LIMITED_STEP_BYTES = 128 << 10;

    /** Per replica with packets in a journal on the same disk. Its syncs then take an eighth of the time of its steps. */
    private static final long LOCAL_RETAINED_BYTES = 16 << 20;

    private static final int MIN_RETAINED_REPLICA_COUNT = 8;

    /** The weight of a whole step. Shorter ones weigh less, so that a fast disk runs several at once. */
    private static final int STEP_WEIGHT = 8;

    /** Enough share one sync of the directory, and a seal waits behind them for at most a second. */
    private static final int MAX_RUNNING_SYNC_COUNT = 16;

    /** An overload blocks a journal briefly and often. More syncs would then only delay the feeds. */
    private static final Duration LASTING_BLOCKAGE = Duration.ofSeconds(1);

    private static final int MAX_RUNNING_STEP_COUNT = 3;
    private static final Duration MAX_AGE = Duration.ofMinutes(2);
    private static final int AGE_PAUSE_FACTOR = 9;
    private static final Duration MAX_AGE_PAUSE = Duration.ofSeconds(5);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(8);

    private record Retry(long nanoTime, long delayNanos) {}

    /** Bounds the memory of steps, and lets one read the journal while one writes and one waits in the disk's scheduler. The
     * replica with the oldest record goes first, because a ring frees no other space before that. */
    final AsyncSemaphore bufferPermits = new AsyncSemaphore(3 * STEP_WEIGHT);

    /** Leaves destaging the other threads of an external journal, and its share of the disk, while many files are recovered. */
    final AsyncSemaphore scanPermits = new AsyncSemaphore(1);

    final ExtentCache.Budget cacheBudget;

    private final EventLoop loop;
    private final Runnable releaseListener;
    private final Set<Backlog> backlogs = new LinkedHashSet<>();
    private final Map<Backlog, Retry> retries = new HashMap<>();
    private final SequencedSet<Backlog> dueSyncs = new LinkedHashSet<>();
    private final SequencedSet<Backlog> dueSteps = new LinkedHashSet<>();
    private final Queue<Backlog> oldBacklogs = new ArrayDeque<>();
    private long localRetainedBytes = Long.MAX_VALUE;
    private int runningSyncCount;
    private int runningStepCount;
    private boolean isAgeSyncRunning;
    private boolean isStartScheduled;

    /** @param releaseListener runs when a journal may have space to reuse */
    Destager(EventLoop loop, int diskCount, Runnable releaseListener) {
        this.cacheBudget = new ExtentCache.Budget(diskCount);
        this.loop = loop;
        this.releaseListener = releaseListener;
    }

    static long getStepBytes(Journal journal) {
        double bytesPerSecond = journal.getDestagingBytesPerSecond();
        // Short steps measure the disk before new feeds can fill much of the journal.
        boolean isMeasuring = Double.isInfinite(bytesPerSecond) && journal.hasFeeds();
        long stepBytes = Math.clamp(
                Long.highestOneBit((long) (bytesPerSecond * MAX_STEP_SECONDS)),
                MIN_LIMITED_STEP_BYTES,
                journal.isExternal() && !isMeasuring ? EXTERNAL_STEP_BYTES : LOCAL_STEP_BYTES);
        return Math.min(stepBytes, journal.getSizeBytes() / 8);
    }

    static int computeWeight(Journal journal, long byteCount) {
        return Math.clamp(Math.ceilDiv(STEP_WEIGHT * byteCount, getStepBytes(journal)), 1, STEP_WEIGHT);
    }

    void addBacklog(Backlog backlog) {
        backlogs.add(backlog);
    }

    void removeBacklog(Backlog backlog) {
        backlogs.remove(backlog);
        retries.remove(backlog);
        dueSyncs.remove(backlog);
        dueSteps.remove(backlog);
        if (backlog.journal.isBlocked()) {
            loop.execute(releaseListener);
        }
    }

    int getBacklogCount() {
        return backlogs.size();
    }

    int countPendingFiles() {
        return (int) backlogs.stream()
                .filter(backlog -> !backlog.replica.file.isCreated())
                .count();
    }

    long sumUnwrittenBytes() {
        return backlogs.stream().mapToLong(Backlog::getUnwrittenBytes).sum();
    }

    void handleAppend(Backlog backlog) {
        if (needsStep(backlog) && dueSteps.add(backlog)) {
            scheduleStart();
        }
    }

    /** Visits every replica with a backlog, so the caller runs it only a few times per second. */
    void findDueBacklogs() {
        long writingCount = backlogs.stream()
                .filter(backlog -> backlog.replica.hasPackets())
                .count();
        localRetainedBytes = LOCAL_RETAINED_BYTES * Math.max(MIN_RETAINED_REPLICA_COUNT, writingCount);
        dueSyncs.clear();
        backlogs.stream()
                .filter(this::needsSync)
                .sorted(Comparator.comparingLong(Backlog::getRetainedAddress))
                .forEachOrdered(dueSyncs::add);
        backlogs.stream().filter(Destager::needsStep).forEachOrdered(dueSteps::add);
        if (oldBacklogs.isEmpty()) {
            backlogs.stream()
                    .filter(this::isOld)
                    .sorted(Comparator.comparingLong(Backlog::getRetainedAddress))
                    .forEachOrdered(oldBacklogs::add);
        }
        scheduleStart();
    }

    private static boolean needsStep(Backlog backlog) {
        long bulkStepBytes =
                backlog.replica.getShare().yieldsToFeeds() ? backlog.journal.getBulkStepBytes() : Long.MAX_VALUE;
        return backlog.getUnwrittenBytes() >= Math.min(getStepBytes(backlog.journal), bulkStepBytes);
    }

    private boolean needsSync(Backlog backlog) {
        Journal journal = backlog.journal;
        if (journal.isFailed()) {
            return backlog.replica.needsDestaging();
        }
        // Half of a small journal may not hold the longest append beside the reserves.
        long retainedBytes = Math.min(
                journal.getSizeBytes() / (journal.getBlockedNanos() >= LASTING_BLOCKAGE.toNanos() ? 4 : 2),
                journal.isExternal() ? Long.MAX_VALUE : localRetainedBytes);
        long limitAddress = journal.getEndAddress() - retainedBytes;
        // Reserved replicas become due together, so that their repeated headers share a sync.
        long periodBytes = backlog.replica.hasPackets() ? 1 : Long.highestOneBit(retainedBytes / 2);
        return backlog.getRetainedAddress() < Math.ceilDiv(limitAddress, periodBytes) * periodBytes
                || (backlog.getRetainedAddress() < journal.getDueAddress() && !backlog.replica.mayRepeatHeader());
    }

    private boolean isOld(Backlog backlog) {
        return loop.getNanoTime() - backlog.retainedNanoTime >= MAX_AGE.toNanos() && backlog.replica.needsDestaging();
    }

    /** A backlog that is skipped is found again by the next {@link #findDueBacklogs}. */
    private boolean isReady(Backlog backlog) {
        Retry retry = retries.get(backlog);
        return backlogs.contains(backlog)
                && backlog.replica.isIdle()
                && (retry == null || loop.getNanoTime() - retry.nanoTime() >= 0);
    }

    private void scheduleStart() {
        if (!isStartScheduled && !(dueSyncs.isEmpty() && dueSteps.isEmpty() && oldBacklogs.isEmpty())) {
            isStartScheduled = true;
            loop.execute(this::startJobs);
        }
    }

    private void startJobs() {
        isStartScheduled = false;
        while (runningSyncCount < MAX_RUNNING_SYNC_COUNT && !dueSyncs.isEmpty()) {
            Backlog backlog = dueSyncs.removeFirst();
            if (isReady(backlog) && needsSync(backlog)) {
                runningSyncCount++;
                watchJob(backlog, backlog.replica.releaseOldestRecords(), () -> runningSyncCount--);
            }
        }
        while (runningStepCount < MAX_RUNNING_STEP_COUNT && !dueSteps.isEmpty()) {
            Backlog backlog = dueSteps.removeFirst();
            // Consecutive steps would keep the replica from being idle, and so from its sync.
            if (isReady(backlog) && needsStep(backlog) && !needsSync(backlog)) {
                runningStepCount++;
                watchJob(backlog, backlog.replica.writeStep(), () -> runningStepCount--);
            }
        }
        while (!isAgeSyncRunning && !oldBacklogs.isEmpty()) {
            Backlog backlog = oldBacklogs.remove();
            if (isReady(backlog) && isOld(backlog)) {
                startAgeSync(backlog);
            }
        }
    }

    private void startAgeSync(Backlog backlog) {
        isAgeSyncRunning = true;
        long startNanos = loop.getNanoTime();
        Runnable pause = () -> loop.schedule(
                Math.min(AGE_PAUSE_FACTOR * (loop.getNanoTime() - startNanos), MAX_AGE_PAUSE.toNanos()), () -> {
                    isAgeSyncRunning = false;
                    scheduleStart();
                });
        var fileSync = new CompletableFuture<Void>();
        fileSync.thenRun(pause);
        watchJob(backlog, backlog.replica.syncBacklog(() -> fileSync.complete(null)), () -> fileSync.complete(null));
    }

    private void watchJob(Backlog backlog, CompletableFuture<Void> job, Runnable endHandler) {
        DiskTasks.handleResult(
                loop,
                job,
                _ -> {
                    retries.remove(backlog);
                    endHandler.run();
                    if (backlogs.contains(backlog)) {
                        handleAppend(backlog);
                        if (needsSync(backlog)) {
                            dueSyncs.add(backlog);
                        }
                    }
                    scheduleStart();
                    if (runningSyncCount == 0 || backlog.journal.isBlocked()) {
                        releaseListener.run();
                    }
                },
                error -> {
                    endHandler.run();
                    postponeBacklog(backlog, error);
                    scheduleStart();
                });
    }

    private void postponeBacklog(Backlog backlog, IOException error) {
        Retry previous = retries.get(backlog);
        if (previous == null) {
            LOG.warn("Cannot destage chunk {}: {}", backlog.replica.getChunkId(), error.toString());
        }
        long delayNanos = previous == null
                ? MIN_RETRY_DELAY.toNanos()
                : Math.min(2 * previous.delayNanos(), MAX_RETRY_DELAY.toNanos());
        if (backlogs.contains(backlog)) {
            retries.put(backlog, new Retry(loop.getNanoTime() + delayNanos, delayNanos));
        }
    }
}
