package io.leasefs.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.read.ReadBalancer;
import io.leasefs.client.read.ReaderGroup;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.Failures;
import io.leasefs.client.runtime.MemoryBudget;
import io.leasefs.client.runtime.SuspectList;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.client.write.FeedHistory;
import io.leasefs.client.write.SuspectServers;
import io.leasefs.client.write.WriteBudget;
import io.leasefs.client.write.WriterGroup;
import io.leasefs.client.write.WriterRole;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.PipelineIds;
import io.leasefs.protocol.config.Addresses;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.error.PermissionDeniedException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.CreateReadLink;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.EmptyTrash;
import io.leasefs.protocol.wire.EmptyTrashResult;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.HoldPage;
import io.leasefs.protocol.wire.ListTrash;
import io.leasefs.protocol.wire.MakeDirectory;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.RecoveryTicket;
import io.leasefs.protocol.wire.RedeemReadLink;
import io.leasefs.protocol.wire.RedeemedAccess;
import io.leasefs.protocol.wire.Rename;
import io.leasefs.protocol.wire.RestoreEntry;
import io.leasefs.protocol.wire.RetentionPolicy;
import io.leasefs.protocol.wire.RetentionStatus;
import io.leasefs.protocol.wire.S3Credentials;
import io.leasefs.protocol.wire.S3Signature;
import io.leasefs.protocol.wire.SetHold;
import io.leasefs.protocol.wire.SetModificationTime;
import io.leasefs.protocol.wire.SetRetention;
import io.leasefs.protocol.wire.TokenRecord;
import io.leasefs.protocol.wire.TrashEntryStatus;
import io.leasefs.protocol.wire.TrashPage;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The non-blocking client, which takes all time, randomness and I/O from the given loops and network. Any thread may
 * call it. Futures fail with a {@link LeaseFsException} and complete on a loop, so their callbacks must not block.
 * {@link LeaseFsClient} describes the operations.
 */
public final class AsyncClient {

    private final ClientConfig config;
    private final List<ClientLoop> loops;
    private final ClientLoop metadataLoop;
    private final MetadataClient metadata;
    private final WriteBudget writeBudget;
    private final MemoryBudget readAheadBudget;
    private final List<WriterGroup> writerGroups;
    private final List<ReaderGroup> readerGroups;

    private final AtomicInteger readerCount;
    private final StatusReader statusReader;
    private final boolean isView;
    private final AtomicBoolean isClosing = new AtomicBoolean();
    private final CompletableFuture<Void> closeResult = new CompletableFuture<>();

    /** Creates a client whose metadata calls share the first of {@code eventLoops} with its streams. */
    public AsyncClient(List<? extends EventLoop> eventLoops, Network network, ClientConfig config) {
        this(eventLoops, network, PooledByteBufAllocator.DEFAULT, config);
    }

    /** Like the constructor above, but takes the buffers of its packets from {@code allocator}. */
    public AsyncClient(
            List<? extends EventLoop> eventLoops, Network network, ByteBufAllocator allocator, ClientConfig config) {
        this(eventLoops.get(0), eventLoops, network, allocator, config);
    }

