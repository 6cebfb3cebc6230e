package io.leasefs.client.read;

import static java.util.Objects.requireNonNull;

import io.leasefs.client.runtime.Backoff;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.Deadline;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.VisibleLength;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ChunkList;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ListChunks;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.OpenChunk;
import io.leasefs.protocol.wire.ReplicaView;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lists a file's chunks, watches the open ones, and lists again until it is stopped. Every list and view is obtained
 * after the observer started, so the first exact length is linearizable. Views of a chunk are discarded as soon as a
 * list no longer shows it as open. A follower also watches the chunks that heads announce, so that it needs no leader where its
 * writer needs none. Confined to the group's loop.
 */
final class FileObserver implements OpenChunkWatch.Listener, ClientLoop.Operation {
    private static final long IDLE_LIST_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long REQUERY_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    /** A follower without a leader fails only after it has had no receiving head for this long. */
    private static final long MAX_DISCONNECTED_NANOS = Duration.ofSeconds(10).toNanos();

    private static final long PROOF_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

    /** @param elapsedNanos the time since the first chunk list arrived */
    record Observation(InodeStatus status, VisibleLength visibleLength, long elapsedNanos) {
        boolean isExact() {
            return visibleLength.isExact();
        }

        /** Returns whether a caller that accepts a lower bound should stop waiting for the exact length. */
        boolean isExactOrOverdue() {
            return isExact() || elapsedNanos >= PROOF_TIMEOUT_NANOS;
        }

        InodeStatus getVisibleStatus() {
            return status.toBuilder().setLength(visibleLength.length()).build();
        }
    }

    interface Listener {
        /** Follows every list and view, after the layout was updated. */
        void onObservation(Observation observation);

        /** Reports that the observer has stopped. */
        void onFailure(LeaseFsException cause);
    }

    private final ReaderGroup group;
    private final EventLoop loop;
    private final FileLayout layout;
    private final ListChunks.Builder request;
    private final Listener listener;
    private final Backoff backoff;
    private Map<Integer, OpenChunkWatch> watches = new LinkedHashMap<>();
    private ChunkList list = ChunkList.getDefaultInstance();

    /** The length that was known to be visible before {@link #list} was requested. */
    private long priorLength;

    private @Nullable CompletableFuture<MetadataResponse> listCall;
    private EventLoop.@Nullable Timer listTimer;
    private EventLoop.@Nullable Timer deadline;
    private long listRequestCount;
    private long firstListNanos;
    private long reconnectDeadlineNanos;
    private boolean hasDeadlinePassed;
    private boolean isFollowing;
    private boolean isListUrgent;
    private boolean isStopped;

    FileObserver(ReaderGroup group, FileLayout layout, ListChunks.Builder request, Listener listener) {
        this.group = group;
        this.loop = group.getLoop().getEventLoop();
        this.layout = layout;
        this.request = request;
        this.listener = listener;
        this.backoff = new Backoff(loop, Duration.ofMillis(10), Duration.ofMillis(250));
    }

    /** Observes until {@code extractor} returns a value, {@code timeout} passes or {@code result} is cancelled. */
    static <T> void observeUntil(
            ReaderGroup group,
            FileLayout layout,
            ListChunks.Builder request,
            Duration timeout,
            CompletableFuture<T> result,
            Function<Observation, @Nullable T> extractor) {
        var listener = new Listener() {
            private @Nullable FileObserver observer;

            @Override
            public void onObservation(Observation observation) {
                T value = result.isDone() ? null : extractor.apply(observation);
                if (value != null || result.isDone()) {
                    requireNonNull(observer).stop();
                    result.complete(value);
                }
            }

            @Override
            public void onFailure(LeaseFsException cause) {
                result.completeExceptionally(cause);
            }
        };
        var observer = new FileObserver(group, layout, request, listener);
        listener.observer = observer;
        observer.startWithTimeout(timeout);
        result.whenComplete((value, error) -> {
            if (error != null) {
                group.getLoop().trySubmit(observer::stop);
            }
        });
    }

    /** Starts to follow the end of the file, without a timeout. */
    void startFollowing() {
        isFollowing = true;
        reconnectDeadlineNanos = loop.getNanoTime();
        group.getLoop().addOperation(this);
        listChunks();
    }

    long getListRequestCount() {
        return listRequestCount;
    }

    void stop() {
        isStopped = true;
        group.getLoop().removeOperation(this);
        watches.values().forEach(OpenChunkWatch::close);
        cancelListTimer();
        if (deadline != null) {
            deadline.cancel();
        }
        if (listCall != null) {
            listCall.cancel(false);
        }
    }

    @Override
    public void fail(LeaseFsException cause) {
        if (!isStopped) {
            stop();
            listener.onFailure(cause);
        }
    }

    @Override
    public void onViewChanged(ReplicaView view, boolean hasStopped) {
        for (OpenChunk chunk : view.getLaterChunksList()) {
            if (isFollowing
                    && isNewerThanList(chunk)
                    && chunk.getMembersCount() == Protocols.REPLICA_COUNT
                    && watches.size() < Protocols.MAX_OPEN_CHUNKS) {
                watches.computeIfAbsent(chunk.getChunkIndex(), index -> createWatch(chunk))
                        .startQueries();
            }
        }
        if (hasStopped) {
            backoff.reset();
        }
        publishObservation(hasStopped);
    }

    /** Returns whether the lease of {@link #list} has logged {@code chunk} after that list was made. */
    private boolean isNewerThanList(OpenChunk chunk) {
        InodeStatus status = list.getStatus();
        return status.getIsOpen()
                && chunk.getVersion() == status.getEpoch()
                && chunk.getChunkIndex() >= status.getChunkCount();
    }

