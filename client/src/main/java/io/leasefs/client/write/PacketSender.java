package io.leasefs.client.write;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.leasefs.client.write.SuspectServers.Cause;
import io.leasefs.protocol.Protocols;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a writer's packets to its active chunk and, while that is late, also to reserved ones. Such a <i>hedge</i> starts
 * at the first unacknowledged packet. The chunk that commits a packet first gets it into its extent. If that is the hedge,
 * it becomes the active chunk. If the active chunk catches up first, the hedge is sealed empty. Confined to the loop.
 *
 * <p>Invariant: when a chunk is sent a flush point, every packet before the chunk's first is acknowledged in chunks with a
 * lower index. Readers and recovery take a stored flush point as proof of that.
 */
final class PacketSender {
    private static final Logger LOG = LoggerFactory.getLogger(PacketSender.class);
    private static final long NEVER = Long.MAX_VALUE;

    /** Members store this many deferred bytes without being asked. An acknowledgement of half as many is progress. */
    private static final long MAX_DEFERRED_BYTES = 2 << 20;

    /** A pipeline is allowed the time that its bytes take at 40 MB/s. */
    private static final long NANOS_PER_BYTE = 25;

    /** Each probe is nine messages, and each skipped reserve is lost. */
    private static final int MAX_CANDIDATE_COUNT = 3;

    /** The least waits before a hedge takes a reserve that the feed needs for its own bytes during an outage of the leader. */
    private static final long SILENT_PIPELINE_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

    private static final long SLOW_PIPELINE_WAIT_NANOS = Duration.ofSeconds(4).toNanos();

    /** A chunk that is sent packets. */
    private static final class Receiver {
        final WriterChunk chunk;
        final long startPosition;

        /** Where the protocol's window starts: the chunk itself has acknowledged the packets before. */
        long windowPosition;

        /** The end of the packets that it was sent at its start. It has lost once an earlier chunk commits them all. */
        long racePosition;

        /** Its first wait starts here, once its first bytes have had time to arrive. */
        long startNanos;

        long transferEndNanos;

        Receiver(WriterChunk chunk, long startPosition) {
            this.chunk = chunk;
            this.startPosition = startPosition;

            this.windowPosition = startPosition;
        }

        /** Returns how long after {@code nanos} the bytes for the next acknowledgement may be in transit. */
        long getTransferNanos(long nanos) {
            return Longs.constrainToRange(transferEndNanos - nanos, 0, MAX_DEFERRED_BYTES * NANOS_PER_BYTE);
        }
    }

    private final WriterGroup group;
    private final OpenChunks chunks;
    private final SendWindow window;
    private final QueueBackoff queueBackoff;
    private final Consumer<WriterChunk> lossObserver;

    /** In index order. The first is the active chunk. */
    private final List<Receiver> receivers = new ArrayList<>(2);

    /** The group's until the first flush has ended, because a new file has no history of its own. */
    private PipelineHealth health;

    private long waitStartNanos = NEVER;
    private long progressPosition;
    private long minCreationDelayNanos;
    private long lastFlushPoint;
    private boolean isBulkStream = true;

    private boolean hasFlush;
    private boolean isHedgeOverdue;

    /** Whether the last chunk that has ended was not full. */
    private boolean followsFault;

    /** The chunk that committed the last flush point. */
    private @Nullable WriterChunk flushWinner;

    /** Creates a sender that passes each hedge that wins against a silent pipeline to {@code lossObserver}. */
    PacketSender(WriterGroup group, OpenChunks chunks, SendWindow window, Consumer<WriterChunk> lossObserver) {
        this.lossObserver = lossObserver;
        this.group = group;
        this.chunks = chunks;
        this.window = window;
        this.queueBackoff = new QueueBackoff(group.flushTimeout.toNanos() / 2);
        this.lastFlushPoint = window.getFlushedLength();
        this.health = group.sharedHealth;
    }

    @Nullable
    WriterChunk getActiveChunk() {
        return receivers.isEmpty() ? null : receivers.get(0).chunk;
    }

    /** Returns the file offset up to which the receiving chunks have room. */
    long getLimitOffset() {
        return receivers.stream()
                .mapToLong(receiver -> receiver.chunk.getLimitOffset())
                .reduce(window.getAcknowledgedOffset(), Math::max);
    }

