package io.leasefs.metadata.overview;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.joinNames;
import static io.leasefs.protocol.wire.RecordingStatus.State.ENDED;
import static io.leasefs.protocol.wire.RecordingStatus.State.ENDED_ABNORMALLY;
import static io.leasefs.protocol.wire.RecordingStatus.State.FLUSHING;
import static io.leasefs.protocol.wire.RecordingStatus.State.NEVER_STARTED;
import static io.leasefs.protocol.wire.RecordingStatus.State.NO_SUCCESSOR;
import static io.leasefs.protocol.wire.RecordingStatus.State.OPENED;
import static io.leasefs.protocol.wire.RecordingStatus.State.RECOVERING;
import static io.leasefs.protocol.wire.RecordingStatus.State.SOURCE_ENDED;
import static io.leasefs.protocol.wire.RecordingStatus.State.STALLED;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.ListMultimap;
import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.namespace.FeedTable;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.report.FlushTracker;
import io.leasefs.metadata.report.FlushTracker.History;
import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.metadata.work.PacedWork;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.protocol.wire.RecordingProblem;
import io.leasefs.protocol.wire.RecordingStatus;
import io.leasefs.protocol.wire.RecordingStatus.State;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Determines the recording state of each open file, and of each feed that has no open file. Confined to the loop. */
public final class RecordingMonitor {
    /** The longest silence of a healthy recording, also between two files. */
    private static final long MAX_SILENCE_MILLIS = FeedTable.MAX_SILENCE_MILLIS;

    private static final long SUMMARY_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MAX_NAMED_COUNT = 10;

    /** With more open files and feeds, a pass at once would delay edits for over 10 ms. */
    private static final int MAX_INLINE_RECORDING_COUNT = 4096;

    /** Keeps the passes in the background at a few percent of the loop's time. */
    private static final long PASS_INTERVAL_NANOS_PER_RECORDING = 25_000;

    private final EventLoop loop;
    private final MetadataState state;
    private final FlushTracker flushes;
    private final PacedWork backgroundVisits;
    private @Nullable Pass backgroundPass;
    private @Nullable ClusterStatus summary;
    private long summaryNanoTime;

    public RecordingMonitor(EventLoop loop, MetadataState state, FlushTracker flushes) {
        this.loop = loop;
        this.state = state;
        this.flushes = flushes;
        backgroundVisits = new PacedWork(loop, this::continueBackgroundPass);
    }

    /**
     * Returns the {@code recording_problems} and the recorders' {@code alerts}. Status requests share one pass per second. With
     * many recordings they get the result of the last pass in the background, which is a few seconds old.
     */
    public ClusterStatus summarizeProblems() {
        if (summary == null
                || (countRecordings() <= MAX_INLINE_RECORDING_COUNT
                        && loop.getNanoTime() - summaryNanoTime >= SUMMARY_LIFETIME_NANOS)) {
            var pass = new Pass();
            pass.visitRecordings(Integer.MAX_VALUE);
            return storeSummary(pass);
        }
        return summary;
    }

    /** Runs on followers too, so that a new leader has a summary. */
    public void runPeriodicWork() {
        int recordingCount = countRecordings();
        if (backgroundPass == null
                && recordingCount > MAX_INLINE_RECORDING_COUNT
                && (summary == null
                        || loop.getNanoTime() - summaryNanoTime
                                >= Math.max(
                                        SUMMARY_LIFETIME_NANOS, PASS_INTERVAL_NANOS_PER_RECORDING * recordingCount))) {
            backgroundPass = new Pass();
            backgroundVisits.handleItems(Integer.MAX_VALUE);
        }
    }

    public void close() {
        backgroundVisits.cancelItems();
    }

    private int countRecordings() {
        return state.getOpenFiles().getOpenFileCount()
                + state.getFeeds().getFeeds().size();
    }

    private boolean continueBackgroundPass(int recordingCount) {
        Pass pass = Objects.requireNonNull(backgroundPass);
        if (pass.visitRecordings(recordingCount)) {
            return true;
        }
        storeSummary(pass);
        backgroundPass = null;
        return false;
    }

    private ClusterStatus storeSummary(Pass pass) {
        summary = pass.createSummary();
        summaryNanoTime = loop.getNanoTime();
        return summary;
    }