    /**
     * Creates a client that connects on first use, or within 15 s. Streams are spread over {@code eventLoops}. If {@code
     * metadataEventLoop} is not among them, no flush waits behind a handshake with a new leader or a large response.
     */
    public AsyncClient(
            EventLoop metadataEventLoop,
            List<? extends EventLoop> eventLoops,
            Network network,
            ByteBufAllocator allocator,
            ClientConfig config) {
        checkArgument(!eventLoops.isEmpty(), "eventLoops is empty");
        this.config = config;
        this.writerGroups = new ArrayList<>();
        this.readerGroups = new ArrayList<>();

        this.readerCount = new AtomicInteger();
        this.isView = false;
        this.loops = eventLoops.stream()
                .map(loop -> new ClientLoop(loop, network, allocator))
                .toList();
        this.metadataLoop = new ClientLoop(metadataEventLoop, network, allocator);
        this.metadata = new MetadataClient(
                metadataLoop,
                network,
                config.metadataAddresses(),
                config.token(),
                config.operationTimeout(),
                session -> writerGroups.forEach(WriterGroup::checkSessions));
        this.statusReader = new StatusReader(metadata, this::pickReaderGroup, config.operationTimeout());
        this.writeBudget = new WriteBudget(config.clientBufferBytes());
        this.readAheadBudget = new MemoryBudget(config.clientBufferBytes());
        var writeSuspects = new SuspectServers(eventLoops.get(0)::getNanoTime);
        var feedHistory = new FeedHistory();
        var readBalancer = new ReadBalancer(loops);
        var readSuspects = new SuspectList(eventLoops.get(0)::getNanoTime);
        for (ClientLoop loop : loops) {
            writerGroups.add(new WriterGroup(
                    loop,
                    metadata,
                    writeBudget,
                    writeSuspects,
                    feedHistory,
                    config.streamBufferBytes(),
                    config.flushTimeout(),
                    () -> writerGroups.forEach(WriterGroup::startReclaiming)));
            readerGroups.add(new ReaderGroup(
                    loop,
                    metadata,
                    readAheadBudget,
                    readSuspects,
                    readBalancer,
                    config.operationTimeout(),
                    config.readAheadBytes(),
                    config.failureDomain()));
        }
    }

    private AsyncClient(AsyncClient parent, Token token) {
        this.config = parent.config.withToken(token);
        this.metadata = parent.metadata.withToken(token);
        this.loops = parent.loops;
        this.metadataLoop = parent.metadataLoop;
        this.statusReader = new StatusReader(metadata, this::pickReaderGroup, config.operationTimeout());
        this.writeBudget = parent.writeBudget;
        this.readAheadBudget = parent.readAheadBudget;
        this.writerGroups = parent.writerGroups;
        this.readerGroups = parent.readerGroups;

        this.readerCount = parent.readerCount;
        this.isView = true;
    }

    public AsyncClient withToken(Token token) {
        return new AsyncClient(this, token);
    }

    public CompletableFuture<AsyncWriter> createFile(String path) {
        return createFile(path, CreateOptions.DEFAULT);
    }

    public CompletableFuture<AsyncWriter> createFile(String path, CreateOptions options) {
        return callWithPath(
                path,
                validPath -> openWriter(
                        validPath,
                        EditRequest.newBuilder()
                                .setCreate(CreateFile.newBuilder()
                                        .setPath(validPath)
                                        .setOverwrite(options.overwrite())
                                        .setCreateParents(options.createParents())
                                        .setPublishOnClose(options.publishOnClose()))));
    }

    public CompletableFuture<AsyncWriter> appendFile(String path) {
        return callWithPath(
                path,
                validPath -> openWriter(validPath, EditRequest.newBuilder().setAppendPath(validPath)));
    }

    public CompletableFuture<AsyncReader> openFile(String path) {
        return callWithPath(path, validPath -> pickReaderGroup().openReader(validPath, false));
    }

    /** Like {@link #openFile}, but does not wait for an unknown end. See {@link AsyncReader#isLengthLowerBound}. */
    public CompletableFuture<AsyncReader> openPrefix(String path) {
        return callWithPath(path, validPath -> pickReaderGroup().openReader(validPath, true));
    }

    /** Like {@link #getStatus}, but does not wait long for an unknown end. See {@link FileStatus#isLengthLowerBound}. */
    public CompletableFuture<FileStatus> getPrefixStatus(String path) {
        return callWithPath(path, statusReader::getPrefixStatus);
    }

    public CompletableFuture<FileStatus> getStatus(String path) {
        return callWithPath(path, statusReader::getStatus);
    }

    public CompletableFuture<ListingPage> listDirectoryPage(
            String path, String startAfterName, int maxEntryCount, boolean includeHealth) {
        checkArgument(maxEntryCount >= 0, "maxEntryCount %s is negative", maxEntryCount);
        return callWithPath(
                path,
                validPath -> statusReader.listDirectoryPage(validPath, startAfterName, maxEntryCount, includeHealth));
    }

    CompletableFuture<ListingPage> listLoggedPage(
            String path, String startAfterName, int maxEntryCount, boolean isUtf8Order) {
        return callWithPath(
                path, validPath -> statusReader.listLoggedPage(validPath, startAfterName, maxEntryCount, isUtf8Order));
    }