    /** Returns whether packets wait for a chunk: there is no active one, or an overdue hedge has found no reserve. */
    boolean needsChunk() {
        return isHedgeOverdue || (receivers.isEmpty() && !window.isEmpty());
    }

    /** Sets the least wait after which a hedge without a target gets a new chunk. */
    void setMinCreationDelay(long delayNanos) {
        minCreationDelayNanos = delayNanos;
    }

    @Nullable
    WriterChunk getFlushWinner() {
        return flushWinner;
    }

    PipelineHealth getHealth() {
        return health;
    }

    /** Without a leader, a suspicion is no reason to skip a reserve: only its own probe is. */
    Set<Long> getSuspectIds() {
        return group.metadata.isLeaderAbsent() ? Set.of() : group.suspects.getSuspectIds(Cause.DISK);
    }

    /** Applies the acknowledgements, and returns whether any packet was committed. */
    boolean applyAcknowledgements(long nowNanos) {
        long previousPosition = window.getAcknowledgedPosition();
        for (int index = 0; index < receivers.size(); index++) {
            Receiver receiver = receivers.get(index);
            long flushedLength = window.getFlushedLength();
            if (!receiver.chunk.isRetired() && isContiguous(receiver) && window.acknowledgePackets(receiver.chunk)) {
                receiver.windowPosition = window.getAcknowledgedPosition();
                flushWinner = window.getFlushedLength() > flushedLength ? receiver.chunk : flushWinner;
                chunks.retireChunksBefore(receiver.chunk);
                long minProgressBytes = Math.min(MAX_DEFERRED_BYTES, group.transitLimit.getBytes()) / 2;
                if (window.getFlushedLength() > flushedLength
                        || receiver.windowPosition - progressPosition >= minProgressBytes) {
                    recordProgress(index, nowNanos);
                }
            }
        }
        retireSpentReceivers();
        return window.getAcknowledgedPosition() > previousPosition;
    }

    /** Retires the chunks that have lost their race, are full and drained, or wait for a predecessor that has failed. */
    private void retireSpentReceivers() {
        boolean hasActiveChunk = false;
        for (Receiver receiver : receivers) {
            long position = window.getAcknowledgedPosition();
            boolean hasLost = receiver.windowPosition < position && receiver.racePosition <= position;
            boolean isDrained = receiver.chunk.getSentPosition() == position && window.isChunkFull(receiver.chunk);
            if (!hasActiveChunk && (isDrained || receiver.chunk.isRetired())) {
                followsFault = receiver.chunk.isRetired();
            }
            if (hasLost || (!hasActiveChunk && (isDrained || !isContiguous(receiver)))) {
                receiver.chunk.retire();
            }
            hasActiveChunk |= !receiver.chunk.isRetired();
        }
        if (receivers.removeIf(receiver -> receiver.chunk.isRetired()) && hasActiveChunk) {
            chunks.retireChunksBefore(receivers.get(0).chunk);
        }
    }

    /**
     * Sends what each receiver has room for, starts a hedge if one is due, and returns when the next may be due.
     *
     * @param mayGrow whether the receivers take packets beyond the chunk size
     */
    long sendPackets(WriteBuffer.State buffer, boolean hasSpareReserve, boolean mayGrow, long nowNanos) {
        // A flush does not inherit the wait of the bytes before it, which members store at a lower priority.
        waitStartNanos =
                !hasFlush && buffer.lastFlushPoint() > lastFlushPoint && !isBulkStream ? NEVER : waitStartNanos;
        hasFlush = buffer.lastFlushPoint() > window.getFlushedLength();
        isHedgeOverdue = false;
        isBulkStream = !buffer.hasFlushed();
        if (buffer.lastFlushPoint() > lastFlushPoint && !chunks.listReserves().isEmpty()) {
            long flushBytes = buffer.lastFlushPoint() - lastFlushPoint;
            receivers.forEach(receiver -> receiver.chunk.avoidSplitFlush(buffer.lastFlushPoint(), flushBytes));
        }
        lastFlushPoint = buffer.lastFlushPoint();
        if (mayGrow && receivers.stream().allMatch(this::isContiguous)) {
            receivers.forEach(receiver -> receiver.chunk.raiseLimit(buffer.writtenOffset()));
        }
        receivers.forEach(receiver -> sendToReceiver(receiver, nowNanos));
        retireSpentReceivers();
        if (receivers.isEmpty() && !window.isEmpty()) {
            startBestReserve(window.getAcknowledgedPosition(), nowNanos);
        }
        WriterChunk activeChunk = getActiveChunk();
        boolean isCallerWaiting = hasFlush
                || (buffer.isBlocked() && !window.isEmpty())
                || (activeChunk != null && activeChunk.getSentPosition() < window.getEndPosition());

        // A fast feed finds a fault between two flushes, so that a hedge has less to resend.
        if (activeChunk == null || (!isCallerWaiting && (isBulkStream || getBacklogBytes() <= MAX_DEFERRED_BYTES))) {
            waitStartNanos = NEVER;
            return NEVER;
        }
        boolean isFull = window.isChunkFull(activeChunk);
        // Members store a large backlog without being asked, and at the priority of a bulk write.
        if (isFull || (isCallerWaiting && getBacklogBytes() < Protocols.STREAM_WINDOW_BYTES / 2)) {
            activeChunk.releaseDeferredPackets();
        }
        if (isFull && receivers.size() == 1 && isBulkStream) {
            // A failure of the full chunk then costs two chunks, so a stream that flushes waits for it to drain.
            startBestReserve(activeChunk.getSentPosition(), nowNanos);
        }
        waitStartNanos =
                waitStartNanos == NEVER ? nowNanos + receivers.get(0).getTransferNanos(nowNanos) : waitStartNanos;
        return hedgeIfLate(hasSpareReserve, nowNanos);
    }

