package io.leasefs.metadata.namespace;

import static io.leasefs.protocol.wire.ErrorCode.ALREADY_EXISTS;
import static io.leasefs.protocol.wire.ErrorCode.IS_DIRECTORY;
import static io.leasefs.protocol.wire.ErrorCode.NOT_DIRECTORY;
import static io.leasefs.protocol.wire.ErrorCode.NOT_FOUND;
import static io.leasefs.protocol.wire.ErrorCode.PRECONDITION_FAILED;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.Precondition;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The directory tree. Every operation checks all of its preconditions before its first change, and costs time in
 * proportion to its path: a recursive delete only detaches the tree, which {@link #reclaimInodes} removes in steps.
 */
public final class Namespace {
    private final InodeTable inodes = new InodeTable();
    private final LongAVLTreeSet detachedDirectoryIds = new LongAVLTreeSet();
    private final LongAVLTreeSet policyDirectoryIds = new LongAVLTreeSet();
    private final TrashIndex trash = new TrashIndex();
    private final SubtreeCounts policyCounts = new SubtreeCounts(this::getInode);
    private final SubtreeCounts holdCounts = new SubtreeCounts(this::getInode);
    private final HoldTable holds = new HoldTable(this, holdCounts);
    private final RefusedCreations refusedCreations = new RefusedCreations(this);
    private final MultipartUploads multipartUploads = new MultipartUploads(this);
    private final Quotas quotas = new Quotas(this);
    private final TreeHeights heights = new TreeHeights(this);
    private final ChangeLog changeLog = new ChangeLog(this);
    private final IdAllocator idAllocator;
    private final StateListener listener;
    private final Supplier<TrashEditor> trashEditor;
    private long fileCount;
    private long expiryClockMillis;
    private long changeClockMillis;
    private long backupInodeIdLimit;
    private int logFormatVersion;

    /**
     * A path that is about to be created, so that an edit resolves it once. It is valid until the tree changes.
     *
     * @param parentId {@link Inode#NO_PARENT_ID} if the parent does not exist
     * @param inode null if the path is free
     */
    record Target(FilePath path, long parentId, @Nullable Inode inode) {}

    Namespace(IdAllocator idAllocator, StateListener listener, Supplier<TrashEditor> trashEditor) {
        this.trashEditor = trashEditor;
        this.idAllocator = idAllocator;
        this.listener = listener;
    }

    /** Returns the file with this id, which may be in a tree that awaits reclaiming, or null. */
    public @Nullable FileInode findFile(long fileId) {
        return inodes.findInode(fileId) instanceof FileInode file ? file : null;
    }

    /** Iterates over all files. No edit may be applied meanwhile. */
    public Iterator<FileInode> iterateFiles() {
        return Iterators.filter(inodes.iterateInodes(), FileInode.class);
    }

    /** Returns the file with this id, or null if it is deleted, with a tree or by itself. */
    public @Nullable FileInode findLiveFile(long fileId) {
        FileInode file = findFile(fileId);
        return file != null && isLive(file) ? file : null;
    }

    /** Returns the file with this id if an overwrite has moved it to the trash, or else null. Its name is its last path. */
    public @Nullable FileInode findReplacedFile(long fileId) {
        return trash.isOverwritten(fileId) ? findFile(fileId) : null;
    }

    /** Returns the directory with this id, unless it is deleted. */
    public DirectoryInode resolveDirectory(long directoryId) throws LeaseFsException {
        if (inodes.findInode(directoryId) instanceof DirectoryInode directory && isLive(directory)) {
            return directory;
        }
        throw LeaseFsException.create(NOT_FOUND, "directory %d was deleted", directoryId);
    }

    /** Returns false if {@code inode} or an ancestor is in the trash or awaits reclaiming. */
    public boolean isLive(Inode inode) {
        Inode ancestor = inode;
        if (!detachedDirectoryIds.isEmpty() || trash.getInodeCount() > trash.getFileCount()) {
            while (ancestor.parentId() > 0) {
                ancestor = getInode(ancestor.parentId());
            }
        }
        return ancestor.parentId() >= 0;
    }

    public @Nullable Inode findInode(long id) {
        return inodes.findInode(id);
    }

    public HoldTable getHolds() {
        return holds;
    }

    public RefusedCreations getRefusedCreations() {
        return refusedCreations;
    }

    public MultipartUploads getMultipartUploads() {
        return multipartUploads;
    }

    public Quotas getQuotas() {
        return quotas;
    }

    TreeHeights getHeights() {
        return heights;
    }

    public ChangeLog getChangeLog() {
        return changeLog;
    }

    /** Starts to keep the usage and heights of directories and the change feed in step with the inodes, once all are loaded. */
    void startObserving() {
        inodes.setObserver((before, after) -> {
            quotas.onInodeChanged(before, after);
            heights.onInodeChanged(before, after);
            if (logFormatVersion >= LogFormat.VERSION_8) {
                changeLog.onInodeChanged(before, after);
            }
        });
    }

    /** Returns whether a path leads to {@code inode}. */
    boolean hasPath(Inode inode) {
        Inode ancestor = inode;
        while (ancestor.parentId() > 0) {
            ancestor = getInode(ancestor.parentId());
        }
        return ancestor.id() == Inode.ROOT_ID;
    }

    public TrashIndex getTrash() {
        return trash;
    }

    /** Returns the earliest change time that an edit can give. It never decreases, and is 0 before log version 8. */
    public long getChangeClockMillis() {
        return changeClockMillis;
    }

    /** Returns the inode id above all that a backup may contain. */
    public long getBackupInodeIdLimit() {
        return backupInodeIdLimit;
    }

    void setBackupInodeIdLimit(long inodeId) {
        backupInodeIdLimit = inodeId;
    }

    void advanceChangeClock(long clockMillis) {
        if (logFormatVersion >= LogFormat.VERSION_8) {
            changeClockMillis = Math.max(changeClockMillis, clockMillis);
        }
    }

    /** Returns the expiry clock of the last entry: the monotonic time that all leaders have measured. */
    public long getExpiryClockMillis() {
        return expiryClockMillis;
    }

    void advanceExpiryClock(long clockMillis) {
        expiryClockMillis = Math.max(expiryClockMillis, clockMillis);
    }

    /** Returns the version of {@link LogFormat} whose rules the edits follow. */
    int getLogFormatVersion() {
        return logFormatVersion;
    }

    void raiseLogFormatVersion(int version) {
        logFormatVersion = Math.max(logFormatVersion, version);
    }

    /** Returns the lowest id above {@code directoryId} of a directory with a retention policy, or 0. */
    public long findPolicyDirectoryIdAfter(long directoryId) {
        LongIterator ids = policyDirectoryIds.iterator(directoryId);
        return ids.hasNext() ? ids.nextLong() : 0;
    }

    /** Returns the counts of the retention policies and the quotas, which only an administrator may remove. */
    SubtreeCounts getPolicyCounts() {
        return policyCounts;
    }

    /** Returns an inode that is known to exist, such as a child of a directory. */
    public Inode getInode(long id) {
        return requireNonNull(inodes.findInode(id));
    }

    public @Nullable Inode findPath(FilePath path) {
        Inode inode = getInode(Inode.ROOT_ID);
        for (String name : path.names()) {
            inode = inode instanceof DirectoryInode directory ? findChild(directory, name) : null;
        }
        return inode;
    }

    public Inode resolvePath(FilePath path) throws LeaseFsException {
        Inode inode = findPath(path);
        if (inode == null) {
            throw LeaseFsException.create(NOT_FOUND, "%s does not exist", path);
        }
        return inode;
    }

    public FileInode resolveFile(FilePath path) throws LeaseFsException {
        if (resolvePath(path) instanceof FileInode file) {
            return file;
        }
        throw LeaseFsException.create(IS_DIRECTORY, "%s is a directory", path);
    }

    /**
     * Returns the path of an inode for messages, or a description if it has no path. Renames can make a path arbitrarily
     * long, so "..." replaces its directories beyond {@link FilePath#MAX_PATH_BYTES}. That result is no valid path either.
     */
    public String describeInode(Inode inode) {
        var names = new ArrayDeque<String>();
        int length = 0;
        boolean isShortened = false;
        Inode ancestor = inode;
        while (ancestor.parentId() > 0) {
            names.addFirst(ancestor.name());
            length += ancestor.name().length() + 1;
            while (length - names.getLast().length() - 1 > FilePath.MAX_PATH_BYTES) {
                length -= names.removeLast().length() + 1;
                isShortened = true;
            }
            ancestor = getInode(ancestor.parentId());
        }
        if (isShortened) {
            names.addAll(List.of("...", inode.name()));
        }
        if (ancestor.parentId() == Inode.TRASH_PARENT_ID) {
            names.addFirst(ancestor.name());
            return String.join("/", names) + " (in the trash)";
        }
        if (ancestor instanceof DirectoryInode directory
                && directory.attributes().hasMultipartUpload()) {
            return "%s (part %s of a multipart upload)".formatted(directory.name(), inode.name());
        }
        return ancestor.id() == Inode.ROOT_ID ? "/" + String.join("/", names) : "unlinked inode " + inode.id();
    }

    /** Returns the latest change time of {@code file}, which must have a path, and its ancestors, or 0 if none has one. */
    public long getPathChangeTimeMillis(FileInode file) {
        long timeMillis = file.changeTimeMillis();
        for (long id = file.parentId(); id > 0; ) {
            DirectoryInode directory = getDirectory(id);
            timeMillis = Math.max(timeMillis, directory.changeTimeMillis());
            id = directory.parentId();
        }
        return timeMillis;
    }

    /** Records that lost edits may have given any path other content. */
    void markAllPathsChanged(long timeMillis) {
        inodes.putInode(markChanged(getDirectory(Inode.ROOT_ID), timeMillis));
    }

    long getEstimatedHeapBytes() {
        return inodes.getEstimatedHeapBytes()
                + trash.getEstimatedHeapBytes()
                + heights.getEstimatedHeapBytes()
                + holds.getEstimatedHeapBytes()
                + policyCounts.getEstimatedHeapBytes();
    }

    /** Estimates the heap of inodes without chunks, whose names have {@code nameLength} bytes of UTF-8 in total. */
    public static long estimateHeapBytes(int inodeCount, int nameLength) {
        return 280L * inodeCount + 3L * nameLength;
    }

    /** Estimates the heap of {@code path} if each of its components is new. */
    public static long estimatePathBytes(String path) {
        return estimateHeapBytes(CharMatcher.is('/').countIn(path), Utf8.encodedLength(path));
    }

    public long getFileCount() {
        return fileCount;
    }

    public boolean hasUnreclaimedInodes() {
        return !detachedDirectoryIds.isEmpty();
    }

    /** Returns a source of all inodes as of now, in id order, which any thread may use while edits go on. */
    public Supplier<Stream<Inode>> takeSnapshot() {
        return inodes.takeSnapshot();
    }

    /** Checks that a file can be created at the path of {@code request}, and records a refusal because of another file. */
    Target findFileTarget(CreateFile request) throws LeaseFsException {
        Target target = findTarget(FilePath.parse(request.getPath()), request.getCreateParents());
        try {
            checkFileTarget(request, target);
            return target;
        } catch (LeaseFsException error) {
            if (logFormatVersion >= LogFormat.VERSION_8 && target.inode() instanceof FileInode file) {
                refusedCreations.recordRefusal(request.getJobId(), target.path(), file);
            }
            throw error;
        }
    }

    private void checkFileTarget(CreateFile request, Target target) throws LeaseFsException {
        if (request.hasPrecondition()) {
            checkPrecondition(target.path(), target.inode(), request.getPrecondition());
        }
        if (target.inode() == null) {
            return;
        }
        if (!request.getOverwrite() && !request.getReplaceManifest()) {
            throw createAlreadyExists(target.path());
        }
        if (target.inode() instanceof DirectoryInode) {
            throw LeaseFsException.create(IS_DIRECTORY, "%s is a directory", target.path());
        }
        holds.checkNotHeld(target.inode());
    }

    static void checkPrecondition(FilePath path, @Nullable Inode inode, Precondition expected) throws LeaseFsException {
        if (inode != null && expected.getAcceptsAnyInode()) {
            return;
        }
        boolean isUnmodified = !expected.hasLength()
                || (inode instanceof FileInode file
                        && !file.isOpen()
                        && file.flushPoint() == expected.getLength()
                        && (expected.hasEpoch()
                                ? file.epoch() == expected.getEpoch()
                                : file.modificationTimeMillis() == expected.getModificationTimeMillis()));
        if (inode == null || inode.id() != expected.getInodeId() || !isUnmodified) {
            throw LeaseFsException.create(PRECONDITION_FAILED, "%s was replaced or modified", path);
        }
    }

    /** Stores {@code file}, which has no parent, at a result of {@link #findFileTarget}. */
    void linkFile(FileInode file, Target target, long timeMillis) {
        FilePath path = target.path();
        if (target.inode() != null) {
            moveToTrash(target.inode(), path.toString(), DeletionCause.OVERWRITTEN, timeMillis);
        }
        long parentId = createParents(target, timeMillis);
        addChild(parentId, path.getName(), file.id(), timeMillis);
        putFile(markChanged(file.withLink(parentId, path.getName()), timeMillis));
    }

    /** Links a closed file that was created with {@code publication}, or throws if that path does not permit it any more. */
    void publishFile(FileInode file, CreateFile publication, long timeMillis) throws LeaseFsException {
        Target target = findFileTarget(publication);
        quotas.checkFile(publication, target, file);
        if (publication.getReplaceManifest()) {
            linkManifest(file, target, timeMillis);
        } else {
            linkFile(file, target, timeMillis);
        }
    }

    /** Like {@link #linkFile}, but removes the older of two files, unless a restore may need its bytes. Uploads of one manifest may complete out of order. */
    private void linkManifest(FileInode file, Target target, long timeMillis) {
        if (target.inode() instanceof FileInode existing) {
            if (existing.id() > file.id()) {
                removeFile(requireNonNull(findFile(file.id())));
                return;
            }
            if (existing.id() < backupInodeIdLimit) {
                linkFile(file, target, timeMillis);
                return;
            }
            reportRemoval(existing);
            removeChild(existing, timeMillis);
            removeFile(existing);
        }
        linkFile(file, new Target(target.path(), target.parentId(), null), timeMillis);
    }

    /** Stores an inode whose change no listener follows, such as a new name. */
    void putInode(Inode inode) {
        inodes.putInode(inode);
    }

    /** Stores a new file, or a new state of a file. */
    void putFile(FileInode file) {
        FileInode before = findFile(file.id());
        if (before == null) {
            fileCount++;
        }
        inodes.putInode(file);
        listener.onFileChanged(before, file);
    }

    /** Removes a file. The caller removes or replaces its directory entry, if it has one. */
    void removeFile(FileInode file) {
        fileCount--;
        inodes.removeInode(file.id());
        listener.onFileChanged(file, null);
    }

    void reportRemoval(Inode root) {
        listener.onTreeRemoved(root);
    }

    void moveToTrash(Inode inode, String path, DeletionCause cause, long timeMillis) {
        if (cause != DeletionCause.INCOMPLETE) {
            reportRemoval(inode);
        }
        if (inode.parentId() != Inode.NO_PARENT_ID) {
            removeChild(inode, timeMillis);
        }
        Inode content = inode.withLink(Inode.TRASH_PARENT_ID, path);
        inodes.putInode(content);
        trashEditor.get().addEntry(content, cause, timeMillis);
    }

    /** Gives the content of a trash entry a path that must be free, and creates missing parents. */
    void linkInode(Inode content, FilePath path, long timeMillis) throws LeaseFsException {
        Target target = findTarget(path, true);
        if (target.inode() != null) {
            throw createAlreadyExists(path);
        }
        quotas.checkMove(content, path, null);
        long parentId = createParents(target, timeMillis);
        addChild(parentId, path.getName(), content.id(), timeMillis);
        inodes.putInode(markChanged(content.withLink(parentId, path.getName()), timeMillis));
    }

    void putTrashEntry(TrashEntry entry) {
        inodes.putInode(entry);
        trash.addEntry(
                entry,
                entry.cause() == DeletionCause.INCOMPLETE
                        && findInode(entry.contentId()) instanceof FileInode file
                        && file.upload() != null);
    }

    void removeTrashEntry(TrashEntry entry) {
        inodes.removeInode(entry.id());
        trash.removeEntry(entry);
    }

    /** Stores a directory whose retention policy may have changed. */
    void putDirectory(DirectoryInode directory) {
        inodes.putInode(directory);
        if (directory.retentionMillis() == Retention.INHERITED) {
            policyDirectoryIds.remove(directory.id());
        } else {
            policyDirectoryIds.add(directory.id());
        }
    }

    /** Takes up to {@code stepCount} steps, each of which removes one inode of a deleted tree or detaches one. */
    void reclaimInodes(int stepCount) {
        for (int step = 0; step < stepCount && hasUnreclaimedInodes(); step++) {
            DirectoryInode directory = getDirectory(detachedDirectoryIds.firstLong());
            if (directory.childIds().isEmpty()) {
                detachedDirectoryIds.remove(directory.id());
                policyCounts.onDirectoryReclaimed(directory.id());
                policyDirectoryIds.remove(directory.id());
                quotas.removeDirectory(directory.id());
                inodes.removeInode(directory.id());
            } else {
                Inode child = getInode(directory.iterateChildIdsAfter("").nextLong());
                directory.childIds().removeChild(child.name());
                discardInode(child);
            }
        }
    }

    /** Removes a directory that has a parent and no child, takes {@code reclaimCount} reclaim steps, and returns the parent. */
    DirectoryInode removeEmptyDirectory(DirectoryInode directory, int reclaimCount, long timeMillis) {
        removeChild(directory, timeMillis);
        discardInode(directory);
        reclaimInodes(reclaimCount);
        return getDirectory(directory.parentId());
    }

    /** Queues a directory without a parent for {@link #reclaimInodes}. */
    void markDetached(DirectoryInode directory) {
        detachedDirectoryIds.add(directory.id());
    }

    /** Removes a file, or detaches a tree, that no directory or trash entry refers to. */
    void discardInode(Inode inode) {
        switch (inode) {
            case TrashEntry entry -> throw new IllegalArgumentException("inode " + entry.id() + " is a trash entry");
            case FileInode file -> removeFile(file);
            case DirectoryInode directory -> {
                inodes.putInode(directory.withLink(Inode.DETACHED_PARENT_ID, ""));
                detachedDirectoryIds.add(directory.id());
            }
        }
    }

    Target findTarget(FilePath path, boolean mayLackParents) throws LeaseFsException {
        long parentId = Inode.NO_PARENT_ID;
        Inode inode = getInode(Inode.ROOT_ID);
        int nameCount = path.names().size();
        for (int depth = 0; depth < nameCount; depth++) {
            if (!(inode instanceof DirectoryInode directory)) {
                throw LeaseFsException.create(NOT_DIRECTORY, "%s is not a directory", path.getPrefix(depth));
            }
            parentId = directory.id();
            inode = findChild(directory, path.names().get(depth));
            if (inode == null && depth + 1 < nameCount) {
                if (!mayLackParents) {
                    throw LeaseFsException.create(NOT_FOUND, "directory %s does not exist", path.getPrefix(depth + 1));
                }
                return new Target(path, Inode.NO_PARENT_ID, null);
            }
        }
        return new Target(path, parentId, inode);
    }

    /** Creates the missing ancestors of {@code target}, and returns the id of its parent. */
    private long createParents(Target target, long timeMillis) {
        return target.parentId() != Inode.NO_PARENT_ID
                ? target.parentId()
                : createDirectories(getParentPath(target.path()), timeMillis);
    }

    /** Creates the missing directories of a path that has no file among its components, and returns the last id. */
    long createDirectories(FilePath path, long timeMillis) {
        long directoryId = Inode.ROOT_ID;
        for (String name : path.names()) {
            long childId = getDirectory(directoryId).childIds().findId(name);
            if (childId == 0) {
                childId = idAllocator.allocateInodeId();
                inodes.putInode(new DirectoryInode(childId, directoryId, name, timeMillis));
                addChild(directoryId, name, childId, timeMillis);
            }
            directoryId = childId;
        }
        return directoryId;
    }

    FileInode markChanged(FileInode file, long timeMillis) {
        return logFormatVersion < LogFormat.VERSION_7
                ? file
                : file.withChangeTime(Longs.max(file.changeTimeMillis(), timeMillis, changeClockMillis));
    }

    Inode markChanged(Inode inode, long timeMillis) {
        if (inode instanceof FileInode file) {
            return markChanged(file, timeMillis);
        }
        var directory = (DirectoryInode) inode;
        return logFormatVersion < LogFormat.VERSION_7
                ? directory
                : directory.withChangeTime(Longs.max(directory.changeTimeMillis(), timeMillis, changeClockMillis));
    }

    void addChild(long parentId, String name, long childId, long timeMillis) {
        touchDirectory(parentId, timeMillis).childIds().putChild(name, childId);
        policyCounts.onChildAdded(parentId, childId);
    }

    void removeChild(Inode child, long timeMillis) {
        touchDirectory(child.parentId(), timeMillis).childIds().removeChild(child.name());
        policyCounts.onChildRemoved(child.parentId(), child.id());
    }

    private DirectoryInode touchDirectory(long id, long timeMillis) {
        DirectoryInode directory = getDirectory(id);
        if (directory.modificationTimeMillis() != timeMillis) {
            directory = directory.withModificationTime(timeMillis);
            inodes.putInode(directory);
        }
        return directory;
    }

    public @Nullable Inode findChild(DirectoryInode directory, String name) {
        return inodes.findInode(directory.childIds().findId(name));
    }

    DirectoryInode getDirectory(long id) {
        return (DirectoryInode) getInode(id);
    }

    private static FilePath getParentPath(FilePath path) {
        return path.getPrefix(path.names().size() - 1);
    }

    static LeaseFsException createAlreadyExists(FilePath path) {
        return LeaseFsException.create(ALREADY_EXISTS, "%s already exists", path);
    }
}
