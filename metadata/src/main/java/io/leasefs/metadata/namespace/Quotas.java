package io.leasefs.metadata.namespace;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.leasefs.metadata.namespace.TokenTable.TokenEntry;
import io.leasefs.metadata.wire.DirectoryAttributes;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.config.ByteCounts;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Quota;
import io.leasefs.protocol.wire.QuotaPage;
import io.leasefs.protocol.wire.QuotaStatus;
import io.leasefs.protocol.wire.SetQuota;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The usage of every directory, and the limits of those that have a quota. An edit adds its change to each ancestor, so a
 * quota needs no traversal when it is set, nor does a tree when it is moved.
 *
 * <p>A quota refuses new files, moves into its directory, and further chunks of bulk writers. It never refuses a recording.
 */
public final class Quotas {
    /** The leader's status examines all of them. */
    private static final int MAX_QUOTA_COUNT = 20_000;

    private static final int MAX_PAGE_SIZE = 250;
    private static final int MAX_STATUS_COUNT = 100;

    private final LongAVLTreeSet directoryIds = new LongAVLTreeSet();

    /** By the hash of each ancestor's path, because the directories of a file without a name may not exist yet. */
    private final Long2LongOpenHashMap pendingBytesByPathHash = new Long2LongOpenHashMap();

    private final Namespace namespace;

    private record Limit(DirectoryInode directory, FilePath path) {}

    private record Utilization(DirectoryInode directory, double fraction) {}

    Quotas(Namespace namespace) {
        this.namespace = namespace;
    }

    /** Refuses a chunk for a bulk writer below a directory that has reached its byte limit. */
    public void checkAllocation(FileInode file, boolean isBulk) throws LeaseFsException {
        if (directoryIds.isEmpty()) {
            return;
        }
        CreateFile publication = file.lease() == null ? null : file.lease().publication();
        if (publication != null) {
            if (!isRecording(publication) && !isCompletion(publication)) {
                Namespace.Target target = findTarget(publication);
                for (Limit limit : listLimits(target.path())) {
                    // The writer asks for a chunk ahead of its bytes, and the close refuses a file that does not fit.
                    checkWrite(limit, publication, target, TreeUsage.getByteCount(file), 0);
                }
            }
            return;
        }
        if (isBulk) {
            for (DirectoryInode directory : listLimitedAncestors(file)) {
                checkBytes(describeLimit(directory), 0);
            }
        }
    }

    public QuotaPage listQuotas(long startAfterId, TokenEntry token) {
        QuotaPage.Builder page = QuotaPage.newBuilder();
        LongIterator ids = directoryIds.iterator(startAfterId);
        for (int count = 0; count < MAX_PAGE_SIZE && ids.hasNext(); count++) {
            DirectoryInode directory = namespace.getDirectory(ids.nextLong());
            if (namespace.hasPath(directory)
                    && token.coversPath(describeLimit(directory).path())) {
                page.addQuotas(describeQuota(directory));
            }
            page.setNextStartAfterId(ids.hasNext() ? directory.id() : 0);
        }
        return page.build();
    }

    /** Sets {@code quotas}, and returns the paths of those among them that have reached a limit. */
    public List<String> describeQuotas(ClusterStatus.Builder status) {
        List<Utilization> fullest = directoryIds
                .longStream()
                .mapToObj(namespace::getDirectory)
                .filter(namespace::isLive)
                .map(directory -> new Utilization(directory, getUsedFraction(directory)))
                .collect(Comparators.greatest(MAX_STATUS_COUNT, Comparator.comparingDouble(Utilization::fraction)));
        fullest.forEach(entry -> status.addQuotas(describeQuota(entry.directory())));
        return fullest.stream()
                .filter(entry -> entry.fraction() >= 1)
                .map(entry -> namespace.describeInode(entry.directory()))
                .toList();
    }

