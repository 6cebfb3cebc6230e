package io.leasefs.metadata.namespace;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.leasefs.metadata.wire.FeedRecord;
import io.leasefs.protocol.CaptureRuns;
import io.leasefs.protocol.DrainNames;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.MediaNames;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.CaptureRun;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FootageFile;
import io.leasefs.protocol.wire.FootagePage;
import io.leasefs.protocol.wire.ListFootage;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Answers {@link ListFootage} by a walk of the tree in name order. A page examines a bounded number of inodes. */
public final class FootagePages {
    private static final int MAX_EXAMINED_COUNT = 8192;
    private static final int MAX_PAGE_BYTES = 512 << 10;

    /** A file without capture times ends at its modification time, and is taken to be at most this long. */
    private static final long MAX_ESTIMATED_MILLIS = Duration.ofDays(7).toMillis();

    private final MetadataState state;
    private final ListFootage request;
    private final FootagePage.Builder page = FootagePage.newBuilder();

    /** The path of the current inode, relative to the listed one. */
    private final List<String> names = new ArrayList<>();

    private int examinedCount;
    private int pageBytes;

    private FootagePages(MetadataState state, ListFootage request) {
        this.state = state;
        this.request = request;
    }

    public static FootagePage buildPage(MetadataState state, ListFootage request) throws LeaseFsException {
        var pages = new FootagePages(state, request);
        FilePath path = FilePath.parse(request.getPath());
        Inode root = state.getNamespace().resolvePath(path);
        if (root instanceof DirectoryInode directory) {
            checkSingleFeed(state, path);
            pages.addDefinedFeed(path);
            pages.walkTree(directory);
        } else if (root instanceof FileInode file) {
            pages.addFile(file);
        }
        return pages.page.build();
    }

    /** The footage of one feed would cover the gaps of another. */
    private static void checkSingleFeed(MetadataState state, FilePath path) throws LeaseFsException {
        Iterable<String> feedNames = Iterables.concat(
                Iterables.transform(
                        state.getIngestTable().listFeeds(path, ""),
                        feed -> feed.getDefinition().getDirectory()),
                state.getFeeds().getNamesBelow(path));
        FilePath first = null;
        for (String name : Iterables.limit(feedNames, MAX_EXAMINED_COUNT)) {
            // A feed's name is its directory, a pattern, or a path that does not show which directories are dates.
            int patternIndex = name.indexOf('%');
            boolean isPattern = patternIndex >= 0 && state.getIngestTable().findFeed(name) == null;
            FilePath directory = FilePath.parse(
                    isPattern ? name.substring(0, Math.max(1, name.lastIndexOf('/', patternIndex))) : name);
            if (!(state.getNamespace().findPath(directory) instanceof DirectoryInode)) {
                continue;
            }
            if (first == null || directory.startsWith(first)) {
                first = directory;
            } else if (!first.startsWith(directory)) {
                throw LeaseFsException.create(
                        ErrorCode.INVALID_ARGUMENT,
                        "%s holds several feeds, such as %s and %s; name one feed's directory",
                        path,
                        first,
                        directory);
            }
        }
    }

    private void walkTree(DirectoryInode root) {
        Namespace namespace = state.getNamespace();
        var iterators = new ArrayDeque<LongIterator>();
        Inode parent = root;
        for (String name : Iterables.concat(request.getStartAfterNamesList(), List.of(""))) {
            if (!(parent instanceof DirectoryInode directory)) {
                break;
            }
            iterators.addLast(directory.iterateChildIdsAfter(name));
            names.add(name);
            parent = name.isEmpty() ? null : namespace.findChild(directory, name);
        }
        while (!iterators.isEmpty()) {
            if (!iterators.getLast().hasNext()) {
                iterators.removeLast();
                names.removeLast();
                continue;
            }
            Inode inode = namespace.getInode(iterators.getLast().nextLong());
            names.set(names.size() - 1, inode.name());
            if (inode instanceof FileInode file) {
                addFile(file);
            }
            if (++examinedCount == MAX_EXAMINED_COUNT || pageBytes >= MAX_PAGE_BYTES) {
                page.addAllNextStartAfterNames(names);
                return;
            }
            if (inode instanceof DirectoryInode directory) {
                iterators.addLast(directory.iterateChildIdsAfter(""));
                names.add("");
            }
        }
    }