    private long getProbeTimeoutNanos() {
        return isBulkStream ? health.getLongProbeDelayNanos() : health.getProbeDelayNanos();
    }

    private long getBacklogBytes() {
        return window.getEndPosition() - window.getAcknowledgedPosition();
    }

    /** Returns false for the next chunk of a bulk write while the full chunk before it drains. */
    private boolean isContiguous(Receiver receiver) {
        return receiver.startPosition <= window.getAcknowledgedPosition();
    }

    /** The close of a bulk write with a backlog stays at bulk priority, so that it delays no recording. */
    private void sendToReceiver(Receiver receiver, long nowNanos) {
        receiver.chunk.recallPacketsIfStalled();
        long sentPosition = receiver.chunk.getSentPosition();
        long windowEndPosition = receiver.windowPosition + Protocols.STREAM_WINDOW_BYTES;
        TransitWindow transit = receiver.chunk.transit;
        transit.advanceTo(receiver.windowPosition);
        window.sendPackets(
                receiver.chunk,
                Math.min(windowEndPosition, transit.getLimitPosition()),
                isContiguous(receiver),
                !hasFlush || (isBulkStream && getBacklogBytes() >= Protocols.STREAM_WINDOW_BYTES / 2));
        transit.recordBurst(sentPosition, receiver.chunk.getSentPosition());
        if (transit.getLimitPosition() < Math.min(windowEndPosition, window.getEndPosition())) {
            receiver.chunk.probeIfTransitIsFull();
        }
        receiver.transferEndNanos =
                Math.max(sentPosition == receiver.windowPosition ? 0 : receiver.transferEndNanos, nowNanos)
                        + (receiver.chunk.getSentPosition() - sentPosition) * NANOS_PER_BYTE;
    }

    private void startBestReserve(long position, long nowNanos) {
        Set<Long> suspectIds = getSuspectIds();
        // Without a leader, a skipped standby cannot be replaced.
        List<WriterChunk> reserves = group.metadata.isLeaderAbsent()
                ? chunks.listReserves()
                : chunks.rankReserves(MAX_CANDIDATE_COUNT, followsFault);
        // A skipped standby may be the only one that outlasts a zone, so a slow disk is no reason to skip it.
        Set<Long> silentIds = Sets.intersection(suspectIds, group.suspects.getSuspectIds(Cause.CONNECTION));
        reserves.stream()
                .limit(MAX_CANDIDATE_COUNT + chunks.listStandbys().size())
                .min(Comparator.comparing(chunk ->
                        chunk.hasAnyMember(followsFault && chunk.placement.isStandby() ? silentIds : suspectIds)))
                .ifPresent(chunk -> startReceiver(chunk, position, nowNanos));
    }

