package io.leasefs.chunkserver.store.journal;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.disk.TaskAbortedException;
import io.leasefs.chunkserver.store.JournalStatus;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.wire.JournalDescriptor;
import io.leasefs.chunkserver.wire.JournalState;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.FeedLoad;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The journals of one disk. The active one takes new replicas. The others have failed, or have another size or device than the
 * configured ones, and are deleted once their replicas are destaged. Confined to the store's loop.
 */
public final class JournalSet {
    private static final Logger LOG = LoggerFactory.getLogger(JournalSet.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    /** A rollback of an external journal by less than this time is not detected. */
    private static final Duration EXTERNAL_STATE_INTERVAL = Duration.ofSeconds(2);

    private static final Duration LOCAL_STATE_INTERVAL = Duration.ofSeconds(5);
    private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(5);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);

    /** As long as a write takes on a disk that counts as slow. */
    private static final long SLOW_BATCH_NANOS = Duration.ofMillis(150).toNanos();

    private static final long FULL_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    /** The volume checks the data disk itself, so the path of a journal on it is checked only every 10 s. */
    private static final int LOCAL_PATH_CHECK_DIVISOR = 20;

    /** A volume fails within this time if its whole disk does. A shorter outage costs only the replicas that it hits. */
    private static final Duration MAX_LOCAL_FAILURE_DURATION = Duration.ofSeconds(5);

    /** A failure after this time without one does not continue the backoff of the previous one. */
    private static final Duration STABLE_PERIOD = Duration.ofMinutes(10);

    private static final Duration MAX_UNREADABLE_DURATION = Duration.ofDays(7);
    private static final int MAX_UNREADABLE_JOURNAL_COUNT = 4;

    /** Keeps the replays of a failed journal with a bad sector to a tenth of the time. */
    private static final int REOPEN_PAUSE_FACTOR = 9;

    /** A journal is checked for replicas to destage each time it has grown by this share, and trimmed by twice as much. */
    static final int STEP_DIVISOR = 32;

    /** The records of one journal. */
    public record LoadedJournal(Journal journal, Map<Long, ReplayedReplica> replicas) {}

    private final EventLoop loop;
    private final EventLoop maintenanceLoop;
    private final AttachedDisk dataDisk;
    private final JournalOptions options;
    private final Runnable growthListener;
    private final Consumer<IOException> reloadListener;
    private final List<Journal> journals = new ArrayList<>();

    /** The journals that were missing or had read errors at the load. They stay in the state, because they may return. */
    private final Map<Long, JournalDescriptor> unreadableJournals = new LinkedHashMap<>();

    private final UnusedJournals unusedJournals;

    /** The failed journals whose files are being opened again, or were opened recently. */
    private final Set<Journal> reopenedJournals = new HashSet<>();

    private @Nullable JournalStateWriter stateWriter;
    private @Nullable Journal activeJournal;
    private @Nullable JournalDescriptor createdJournal;
    private boolean hasLostRecords;
    private boolean hasStoredState;
    private boolean hasUsedDirectory;
    private boolean hasMissingJournal;
    private boolean hasUnreadableBlocks;
    private boolean isStarted;
    private boolean isActivating;
    private long checkCount;
    private long notifiedAddress;
    private long lastBatchNanoTime;
    private long retryNanoTime;
    private long retryDelayNanos = MIN_RETRY_DELAY.toNanos();

    /** Whether the load found {@code journal.directory} unmounted or failed. No timeout ends that, because the device may return. */
    private boolean isDeviceOffline;

    /** Not null while I/O errors that do not yet count as bad sectors hide records. */
    private @Nullable Long readErrorNanoTime;

