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
        while (directory.childIds().isEmpty()
                && !namespace.getPolicyCounts().containsMark(directory)
                && DATE_PATH_END.matcher(namespace.describeInode(directory)).find()) {
            namespace.removeChild(directory, timeMillis);
            namespace.discardInode(directory);
            namespace.reclaimInodes(1);
            directory = namespace.getDirectory(directory.parentId());
        }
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
