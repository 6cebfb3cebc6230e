package io.leasefs.metadata.namespace;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.leasefs.metadata.wire.SetTrashEntrySize;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.EmptyTrash;
import io.leasefs.protocol.wire.EmptyTrashResult;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.RestoreEntry;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Iterator;
import java.util.List;

/**
 * The edits of the trash. A file in the trash has no path and no writer, but keeps its id and chunks, so lease
 * recovery and repair treat it like any other.
 */
public final class TrashEditor {
    public static final int MAX_PURGES_PER_EDIT = 512;

    /** A tree within this many steps is measured when it is deleted, and a larger one later by the leader. */
    static final int INLINE_STEP_COUNT = 1024;

    private final Namespace namespace;
    private final TrashIndex index;
    private final IdAllocator idAllocator;
    private final FileEditor fileEditor;
    private final OpenFileIndex openFiles;

    TrashEditor(Namespace namespace, IdAllocator idAllocator, FileEditor fileEditor, OpenFileIndex openFiles) {
        this.namespace = namespace;
        this.index = namespace.getTrash();
        this.idAllocator = idAllocator;
        this.fileEditor = fileEditor;
        this.openFiles = openFiles;
    }

    /** Adds an entry for {@code content}, which has left its directory, and revokes the leases of its files. */
    void addEntry(Inode content, DeletionCause cause, long timeMillis) {
        var measurement = new TreeMeasurement(namespace, content);
        measurement.measureInodes(INLINE_STEP_COUNT);
        namespace.putTrashEntry(new TrashEntry(
                idAllocator.allocateInodeId(),
                content.name(),
                timeMillis,
                content.id(),
                namespace.getExpiryClockMillis(),
                cause,
                measurement.getSize()));
        // The open files of a large tree are found by following the parent ids of all open files, at a cost that does
        // not depend on the tree's size.
        for (long fileId : measurement.isFinished() ? measurement.getOpenFileIds() : openFiles.listAllFileIds()) {
            if (namespace.findLiveFile(fileId) == null) {
                fileEditor.revokeLease(fileId);
            }
        }
    }

    void restoreEntry(RestoreEntry request, long timeMillis) throws LeaseFsException {
        FilePath path = FilePath.parse(request.getPath());
        TrashEntry entry = namespace.getLogFormatVersion() >= LogFormat.VERSION_7
                ? index.findCompleteEntryOfPath(path.toString(), request.getEntryId())
                : index.findEntryOfPath(path.toString(), request.getEntryId());
        if (entry == null) {
            throw LeaseFsException.create(
                    ErrorCode.NOT_FOUND,
                    "the trash has no entry%s for %s. What was deleted with a directory is restored with that directory",
                    request.getEntryId() == 0 ? "" : " with id " + request.getEntryId(),
                    path);
        }
        Inode content = namespace.getInode(entry.contentId());
        FilePath targetPath = FilePath.parse(request.getTargetPath());
        namespace.getHeights().checkMove(content, path, targetPath);
        namespace.linkInode(content, targetPath, timeMillis);
        namespace.removeTrashEntry(entry);
        // Otherwise a file that had expired would expire again at once.
        if (namespace.getInode(entry.contentId()) instanceof FileInode file) {
            namespace.putFile(file.withRetentionStart(namespace.getExpiryClockMillis()));
        }
    }

    EmptyTrashResult emptyTrash(EmptyTrash request) throws LeaseFsException {
        long maxEntryId = request.getMaxEntryId() == 0 ? index.getLastEntryId() : request.getMaxEntryId();
        Iterator<TrashEntry> entries = index.iterateEntries(
                FilePath.parse(request.getPath()), request.getStartAfterPath(), request.getStartAfterEntryId());
        List<TrashEntry> page = Lists.newArrayList(Iterators.limit(entries, MAX_PURGES_PER_EDIT));
        EmptyTrashResult.Builder result = EmptyTrashResult.newBuilder();
        if (entries.hasNext()) {
            result.setContinuation(request.toBuilder()
                    .setMaxEntryId(maxEntryId)
                    .setStartAfterPath(page.getLast().name())
                    .setStartAfterEntryId(page.getLast().id()));
        }
        page.removeIf(entry -> entry.id() > maxEntryId);
        page.forEach(this::purgeEntry);
        return result.setPurgedEntryCount(page.size()).build();
    }

    /** Skips the entries that were restored or purged after the leader chose them. */
    void purgeEntries(List<Long> entryIds) {
        for (long entryId : entryIds) {
            TrashEntry entry = index.findEntry(entryId);
            if (entry != null) {
                purgeEntry(entry);
            }
        }
    }

    void setEntrySize(SetTrashEntrySize request) {
        TrashEntry entry = index.findEntry(request.getEntryId());
        if (entry != null) {
            namespace.removeTrashEntry(entry);
            namespace.putTrashEntry(entry.withSize(request.getSize()));
        }
    }

    /** Throws unless each entry of a loaded image has its own content. */
    void checkEntries() {
        var contentIds = new LongOpenHashSet(index.getEntries().size());
        for (TrashEntry entry : index.getEntries()) {
            checkArgument(
                    namespace.getInode(entry.contentId()).parentId() == Inode.TRASH_PARENT_ID
                            && contentIds.add(entry.contentId()),
                    "inode %s is not the content of trash entry %s",
                    entry.contentId(),
                    entry.id());
        }
    }

    private void purgeEntry(TrashEntry entry) {
        namespace.reportRemoval(namespace.getInode(entry.contentId()));
        namespace.removeTrashEntry(entry);
        namespace.discardInode(namespace.getInode(entry.contentId()));
    }
}