    /**
     * @param maintenanceLoop has timers that end when the disk leaves service
     * @param growthListener runs periodically, and whenever a journal may need space
     * @param reloadListener runs when a journal has returned with other records than the replicas have
     */
    public JournalSet(
            EventLoop loop,
            EventLoop maintenanceLoop,
            AttachedDisk dataDisk,
            JournalOptions options,
            Runnable growthListener,
            Consumer<IOException> reloadListener) {
        this.loop = loop;
        this.maintenanceLoop = maintenanceLoop;
        this.dataDisk = dataDisk;
        this.options = options;
        this.growthListener = growthListener;
        this.reloadListener = reloadListener;
        this.unusedJournals = new UnusedJournals(loop, dataDisk, options.device());
        this.retryNanoTime = loop.getNanoTime();
    }

    /** Returns whether {@code name} is that of a journal's file. */
    public static boolean isJournalFile(String name) {
        return name.endsWith(RingFile.EXTENSION);
    }

    /** Replays the journals. {@link #startJournals} follows once their replicas are clients. */
    public CompletableFuture<List<LoadedJournal>> loadJournals() {
        runChecks();
        List<LoadedJournal> loadedJournals = new ArrayList<>();
        return DiskTasks.submitTask(dataDisk.writeExecutor(), loop, () -> JournalStateFile.readState(dataDisk.disk()))
                .thenCompose(state -> {
                    hasLostRecords = state.getHasLostRecords();
                    hasStoredState = state.getSequenceNumber() > 0;
                    hasUsedDirectory = options.device() != null
                            && (state.getHasUsedDirectory()
                                    || state.getJournalsList().stream().anyMatch(JournalDescriptor::getIsExternal));
                    state.getUnusedJournalsList().forEach(unusedJournals::addJournal);
                    stateWriter =
                            new JournalStateWriter(loop, dataDisk, state, this::describeState, this::trimJournals);
                    CompletableFuture<Void> result = completedFuture(null);
                    for (JournalDescriptor descriptor : state.getJournalsList()) {
                        result = result.thenCompose(_ -> loadJournal(descriptor, loadedJournals));
                    }
                    return result;
                })
                .thenApply(_ -> loadedJournals);
    }

    /** Selects or creates the active journal. Never fails: without one, new replicas are written to their files directly. */
    public CompletableFuture<Void> startJournals() {
        isStarted = true;
        if (!unreadableJournals.isEmpty()) {
            scheduleProbe(loop.getNanoTime(), Duration.ofSeconds(1).toNanos());
        }
        return activateJournal(options.device() != null);
    }

    public @Nullable Journal findActiveJournal() {
        return activeJournal;
    }

    /** Returns whether the disk may have had replicas of which it has no trace. */
    public boolean hasLostRecords() {
        return hasLostRecords;
    }

    /** Records that a replica's name refers to a journal that the state does not list. */
    public void recordLostJournal() {
        hasLostRecords = true;
    }

    /** Records that the disk has a replica of a release with journals, so that a missing state is a lost one. */
    public void recordEarlierUse() {
        hasLostRecords |= !hasStoredState;
    }

    /** Returns whether errors that may still end hide records. */
    public boolean isProvisional() {
        return isDeviceOffline || readErrorNanoTime != null;
    }

    public JournalStatus describeStatus(long backlogBytes, int pendingFileCount) {
        Journal journal = activeJournal;
        long delayNanos = 0;
        if (journal != null && JournalStatus.isNearlyFull(journal.getUsedBytes(), journal.getSizeBytes())) {
            delayNanos = FULL_DELAY_NANOS;
        } else if (journal != null
                && journal.isExternal()
                && journal.getWriter().getLastBatchNanos() > SLOW_BATCH_NANOS
                && loop.getNanoTime() - lastBatchNanoTime < MIN_RETRY_DELAY.toNanos()) {
            delayNanos = journal.getWriter().getLastBatchNanos();
        }
        JournalState state = describeState();
        return new JournalStatus(
                journal == null ? 0 : journal.getSizeBytes(),
                journal == null ? 0 : journal.getUsedBytes(),
                backlogBytes,
                pendingFileCount,
                delayNanos,
                isDegraded() || isProvisional(),
                hasMissingJournal || (hasLostRecords && !hasStoredState),
                journals.stream().anyMatch(Journal::isOffline),
                hasUsedDirectory,
                Stream.concat(state.getJournalsList().stream(), state.getUnusedJournalsList().stream())
                        .filter(JournalDescriptor::getIsExternal)
                        .map(RingFile::formatPath)
                        .toList(),
                journal == null ? FeedLoad.getDefaultInstance() : journal.describeFeedLoad());
    }

