package io.leasefs.metadata.namespace;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.leasefs.metadata.wire.TreeSize;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.wire.DeletionCause;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The trash entries by age and by path, with totals. It is derived from the inodes, and is not part of an image. */
public final class TrashIndex {
    private static final Comparator<PathKey> PATH_ORDER =
            Comparator.comparing(PathKey::path).thenComparingLong(PathKey::entryId);

    private record PathKey(String path, long entryId) {}

    private final Long2ObjectAVLTreeMap<TrashEntry> entriesById = new Long2ObjectAVLTreeMap<>();
    private final TreeMap<PathKey, TrashEntry> entriesByPath = new TreeMap<>(PATH_ORDER);
    private final TreeSet<Long> unmeasuredEntryIds = new TreeSet<>();
    private final TreeSet<TrashEntry> treesBySize = new TreeSet<>(
            Comparator.<TrashEntry>comparingLong(entry -> entry.size().getInodeCount())
                    .thenComparingLong(TrashEntry::id));

    /** These hold acknowledged bytes that nobody has deleted, so they have no weight and are never evicted. */
    private final LongSet suspendedUploadIds = new LongOpenHashSet();

    private final LongSet overwrittenContentIds = new LongOpenHashSet();
    private final TrashUsage deletedInodes =
            new TrashUsage(entry -> entry.cause() == DeletionCause.EXPIRED || suspendedUploadIds.contains(entry.id())
                    ? 0
                    : entry.size().getInodeCount());
    private final TrashUsage expiredFiles = new TrashUsage(entry -> entry.cause() == DeletionCause.EXPIRED ? 1 : 0);
    private final TrashUsage bytes = new TrashUsage(entry -> suspendedUploadIds.contains(entry.id())
            ? 0
            : Math.max(1, entry.size().getByteCount()));
    private long inodeCount;
    private long fileCount;
    private long byteCount;

    TrashIndex() {}

    public @Nullable TrashEntry findEntry(long entryId) {
        return entriesById.get(entryId);
    }

    /** Returns a view of all entries, the oldest first. */
    public Collection<TrashEntry> getEntries() {
        return Collections.unmodifiableCollection(entriesById.values());
    }

    /** Iterates over the entries at or below {@code path} that follow the given position, by path and then by id. */
    public Iterator<TrashEntry> iterateEntries(FilePath path, String startAfterPath, long startAfterEntryId) {
        var position = new PathKey(startAfterPath, startAfterEntryId);
        String text = path.isRoot() ? "" : path.toString();
        // Siblings such as "/a.ts" sort between "/a" and "/a/", and '0' is the character after '/'.
        return Iterators.concat(
                iterateRange(position, new PathKey(text, 0), new PathKey(text, Long.MAX_VALUE)),
                iterateRange(position, new PathKey(text + '/', 0), new PathKey(text + '0', 0)));
    }

    /** Returns the next entry after {@code entryId}, cyclically, whose size is a lower bound. */
    public @Nullable TrashEntry findUnmeasuredEntry(long entryId) {
        if (unmeasuredEntryIds.isEmpty()) {
            return null;
        }
        return findEntry(Objects.requireNonNullElse(unmeasuredEntryIds.higher(entryId), unmeasuredEntryIds.first()));
    }

    /** Returns the number of files and directories in all entries. */
    public long getInodeCount() {
        return inodeCount;
    }

    public long getFileCount() {
        return fileCount;
    }

    public long getByteCount() {
        return byteCount;
    }

    /** Returns the numbers of files and directories that clients have deleted or replaced. */
    public TrashUsage getDeletedInodes() {
        return deletedInodes;
    }

    /** Returns the numbers of files that retention has moved to the trash. */
    public TrashUsage getExpiredFiles() {
        return expiredFiles;
    }

    /** Returns the byte counts of the evictable entries. Each counts at least 1, so that a path's deletions are evicted in order. */
    public TrashUsage getBytes() {
        return bytes;
    }

