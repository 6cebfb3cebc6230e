package io.leasefs.metadata.namespace;

import static io.leasefs.metadata.namespace.FileEditor.checkEdit;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.common.collect.ImmutableList;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.wire.AcceptSalvageLoss;
import io.leasefs.metadata.wire.CreateSalvagedFile;
import io.leasefs.metadata.wire.FinishSalvage;
import io.leasefs.metadata.wire.LeaseRange;
import io.leasefs.metadata.wire.ReserveSalvageChunks;
import io.leasefs.metadata.wire.SalvageRecord;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * The edits with which a leader copies the bytes of a lost log into files.
 *
 * <p>Invariant: a chunk index is reserved once, and no sealed chunk is cut. All sealed replicas with one chunk id and version
 * therefore hold the logged extent, whichever backup is restored next.
 */
final class SalvageEditor {
    private static final String DIRECTORY = "/salvaged";

    /** Leaves room for the ids and offsets that precede it. */
    private static final int MAX_SOURCE_NAME_BYTES = 160;

    private final Namespace namespace;
    private final IdAllocator idAllocator;
    private final FileEditor fileEditor;
    private final SalvagedRanges salvagedRanges;

    SalvageEditor(Namespace namespace, IdAllocator idAllocator, FileEditor fileEditor, SalvagedRanges salvagedRanges) {
        this.namespace = namespace;
        this.idAllocator = idAllocator;
        this.fileEditor = fileEditor;
        this.salvagedRanges = salvagedRanges;
    }

    /** Returns what the salvage of {@code file} keeps in the next generation. */
    static @Nullable SalvageRecord restartSalvage(FileInode file) {
        return file.getSalvage().hasSource()
                ? SalvageRecord.newBuilder()
                        .setSource(file.getSalvage().getSource())
                        .build()
                : null;
    }

    void createFile(CreateSalvagedFile request, long timeMillis) throws LeaseFsException {
        LeaseRange source = request.getSource();
        checkEdit(
                request.getGeneration() == idAllocator.getGeneration() && request.getGeneration() > 0,
                "generation is %d, expected %d",
                request.getGeneration(),
                idAllocator.getGeneration());
        checkEdit(
                source.getStartOffset() >= 0
                        && source.getStartOffset() < source.getEndOffset()
                        && !salvagedRanges.intersectsRange(source),
                "range [%d, %d) of file %d is empty or salvaged already",
                source.getStartOffset(),
                source.getEndOffset(),
                source.getFileId());
        Namespace.Target target = namespace.findFileTarget(CreateFile.newBuilder()
                .setPath(findFreePath(request))
                .setCreateParents(true)
                .build());
        Lease lease = new Lease(Lease.NO_SESSION_ID, ImmutableList.of(), null)
                .withSalvage(SalvageRecord.newBuilder().setSource(source).build());
        var file = new FileInode(
                idAllocator.allocateInodeId(),
                Inode.NO_PARENT_ID,
                "",
                timeMillis,
                namespace.getExpiryClockMillis(),
                ChunkVersion.getFirst(request.getGeneration()).value(),
                0,
                0,
                SealedExtents.EMPTY,
                lease,
                null);
        namespace.linkFile(file, target, timeMillis);
        salvagedRanges.addRange(source);
    }

    void reserveChunks(ReserveSalvageChunks request) throws LeaseFsException {
        FileInode file = getSalvagingFile(request.getFileId(), request.getEpoch());
        int firstIndex = request.getFirstChunkIndex();
        checkEdit(
                firstIndex >= file.chunkCount()
                        && request.getChunkCount() >= 0
                        && request.getChunkCount() <= FileEditor.MAX_CHUNKS_PER_FILE - firstIndex,
                "%d chunks from index %d are not between the chunk count %d and the limit of %d",
                request.getChunkCount(),
                firstIndex,
                file.chunkCount(),
                FileEditor.MAX_CHUNKS_PER_FILE);
        SalvageRecord salvage = file.getSalvage().toBuilder()
                .setFirstChunkIndex(firstIndex)
                .setChunkCount(request.getChunkCount())
                .build();
        namespace.putFile(file.withLease(
                file.epoch(),
                firstIndex + request.getChunkCount(),
                requireNonNull(file.lease()).withSalvage(salvage)));
    }

