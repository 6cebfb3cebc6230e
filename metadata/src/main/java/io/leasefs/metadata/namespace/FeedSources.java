package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.metadata.wire.FeedRecordOrBuilder;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells the files of one source from those of its neighbors. {@code /lot/camera-1.ts} and {@code /lot/camera-2.ts} join
 * the same feed, as {@code part-1.ts} and {@code part-2.ts} do, but they are open at the same time. The file of such a
 * neighbor gets a feed of its own when it ends abnormally, so that the other sources do not hide it.
 */
final class FeedSources {
    /** Matches the varying part of a path if that ends with a number which is not a time. */
    private static final Pattern NUMBER = Pattern.compile("\\d{1,7}|.*[-_/]\\d");

    /** The files of a series overlap by less than this. */
    private static final long MAX_OVERLAP_MILLIS = 10_000;

    /** More open files than a series has, and fewer than a feed can hold. */
    private static final int MAX_SHARING_FILE_COUNT = 32;

    private final FeedTable feeds;
    private final Namespace namespace;

    FeedSources(FeedTable feeds, Namespace namespace) {
        this.feeds = feeds;
        this.namespace = namespace;
    }

    /** Returns the name of the feed that {@code file} joins if it asks for {@code feed}. */
    String selectFeedName(FeedRecord feed, FileInode file) {
        String path = feed.getOpenFileIdsCount() < MAX_SHARING_FILE_COUNT ? null : findOwnName(feed, file);
        return path == null ? feed.getName() : path;
    }

    /** Returns whether the only open file of {@code feed} has followed the one with {@code endedFileId}. */
    static boolean isRollOver(FeedRecordOrBuilder feed, long endedFileId, long timeMillis) {
        return !feed.getHasSeveralSources()
                && feed.getOpenFileIdsCount() == 1
                && feed.getOpenFileIds(0) > endedFileId
                && timeMillis - feed.getChangeTimeMillis() <= MAX_OVERLAP_MILLIS;
    }

    /**
     * Returns the feed that shows the abnormal end of {@code file}, or null if {@code feed} itself does or has continued.
     * The result takes the file from {@code feed}, so the caller must store it after that one.
     */
    @Nullable
    FeedRecord separateEndedFile(FeedRecord.Builder feed, FileInode file, long timeMillis) {
        String path = findOwnName(feed, file);
        if (path == null || !hasNeighbor(feed, file, path)) {
            return null;
        }
        feed.setHasSeveralSources(true)
                .clearIsSeries()
                .clearHasEndedAbnormally()
                .clearLastFileId();
        FeedRecord ownFeed = feeds.findFeed(path);
        return (ownFeed == null ? FeedRecord.newBuilder().setName(path) : ownFeed.toBuilder())
                .setLastFileId(file.id())
                .setHasEndedAbnormally(true)
                .setChangeTimeMillis(timeMillis)
                .build();
    }

    private boolean hasNeighbor(FeedRecordOrBuilder feed, FileInode file, String path) {
        int wildcardIndex = feed.getName().indexOf('*');
        int endIndex = path.length() - (feed.getName().length() - wildcardIndex - 1);
        boolean isNumbered = wildcardIndex < endIndex
                && NUMBER.matcher(path.substring(wildcardIndex, endIndex)).matches();
        return feed.getHasSeveralSources()
                || feed.getOpenFileIdsList().stream()
                        .anyMatch(fileId ->
                                (isNumbered && !feed.getIsSeries()) || (fileId < file.id() && hasWriter(fileId)));
    }

    /** Before log version 7, the open files of a feed can include a deleted one. */
    boolean hasWriter(long openFileId) {
        FileInode file = namespace.findFile(openFileId);
        return file != null && !file.isRecovering();
    }

    /** Returns the path of {@code file} if that can name another feed. */
    private @Nullable String findOwnName(FeedRecordOrBuilder feed, FileInode file) {
        if (!feed.getName().contains("*") || namespace.findLiveFile(file.id()) == null) {
            return null;
        }
        String path = namespace.describeInode(file);
        FeedRecord ownFeed = feeds.findFeed(path);
        boolean isFree = ownFeed == null || ownFeed.getOpenFileIdsCount() == 0;
        return isFree && path.startsWith("/") && !path.equals(feed.getName()) ? path : null;
    }
}
