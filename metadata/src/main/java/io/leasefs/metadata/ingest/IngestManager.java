package io.leasefs.metadata.ingest;

import static io.leasefs.protocol.wire.ErrorCode.ALREADY_EXISTS;
import static io.leasefs.protocol.wire.ErrorCode.INVALID_ARGUMENT;
import static io.leasefs.protocol.wire.ErrorCode.NO_SPACE;
import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.namespace.IngestTable;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.storage.LeaderContext;
import io.leasefs.metadata.wire.AssignFeed;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.FeedDefinitions;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AssignmentVersion;
import io.leasefs.protocol.wire.FeedAssignment;
import io.leasefs.protocol.wire.IngestFeed;
import io.leasefs.protocol.wire.IngestHeartbeat;
import io.leasefs.protocol.wire.IngestHeartbeatResponse;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.ReceiverStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assigns the feeds to the ingest servers, for one term. Its work is proportional to the changes: a feed is planned only after an
 * event that concerns it. A wrong judgment of a server costs a move, and never safety, which the claims provide.
 */
public final class IngestManager {
    private static final Logger LOG = LoggerFactory.getLogger(IngestManager.class);

    /** Ten heartbeats. With one flush interval and the start of a child, the loss stays below 5 s. */
    private static final long SERVER_TIMEOUT_NANOS = Duration.ofMillis(2500).toNanos();

    private static final long MAX_RESPONSIVE_SILENCE_NANOS =
            Duration.ofMillis(1250).toNanos();

    /** The time in which every server finds a leader that is new, or that has been paused or cut off. */
    static final long LEADER_SEARCH_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

    /** A longer interval between two ticks of the lease clock can have made the servers search for another leader. */
    private static final long MAX_TICK_INTERVAL_NANOS = Duration.ofMillis(700).toNanos();

    private static final long RETRY_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    /** A server gets feeds from the rebalancer once it has been live for this long. */
    private static final long MIN_UPTIME_NANOS = Duration.ofSeconds(10).toNanos();

    /** An overloaded server falls silent again and again. Each feed that moved to it would add to the overload. */
    private static final long UNSTABLE_RETURN_INTERVAL_NANOS =
            Duration.ofSeconds(20).toNanos();

    private static final long UNSTABLE_PERIOD_NANOS = Duration.ofSeconds(15).toNanos();

    private static final long SERVER_RETENTION_NANOS = Duration.ofMinutes(10).toNanos();

    /** A move that has failed is tried again in the next period. */
    private static final long BALANCE_PERIOD_NANOS = Duration.ofMinutes(10).toNanos();

    private static final int MAX_PLANS_PER_TICK = 1000;
    private static final int MAX_MOVE_COUNT = 16;
    private static final int MAX_SERVER_COUNT = 10_000;

    /** A move must leave its source with this multiple of its target's load, so that changing rates move nothing back. */
    private static final double MIN_LOAD_RATIO = 1.1;

    private record WakeUp(long timeNanos, String directory) {}

    private final EventLoop loop;
    private final LeaderContext leader;
    private final MetadataState state;
    private final IngestTable table;
    private final Map<String, IngestMember> membersByName = new TreeMap<>();
    private final ReceiverPlanner planner = new ReceiverPlanner(membersByName);
    private final IngestDiagnosis diagnosis;
    private final LostFeedDetector lostFeeds;
    private final FeedStops stops;
    private final LinkedHashSet<String> changedDirectories = new LinkedHashSet<>();
    private final Set<String> proposedDirectories = new HashSet<>();

    /** The feeds that lack a live receiver. They are planned again while a server accepts feeds. */
    private final Set<String> waitingDirectories = new LinkedHashSet<>();

    private final Map<String, WakeUp> wakeUpsByDirectory = new HashMap<>();
    private final TreeSet<WakeUp> wakeUps =
            new TreeSet<>(Comparator.comparingLong(WakeUp::timeNanos).thenComparing(WakeUp::directory));

    /** The feeds whose receivers share a failure domain. They are planned again after a server has joined. */
    private final Set<String> colocatedDirectories = new LinkedHashSet<>();

    private boolean hasServerJoined;

    /** False until a server joins, a feed is assigned or a period has passed, so that a change of the leader moves no feed. */
    private boolean mayRebalance;

    private long nextBalancePeriodNanos = BALANCE_PERIOD_NANOS;
    private long termNonce;
    private long changeCount;
    private long lastTickNanoTime;
    private long lastHeartbeatNanos;
    private long nextRetryNanos;

