package io.leasefs.client;

import com.google.protobuf.ByteString;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.CreateReadLink;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FootageFile;
import io.leasefs.protocol.wire.FootageLimit;
import io.leasefs.protocol.wire.FootagePage;
import io.leasefs.protocol.wire.ListFootage;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.PlaylistState;
import io.leasefs.protocol.wire.ReadDelegation;
import io.leasefs.protocol.wire.RedeemReadLink;
import io.leasefs.protocol.wire.RedeemedAccess;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The operations behind {@link io.leasefs.client.playback.Footage}, which addresses files by id. */
public final class FootageClient {
    /** Covers 90 days of files of one minute. */
    private static final int MAX_FILE_COUNT = 150_000;

    /** The leader examines about two million inodes in this many pages. */
    private static final int MAX_PAGE_COUNT = 256;

    /** The heap of a listed file, with its runs, reader and header. */
    private static final int FILE_HEAP_BYTES = 2048;

    /** {@code feedCount} is 0, 1 or more, for the feeds that the leader knows to record at or below the listed path. */
    public record Listing(List<FootageFile> files, int feedCount) {}

    private final AsyncClient client;
    private final MemoryBudget budget;

    public FootageClient(LeaseFsClient client) {
        this(client.getAsyncClient());
    }

    public FootageClient(AsyncClient client) {
        this(client, MemoryBudget.UNLIMITED);
    }

    private FootageClient(AsyncClient client, MemoryBudget budget) {
        this.client = client;
        this.budget = budget;
    }

    public FootageClient withMemoryBudget(MemoryBudget newBudget) {
        return new FootageClient(client, newBudget);
    }

    public MemoryBudget getMemoryBudget() {
        return budget;
    }

    public static <T> T waitForResult(CompletableFuture<T> future) throws IOException {
        return BlockingCalls.waitForResult(future);
    }

    public InstantSource getClock() {
        return () ->
                Instant.ofEpochMilli(client.getMetadataLoop().getEventLoop().getWallClockMillis());
    }

    /** Blocks for {@code delay}, unless the thread is interrupted or the client is closed. */
    public void waitForDelay(Duration delay) throws IOException {
        ClientLoop loop = client.getMetadataLoop();
        waitForResult(loop.<Boolean>submit(result -> {
            ClientLoop.Operation operation = result::completeExceptionally;
            loop.addOperation(operation);
            loop.getEventLoop().schedule(delay.toNanos(), () -> {
                loop.removeOperation(operation);
                result.complete(true);
            });
        }));
    }

    /** Returns the files at or below {@code path} that can have footage between the two times. */
    public Listing listFiles(FilePath path, long fromMillis, long toMillis) throws IOException {
        var files = new ArrayList<FootageFile>();
        var feedHashes = new HashSet<Long>();
        ListFootage.Builder request = ListFootage.newBuilder()
                .setPath(path.toString())
                .setFromMillis(fromMillis)
                .setToMillis(toMillis);
        int pageCount = 0;
        do {
            if (files.size() > MAX_FILE_COUNT || ++pageCount > MAX_PAGE_COUNT) {
                throw LeaseFsException.create(
                        ErrorCode.INVALID_ARGUMENT,
                        "%s has too many files; name one feed's directory, a subdirectory or a shorter range",
                        path);
            }
            FootagePage page = waitForResult(client.getMetadata()
                            .callLeader(MetadataRequest.newBuilder().setListFootage(request)))
                    .getFootagePage();
            budget.reserveBytes((long) FILE_HEAP_BYTES * page.getFilesCount() + 8L * page.getSerializedSize());
            files.addAll(page.getFilesList());
            feedHashes.addAll(page.getFeedHashesList());
            request.clearStartAfterNames().addAllStartAfterNames(page.getNextStartAfterNamesList());
        } while (request.getStartAfterNamesCount() > 0);
        return new Listing(files, feedHashes.size());
    }

    /** Offers the leader a live playlist of {@code path}. Is empty unless the leader has another state that is at least as new. */
    public Optional<PlaylistState> exchangePlaylist(FilePath path, PlaylistState proposal) throws IOException {
        FootagePage page = waitForResult(client.getMetadata()
                        .callLeader(MetadataRequest.newBuilder()
                                .setListFootage(ListFootage.newBuilder()
                                        .setPath(path.toString())
                                        .setFromMillis(Long.MAX_VALUE)
                                        .setPlaylist(proposal))))
                .getFootagePage();
        return page.hasPlaylist() ? Optional.of(page.getPlaylist()) : Optional.empty();
    }

    /** Like {@link LeaseFsClient#createReadLink}, for the footage within {@code limit}. */
    public String createReadLink(FilePath path, Duration validity, FootageLimit limit) throws IOException {
        CreateReadLink.Builder request = CreateReadLink.newBuilder()
                .setPath(path.toString())
                .setValidityMillis(validity.toMillis())
                .setFootageLimit(limit);
        String link = waitForResult(client.getMetadata()
                        .callLeader(MetadataRequest.newBuilder().setCreateReadLink(request)))
                .getReadLink();
        if (!ReadDelegation.parseFrom(Base64.getUrlDecoder().decode(link)).hasFootageLimit()) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT, "the leader's release cannot limit a link to a time range");
        }
        return link;
    }

    /** Like {@link LeaseFsClient#redeemReadLink}. The caller must enforce the result's limit. */
    public RedeemedAccess redeemReadLink(String link, FilePath path, ByteString gatewaySecret) throws IOException {
        return waitForResult(redeemReadLinkAsync(link, path, gatewaySecret));
    }

    public CompletableFuture<RedeemedAccess> redeemReadLinkAsync(String link, FilePath path, ByteString gatewaySecret) {
        RedeemReadLink.Builder request = RedeemReadLink.newBuilder()
                .setLink(link)
                .setGatewaySecret(gatewaySecret)
                .setPath(path.toString());
        return client.getMetadata()
                .callLeader(MetadataRequest.newBuilder().setRedeemReadLink(request))
                .thenApply(MetadataResponse::getRedeemedAccess);
    }

    /** Returns a reader that knows the file's visible length. It waits for the proof of an open file's length, or fails. A file in salvage has its proven length. */
    public CompletableFuture<AsyncReader> openReader(long fileId) {
        return client.pickReaderGroup().openFootageReader(fileId);
    }

    /** Returns a stream of at least the first {@code provenLength} bytes, which must be visible. It needs no proof of the file's end. */
    public LeaseFsInputStream openStream(long fileId, long provenLength) throws IOException {
        AsyncReader reader = waitForResult(client.pickReaderGroup().openReader(fileId, true));
        reader.raiseLength(provenLength);
        return new LeaseFsInputStream(reader, true);
    }
}
