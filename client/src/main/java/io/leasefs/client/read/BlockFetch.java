package io.leasefs.client.read;

import io.leasefs.client.runtime.Backoff;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.Deadline;
import io.leasefs.client.runtime.ReadClass;
import io.leasefs.client.runtime.SuspectList;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.read.ReadListener;
import io.leasefs.protocol.read.VerifiedPackets;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.PartialReplica;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReportBadReplica;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fetches one range below the visible length, extent by extent. If a replica fails, the next one is asked at once, and
 * if it is late, the next one gets a hedged read; the first intact response wins. A read for which a caller waits goes to the first replica
 * whose disk is about idle, or else to the one that expects the shortest wait. When the replicas are exhausted, the
 * extent is located again, which also renews the grant, until the operation timeout. A block that already has bytes is
 * returned short instead. Confined to the group's loop.
 */
final class BlockFetch implements ClientLoop.Operation {
    /** How often every replica must fail its checksum before the damage is taken to be on disk, not in transit. */
    private static final int MAX_CORRUPT_ROUND_COUNT = 3;

    private static final long LISTING_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    /** About the rest of one operation of a hard disk. Flash stays far below it, so its readers stay with one replica. */
    private static final int MAX_FIRST_WAIT_MILLIS = 12;

    private static final int MAX_STATED_WAIT_MILLIS = 5000;

    private final ReaderGroup group;
    private final EventLoop loop;
    private final AsyncReader reader;
    private final long startOffset;
    private final long endOffset;
    private final ReadClass readClass;
    private boolean isMarkFetch;
    private boolean endsAfterFirstResponse;
    private final CompletableFuture<Block> result;
    private final Block block;
    private final Backoff backoff;
    private @Nullable Round round;
    private EventLoop.@Nullable Timer timer;
    private EventLoop.@Nullable Timer deadline;
    private String lastProblem = "no server has reported a replica";
    private int corruptRoundCount;

    /** The requests of all rounds that have no result yet. */
    private int pendingRequestCount;

    /** The client's count of responses when {@code deadline} started. */
    private long initialResponseCount;

    private boolean hasDeadlinePassed;
    private boolean isFinished;

    BlockFetch(
            ReaderGroup group,
            AsyncReader reader,
            long startOffset,
            long endOffset,
            ReadClass readClass,
            CompletableFuture<Block> result) {
        this.group = group;
        this.loop = group.getLoop().getEventLoop();
        this.reader = reader;
        this.startOffset = startOffset;
        this.endOffset = endOffset;
        this.readClass = readClass;
        this.result = result;
        this.block = new Block(startOffset);
        this.backoff = new Backoff(loop, Duration.ofMillis(5), Duration.ofMillis(500));
    }

    /** Fetches the capture marks of the range in place of its bytes. */
    void startMarkFetch(boolean endsAfterFirstResponse) {
        this.endsAfterFirstResponse = endsAfterFirstResponse;
        isMarkFetch = true;
        start();
    }

    void start() {
        group.getLoop().addOperation(this);
        locateNextExtent();
    }

    @Override
    public void fail(LeaseFsException cause) {
        if (!isFinished) {
            finishFetch();
            block.release();
            result.completeExceptionally(cause);
        }
    }

    private void locateNextExtent() {
        if (result.isDone() || reader.isClosed()) {
            fail(AsyncReader.createClosedError());
            return;
        }
        long offset = block.getEndOffset();
        Extent extent = reader.getLayout().findExtent(offset);
        if (extent != null) {
            startRound(extent);
            return;
        }
        // The replicas may have failed only briefly, and an open reader must not depend on a leader.
        Extent failedExtent = reader.getLayout().findFailedExtent(offset);
        if (failedExtent != null) {
            timer = loop.schedule(LISTING_TIMEOUT_NANOS, () -> startRound(failedExtent));
        }
        group.getLoop()
                .handleResult(
                        reader.listExtent(offset),
                        located -> {
                            // A late response of an earlier round may have advanced the fetch.
                            if (!isFinished && round == null && offset == block.getEndOffset()) {
                                startRound(located);
                            }
                        },
                        error -> {
                            if (failedExtent == null || error.getCode() != ErrorCode.TIMEOUT) {
                                fail(error);
                            }
                        });
    }

