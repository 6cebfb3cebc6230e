package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.FeedRecord;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Links the files of writers that state no feed name. Each has a feed named by its path, and a group name that masks the
 * date or number in that path. A file that starts as another one of its group ends normally replaces that one's feed.
 *
 * <p>That is a guess, because {@code camera-1.ts} and {@code camera-2.ts} look like {@code part-1.ts} and
 * {@code part-2.ts}. Invariant: it never removes an alert. It replaces no feed that ended abnormally, that has a
 * recorder's alert, or that has been silent for longer than {@link FeedTable#MAX_SILENCE_MILLIS}.
 */
final class FeedGroups {
    /** Bounds the cost of an edit when thousands of numbered cameras start at once. */
    private static final int MAX_CANDIDATE_COUNT = 16;

    private final FeedTable feeds;

    FeedGroups(FeedTable feeds) {
        this.feeds = feeds;
    }

    static boolean isGroupName(String name) {
        return name.contains("*");
    }

    /** Lets {@code feed}, which a file has just joined, replace a feed that has just ended. */
    void linkPredecessor(FeedRecord feed, long timeMillis) {
        findRecentFeed(feed, timeMillis, FeedGroups::isReplaceable).ifPresent(ended -> replaceFeed(ended, feed));
    }

    /** Lets a feed that has just started replace {@code feed}, whose file has just ended. */
    void linkSuccessor(FeedRecord feed, long timeMillis) {
        if (isReplaceable(feed) && timeMillis - feed.getChangeTimeMillis() <= FeedTable.MAX_SILENCE_MILLIS) {
            findRecentFeed(
                            feed,
                            timeMillis,
                            next -> !next.getIsSeries()
                                    && next.getOpenFileIdsCount() == 1
                                    && next.getOpenFileIds(0) > feed.getLastFileId())
                    .ifPresent(next -> replaceFeed(feed, next));
        }
    }

    /** Gives each open file of a feed that log version 7 shared among writers a feed of its own. */
    void splitSharedFeeds(Namespace namespace) {
        for (FeedRecord shared : List.copyOf(feeds.getFeeds())) {
            if (!isGroupName(shared.getName()) || shared.getDeletesEmptyFiles()) {
                continue;
            }
            if (shared.getOpenFileIdsCount() == 0) {
                feeds.putFeed(feeds.getFeed(shared.getName()).toBuilder()
                        .setGroupName(shared.getName())
                        .build());
                continue;
            }
            List<Long> fileIds = feeds.getFeed(shared.getName()).getOpenFileIdsList();
            feeds.removeFeed(shared.getName());
            for (long fileId : fileIds) {
                FileInode file = namespace.findLiveFile(fileId);
                String path = file == null ? "" : namespace.describeInode(file);
                if (path.startsWith("/")) {
                    feeds.putFeed(feeds.getFeed(path).toBuilder()
                            .addOpenFileIds(fileId)
                            .setGroupName(shared.getName())
                            .setChangeTimeMillis(shared.getChangeTimeMillis())
                            .setIsSeries(shared.getIsSeries() && fileId == fileIds.getLast())
                            .setInterruptedFileId(shared.getInterruptedFileId())
                            .build());
                }
            }
        }
    }

    private Optional<FeedRecord> findRecentFeed(FeedRecord feed, long timeMillis, Predicate<FeedRecord> filter) {
        return feeds.streamGroup(feed.getGroupName())
                .limit(MAX_CANDIDATE_COUNT)
                .takeWhile(other -> timeMillis - other.getChangeTimeMillis() <= FeedTable.MAX_SILENCE_MILLIS)
                .filter(filter)
                .findFirst();
    }

    private static boolean isReplaceable(FeedRecord feed) {
        return feed.getOpenFileIdsCount() == 0
                && feed.getLastFileId() != 0
                && !feed.getHasEndedAbnormally()
                && feed.getAlertsCount() == 0
                && feed.getRecoveredFilesCount() == 0;
    }

    private void replaceFeed(FeedRecord ended, FeedRecord next) {
        feeds.removeFeed(ended.getName());
        feeds.putFeed(next.toBuilder().setIsSeries(true).build());
    }
}
