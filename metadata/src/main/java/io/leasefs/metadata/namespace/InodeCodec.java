package io.leasefs.metadata.namespace;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import io.leasefs.metadata.wire.DirectoryAttributes;
import io.leasefs.metadata.wire.FileRecord;
import io.leasefs.metadata.wire.InodeRecord;
import io.leasefs.metadata.wire.LeaseRecord;
import io.leasefs.metadata.wire.TrashEntryRecord;
import io.leasefs.protocol.wire.DeletionCause;

/** Converts between inodes and their records in an image. */
final class InodeCodec {
    private InodeCodec() {}

    static InodeRecord encodeInode(Inode inode) {
        InodeRecord.Builder record = InodeRecord.newBuilder()
                .setId(inode.id())
                .setParentId(inode.parentId())
                .setName(inode.name())
                .setModificationTimeMillis(inode.modificationTimeMillis());
        if (inode instanceof FileInode file) {
            FileRecord.Builder fileRecord = FileRecord.newBuilder()
                    .setEpoch(file.epoch())
                    .setRetentionStartMillis(file.retentionStartMillis())
                    .setFlushPoint(file.flushPoint())
                    .setIsEndUnproven(file.isEndUnproven())
                    .setPackedCaptureRun(file.packedCaptureRun())
                    .setEncodedCaptureRuns(file.encodedCaptureRuns())
                    .setChunkCount(file.chunkCount());
            file.extents().encodeInto(fileRecord);
            if (file.lease() != null) {
                fileRecord.setLease(encodeLease(file.lease()));
            }
            if (file.upload() != null) {
                fileRecord.setUpload(file.upload());
            }
            record.setFile(fileRecord).setChangeTimeMillis(file.changeTimeMillis());
        } else if (inode instanceof DirectoryInode directory) {
            record.setRetentionMillis(directory.retentionMillis()).setChangeTimeMillis(directory.changeTimeMillis());
            if (!directory.attributes().equals(DirectoryAttributes.getDefaultInstance())) {
                record.setDirectoryAttributes(directory.attributes());
            }
        } else if (inode instanceof TrashEntry entry) {
            record.setTrashEntry(TrashEntryRecord.newBuilder()
                    .setContentId(entry.contentId())
                    .setDeletionClockMillis(entry.deletionClockMillis())
                    .setCause(entry.cause())
                    .setSize(entry.size()));
        }
        return record.build();
    }

    static Inode decodeInode(InodeRecord record) {
        if (record.hasTrashEntry()) {
            TrashEntryRecord entry = record.getTrashEntry();
            checkArgument(
                    entry.getCause() != DeletionCause.UNRECOGNIZED,
                    "trash entry %s has an unknown cause",
                    record.getId());
            return new TrashEntry(
                    record.getId(),
                    record.getName(),
                    record.getModificationTimeMillis(),
                    entry.getContentId(),
                    entry.getDeletionClockMillis(),
                    entry.getCause(),
                    entry.getSize());
        }
        if (!record.hasFile()) {
            return new DirectoryInode(
                            record.getId(), record.getParentId(), record.getName(), record.getModificationTimeMillis())
                    .withRetention(record.getRetentionMillis())
                    .withAttributes(record.getDirectoryAttributes())
                    .withChangeTime(record.getChangeTimeMillis());
        }
        FileRecord file = record.getFile();
        return new FileInode(
                record.getId(),
                record.getParentId(),
                record.getName(),
                record.getModificationTimeMillis(),
                record.getChangeTimeMillis(),
                file.getRetentionStartMillis(),
                file.getEpoch(),
                file.getFlushPoint(),
                file.getChunkCount(),
                SealedExtents.decodeFrom(file),
                file.hasLease() ? decodeLease(file.getLease()) : null,
                file.hasUpload() ? UploadEditor.internRecord(file.getUpload()) : null,
                file.getIsEndUnproven(),
                file.getPackedCaptureRun(),
                file.getEncodedCaptureRuns());
    }

    private static LeaseRecord encodeLease(Lease lease) {
        LeaseRecord.Builder record = LeaseRecord.newBuilder()
                .setSessionId(lease.sessionId())
                .addAllOpenChunks(lease.openChunks())
                .setInterruptedEpoch(lease.interruptedEpoch());
        if (lease.publication() != null) {
            record.setPublication(lease.publication());
        }
        if (lease.salvage() != null) {
            record.setSalvage(lease.salvage());
        }
        return record.build();
    }

    private static Lease decodeLease(LeaseRecord record) {
        return new Lease(
                record.getSessionId(),
                ImmutableList.copyOf(record.getOpenChunksList()),
                record.hasPublication() ? record.getPublication() : null,
                record.getInterruptedEpoch(),
                record.hasSalvage() ? record.getSalvage() : null);
    }
}
