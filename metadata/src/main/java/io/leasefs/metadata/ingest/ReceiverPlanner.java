package io.leasefs.metadata.ingest;

import static io.leasefs.protocol.FeedDefinitions.isReceiving;
import static java.util.Objects.requireNonNull;

import io.leasefs.protocol.wire.FeedAssignment;
import io.leasefs.protocol.wire.IngestFeed;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.protocol.wire.ReceiverStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the next assignment of one feed from its logged one and the servers' statuses. A feed leaves a live server in two
 * steps: another receiver is added, and the leaving one is removed once the others overlap its input.
 */
final class ReceiverPlanner {
    /** Exceeds the start of a receiver and two long groups of pictures. */
    private static final long HANDOVER_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();

    /** After a change of the leader, the servers find the new one within this time of each other. */
    private static final long SUCCESSOR_SEARCH_TIMEOUT_NANOS =
            Duration.ofSeconds(5).toNanos();

    private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    /** Exceeds the silence after which a receiver fails, so that one that shares a pause of the camera replaces no other. */
    private static final long MIN_SUBSTITUTE_AGE_NANOS = Duration.ofSeconds(4).toNanos();

    /** The writers are still late for a moment after an outage of the cluster has ended. */
    private static final long MIN_SLOW_WRITER_NANOS = Duration.ofSeconds(3).toNanos();

    /** Exceeds the longest group of pictures. A receiver reports any other delay as a failure. */
    private static final long TRIAL_START_TIMEOUT_NANOS = Duration.ofMinutes(6).toNanos();

    /** For a trial that has had input, but has not replaced a receiver. */
    private static final long TRIAL_INPUT_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();

    /** Another server may not have these failures. A refused password is left out, because more attempts can lock the account. */
    private static final Set<IngestState> SERVER_DEPENDENT_STATES = EnumSet.of(
            IngestState.CAMERA_UNREACHABLE,
            IngestState.CAMERA_SILENT,
            IngestState.RECORDER_STALLED,
            IngestState.RECORDER_FAILED,
            IngestState.SPOOL_FULL);

    private final Map<String, IngestMember> membersByName;
    private final ReceiverTrials trials = new ReceiverTrials();
    private final Map<String, Long> handoverStartsByDirectory = new HashMap<>();

    /** The moves of the rebalancer: the server that each feed is to leave. */
    private final Map<String, IngestMember> sourcesByDirectory = new HashMap<>();

    private final Map<String, IngestMember> unmovableSourcesByDirectory = new HashMap<>();

    private long wakeUpNanos;

    ReceiverPlanner(Map<String, IngestMember> membersByName) {
        this.membersByName = membersByName;
    }

    int getMoveCount() {
        return sourcesByDirectory.size();
    }

    /** Returns the time at which the last plan changes without an event, or {@link Long#MAX_VALUE}. */
    long getWakeUpNanos() {
        return wakeUpNanos;
    }

    /** Returns false if the feed is moving, or if a move from {@code source} has failed recently. */
    boolean canMove(String directory, IngestMember source) {
        return !sourcesByDirectory.containsKey(directory) && !source.equals(unmovableSourcesByDirectory.get(directory));
    }

    void startMove(String directory, IngestMember source) {
        sourcesByDirectory.put(directory, source);
    }

    void forgetFailedMoves() {
        unmovableSourcesByDirectory.clear();
    }

    void forgetFeed(String directory) {
        endHandover(directory);
        unmovableSourcesByDirectory.remove(directory);
        trials.forgetFeed(directory);
    }

    List<IngestMember> listReceivers(IngestFeed feed) {
        return feed.getAssignment().getReceiversList().stream()
                .map(name -> requireNonNull(membersByName.get(name)))
                .toList();
    }

