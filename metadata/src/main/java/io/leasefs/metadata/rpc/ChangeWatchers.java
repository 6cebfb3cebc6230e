package io.leasefs.metadata.rpc;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.leasefs.metadata.log.Responses;
import io.leasefs.metadata.namespace.ChangeLog;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ChangeCursor;
import io.leasefs.protocol.wire.ChangeEvent;
import io.leasefs.protocol.wire.ChangePage;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ListChanges;
import io.leasefs.protocol.wire.MetadataResponse;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the requests of the change feed. An edit only appends to the {@link ChangeLog}. A timer examines the new events for the
 * waiting requests in turn, within a budget per tick, so any number of watchers takes a bounded share of the loop. A watcher that is
 * slow has no request here, and costs nothing.
 */
final class ChangeWatchers {
    private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();

    /** The answer then carries the cursor past the events of other paths, and the next request has its token checked again. */
    private static final long MAX_WAIT_NANOS = Protocols.MAX_LONG_POLL_WAIT.toNanos();

    /** A unit is the comparison of one event's path, about 10 ns. */
    private static final int TICK_BUDGET = 50_000;

    private static final int PARSE_COST = 15 * ChangeLog.BLOCK_EVENT_COUNT;
    private static final int DELIVERY_COST = 25;
    private static final int RESPONSE_COST = 500;
    private static final int MAX_PAGE_BYTES = 64 << 10;
    private static final int MAX_PARSED_BLOCK_COUNT = 64;

    /** Half of a connection's pending calls, so that a gateway's watchers leave room for its recordings. */
    private static final int MAX_WATCHERS_PER_CONNECTION = 2048;

    private static final String FOREIGN_CURSOR_REASON = "is not of this cluster, or a restore has undone events since";

    private final EventLoop loop;
    private final MetadataState state;
    private final ChangeLog log;
    private final ArrayDeque<Watcher> watchers = new ArrayDeque<>();
    private final Multiset<Connection<?>> connections = HashMultiset.create();
    private final Long2ObjectLinkedOpenHashMap<List<ChangeEvent>> parsedBlocks = new Long2ObjectLinkedOpenHashMap<>();
    private @Nullable Integer historyId;
    private int parsedGeneration;
    private boolean isTickScheduled;
    private int remainingBudget;

    private static final class Watcher {
        final Connection<?> connection;
        final String path;
        final int generation;
        final long deadlineNanos;
        final Consumer<MetadataResponse> callback;
        long sequenceNumber;

        Watcher(
                Connection<?> connection,
                String path,
                ChangeCursor cursor,
                long deadlineNanos,
                Consumer<MetadataResponse> callback) {
            this.connection = connection;
            this.path = path;
            this.generation = cursor.getGeneration();
            this.sequenceNumber = cursor.getSequenceNumber();
            this.deadlineNanos = deadlineNanos;
            this.callback = callback;
        }
    }

    ChangeWatchers(EventLoop loop, MetadataState state) {
        this.loop = loop;
        this.state = state;
        this.log = state.getNamespace().getChangeLog();
    }

    /** Answers exactly once, inline or later. The caller has passed a read barrier, and the state has its signing salt. */
    void handleRequest(Connection<?> connection, ListChanges request, Consumer<MetadataResponse> callback) {
        String path;
        try {
            path = FilePath.parse(request.getPath()).toString();
            checkAvailability(connection);
        } catch (LeaseFsException error) {
            callback.accept(Responses.wrapFailure(error.getFailure()));
            return;
        }
        if (!request.hasCursor()) {
            callback.accept(createResponse(ChangePage.newBuilder(), log.getNextSequenceNumber()));
            return;
        }
        if (request.getCursor().hasHistoryId() && request.getCursor().getHistoryId() != getHistoryId()) {
            callback.accept(createCursorFailure(FOREIGN_CURSOR_REASON));
            return;
        }
        connections.add(connection);
        watchers.add(new Watcher(
                connection,
                path,
                request.getCursor(),
                loop.getNanoTime() + (request.getSkipsWait() ? 0 : MAX_WAIT_NANOS),
                callback));
        scheduleTick();
    }

    /** Sends the watchers to the next leader. */
    void close() {
        List<Watcher> endedWatchers = List.copyOf(watchers);
        watchers.clear();
        loop.execute(() -> endedWatchers.forEach(watcher -> watcher.callback.accept(Responses.NOT_LEADER)));
    }

