package io.leasefs.client.write;

import io.leasefs.client.write.SuspectServers.Cause;
import io.leasefs.protocol.Protocols;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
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

    /** Acknowledgements of fewer bytes, without a flush point, do not restart the wait. */
    private static final long MIN_PROGRESS_BYTES = 1 << 20;

    /** A probe is nine messages, and a writer may have 33 reserves. */
    private static final int MAX_PROBED_CANDIDATE_COUNT = 3;

    /** A chunk that is sent packets. */
    private static final class Receiver {
        final WriterChunk chunk;
        final long startPosition;
        final long startNanos;

        /** Where the protocol's window starts: the chunk itself has acknowledged the packets before. */
        long windowPosition;

        /** The end of the packets that it was sent at its start. It has lost once an earlier chunk commits them all. */
        long racePosition;

        Receiver(WriterChunk chunk, long startPosition, long startNanos) {
            this.chunk = chunk;
            this.startPosition = startPosition;
            this.startNanos = startNanos;
            this.windowPosition = startPosition;
        }
    }

    private final WriterGroup group;
    private final OpenChunks chunks;
    private final SendWindow window;
    private final Runnable hedgeObserver;
    private final PipelineHealth ownHealth = new PipelineHealth();

    /** In index order. The first is the active chunk. */
    private final List<Receiver> receivers = new ArrayList<>(2);

    private PipelineHealth health;
    private long waitStartNanos = NEVER;
    private long progressPosition;
    private long lastFlushPoint;
    private boolean isBulkStream = true;

    /** When the current probes began. They exist while the newest receiver is late. */
    private long probeStartNanos = NEVER;

    /** When a hedge that has found no reserve is overdue. While the late pipeline has not answered, the network may just be slow. */
    private long hedgeDeadlineNanos;

    PacketSender(WriterGroup group, OpenChunks chunks, SendWindow window, Runnable hedgeObserver) {
        this.hedgeObserver = hedgeObserver;
        this.group = group;
        this.chunks = chunks;
        this.window = window;
        this.lastFlushPoint = window.getFlushedLength();
        this.health = group.getBulkHealth();
    }

    @Nullable
    WriterChunk getActiveChunk() {
        return receivers.isEmpty() ? null : receivers.get(0).chunk;
    }

    /** Returns the file offset up to which the receiving chunks have room. */
    long getLimitOffset() {
        long limitOffset = window.getAcknowledgedOffset();
        for (Receiver receiver : receivers) {
            limitOffset = Math.max(limitOffset, receiver.chunk.getLimitOffset());
        }
        return limitOffset;
    }

    /** Returns whether packets wait for a chunk: there is no active one, or an overdue hedge has found no reserve. */
    boolean needsChunk(long nowNanos) {
        return (probeStartNanos != NEVER && nowNanos >= hedgeDeadlineNanos)
                || (receivers.isEmpty() && !window.isEmpty());
    }

    /** Returns how long packets wait for a chunk's creation, at most, before a suspect ends that attempt. */
    long getMaxCreationNanos() {
        return health.getStallNanos();
    }

    Set<Long> getSuspectIds(long nowNanos) {
        long stallNanos = waitStartNanos == NEVER ? 0 : nowNanos - waitStartNanos;
        return group.getSuspects().getSuspectIds(health.getSuspectAgeNanos(stallNanos));
    }

    /** Applies the acknowledgements, and returns whether any packet was committed. */
    boolean applyAcknowledgements(long nowNanos) {
        long previousPosition = window.getAcknowledgedPosition();
        for (int index = 0; index < receivers.size(); index++) {
            Receiver receiver = receivers.get(index);
            long flushedLength = window.getFlushedLength();
            if (!receiver.chunk.isRetired() && isContiguous(receiver) && window.acknowledgePackets(receiver.chunk)) {
                receiver.windowPosition = window.getAcknowledgedPosition();
                chunks.retireChunksBefore(receiver.chunk);
                if (window.getFlushedLength() > flushedLength
                        || receiver.windowPosition - progressPosition >= MIN_PROGRESS_BYTES) {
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
            if (hasLost
                    || (!hasActiveChunk
                            && !receiver.chunk.isRetired()
                            && (!isContiguous(receiver) || isDrained(receiver.chunk)))) {
                receiver.chunk.retire();
            }
            hasActiveChunk |= !receiver.chunk.isRetired();
        }
        if (receivers.removeIf(receiver -> receiver.chunk.isRetired()) && hasActiveChunk) {
            chunks.retireChunksBefore(receivers.get(0).chunk);
        }
    }

    /** Sends what each receiver has room for, starts a hedge if one is due, and returns when the next may be due. */
    long sendPackets(WriteBuffer.State buffer, boolean isLeaderAbsent, long nowNanos) {
        boolean hasFlush = buffer.lastFlushPoint() > window.getFlushedLength();
        health = buffer.hasFlushed() ? ownHealth : health;
        isBulkStream = !buffer.hasFlushed();
        if (buffer.lastFlushPoint() > lastFlushPoint && !chunks.listReserves().isEmpty()) {
            long flushBytes = buffer.lastFlushPoint() - lastFlushPoint;
            receivers.forEach(receiver -> receiver.chunk.avoidSplitFlush(buffer.lastFlushPoint(), flushBytes));
        }
        lastFlushPoint = buffer.lastFlushPoint();
        receivers.forEach(receiver -> sendToReceiver(receiver, hasFlush));
        retireSpentReceivers();
        if (receivers.isEmpty() && !window.isEmpty()) {
            startBestReserve(window.getAcknowledgedPosition(), hasFlush, nowNanos);
        }
        WriterChunk activeChunk = getActiveChunk();
        if (activeChunk == null || !(hasFlush || isPushingBack(activeChunk, buffer))) {
            waitStartNanos = NEVER;
            probeStartNanos = NEVER;
            return NEVER;
        }
        boolean isFull = window.isChunkFull(activeChunk);
        // Members store a large backlog without being asked, and at the priority of a bulk write.
        if (isFull || window.getEndPosition() - window.getAcknowledgedPosition() < Protocols.STREAM_WINDOW_BYTES / 2) {
            activeChunk.releaseDeferredPackets();
        }
        if (isFull && receivers.size() == 1 && !buffer.hasFlushed()) {
            // A failure of the full chunk then costs two chunks, so a stream that flushes waits for it to drain.
            startBestReserve(activeChunk.getSentPosition(), hasFlush, nowNanos);
        }
        waitStartNanos = Math.min(waitStartNanos, nowNanos);
        return hedgeIfLate(hasFlush, hasFlush && buffer.hasFlushed(), isLeaderAbsent, nowNanos);
    }

    private boolean isPushingBack(WriterChunk activeChunk, WriteBuffer.State buffer) {
        return (buffer.isBlocked() && !window.isEmpty()) || activeChunk.getSentPosition() < window.getEndPosition();
    }

    /** Returns false for the next chunk of a bulk write while the full chunk before it drains. */
    private boolean isContiguous(Receiver receiver) {
        return receiver.startPosition <= window.getAcknowledgedPosition();
    }

    private boolean isDrained(WriterChunk chunk) {
        return chunk.getSentPosition() == window.getAcknowledgedPosition() && window.isChunkFull(chunk);
    }

    /** The close of a bulk write with a backlog stays at bulk priority, so that it delays no recording. */
    private void sendToReceiver(Receiver receiver, boolean hasFlush) {
        long backlogBytes = window.getEndPosition() - window.getAcknowledgedPosition();
        window.sendPackets(
                receiver.chunk,
                receiver.windowPosition + Protocols.STREAM_WINDOW_BYTES,
                isContiguous(receiver),
                !hasFlush || (isBulkStream && backlogBytes >= Protocols.STREAM_WINDOW_BYTES / 2));
    }

    private void startBestReserve(long position, boolean hasFlush, long nowNanos) {
        Set<Long> suspectIds = getSuspectIds(nowNanos);
        chunks.listReserves().stream()
                .min(Comparator.comparing(chunk -> chunk.hasAnyMember(suspectIds)))
                .ifPresent(chunk -> startReceiver(chunk, position, hasFlush, nowNanos));
    }

    private void startReceiver(WriterChunk chunk, long position, boolean hasFlush, long nowNanos) {
        var receiver = new Receiver(chunk, position, nowNanos);
        chunk.startReceiving(position, window.getStartOffset(position));
        sendToReceiver(receiver, hasFlush);
        receiver.racePosition = Math.max(chunk.getSentPosition(), position + 1);
        probeStartNanos = NEVER;
        receivers.add(receiver);
        receivers.sort(Comparator.comparingInt(element -> element.chunk.getIndex()));
        chunks.retireChunksBefore(receivers.get(0).chunk);
    }

    private void recordProgress(int winnerIndex, long nowNanos) {
        Receiver winner = receivers.get(winnerIndex);
        if (waitStartNanos != NEVER) {
            long waitNanos = nowNanos - Math.max(waitStartNanos, winner.startNanos);
            if (health.recordCommit(
                            group.getLoop().getEventLoop().getNanoTime(),
                            waitNanos,
                            winner.windowPosition - progressPosition)
                    || receivers.size() > 1) {
                winner.chunk.clearSuspects(Cause.DISK);
            }
            // The winner's probe and commit took longer than any answer of a working member.
            receivers.subList(0, winnerIndex).forEach(loser -> loser.chunk.suspectSilentMember(waitStartNanos, NEVER));
        }
        progressPosition = winner.windowPosition;
        waitStartNanos = NEVER;
        probeStartNanos = NEVER;
    }

    private long hedgeIfLate(boolean hasFlush, boolean isFlush, boolean isLeaderAbsent, long nowNanos) {
        Receiver newest = receivers.get(0);
        int hedgeCount = -1;
        for (Receiver receiver : receivers) {
            if (isContiguous(receiver)) {
                newest = receiver.startNanos > newest.startNanos ? receiver : newest;
                hedgeCount++;
            }
        }
        boolean hasSuspect = newest.chunk.hasAnyMember(getSuspectIds(nowNanos));
        long startNanos = Math.max(waitStartNanos, newest.startNanos);
        long dueNanos = startNanos
                + health.computeDelayNanos(new PipelineHealth.Wait(
                        hedgeCount,
                        newest.chunk.getSentPosition() - newest.windowPosition,
                        isFlush,
                        hasSuspect,
                        isLeaderAbsent));
        // A receiver stays late when its suspect is cleared. Otherwise each answer could start another probe.
        if (nowNanos < dueNanos && probeStartNanos == NEVER) {
            return dueNanos;
        }
        // Probes must not add to an overload, so the wait at least doubles from one to the next.
        long timeoutNanos = health.getProbeTimeoutNanos();
        if (probeStartNanos == NEVER || nowNanos - probeStartNanos >= probeStartNanos - startNanos + timeoutNanos) {
            chunks.getChunks().forEach(chunk -> chunk.suspectSilentMember(probeStartNanos, nowNanos - timeoutNanos));
            hedgeDeadlineNanos = probeStartNanos == NEVER ? nowNanos + 2 * timeoutNanos : hedgeDeadlineNanos;
            probeStartNanos = nowNanos;
        }
        WriterChunk reserve = findHedgeTarget(nowNanos);
        if (reserve != null) {
            LOG.debug("Hedging {} with {}", newest.chunk.describeChunk(), reserve.describeChunk());
            hedgeObserver.run();
            startReceiver(reserve, window.getAcknowledgedPosition(), hasFlush, nowNanos);
            return hedgeIfLate(hasFlush, isFlush, isLeaderAbsent, nowNanos);
        }
        return nowNanos < probeStartNanos + timeoutNanos ? probeStartNanos + timeoutNanos : NEVER;
    }

    /** Probes the receivers and the next reserves, and records the suspects that the answers so far show. */
    private @Nullable WriterChunk findHedgeTarget(long nowNanos) {
        long overdueNanos = nowNanos - health.getProbeTimeoutNanos();
        var undiagnosedIds = new ArrayList<Long>();
        for (Receiver receiver : receivers) {
            List<Long> memberIds = receiver.chunk.getMemberIds();
            PipelineProbe probe = receiver.chunk.probePipeline(probeStartNanos, nowNanos);
            if (probe.isAnswered()) {
                hedgeDeadlineNanos = Math.min(hedgeDeadlineNanos, nowNanos);
                if (!receiver.chunk.hasAnyMember(getSuspectIds(nowNanos))) {
                    probe.findLaggingMembers()
                            .forEach(index -> group.getSuspects().addSuspect(memberIds.get(index), Cause.DISK));
                }
            } else if (probe.getSendNanos() > overdueNanos) {
                undiagnosedIds.addAll(memberIds);
            }
        }
        chunks.getChunks().forEach(chunk -> chunk.suspectSilentMember(probeStartNanos, overdueNanos));
        Set<Long> suspectIds = getSuspectIds(nowNanos);
        List<WriterChunk> reserves = chunks.listReserves();
        var states = new ArrayList<PipelineHealth.Reserve>();
        int candidateCount = 0;
        for (int index = 0; index < reserves.size() && candidateCount < MAX_PROBED_CANDIDATE_COUNT; index++) {
            WriterChunk chunk = reserves.get(index);
            candidateCount += chunk.hasAnyMember(suspectIds) ? 0 : 1;
            states.add(new PipelineHealth.Reserve(
                    chunk.hasAnyMember(suspectIds),
                    chunk.probePipeline(probeStartNanos, nowNanos).isAnswered(),
                    chunk.hasAnyMember(undiagnosedIds)));
        }
        int index = PipelineHealth.chooseReserve(states);
        return index == PipelineHealth.NO_RESERVE ? null : reserves.get(index);
    }
}