    void setQuota(SetQuota request) throws LeaseFsException {
        FilePath path = FilePath.parse(request.getPath());
        Quota quota = request.getQuota();
        FileEditor.checkEdit(
                quota.getMaxBytes() >= 0 && quota.getMaxFiles() >= 0, "max_bytes and max_files must not be negative");
        if (!(namespace.resolvePath(path) instanceof DirectoryInode directory)) {
            throw LeaseFsException.create(ErrorCode.NOT_DIRECTORY, "%s is not a directory", path);
        }
        boolean hadQuota = directory.attributes().hasQuota();
        DirectoryAttributes.Builder attributes = directory.attributes().toBuilder();
        if (quota.hasMaxBytes() || quota.hasMaxFiles()) {
            FileEditor.checkEdit(
                    hadQuota || directoryIds.size() < MAX_QUOTA_COUNT,
                    "a cluster has at most %d quotas",
                    MAX_QUOTA_COUNT);
            namespace.putInode(
                    directory.withAttributes(attributes.setQuota(quota).build()));
            if (!hadQuota) {
                addDirectory(directory.id());
            }
        } else if (hadQuota) {
            namespace.putInode(directory.withAttributes(attributes.clearQuota().build()));
            namespace.getPolicyCounts().addMarks(directory.id(), -1);
            removeDirectory(directory.id());
        } else {
            throw LeaseFsException.create(ErrorCode.NOT_FOUND, "%s has no quota of its own", path);
        }
    }

    /** Checks the creation of a file, or else the publication of {@code closedFile}, whose inode is still open. */
    void checkFile(CreateFile request, Namespace.Target target, @Nullable FileInode closedFile)
            throws LeaseFsException {
        if (directoryIds.isEmpty() || isRecording(request)) {
            return;
        }
        // A new file needs room for a byte. What a file has sealed is counted as pending already.
        long countedBytes =
                closedFile == null ? 0 : TreeUsage.measureInode(namespace.findInode(closedFile.id())).byteCount;
        long addedBytes = closedFile == null ? 1 : closedFile.flushPoint() - countedBytes;
        for (Limit limit : listLimits(target.path())) {
            if (target.inode() == null && request.getObject().getPartNumber() == 0) {
                checkFileCount(limit, 1);
            }
            // The parts of a completion have been counted.
            if (!isCompletion(request)) {
                checkWrite(limit, request, target, countedBytes, addedBytes);
            }
        }
    }

    /** Checks a rename or a restore against the quotas that {@code source} is not below already. */
    void checkMove(Inode source, FilePath targetPath, @Nullable Inode replaced) throws LeaseFsException {
        if (directoryIds.isEmpty()) {
            return;
        }
        TreeUsage change = TreeUsage.measureInode(source);
        change.addInode(replaced, -1);
        long[] sourceLimitIds =
                listLimitedAncestors(source).stream().mapToLong(Inode::id).toArray();
        for (Limit limit : listLimits(targetPath)) {
            if (!Longs.contains(sourceLimitIds, limit.directory().id())) {
                if (change.fileCount > 0) {
                    checkFileCount(limit, change.fileCount);
                }
                if (change.byteCount > 0) {
                    checkBytes(limit, change.byteCount);
                }
            }
        }
    }

    void onInodeChanged(@Nullable Inode before, @Nullable Inode after) {
        long previousParentId = before == null ? Inode.NO_PARENT_ID : before.parentId();
        long parentId = after == null ? Inode.NO_PARENT_ID : after.parentId();
        if (previousParentId != parentId) {
            addUsage(previousParentId, TreeUsage.measureInode(before), -1);
            addUsage(parentId, TreeUsage.measureInode(after), 1);
        } else if (after instanceof FileInode) {
            TreeUsage change = TreeUsage.measureInode(after);
            change.addInode(before, -1);
            addUsage(parentId, change, 1);
        }
        if (before instanceof FileInode file) {
            addPendingFile(file, -1);
        } else if (before instanceof DirectoryInode upload
                && previousParentId != parentId
                && upload.attributes().hasMultipartUpload()) {
            addPendingBytes(upload.name(), -upload.getUsage().byteCount);
        }
        if (after instanceof FileInode file) {
            addPendingFile(file, 1);
        }
    }