    /** Frees the space that clients have ceased to retain, if that is worth a write to the data disk. */
    public void trimIfUseful() {
        if (isStarted && getStateWriter().isIdle() && journals.stream().anyMatch(JournalSet::isTrimUseful)) {
            DiskTasks.handleResult(
                    loop,
                    getStateWriter().updateBothSlots(journals.stream().anyMatch(Journal::isBlocked)),
                    _ -> trimIfUseful(),
                    this::logStateError);
        }
    }

    void handleUsedBytesChange(Journal journal) {
        lastBatchNanoTime = loop.getNanoTime();
        if (journal.isBlocked()
                || (journal.equals(activeJournal)
                        && Math.abs(journal.getEndAddress() - notifiedAddress)
                                >= journal.getSizeBytes() / STEP_DIVISOR)) {
            notifiedAddress = journal.getEndAddress();
            checkDestaging();
        }
    }

    void checkDestaging() {
        journals.forEach(Journal::updateForecast);
        growthListener.run();
        trimIfUseful();
    }

    /** A failed batch is repeated at its address, so only a new journal avoids an unwritable sector. */
    void handleWriteFailure(Journal journal, IOException cause) {
        boolean isJournalError = !(cause instanceof DiskFullException || cause instanceof TaskAbortedException);
        if (journal.isExternal()
                || (isJournalError && journal.getWriter().getFailingNanos() > MAX_LOCAL_FAILURE_DURATION.toNanos())) {
            retireJournal(journal, cause);
        }
    }

    private static boolean isTrimUseful(Journal journal) {
        if (journal.isFailed() || (!journal.isBlocked() && journal.getUsedBytes() < journal.getSizeBytes() / 2)) {
            return false;
        }
        long freedBytes =
                journal.describeJournal().getTrimAddress() - journal.getWriter().getTrimAddress();
        long freeBytes = journal.getSizeBytes() - journal.getUsedBytes();
        return freedBytes
                > (journal.isBlocked() ? 0 : Math.min(2 * journal.getSizeBytes() / STEP_DIVISOR, freeBytes / 8));
    }

    private JournalStateWriter getStateWriter() {
        return requireNonNull(stateWriter, "the journals are not loaded");
    }

    private boolean isDegraded() {
        return activeJournal == null || activeJournal.isExternal() != (options.device() != null);
    }

    private @Nullable AttachedDisk findDevice(boolean isExternal) {
        JournalDevice device = options.device();
        return !isExternal ? dataDisk : device == null ? null : device.getAttachedDisk();
    }