    FeedAssignment planAssignment(IngestFeed feed, long nowNanos) {
        String directory = feed.getDefinition().getDirectory();
        List<IngestMember> assigned = listReceivers(feed);
        wakeUpNanos = Long.MAX_VALUE;
        var receivers = new ArrayList<IngestMember>();
        if (feed.getDefinition().getIsPaused()) {
            forgetFeed(directory);
        } else if (isInSharedOutage(assigned)) {
            scheduleWakeUp(nowNanos + POLL_INTERVAL_NANOS);
            return feed.getAssignment();
        } else {
            assigned.stream().filter(member -> member.isLive).forEach(receivers::add);
            boolean isFailover = receivers.isEmpty() && !assigned.isEmpty();
            planReceivers(directory, feed.getDefinition().getReceiverCount(), receivers, isFailover, nowNanos);
            requestUploads(directory, receivers, nowNanos);
            if (receivers.isEmpty()) {
                // A server that is only cut off keeps recording, and continues its file when it returns.
                assigned.stream().filter(member -> !member.isStopping).forEach(receivers::add);
            }
        }
        FeedAssignment.Builder assignment = feed.getAssignment().toBuilder().clearReceivers();
        receivers.forEach(member -> assignment.addReceivers(member.name));
        if (feed.getDefinition().getIsPaused()) {
            assignment.clearIsVideoExpected();
        }
        if (receivers.isEmpty() || assigned.isEmpty()) {
            return assignment.clearIsHandover().build();
        }
        ReceiverStatus status = assigned.getFirst().getStatus(directory);
        if (!receivers.getFirst().equals(assigned.getFirst())) {
            assignment.setIsHandover(assigned.getFirst().isLive);
        } else if (status.getState() == IngestState.RECORDING) {
            assignment
                    .setContainerValue(status.getContainerValue())
                    .setIsVideoExpected(assignment.getIsVideoExpected()
                            || assigned.stream()
                                    .anyMatch(member ->
                                            member.getStatus(directory).getIsVideoExpected()));
        }
        return assignment.build();
    }

    /** Returns the server for a move of a healthy receiver: as far from {@code peers} as possible, and then the least loaded. */
    @Nullable
    IngestMember selectMoveTarget(List<IngestMember> receivers, List<IngestMember> peers, long nowNanos) {
        return streamCandidates(receivers)
                .filter(member -> member.canStoreInput(nowNanos))
                .min(comparePlacement(peers))
                .orElse(null);
    }

    static int countSharedLevels(IngestMember member, List<IngestMember> peers) {
        int count = 0;
        for (IngestMember peer : peers) {
            count = Math.max(count, member.failureDomain.countSharedLevels(peer.failureDomain));
        }
        return count;
    }

    /**
     * Returns the server for a receiver that the feed needs: one that it has not tried, and of those a healthy one.
     *
     * @param isUrgent prefers the servers that are known to reach cameras, because another failure would cost frames
     */
    private Optional<IngestMember> selectServer(
            String directory,
            Stream<IngestMember> candidates,
            List<IngestMember> peers,
            boolean isUrgent,
            long nowNanos) {
        return candidates.min(
                Comparator.<IngestMember>comparingLong(member -> trials.getAttemptNanos(directory, member))
                        .thenComparing(member -> member.isSuspected(nowNanos))
                        .thenComparing(member -> isUrgent && !member.receivesCamera())
                        .thenComparing(comparePlacement(peers)));
    }

    private Stream<IngestMember> streamCandidates(List<IngestMember> receivers) {
        return membersByName.values().stream().filter(member -> member.acceptsFeed() && !receivers.contains(member));
    }

    private static Comparator<IngestMember> comparePlacement(List<IngestMember> peers) {
        return Comparator.<IngestMember>comparingInt(member -> countSharedLevels(member, peers))
                .thenComparingDouble(member -> member.computeLoad(1));
    }

    /** Returns whether the live ones of {@code assigned} are only the last to be found silent. */
    private boolean isInSharedOutage(List<IngestMember> assigned) {
        return assigned.stream().anyMatch(member -> member.isLive)
                && assigned.stream().anyMatch(member -> !member.isLive)
                && membersByName.values().stream().noneMatch(member -> member.isResponsive);
    }