    public CompletableFuture<List<FileStatus>> listDirectory(String path) {
        return callWithPath(path, statusReader::listDirectory);
    }

    public CompletableFuture<Void> createDirectory(String path, boolean createParents) {
        return callWithPath(
                path,
                validPath -> applyEdit(EditRequest.newBuilder()
                        .setMakeDirectory(
                                MakeDirectory.newBuilder().setPath(validPath).setCreateParents(createParents))));
    }

    public CompletableFuture<Void> renamePath(String sourcePath, String targetPath, boolean overwrite) {
        return callWithPath(
                sourcePath,
                validSource -> callWithPath(
                        targetPath,
                        validTarget -> applyEdit(EditRequest.newBuilder()
                                .setRename(Rename.newBuilder()
                                        .setSourcePath(validSource)
                                        .setTargetPath(validTarget)
                                        .setOverwrite(overwrite)))));
    }

    public CompletableFuture<Void> deletePath(String path, boolean recursive) {
        return applyDelete(path, recursive, false);
    }

    public CompletableFuture<Void> deletePathPermanently(String path, boolean recursive) {
        return applyDelete(path, recursive, true);
    }

    public CompletableFuture<TrashPage> listTrashPage(String path, @Nullable TrashEntryStatus startAfterEntry) {
        TrashEntryStatus position = Objects.requireNonNullElse(startAfterEntry, TrashEntryStatus.getDefaultInstance());
        return callWithPath(
                path,
                validPath -> metadata.callLeader(MetadataRequest.newBuilder()
                                .setListTrash(ListTrash.newBuilder()
                                        .setPath(validPath)
                                        .setStartAfterPath(position.getPath())
                                        .setStartAfterEntryId(position.getEntryId())))
                        .thenApply(MetadataResponse::getTrashPage));
    }

    public CompletableFuture<Void> restorePath(String path, long entryId, String targetPath) {
        return callWithPath(
                path,
                validPath -> callWithPath(
                        targetPath,
                        validTarget -> applyEdit(EditRequest.newBuilder()
                                .setRestore(RestoreEntry.newBuilder()
                                        .setPath(validPath)
                                        .setEntryId(entryId)
                                        .setTargetPath(validTarget)))));
    }

    public CompletableFuture<Long> emptyTrash(String path) {
        return callWithPath(
                path,
                validPath ->
                        purgeEntries(EmptyTrash.newBuilder().setPath(validPath).build(), 0));
    }

    public CompletableFuture<Void> setRetention(String path, RetentionPolicy policy) {
        return callWithPath(
                path,
                validPath -> applyEdit(EditRequest.newBuilder()
                        .setSetRetention(
                                SetRetention.newBuilder().setPath(validPath).setPolicy(policy))));
    }

    public CompletableFuture<RetentionStatus> getRetention(String path) {
        return callWithPath(
                path,
                validPath -> metadata.callLeader(MetadataRequest.newBuilder().setRetentionPath(validPath))
                        .thenApply(MetadataResponse::getRetention));
    }

    public CompletableFuture<Void> setModificationTime(String path, long timeMillis) {
        return callWithPath(
                path,
                validPath -> applyEdit(EditRequest.newBuilder()
                        .setSetModificationTime(SetModificationTime.newBuilder()
                                .setPath(validPath)
                                .setTimeMillis(timeMillis))));
    }

    public CompletableFuture<Void> placeHold(String path, String reason) {
        return callWithPath(
                path,
                validPath -> applyEdit(EditRequest.newBuilder()
                        .setSetHold(SetHold.newBuilder()
                                .setPath(validPath)
                                .setIsHeld(true)
                                .setReason(reason))));
    }

    public CompletableFuture<Void> liftHold(String path) {
        return callWithPath(
                path,
                validPath -> applyEdit(
                        EditRequest.newBuilder().setSetHold(SetHold.newBuilder().setPath(validPath))));
    }

    public CompletableFuture<HoldPage> listHoldPage(long startAfterInodeId) {
        return metadata.callLeader(MetadataRequest.newBuilder().setListHoldsAfterInodeId(startAfterInodeId))
                .thenApply(MetadataResponse::getHoldPage);
    }

