package io.leasefs.metadata.namespace;

import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.RetentionPolicy;
import io.leasefs.protocol.wire.RetentionStatus;
import io.leasefs.protocol.wire.SetRetention;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rule by which files expire, and the edits of retention. The leader proposes candidates, and this class decides. */
public final class Retention {
    /** The {@code retentionMillis} of a directory without a policy. */
    public static final long INHERITED = 0;

    public static final long FOREVER = Long.MAX_VALUE;

    private static final long MIN_PERIOD_MILLIS = 1000;
    private static final long MAX_PERIOD_MILLIS = Duration.ofDays(36_500).toMillis();

    /** A month, a day or an hour, such as 2027/01, 2027-01-08 or 20270108/13. A change of it needs a new log version. */
    private static final Pattern DATE_PATH_END = Pattern.compile(
            "(?<!\\d)20\\d\\d(?:[-_/.](?:0[1-9]|1[0-2])|[-_/.]?(?:0[1-9]|1[0-2])[-_/.]?[0-3]\\d(?:[-_/.T]?[0-2]\\d)?)$");

    private static final int MAX_DATE_NAME_COUNT = 4;

    private final Namespace namespace;

    Retention(Namespace namespace) {
        this.namespace = namespace;
    }

    /** Returns whether {@code file} has been closed for {@code periodMillis} at the expiry clock {@code clockMillis}. */
    public static boolean hasExpired(FileInode file, long periodMillis, long clockMillis) {
        return !file.isOpen() && clockMillis - file.retentionStartMillis() > periodMillis;
    }

    public RetentionStatus describeRetention(FilePath path, long clockMillis) throws LeaseFsException {
        Inode inode = namespace.resolvePath(path);
        DirectoryInode directory = findPolicyDirectory(inode);
        RetentionStatus.Builder status =
                RetentionStatus.newBuilder().setIsHeld(namespace.getHolds().isHeld(inode));
        if (directory == null) {
            return status.build();
        }
        status.setDirectoryPath(namespace.describeInode(directory));
        long periodMillis = directory.retentionMillis();
        if (periodMillis == FOREVER) {
            return status.setPolicy(RetentionPolicy.newBuilder().setKeepsForever(true))
                    .build();
        }
        if (inode instanceof FileInode file && !file.isOpen() && !status.getIsHeld()) {
            status.setRemainingMillis(Math.max(0, file.retentionStartMillis() + periodMillis - clockMillis));
        }
        return status.setPolicy(RetentionPolicy.newBuilder().setPeriodMillis(periodMillis))
                .build();
    }

    void setPolicy(SetRetention request) throws LeaseFsException {
        FilePath path = FilePath.parse(request.getPath());
        RetentionPolicy policy = request.getPolicy();
        long periodMillis = policy.getPeriodMillis();
        if (policy.hasPeriodMillis() && (periodMillis < MIN_PERIOD_MILLIS || periodMillis > MAX_PERIOD_MILLIS)) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT,
                    "the retention period must be between 1s and 36500d, got %d ms",
                    periodMillis);
        }
        if (!(namespace.resolvePath(path) instanceof DirectoryInode directory)) {
            throw LeaseFsException.create(ErrorCode.NOT_DIRECTORY, "%s is not a directory", path);
        }
        long retentionMillis = policy.getKeepsForever() ? FOREVER : periodMillis;
        namespace.putDirectory(directory.withRetention(retentionMillis));
        namespace
                .getPolicyCounts()
                .addMarks(directory.id(), Long.signum(retentionMillis) - Long.signum(directory.retentionMillis()));
    }

    /** Skips the candidates that were reopened, moved, deleted, held or given a longer period after the leader chose them. */
    void expireFiles(List<Long> fileIds, long timeMillis) {
        for (long fileId : fileIds) {
            FileInode file = namespace.findLiveFile(fileId);
            DirectoryInode directory = file == null ? null : findPolicyDirectory(file);
            if (file != null
                    && directory != null
                    && !namespace.getHolds().isHeld(file)
                    && hasExpired(file, directory.retentionMillis(), namespace.getExpiryClockMillis())) {
                namespace.moveToTrash(file, getRestorablePath(file), DeletionCause.EXPIRED, timeMillis);
                if (namespace.getLogFormatVersion() >= LogFormat.VERSION_8) {
                    removeDateDirectories(file.parentId(), timeMillis);
                }
            }
        }
    }

    /** Any other empty directory stays, because a writer may expect it. The file's expiry has shown that no hold covers these. */
    private void removeDateDirectories(long directoryId, long timeMillis) {
        DirectoryInode directory = namespace.getDirectory(directoryId);
        long parentPathLength = directory.childIds().isEmpty() ? measurePathLength(directory.parentId()) : 0;
        while (directory.childIds().isEmpty()
                && !isProtected(directory)
                && hasDatePath(directory, parentPathLength > FilePath.MAX_PATH_BYTES ? 1 : MAX_DATE_NAME_COUNT)) {
            directory = namespace.removeEmptyDirectory(directory, 1, timeMillis);
            parentPathLength -= directory.name().length() + 1;
        }
    }

    /** An S3 write cannot create a missing bucket, which is any directory in the root. */
    private boolean isProtected(DirectoryInode directory) {
        return namespace.getPolicyCounts().containsMark(directory)
                || directory.attributes().getIsExplicit()
                || (directory.parentId() == Inode.ROOT_ID && namespace.getLogFormatVersion() >= LogFormat.VERSION_9);
    }

    /** Examines only the last {@code nameCount} names of the path, so that the cost does not depend on the depth. */
    private boolean hasDatePath(DirectoryInode directory, int nameCount) {
        var pathEnd = new StringBuilder();
        Inode ancestor = directory;
        for (int count = 0; count < nameCount && ancestor.parentId() > 0; count++) {
            pathEnd.insert(0, ancestor.name()).insert(0, '/');
            ancestor = namespace.getInode(ancestor.parentId());
        }
        return DATE_PATH_END.matcher(pathEnd).find();
    }

    private long measurePathLength(long directoryId) {
        long length = 0;
        for (long id = directoryId; id > Inode.ROOT_ID; ) {
            Inode directory = namespace.getInode(id);
            length += directory.name().length() + 1;
            id = directory.parentId();
        }
        return length;
    }

    /** Renames of ancestors can make a path too long for a request. Its deepest directories are then omitted. */
    private String getRestorablePath(FileInode file) {
        String path = namespace.describeInode(file);
        byte[] pathBytes = path.getBytes(StandardCharsets.UTF_8);
        if (pathBytes.length <= FilePath.MAX_PATH_BYTES) {
            return path;
        }
        var prefix =
                new String(pathBytes, 0, FilePath.MAX_PATH_BYTES - FilePath.MAX_NAME_BYTES, StandardCharsets.UTF_8);
        return prefix.substring(0, prefix.lastIndexOf('/') + 1) + file.name();
    }

    private @Nullable DirectoryInode findPolicyDirectory(Inode inode) {
        for (Inode ancestor = inode; ; ancestor = namespace.getInode(ancestor.parentId())) {
            if (ancestor instanceof DirectoryInode directory && directory.retentionMillis() != INHERITED) {
                return directory;
            }
            if (ancestor.parentId() <= 0) {
                return null;
            }
        }
    }
}