    public IngestManager(EventLoop loop, LeaderContext leader, MetadataState state) {
        this.loop = loop;
        this.leader = leader;
        this.state = state;
        this.table = state.getIngestTable();
        lostFeeds = new LostFeedDetector(leader, state);
        stops = new FeedStops(leader, state);
        diagnosis = new IngestDiagnosis(loop, leader, table, membersByName);
    }

    public void start() {
        lastTickNanoTime = loop.getNanoTime();
        table.getFeeds().forEach(feed -> applyChange(feed.getDefinition().getDirectory(), null, feed));
        table.setListener(this::applyChange);
    }

    public void stop() {
        table.setListener(IngestTable.Listener.NONE);
    }

    public IngestDiagnosis getDiagnosis() {
        return diagnosis;
    }

    /** Records a heartbeat when it arrives, which must not wait for the read barrier of its response. */
    public void recordHeartbeat(IngestHeartbeat heartbeat) throws LeaseFsException {
        IngestMember member = admitServer(heartbeat);
        long nowNanos = leader.getLeaseClockNanos();
        boolean hasRestarted =
                member.isLive && member.storageId != 0 && heartbeat.getVersion().getTermNonce() == 0;
        if (heartbeat.getVersion().getTermNonce() == 0) {
            member.forgetFaults();
        } else if (member.storageId != 0) {
            awaitServersAfterOutage(member, nowNanos);
        }
        lastHeartbeatNanos = nowNanos;
        if (!member.isLive || member.storageId == 0) {
            mayRebalance |= nowNanos > LEADER_SEARCH_TIMEOUT_NANOS;
            LOG.info("Ingest server {} is live", member.name);
            member.liveSinceNanos = nowNanos;
            hasServerJoined = true;
            nextRetryNanos = nowNanos;
        }
        if (!member.isLive && heartbeat.getVersion().getTermNonce() != 0) {
            member.isUnstable = nowNanos - member.returnNanos < UNSTABLE_RETURN_INTERVAL_NANOS;
            member.returnNanos = nowNanos;
        }
        member.isUnstable &= nowNanos - member.returnNanos < UNSTABLE_PERIOD_NANOS
                && heartbeat.getVersion().getTermNonce() != 0;
        boolean wasUploadStalled = member.isUploadStalled();
        member.uploadStallMillis = Integer.toUnsignedLong(heartbeat.getUploadStallMillis());
        if (!member.isLive
                || member.isStopping != heartbeat.getIsStopping()
                || member.isUploadStalled() != wasUploadStalled) {
            changedDirectories.addAll(member.getStatuses().keySet());
        }
        member.storageId = heartbeat.getStorageId();
        member.failureDomain = FailureDomain.parse(heartbeat.getFailureDomain());
        member.maxFeedCount = heartbeat.getMaxFeedCount();
        member.isStopping = heartbeat.getIsStopping();
        member.drainBytes = heartbeat.getDrainBytes();
        member.isUploadBlocked = heartbeat.getIsUploadBlocked();
        member.hasStalledDrain = heartbeat.getHasStalledDrain();
        member.isLive = true;
        member.isResponsive = true;
        member.hasExtendedDeadline = false;
        member.heartbeatNanos = nowNanos;
        member.deadlineNanos = nowNanos + SERVER_TIMEOUT_NANOS;
        if (hasRestarted) {
            // Until the new process reports, its feeds count as failed, so that their second receivers store the frames
            // of the gap now.
            resetStatuses(member, IngestState.SERVER_SILENT, nowNanos);
            changedDirectories.addAll(member.getStatuses().keySet());
        }
        boolean hasCurrentFeeds = heartbeat.getVersion().getTermNonce() == termNonce
                && heartbeat.getVersion().getChangeCount() == member.changeCount;
        if (hasCurrentFeeds) {
            stops.recordAcknowledgement(member.name);
        }
        for (ReceiverStatus status : heartbeat.getStatusesList()) {
            if (member.getStatuses().containsKey(status.getDirectory())) {
                // The video may be that of a source which the feed no longer has.
                boolean isVideoExpected = status.getIsVideoExpected()
                        && (hasCurrentFeeds
                                || member.getStatus(status.getDirectory()).getIsVideoExpected());
                recordStatus(
                        member,
                        status.toBuilder().setIsVideoExpected(isVideoExpected).build(),
                        nowNanos);
            }
        }
    }

