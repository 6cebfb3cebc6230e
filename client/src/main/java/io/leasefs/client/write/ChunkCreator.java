package io.leasefs.client.write;

import io.leasefs.client.runtime.Backoff;
import io.leasefs.client.runtime.Deadline;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.AddChunks;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.CreateReplica;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a writer's chunks: the leader picks a pipeline, its members create durable empty replicas, and only then is
 * the chunk logged. Several attempts with consecutive indexes overlap, because each step waits for a sync. Confined to
 * the writer's loop.
 *
 * <p>Invariant: an attempt whose edit is in flight is never discarded. Its index may be used again only once that edit
 * is known to have failed.
 */
final class ChunkCreator {
    private static final int MAX_ATTEMPT_COUNT = 8;
    private static final int MAX_ABANDONED_COUNT = 2;
    private static final long MAX_POSTPONEMENT_NANOS = Duration.ofSeconds(8).toNanos();

    /** The timeout doubles this often while no flush waits. In a large cluster a creation opens three connections. */
    private static final int BACKGROUND_BACKOFF_COUNT = 2;

    interface Listener {
        /** Delivers a logged chunk, which is retired if its pipeline broke meanwhile. */
        void onChunkLogged(WriterChunk chunk);

        /** Reports a failed attempt. The creator is idle again after a delay. */
        void onAttemptFailed(LeaseFsException cause);

        void onCreatorIdle();
    }

    private final WriterGroup group;
    private final WriterLease lease;
    private final Listener listener;
    private final EventLoop loop;
    private final Backoff backoff;

    /** In index order, from {@code nextChunkIndex}. */
    private final List<Attempt> attempts = new ArrayList<>(0);

    /** The suspected members of an attempt that timed out, or else all, which the next one avoids. */
    private List<ServerEndpoint> avoidedServers = List.of();

    private int nextChunkIndex;
    private long lastAttemptNumber;

    /** Raised by each attempt that is given up as late, and halved by each one that succeeds. */
    private int lateCount;

    private boolean isBackingOff;
    private EventLoop.@Nullable Timer delay;
    private EventLoop.@Nullable Timer postponement;
    private @Nullable CompletableFuture<MetadataResponse> allocation;
    private boolean isStopped;

    ChunkCreator(WriterGroup group, WriterLease lease, int nextChunkIndex, Listener listener) {
        this.group = group;
        this.lease = lease;
        this.listener = listener;
        this.nextChunkIndex = nextChunkIndex;
        this.loop = group.getLoop().getEventLoop();
        this.backoff = new Backoff(loop, Duration.ofMillis(10), Duration.ofSeconds(1));
    }

    /** Allocations do not overlap, because each must know the pipelines before it. After a failure nothing does. */
    boolean isBusy() {
        return allocation != null || delay != null || attempts.size() >= (isBackingOff ? 1 : MAX_ATTEMPT_COUNT);
    }

    boolean hasWorkInFlight() {
        return allocation != null || !attempts.isEmpty();
    }

    /** Returns the number of chunks that have a pipeline and are not logged yet. */
    int getAttemptCount() {
        return attempts.size();
    }

    /** Starts an attempt whose pipeline differs from those of {@code usableChunks} where the cluster allows. */
    void createChunk(List<WriterChunk> usableChunks, boolean requiresTwoDomains) {
        AllocatePipeline.Builder request = AllocatePipeline.newBuilder()
                .setLease(lease.lease())
                .addAllSuspectStorageIds(group.getSuspects().getStorageIds());
        avoidedServers.forEach(server -> request.addSuspectStorageIds(server.getStorageId()));
        avoidedServers = List.of();
        Stream.concat(usableChunks.stream(), attempts.stream().map(attempt -> attempt.chunk))
                .forEach(chunk -> {
                    Pipeline.Builder pipeline = request.addOpenPipelinesBuilder();
                    chunk.getMembers()
                            .forEach(member -> pipeline.addMembersBuilder().setStorageId(member.getStorageId()));
                });
        allocation = group.getMetadata()
                .withToken(lease.session().getToken())
                .callLeader(MetadataRequest.newBuilder().setAllocate(request));
        group.getLoop()
                .handleResult(
                        allocation, response -> startAttempt(response.getPipeline(), requiresTwoDomains), error -> {
                            allocation = null;
                            reportFailure(error);
                        });
    }