    void acceptLoss(AcceptSalvageLoss request) throws LeaseFsException {
        FileInode file = getSalvagingFile(request.getFileId(), request.getEpoch());
        checkEdit(request.getLength() >= 0, "length %d is negative", request.getLength());
        SalvageRecord salvage = file.getSalvage().toBuilder()
                .setAcceptedLength(request.getLength())
                .build();
        namespace.putFile(file.withContent(
                file.modificationTimeMillis(),
                Math.min(file.flushPoint(), request.getLength()),
                file.extents(),
                requireNonNull(file.lease()).withSalvage(salvage)));
    }

    void finishSalvage(FinishSalvage request, long timeMillis) throws LeaseFsException {
        FileInode file = getSalvagingFile(request.getFileId(), request.getEpoch());
        SealedExtents extents = replaceTail(file, request);
        long length = extents.getLength();
        checkEdit(length >= file.flushPoint(), "length %d is below the flush point %d", length, file.flushPoint());
        if (file.getSalvage().hasSource()) {
            LeaseRange source = file.getSalvage().getSource();
            checkEdit(
                    length <= source.getEndOffset() - source.getStartOffset(),
                    "length %d exceeds the source's",
                    length);
            salvagedRanges.removeRange(source.toBuilder()
                    .setStartOffset(source.getStartOffset() + length)
                    .build());
        } else {
            salvagedRanges.addRange(LeaseRange.newBuilder()
                    .setFileId(file.id())
                    .setEpoch(request.getSourceEpoch())
                    .setStartOffset(request.getKeptLength())
                    .setEndOffset(length)
                    .build());
        }
        namespace.putFile(
                fileEditor.createClosedFile(file, extents, length, timeMillis).withUnprovenEnd());
    }

    private static SealedExtents replaceTail(FileInode file, FinishSalvage request) throws LeaseFsException {
        SealedExtents extents = file.extents();
        long keptLength = request.getKeptLength();
        checkEdit(
                keptLength == extents.getStartOffset(extents.findChunk(keptLength)),
                "kept_length %d is not the end of a chunk",
                keptLength);
        extents = extents.truncateTo(keptLength);
        for (ChunkSeal seal : request.getSealsList()) {
            long byteCount = seal.getEndOffset() - seal.getStartOffset();
            checkEdit(
                    file.isChunkReserved(seal.getChunkIndex()) && seal.getChunkIndex() >= extents.getCount(),
                    "chunk %d is not reserved, or its seal is out of order",
                    seal.getChunkIndex());
            checkEdit(
                    seal.getStartOffset() == extents.getLength()
                            && byteCount > 0
                            && byteCount <= MetadataSettings.MAX_CHUNK_SIZE_BYTES,
                    "extent [%d, %d) of chunk %d must start at %d and fit in a chunk",
                    seal.getStartOffset(),
                    seal.getEndOffset(),
                    seal.getChunkIndex(),
                    extents.getLength());
            extents = extents.appendChunk(seal.getChunkIndex(), seal.getEndOffset(), file.epoch());
        }
        return extents;
    }

    private FileInode getSalvagingFile(long fileId, long epoch) throws LeaseFsException {
        FileInode file = namespace.findFile(fileId);
        if (file == null || !file.isSalvaging() || file.epoch() != epoch) {
            throw LeaseFsException.create(
                    ErrorCode.LEASE_LOST, "file %d is not being salvaged at epoch %d", fileId, epoch);
        }
        return file;
    }

    private String findFreePath(CreateSalvagedFile request) throws LeaseFsException {
        LeaseRange source = request.getSource();
        String prefix = DIRECTORY + "/" + source.getFileId() + "-" + source.getEpoch() + "-" + source.getStartOffset()
                + (request.getIsUnflushed() ? "-unflushed" : "");
        String suffix = describeSourceName(source.getFileId());
        String path = prefix + suffix;
        for (int number = 2; namespace.findPath(FilePath.parse(path)) != null; number++) {
            path = prefix + "-copy" + number + suffix;
        }
        return path;
    }

    /** A reissued id may have named another file in the lost log. The name of a file in the trash is its path. */
    private String describeSourceName(long fileId) {
        FileInode file = namespace.findFile(fileId);
        String name = file == null || idAllocator.isInodeIdReissued(fileId)
                ? ""
                : file.name().substring(file.name().lastIndexOf('/') + 1);
        return name.isEmpty() || Utf8.encodedLength(name) > MAX_SOURCE_NAME_BYTES ? "" : "-" + name;
    }
}