    public IngestHeartbeatResponse answerHeartbeat(IngestHeartbeat heartbeat) {
        if (lostFeeds.inspectHeartbeat(heartbeat)) {
            return IngestHeartbeatResponse.newBuilder()
                    .setVersion(heartbeat.getVersion())
                    .build();
        }
        if (termNonce == 0) {
            // A term's number can repeat after a restore.
            termNonce = loop.getRandom().nextLong() | 1;
        }
        IngestMember member = getMember(heartbeat.getServerName());
        IngestHeartbeatResponse.Builder response = IngestHeartbeatResponse.newBuilder()
                .setVersion(AssignmentVersion.newBuilder()
                        .setTermNonce(termNonce)
                        .setChangeCount(member.changeCount)
                        .setGeneration(lostFeeds.getGeneration()))
                .putAllStoredKeyFrames(member.pendingKeyFramesByDirectory)
                .addAllUploadDirectories(member.uploadDirectories);
        member.pendingKeyFramesByDirectory.clear();
        if (!response.getVersion().equals(heartbeat.getVersion())) {
            member.getStatuses().keySet().forEach(directory -> response.addFeeds(getFeed(directory)));
            response.putAllStoppedMillis(stops.listStops(member.name));
        }
        return response.build();
    }

    /** Runs after each tick of the lease clock. */
    public void runPeriodicWork() {
        long nowNanos = leader.getLeaseClockNanos();
        boolean wasInterrupted = loop.getNanoTime() - lastTickNanoTime > MAX_TICK_INTERVAL_NANOS;
        lastTickNanoTime = loop.getNanoTime();
        membersByName.values().forEach(member -> checkDeadline(member, nowNanos, wasInterrupted));
        stops.fenceDueFeeds(nowNanos);
        if (nowNanos >= nextBalancePeriodNanos) {
            nextBalancePeriodNanos = nowNanos + BALANCE_PERIOD_NANOS;
            mayRebalance = true;
            planner.forgetFailedMoves();
        }
        if (nowNanos >= nextRetryNanos) {
            nextRetryNanos = nowNanos + RETRY_INTERVAL_NANOS;
            membersByName.values().removeIf(member -> isObsolete(member, nowNanos));
            if (hasServerJoined) {
                hasServerJoined = false;
                changedDirectories.addAll(colocatedDirectories);
            }
            if (changedDirectories.size() < MAX_PLANS_PER_TICK
                    && membersByName.values().stream().anyMatch(IngestMember::acceptsFeed)) {
                retryWaitingFeeds();
                rebalanceFeeds(nowNanos);
            }
        }
        while (!wakeUps.isEmpty() && wakeUps.first().timeNanos() <= nowNanos) {
            changedDirectories.add(wakeUps.removeFirst().directory());
        }
        for (int count = 0; count < MAX_PLANS_PER_TICK && !changedDirectories.isEmpty(); count++) {
            planFeed(changedDirectories.removeFirst(), nowNanos);
        }
    }

    private IngestMember admitServer(IngestHeartbeat heartbeat) throws LeaseFsException {
        String name = heartbeat.getServerName();
        if (name.isEmpty()
                || name.length() > 128
                || heartbeat.getFailureDomain().length() > 128
                || heartbeat.getStorageId() == 0
                || heartbeat.getMaxFeedCount() < 1
                || heartbeat.getMaxFeedCount() > FeedDefinitions.MAX_FEEDS_PER_SERVER) {
            throw LeaseFsException.create(
                    INVALID_ARGUMENT, "server_name, failure_domain, storage_id or max_feed_count is out of range");
        }
        if (!membersByName.containsKey(name) && membersByName.size() >= MAX_SERVER_COUNT) {
            throw LeaseFsException.create(NO_SPACE, "the cluster has %d ingest servers", MAX_SERVER_COUNT);
        }
        IngestMember member = getMember(name);
        if (member.isLive && member.storageId != 0 && member.storageId != heartbeat.getStorageId()) {
            throw LeaseFsException.create(
                    ALREADY_EXISTS, "a live ingest server with another spool directory has the name %s", name);
        }
        return member;
    }

    private void recordStatus(IngestMember member, ReceiverStatus status, long nowNanos) {
        String directory = status.getDirectory();
        ReceiverStatus previous = member.getStatus(directory);
        member.putStatus(directory, status, nowNanos);
        if (status.getStateValue() != previous.getStateValue()
                || status.getContainerValue() != previous.getContainerValue()
                || status.getIsVideoExpected() != previous.getIsVideoExpected()
                || status.getHasOverlap() != previous.getHasOverlap()
                || status.getIsUploading() != previous.getIsUploading()) {
            changedDirectories.add(directory);
        }
        if (status.hasStoredKeyFrame()) {
            List<IngestMember> receivers = planner.listReceivers(getFeed(directory));
            if (receivers.getFirst().equals(member)) {
                for (IngestMember standby : receivers.subList(1, receivers.size())) {
                    standby.pendingKeyFramesByDirectory.put(directory, status.getStoredKeyFrame());
                }
            }
        }
    }