    private void startRound(Extent extent) {
        round = new Round(extent);
        round.readNextReplica();
    }

    private void acceptPackets(VerifiedPackets packets, long limitOffset) {
        if (isMarkFetch) {
            block.addResponse(packets, limitOffset);
        } else {
            block.addPackets(packets, limitOffset);
        }
        endRound();
        // After a failure the rest is left to a new fetch, which has a timeout of its own.
        if (block.getEndOffset() < endOffset && deadline == null && !endsAfterFirstResponse) {
            locateNextExtent();
        } else {
            completeBlock();
        }
    }

    private void completeBlock() {
        finishFetch();
        if (!result.complete(block)) {
            block.release();
        }
    }

    private void endRound() {
        round = null;
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void finishFetch() {
        isFinished = true;
        endRound();
        if (deadline != null) {
            deadline.cancel();
        }
        group.getLoop().removeOperation(this);
    }

    private void handleDeadline() {
        hasDeadlinePassed = true;
        if (!isWaitingForLink()) {
            failAtDeadline();
        }
    }

    /**
     * Returns whether a request may only be waiting for the client's own link, which says nothing about its replica. A sent
     * request counts only after the deadline, because until then a new round may find other replicas.
     */
    private boolean isWaitingForLink() {
        boolean isLinkInUse = group.getBalancer().getResponseCount() > initialResponseCount;
        return (round != null && !round.queuedSources.isEmpty())
                || (hasDeadlinePassed && pendingRequestCount > 0 && isLinkInUse);
    }

    private void failAtDeadline() {
        fail(createError(corruptRoundCount > 0 ? ErrorCode.CHECKSUM_MISMATCH : ErrorCode.REPLICA_UNAVAILABLE));
    }

    private LeaseFsException createError(ErrorCode code) {
        return LeaseFsException.create(
                code, "cannot read file %d at offset %d: %s", reader.getFileId(), block.getEndOffset(), lastProblem);
    }

    /**
     * @param isProbe whether the server may refuse because it is busy
     * @param expectedWaitMillis orders the sources that are not asked yet
     */
    private record Source(
            ServerEndpoint server,
            int chunkIndex,
            long version,
            boolean mayRefuse,
            boolean isProbe,
            int expectedWaitMillis) {
        static final int UNKNOWN_WAIT = Integer.MAX_VALUE;

        static Source createLastResort(ServerEndpoint server, int chunkIndex, long version) {
            return new Source(server, chunkIndex, version, false, false, UNKNOWN_WAIT);
        }

        /** Returns the wait that the server itself has stated, or 0. */
        long getStatedWaitNanos() {
            return isProbe || expectedWaitMillis == UNKNOWN_WAIT
                    ? 0
                    : Duration.ofMillis(expectedWaitMillis).toNanos();
        }
    }

    /** One pass over the replicas of one extent. */
    private final class Round {
        private final Extent extent;
        private final long offset = block.getEndOffset();
        private final long limitOffset;
        private final List<Source> sources = new ArrayList<>();
        private final List<Source> queuedSources = new ArrayList<>();
        private int requestCount;
        private int failureCount;
        private int mismatchCount;

        Round(Extent extent) {
            this.extent = extent;
            this.limitOffset = Math.min(endOffset, extent.endOffset());
            List<ServerEndpoint> servers = new ArrayList<>(extent.servers());
            servers.removeIf(server -> server.getAddress().isEmpty());
            // One reader stays with one replica per chunk, and different readers spread over equally near replicas.
            Collections.rotate(servers, reader.getReplicaRotation() + extent.chunkIndex());
            Map<Long, Long> scores = new HashMap<>();
            servers.forEach(server ->
                    scores.put(server.getStorageId(), group.getSuspects().getScore(List.of(server))));
            servers.sort(
                    Comparator.<ServerEndpoint>comparingLong(server -> scores.getOrDefault(server.getStorageId(), 0L))
                            .thenComparingInt(server -> -group.computeProximity(server)));
            // Read-ahead stays with one replica, whose disk merges its requests.
            boolean isProbe = readClass == ReadClass.DEMAND && servers.size() > 1;
            for (ServerEndpoint server : servers) {
                long score = scores.getOrDefault(server.getStorageId(), 0L);
                // A server that was late costs a hedge at worst, which is less than a long queue at the others.
                int waitMillis = !isProbe || score >= SuspectList.FAILURE_SCORE
                        ? Source.UNKNOWN_WAIT
                        : score == 0
                                ? 0
                                : (int) Duration.ofNanos(getHedgeDelayNanos()).toMillis();
                sources.add(new Source(
                        server, extent.chunkIndex(), extent.version(), servers.size() > 1, isProbe, waitMillis));
            }
            for (PartialReplica replica : extent.partialReplicas()) {
                if (replica.getExtent().getStartOffset() <= offset
                        && offset < replica.getExtent().getEndOffset()) {
                    sources.add(Source.createLastResort(
                            replica.getEndpoint(), replica.getChunkIndex(), replica.getVersion()));
                }
            }
        }

        void readNextReplica() {
            if (timer != null) {
                timer.cancel();
            }
            if (requestCount == sources.size()) {
                if (isWaitingForLink()) {
                    timer = loop.schedule(getHedgeDelayNanos(), this::readNextReplica);
                } else {
                    relocateExtent();
                }
                return;
            }
            Source source = sources.get(requestCount++);
            sendRead(source);
            timer = loop.schedule(Math.max(getHedgeDelayNanos(), source.getStatedWaitNanos() * 3 / 2), () -> {
                // A server that states its waits needs no suspicion, which would keep readers away after its queue has
                // drained.
                if (source.getStatedWaitNanos() == 0) {
                    group.getSuspects().recordDelay(List.of(source.server()));
                }
                // If all replicas are merely slow, another round would only add to their load.
                if (requestCount < sources.size() || failureCount > 0) {
                    readNextReplica();
                }
            });
        }

        /** A caller that waits gets a second request sooner: for about 5% of the reads instead of 2%. */
        private long getHedgeDelayNanos() {
            long timeoutNanos = group.getHedgeTimeout(readClass).getTimeoutNanos(requestCount - 1);
            return readClass == ReadClass.DEMAND ? timeoutNanos * 2 / 3 : timeoutNanos;
        }

        private void sendRead(Source source) {
            ServerEndpoint server = source.server();
            long startNanos = loop.getNanoTime();
            ReadRequest.Builder request = ReadRequest.newBuilder()
                    .setFileId(reader.getFileId())
                    .setChunkIndex(source.chunkIndex())
                    .setPipelineId(extent.pipelineId())
                    .setVersion(source.version())
                    .setOffset(offset)
                    .setAcceptsUnverified(true)
                    .setMayRefuse(source.mayRefuse())
                    .setMaxWaitMillis(source.isProbe() ? MAX_FIRST_WAIT_MILLIS : 0)
                    .setMarksEndOffset(isMarkFetch ? limitOffset : 0)
                    .setLength(isMarkFetch ? Packets.MAX_PAYLOAD_BYTES : (int) (limitOffset - offset));
            queuedSources.add(source);
            pendingRequestCount++;
            group.getBalancer()
                    .readPackets(
                            group.getLoop(),
                            readClass,
                            server.getAddress(),
                            request.getLength(),
                            () -> admitRequest(source, request),
                            new ReadListener() {
                                @Override
                                public void onPackets(VerifiedPackets packets) {
                                    pendingRequestCount--;
                                    if (!isFinished && offset == block.getEndOffset()) {
                                        long latencyNanos = loop.getNanoTime() - startNanos;
                                        group.getHedgeTimeout(readClass).recordLatency(latencyNanos);
                                        group.getSuspects().recordResponse(List.of(server));
                                        reader.getLayout().restoreExtent(extent);
                                        acceptPackets(packets, limitOffset);
                                    }
                                }

                                @Override
                                public void onFailure(Failure failure) {
                                    pendingRequestCount--;
                                    if (source.mayRefuse() && failure.getCode() == ErrorCode.READ_REFUSED) {
                                        handleRefusal(source, failure.getExpectedWaitMillis());
                                    } else if (failure.getCode() == ErrorCode.GRANT_EXPIRED
                                            && Round.this.equals(round)
                                            && !request.getGrant()
                                                    .equals(reader.getLayout().getGrant())) {
                                        // The request has outlasted its grant behind other responses.
                                        sendRead(source);
                                    } else {
                                        handleFailure(source, failure);
                                    }
                                }
                            });
        }

        /** Returns null if the range is no longer needed. A cancelled fetch ends in a task of its own, after its caller returns. */
        private ReadRequest.@Nullable Builder admitRequest(Source source, ReadRequest.Builder request) {
            queuedSources.remove(source);
            if (!isFinished && result.isDone()) {
                group.getLoop().trySubmit(() -> fail(AsyncReader.createClosedError()));
            }
            if (result.isDone() || offset != block.getEndOffset()) {
                pendingRequestCount--;
                return null;
            }
            return request.setGrant(reader.getLayout().getGrant());
        }

        /**
         * A busy server is asked again after those that expect a shorter wait. One whose disk is slow is asked after all others. Neither
         * may refuse again.
         */
        private void handleRefusal(Source source, int waitMillis) {
            boolean isBusy = waitMillis > 0 && source.isProbe();
            if (!isBusy) {
                group.getSuspects().recordDelay(List.of(source.server()));
            }
            if (equals(round)) {
                sources.remove(source);
                sources.add(
                        isBusy
                                ? new Source(
                                        source.server(),
                                        source.chunkIndex(),
                                        source.version(),
                                        false,
                                        false,
                                        Math.min(waitMillis, MAX_STATED_WAIT_MILLIS))
                                : Source.createLastResort(source.server(), source.chunkIndex(), source.version()));
                requestCount--;
                sources.subList(requestCount, sources.size()).sort(Comparator.comparingInt(Source::expectedWaitMillis));
                readNextReplica();
            }
        }

        private void handleFailure(Source source, Failure failure) {
            queuedSources.remove(source);
            ServerEndpoint server = source.server();
            if (failure.getCode() == ErrorCode.CHECKSUM_MISMATCH) {
                mismatchCount++;
                group.getMetadata()
                        .callLeader(MetadataRequest.newBuilder()
                                .setReportBadReplica(ReportBadReplica.newBuilder()
                                        .setFileId(reader.getFileId())
                                        .setChunkIndex(source.chunkIndex())
                                        .setStorageId(server.getStorageId())));
            } else if (failure.getCode() != ErrorCode.REPLICA_UNAVAILABLE
                    && failure.getCode() != ErrorCode.GRANT_EXPIRED) {
                group.getSuspects().recordFailure(server.getStorageId());
            }
            if (equals(round)) {
                failureCount++;
                lastProblem =
                        "chunk %d on %s: %s".formatted(extent.chunkIndex(), server.getAddress(), failure.getMessage());
                readNextReplica();
            }
        }

        private void relocateExtent() {
            // The caller may need only the bytes that have arrived, and the next ones may be lost permanently.
            if (offset > startOffset) {
                reader.getLayout().removeExtent(extent);
                completeBlock();
                return;
            }
            // With fewer locations than replicas, an intact one may be on a server that has not reported yet.
            if (mismatchCount > 0
                    && mismatchCount == sources.size()
                    && ++corruptRoundCount >= MAX_CORRUPT_ROUND_COUNT
                    && sources.size() >= Protocols.REPLICA_COUNT) {
                fail(createError(ErrorCode.CHECKSUM_MISMATCH));
                return;
            }
            if (hasDeadlinePassed) {
                failAtDeadline();
                return;
            }
            endRound();
            reader.getLayout().removeExtent(extent);
            timer = backoff.scheduleRetry(BlockFetch.this::locateNextExtent);
            if (deadline == null) {
                initialResponseCount = group.getBalancer().getResponseCount();
                deadline = new Deadline(loop, group.getOperationTimeout().toNanos(), BlockFetch.this::handleDeadline);
            }
        }
    }
}
