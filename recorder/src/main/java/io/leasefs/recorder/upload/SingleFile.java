package io.leasefs.recorder.upload;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.FeedClient;
import io.leasefs.client.FeedMembership;
import io.leasefs.client.runtime.Failures;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.recorder.split.PlannedFile;
import io.leasefs.recorder.wire.OpenFileRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The one file of a recorder without a spool directory. It claims no feed, and every failure is final. */
public final class SingleFile implements Destination {
    public enum OpenMode {
        CREATE,
        APPEND,
        /** Fences the file's writer and appends, or creates the file. */
        TAKE_OVER,
        /** Like {@link #TAKE_OVER}, but the file must exist. */
        TAKE_OVER_EXISTING,
        /** Writes only unparsed files. */
        NONE
    }

    private static final CreateOptions CREATE_OPTIONS = CreateOptions.DEFAULT.withCreateParents(true);

    private final AsyncClient client;
    private final String path;
    private final OpenMode mode;
    private final String feedName;
    private final boolean isFeedNamed;
    private final boolean isLive;
    private final LongConsumer lengthListener;
    private final FileOpener unparsedOpener;
    private final List<CompletableFuture<?>> closes = new ArrayList<>();
    private final CompletableFuture<AsyncWriter> writer = new CompletableFuture<>();
    private final CompletableFuture<FeedMembership> membership;
    private boolean isWriterUsed;

    /**
     * Opens no file yet.
     *
     * @param isFeedNamed whether the file is a recording at any rate, and not only at a live pace
     * @param isLive whether the file joins its feed, so that the cluster monitors it
     * @param lengthListener gets the length of the file if that is closed without input
     */
    public SingleFile(
            AsyncClient client,
            String path,
            OpenMode mode,
            String feedName,
            boolean isFeedNamed,
            boolean isLive,
            LongConsumer lengthListener) {
        this.client = client;
        this.path = path;
        this.mode = mode;
        this.feedName = feedName;
        this.isFeedNamed = isFeedNamed;
        this.isLive = isLive;
        this.lengthListener = lengthListener;
        membership = writer.thenApply(opened -> FeedMembership.createNamed(client, feedName, opened.getFileId()));
        unparsedOpener = new FileOpener(
                new FeedClient(client), new FileNames(path, 0), FileNames.UNPARSED_SUFFIX, this::createUnparsedFile);
    }

    /** Returns the writer, once {@link #acquireAccess} has opened the file. */
    public CompletableFuture<AsyncWriter> getWriter() {
        return writer.copy();
    }

    @Override
    public String getFeedName() {
        return feedName;
    }

    @Override
    public CompletableFuture<?> acquireAccess() {
        if (mode == OpenMode.NONE) {
            return CompletableFuture.completedFuture(true);
        }
        return openWriter().thenAccept(opened -> {
            // The first flush then needs no leader. If the reservation fails, that flush fails too and reports the
            // error.
            opened.reserveChunks();
            writer.complete(opened);
            callFeed(FeedMembership::joinFeed);
        });
    }

    @Override
    public boolean canRecover(LeaseFsException error, boolean isAcquired) {
        return false;
    }

    @Override
    public CompletableFuture<OptionalLong> fetchRecoveredLength(OpenFileRecord file) {
        return CompletableFuture.completedFuture(OptionalLong.empty());
    }

    @Override
    public void prepareFile(@Nullable PlannedFile liveFile) {}

    @Override
    public CompletableFuture<OpenFile> openFile(PlannedFile file) {
        if (!file.isUnparsed() && mode != OpenMode.NONE) {
            isWriterUsed = true;
            return getRecording();
        }
        CompletableFuture<OpenFile> unparsedFile =
                unparsedOpener.createFile(0, 0).thenApply(FileOpener.IndexedFile::file);
        // A token can cover only the recording, and no spool would keep these bytes.
        return mode == OpenMode.NONE
                ? unparsedFile
                : retryAfterError(unparsedFile, ErrorCode.PERMISSION_DENIED, this::getRecording);
    }

    /** The recording stays open until {@link #closeFiles}, because only its writer can raise an alert. */
    @Override
    public void startClose(OpenFile file) {
        if (!file.path().equals(path)) {
            closes.add(file.writer().close());
        }
    }

    @Override
    public CompletableFuture<?> closeFiles() {
        if (writer.isDone()) {
            closes.add(writer.resultNow().close().thenAccept(isWriterUsed ? _ -> {} : lengthListener::accept));
        }
        return CompletableFuture.allOf(closes.toArray(CompletableFuture[]::new));
    }

    @Override
    public void abortFiles() {
        writer.thenAccept(AsyncWriter::abort);
    }

    @Override
    public CompletableFuture<?> setAlert(FeedAlert.Kind kind, String message) {
        return callFeed(feed -> message.isEmpty() ? feed.clearAlert(kind) : feed.raiseAlert(kind, message));
    }

    @Override
    public CompletableFuture<?> markSourceEnded(boolean isTruncated) {
        return callFeed(isTruncated ? FeedMembership::markInterrupted : FeedMembership::markSourceEnded);
    }

    private CompletableFuture<OpenFile> getRecording() {
        return writer.thenApply(opened -> new OpenFile(path, opened));
    }

    private CompletableFuture<?> callFeed(Function<FeedMembership, CompletableFuture<?>> call) {
        return isLive && membership.isDone()
                ? call.apply(membership.resultNow())
                : CompletableFuture.completedFuture(true);
    }

    private CompletableFuture<AsyncWriter> openWriter() {
        return switch (mode) {
            case CREATE, NONE -> createFile(path);
            case APPEND -> openForAppend();
            case TAKE_OVER_EXISTING -> takeOverFile();
            case TAKE_OVER -> retryAfterError(takeOverFile(), ErrorCode.NOT_FOUND, () -> createFile(path));
        };
    }

    private CompletableFuture<AsyncWriter> createFile(String filePath) {
        if (isFeedNamed) {
            return new FeedClient(client).createNamedFeedFile(filePath);
        }
        return isLive
                ? new FeedClient(client).createLiveInputFile(filePath)
                : client.createFile(filePath, CREATE_OPTIONS);
    }

    /** It continues a live recording, which a quota must not end. */
    private CompletableFuture<AsyncWriter> createUnparsedFile(String filePath) {
        return isLive ? new FeedClient(client).createNamedFeedFile(filePath) : createFile(filePath);
    }

    private CompletableFuture<AsyncWriter> openForAppend() {
        return isFeedNamed ? new FeedClient(client).appendToNamedFeed(feedName, path) : client.appendFile(path);
    }

    /** It tries to append first, so that a refusal for another reason, such as a legal hold, fences nobody. */
    private CompletableFuture<AsyncWriter> takeOverFile() {
        return retryAfterError(
                openForAppend(),
                ErrorCode.LEASE_HELD,
                () -> client.recoverLease(path).thenCompose(_ -> openForAppend()));
    }

    private static <T> CompletableFuture<T> retryAfterError(
            CompletableFuture<T> attempt, ErrorCode code, Supplier<CompletableFuture<T>> retry) {
        return attempt.exceptionallyCompose(error ->
                Failures.unwrapError(error).getCode() == code ? retry.get() : CompletableFuture.failedFuture(error));
    }
}