    public CompletableFuture<String> createReadLink(String path, Duration validity) {
        return callWithPath(
                path,
                validPath -> metadata.callLeader(MetadataRequest.newBuilder()
                                .setCreateReadLink(CreateReadLink.newBuilder()
                                        .setPath(validPath)
                                        .setValidityMillis(validity.toMillis())))
                        .thenApply(MetadataResponse::getReadLink));
    }

    public CompletableFuture<Token> redeemReadLink(String link, String path) {
        return callWithPath(
                path,
                validPath -> metadata.callLeader(MetadataRequest.newBuilder()
                                .setRedeemReadLink(RedeemReadLink.newBuilder()
                                        .setLink(link)
                                        .setPath(validPath)))
                        .thenApply(response -> Token.fromRedeemedAccess(response.getRedeemedAccess())));
    }

    public CompletableFuture<S3Credentials> getS3Credentials() {
        return metadata.callLeader(MetadataRequest.newBuilder().setGetS3Credentials(Empty.getDefaultInstance()))
                .thenApply(MetadataResponse::getS3Credentials);
    }

    public CompletableFuture<RedeemedAccess> redeemS3Signature(S3Signature signature) {
        return metadata.callLeader(MetadataRequest.newBuilder().setRedeemS3Signature(signature))
                .thenApply(MetadataResponse::getRedeemedAccess);
    }

    private CompletableFuture<Long> purgeEntries(EmptyTrash request, long previousEntryCount) {
        return metadata.applyEdit(EditRequest.newBuilder().setEmptyTrash(request))
                .thenCompose(outcome -> {
                    EmptyTrashResult result = outcome.result().getEmptyTrash();
                    long entryCount = previousEntryCount + result.getPurgedEntryCount();
                    return result.hasContinuation()
                            ? Failures.convertTimeout(
                                    purgeEntries(result.getContinuation(), entryCount),
                                    "%d entries were purged".formatted(entryCount))
                            : CompletableFuture.completedFuture(entryCount);
                });
    }

    private CompletableFuture<Void> applyDelete(String path, boolean recursive, boolean isPermanent) {
        return callWithPath(
                path,
                validPath -> applyEdit(EditRequest.newBuilder()
                        .setDelete(Delete.newBuilder()
                                .setPath(validPath)
                                .setRecursive(recursive)
                                .setPermanent(isPermanent))));
    }

    public CompletableFuture<Boolean> startLeaseRecovery(String path) {
        return revokeLease(path)
                .thenCompose(ticket -> RecoveryWait.fetchStatus(metadata, ticket)
                        .thenApply(status -> RecoveryWait.isRecoveryOver(ticket, status)));
    }

    public CompletableFuture<Long> recoverLease(String path) {
        ClientLoop loop = loops.get(0);
        return revokeLease(path)
                .thenCompose(ticket -> loop.submit(result ->
                        new RecoveryWait(loop, metadata, path, ticket, config.operationTimeout(), result).start()));
    }

    public CompletableFuture<List<ChunkLocation>> getChunkLocations(String path, long offset, long length) {
        checkArgument(offset >= 0 && length >= 0, "offset %s or length %s is negative", offset, length);
        return openPrefix(path)
                .thenCompose(reader -> {
                    CompletableFuture<Long> visibleLength =
                            reader.isLengthLowerBound() && length > reader.getLength() - offset
                                    ? reader.refreshLength()
                                    : CompletableFuture.completedFuture(reader.getLength());
                    return visibleLength
                            .thenCompose(fileLength -> {
                                var result = new CompletableFuture<List<ChunkLocation>>();
                                long endOffset = Math.min(fileLength, LongMath.saturatedAdd(offset, length));
                                collectLocations(reader, offset, endOffset, new ArrayList<>(), result);
                                return result;
                            })
                            .whenComplete((locations, error) -> reader.close());
                })
                .copy();
    }

    /** Completes once a leader has answered. It needs no token, and cancelling it ends the retries. */
    public CompletableFuture<?> pingLeader() {
        return metadata.callLeader(MetadataRequest.newBuilder().setPing(Empty.getDefaultInstance()));
    }