    /** One visit of each open file, and then of each feed. The state may change between two steps. */
    private final class Pass {
        private final long[] fileIds = state.getOpenFiles().listAllFileIds();
        private final EnumMap<State, RecordingProblem.Builder> problems = new EnumMap<>(State.class);
        private final ListMultimap<FeedAlert.Kind, String> alertsByKind = ArrayListMultimap.create();
        private int visitedFileCount;
        private String lastFeedName = "";

        /** Returns whether recordings remain. */
        boolean visitRecordings(int maxCount) {
            int count = 0;
            for (; count < maxCount && visitedFileCount < fileIds.length; count++) {
                FileInode file = state.getNamespace().findFile(fileIds[visitedFileCount++]);
                if (file != null && file.isOpen()) {
                    addProblem(problems, judgeFile(file), () -> describePath(file));
                }
            }
            Iterator<FeedRecord> feeds = state.getFeeds().iterateFeedsAfter(lastFeedName);
            for (; count < maxCount && feeds.hasNext(); count++) {
                FeedRecord feed = feeds.next();
                lastFeedName = feed.getName();
                addProblem(problems, judgeFeed(feed), () -> describePath(feed));
                feed.getAlertsList()
                        .forEach(alert ->
                                alertsByKind.put(alert.getKind(), feed.getName() + " (" + alert.getMessage() + ")"));
            }
            return visitedFileCount < fileIds.length || feeds.hasNext();
        }

        ClusterStatus createSummary() {
            ClusterStatus.Builder status = ClusterStatus.newBuilder();
            problems.values().forEach(status::addRecordingProblems);
            if (alertsByKind.containsKey(FeedAlert.Kind.UNPLAYABLE)) {
                status.addAlerts(createAlert(
                        AlertKind.FEED_UNPLAYABLE,
                        "These feeds store files that will not play: "
                                + joinNames(alertsByKind.get(FeedAlert.Kind.UNPLAYABLE)) + ".",
                        "Change the encoder's options as the message says, and restart it."));
            }
            if (alertsByKind.containsKey(FeedAlert.Kind.UNPARSED_INPUT)) {
                status.addAlerts(createAlert(
                        AlertKind.FEED_UNPARSED_INPUT,
                        "These feeds have stored input that does not parse: "
                                + joinNames(alertsByKind.get(FeedAlert.Kind.UNPARSED_INPUT)) + ".",
                        "Check the source and the `.unparsed` files, then run `leasefs admin dismiss-feeds PATH`."));
            }
            return status.build();
        }
    }

    /** Describes each recording that exists now when the iterator reaches it. Other work may run between two steps. */
    Iterator<RecordingStatus> iterateRecordings() {
        List<String> endedNames = state.getFeeds().getFeeds().stream()
                .filter(feed -> feed.getOpenFileIdsCount() == 0)
                .map(FeedRecord::getName)
                .toList();
        return Iterators.concat(
                Arrays.stream(state.getOpenFiles().listAllFileIds())
                        .mapToObj(this::describeFile)
                        .filter(Objects::nonNull)
                        .iterator(),
                endedNames.stream()
                        .map(this::describeFeed)
                        .filter(Objects::nonNull)
                        .iterator());
    }

    private static void addProblem(
            EnumMap<State, RecordingProblem.Builder> problems, @Nullable State state, Supplier<String> name) {
        if (state != null && state != OPENED && state != FLUSHING && state != RECOVERING && state != ENDED) {
            RecordingProblem.Builder problem = problems.computeIfAbsent(
                    state, _ -> RecordingProblem.newBuilder().setState(state));
            problem.setCount(problem.getCount() + 1);
            if (problem.getNamesCount() < MAX_NAMED_COUNT) {
                problem.addNames(name.get());
            }
        }
    }