    /** Changes {@code receivers}, which are live. */
    private void planReceivers(
            String directory, int receiverCount, List<IngestMember> receivers, boolean isFailover, long nowNanos) {
        recordFailures(directory, receivers, nowNanos);
        if (receiverCount == 2
                && receivers.size() == 2
                && hasMoreDistantServer(receivers, nowNanos)
                && canMove(directory, receivers.getLast())) {
            startMove(directory, receivers.getLast());
        }
        boolean isHandover = receivers.stream().anyMatch(member -> isLeaving(directory, member));
        boolean isMove = isMoving(directory, receivers);
        if (!isMove && (isHandover || receivers.size() <= receiverCount)) {
            replaceWithUntriedServers(directory, receivers, isHandover, nowNanos);
        }
        var staying = new ArrayList<>(receivers);
        staying.removeIf(member -> isLeaving(directory, member));
        while (staying.size() < receiverCount) {
            IngestMember server = isMove
                    ? selectMoveTarget(receivers, staying, nowNanos)
                    : selectServer(directory, streamCandidates(receivers), staying, isFailover, nowNanos)
                            .orElse(null);
            if (server == null) {
                break;
            }
            receivers.add(server);
            staying.add(server);
        }
        if (isHandover) {
            planHandover(directory, receivers, staying, nowNanos);
            return;
        }
        endHandover(directory);
        replaceFailingReceivers(directory, receiverCount, receivers, nowNanos);
        int maxCount = receivers.size() < receiverCount
                ? receiverCount
                : planTrial(directory, receiverCount, receivers, nowNanos);
        receivers
                .subList(Math.min(maxCount, receivers.size()), receivers.size())
                .clear();
    }

    private void recordFailures(String directory, List<IngestMember> receivers, long nowNanos) {
        boolean isCameraUp = receivers.stream().anyMatch(member -> isReceiving(getState(member, directory)));
        for (IngestMember member : receivers) {
            if (SERVER_DEPENDENT_STATES.contains(getState(member, directory))) {
                trials.recordAttempt(directory, member, nowNanos);
                member.cameraFaultNanos = isCameraUp ? nowNanos : member.cameraFaultNanos;
            }
        }
    }

    /**
     * Replaces the receivers for which a trial would be too late: one with a stalled spool, which may hold the camera's only
     * connection, and the failed successor of a server that stops.
     */
    private void replaceWithUntriedServers(
            String directory, List<IngestMember> receivers, boolean isHandover, long nowNanos) {
        for (IngestMember member : List.copyOf(receivers)) {
            IngestState state = getState(member, directory);
            if (member.isStopping
                    || !(state == IngestState.RECORDER_STALLED
                            || (isHandover
                                    && !member.equals(receivers.getFirst())
                                    && SERVER_DEPENDENT_STATES.contains(state)))) {
                continue;
            }
            List<IngestMember> peers = receivers.stream()
                    .filter(peer -> !peer.equals(member) && !peer.isStopping)
                    .toList();
            Stream<IngestMember> candidates = streamCandidates(receivers)
                    .filter(server ->
                            trials.isUntried(directory, server) && (isHandover || server.canStoreInput(nowNanos)));
            selectServer(directory, candidates, peers, true, nowNanos).ifPresent(server -> {
                receivers.remove(member);
                receivers.add(server);
            });
        }
    }

    /** A second receiver keeps what the writer has not stored, so it also has what a failing writer has missed. */
    private void replaceFailingReceivers(
            String directory, int receiverCount, List<IngestMember> receivers, long nowNanos) {
        for (int index = 0; index < Math.min(receiverCount, receivers.size()); index++) {
            for (int otherIndex = index + 1; otherIndex < receivers.size(); otherIndex++) {
                IngestState state = getState(receivers.get(index), directory);
                IngestMember substitute = receivers.get(otherIndex);
                ReceiverStatus status = substitute.getStatus(directory);
                // Only an upload tells a cut link to the chunk servers from an outage that all servers share.
                boolean isBetter = status.getState() == IngestState.STANDBY
                        && (isFailing(state) || (state == IngestState.CLUSTER_SLOW && status.getIsUploading()));
                if (isBetter && hasPassed(substitute.getChangeNanos(directory) + MIN_SUBSTITUTE_AGE_NANOS, nowNanos)) {
                    Collections.swap(receivers, index, otherIndex);
                }
            }
        }
    }

