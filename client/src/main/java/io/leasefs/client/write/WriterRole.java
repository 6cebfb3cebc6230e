package io.leasefs.client.write;

import io.leasefs.protocol.wire.CreateFile;
import java.util.regex.Pattern;

/**
 * What the opening of a stream says about whether it is a recording. {@link PaceMeter} decides the rest, and quotas, the headroom,
 * overload refusals, the disks and the client's buffer all follow its result.
 *
 * @param historyName the name under which the stream continues a feed of the {@link FeedHistory}
 */
public record WriterRole(Kind kind, String historyName) {
    /** Its caller may flush at a live pace. All such files of a client share one name in the history. */
    public static final WriterRole VISIBLE_FILE = new WriterRole(Kind.VISIBLE_FILE, "");

    public static final WriterRole UNPUBLISHED_FILE = new WriterRole(Kind.UNPUBLISHED_FILE, "");

    /** Shared by the named feeds whose creation does not state the name. No feed has it, because it is no path. */
    private static final String UNSTATED_NAME = "*";

    private static final Pattern DIGITS = Pattern.compile("[0-9]+");

    public enum Kind {
        /** A recording at any rate. */
        NAMED_FEED,
        /** Judged by its pace, and not refused before that is known: its source, such as a chunked upload or a pipe, cannot retry. */
        LIVE_INPUT,
        /** Judged by its pace. */
        VISIBLE_FILE,
        /** Appears only on close and names no feed, so it is never a recording, however slow its source. */
        UNPUBLISHED_FILE
    }

    public static WriterRole forNamedFeed(String feedName) {
        return new WriterRole(Kind.NAMED_FEED, feedName);
    }

    /** Only a file whose path differs in its numbers continues the feed, because one gateway writes for many users. */
    public static WriterRole forLiveInput(String path) {
        return new WriterRole(Kind.LIVE_INPUT, DIGITS.matcher(path).replaceAll("0"));
    }

    public static WriterRole forCreation(CreateFile request) {
        if (request.hasFeedOwner()) {
            return forNamedFeed(request.getFeedOwner().getName());
        }
        if (request.getIsInNamedFeed()) {
            return forNamedFeed(UNSTATED_NAME);
        }
        if (request.getPublishOnClose() && !request.getReplaceManifest()) {
            return UNPUBLISHED_FILE;
        }
        boolean isUpload = request.getReplaceManifest() || request.getJobId() != 0 || request.getResumable();
        return isUpload ? forLiveInput(request.getPath()) : VISIBLE_FILE;
    }
}