    private CompletableFuture<Void> loadJournal(JournalDescriptor descriptor, List<LoadedJournal> loadedJournals) {
        AttachedDisk device = findDevice(descriptor.getIsExternal());
        if (device == null) {
            recordMissingJournal(descriptor, "journal.directory is not set");
            return completedFuture(null);
        }
        return DiskTasks.submitTask(
                        device.writeExecutor(), loop, () -> JournalReplay.replayJournal(device.disk(), descriptor))
                .thenAccept(replay -> {
                    var journal = new Journal(
                            loop, device, descriptor, replay.ring, replay.endAddress, replay.lostRecords, this);
                    journals.add(journal);
                    loadedJournals.add(new LoadedJournal(journal, replay.replicas));
                    if (journal.hasLostRecords()) {
                        LOG.error(
                                "Journal {} is damaged or rolled back. The replicas that it may have shortened count as damaged",
                                journal.getName());
                        hasLostRecords = true;
                    }
                    if (replay.hasReadError) {
                        hasUnreadableBlocks = true;
                        addUnreadableJournal(descriptor);
                        readErrorNanoTime = loop.getNanoTime();
                    }
                })
                .exceptionallyCompose(error -> {
                    IOException cause = DiskTasks.unwrapIoException(error);
                    if (cause instanceof ResourceLimitException) {
                        return failedFuture(cause);
                    }
                    recordMissingJournal(descriptor, cause.toString());
                    if (!(cause instanceof NoSuchFileException) && descriptor.getIsExternal()) {
                        isDeviceOffline = true;
                    } else if (!(cause instanceof NoSuchFileException)) {
                        readErrorNanoTime = loop.getNanoTime();
                    }
                    return completedFuture(null);
                });
    }

    private void recordMissingJournal(JournalDescriptor descriptor, String reason) {
        LOG.warn(
                "Cannot open journal {} of disk {}: {}. Its replicas count as damaged until it returns",
                RingFile.formatPath(descriptor),
                dataDisk.disk().getName(),
                reason);
        hasLostRecords = true;
        hasMissingJournal |= descriptor.getIsExternal();
        addUnreadableJournal(descriptor);
    }

    private void addUnreadableJournal(JournalDescriptor descriptor) {
        unreadableJournals.put(descriptor.getId(), descriptor);
        if (unreadableJournals.size() > MAX_UNREADABLE_JOURNAL_COUNT) {
            unreadableJournals.remove(unreadableJournals.keySet().iterator().next());
        }
    }

    private void scheduleProbe(long startNanoTime, long delayNanos) {
        maintenanceLoop.schedule(delayNanos, () -> {
            if (readErrorNanoTime != null
                    && loop.getNanoTime() - readErrorNanoTime >= ReplicaStore.MAX_ERROR_DURATION.toNanos()) {
                readErrorNanoTime = null;
            }
            if (!isDeviceOffline && loop.getNanoTime() - startNanoTime >= MAX_UNREADABLE_DURATION.toNanos()) {
                unreadableJournals.clear();
                return;
            }
            // A probe of a missing file is cheap, but one of a file with bad sectors repeats a replay.
            Duration maxDelay = hasUnreadableBlocks ? MAX_RETRY_DELAY : MIN_RETRY_DELAY;
            DiskTasks.handleCompletion(
                    loop,
                    CompletableFuture.allOf(unreadableJournals.values().stream()
                            .map(this::probeJournal)
                            .toArray(CompletableFuture[]::new)),
                    () -> scheduleProbe(startNanoTime, Math.min(2 * delayNanos, maxDelay.toNanos())));
        });
    }

    /** Only a new load can add the records of a journal that has returned to the replicas. Never fails. */
    private CompletableFuture<Void> probeJournal(JournalDescriptor descriptor) {
        AttachedDisk device = findDevice(descriptor.getIsExternal());
        if (device == null) {
            return completedFuture(null);
        }
        return DiskTasks.submitTask(device.readExecutor(), loop, () -> {
                    JournalReplay replay = JournalReplay.replayJournal(device.disk(), descriptor);
                    replay.ring.close();
                    return !replay.hasReadError;
                })
                .exceptionally(error -> isDeviceOffline
                        && descriptor.getIsExternal()
                        && DiskTasks.unwrapIoException(error) instanceof NoSuchFileException)
                .thenAccept(isReadable -> {
                    if (isReadable) {
                        reloadListener.accept(new IOException(
                                "the device of journal " + RingFile.formatPath(descriptor) + " is readable again"));
                    }
                });
    }

