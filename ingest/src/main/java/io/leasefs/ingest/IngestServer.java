package io.leasefs.ingest;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.FeedClient;
import io.leasefs.client.runtime.Failures;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.PauseTolerantClock;
import io.leasefs.protocol.wire.AssignmentVersion;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.IngestFeed;
import io.leasefs.protocol.wire.IngestHeartbeat;
import io.leasefs.protocol.wire.IngestHeartbeatResponse;
import io.leasefs.protocol.wire.ReceiverStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logic of one ingest server, confined to one loop, which never touches a disk. It records the feeds of the leader's last
 * answer, for however long no other answer comes.
 */
public final class IngestServer {
    /** The longest time that {@link #stopServer} takes. */
    public static final Duration STOP_TIMEOUT = Duration.ofSeconds(40);

    private static final Logger LOG = LoggerFactory.getLogger(IngestServer.class);
    private static final long TICK_NANOS = Duration.ofMillis(250).toNanos();
    private static final long STATUS_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** Exceeds the leader's timeout for a handover. */
    private static final long HANDOVER_TIMEOUT_NANOS = Duration.ofSeconds(25).toNanos();

    /** Without a leader for this long, a server that stops can neither hand over its feeds nor close its files. */
    private static final long LEADER_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

    /** After this time without a response, the leader may have replaced this server without a handover. */
    private static final long MIN_SILENCE_NANOS = Duration.ofSeconds(2).toNanos();

    /** For this long the receivers of such a server continue, because their successors may not have a key frame yet. */
    private static final long LINGER_NANOS = Duration.ofSeconds(10).toNanos();

    /** After a longer time without a response, uploads may have waited for the leader. */
    private static final long MAX_RESPONSE_INTERVAL_NANOS =
            Duration.ofSeconds(1).toNanos();

    /** The time in which the uploads find a leader that has returned. */
    private static final long UPLOAD_RECOVERY_NANOS = Duration.ofSeconds(3).toNanos();

    /** The input of this time after a pause or a removal is still stored, because it can have been captured before that. */
    private static final long STOP_MARGIN_NANOS = Duration.ofSeconds(3).toNanos();

    /** Below the limit of a request. */
    private static final int MAX_STATUS_BYTES = 56 << 10;

    private record SentStatus(ReceiverStatus status, long timeNanos) {}

    private final EventLoop loop;
    private final IngestContext context;
    private final FeedClient feeds;
    private final PauseTolerantClock clock;
    private final Map<String, FeedWorker> workersByDirectory = new LinkedHashMap<>();
    private final Map<String, SentStatus> sentStatusesByDirectory = new HashMap<>();
    private final FeedSpools spools;
    private final CompletableFuture<Boolean> stopResult = new CompletableFuture<>();
    private AssignmentVersion version = AssignmentVersion.getDefaultInstance();
    private boolean isHeartbeatPending;
    private boolean isStopping;
    private boolean hasReportedStop;
    private long stopNanos;
    private long lastResponseNanos;
    private long lastResponseNanoTime;
    private long lingerEndNanos;

    /** When the server last knew of each stop of its feeds. */
    private volatile long stopsKnownNanoTime;

    private long uploadRecoveryNanos;
    private String lastFailure = "";

    public IngestServer(EventLoop loop, IngestHost host, AsyncClient client, IngestSettings settings) {
        this.loop = loop;
        context = new IngestContext(host, client, settings);
        spools = new FeedSpools(context, loop.getRandom(), this::isLeaderSilent);
        feeds = new FeedClient(client);
        lastResponseNanoTime = loop.getNanoTime();
        stopsKnownNanoTime = lastResponseNanoTime;
        clock = new PauseTolerantClock(loop, TICK_NANOS);
    }

    /** Any thread may call it, once. {@code spoolNames} are the spools that earlier processes have left. */
    public void startServer(List<String> spoolNames) {
        loop.execute(() -> {
            spoolNames.forEach(spools::drainSpool);
            runTick();
        });
    }

    /** Hands over the feeds, and returns whether the cluster then has all spooled input. Any thread may call it, once. */
    public CompletableFuture<Boolean> stopServer() {
        loop.execute(() -> {
            isStopping = true;
            stopNanos = clock.getNanos();
        });
        return stopResult;
    }

