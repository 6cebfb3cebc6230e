package io.leasefs.client.read;

import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.runtime.AdaptiveTimeout;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.Failures;
import io.leasefs.client.runtime.MemoryBudget;
import io.leasefs.client.runtime.ReadClass;
import io.leasefs.client.runtime.SuspectList;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ListChunks;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.ServerEndpoint;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the readers of one loop share. The budget, the suspects and the balancer are shared with the other loops too. */
public final class ReaderGroup {
    private static final Duration MIN_HEDGE_TIMEOUT = Duration.ofMillis(50);

    /** The longest chunk list that a reader requests, and the unit in which it pages through a file. */
    static final int CHUNK_PAGE_SIZE = 256;

    /** How long an open that accepts a lower bound waits for the chunk servers to prove the exact length. */
    private static final long EXACT_LENGTH_TIMEOUT_NANOS =
            Duration.ofMillis(200).toNanos();

    private final ClientLoop loop;
    private final MetadataClient metadata;
    private final MemoryBudget readAheadBudget;
    private final SuspectList suspects;
    private final ReadBalancer balancer;
    private final Duration operationTimeout;
    private final long readAheadBytes;
    private final FailureDomain failureDomain;
    private final AdaptiveTimeout demandTimeout;
    private final AdaptiveTimeout readAheadTimeout;
    private final boolean acceptsReplacedFiles;

    public ReaderGroup(
            ClientLoop loop,
            MetadataClient metadata,
            MemoryBudget readAheadBudget,
            SuspectList suspects,
            ReadBalancer balancer,
            Duration operationTimeout,
            long readAheadBytes,
            FailureDomain failureDomain) {
        this.loop = loop;
        this.metadata = metadata;
        this.readAheadBudget = readAheadBudget;
        this.suspects = suspects;
        this.balancer = balancer;
        this.operationTimeout = operationTimeout;
        this.readAheadBytes = readAheadBytes;
        this.failureDomain = failureDomain;
        this.demandTimeout = new AdaptiveTimeout(loop.getEventLoop(), MIN_HEDGE_TIMEOUT);
        this.readAheadTimeout = new AdaptiveTimeout(loop.getEventLoop(), MIN_HEDGE_TIMEOUT);
        this.acceptsReplacedFiles = false;
    }

    /** Creates a view of {@code parent} whose readers present {@code token}. */
    public ReaderGroup(ReaderGroup parent, Token token) {
        this(parent, parent.metadata.withToken(token), parent.acceptsReplacedFiles);
    }

    private ReaderGroup(ReaderGroup parent, MetadataClient metadata, boolean acceptsReplacedFiles) {
        this.loop = parent.loop;
        this.metadata = metadata;
        this.acceptsReplacedFiles = acceptsReplacedFiles;
        this.readAheadBudget = parent.readAheadBudget;
        this.suspects = parent.suspects;
        this.balancer = parent.balancer;
        this.operationTimeout = parent.operationTimeout;
        this.readAheadBytes = parent.readAheadBytes;
        this.failureDomain = parent.failureDomain;
        this.demandTimeout = parent.demandTimeout;
        this.readAheadTimeout = parent.readAheadTimeout;
    }

    /** Returns a view whose readers continue in a file that another has replaced, for as long as it is in the trash. */
    public ReaderGroup withReplacedFiles() {
        return new ReaderGroup(this, metadata, true);
    }

    /**
     * Returns a reader that knows the file's visible length. Any thread may call it.
     *
     * @param acceptsLowerBound whether the reader may know only a lower bound, if the chunk servers prove no more promptly
     */
    public CompletableFuture<AsyncReader> openReader(String path, boolean acceptsLowerBound) {
        var result = new CompletableFuture<AsyncReader>();
        attemptOpen(path, acceptsLowerBound, result);
        return result;
    }

    /** Returns whether {@code path} names the inode with {@code inodeId} now. Any thread may call it. */
    public CompletableFuture<Boolean> confirmPath(String path, long inodeId) {
        return metadata.callLeader(MetadataRequest.newBuilder().setStatPath(path))
                .thenApply(response -> response.getStatus().getInodeId() == inodeId);
    }

    /** Like {@link #openReader(String, boolean)}, for the file with {@code fileId}. */
    public CompletableFuture<AsyncReader> openReader(long fileId, boolean acceptsLowerBound) {
        return startReader(createListRequest(fileId), new FileLayout(), status -> acceptsLowerBound);
    }

    /** Waits for the exact length, unless the file is in salvage after a restore, which can wait for an operator. */
    public CompletableFuture<AsyncReader> openFootageReader(long fileId) {
        return startReader(createListRequest(fileId), new FileLayout(), ChunkVersion::isSalvaging);
    }