    /** Servers that fell silent together have lost the network or the leader, so they get time to follow the first that returns. */
    private void awaitServersAfterOutage(IngestMember firstMember, long nowNanos) {
        long outageNanos = nowNanos - lastHeartbeatNanos;
        if (outageNanos <= MAX_RESPONSIVE_SILENCE_NANOS) {
            return;
        }
        for (IngestMember member : membersByName.values()) {
            if (!member.equals(firstMember)
                    && lastHeartbeatNanos - member.heartbeatNanos <= MAX_RESPONSIVE_SILENCE_NANOS) {
                extendDeadline(member, nowNanos + Math.min(2 * outageNanos, LEADER_SEARCH_TIMEOUT_NANOS));
            }
        }
    }

    private static void extendDeadline(IngestMember member, long deadlineNanos) {
        if (!member.hasExtendedDeadline) {
            member.hasExtendedDeadline = true;
            member.isLive = true;
            member.deadlineNanos = Math.max(member.deadlineNanos, deadlineNanos);
        }
    }

    private void checkDeadline(IngestMember member, long nowNanos, boolean wasInterrupted) {
        member.isResponsive = nowNanos - member.heartbeatNanos <= MAX_RESPONSIVE_SILENCE_NANOS;
        if (member.isLive && wasInterrupted) {
            extendDeadline(member, nowNanos + LEADER_SEARCH_TIMEOUT_NANOS);
        }
        if (member.isLive && nowNanos >= member.deadlineNanos) {
            LOG.info(
                    "Ingest server {} is silent, with {} feeds",
                    member.name,
                    member.getStatuses().size());
            member.isLive = false;
            resetStatuses(member, IngestState.STARTING, nowNanos);
            // They precede any other work, such as a large import.
            member.getStatuses().keySet().forEach(changedDirectories::addFirst);
        }
    }

    private static void resetStatuses(IngestMember member, IngestState state, long nowNanos) {
        List.copyOf(member.getStatuses().keySet())
                .forEach(directory -> member.putStatus(
                        directory, ReceiverStatus.newBuilder().setState(state).build(), nowNanos));
    }

    private static boolean isObsolete(IngestMember member, long nowNanos) {
        return !member.isLive
                && member.getStatuses().isEmpty()
                && (member.isStopping || nowNanos - member.deadlineNanos > SERVER_RETENTION_NANOS);
    }

    private void retryWaitingFeeds() {
        // A feed that still waits moves to the end, so that those for which no server suits block no other.
        List<String> directories =
                waitingDirectories.stream().limit(10L * MAX_PLANS_PER_TICK).toList();
        changedDirectories.addAll(directories);
    }

    private void planFeed(String directory, long nowNanos) {
        waitingDirectories.remove(directory);
        WakeUp previousWakeUp = wakeUpsByDirectory.remove(directory);
        if (previousWakeUp != null) {
            wakeUps.remove(previousWakeUp);
        }
        colocatedDirectories.remove(directory);
        IngestFeed feed = table.findFeed(directory);
        if (feed == null) {
            planner.forgetFeed(directory);
            return;
        }
        if (proposedDirectories.contains(directory)) {
            return;
        }
        FeedAssignment assignment = planner.planAssignment(feed, nowNanos);
        if (state.getLogFormatVersion() < LogFormat.VERSION_9) {
            assignment = assignment.toBuilder().clearIsVideoExpected().build();
        }
        if (!assignment.equals(feed.getAssignment())) {
            proposeAssignment(feed, assignment);
        } else if (planner.getWakeUpNanos() != Long.MAX_VALUE) {
            var wakeUp = new WakeUp(planner.getWakeUpNanos(), directory);
            wakeUpsByDirectory.put(directory, wakeUp);
            wakeUps.add(wakeUp);
        } else if (!feed.getDefinition().getIsPaused()
                && planner.listReceivers(feed).stream()
                                .filter(member -> member.isLive)
                                .count()
                        < feed.getDefinition().getReceiverCount()) {
            waitingDirectories.add(directory);
        } else if (assignment.getReceiversCount() == 2
                && ReceiverPlanner.countSharedLevels(
                                getMember(assignment.getReceivers(0)), List.of(getMember(assignment.getReceivers(1))))
                        > 0) {
            colocatedDirectories.add(directory);
        }
    }

