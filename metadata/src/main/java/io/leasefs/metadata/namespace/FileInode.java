package io.leasefs.metadata.namespace;

import static java.util.Objects.requireNonNull;

import io.leasefs.metadata.wire.UploadRecord;
import io.leasefs.protocol.ChunkVersions;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.CreateFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file. Each chunk index below {@code chunkCount} is open, if the lease lists it, and sealed otherwise. Any
 * thread may read a safely published instance.
 *
 * @param changeTimeMillis the wall clock when it got its name or its modification time was set, or 0 if that is unknown
 * @param retentionStartMillis the {@linkplain Namespace#getExpiryClockMillis expiry clock} at the last close or restore
 * @param epoch raised by every lease grant and revocation
 * @param flushPoint the logged flush point, which is the length of a closed file
 * @param chunkCount the next chunk index
 * @param lease null if the file is closed
 * @param upload null unless the file was created as resumable and has not been taken over
 * @param isEndUnproven a recovery has closed the file without a proof of its length. An append keeps the mark.
 */
public record FileInode(
        long id,
        long parentId,
        String name,
        long modificationTimeMillis,
        long changeTimeMillis,
        long retentionStartMillis,
        long epoch,
        long flushPoint,
        int chunkCount,
        SealedExtents extents,
        @Nullable Lease lease,
        @Nullable UploadRecord upload,
        boolean isEndUnproven)
        implements Inode {

    /** Creates a file that has not had a name yet. */
    FileInode(
            long id,
            long parentId,
            String name,
            long modificationTimeMillis,
            long retentionStartMillis,
            long epoch,
            long flushPoint,
            int chunkCount,
            SealedExtents extents,
            @Nullable Lease lease,
            @Nullable UploadRecord upload) {
        this(
                id,
                parentId,
                name,
                modificationTimeMillis,
                0,
                retentionStartMillis,
                epoch,
                flushPoint,
                chunkCount,
                extents,
                lease,
                upload,
                false);
    }

    /** Returns whether a writer holds the lease or the file is in recovery. */
    public boolean isOpen() {
        return lease != null;
    }

    public boolean isRecovering() {
        return lease != null && lease.isRevoked();
    }

    /** Returns whether a raise of the generation started this file's recovery. Otherwise the previous epoch is a lease grant of the same generation. */
    public boolean isRestored() {
        return isRecovering() && IdAllocator.getEpochGeneration(epoch - 1) < IdAllocator.getEpochGeneration(epoch);
    }

    /** Returns whether this is an unpublished file that a revocation of its lease removes, rather than moves to the trash. */
    public boolean isRemovedOnRevocation() {
        CreateFile publication = lease == null ? null : lease.publication();
        return publication != null && upload == null && !(publication.getKeepIncomplete() && chunkCount > 0);
    }

    /**
     * Returns whether {@code version} proves that a replica with the id of an open chunk is from another lease than that chunk.
     * A log that had lost edits may have issued the id twice.
     */
    public boolean isOfOtherLease(long version) {
        long leaseEpoch = isRestored() ? requireNonNull(lease).interruptedEpoch() : epoch;
        return ChunkVersions.areOfDifferentLeases(version, leaseEpoch)
                || IdAllocator.getEpochGeneration(version) < IdAllocator.getEpochGeneration(leaseEpoch);
    }

    /** Returns the open chunks in index order. */
    public List<AddChunk> getOpenChunks() {
        return lease == null ? List.of() : lease.openChunks();
    }

    /** Returns the open chunk with this index, or null if that chunk is sealed or was never added. */
    public @Nullable AddChunk findOpenChunk(int chunkIndex) {
        for (AddChunk chunk : getOpenChunks()) {
            if (chunk.getChunkIndex() == chunkIndex) {
                return chunk;
            }
        }
        return null;
    }

    /** Returns whether no chunk can be added under {@code leaseEpoch} any more. Once true, it stays true. */
    public boolean hasEpochEnded(long leaseEpoch) {
        return epoch > leaseEpoch || (epoch == leaseEpoch && (lease == null || lease.isRevoked()));
    }

    @Override
    public FileInode withLink(long parentId, String name) {
        return new FileInode(
                id,
                parentId,
                name,
                modificationTimeMillis,
                changeTimeMillis,
                retentionStartMillis,
                epoch,
                flushPoint,
                chunkCount,
                extents,
                lease,
                upload,
                isEndUnproven);
    }

    FileInode withChangeTime(long timeMillis) {
        return new FileInode(
                id,
                parentId,
                name,
                modificationTimeMillis,
                timeMillis,
                retentionStartMillis,
                epoch,
                flushPoint,
                chunkCount,
                extents,
                lease,
                upload,
                isEndUnproven);
    }

    FileInode withLease(long epoch, int chunkCount, @Nullable Lease lease) {
        return new FileInode(
                id,
                parentId,
                name,
                modificationTimeMillis,
                changeTimeMillis,
                retentionStartMillis,
                epoch,
                flushPoint,
                chunkCount,
                extents,
                lease,
                upload,
                isEndUnproven);
    }

    FileInode withUpload(@Nullable UploadRecord upload) {
        return new FileInode(
                id,
                parentId,
                name,
                modificationTimeMillis,
                changeTimeMillis,
                retentionStartMillis,
                epoch,
                flushPoint,
                chunkCount,
                extents,
                lease,
                upload,
                isEndUnproven);
    }

    FileInode withRetentionStart(long clockMillis) {
        return new FileInode(
                id,
                parentId,
                name,
                modificationTimeMillis,
                changeTimeMillis,
                clockMillis,
                epoch,
                flushPoint,
                chunkCount,
                extents,
                lease,
                upload,
                isEndUnproven);
    }

    FileInode withUnprovenEnd() {
        return new FileInode(
                id,
                parentId,
                name,
                modificationTimeMillis,
                changeTimeMillis,
                retentionStartMillis,
                epoch,
                flushPoint,
                chunkCount,
                extents,
                lease,
                upload,
                true);
    }

    FileInode withContent(long timeMillis, long flushPoint, SealedExtents extents, @Nullable Lease lease) {
        return new FileInode(
                id,
                parentId,
                name,
                timeMillis,
                changeTimeMillis,
                retentionStartMillis,
                epoch,
                flushPoint,
                chunkCount,
                extents,
                lease,
                upload,
                isEndUnproven);
    }
}