    private void startReceiver(WriterChunk chunk, long position, long nowNanos) {
        var receiver = new Receiver(chunk, position);
        chunk.startReceiving(position, window.getStartOffset(position), group.eventLoop.getNanoTime());
        sendToReceiver(receiver, nowNanos);
        receiver.racePosition = Math.max(chunk.getSentPosition(), position + 1);
        receiver.startNanos = nowNanos + receiver.getTransferNanos(nowNanos);
        receivers.add(receiver);
        receivers.sort(Comparator.comparingInt(element -> element.chunk.getIndex()));
        chunks.retireChunksBefore(receivers.get(0).chunk);
    }

    private void recordProgress(int winnerIndex, long nowNanos) {
        Receiver winner = receivers.get(winnerIndex);
        if (waitStartNanos != NEVER) {
            long startNanos = Math.max(waitStartNanos, winner.startNanos);
            if (health.recordCommit(group.eventLoop.getNanoTime(), nowNanos - startNanos) || receivers.size() > 1) {
                winner.chunk.clearSuspects(Cause.DISK);
            }
            if (hasFlush && !isBulkStream && !health.equals(group.sharedHealth)) {
                health.recordFlushLatency(nowNanos - startNanos);
                group.sharedHealth.recordFlushLatency(nowNanos - startNanos);
            }
        }
        if (winnerIndex > 0 && receivers.get(0).chunk.probe.isPending()) {
            lossObserver.accept(winner.chunk);
        }
        health = !isBulkStream && health.equals(group.sharedHealth) ? health.createCopy() : health;
        progressPosition = winner.windowPosition;
        waitStartNanos = NEVER;
    }

    /** Probes and hedges as the newest receiver's wait requires, and returns when the next step is due. */
    private long hedgeIfLate(boolean hasSpareReserve, long nowNanos) {
        List<Receiver> racers = receivers.stream().filter(this::isContiguous).toList();
        Receiver newest = Collections.max(racers, Comparator.comparingLong(racer -> racer.startNanos));
        long deadlineNanos = NEVER;
        for (WriterChunk chunk : chunks.getChunks()) {
            deadlineNanos = Math.min(deadlineNanos, chunk.suspectSilentMember(nowNanos));
        }
        long startNanos = Math.max(waitStartNanos, newest.startNanos);
        boolean isSilent = newest.chunk.probe.getDeadlineNanos() <= nowNanos;
        // The leader may be in a zone that is cut off, so its absence must not delay the hedge to a standby.
        boolean mayLackZone = isSilent && !chunks.listStandbys().isEmpty();
        long delayNanos = health.computeDelayNanos(
                racers.size() - 1, hasFlush && !isBulkStream, group.metadata.isLeaderAbsent() && !mayLackZone);
        boolean hasSuspect = newest.chunk.hasAnyMember(getSuspectIds());
        long dueNanos = startNanos + delayNanos / (hasSuspect ? PipelineHealth.DELAY_FACTOR : 1);
        if (mayLackZone && hasFlush && !isBulkStream && racers.size() == 1) {
            // The delay follows the disks of the recent past, which do not explain a missing answer to a probe.
            dueNanos = Math.min(dueNanos, newest.chunk.probe.getDeadlineNanos());
        }
        long probeNanos = Math.min(dueNanos, startNanos + getProbeTimeoutNanos() * (isBulkStream ? 8 : 1));
        if (nowNanos < probeNanos) {
            return Math.min(probeNanos, deadlineNanos);
        }
        // Probes must not add to an overload, so the wait at least doubles from one to the next.
        long minSendNanos = (startNanos + nowNanos) / 2;
        newest.chunk.probePipeline(getProbeTimeoutNanos(), minSendNanos, newest.getTransferNanos(nowNanos), nowNanos);
        deadlineNanos = Math.min(deadlineNanos, probeReserves(newest.chunk.probe, minSendNanos, nowNanos));
        if (nowNanos < dueNanos) {
            return Math.min(dueNanos, deadlineNanos);
        }
        boolean isQueued = newest.chunk.isQueued() && !isSilent;
        if (isQueued && !queueBackoff.allowsHedge(newest.chunk.isFeed(), nowNanos - startNanos, nowNanos)) {
            return deadlineNanos;
        }
        if (!hasSpareReserve
                && nowNanos - startNanos < (isSilent ? SILENT_PIPELINE_WAIT_NANOS : SLOW_PIPELINE_WAIT_NANOS)) {
            return deadlineNanos;
        }
        long longDelayNanos = Math.max(delayNanos, health.getLongDelayNanos());
        WriterChunk reserve = findHedgeTarget(
                Math.max(minSendNanos, dueNanos), nowNanos - startNanos + delayNanos, mayLackZone, nowNanos);
        if (reserve != null) {
            // If the whole network or all disks have become slow, the reserve is no faster than the pipeline that seems
            // late.
            long minHedgeNanos = startNanos
                    + Math.min(
                            reserve.probe.estimateFlushNanos() * 3 / 2, PipelineHealth.DELAY_FACTOR * longDelayNanos);
            if (nowNanos < minHedgeNanos) {
                return Math.min(minHedgeNanos, deadlineNanos);
            }
            LOG.debug("Hedging {} with {} after {} ms", newest.chunk, reserve, (nowNanos - startNanos) / 1_000_000);
            if (racers.size() > 1 && isSilent) {
                // The newest racer had just answered a probe, so the writer's own link may have become slow.
                group.transitLimit.reset();
            }
            if (isBulkStream) {
                // If the writer's own link has become slow, another window would delay every acknowledgement.
                reserve.transit.resetChunkLimit();
            }
            health.recordHedge(nowNanos - startNanos);
            if (isQueued) {
                queueBackoff.recordHedge(nowNanos);
            }
            startReceiver(reserve, window.getAcknowledgedPosition(), nowNanos);
            return hedgeIfLate(hasSpareReserve, nowNanos);
        }
        isHedgeOverdue = nowNanos - startNanos
                >= Math.max(
                        minCreationDelayNanos,
                        health.computeCreationDelayNanos(
                                delayNanos, isSilent, !chunks.listReserves().isEmpty()));
        if (nowNanos - startNanos >= PipelineHealth.DELAY_FACTOR * longDelayNanos) {
            // In a small cluster every pipeline may have an old suspect.
            group.suspects.forgetSuspects(nowNanos - startNanos);
        }
        return deadlineNanos;
    }

