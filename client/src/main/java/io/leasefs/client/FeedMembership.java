package io.leasefs.client;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.protocol.FeedAlerts;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.protocol.wire.FeedReport;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Lets the cluster monitor a live recording as part of a feed. The requests run in the background, and a failure of one
 * does not affect the recording. Each of them first joins the feed, and must start before the file's close.
 */
public final class FeedMembership {
    /**
     * Matches the part of a path that varies within a feed: a date and the time after it, Unix time, or a number before
     * the extension that is not part of a word. The possessive quantifier needs no stack frame per digit.
     */
    private static final Pattern SEQUENCE_PART = Pattern.compile(
            "(?<!\\d)20\\d\\d[-_/]?[01]\\d[-_/]?[0-3]\\d(?:[-_/:T]?\\d)*+|(?<!\\d)1\\d{9}(?!\\d)|(?<=[-_/])\\d+(?=(\\.\\w+)?$)");

    private final FeedClient feeds;
    private final String feedName;
    private final long fileId;
    private final Supplier<CompletableFuture<?>> join;

    /**
     * States no name, so the feed is named by {@code path}, and may continue a feed whose path differs by a date or number.
     * {@code client} is writing the file with {@code fileId} at {@code path}.
     */
    public FeedMembership(LeaseFsClient client, String path, long fileId) {
        this(client.getAsyncClient(), deriveFeedName(path), fileId);
    }

    private FeedMembership(AsyncClient client, String feedName, long fileId) {
        this.feeds = new FeedClient(client);
        this.feedName = feedName;
        this.fileId = fileId;
        this.join = Suppliers.memoize(() -> feeds.joinFeed(feedName, fileId));
    }

    /** Takes a {@code name} from {@link FeedNames#parseName}, or the path of the file that {@code client} is writing. */
    public static FeedMembership createNamed(AsyncClient client, String name, long fileId) {
        return new FeedMembership(client, name, fileId);
    }

    /** Returns {@code path} with "*" in place of the first part that changes from one file of a feed to the next. */
    public static String deriveFeedName(String path) {
        return SEQUENCE_PART.matcher(path).replaceFirst("*");
    }

    /** Adds the file to its feed. Only the first call sends a request. */
    @CanIgnoreReturnValue
    public CompletableFuture<?> joinFeed() {
        return join.get();
    }

    /** Declares that the source ended unexpectedly, so that the close of the file is not a normal end. */
    @CanIgnoreReturnValue
    public CompletableFuture<?> markInterrupted() {
        joinFeed();
        return feeds.markInterrupted(feedName, fileId);
    }

    /** Declares that the live input has ended, so that the feed raises an alert unless another file follows. */
    @CanIgnoreReturnValue
    public CompletableFuture<?> markSourceEnded() {
        return sendReport(FeedReport.newBuilder().setSourceEnded(true));
    }

    /** Raises an alert for the feed, or replaces its message. It lasts until it is cleared or dismissed. */
    @CanIgnoreReturnValue
    public CompletableFuture<?> raiseAlert(FeedAlert.Kind kind, String message) {
        return sendReport(FeedReport.newBuilder().setRaiseAlert(FeedAlerts.createAlert(kind, message)));
    }

    @CanIgnoreReturnValue
    public CompletableFuture<?> clearAlert(FeedAlert.Kind kind) {
        return sendReport(FeedReport.newBuilder().setClearAlert(kind));
    }

    private CompletableFuture<?> sendReport(FeedReport.Builder report) {
        joinFeed();
        return feeds.sendReport(feedName, report.setFileId(fileId));
    }
}
