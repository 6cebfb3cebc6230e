package io.leasefs.metadata.namespace;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import io.leasefs.metadata.wire.DirectoryAttributes;
import io.leasefs.metadata.wire.MultipartUploadRecord;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.Utf8Order;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.CompletedUpload;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ListMultipartUploads;
import io.leasefs.protocol.wire.ListParts;
import io.leasefs.protocol.wire.MultipartUploadPage;
import io.leasefs.protocol.wire.ObjectAttributes;
import io.leasefs.protocol.wire.PartPage;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The multipart uploads of the S3 API. Each is a directory without a parent, whose files are its parts, so repair and images
 * treat a part like any file, and no path reaches it. The indexes by path, by owner and by age are derived from the inodes.
 */
public final class MultipartUploads {
    private static final int MAX_PAGE_SIZE = 1000;
    private static final int MAX_PAGE_BYTES = 256 << 10;
    private static final int MAX_EXPIRIES_PER_EDIT = 256;

    private record PathKey(String path, long uploadId, ByteString ownerTokenHash) {
        static final Comparator<PathKey> PATH_ORDER =
                Comparator.comparing(PathKey::path, Utf8Order::compareStrings).thenComparingLong(PathKey::uploadId);

        PathKey(DirectoryInode upload) {
            this(upload.name(), upload.id(), getRecord(upload).getOwnerTokenHash());
        }
    }

    private record ActivityKey(long clockMillis, long uploadId) {}

    private final TreeSet<PathKey> pathKeys = new TreeSet<>(PathKey.PATH_ORDER);
    private final TreeSet<PathKey> ownerKeys =
            new TreeSet<>(Comparator.comparing(PathKey::ownerTokenHash, ByteString.unsignedLexicographicalComparator())
                    .thenComparing(PathKey.PATH_ORDER));
    private final TreeSet<ActivityKey> activityKeys =
            new TreeSet<>(Comparator.comparingLong(ActivityKey::clockMillis).thenComparingLong(ActivityKey::uploadId));
    private final CompletedUploads completedUploads = new CompletedUploads();
    private final Namespace namespace;

    MultipartUploads(Namespace namespace) {
        this.namespace = namespace;
    }

    /** Returns the upload with {@code uploadId}, or null. Its name is the path of its object. */
    public @Nullable DirectoryInode findUpload(long uploadId) {
        return namespace.findInode(uploadId) instanceof DirectoryInode upload
                        && upload.attributes().hasMultipartUpload()
                ? upload
                : null;
    }

    public boolean hasUploadIdleSince(long clockMillis) {
        return !activityKeys.isEmpty() && activityKeys.first().clockMillis() < clockMillis;
    }

    /** Unless {@code ownerTokenHash} is null, lists only the uploads of that token. */
    public MultipartUploadPage listUploads(ListMultipartUploads request, @Nullable ByteString ownerTokenHash) {
        ByteString startHash = requireNonNullElse(ownerTokenHash, ByteString.EMPTY);
        String prefix = request.getPathPrefix();
        PathKey position = Utf8Order.compareStrings(request.getStartAfterPath(), prefix) < 0
                ? new PathKey(prefix, 0, startHash)
                : new PathKey(request.getStartAfterPath(), request.getStartAfterUploadId(), startHash);
        MultipartUploadPage.Builder page = MultipartUploadPage.newBuilder();
        int pageBytes = 0;
        for (PathKey key : (ownerTokenHash == null ? pathKeys : ownerKeys).tailSet(position, false)) {
            if (!key.path().startsWith(prefix)
                    || (ownerTokenHash != null && !ownerTokenHash.equals(key.ownerTokenHash()))) {
                break;
            }
            if (page.getUploadsCount() >= Math.min(request.getMaxUploadCount(), MAX_PAGE_SIZE)
                    || pageBytes > MAX_PAGE_BYTES) {
                return page.setHasMore(true).build();
            }
            page.addUploadsBuilder()
                    .setPath(key.path())
                    .setUploadId(key.uploadId())
                    .setStartTimeMillis(
                            getRecord(namespace.getDirectory(key.uploadId())).getStartTimeMillis());
            pageBytes += key.path().length();
        }
        return page.build();
    }