    /** Falls back to the data disk if the external device fails. Never fails. */
    private CompletableFuture<Void> activateJournal(boolean isExternal) {
        isActivating = true;
        AttachedDisk device = requireNonNull(findDevice(isExternal));
        return DiskTasks.submitTask(device.writeExecutor(), loop, device.disk()::getCapacityBytes)
                .thenCompose(capacityBytes -> {
                    long sizeBytes = options.computeSizeBytes(isExternal, capacityBytes);
                    return journals.stream()
                            .filter(journal -> !journal.isFailed()
                                    && journal.isExternal() == isExternal
                                    && journal.getSizeBytes() == sizeBytes)
                            .findFirst()
                            .map(CompletableFuture::completedFuture)
                            .orElseGet(() -> createJournal(device, isExternal, sizeBytes));
                })
                .thenCompose(journal -> getStateWriter().updateBothSlots(true).thenRun(() -> {
                    activeJournal = journal;
                    isActivating = false;
                }))
                .exceptionallyCompose(error -> {
                    LOG.error(
                            "Cannot start a journal for disk {} in {}: {}",
                            dataDisk.disk().getName(),
                            device.disk().getName(),
                            DiskTasks.unwrapIoException(error).toString());
                    postponeRetry();
                    isActivating = false;
                    return isExternal && activeJournal == null ? activateJournal(false) : completedFuture(null);
                });
    }

    /** The state lists the journal as unused before its file exists, so that a load deletes the file of an interrupted creation. */
    private CompletableFuture<Journal> createJournal(AttachedDisk device, boolean isExternal, long sizeBytes) {
        JournalDescriptor descriptor = JournalDescriptor.newBuilder()
                .setId(loop.getRandom().nextLong(1, Long.MAX_VALUE))
                .setSalt(loop.getSecretRandom().nextLong())
                .setIsExternal(isExternal)
                .setSizeBytes(sizeBytes)
                .build();
        createdJournal = descriptor;
        return getStateWriter()
                .updateOneSlot(true)
                .thenCompose(_ -> DiskTasks.submitTask(
                        device.writeExecutor(), loop, () -> RingFile.createFile(device.disk(), descriptor)))
                .whenComplete((_, _) -> createdJournal = null)
                .thenApply(ring -> {
                    hasUsedDirectory |= isExternal;
                    journals.add(new Journal(loop, device, descriptor, ring, 0, new LostRecords(), this));
                    return journals.getLast();
                });
    }