    private void requestUploads(String directory, List<IngestMember> receivers, long nowNanos) {
        boolean isWriterSlow = !receivers.isEmpty() && isSlowWriter(directory, receivers.getFirst(), nowNanos);
        for (IngestMember member : receivers) {
            if (isWriterSlow && !member.equals(receivers.getFirst())) {
                member.uploadDirectories.add(directory);
            } else {
                member.uploadDirectories.remove(directory);
            }
        }
    }

    private boolean isSlowWriter(String directory, IngestMember member, long nowNanos) {
        return getState(member, directory) == IngestState.CLUSTER_SLOW
                && hasPassed(member.getChangeNanos(directory) + MIN_SLOW_WRITER_NANOS, nowNanos);
    }

    /** Adds a receiver if a trial is due, and returns how many receivers the feed keeps. */
    private int planTrial(String directory, int receiverCount, List<IngestMember> receivers, long nowNanos) {
        List<IngestMember> regularReceivers = List.copyOf(receivers.subList(0, receiverCount));
        boolean hasFailure = regularReceivers.stream()
                .anyMatch(member -> SERVER_DEPENDENT_STATES.contains(getState(member, directory)));
        IngestMember writer = receivers.getFirst();
        boolean isSlow = isSlowWriter(directory, writer, nowNanos)
                || (writer.isUploadStalled() && isReceiving(getState(writer, directory)));
        if (!hasFailure && !isSlow) {
            if (getState(receivers.getFirst(), directory) == IngestState.RECORDING
                    && receivers.stream().allMatch(member -> isReceiving(getState(member, directory)))) {
                trials.forgetFeed(directory);
            }
            return receiverCount;
        }
        if (receivers.size() > receiverCount) {
            IngestMember server = receivers.get(receiverCount);
            long timeoutNanos = switch (getState(server, directory)) {
                case STARTING -> TRIAL_START_TIMEOUT_NANOS;
                case STANDBY -> TRIAL_INPUT_TIMEOUT_NANOS;
                // A new receiver does not know the camera's usual pause yet.
                case CAMERA_SILENT ->
                    server.getStatus(directory).getBytesPerSecond() > 0 ? TRIAL_INPUT_TIMEOUT_NANOS : 0;
                default -> 0;
            };
            // A trial for a stall starts before its upload is requested.
            long startNanos = hasFailure || timeoutNanos == 0
                    ? server.getChangeNanos(directory)
                    : Math.max(
                            server.getChangeNanos(directory), writer.getChangeNanos(directory) + MIN_SLOW_WRITER_NANOS);
            return hasPassed(startNanos + timeoutNanos, nowNanos) ? receiverCount : receiverCount + 1;
        }
        // For a slow writer, a second receiver is the trial, and a server whose own uploads wait is none.
        Stream<IngestMember> candidates =
                streamCandidates(receivers).filter(member -> hasFailure || !member.mayShareUploadStall());
        boolean needsTrial = hasFailure || regularReceivers.stream().skip(1).allMatch(member -> member.isUploadBlocked);
        IngestMember server = needsTrial
                ? selectServer(directory, candidates, receivers, true, nowNanos).orElse(null)
                : null;
        if (server != null && hasPassed(trials.getNextStartNanos(directory, server), nowNanos)) {
            trials.recordTrial(directory, server, nowNanos);
            receivers.add(server);
        } else if (server == null) {
            scheduleWakeUp(nowNanos + ReceiverTrials.MIN_INTERVAL_NANOS);
        }
        return receiverCount + 1;
    }