    private State judgeFile(FileInode file) {
        if (file.isRecovering()) {
            return RECOVERING;
        }
        long maxSilenceMillis = MAX_SILENCE_MILLIS + TimeUnit.NANOSECONDS.toMillis(flushes.getAddedDelayNanos());
        History history = flushes.findHistory(file.id());
        if (history != null && !history.isLowerBound()) {
            return getAgeMillis(history) > maxSilenceMillis ? STALLED : FLUSHING;
        }
        FeedRecord feed = state.getFeeds().findFeed(file.id());
        // Only the oldest open file of a feed is expected to flush. A later one was opened ahead of its start time.
        if (feed != null && feed.getOpenFileIdsCount() > 0 && feed.getOpenFileIds(0) != file.id()) {
            return OPENED;
        }
        if (history != null) {
            return getAgeMillis(history) > maxSilenceMillis ? STALLED : FLUSHING;
        }
        return feed != null && getAgeMillis(feed) > maxSilenceMillis ? NEVER_STARTED : OPENED;
    }

    /** Returns null if the feed has an open file, or is not listed. Deleting the file that names a feed dismisses it. */
    private @Nullable State judgeFeed(FeedRecord feed) {
        boolean hasLastFile = feed.getLastFileId() != 0;
        if (feed.getOpenFileIdsCount() > 0
                || (!feed.getIsSeries() && !feed.getHasOwnName() && hasLastFile && findLastFile(feed) == null)) {
            return null;
        }
        if (feed.getHasEndedAbnormally()) {
            return ENDED_ABNORMALLY;
        }
        if (FeedTable.hasStopped(feed) && getAgeMillis(feed) > MAX_SILENCE_MILLIS) {
            return feed.getIsSeries() ? (hasLastFile ? NO_SUCCESSOR : NEVER_STARTED) : SOURCE_ENDED;
        }
        // The status page of release 0.3.0 fails on a state that it does not know.
        return hasLastFile
                        && getAgeMillis(feed) <= FeedTable.ENDED_FEED_LIFETIME_MILLIS
                        && state.getLogFormatVersion() >= LogFormat.VERSION_8
                ? ENDED
                : null;
    }

    private @Nullable RecordingStatus describeFile(long fileId) {
        FileInode file = state.getNamespace().findFile(fileId);
        if (file == null || !file.isOpen()) {
            return null;
        }
        State fileState = judgeFile(file);
        RecordingStatus.Builder recording = RecordingStatus.newBuilder()
                .setPath(describePath(file))
                .setState(fileState)
                .setLength(file.flushPoint());
        History history = flushes.findHistory(fileId);
        if (history != null && fileState != OPENED) {
            recording
                    .setLength(Math.max(file.flushPoint(), history.last().flushPoint()))
                    .setFlushAgeMillis(getAgeMillis(history))
                    .setIsLowerBound(history.isLowerBound());
            if (fileState != FLUSHING || history.computeBytesPerSecond() >= 0) {
                recording.setBytesPerSecond(fileState == FLUSHING ? history.computeBytesPerSecond() : 0);
            }
        }
        return recording.build();
    }

    private @Nullable RecordingStatus describeFeed(String name) {
        FeedRecord feed = state.getFeeds().findFeed(name);
        State feedState = feed == null ? null : judgeFeed(feed);
        if (feed == null || feedState == null) {
            return null;
        }
        FileInode lastFile = findLastFile(feed);
        // The recording ended at its last flush, a lease timeout before the recovery closed its file.
        History history = flushes.findHistoryBeforeRecovery(feed.getLastFileId());
        return RecordingStatus.newBuilder()
                .setPath(describePath(feed))
                .setState(feedState)
                .setLength(lastFile == null ? 0 : lastFile.flushPoint())
                .setBytesPerSecond(0)
                .setEndAgeMillis(Math.max(getAgeMillis(feed), history == null ? 0 : getAgeMillis(history)))
                .build();
    }

    private @Nullable FileInode findLastFile(FeedRecord feed) {
        return feed.getLastFileId() == 0 ? null : state.getNamespace().findLiveFile(feed.getLastFileId());
    }

    private String describePath(FeedRecord feed) {
        FileInode lastFile = findLastFile(feed);
        return lastFile == null ? feed.getName() : describePath(lastFile);
    }

    private String describePath(FileInode file) {
        CreateFile publication = file.lease() == null ? null : file.lease().publication();
        return publication == null ? state.getNamespace().describeInode(file) : publication.getPath();
    }

    private long getAgeMillis(History history) {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - history.last().nanoTime());
    }

    private long getAgeMillis(FeedRecord feed) {
        return Math.max(0, loop.getWallClockMillis() - feed.getChangeTimeMillis());
    }
}