    /** Has an effect only for a file that is published on close. */
    void addPendingFile(FileInode file, int sign) {
        CreateFile publication = file.lease() == null ? null : file.lease().publication();
        if (publication != null && !isCompletion(publication)) {
            addPendingBytes(publication.getPath(), sign * TreeUsage.getByteCount(file));
        }
    }

    /** Adds a directory of an image, whose usage is complete. */
    void loadDirectory(DirectoryInode directory) {
        if (directory.attributes().hasQuota()) {
            addDirectory(directory.id());
        }
        if (directory.attributes().hasMultipartUpload()) {
            addPendingBytes(directory.name(), directory.getUsage().byteCount);
        }
    }

    void removeDirectory(long directoryId) {
        directoryIds.remove(directoryId);
    }

    private void addDirectory(long directoryId) {
        directoryIds.add(directoryId);
        namespace.getPolicyCounts().addMarks(directoryId, 1);
    }

    private void addUsage(long parentId, TreeUsage change, int sign) {
        for (long id = parentId; id > 0 && !change.isZero(); ) {
            DirectoryInode directory = namespace.getDirectory(id);
            directory.getUsage().addUsage(change, sign);
            if (directory.attributes().hasMultipartUpload()) {
                addPendingBytes(directory.name(), sign * change.byteCount);
            }
            id = directory.parentId();
        }
    }

    private void addPendingBytes(String filePath, long byteCount) {
        if (byteCount == 0) {
            return;
        }
        long hash = 0;
        for (String name : Splitter.on('/').omitEmptyStrings().split(filePath)) {
            if (pendingBytesByPathHash.addTo(hash, byteCount) == -byteCount) {
                pendingBytesByPathHash.remove(hash);
            }
            hash = hashChild(hash, name);
        }
    }

    private long getPendingBytes(FilePath directoryPath) {
        if (pendingBytesByPathHash.isEmpty()) {
            return 0;
        }
        long hash = 0;
        for (String name : directoryPath.names()) {
            hash = hashChild(hash, name);
        }
        return pendingBytesByPathHash.get(hash);
    }

    private static long hashChild(long parentHash, String name) {
        return Hashing.sipHash24()
                .newHasher()
                .putLong(parentHash)
                .putUnencodedChars(name)
                .hash()
                .asLong();
    }

    /** Returns the quotas of the existing ancestors of {@code path}. */
    private List<Limit> listLimits(FilePath path) {
        var limits = new ArrayList<Limit>();
        Inode inode = namespace.getInode(Inode.ROOT_ID);
        for (int depth = 0; depth < path.names().size() && inode instanceof DirectoryInode directory; depth++) {
            if (directory.attributes().hasQuota()) {
                limits.add(new Limit(directory, path.getPrefix(depth)));
            }
            inode = namespace.findChild(directory, path.names().get(depth));
        }
        return limits;
    }

    private List<DirectoryInode> listLimitedAncestors(Inode inode) {
        var directories = new ArrayList<DirectoryInode>();
        for (long id = inode.parentId(); id > 0; id = namespace.getInode(id).parentId()) {
            if (namespace.getDirectory(id).attributes().hasQuota()) {
                directories.add(namespace.getDirectory(id));
            }
        }
        return directories;
    }

    private Namespace.Target findTarget(CreateFile publication) throws LeaseFsException {
        FilePath path = FilePath.parse(publication.getPath());
        return new Namespace.Target(
                path,
                Inode.NO_PARENT_ID,
                publication.getObject().getPartNumber() == 0 ? namespace.findPath(path) : null);
    }