    private void postponeRetry() {
        if (loop.getNanoTime() - retryNanoTime >= STABLE_PERIOD.toNanos()) {
            retryDelayNanos = MIN_RETRY_DELAY.toNanos();
        }
        retryNanoTime = loop.getNanoTime() + retryDelayNanos;
        retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY.toNanos());
    }

    /** A journal on a full device keeps its replicas, whose packets may still fit. */
    private void retireJournal(Journal journal, IOException cause) {
        if (!journal.isFailed() && !(cause instanceof DiskFullException)) {
            LOG.error("Journal {} has failed: {}", journal.getName(), cause.toString());
            journal.failJournal(cause);
            growthListener.run();
        }
        if (journal.equals(activeJournal)) {
            activeJournal = null;
            postponeRetry();
            if (!isActivating) {
                DiskTasks.handleCompletion(loop, activateJournal(false), () -> {});
            }
        }
    }

    private void runChecks() {
        maintenanceLoop.schedule(CHECK_INTERVAL.toNanos(), this::runChecks);
        if (options.device() != null) {
            options.device().checkProgress(CHECK_INTERVAL);
        }
        if (!isStarted) {
            return;
        }
        checkCount++;
        List.copyOf(journals).forEach(this::checkJournal);
        unusedJournals.deleteFilesIfDue(getStateWriter());
        checkDestaging();
        Duration stateInterval = options.device() != null ? EXTERNAL_STATE_INTERVAL : LOCAL_STATE_INTERVAL;
        if (getStateWriter().getIdleNanos() >= stateInterval.toNanos()) {
            DiskTasks.handleResult(loop, getStateWriter().updateOneSlot(false), _ -> {}, this::logStateError);
        }
        if (isDegraded() && !isActivating && loop.getNanoTime() - retryNanoTime >= 0) {
            DiskTasks.handleCompletion(loop, activateJournal(options.device() != null), () -> {});
        }
    }

    private void checkJournal(Journal journal) {
        journal.getWriter().checkBlockedRecords();
        if (!journal.equals(activeJournal)
                && !isActivating
                && journal.isUnused()
                && !reopenedJournals.contains(journal)) {
            journals.remove(journal);
            DiskTasks.handleResult(loop, journal.closeFile(), _ -> {}, _ -> {});
            if (!unreadableJournals.containsKey(journal.getId())) {
                unusedJournals.addJournal(journal.describeJournal());
            }
            return;
        }
        checkReads(journal);
        if (!journal.isFailed() && (journal.isExternal() || checkCount % LOCAL_PATH_CHECK_DIVISOR == 0)) {
            AttachedDisk device = requireNonNull(findDevice(journal.isExternal()));
            DiskTasks.handleResult(
                    loop,
                    journal.checkPath(journal.isExternal() ? device.writeExecutor() : device.backgroundExecutor()),
                    _ -> {},
                    error -> {
                        if (journal.isExternal() || error instanceof NoSuchFileException) {
                            retireJournal(journal, error);
                        }
                    });
        }
    }

    /** A read error is a bad sector, or shows that the handle has lost its device. Then writes fail too, and the journal with them. */
    private void checkReads(Journal journal) {
        if (!journal.isExternal()
                || reopenedJournals.contains(journal)
                || !journal.getWriter().isIdle()
                || !journal.takeReadFailure()) {
            return;
        }
        if (journal.isFailed()) {
            reopenedJournals.add(journal);
            reopenJournal(journal);
        } else {
            journal.getWriter().testWrite();
        }
    }

    /** Only a new load can tell which replicas a journal that has returned incomplete has shortened. */
    private void reopenJournal(Journal journal) {
        long startNanos = loop.getNanoTime();
        CompletableFuture<Void> attempt = journal.reopenFile().thenAccept(isComplete -> {
            if (!isComplete && journals.contains(journal)) {
                reloadListener.accept(new IOException("journal " + journal.getName() + " has returned incomplete"));
            }
        });
        DiskTasks.handleCompletion(
                loop,
                attempt.exceptionally(_ -> null),
                () -> maintenanceLoop.schedule(
                        Math.clamp(
                                REOPEN_PAUSE_FACTOR * (loop.getNanoTime() - startNanos),
                                CHECK_INTERVAL.toNanos(),
                                MAX_RETRY_DELAY.toNanos()),
                        () -> reopenedJournals.remove(journal)));
    }

    private JournalState describeState() {
        Map<Long, JournalDescriptor> descriptors = new LinkedHashMap<>(unreadableJournals);
        journals.forEach(journal -> descriptors.put(journal.getId(), journal.describeJournal()));
        return JournalState.newBuilder()
                .addAllJournals(descriptors.values())
                .addAllUnusedJournals(unusedJournals.listJournals())
                .addAllUnusedJournals(Stream.ofNullable(createdJournal)
                        .map(UnusedJournals::describeFile)
                        .toList())
                .setHasLostRecords(hasLostRecords)
                .setHasUsedDirectory(hasUsedDirectory)
                .build();
    }

    private void trimJournals(JournalState storedState) {
        for (JournalDescriptor descriptor : storedState.getJournalsList()) {
            journals.stream()
                    .filter(journal -> journal.getId() == descriptor.getId())
                    .forEach(journal -> journal.getWriter().trimJournal(descriptor.getTrimAddress()));
        }
    }

    private void logStateError(IOException error) {
        LOG.warn(
                "Cannot update the journal state of disk {}: {}",
                dataDisk.disk().getName(),
                error.toString());
    }
}