    private void runTick() {
        if (stopResult.isDone()) {
            return;
        }
        loop.schedule(TICK_NANOS, this::runTick);
        long nowNanos = clock.getNanos();
        spools.removeClosedSpools();
        List<ReceiverStatus> statuses = advanceFeeds(nowNanos);
        if (!isHeartbeatPending) {
            sendHeartbeat(statuses, nowNanos);
        }
        if (isStopping) {
            advanceStop(nowNanos);
        }
    }

    private List<ReceiverStatus> advanceFeeds(long nowNanos) {
        return workersByDirectory.values().stream()
                .map(worker -> worker.advanceFeed(nowNanos))
                .toList();
    }

    private void advanceStop(long nowNanos) {
        long leaderSilenceNanos = nowNanos - Math.max(stopNanos, lastResponseNanos);
        boolean isHandoverOver =
                leaderSilenceNanos > LEADER_TIMEOUT_NANOS || nowNanos - stopNanos > HANDOVER_TIMEOUT_NANOS;
        if (isHandoverOver) {
            assignFeeds(List.of(), Set.of(), nowNanos);
        }
        if ((spools.isEmpty() && (hasReportedStop || isHandoverOver))
                || leaderSilenceNanos > LEADER_TIMEOUT_NANOS * 3 / 2
                || nowNanos - stopNanos > STOP_TIMEOUT.toNanos()) {
            stopResult.complete(spools.isEmpty());
        }
    }

    private void sendHeartbeat(List<ReceiverStatus> statuses, long nowNanos) {
        IngestSettings settings = context.settings();
        IngestHeartbeat heartbeat = IngestHeartbeat.newBuilder()
                .setServerName(settings.name())
                .setStorageId(settings.storageId())
                .setFailureDomain(settings.failureDomain())
                .setMaxFeedCount(settings.maxFeedCount())
                .setIsStopping(isStopping)
                .setVersion(version)
                .setDrainBytes(spools.getDrainBytes())
                .setIsUploadBlocked(spools.isUploadBlocked())
                .setUploadStallMillis(measureUploadStallMillis(nowNanos))
                .setHasStalledDrain(spools.hasStalledDrain())
                .addAllStatuses(selectStatuses(statuses, nowNanos))
                .build();
        isHeartbeatPending = true;
        feeds.sendHeartbeat(heartbeat)
                .whenCompleteAsync(
                        (response, error) -> {
                            isHeartbeatPending = false;
                            hasReportedStop = heartbeat.getIsStopping();
                            if (error == null) {
                                handleResponse(response);
                            } else {
                                handleFailure(error);
                            }
                        },
                        loop);
    }

    /** A wait for the leader is no sign of a cut link to the chunk servers. */
    private int measureUploadStallMillis(long nowNanos) {
        long maxMillis = loop.getNanoTime() - lastResponseNanoTime > MAX_RESPONSE_INTERVAL_NANOS
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(nowNanos - uploadRecoveryNanos);
        return Math.clamp(Math.min(maxMillis, spools.getUploadStallMillis()), 0, Integer.MAX_VALUE);
    }

    /** Returns the statuses that have changed or are old, those that were sent longest ago first. */
    private List<ReceiverStatus> selectStatuses(List<ReceiverStatus> statuses, long nowNanos) {
        var dueStatuses = new ArrayList<SentStatus>();
        for (ReceiverStatus status : statuses) {
            SentStatus sent = sentStatusesByDirectory.get(status.getDirectory());
            if (sent == null
                    || nowNanos - sent.timeNanos() >= STATUS_INTERVAL_NANOS
                    || hasChanged(sent.status(), status)) {
                dueStatuses.add(new SentStatus(status, sent == null ? -1 : sent.timeNanos()));
            }
        }
        dueStatuses.sort(Comparator.comparingLong(SentStatus::timeNanos));
        var selectedStatuses = new ArrayList<ReceiverStatus>();
        int byteCount = 0;
        for (SentStatus due : dueStatuses) {
            byteCount += due.status().getSerializedSize() + Integer.BYTES;
            if (byteCount > MAX_STATUS_BYTES) {
                break;
            }
            selectedStatuses.add(due.status());
            sentStatusesByDirectory.put(due.status().getDirectory(), new SentStatus(due.status(), nowNanos));
        }
        return selectedStatuses;
    }

