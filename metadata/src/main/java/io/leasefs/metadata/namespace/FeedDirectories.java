package io.leasefs.metadata.namespace;

import io.leasefs.metadata.namespace.TokenTable.TokenEntry;
import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.FeedDirectory;
import io.leasefs.protocol.wire.FeedDirectoryPage;
import io.leasefs.protocol.wire.ListFeedDirectories;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists the directories into which feeds record. */
public final class FeedDirectories {
    static final int MAX_FEEDS_PER_PAGE = 200;

    private FeedDirectories() {}

    /** Omits each feed whose name or directory {@code token} does not cover. */
    public static FeedDirectoryPage listDirectories(MetadataState state, TokenEntry token, ListFeedDirectories request)
            throws LeaseFsException {
        List<String> prefixes =
                token.prefixes().stream().map(FilePath::toString).toList();
        FeedDirectoryPage.Builder page = FeedDirectoryPage.newBuilder();
        var hasOpenFileByPath = new LinkedHashMap<String, Boolean>();
        int feedCount = 0;
        for (FeedRecord feed : state.getFeeds().getFeeds()) {
            String name = feed.getName();
            // The string comparisons keep a pass over all feeds short.
            if (name.compareTo(request.getStartAfterName()) <= 0
                    || !name.contains(request.getSearchText())
                    || prefixes.stream().noneMatch(name::startsWith)
                    || FilePath.isTooLong(name)
                    || !token.coversPath(FilePath.parse(name))) {
                continue;
            }
            FilePath directory = findDirectory(state.getNamespace(), feed);
            if (directory != null && token.coversPath(directory)) {
                hasOpenFileByPath.merge(directory.toString(), feed.getOpenFileIdsCount() > 0, Boolean::logicalOr);
            }
            if (++feedCount == MAX_FEEDS_PER_PAGE) {
                page.setNextStartAfterName(name);
                break;
            }
        }
        hasOpenFileByPath.forEach((path, hasOpenFile) ->
                page.addDirectories(FeedDirectory.newBuilder().setPath(path).setHasOpenFile(hasOpenFile)));
        return page.build();
    }

    /**
     * A feed's name is its directory, a path or pattern in it, or an unrelated label. A pattern gives its fixed
     * directories, and a path or label gives the parent of the feed's latest file.
     */
    private static @Nullable FilePath findDirectory(Namespace namespace, FeedRecord feed) throws LeaseFsException {
        FilePath name = FilePath.parse(feed.getName());
        if (namespace.findPath(name) instanceof DirectoryInode) {
            return name;
        }
        FileInode file = namespace.findLiveFile(
                feed.getOpenFileIdsCount() > 0 ? feed.getOpenFileIdsList().getLast() : feed.getLastFileId());
        String filePath = file == null ? "" : namespace.describeInode(file);
        if (!filePath.startsWith("/") || FilePath.isTooLong(filePath)) {
            return null;
        }
        FilePath path = FilePath.parse(filePath);
        FilePath parent = path.getPrefix(path.names().size() - 1);
        int mismatchIndex =
                Arrays.mismatch(name.names().toArray(), parent.names().toArray());
        FilePath directory = mismatchIndex < 0 ? parent : parent.getPrefix(mismatchIndex);
        return feed.getName().contains("%") && !directory.isRoot() ? directory : parent;
    }
}