    /** Returns the trees that are or may be the largest: the largest by its known size, and all that are not measured. */
    public List<TrashEntry> listLargestTreeCandidates() {
        return Stream.concat(
                        treesBySize.reversed().stream().limit(1),
                        unmeasuredEntryIds.stream()
                                .map(id -> entriesById.get(id.longValue()))
                                .filter(treesBySize::contains))
                .distinct()
                .toList();
    }

    /** Returns the path of the newest entry, if it follows {@code entryId} and its file was overwritten. */
    @Nullable
    String findOverwrittenPathAfter(long entryId) {
        TrashEntry entry = getLastEntryId() > entryId ? findEntry(getLastEntryId()) : null;
        return entry != null && entry.cause() == DeletionCause.OVERWRITTEN ? entry.name() : null;
    }

    /** The entries themselves are counted as inodes. */
    long getEstimatedHeapBytes() {
        return deletedInodes.getNodeHeapBytes() + expiredFiles.getNodeHeapBytes() + bytes.getNodeHeapBytes();
    }

    boolean isOverwritten(long contentId) {
        return overwrittenContentIds.contains(contentId);
    }

    long getLastEntryId() {
        return entriesById.isEmpty() ? 0 : entriesById.lastLongKey();
    }

    /** Returns the entry of {@code path} with this id, or the most recent one if {@code entryId} is 0. */
    @Nullable
    TrashEntry findEntryOfPath(String path, long entryId) {
        if (entryId != 0) {
            return entriesByPath.get(new PathKey(path, entryId));
        }
        Map.Entry<PathKey, TrashEntry> last = entriesByPath.floorEntry(new PathKey(path, Long.MAX_VALUE));
        return last != null && last.getKey().path().equals(path) ? last.getValue() : null;
    }

    /** Like {@link #findEntryOfPath}, but without an id it prefers an entry that is not the part of an upload. */
    @Nullable
    TrashEntry findCompleteEntryOfPath(String path, long entryId) {
        if (entryId != 0) {
            return findEntryOfPath(path, entryId);
        }
        return Iterables.find(
                entriesByPath
                        .subMap(new PathKey(path, Long.MIN_VALUE), true, new PathKey(path, Long.MAX_VALUE), true)
                        .descendingMap()
                        .values(),
                entry -> entry.cause() != DeletionCause.INCOMPLETE,
                findEntryOfPath(path, 0));
    }

    void addEntry(TrashEntry entry, boolean isSuspendedUpload) {
        if (isSuspendedUpload) {
            suspendedUploadIds.add(entry.id());
        }
        if (entry.cause() == DeletionCause.OVERWRITTEN) {
            overwrittenContentIds.add(entry.contentId());
        }
        entriesById.put(entry.id(), entry);
        entriesByPath.put(new PathKey(entry.name(), entry.id()), entry);
        if (entry.size().getIsLowerBound()) {
            unmeasuredEntryIds.add(entry.id());
        }
        if (entry.size().getInodeCount() > 1) {
            treesBySize.add(entry);
        }
        deletedInodes.addEntry(entry);
        expiredFiles.addEntry(entry);
        bytes.addEntry(entry);
        addToTotals(entry.size(), 1);
    }

    void removeEntry(TrashEntry entry) {
        overwrittenContentIds.remove(entry.contentId());
        entriesById.remove(entry.id());
        entriesByPath.remove(new PathKey(entry.name(), entry.id()));
        unmeasuredEntryIds.remove(entry.id());
        treesBySize.remove(entry);
        deletedInodes.removeEntry(entry);
        expiredFiles.removeEntry(entry);
        bytes.removeEntry(entry);
        suspendedUploadIds.remove(entry.id());
        addToTotals(entry.size(), -1);
    }

    private void addToTotals(TreeSize size, int sign) {
        inodeCount += sign * size.getInodeCount();
        fileCount += sign * size.getFileCount();
        byteCount += sign * size.getByteCount();
    }

    private Iterator<TrashEntry> iterateRange(PathKey position, PathKey start, PathKey end) {
        PathKey lowerBound = PATH_ORDER.compare(position, start) > 0 ? position : start;
        return PATH_ORDER.compare(lowerBound, end) >= 0
                ? Collections.emptyIterator()
                : entriesByPath.subMap(lowerBound, false, end, false).values().iterator();
    }
}
