package io.leasefs.metadata.namespace;

import static io.leasefs.protocol.wire.ErrorCode.ALREADY_EXISTS;
import static io.leasefs.protocol.wire.ErrorCode.INVALID_ARGUMENT;
import static io.leasefs.protocol.wire.ErrorCode.LEASE_LOST;
import static io.leasefs.protocol.wire.ErrorCode.NOT_DIRECTORY;
import static io.leasefs.protocol.wire.ErrorCode.NOT_FOUND;
import static io.leasefs.protocol.wire.ErrorCode.NO_SPACE;

import com.google.common.collect.Iterables;
import io.leasefs.metadata.wire.AssignFeed;
import io.leasefs.protocol.FeedDefinitions;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ChangeFeeds;
import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.FeedEdit;
import io.leasefs.protocol.wire.IngestFeed;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The logged definitions of the feeds that ingest servers record, and their assignments. See {@code ingest.proto}. */
public final class IngestTable {
    /** Receives each change while its edit is applied. */
    public interface Listener {
        Listener NONE = (_, _, _) -> {};

        void onFeedChanged(String directory, @Nullable IngestFeed before, @Nullable IngestFeed after);
    }

    /** About 190,000 feeds with a directory and a source of 100 bytes together. */
    private static final int MAX_BYTES = 64 << 20;

    private static final int MAX_LOST_FEED_COUNT = 10_000;
    private static final int OVERHEAD_BYTES_PER_FEED = 240;
    private static final long ASSIGNMENT_BYTES = 400;

    private final NavigableMap<String, IngestFeed> feedsByDirectory = new TreeMap<>();
    private final NavigableSet<String> lostDirectories = new TreeSet<>();
    private final Namespace namespace;
    private final PathEditor pathEditor;
    private Listener listener = Listener.NONE;
    private long chargedBytes;

    IngestTable(Namespace namespace, List<IngestFeed> feeds) {
        this.namespace = namespace;
        pathEditor = new PathEditor(namespace);
        feeds.forEach(feed -> replaceFeed(feed.getDefinition().getDirectory(), feed));
    }

    public void setListener(Listener listener) {
        this.listener = listener;
    }

    public @Nullable IngestFeed findFeed(String directory) {
        return feedsByDirectory.get(directory);
    }

    boolean isActive(String directory) {
        IngestFeed feed = findFeed(directory);
        return feed != null && !feed.getDefinition().getIsPaused();
    }

    /** Returns all feeds in the order of their directories. */
    public Collection<IngestFeed> getFeeds() {
        return Collections.unmodifiableCollection(feedsByDirectory.values());
    }

    /** Returns the feeds at and below {@code path} whose directories follow {@code startAfterDirectory}, in order. */
    public Collection<IngestFeed> listFeeds(FilePath path, String startAfterDirectory) {
        IngestFeed feed = feedsByDirectory.get(path.toString());
        if (feed != null) {
            return startAfterDirectory.compareTo(path.toString()) < 0 ? List.of(feed) : List.of();
        }
        NavigableMap<String, IngestFeed> feeds = getDescendants(feedsByDirectory, path);
        String firstDirectory = feeds.isEmpty() ? null : feeds.firstKey();
        if (firstDirectory == null || startAfterDirectory.compareTo(feeds.lastKey()) >= 0) {
            return List.of();
        }
        return (startAfterDirectory.compareTo(firstDirectory) < 0 ? feeds : feeds.tailMap(startAfterDirectory, false))
                .values();
    }

    /** Returns the feeds that a loss of metadata has removed, until an operator adds or removes them. */
    public Set<String> getLostDirectories() {
        return Collections.unmodifiableSet(lostDirectories);
    }

    /** Returns whether {@code directory} would be a further lost feed. */
    public boolean canAddLostFeed(String directory) {
        return findFeed(directory) == null
                && !lostDirectories.contains(directory)
                && lostDirectories.size() < MAX_LOST_FEED_COUNT;
    }

    void addLostFeeds(List<String> directories) {
        for (String directory : directories) {
            if (canAddLostFeed(directory)) {
                lostDirectories.add(directory);
            }
        }
    }

    /** Estimates the heap of a feed with {@code definition} and an assignment. */
    public static long estimateHeapBytes(FeedDefinition definition) {
        return 2L * (definition.getSerializedSize() + OVERHEAD_BYTES_PER_FEED) + ASSIGNMENT_BYTES;
    }

    long getEstimatedHeapBytes() {
        return 2 * chargedBytes + ASSIGNMENT_BYTES * feedsByDirectory.size();
    }

    /** Refuses the claim of a server that the log has replaced as the writer, so that it cannot fence its successor. */
    void checkClaim(FeedEdit edit) throws LeaseFsException {
        String directory = edit.getName();
        String serverName = edit.getClaim().getIngestServerName();
        if (serverName.isEmpty()) {
            return;
        }
        IngestFeed feed = feedsByDirectory.get(directory);
        if (feed == null
                || !serverName.equals(Iterables.getFirst(feed.getAssignment().getReceiversList(), null))) {
            throw LeaseFsException.create(LEASE_LOST, "%s is not the writer of feed %s", serverName, directory);
        }
    }

    void assignFeed(AssignFeed edit) {
        IngestFeed feed = feedsByDirectory.get(edit.getDirectory());
        if (feed != null) {
            replaceFeed(
                    edit.getDirectory(),
                    feed.toBuilder().setAssignment(edit.getAssignment()).build());
        }
    }