    /** Completes once every event loop of this client has run a task. */
    public CompletableFuture<Void> pingEventLoops() {
        return CompletableFuture.allOf(streamAllLoops()
                .map(loop -> loop.<Boolean>submit(result -> result.complete(true)))
                .toArray(CompletableFuture[]::new));
    }

    public CompletableFuture<ClusterStatus> getClusterStatus() {
        return metadata.callLeader(createStatusRequest()).thenApply(MetadataResponse::getClusterStatus);
    }

    public CompletableFuture<ClusterStatus> getServerStatus(String address) {
        return metadata.callServer(Addresses.validateAddress(address), createStatusRequest())
                .thenApply(MetadataResponse::getClusterStatus);
    }

    public CompletableFuture<Void> runAdminCommand(AdminRequest command) {
        return metadata.callLeader(MetadataRequest.newBuilder().setAdmin(command))
                .thenAccept(response -> {});
    }

    public CompletableFuture<Void> runAdminCommand(String address, AdminRequest command) {
        return metadata.callServer(
                        Addresses.validateAddress(address),
                        MetadataRequest.newBuilder().setAdmin(command))
                .thenAccept(response -> {});
    }

    public CompletableFuture<Token> createToken(String name, Set<Permission> permissions, List<String> pathPrefixes) {
        Token token = Token.generateToken();
        TokenRecord record = Permission.createRecord(name, token.computeHash(), permissions, pathPrefixes);
        return runAdminCommand(AdminRequest.newBuilder().setCreateToken(record).build())
                .thenCompose(ignored ->
                        record.getCanIngest() ? checkIngestToken(record) : CompletableFuture.completedFuture(null))
                .thenApply(ignored -> token);
    }

    /** A leader of release 0.3.0 stores the token without that permission. */
    private CompletableFuture<Void> checkIngestToken(TokenRecord record) {
        return listTokens()
                .thenCompose(tokens -> tokens.stream()
                                .anyMatch(stored ->
                                        stored.getSecretHash().equals(record.getSecretHash()) && !stored.getCanIngest())
                        ? revokeToken(record.getName())
                                .thenCompose(
                                        ignored -> CompletableFuture.failedFuture(
                                                LeaseFsException.create(
                                                        ErrorCode.INVALID_ARGUMENT,
                                                        "the leader does not know the ingest permission; upgrade the metadata servers first")))
                        : CompletableFuture.completedFuture(null));
    }

    String getClusterId() {
        return config.clusterId();
    }

    public CompletableFuture<List<TokenRecord>> listTokens() {
        return collectTokens("", new ArrayList<>());
    }

    /** Revokes by hash, so that a retry can neither fail nor revoke a later token of the same name. */
    public CompletableFuture<Void> revokeToken(String name) {
        return listTokens()
                // The leader audits a refused command, but not a refused listing. No token has an empty hash.
                .exceptionally(error -> {
                    if (Failures.unwrapError(error) instanceof PermissionDeniedException) {
                        return List.of(TokenRecord.newBuilder().setName(name).build());
                    }
                    throw new CompletionException(Failures.unwrapError(error));
                })
                .thenCompose(tokens -> tokens.stream()
                        .filter(token -> token.getName().equals(name))
                        .findAny()
                        .map(token -> runAdminCommand(AdminRequest.newBuilder()
                                .setRevokeTokenHash(token.getSecretHash())
                                .setRevokedTokenName(Token.redactTokens(name))
                                .build()))
                        .orElseGet(() -> CompletableFuture.failedFuture(LeaseFsException.create(
                                ErrorCode.NOT_FOUND, "no token has the name \"%s\"", Token.redactTokens(name)))));
    }

    /** Returns the memory that unacknowledged writes and read-ahead hold. */
    public long getBufferedBytes() {
        return writeBudget.getUsedBytes() + readAheadBudget.getUsedBytes();
    }

