package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.metadata.wire.FeedRecordOrBuilder;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rules of log versions 4 and 7 for joined files, which remain only to replay those logs. There, writers whose paths
 * differ by a number share one feed, and the file of one gets a feed of its own when it ends abnormally beside another.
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

    /** Returns whether a file that joins {@code feed} makes it a series. In version 7 an overlap does not yet. */
    static boolean isSuccessor(FeedRecord feed, long fileId, long timeMillis, boolean isVersion7) {
        boolean followsNormalEnd =
                feed.getLastFileId() != 0 && feed.getLastFileId() != fileId && !feed.getHasEndedAbnormally();
        return isVersion7
                ? followsNormalEnd
                        && feed.getOpenFileIdsCount() == 0
                        && timeMillis - feed.getChangeTimeMillis() <= FeedTable.MAX_SERIES_GAP_MILLIS
                : followsNormalEnd || feed.getOpenFileIdsCount() > 0;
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