    private Limit describeLimit(DirectoryInode directory) {
        Iterable<String> names = Splitter.on('/').omitEmptyStrings().split(namespace.describeInode(directory));
        return new Limit(directory, new FilePath(ImmutableList.copyOf(names)));
    }

    private QuotaStatus describeQuota(DirectoryInode directory) {
        FilePath path = describeLimit(directory).path();
        return QuotaStatus.newBuilder()
                .setDirectoryId(directory.id())
                .setPath(path.toString())
                .setQuota(directory.attributes().getQuota())
                .setUsage(directory.getUsage().toMessage())
                .setPendingBytes(getPendingBytes(path))
                .build();
    }

    /**
     * A replacement needs room for the difference, and none if it is not larger. The parts of a multipart upload together replace its object.
     *
     * @param countedBytes the bytes of the file that the usage includes already
     */
    private void checkWrite(
            Limit limit, CreateFile request, Namespace.Target target, long countedBytes, long addedBytes)
            throws LeaseFsException {
        if (namespace.getLogFormatVersion() < LogFormat.VERSION_9) {
            checkBytes(limit, addedBytes - getReplacedBytes(target.inode()));
            return;
        }
        DirectoryInode upload = request.getObject().getPartNumber() == 0
                ? null
                : namespace.getMultipartUploads().findUpload(request.getObject().getUploadId());
        Inode replaced = upload == null ? target.inode() : namespace.findPath(target.path());
        long length = countedBytes + addedBytes + (upload == null ? 0 : upload.getUsage().byteCount);
        if (!(replaced instanceof FileInode) || length > getReplacedBytes(replaced)) {
            checkBytes(limit, addedBytes - getReplacedBytes(replaced));
        }
    }

    private void checkBytes(Limit limit, long addedBytes) throws LeaseFsException {
        Quota quota = limit.directory().attributes().getQuota();
        long usedBytes = limit.directory().getUsage().byteCount + getPendingBytes(limit.path());
        if (quota.hasMaxBytes() && usedBytes + addedBytes > quota.getMaxBytes()) {
            throw LeaseFsException.create(
                    ErrorCode.NO_SPACE,
                    "quota exceeded: the files and uploads below %s have %s, and with this write they would exceed its limit of %s",
                    limit.path(),
                    ByteCounts.formatRounded(usedBytes),
                    ByteCounts.formatRounded(quota.getMaxBytes()));
        }
    }

    private static void checkFileCount(Limit limit, long addedCount) throws LeaseFsException {
        Quota quota = limit.directory().attributes().getQuota();
        long fileCount = limit.directory().getUsage().fileCount;
        if (quota.hasMaxFiles() && fileCount + addedCount > quota.getMaxFiles()) {
            throw LeaseFsException.create(
                    ErrorCode.NO_SPACE,
                    "quota exceeded: %s has %d files, and its limit is %d",
                    limit.path(),
                    fileCount,
                    quota.getMaxFiles());
        }
    }

    private static long getReplacedBytes(@Nullable Inode replaced) {
        return replaced instanceof FileInode file ? TreeUsage.getByteCount(file) : 0;
    }

    private static boolean isRecording(CreateFile request) {
        return request.hasFeedOwner() || request.getIsInNamedFeed();
    }

    private static boolean isCompletion(CreateFile request) {
        return request.getObject().getUploadId() != 0 && request.getObject().getPartNumber() == 0;
    }

    private double getUsedFraction(DirectoryInode directory) {
        Quota quota = directory.attributes().getQuota();
        TreeUsage usage = directory.getUsage();
        long pendingBytes = pendingBytesByPathHash.isEmpty()
                ? 0
                : getPendingBytes(describeLimit(directory).path());
        return Math.max(
                quota.hasMaxBytes() ? (usage.byteCount + pendingBytes + 1.0) / (quota.getMaxBytes() + 1.0) : 0,
                quota.hasMaxFiles() ? (usage.fileCount + 1.0) / (quota.getMaxFiles() + 1.0) : 0);
    }
}