    private OpenChunkWatch createWatch(OpenChunk chunk) {
        return new OpenChunkWatch(group, list.getStatus().getInodeId(), () -> list.getGrant(), chunk, this);
    }

    private void startWithTimeout(Duration timeout) {
        group.getLoop().addOperation(this);
        deadline = new Deadline(loop, timeout.toNanos(), () -> {
            // Without any list, the metadata call's own timeout names the servers that it tried.
            if (list.hasStatus() || timeout.compareTo(group.getOperationTimeout()) < 0) {
                fail(createTimeout(timeout));
            } else {
                hasDeadlinePassed = true;
            }
        });
        listChunks();
    }

    private LeaseFsException createTimeout(Duration timeout) {
        return LeaseFsException.create(
                ErrorCode.TIMEOUT,
                "the end of open file \"%s\" could not be determined within %s; waiting for the seal of %s",
                list.getStatus().getName(),
                Units.formatDuration(timeout),
                watches.values().stream()
                        .filter(watch -> !watch.isReceiving())
                        .map(OpenChunkWatch::describeChunk)
                        .toList());
    }

    private void listChunks() {
        cancelListTimer();
        isListUrgent = false;
        listRequestCount++;
        long knownLength = layout.getLength();
        if (isFollowing) {
            // A reader that lags still needs the chunks that were sealed since the last list.
            request.setOffset(Math.max(0, Math.min(knownLength - 1, layout.getFirstOpenOffset())));
            scheduleRequery();
        }
        listCall = group.getMetadata().callLeader(MetadataRequest.newBuilder().setListChunks(request));
        group.getLoop()
                .handleResult(
                        listCall,
                        response -> handleList(response.getChunkList(), knownLength),
                        this::handleListFailure);
    }

    /** Reopens broken watches while a list is late, which a new list would otherwise do. */
    private void scheduleRequery() {
        listTimer = loop.schedule(REQUERY_INTERVAL_NANOS, () -> {
            if (countReceivingChunks() > 0) {
                reconnectDeadlineNanos = loop.getNanoTime() + MAX_DISCONNECTED_NANOS;
            }
            watches.values().forEach(OpenChunkWatch::startQueries);
            scheduleRequery();
        });
    }

    private void handleListFailure(LeaseFsException cause) {
        listCall = null;
        if (!isStopped
                && isFollowing
                && cause.getCode() == ErrorCode.TIMEOUT
                && loop.getNanoTime() - reconnectDeadlineNanos < 0) {
            listChunks();
        } else {
            fail(cause);
        }
    }

    private void handleList(ChunkList newList, long knownLength) {
        listCall = null;
        if (isStopped) {
            return;
        }
        cancelListTimer();
        if (!list.hasStatus()) {
            firstListNanos = loop.getNanoTime();
        }
        list = newList;
        priorLength = knownLength;
        request.setFileId(list.getStatus().getInodeId());
        Map<Integer, OpenChunkWatch> previousWatches = watches;
        watches = new LinkedHashMap<>();
        for (OpenChunk chunk : list.getOpenChunksList()) {
            OpenChunkWatch watch = previousWatches.remove(chunk.getChunkIndex());
            if (watch != null && watch.getChunk().getPipelineId() != chunk.getPipelineId()) {
                watch.close();
                watch = null;
            }
            if (watch == null) {
                watch = createWatch(chunk);
                backoff.reset();
            }
            watches.put(chunk.getChunkIndex(), watch);
            watch.startQueries();
        }
        previousWatches.forEach((chunkIndex, watch) -> {
            if (isNewerThanList(watch.getChunk())) {
                watches.put(chunkIndex, watch);
            } else {
                watch.close();
            }
        });
        publishObservation(false);
        if (hasDeadlinePassed) {
            fail(createTimeout(group.getOperationTimeout()));
        }
    }

    private void publishObservation(boolean hasChunkStopped) {
        VisibleLength visibleLength = VisibleLength.computeLength(
                list.getStatus().getLength(),
                watches.values().stream().map(OpenChunkWatch::getViews).toList());
        layout.addObservation(list, watches.values(), visibleLength.length(), priorLength);
        if (layout.hasLostBytes()) {
            fail(LeaseFsException.create(
                    ErrorCode.NOT_FOUND,
                    "a restore or an accepted loss has removed bytes of file %d since it was opened; open it again",
                    list.getStatus().getInodeId()));
            return;
        }
        listener.onObservation(new Observation(list.getStatus(), visibleLength, loop.getNanoTime() - firstListNanos));
        if (!isStopped) {
            scheduleList(hasChunkStopped || visibleLength.certainty() == VisibleLength.Certainty.OUTDATED_LIST);
        }
    }

    /**
     * A following reader that watches both the active chunk and a reserved chunk sees the writer's switch between them,
     * so it needs a new chunk list only rarely.
     */
    private void scheduleList(boolean isListOutdated) {
        boolean isUrgent = isListOutdated || !isFollowing || countReceivingChunks() < 2;
        if (listCall != null || (listTimer != null && isUrgent == isListUrgent)) {
            return;
        }
        cancelListTimer();
        isListUrgent = isUrgent;
        listTimer = isUrgent
                ? backoff.scheduleRetry(this::listChunks)
                : loop.schedule(IDLE_LIST_INTERVAL_NANOS, this::listChunks);
    }

    private long countReceivingChunks() {
        return watches.values().stream().filter(OpenChunkWatch::isReceiving).count();
    }

    private void cancelListTimer() {
        if (listTimer != null) {
            listTimer.cancel();
            listTimer = null;
        }
    }
}