    /** Unless {@code ownerTokenHash} is null, that token must have started the upload. */
    public PartPage listParts(ListParts request, @Nullable ByteString ownerTokenHash) throws LeaseFsException {
        FilePath path = FilePath.parse(request.getPath());
        CompletedUpload completion = completedUploads.findCompletion(path, request);
        if (completion != null) {
            return PartPage.newBuilder().setCompletion(completion).build();
        }
        DirectoryInode upload = resolveUpload(path, request.getUploadId());
        if (ownerTokenHash != null) {
            checkOwner(upload, ownerTokenHash);
        }
        PartPage.Builder page =
                PartPage.newBuilder().setUploadAttributes(getRecord(upload).getAttributes());
        LongIterator partIds = upload.iterateChildIdsAfter(formatPartName(request.getStartAfterPartNumber()));
        while (partIds.hasNext() && page.getPartsCount() < Math.min(request.getMaxPartCount(), MAX_PAGE_SIZE)) {
            var part = (FileInode) namespace.getInode(partIds.nextLong());
            ObjectAttributes attributes = requireNonNull(ObjectEditor.findAttributes(part));
            page.addPartsBuilder()
                    .setPartNumber(Integer.parseInt(part.name()))
                    .setFileId(part.id())
                    .setMd5(attributes.getMd5())
                    .setLength(part.flushPoint())
                    .setModificationTimeMillis(part.modificationTimeMillis())
                    .setChecksum(attributes.getChecksum());
        }
        return page.setHasMore(partIds.hasNext()).build();
    }

    CompletedUploads getCompletedUploads() {
        return completedUploads;
    }

    DirectoryInode resolveUpload(FilePath path, long uploadId) throws LeaseFsException {
        DirectoryInode upload = findUpload(uploadId);
        if (upload == null || !upload.name().equals(path.toString())) {
            throw LeaseFsException.create(
                    ErrorCode.NOT_FOUND,
                    "%s has no multipart upload %x; it was completed or aborted, or has expired",
                    path,
                    uploadId);
        }
        return upload;
    }

    static void checkOwner(DirectoryInode upload, ByteString tokenHash) throws LeaseFsException {
        if (!getRecord(upload).getOwnerTokenHash().equals(tokenHash)) {
            throw LeaseFsException.create(
                    ErrorCode.PERMISSION_DENIED,
                    "permission denied: another token started the upload of %s",
                    upload.name());
        }
    }

    /** Stores and indexes an upload that is not indexed. */
    void addUpload(DirectoryInode upload) {
        namespace.putInode(upload);
        var key = new PathKey(upload);
        pathKeys.add(key);
        ownerKeys.add(key);
        activityKeys.add(getActivityKey(upload));
    }

    /** Postpones the expiry of the upload, if it exists. */
    void recordActivity(long uploadId) {
        DirectoryInode upload = findUpload(uploadId);
        if (upload != null) {
            activityKeys.remove(getActivityKey(upload));
            DirectoryAttributes.Builder attributes = upload.attributes().toBuilder();
            attributes.getMultipartUploadBuilder().setActivityClockMillis(namespace.getExpiryClockMillis());
            addUpload(upload.withAttributes(attributes.build()));
        }
    }

    void putPart(DirectoryInode upload, int partNumber, FileInode part, long timeMillis) {
        String name = formatPartName(partNumber);
        if (namespace.findChild(upload, name) instanceof FileInode previousPart) {
            removePart(previousPart, timeMillis);
        }
        namespace.addChild(upload.id(), name, part.id(), timeMillis);
        namespace.putFile(part.withLink(upload.id(), name));
    }

    void removeParts(List<Long> fileIds, long timeMillis) {
        for (long fileId : fileIds) {
            FileInode part = namespace.findFile(fileId);
            if (part != null && findUpload(part.parentId()) != null) {
                removePart(part, timeMillis);
            }
        }
    }

    private void removePart(FileInode part, long timeMillis) {
        namespace.removeChild(part, timeMillis);
        namespace.removeFile(part);
    }

    void removeUpload(long uploadId) {
        DirectoryInode upload = namespace.getDirectory(uploadId);
        var key = new PathKey(upload);
        pathKeys.remove(key);
        ownerKeys.remove(key);
        activityKeys.remove(getActivityKey(upload));
        namespace.discardInode(upload.withAttributes(DirectoryAttributes.getDefaultInstance()));
    }

    void expireUploads(long clockMillis) {
        for (int count = 0; count < MAX_EXPIRIES_PER_EDIT && hasUploadIdleSince(clockMillis); count++) {
            removeUpload(activityKeys.first().uploadId());
        }
    }

    static MultipartUploadRecord getRecord(DirectoryInode upload) {
        return upload.attributes().getMultipartUpload();
    }

    private static ActivityKey getActivityKey(DirectoryInode upload) {
        return new ActivityKey(getRecord(upload).getActivityClockMillis(), upload.id());
    }

    /** The names sort as the numbers do. */
    private static String formatPartName(int partNumber) {
        return Strings.padStart(Integer.toString(Math.clamp(partNumber, 0, S3Names.MAX_PART_NUMBER)), 5, '0');
    }
}