    /** The files of a feed that has been paused for long, or of its earlier days, have no feed record. */
    private void addDefinedFeed(FilePath path) {
        for (int nameCount = 1; nameCount <= path.names().size(); nameCount++) {
            String directory = path.getPrefix(nameCount).toString();
            if (state.getIngestTable().findFeed(directory) != null) {
                addFeedName(directory);
            }
        }
    }

    private void addFeed(FileInode file) {
        FeedRecord feed = page.getFeedHashesCount() < 2 ? state.getFeeds().findFeed(file.id()) : null;
        if (feed != null) {
            addFeedName(DrainNames.getCameraName(feed.getName()));
        }
    }

    private void addFeedName(String name) {
        long hash = Hashing.murmur3_128().hashUnencodedChars(name).asLong();
        if (!page.getFeedHashesList().contains(hash)) {
            page.addFeedHashes(hash);
        }
    }

    private void addFile(FileInode file) {
        addFeed(file);
        long fromMillis = request.getFromMillis();
        long toMillis = request.getToMillis();
        if (!file.isOpen() && CaptureSummary.isOutsideRange(file.packedCaptureRun(), fromMillis, toMillis)) {
            return;
        }
        long modificationMillis = state.getGrowingFiles().getModificationTimeMillis(file);
        List<CaptureRun> runs = listRuns(file);
        long markedBytes = runs.stream()
                .filter(run -> !run.getNeedsMarks())
                .mapToLong(run -> run.getEndOffset() - run.getStartOffset())
                .sum();
        boolean mayNeedEstimate = markedBytes < file.flushPoint()
                && modificationMillis >= fromMillis
                && modificationMillis - MAX_ESTIMATED_MILLIS <= toMillis
                && MediaNames.hasMediaExtension(file.name());
        if (file.isOpen()
                || mayNeedEstimate
                || runs.stream()
                        .anyMatch(
                                run -> run.getIsClockStep() || CaptureRuns.overlapsRange(run, fromMillis, toMillis))) {
            FootageFile entry = FootageFile.newBuilder()
                    .setRelativePath(String.join("/", names))
                    .setFileId(file.id())
                    .setLength(file.flushPoint())
                    .setIsOpen(file.isOpen())
                    .setModificationTimeMillis(modificationMillis)
                    .addAllRuns(runs)
                    .build();
            page.addFiles(entry);
            pageBytes += entry.getSerializedSize();
        }
    }

    /**
     * Returns runs that cover every capture mark below the flush point. A backup has the flush points of heartbeats, which carry no
     * runs, so a restored file gets an unread run for each range that its logged runs omit.
     */
    public static List<CaptureRun> listRuns(FileInode file) {
        if (!file.isSalvaging() && !file.isEndUnproven()) {
            return file.listCaptureRuns();
        }
        var runs = new ArrayList<CaptureRun>();
        for (CaptureRun run : file.listCaptureRuns()) {
            addUnreadRun(runs, run.getStartOffset(), run.getEndMillis());
            runs.add(run);
        }
        addUnreadRun(runs, file.flushPoint(), file.isOpen() ? Long.MAX_VALUE : file.modificationTimeMillis());
        return runs;
    }

    private static void addUnreadRun(List<CaptureRun> runs, long endOffset, long timeMillis) {
        long startOffset = runs.isEmpty() ? 0 : runs.getLast().getEndOffset();
        if (startOffset < endOffset) {
            runs.add(CaptureRuns.createUnreadRun(runs, startOffset, endOffset, timeMillis));
        }
    }
}