    /** Returns a file's status with its visible length, or fails after {@code timeout}. Any thread may call it. */
    public CompletableFuture<InodeStatus> resolveStatus(long fileId, Duration timeout) {
        return observeStatus(
                fileId, timeout, observation -> observation.isExact() ? observation.getVisibleStatus() : null);
    }

    /** Like {@link #resolveStatus}, but returns a lower bound if the chunk servers prove no more within a second. */
    public CompletableFuture<ProvenStatus> resolveProvenStatus(long fileId) {
        return observeStatus(
                fileId,
                operationTimeout,
                observation -> observation.isExactOrOverdue()
                        ? new ProvenStatus(observation.getVisibleStatus(), !observation.isExact())
                        : null);
    }

    /** The status of a file, whose length is a flush point that is certainly visible. */
    public record ProvenStatus(InodeStatus inode, boolean isLengthLowerBound) {}

    /**
     * The first chunk list determines the file id. The length of an open file is determined later, when the file may have
     * been renamed, or deleted by an atomic replacement.
     */
    private void attemptOpen(String path, boolean acceptsLowerBound, CompletableFuture<AsyncReader> result) {
        ListChunks.Builder request = ListChunks.newBuilder().setPath(path).setMaxChunkCount(CHUNK_PAGE_SIZE);
        var layout = new FileLayout();
        CompletableFuture<AsyncReader> attempt = startReader(request, layout, status -> acceptsLowerBound);
        result.whenComplete((reader, error) -> attempt.cancel(false));
        attempt.thenCompose(reader -> layout.hasFirstLength() && !layout.hasStatusChanged()
                        ? CompletableFuture.completedFuture(true)
                        : confirmPath(path, reader.getFileId()))
                .whenComplete((isConfirmed, error) -> {
                    AsyncReader reader = attempt.isCompletedExceptionally() ? null : attempt.join();
                    if (error == null && isConfirmed && result.complete(reader)) {
                        return;
                    }
                    if (reader != null) {
                        reader.close();
                    }
                    if (error != null
                            && !(Failures.unwrapError(error) instanceof NotFoundException && request.hasFileId())) {
                        result.completeExceptionally(Failures.unwrapError(error));
                    } else if (!result.isDone()) {
                        attemptOpen(path, acceptsLowerBound, result);
                    }
                });
    }

    private CompletableFuture<AsyncReader> startReader(
            ListChunks.Builder request, FileLayout layout, Predicate<InodeStatus> acceptsLowerBound) {
        return loop.submit(result -> {
            FileObserver.observeUntil(
                    this,
                    layout,
                    request,
                    operationTimeout,
                    result,
                    observation -> observation.isExact()
                                    || (acceptsLowerBound.test(observation.status())
                                            && observation.elapsedNanos() >= EXACT_LENGTH_TIMEOUT_NANOS)
                            ? new AsyncReader(this, observation.status().getInodeId(), layout, !observation.isExact())
                            : null);
        });
    }

    private <T> CompletableFuture<T> observeStatus(
            long fileId, Duration timeout, Function<FileObserver.Observation, @Nullable T> extractor) {
        ListChunks.Builder request =
                createListRequest(fileId).setMaxChunkCount(1).setIsStatusOnly(true);
        return loop.submit(
                result -> FileObserver.observeUntil(this, new FileLayout(), request, timeout, result, extractor));
    }

    ListChunks.Builder createListRequest(long fileId) {
        return ListChunks.newBuilder()
                .setFileId(fileId)
                .setMaxChunkCount(CHUNK_PAGE_SIZE)
                .setAcceptsReplaced(acceptsReplacedFiles);
    }

    ClientLoop getLoop() {
        return loop;
    }

    MetadataClient getMetadata() {
        return metadata;
    }

    MemoryBudget getReadAheadBudget() {
        return readAheadBudget;
    }

    ReadBalancer getBalancer() {
        return balancer;
    }

    SuspectList getSuspects() {
        return suspects;
    }

    public Duration getOperationTimeout() {
        return operationTimeout;
    }

    long getReadAheadBytes() {
        return readAheadBytes;
    }

    /** Returns the number of leading levels that the failure domains of the client and {@code server} share. */
    int computeProximity(ServerEndpoint server) {
        return failureDomain.getDepth() == 0
                ? 0
                : failureDomain.countSharedLevels(FailureDomain.parse(server.getFailureDomain()));
    }

    AdaptiveTimeout getHedgeTimeout(ReadClass readClass) {
        return readClass == ReadClass.DEMAND ? demandTimeout : readAheadTimeout;
    }
}