    private static boolean hasChanged(ReceiverStatus before, ReceiverStatus after) {
        return before.getState() != after.getState()
                || before.getHasOverlap() != after.getHasOverlap()
                || before.getIsUploading() != after.getIsUploading()
                || !before.getStoredKeyFrame().equals(after.getStoredKeyFrame());
    }

    private void handleResponse(IngestHeartbeatResponse response) {
        long nowNanos = clock.getNanos();
        if (loop.getNanoTime() - lastResponseNanoTime >= MIN_SILENCE_NANOS) {
            lingerEndNanos = nowNanos + LINGER_NANOS;
        }
        if (loop.getNanoTime() - lastResponseNanoTime > MAX_RESPONSE_INTERVAL_NANOS) {
            uploadRecoveryNanos = nowNanos + UPLOAD_RECOVERY_NANOS;
        }
        lastResponseNanoTime = loop.getNanoTime();
        lastResponseNanos = nowNanos;
        lastFailure = "";
        response.getStoppedMillisMap()
                .forEach((directory, millis) -> spools.discardInputAfter(
                        directory, lastResponseNanoTime - TimeUnit.MILLISECONDS.toNanos(millis) + STOP_MARGIN_NANOS));
        stopsKnownNanoTime = lastResponseNanoTime;
        if (!response.getVersion().equals(version) && !(isStopping && nowNanos - stopNanos > HANDOVER_TIMEOUT_NANOS)) {
            if (response.getVersion().getTermNonce() != version.getTermNonce()) {
                sentStatusesByDirectory.clear();
            }
            version = response.getVersion();
            assignFeeds(response.getFeedsList(), response.getStoppedMillisMap().keySet(), nowNanos);
            var _ = advanceFeeds(nowNanos);
        }
        Set<String> uploadDirectories = Set.copyOf(response.getUploadDirectoriesList());
        workersByDirectory.forEach(
                (directory, worker) -> worker.setUploadRequested(uploadDirectories.contains(directory)));
        response.getStoredKeyFramesMap().forEach((directory, keyFrame) -> {
            FeedWorker worker = workersByDirectory.get(directory);
            if (worker != null) {
                worker.setWriterKeyFrame(keyFrame);
            }
        });
    }

    /** Any thread may call it. */
    private boolean isLeaderSilent() {
        return loop.getNanoTime() - stopsKnownNanoTime >= MIN_SILENCE_NANOS;
    }

    private void handleFailure(Throwable error) {
        sentStatusesByDirectory.clear();
        if (Failures.unwrapError(error).getCode() == ErrorCode.ALREADY_EXISTS) {
            // Both servers of that name would pass the check of a claim, and fence each other in turn.
            version = AssignmentVersion.getDefaultInstance();
            stopsKnownNanoTime = loop.getNanoTime();
            assignFeeds(List.of(), Set.of(), clock.getNanos());
        }
        String message = ErrorMessages.describeError(error);
        if (!message.equals(lastFailure)) {
            lastFailure = message;
            LOG.warn("The heartbeat has failed, and is retried: {}", message);
        }
    }

    private void assignFeeds(List<IngestFeed> assignedFeeds, Set<String> stoppedDirectories, long nowNanos) {
        var removedDirectories = new LinkedHashSet<>(workersByDirectory.keySet());
        for (IngestFeed feed : assignedFeeds) {
            String directory = feed.getDefinition().getDirectory();
            removedDirectories.remove(directory);
            workersByDirectory
                    .computeIfAbsent(directory, _ -> new FeedWorker(context, loop, spools, feed))
                    .setFeed(feed, nowNanos);
        }
        for (String directory : removedDirectories) {
            LOG.info("{}: no longer received here", directory);
            FeedWorker worker = Objects.requireNonNull(workersByDirectory.remove(directory));
            loop.schedule(
                    stoppedDirectories.contains(directory) ? 0 : Math.max(0, lingerEndNanos - nowNanos),
                    worker::retireReceivers);
            sentStatusesByDirectory.remove(directory);
        }
    }
}
