package io.leasefs.metadata.namespace;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.wire.SalvageRecord;
import io.leasefs.metadata.wire.UploadRecord;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.CaptureRun;
import io.leasefs.protocol.wire.CreateFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A file. Each chunk index below {@code chunkCount} is open or reserved, if the lease lists it, and sealed otherwise. Any
 * thread may read a safely published instance.
 *
 * @param changeTimeMillis the wall clock when it got its name or its modification time was set, or 0 if that is unknown
 * @param retentionStartMillis the {@linkplain Namespace#getExpiryClockMillis expiry clock} at the last close or restore
 * @param epoch raised by every lease grant and revocation
 * @param flushPoint the logged flush point, which is the length of a closed file
 * @param chunkCount the next chunk index
 * @param lease null if the file is closed
 * @param upload null unless the file was created as resumable or written through S3, and has not been taken over
 * @param isEndUnproven a recovery has closed the file without a proof of its length. An append keeps the mark.
 * @param packedCaptureRun with {@code encodedCaptureRuns}, the fields of a {@link CaptureSummary}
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
        boolean isEndUnproven,
        long packedCaptureRun,
        ByteString encodedCaptureRuns)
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
                false,
                0,
                ByteString.EMPTY);
    }

    /** Returns whether a writer holds the lease or the file is in recovery. */
    public boolean isOpen() {
        return lease != null;
    }

    public boolean isRecovering() {
        return lease != null && lease.isRevoked();
    }

    /** Returns whether the file was open at a raise of the generation, or is being filled with the bytes of a lost log. */
    public boolean isSalvaging() {
        return isRecovering() && ChunkVersion.of(epoch).isFirstOfGeneration();
    }

    /** Returns whether this log has revoked the lease of one of its own writers. */
    public boolean needsLeaseRecovery() {
        return isRecovering() && !isSalvaging();
    }

    /** Returns the default instance unless the salvage of the file has logged a step. */
    public SalvageRecord getSalvage() {
        return lease == null || lease.salvage() == null ? SalvageRecord.getDefaultInstance() : lease.salvage();
    }

    /** Returns whether this is an unpublished file that a revocation of its lease removes, rather than moves to the trash. */
    public boolean isRemovedOnRevocation() {
        CreateFile publication = lease == null ? null : lease.publication();
        return publication != null && upload == null && !(publication.getKeepIncomplete() && chunkCount > 0);
    }

    /** Returns whether the chunk has been issued, and is neither open nor reserved. It may be empty. */
    public boolean isChunkSealed(int chunkIndex) {
        return chunkIndex < chunkCount && findOpenChunk(chunkIndex) == null && !isChunkReserved(chunkIndex);
    }

    /** Returns whether the leader is filling the chunk with copies. */
    public boolean isChunkReserved(int chunkIndex) {
        SalvageRecord salvage = getSalvage();
        return chunkIndex >= salvage.getFirstChunkIndex()
                && chunkIndex - salvage.getFirstChunkIndex() < salvage.getChunkCount();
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
                isEndUnproven,
                packedCaptureRun,
                encodedCaptureRuns);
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
                isEndUnproven,
                packedCaptureRun,
                encodedCaptureRuns);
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
                isEndUnproven,
                packedCaptureRun,
                encodedCaptureRuns);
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
                isEndUnproven,
                packedCaptureRun,
                encodedCaptureRuns);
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
                isEndUnproven,
                packedCaptureRun,
                encodedCaptureRuns);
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
                true,
                packedCaptureRun,
                encodedCaptureRuns);
    }

    public List<CaptureRun> listCaptureRuns() {
        return new CaptureSummary(packedCaptureRun, encodedCaptureRuns).listRuns(flushPoint);
    }

    FileInode withContent(long timeMillis, long flushPoint, SealedExtents extents, @Nullable Lease lease) {
        return withContent(timeMillis, flushPoint, extents, lease, List.of());
    }

    /** {@code newRuns} replace the capture runs from the start of the first one on. */
    FileInode withContent(
            long timeMillis, long flushPoint, SealedExtents extents, @Nullable Lease lease, List<CaptureRun> newRuns) {
        List<CaptureRun> runs = listCaptureRuns();
        if (!newRuns.isEmpty()) {
            // A merged run can cover bytes of an earlier lease too.
            runs = CaptureSummary.truncateRuns(runs, newRuns.getFirst().getStartOffset());
        }
        runs.addAll(newRuns);
        CaptureSummary summary = CaptureSummary.fromRuns(runs, flushPoint);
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
                isEndUnproven,
                summary.packedRun(),
                summary.encodedRuns());
    }
}