    void changeFeeds(ChangeFeeds edit, long timeMillis) throws LeaseFsException {
        Operation operation = edit.getOperation();
        if (operation == Operation.UNSPECIFIED || operation == Operation.UNRECOGNIZED) {
            throw LeaseFsException.create(INVALID_ARGUMENT, "the change of feeds has no known operation");
        }
        var changedFeeds = new TreeMap<String, IngestFeed>();
        var listedDirectories = new HashSet<String>();
        long addedBytes = 0;
        for (FeedDefinition request : edit.getFeedsList()) {
            FeedDefinition change = FeedDefinitions.validateDefinition(request);
            listedDirectories.add(change.getDirectory());
            if (operation == Operation.REMOVE && lostDirectories.contains(change.getDirectory())) {
                continue;
            }
            IngestFeed feed = applyChange(operation, change, changedFeeds);
            if (changedFeeds.put(change.getDirectory(), feed) != null) {
                throw LeaseFsException.create(INVALID_ARGUMENT, "feed %s is listed twice", change.getDirectory());
            }
            addedBytes += getChargedBytes(feed) - getChargedBytes(findFeed(change.getDirectory()));
        }
        if (operation != Operation.REMOVE && addedBytes > 0 && chargedBytes + addedBytes > MAX_BYTES) {
            throw LeaseFsException.create(
                    NO_SPACE, "the definitions of feeds have reached their limit of %d bytes", MAX_BYTES);
        }
        for (String directory : changedFeeds.keySet()) {
            if (findFeed(directory) == null) {
                pathEditor.makeDirectory(FilePath.parse(directory), true, timeMillis);
            }
        }
        listedDirectories.forEach(lostDirectories::remove);
        changedFeeds.forEach((directory, feed) -> replaceFeed(directory, operation == Operation.REMOVE ? null : feed));
    }

    private IngestFeed applyChange(
            Operation operation, FeedDefinition change, NavigableMap<String, IngestFeed> changedFeeds)
            throws LeaseFsException {
        String directory = change.getDirectory();
        IngestFeed feed = feedsByDirectory.get(directory);
        if (feed != null && operation == Operation.ADD) {
            throw LeaseFsException.create(ALREADY_EXISTS, "feed %s exists", directory);
        }
        if (feed == null && (operation == Operation.UPDATE || operation == Operation.REMOVE)) {
            throw LeaseFsException.create(NOT_FOUND, "there is no feed %s", directory);
        }
        if (feed == null) {
            if (!change.hasSource()) {
                throw LeaseFsException.create(INVALID_ARGUMENT, "feed %s needs a source", directory);
            }
            checkNewDirectory(FilePath.parse(directory), changedFeeds);
            feed = IngestFeed.newBuilder()
                    .setDefinition(FeedDefinitions.DEFAULTS)
                    .build();
        }
        IngestFeed.Builder changedFeed = feed.toBuilder();
        if (change.hasSource()
                && !change.getSource().equals(feed.getDefinition().getSource())) {
            changedFeed.getAssignmentBuilder().clearContainer().clearIsVideoExpected();
        }
        return changedFeed.mergeDefinition(change).build();
    }

    /** The timeline of a directory covers its subdirectories, so nested feeds would mix their footage. */
    private void checkNewDirectory(FilePath directory, NavigableMap<String, IngestFeed> changedFeeds)
            throws LeaseFsException {
        for (NavigableMap<String, IngestFeed> feeds : List.of(feedsByDirectory, changedFeeds)) {
            String otherDirectory =
                    Iterables.getFirst(getDescendants(feeds, directory).keySet(), null);
            for (int count = 1; count < directory.names().size(); count++) {
                String ancestor = directory.getPrefix(count).toString();
                otherDirectory = feeds.containsKey(ancestor) ? ancestor : otherDirectory;
            }
            if (otherDirectory != null) {
                throw LeaseFsException.create(
                        INVALID_ARGUMENT,
                        "the directories of the feeds %s and %s would be nested",
                        directory,
                        otherDirectory);
            }
        }
        Inode inode = namespace.getInode(Inode.ROOT_ID);
        for (int count = 1; count <= directory.names().size() && inode instanceof DirectoryInode parent; count++) {
            inode = namespace.findChild(parent, directory.names().get(count - 1));
            if (inode instanceof FileInode) {
                throw LeaseFsException.create(NOT_DIRECTORY, "%s is a file", directory.getPrefix(count));
            }
        }
    }

    private void replaceFeed(String directory, @Nullable IngestFeed feed) {
        IngestFeed before = feed == null ? feedsByDirectory.remove(directory) : feedsByDirectory.put(directory, feed);
        chargedBytes += getChargedBytes(feed) - getChargedBytes(before);
        listener.onFeedChanged(directory, before, feed);
    }

    static <T> NavigableMap<String, T> getDescendants(NavigableMap<String, T> feeds, FilePath path) {
        // '0' is the character after '/'.
        return path.isRoot() ? feeds : feeds.subMap(path + "/", false, path + "0", false);
    }

    private static long getChargedBytes(@Nullable IngestFeed feed) {
        return feed == null ? 0 : feed.getDefinition().getSerializedSize() + OVERHEAD_BYTES_PER_FEED;
    }
}