    /** Aborts open writers, fails pending calls and closes the session and the connections. Idempotent. */
    public CompletableFuture<Void> close() {
        if (isView) {
            return CompletableFuture.completedFuture(null);
        }
        if (isClosing.compareAndSet(false, true)) {
            CompletableFuture.allOf(
                            writerGroups.stream().map(WriterGroup::closeWriters).toArray(CompletableFuture[]::new))
                    .thenCompose(ignored -> metadata.close())
                    .thenCompose(ignored -> CompletableFuture.allOf(
                            streamAllLoops().map(ClientLoop::close).toArray(CompletableFuture[]::new)))
                    .whenComplete((ignored, error) -> closeResult.complete(null));
        }
        return closeResult.copy();
    }

    private Stream<ClientLoop> streamAllLoops() {
        return Stream.concat(Stream.of(metadataLoop), loops.stream());
    }

    static <T> CompletableFuture<T> callWithPath(String path, Function<String, CompletableFuture<T>> operation) {
        try {
            return operation.apply(FilePath.parse(path).toString());
        } catch (LeaseFsException error) {
            return CompletableFuture.failedFuture(error);
        }
    }

    private static MetadataRequest.Builder createStatusRequest() {
        return MetadataRequest.newBuilder().setGetStatus(Empty.getDefaultInstance());
    }

    long getNanoTime() {
        return metadataLoop.getEventLoop().getNanoTime();
    }

    ClientLoop getMetadataLoop() {
        return metadataLoop;
    }

    StatusReader getStatusReader() {
        return statusReader;
    }

    MetadataClient getMetadata() {
        return metadata;
    }

    CompletableFuture<AsyncWriter> openWriter(String path, EditRequest.Builder edit) {
        return openWriter(path, edit, WriterRole.forCreation(edit.getCreate()));
    }

    CompletableFuture<AsyncWriter> openWriter(String path, EditRequest.Builder edit, WriterRole role) {
        // The next file of a recording therefore gets the loop of the closed file, and reuses that loop's connections.
        return Collections.min(writerGroups, Comparator.comparingInt(WriterGroup::getWriterCount))
                .openWriter(config.token(), path, edit, role);
    }

    ReaderGroup pickReaderGroup() {
        return new ReaderGroup(
                readerGroups.get(Math.floorMod(readerCount.getAndIncrement(), loops.size())), config.token());
    }

    private CompletableFuture<Void> applyEdit(EditRequest.Builder edit) {
        CompletableFuture<MetadataClient.EditOutcome> outcome = metadata.applyEdit(edit);
        CompletableFuture<Void> result = outcome.thenAccept(ignored -> {});
        result.whenComplete((ignored, error) -> outcome.cancel(false));
        return result;
    }

    private CompletableFuture<RecoveryTicket> revokeLease(String path) {
        return callWithPath(
                path,
                validPath -> metadata.applyEdit(EditRequest.newBuilder().setRecoverPath(validPath))
                        .thenApply(outcome -> outcome.result().getRecovery()));
    }

    private CompletableFuture<List<TokenRecord>> collectTokens(String startAfterName, List<TokenRecord> tokens) {
        return metadata.callLeader(MetadataRequest.newBuilder().setListTokensAfterName(startAfterName))
                .thenCompose(response -> {
                    tokens.addAll(response.getTokenPage().getTokensList());
                    return response.getTokenPage().getHasMore()
                            ? collectTokens(tokens.get(tokens.size() - 1).getName(), tokens)
                            : CompletableFuture.completedFuture(tokens);
                });
    }

    private static void collectLocations(
            AsyncReader reader,
            long offset,
            long endOffset,
            List<ChunkLocation> locations,
            CompletableFuture<List<ChunkLocation>> result) {
        if (offset >= endOffset) {
            result.complete(locations);
            return;
        }
        reader.locateOffset(offset).whenComplete((extent, error) -> {
            if (error != null) {
                result.completeExceptionally(error);
                return;
            }
            // The extents of open chunks may overlap, but the returned locations must not.
            long startOffset = locations.isEmpty() ? extent.startOffset() : offset;
            locations.add(new ChunkLocation(
                    extent.chunkIndex(),
                    startOffset,
                    extent.endOffset(),
                    extent.pipelineId() != PipelineIds.MATCH_BY_VERSION,
                    extent.servers()));
            collectLocations(reader, extent.endOffset(), endOffset, locations, result);
        });
    }
}