    private void checkAvailability(Connection<?> connection) throws LeaseFsException {
        if (state.getLogFormatVersion() < LogFormat.VERSION_8) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT, "the change feed starts once every metadata server is upgraded");
        }
        if (connections.count(connection) >= MAX_WATCHERS_PER_CONNECTION) {
            throw LeaseFsException.create(
                    ErrorCode.UNAVAILABLE, "a client or gateway has at most %d watchers", MAX_WATCHERS_PER_CONNECTION);
        }
    }

    private void scheduleTick() {
        if (!isTickScheduled && !watchers.isEmpty()) {
            isTickScheduled = true;
            loop.schedule(TICK_NANOS, this::runTick);
        }
    }

    private void runTick() {
        isTickScheduled = false;
        remainingBudget = TICK_BUDGET;
        long nowNanos = loop.getNanoTime();
        for (int count = watchers.size(); count > 0 && remainingBudget-- > 0 && !watchers.isEmpty(); count--) {
            Watcher watcher = watchers.remove();
            MetadataResponse response;
            try {
                response = findResponse(watcher, nowNanos);
            } catch (RuntimeException error) {
                response = Responses.wrapFailure(Responses.convertToFailure(error));
            }
            if (response == null) {
                watchers.add(watcher);
            } else {
                remainingBudget -= RESPONSE_COST;
                connections.remove(watcher.connection);
                watcher.callback.accept(response);
            }
        }
        scheduleTick();
    }

    /** Advances {@code watcher}, and returns null if it goes on waiting. */
    private @Nullable MetadataResponse findResponse(Watcher watcher, long nowNanos) {
        long endNumber = log.getNextSequenceNumber();
        if (watcher.generation != state.getIdAllocator().getGeneration() || watcher.sequenceNumber > endNumber) {
            return createCursorFailure(FOREIGN_CURSOR_REASON);
        }
        if (watcher.sequenceNumber < log.getFirstSequenceNumber()) {
            return createCursorFailure("is too old, so the events after it are no longer known");
        }
        boolean isDue = nowNanos - watcher.deadlineNanos >= 0;
        if (watcher.sequenceNumber == endNumber && !isDue) {
            return null;
        }
        ChangePage.Builder page = ChangePage.newBuilder();
        int pageBytes = 0;
        while (watcher.sequenceNumber < endNumber && remainingBudget >= 0 && pageBytes < MAX_PAGE_BYTES) {
            List<ChangeEvent> block = readBlock(watcher.sequenceNumber / ChangeLog.BLOCK_EVENT_COUNT);
            for (int index = (int) (watcher.sequenceNumber % ChangeLog.BLOCK_EVENT_COUNT);
                    index < block.size();
                    index++) {
                watcher.sequenceNumber++;
                remainingBudget--;
                ChangeEvent.Builder event = restrictEvent(block.get(index), watcher.path);
                if (event != null) {
                    page.addEvents(event.setNextSequenceNumber(watcher.sequenceNumber));
                    pageBytes += block.get(index).getSerializedSize();
                    remainingBudget -= DELIVERY_COST;
                }
            }
        }
        return page.getEventsCount() > 0 || isDue ? createResponse(page, watcher.sequenceNumber) : null;
    }

    private List<ChangeEvent> readBlock(long blockNumber) {
        if (blockNumber == log.getLastBlockNumber()) {
            return log.readBlock(blockNumber);
        }
        if (parsedGeneration != state.getIdAllocator().getGeneration()) {
            parsedGeneration = state.getIdAllocator().getGeneration();
            parsedBlocks.clear();
        }
        List<ChangeEvent> block = parsedBlocks.getAndMoveToLast(blockNumber);
        if (block == null) {
            remainingBudget -= PARSE_COST;
            block = log.readBlock(blockNumber);
            parsedBlocks.put(blockNumber, block);
            if (parsedBlocks.size() > MAX_PARSED_BLOCK_COUNT) {
                parsedBlocks.removeFirst();
            }
        }
        return block;
    }

    /** Returns {@code event} as it concerns {@code watchedPath}, without any path outside of it, or null if it does not. */
    private static ChangeEvent.@Nullable Builder restrictEvent(ChangeEvent event, String watchedPath) {
        String path = restrictPath(event, event.getPath(), watchedPath);
        String sourcePath =
                event.getSourcePath().isEmpty() ? "" : restrictPath(event, event.getSourcePath(), watchedPath);
        if (!path.isEmpty()) {
            return event.toBuilder().setPath(path).setSourcePath(sourcePath);
        }
        return sourcePath.isEmpty()
                ? null
                : event.toBuilder()
                        .setKind(ChangeEvent.Kind.DELETED)
                        .setPath(sourcePath)
                        .clearSourcePath();
    }

    /** Returns the part of the tree at {@code path} that is watched, or the empty string. */
    private static String restrictPath(ChangeEvent event, String path, String watchedPath) {
        if (FilePath.isAtOrBelow(path, watchedPath)) {
            return path;
        }
        return event.getIsDirectory() && FilePath.isAtOrBelow(watchedPath, path) ? watchedPath : "";
    }

    private MetadataResponse createResponse(ChangePage.Builder page, long nextSequenceNumber) {
        page.getNextCursorBuilder()
                .setGeneration(state.getIdAllocator().getGeneration())
                .setSequenceNumber(nextSequenceNumber)
                .setHistoryId(getHistoryId());
        return MetadataResponse.newBuilder().setChangePage(page).build();
    }

    /** The signing salt is the state's only permanent random value. Its hash does not reveal it. */
    private int getHistoryId() {
        if (historyId == null) {
            historyId = Hashing.sha256()
                    .hashBytes(state.getTokens().getSigningSalt().toByteArray())
                    .asInt();
        }
        return historyId;
    }

    private static MetadataResponse createCursorFailure(String reason) {
        return Responses.wrapFailure(LeaseFsException.createFailure(
                ErrorCode.PRECONDITION_FAILED,
                "the cursor %s; watch without a cursor, and then list the files",
                reason));
    }
}
