package io.leasefs.metadata.ingest;

import static io.leasefs.protocol.FeedDefinitions.isReceiving;
import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.ingest.ReceiverTrials.Trial;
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
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives the next assignment of one feed from its logged one and the servers' statuses. A feed leaves a live server in two
 * steps: another receiver is added, and the leaving one is removed once the others overlap its input.
 */
final class ReceiverPlanner {
    /** Exceeds the start of a receiver and two long groups of pictures. */
    private static final long HANDOVER_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();

    /** Another server may not have these failures. A refused password is left out, because more attempts can lock the account. */
    private static final Set<IngestState> SERVER_DEPENDENT_STATES = EnumSet.of(
            IngestState.CAMERA_UNREACHABLE,
            IngestState.CAMERA_SILENT,
            IngestState.RECORDER_FAILED,
            IngestState.SPOOL_FULL);

    private final Map<String, IngestMember> membersByName;
    private final ReceiverTrials trials = new ReceiverTrials();
    private final Map<String, Long> handoverDeadlinesByDirectory = new HashMap<>();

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
        } else {
            assigned.stream().filter(member -> member.isLive).forEach(receivers::add);
            planReceivers(directory, feed.getDefinition().getReceiverCount(), receivers, nowNanos);
            if (receivers.isEmpty()) {
                // A server that is only cut off keeps recording, and continues its file when it returns.
                assigned.stream().filter(member -> !member.isStopping).forEach(receivers::add);
            }
        }
        FeedAssignment.Builder assignment = feed.getAssignment().toBuilder().clearReceivers();
        receivers.forEach(member -> assignment.addReceivers(member.name));
        if (receivers.isEmpty() || assigned.isEmpty()) {
            return assignment.clearIsHandover().build();
        }
        ReceiverStatus status = assigned.getFirst().getStatus(directory);
        if (!receivers.getFirst().equals(assigned.getFirst())) {
            assignment.setIsHandover(assigned.getFirst().isLive);
        } else if (status.getState() == IngestState.RECORDING) {
            assignment.setContainerValue(status.getContainerValue());
        }
        return assignment.build();
    }

    /** Returns the server for another receiver: as far from {@code peers} as possible, and then the least loaded. */
    @Nullable
    IngestMember selectServer(List<IngestMember> receivers, List<IngestMember> peers) {
        return membersByName.values().stream()
                .filter(member -> member.acceptsFeed() && !receivers.contains(member))
                .min(Comparator.<IngestMember>comparingInt(member -> countSharedLevels(member, peers))
                        .thenComparingDouble(member -> member.computeLoad(1)))
                .orElse(null);
    }

    static int countSharedLevels(IngestMember member, List<IngestMember> peers) {
        int count = 0;
        for (IngestMember peer : peers) {
            count = Math.max(count, member.failureDomain.countSharedLevels(peer.failureDomain));
        }
        return count;
    }

    /** Changes {@code receivers}, which are live. */
    private void planReceivers(String directory, int receiverCount, List<IngestMember> receivers, long nowNanos) {
        if (receiverCount == 2
                && receivers.size() == 2
                && hasMoreDistantServer(receivers)
                && canMove(directory, receivers.getLast())) {
            startMove(directory, receivers.getLast());
        }
        var staying = new ArrayList<>(receivers);
        staying.removeIf(member -> isLeaving(directory, member));
        for (IngestMember server;
                staying.size() < receiverCount && (server = selectServer(receivers, staying)) != null; ) {
            receivers.add(server);
            staying.add(server);
        }
        if (staying.size() < receivers.size()) {
            planHandover(directory, receivers, staying, nowNanos);
            return;
        }
        endHandover(directory);
        replaceFailingReceivers(directory, receiverCount, receivers);
        int maxCount = receivers.size() < receiverCount
                ? receiverCount
                : planTrial(directory, receiverCount, receivers, nowNanos);
        receivers
                .subList(Math.min(maxCount, receivers.size()), receivers.size())
                .clear();
    }

    /** A second receiver continues from its last overlap, so it also has what a failing writer has missed since. */
    private static void replaceFailingReceivers(String directory, int receiverCount, List<IngestMember> receivers) {
        for (int index = 0; index < Math.min(receiverCount, receivers.size()); index++) {
            for (int otherIndex = index + 1; otherIndex < receivers.size(); otherIndex++) {
                if (isFailing(getState(receivers.get(index), directory))
                        && getState(receivers.get(otherIndex), directory) == IngestState.STANDBY) {
                    Collections.swap(receivers, index, otherIndex);
                }
            }
        }
    }

    /** Adds a receiver if a trial is due, and returns how many receivers the feed keeps. */
    private int planTrial(String directory, int receiverCount, List<IngestMember> receivers, long nowNanos) {
        if (receivers.stream()
                .limit(receiverCount)
                .noneMatch(member -> SERVER_DEPENDENT_STATES.contains(getState(member, directory)))) {
            if (getState(receivers.getFirst(), directory) == IngestState.RECORDING
                    && receivers.stream().allMatch(member -> isReceiving(getState(member, directory)))) {
                trials.forgetFeed(directory);
            }
            return receiverCount;
        }
        Trial trial = trials.findLastTrial(directory);
        if (receivers.size() > receiverCount) {
            boolean isPending = trial != null
                    && nowNanos < trial.getDeadlineNanos()
                    && getState(receivers.get(receiverCount), directory) == IngestState.STARTING;
            wakeUpNanos = trial == null ? Long.MAX_VALUE : trial.getDeadlineNanos();
            return isPending ? receiverCount + 1 : receiverCount;
        }
        if (trial == null || nowNanos >= trial.getNextStartNanos()) {
            var excludedServers = new ArrayList<>(receivers);
            if (trial != null && trial.server() != null) {
                excludedServers.add(trial.server());
            }
            IngestMember otherServer = selectServer(excludedServers, receivers);
            IngestMember server = otherServer != null ? otherServer : selectServer(receivers, receivers);
            trials.recordTrial(directory, server, nowNanos);
            if (server != null) {
                receivers.add(server);
            }
        }
        wakeUpNanos = requireNonNull(trials.findLastTrial(directory)).getNextStartNanos();
        return receiverCount + 1;
    }

    private void planHandover(
            String directory, List<IngestMember> receivers, List<IngestMember> staying, long nowNanos) {
        IngestMember writer = receivers.getFirst();
        wakeUpNanos = handoverDeadlinesByDirectory.computeIfAbsent(directory, _ -> nowNanos + HANDOVER_TIMEOUT_NANOS);
        boolean isLate = nowNanos >= wakeUpNanos;
        boolean isReady = !staying.isEmpty()
                && staying.stream()
                        .allMatch(member -> member.equals(writer)
                                || member.getStatus(directory).getHasOverlap()
                                || (isLate && isReceiving(getState(member, directory))));
        boolean hasFailed = isLate
                || staying.isEmpty()
                || isFailing(getState(writer, directory))
                || staying.stream().anyMatch(member -> isFailing(getState(member, directory)));
        if (isReady || (hasFailed && !sourcesByDirectory.containsKey(directory))) {
            // A stalled server keeps a feed that no other server can take.
            receivers.removeIf(member -> !staying.contains(member) && (member.isStopping || !staying.isEmpty()));
            // The order is kept within each group, so a writer that stays keeps its role.
            receivers.sort(Comparator.comparing(member -> !isReceiving(getState(member, directory))));
            endHandover(directory);
            wakeUpNanos = Long.MAX_VALUE;
        } else if (hasFailed) {
            wakeUpNanos = nowNanos;
            // The camera may accept only one connection. The next plan removes the added receiver.
            unmovableSourcesByDirectory.put(directory, sourcesByDirectory.remove(directory));
        }
    }

    /** Returns whether a server is farther from the writer than the second receiver is. */
    private boolean hasMoreDistantServer(List<IngestMember> receivers) {
        List<IngestMember> writer = List.of(receivers.getFirst());
        int sharedLevelCount = countSharedLevels(receivers.getLast(), writer);
        IngestMember server = sharedLevelCount == 0 ? null : selectServer(receivers, writer);
        return server != null && countSharedLevels(server, writer) < sharedLevelCount;
    }

    private boolean isLeaving(String directory, IngestMember member) {
        return member.isStopping
                || member.equals(sourcesByDirectory.get(directory))
                || getState(member, directory) == IngestState.RECORDER_STALLED;
    }

    private void endHandover(String directory) {
        handoverDeadlinesByDirectory.remove(directory);
        sourcesByDirectory.remove(directory);
    }

    private static IngestState getState(IngestMember member, String directory) {
        return member.getStatus(directory).getState();
    }

    private static boolean isFailing(IngestState state) {
        return state != IngestState.STARTING && !isReceiving(state);
    }
}