    /** Delays the next attempt, for longer each time until {@link #resetBackoff}. */
    void delayNextAttempt() {
        isBackingOff = true;
        if (delay == null) {
            delay = backoff.scheduleRetry(() -> {
                delay = null;
                listener.onCreatorIdle();
            });
        }
    }

    /**
     * Fails the first attempt that waits for a suspected server now, rather than at its own timeout. If {@code
     * isUrgent}, a flush waits for the chunk, so a silent server and a shorter timeout end an attempt too. After
     * repeated failures every server may be slow, and more attempts would add to that, so they get their full time.
     */
    void abandonLateAttempt(boolean isUrgent, long silenceTimeoutNanos) {
        if (lateCount >= MAX_ABANDONED_COUNT) {
            return;
        }
        for (Attempt attempt : attempts) {
            if (!attempt.isCreated
                    && (attempt.hasNewSuspect() || (isUrgent && attempt.detectLateness(silenceTimeoutNanos)))) {
                attempt.handleTimeout();
                return;
            }
        }
    }

    /** Returns whether a recent {@link #postponeReplacements} is still in force. */
    boolean areReplacementsPostponed() {
        return postponement != null;
    }

    /**
     * Starts a random delay for chunks that the writer can do without. A lost failure domain takes reserves from
     * thousands of independent clients at once, and replacing them all at once would overload the other servers.
     */
    void postponeReplacements() {
        if (postponement == null) {
            postponement = loop.schedule(loop.getRandom().nextLong(MAX_POSTPONEMENT_NANOS), () -> {
                postponement = null;
                listener.onCreatorIdle();
            });
        }
    }

    void resetBackoff() {
        isBackingOff = false;
        backoff.reset();
    }

    /** Gives up every attempt. If one is logged all the same, the file's close or recovery seals it empty. */
    void stop() {
        isStopped = true;
        if (allocation != null) {
            allocation.cancel(false);
        }
        if (delay != null) {
            delay.cancel();
        }
        if (postponement != null) {
            postponement.cancel();
        }
        discardAttempts(0);
    }

    private void startAttempt(Pipeline pipeline, boolean requiresTwoDomains) {
        allocation = null;
        if (requiresTwoDomains && pipeline.getIsInOneDomain()) {
            listener.onCreatorIdle();
        } else if (!isStopped) {
            attempts.add(new Attempt(
                    CreateReplica.newBuilder()
                            .setFileId(lease.lease().getFileId())
                            .setChunkIndex(nextChunkIndex + attempts.size())
                            .setVersion(lease.lease().getEpoch())
                            .setAttempt(++lastAttemptNumber)
                            .setPipelineId(loop.getRandom().nextLong() | 1)
                            .addAllMembers(pipeline.getMembersList())
                            .setGrant(pipeline.getGrant())
                            .setCapacityBytes(lease.session().getChunkSizeBytes())
                            .build(),
                    pipeline.getIsInOneDomain()));
            listener.onCreatorIdle();
        }
    }

    /** Logs the leading attempts whose replicas exist in one edit, unless an edit is in flight. */
    private void logCreatedChunks() {
        List<Attempt> created =
                attempts.stream().takeWhile(attempt -> attempt.isCreated).toList();
        if (created.isEmpty() || created.get(0).isLogging) {
            return;
        }
        AddChunks.Builder edit = AddChunks.newBuilder().setLease(lease.lease());
        for (Attempt attempt : created) {
            attempt.isLogging = true;
            AddChunk.Builder chunk = edit.addChunksBuilder()
                    .setChunkIndex(attempt.chunk.getIndex())
                    .setPipelineId(attempt.chunk.getPipelineId());
            attempt.chunk.getMembers().forEach(member -> chunk.addMemberStorageIds(member.getStorageId()));
        }
        group.getLoop()
                .handleResult(
                        group.getMetadata()
                                .applyLeaseEdit(
                                        lease.session(),
                                        EditRequest.newBuilder().setAddChunks(edit),
                                        false),
                        result -> finishAttempts(created),
                        error -> {
                            discardAttempts(0);
                            reportFailure(error);
                        });
    }