    /**
     * Probes the next reserves and the standbys once {@code activeProbe} has had no answer for a part of its timeout. If a
     * rack or a zone is cut off, their timeouts then overlap with that one. Returns when the next step is due.
     */
    private long probeReserves(PipelineProbe activeProbe, long minSendNanos, long nowNanos) {
        int standbyCount = chunks.listStandbys().size();
        if ((standbyCount == 0 && (isBulkStream || !hasFlush)) || !activeProbe.isPending()) {
            return NEVER;
        }
        long dueNanos =
                activeProbe.getRoundTripStartNanos() + health.getProbeDelayNanos() / (standbyCount == 0 ? 2 : 4);
        if (nowNanos < dueNanos) {
            return dueNanos;
        }
        Iterables.limit(chunks.rankReserves(MAX_CANDIDATE_COUNT, true), MAX_CANDIDATE_COUNT + standbyCount)
                .forEach(chunk -> chunk.probePipeline(getProbeTimeoutNanos(), minSendNanos, 0, nowNanos));
        return NEVER;
    }

    /**
     * Probes the next reserves, and returns the first without a suspect once it has answered, which proves that the writer
     * itself is not cut off. A later one may answer sooner, but skipped reserves are lost.
     *
     * @param maxFlushNanos a reserve that is expected to take longer is skipped, unless all are
     * @param mayLackZone whether a standby with a slow disk is better than a new chunk, which may need a new leader
     */
    private @Nullable WriterChunk findHedgeTarget(
            long minSendNanos, long maxFlushNanos, boolean mayLackZone, long nowNanos) {
        Set<Long> suspectIds = getSuspectIds();
        var candidates = new ArrayList<WriterChunk>();
        for (WriterChunk chunk : chunks.rankReserves(MAX_CANDIDATE_COUNT, true)) {
            if (candidates.size() < MAX_CANDIDATE_COUNT) {
                chunk.probePipeline(getProbeTimeoutNanos(), minSendNanos, 0, nowNanos);
                if (!chunk.hasAnyMember(suspectIds) && nowNanos < chunk.probe.getDeadlineNanos()) {
                    candidates.add(chunk);
                }
            }
        }
        if (candidates.isEmpty() && mayLackZone) {
            chunks.listStandbys().stream()
                    .filter(chunk -> !chunk.probe.isPending())
                    .forEach(candidates::add);
        }
        return candidates.stream()
                .min(Comparator.comparing(
                        chunk -> !chunk.probe.isPending() && chunk.probe.estimateFlushNanos() > maxFlushNanos))
                .filter(chunk -> !chunk.probe.isPending())
                .orElse(null);
    }
}
