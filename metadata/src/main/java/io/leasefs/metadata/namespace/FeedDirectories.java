package io.leasefs.metadata.namespace;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.leasefs.metadata.namespace.TokenTable.TokenEntry;
import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.protocol.DrainNames;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.FeedDirectory;
import io.leasefs.protocol.wire.FeedDirectoryPage;
import io.leasefs.protocol.wire.ListFeedDirectories;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Lists the path at which each feed's footage is found: its directory, or its latest file if other cameras share that directory. */
public final class FeedDirectories {
    static final int MAX_FEEDS_PER_PAGE = 200;

    /** Bounds the feeds outside a page that are examined for each directory. */
    private static final int MAX_NEIGHBOR_COUNT = 8;

    /** Matches the last directories of a path if they are a month, a day or a time of day. */
    private static final Pattern DATE_SUFFIX =
            Pattern.compile("(?<=[^/])/20\\d\\d[-_/]?(0[1-9]|1[0-2])([-_/T:]?[0-5]\\d){0,3}$");

    private final MetadataState state;
    private final TokenEntry token;
    private final Map<String, Set<String>> cameraNamesByDirectory = new HashMap<>();

    private FeedDirectories(MetadataState state, TokenEntry token) {
        this.state = state;
        this.token = token;
    }

    /** Omits each feed whose name or directory {@code token} does not cover. */
    public static FeedDirectoryPage listDirectories(MetadataState state, TokenEntry token, ListFeedDirectories request)
            throws LeaseFsException {
        List<String> prefixes =
                token.prefixes().stream().map(FilePath::toString).toList();
        FeedDirectoryPage.Builder page = FeedDirectoryPage.newBuilder();
        var feeds = new ArrayList<FeedRecord>();
        for (FeedRecord feed : state.getFeeds().getFeeds()) {
            String name = feed.getName();
            // The string comparisons keep a pass over all feeds short.
            if (name.compareTo(request.getStartAfterName()) <= 0
                    || !name.contains(request.getSearchText())
                    || prefixes.stream().noneMatch(name::startsWith)
                    || FilePath.isTooLong(name)
                    || !token.coversPath(FilePath.parse(name))
                    || isDrainOfKnownFeed(state, name)) {
                continue;
            }
            feeds.add(feed);
            if (feeds.size() == MAX_FEEDS_PER_PAGE) {
                page.setNextStartAfterName(name);
                break;
            }
        }
        new FeedDirectories(state, token)
                .listPaths(feeds)
                .forEach((path, hasOpenFile) -> page.addDirectories(
                        FeedDirectory.newBuilder().setPath(path).setHasOpenFile(hasOpenFile)));
        return page.build();
    }

    private static boolean isDrainOfKnownFeed(MetadataState state, String name) {
        String cameraName = DrainNames.getCameraName(name);
        return !cameraName.equals(name) && state.getFeeds().findFeed(cameraName) != null;
    }

    /** Maps each path to whether one of its feeds has an open file. */
    private Map<String, Boolean> listPaths(List<FeedRecord> feeds) throws LeaseFsException {
        var directoriesByFeed = new LinkedHashMap<FeedRecord, FilePath>();
        for (FeedRecord feed : feeds) {
            FilePath directory = findDirectory(feed);
            if (directory != null && token.coversPath(directory)) {
                directoriesByFeed.put(feed, directory);
                addNeighbors(directory);
                addCamera(feed, directory);
            }
        }
        var hasOpenFileByPath = new LinkedHashMap<String, Boolean>();
        for (Map.Entry<FeedRecord, FilePath> entry : directoriesByFeed.entrySet()) {
            FeedRecord feed = entry.getKey();
            String directory = entry.getValue().toString();
            boolean isShared = isCamera(feed)
                    && !feed.getName().equals(directory)
                    && cameraNamesByDirectory.getOrDefault(directory, Set.of()).size() > 1;
            FilePath file = isShared ? findLatestFile(feed) : null;
            hasOpenFileByPath.merge(
                    file != null && token.coversPath(file) ? file.toString() : directory,
                    feed.getOpenFileIdsCount() > 0,
                    Boolean::logicalOr);
        }
        return hasOpenFileByPath;
    }

    private void addNeighbors(FilePath directory) throws LeaseFsException {
        if (cameraNamesByDirectory.putIfAbsent(directory.toString(), new HashSet<>()) != null) {
            return;
        }
        for (String name : Iterables.limit(state.getFeeds().getNamesBelow(directory), MAX_NEIGHBOR_COUNT)) {
            FeedRecord feed = state.getFeeds().getFeed(name);
            if (!FilePath.isTooLong(name) && directory.equals(findDirectory(feed))) {
                addCamera(feed, directory);
            }
        }
    }

    private void addCamera(FeedRecord feed, FilePath directory) {
        if (isCamera(feed)) {
            requireNonNull(cameraNamesByDirectory.get(directory.toString()))
                    .add(DrainNames.getCameraName(feed.getName()));
        }
    }

    /** An unnamed upload that has ended, or that has followed another one, can be a segment of the same camera. */
    private static boolean isCamera(FeedRecord feed) {
        return feed.getGroupName().isEmpty() || (feed.getOpenFileIdsCount() > 0 && !feed.getIsSeries());
    }

    /**
     * A feed's name is its directory, a path or pattern in it, or an unrelated label. A pattern gives its fixed
     * directories, and a path or label gives the parent of the feed's latest file without a date at its end.
     */
    private @Nullable FilePath findDirectory(FeedRecord feed) throws LeaseFsException {
        FilePath name = FilePath.parse(DrainNames.getCameraName(feed.getName()));
        if (state.getNamespace().findPath(name) instanceof DirectoryInode) {
            return name;
        }
        FilePath path = findLatestFile(feed);
        if (path == null) {
            return null;
        }
        FilePath parent = path.getPrefix(path.names().size() - 1);
        int mismatchIndex =
                Arrays.mismatch(name.names().toArray(), parent.names().toArray());
        FilePath directory = mismatchIndex < 0 ? parent : parent.getPrefix(mismatchIndex);
        if (feed.getName().contains("%") && !directory.isRoot()) {
            return directory;
        }
        FilePath undated = FilePath.parse(DATE_SUFFIX.matcher(parent.toString()).replaceFirst(""));
        return token.coversPath(undated) ? undated : parent;
    }

    private @Nullable FilePath findLatestFile(FeedRecord feed) throws LeaseFsException {
        Namespace namespace = state.getNamespace();
        FileInode file = namespace.findLiveFile(
                feed.getOpenFileIdsCount() > 0 ? feed.getOpenFileIdsList().getLast() : feed.getLastFileId());
        String path = file == null ? "" : namespace.describeInode(file);
        return path.startsWith("/") && !FilePath.isTooLong(path) ? FilePath.parse(path) : null;
    }
}