    private void finishAttempts(List<Attempt> logged) {
        if (!isStopped) {
            attempts.subList(0, logged.size()).clear();
            nextChunkIndex += logged.size();
            logged.forEach(attempt -> listener.onChunkLogged(attempt.chunk));
            logCreatedChunks();
            listener.onCreatorIdle();
        }
    }

    /** The later attempts go too, because indexes have no gaps. */
    private void failAttempt(Attempt attempt, LeaseFsException cause) {
        discardAttempts(attempts.indexOf(attempt));
        reportFailure(cause);
    }

    private void reportFailure(LeaseFsException cause) {
        if (!isStopped) {
            delayNextAttempt();
            listener.onAttemptFailed(cause);
        }
    }

    private void discardAttempts(int startIndex) {
        List<Attempt> discarded = attempts.subList(startIndex, attempts.size());
        for (Attempt attempt : discarded) {
            attempt.deadline.cancel();
            attempt.chunk.retire();
        }
        discarded.clear();
    }

    private final class Attempt implements WriterChunk.Listener {
        final long startNanos = loop.getNanoTime();
        final WriterChunk chunk;
        final long initialScore;
        final Deadline deadline;
        boolean isCreated;
        boolean isLogging;

        Attempt(CreateReplica replica, boolean isInOneDomain) {
            chunk = new WriterChunk(group.getLoop().getPipelinePool(), replica, isInOneDomain, this);
            initialScore = group.getSuspects().getScore(replica.getMembersList());
            deadline = new Deadline(
                    loop,
                    group.getCreateTimeout().getTimeoutNanos(lateCount + BACKGROUND_BACKOFF_COUNT),
                    this::handleTimeout);
        }

        @Override
        public void onCreated(WriterChunk createdChunk) {
            if (!isCreated) {
                isCreated = true;
                deadline.cancel();
                lateCount /= 2;
                group.getCreateTimeout().recordLatency(loop.getNanoTime() - startNanos);
                group.getSuspects().recordResponse(chunk.getMembers());
                logCreatedChunks();
            }
        }

        @Override
        public void onAcknowledged(WriterChunk acknowledgedChunk) {
            // Nothing has been sent to a chunk that is not logged.
        }

        @Override
        public void onMemberStatus(WriterChunk probedChunk) {
            // The writer's next tick evaluates the probe.
        }

        @Override
        public void onBroken(WriterChunk brokenChunk, Failure failure) {
            group.recordFailure(failure);
            if (!isLogging) {
                failAttempt(this, LeaseFsException.fromFailure(failure));
            }
        }

        /** During one server's fault the healthy ones collect a few points too, so only the main suspects count. */
        boolean hasNewSuspect() {
            return group.getSuspects().getScore(chunk.getMembers()) > initialScore
                    && group.getSuspects().getStorageIds().stream().anyMatch(chunk::hasMember);
        }

        /** Probes the pipeline, and returns whether it is late or has a silent member, which then is a suspect. */
        boolean detectLateness(long minTimeoutNanos) {
            long waitNanos = loop.getNanoTime() - startNanos;
            long timeoutNanos =
                    Math.max(minTimeoutNanos, 2 * group.getCreateTimeout().getMeanNanos()) << lateCount;
            chunk.getProbe().sendProbeIfDue(waitNanos, timeoutNanos);
            List<ServerEndpoint> silentMember = chunk.getProbe().findSilentMember(timeoutNanos);
            group.getSuspects().recordDelay(silentMember);
            return !silentMember.isEmpty()
                    || waitNanos >= group.getCreateTimeout().getTimeoutNanos(lateCount);
        }

        LeaseFsException createTimeoutError() {
            return LeaseFsException.create(ErrorCode.TIMEOUT, "%s was not created in time", chunk.describeChunk());
        }

        /** A timeout names no server, so it adds no suspect: three false ones would confine all chunks to the rest. */
        private void handleTimeout() {
            lateCount++;
            // A member's new points may be too few to make it one of the main suspects, which every attempt avoids.
            long maxScore = group.getSuspects().getScore(chunk.getMembers());
            avoidedServers = chunk.getMembers().stream()
                    .filter(member ->
                            maxScore <= initialScore || group.getSuspects().getScore(List.of(member)) >= maxScore)
                    .toList();
            failAttempt(this, createTimeoutError());
        }
    }
}