    private void planHandover(
            String directory, List<IngestMember> receivers, List<IngestMember> staying, long nowNanos) {
        IngestMember writer = receivers.getFirst();
        long startNanos = handoverStartsByDirectory.computeIfAbsent(directory, _ -> nowNanos);
        boolean isMove = isMoving(directory, receivers);
        boolean isLate = hasPassed(startNanos + HANDOVER_TIMEOUT_NANOS, nowNanos);
        // A move is optional, so it needs all receivers. A stop continues with those that work.
        List<IngestMember> successors = staying.stream()
                .filter(member -> isMove || !isFailing(getState(member, directory)))
                .toList();
        boolean isReady = !successors.isEmpty()
                && successors.stream()
                        .allMatch(member -> member.equals(writer)
                                || member.getStatus(directory).getHasOverlap()
                                || (isLate && isReceiving(getState(member, directory))));
        boolean hasFailed = isLate
                || isFailing(getState(writer, directory))
                || (successors.isEmpty() && (isMove || !mayServerAppear(startNanos, nowNanos)))
                || successors.stream().anyMatch(member -> isFailing(getState(member, directory)));
        if (isReady || (hasFailed && !isMove)) {
            receivers.retainAll(staying);
            // The order is kept within each group, so a writer that stays keeps its role.
            receivers.sort(Comparator.comparing(member -> !isReceiving(getState(member, directory))));
            endHandover(directory);
            wakeUpNanos = Long.MAX_VALUE;
        } else if (hasFailed) {
            scheduleWakeUp(nowNanos);
            // The camera may accept only one connection. The next plan removes the added receiver.
            unmovableSourcesByDirectory.put(directory, sourcesByDirectory.remove(directory));
        } else if (successors.isEmpty()) {
            scheduleWakeUp(nowNanos + POLL_INTERVAL_NANOS);
        }
    }

    /** Returns whether a server is late with its heartbeat, or may not have found this new leader yet. */
    private boolean mayServerAppear(long handoverStartNanos, long nowNanos) {
        return nowNanos
                        < Math.min(
                                IngestManager.LEADER_SEARCH_TIMEOUT_NANOS,
                                handoverStartNanos + SUCCESSOR_SEARCH_TIMEOUT_NANOS)
                || membersByName.values().stream()
                        .anyMatch(member -> member.isLive && !member.isResponsive && !member.isStopping);
    }

    /** Returns whether a server is farther from the writer than the second receiver is. */
    private boolean hasMoreDistantServer(List<IngestMember> receivers, long nowNanos) {
        List<IngestMember> writer = List.of(receivers.getFirst());
        int sharedLevelCount = countSharedLevels(receivers.getLast(), writer);
        IngestMember server = sharedLevelCount == 0 ? null : selectMoveTarget(receivers, writer, nowNanos);
        return server != null && countSharedLevels(server, writer) < sharedLevelCount;
    }

    private boolean isMoving(String directory, List<IngestMember> receivers) {
        return receivers.contains(sourcesByDirectory.get(directory));
    }

    private boolean isLeaving(String directory, IngestMember member) {
        return member.isStopping || member.equals(sourcesByDirectory.get(directory));
    }

    /** Otherwise the feed is planned again at {@code timeNanos}. */
    private boolean hasPassed(long timeNanos, long nowNanos) {
        if (nowNanos < timeNanos) {
            scheduleWakeUp(timeNanos);
        }
        return nowNanos >= timeNanos;
    }

    private void scheduleWakeUp(long timeNanos) {
        wakeUpNanos = Math.min(wakeUpNanos, timeNanos);
    }

    private void endHandover(String directory) {
        handoverStartsByDirectory.remove(directory);
        sourcesByDirectory.remove(directory);
    }

    private static IngestState getState(IngestMember member, String directory) {
        return member.getStatus(directory).getState();
    }

    private static boolean isFailing(IngestState state) {
        return state != IngestState.STARTING && !isReceiving(state);
    }
}