    private void proposeAssignment(IngestFeed feed, FeedAssignment assignment) {
        String directory = feed.getDefinition().getDirectory();
        List<IngestMember> addedMembers = assignment.getReceiversList().stream()
                .filter(name -> !feed.getAssignment().getReceiversList().contains(name))
                .map(this::getMember)
                .toList();
        addedMembers.forEach(member -> member.proposedFeedCount++);
        proposedDirectories.add(directory);
        mayRebalance = true;
        leader.proposeEdit(
                Edit.newBuilder()
                        .setAssignFeed(
                                AssignFeed.newBuilder().setDirectory(directory).setAssignment(assignment))
                        .build(),
                _ -> {
                    addedMembers.forEach(member -> member.proposedFeedCount--);
                    proposedDirectories.remove(directory);
                    changedDirectories.add(directory);
                });
    }

    /** Starts moves away from the most loaded server, in batches. It moves only feeds that are healthy. */
    private void rebalanceFeeds(long nowNanos) {
        IngestMember source = membersByName.values().stream()
                .filter(member -> member.isResponsive && !member.isStopping)
                .max(Comparator.comparingDouble(member -> member.computeLoad(0)))
                .orElse(null);
        if (source == null || !mayRebalance || planner.getMoveCount() > 0 || !proposedDirectories.isEmpty()) {
            return;
        }
        double movedWeight = 0;
        for (String directory : source.getStatuses().keySet()) {
            if (planner.getMoveCount() == MAX_MOVE_COUNT) {
                return;
            }
            IngestFeed feed = getFeed(directory);
            List<IngestMember> receivers = planner.listReceivers(feed);
            if (receivers.size() > feed.getDefinition().getReceiverCount()
                    || !receivers.stream().allMatch(member -> isWorking(member.getStatus(directory)))
                    || !planner.canMove(directory, source)) {
                continue;
            }
            var peers = new ArrayList<>(receivers);
            peers.remove(source);
            IngestMember target = planner.selectMoveTarget(receivers, peers, nowNanos);
            if (target == null) {
                continue;
            }
            double weight = movedWeight + IngestMember.computeWeight(source.getStatus(directory));
            if (nowNanos - target.liveSinceNanos < MIN_UPTIME_NANOS
                    || source.computeLoad(-weight) < target.computeLoad(weight - 0.5)
                    || source.computeLoad(-movedWeight) < MIN_LOAD_RATIO * target.computeLoad(movedWeight)) {
                if (peers.isEmpty()) {
                    return;
                }
            } else if (ReceiverPlanner.countSharedLevels(target, peers)
                    <= ReceiverPlanner.countSharedLevels(source, peers)) {
                movedWeight = weight;
                planner.startMove(directory, source);
                changedDirectories.add(directory);
            }
        }
    }

    private static boolean isWorking(ReceiverStatus status) {
        return status.getState() == IngestState.RECORDING || status.getState() == IngestState.STANDBY;
    }

    private void applyChange(String directory, @Nullable IngestFeed before, @Nullable IngestFeed after) {
        stops.recordChange(directory, before, after);
        List<String> names = after == null ? List.of() : after.getAssignment().getReceiversList();
        for (IngestMember member : before == null ? List.<IngestMember>of() : planner.listReceivers(before)) {
            member.changeCount = ++changeCount;
            if (!names.contains(member.name)) {
                member.removeFeed(directory);
            }
        }
        for (String name : names) {
            IngestMember member = getMember(name);
            member.changeCount = ++changeCount;
            // The status of another source says nothing about this one.
            boolean isCurrent = before != null
                    && after != null
                    && before.getDefinition()
                            .getSource()
                            .equals(after.getDefinition().getSource());
            member.putStatus(
                    directory,
                    isCurrent ? member.getStatus(directory) : ReceiverStatus.getDefaultInstance(),
                    leader.getLeaseClockNanos());
        }
        changedDirectories.add(directory);
    }

    private IngestMember getMember(String name) {
        return membersByName.computeIfAbsent(name, _ -> {
            var member = new IngestMember(name);
            member.changeCount = ++changeCount;
            member.deadlineNanos = leader.getLeaseClockNanos() + LEADER_SEARCH_TIMEOUT_NANOS;
            return member;
        });
    }

    private IngestFeed getFeed(String directory) {
        return requireNonNull(table.findFeed(directory));
    }
}
