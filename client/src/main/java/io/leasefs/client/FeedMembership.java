package io.leasefs.client;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;

/**
 * Lets the cluster monitor a live recording, as part of the feed that its path implies. The requests run in the
 * background, and a failure of one does not affect the recording.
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
    private final AtomicBoolean hasJoined = new AtomicBoolean();

    /** {@code client} is writing the file with {@code fileId} at {@code path}. */
    public FeedMembership(LeaseFsClient client, String path, long fileId) {
        this.feeds = new FeedClient(client.getAsyncClient());
        this.feedName = deriveFeedName(path);
        this.fileId = fileId;
    }

    /** Returns {@code path} with "*" in place of the first part that changes from one file of a feed to the next. */
    public static String deriveFeedName(String path) {
        return SEQUENCE_PART.matcher(path).replaceFirst("*");
    }

    /** Adds the file to its feed. Only the first call has an effect. */
    public void joinFeed() {
        if (!hasJoined.getAndSet(true)) {
            feeds.joinFeed(feedName, fileId);
        }
    }

    /** Declares that the source ended unexpectedly, so that the close of the file is not a normal end. */
    public void markInterrupted() {
        joinFeed();
        feeds.markInterrupted(feedName, fileId);
    }
}
