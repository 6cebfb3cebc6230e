package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LeaseRange;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.SimulatedHost;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The promises of a restore. A file that was open at the backup gets every acknowledged byte of that lease, and every other
 * acknowledged byte of a file that no log has deleted is in some file. No file mixes leases or ends inside a flush, and no chunk of
 * an earlier generation gets another extent or version.
 */
final class SalvageChecker {
    private static final String DURABILITY = "restore-durability";
    private static final String CONTENT = "restore-content";
    private static final String IMMUTABILITY = "restore-immutability";

    /** What one writer of any log has written. */
    static final class LeaseModel {
        private final FileLease lease;
        private final long startOffset;
        private final Set<Long> flushPoints = new HashSet<>();
        private final RangeSet<Long> foundRanges = TreeRangeSet.create();
        private ByteString bytes = ByteString.EMPTY;
        private long acknowledgedLength;

        private LeaseModel(FileLease lease, long startOffset) {
            this.lease = lease;
            this.startOffset = startOffset;
            acknowledgedLength = startOffset;
        }

        void addBytes(byte[] newBytes) {
            bytes = bytes.concat(ByteString.copyFrom(newBytes));
        }

        void addFlushPoint() {
            flushPoints.add(startOffset + bytes.size());
        }

        void recordAcknowledgement(long length) {
            acknowledgedLength = Math.max(acknowledgedLength, length);
        }

        @Override
        public String toString() {
            return "epoch " + lease.getEpoch() + " of file " + lease.getFileId();
        }
    }

    /** The file that a writer wrote, and its offset of the first byte of a file under {@code /salvaged}. */
    private record Origin(long fileId, long offset) {}

    private record Grantee(SimulatedHost host, long fileId) {}

    private final SimulatedCluster cluster;
    private final ListMultimap<Long, LeaseModel> leasesByFileId = LinkedListMultimap.create();
    private final Map<Grantee, FileLease> grantsByGrantee = new HashMap<>();
    private final Map<Long, Origin> originsByFileId = new HashMap<>();
    private final Set<Long> deletedFileIds = new HashSet<>();

    /** The files under {@code /salvaged} that are named unflushed, or whose source was destroyed during the copy. */
    private final Set<Long> unflushedFileIds = new HashSet<>();

    private final Map<Long, Long> sourceLengthsByFileId = new HashMap<>();

    /** The files of the state in which the generation was last raised. */
    private final Map<Long, FileInode> restoredFilesById = new HashMap<>();

    SalvageChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.observeEdits(this::checkEdit);
        cluster.getNetwork().observeDeliveries(envelope -> {
            if (envelope.message() instanceof MetadataResponse response
                    && response.getEditResult().hasLease()) {
                FileLease lease = response.getEditResult().getLease().getLease();
                grantsByGrantee.put(new Grantee(envelope.destination(), lease.getFileId()), lease);
            }
        });
    }

    LeaseModel addLease(SimulatedHost host, AsyncWriter writer) {
        var lease = new LeaseModel(
                requireNonNull(grantsByGrantee.get(new Grantee(host, writer.getFileId()))), writer.getPosition());
        leasesByFileId.put(writer.getFileId(), lease);
        return lease;
    }

    /** Returns whether any log has deleted the file, so that a backup may list it without its bytes. */
    boolean wasDeleted(long fileId) {
        return deletedFileIds.contains(fileId);
    }

    /** Checks the content of a closed file, and records which bytes it holds. */
    void checkFile(FileInode file, String path, ByteString content) {
        Origin origin = getOrigin(file.id());
        checkInvariant(
                matchLeases(origin, content, !unflushedFileIds.contains(file.id())),
                CONTENT,
                "the %d bytes of %s are not the flushed bytes of consecutive leases of %s",
                content.size(),
                path,
                origin);
    }

    /** Must follow {@link #checkFile} for all files. */
    void checkAcknowledgedBytes() {
        for (LeaseModel lease : leasesByFileId.values()) {
            RangeSet<Long> missingRanges = lease.foundRanges
                    .complement()
                    .subRangeSet(Range.closedOpen(lease.startOffset, lease.acknowledgedLength));
            checkInvariant(
                    missingRanges.isEmpty() || wasDeleted(lease.lease.getFileId()),
                    DURABILITY,
                    "no file holds the acknowledged bytes %s of %s",
                    missingRanges,
                    lease);
        }
    }

    /** Matches {@code content} from its end. Each lease but the last ends at a flush point. */
    private boolean matchLeases(Origin origin, ByteString content, boolean needsFlushPoint) {
        long endOffset = origin.offset() + content.size();
        for (LeaseModel lease : leasesByFileId.get(origin.fileId())) {
            long startOffset = Math.max(origin.offset(), lease.startOffset);
            int prefixLength = (int) (startOffset - origin.offset());
            if (startOffset < endOffset
                    && endOffset <= lease.startOffset + lease.bytes.size()
                    && (!needsFlushPoint || lease.flushPoints.contains(endOffset))
                    && lease.bytes
                            .substring((int) (startOffset - lease.startOffset))
                            .startsWith(content.substring(prefixLength))
                    && matchLeases(origin, content.substring(0, prefixLength), true)) {
                lease.foundRanges.add(Range.closedOpen(startOffset, endOffset));
                return true;
            }
        }
        return content.isEmpty();
    }

    private Origin getOrigin(long fileId) {
        return originsByFileId.getOrDefault(fileId, new Origin(fileId, 0));
    }

    private void checkEdit(Edit edit, MetadataResponse response) {
        MetadataState state = cluster.getCommittedState();
        leasesByFileId.keySet().stream().filter(state::isFileDeleted).forEach(deletedFileIds::add);
        if (response.hasFailure()) {
            return;
        }
        if (edit.hasRaiseGeneration()) {
            restoredFilesById.clear();
            cluster.listFiles().forEach(file -> restoredFilesById.put(file.id(), file));
        } else if (edit.hasCreateSalvagedFile()) {
            LeaseRange source = edit.getCreateSalvagedFile().getSource();
            Origin origin = getOrigin(source.getFileId());
            long fileId = cluster.listFiles().getLast().id();
            sourceLengthsByFileId.put(fileId, source.getEndOffset() - source.getStartOffset());
            if (edit.getCreateSalvagedFile().getIsUnflushed()) {
                unflushedFileIds.add(fileId);
            }
            originsByFileId.put(fileId, new Origin(origin.fileId(), origin.offset() + source.getStartOffset()));
        } else if (edit.hasFinishSalvage()) {
            checkClose(requireNonNull(
                    state.getNamespace().findFile(edit.getFinishSalvage().getFileId())));
        }
    }

    private void checkClose(FileInode file) {
        checkInvariant(file.isEndUnproven(), CONTENT, "salvaged file %d is not marked end_unproven", file.id());
        if (file.flushPoint() < sourceLengthsByFileId.getOrDefault(file.id(), 0L)) {
            unflushedFileIds.add(file.id());
        }
        FileInode restoredFile = restoredFilesById.get(file.id());
        if (restoredFile == null || restoredFile.getSalvage().hasSource()) {
            return;
        }
        SealedExtents extents = file.extents();
        SealedExtents restoredExtents = restoredFile.extents();
        for (int index = 0; index < extents.getCount(); index++) {
            checkInvariant(
                    extents.isEmpty(index)
                            || (index < restoredFile.chunkCount()
                                    ? extents.getVersion(index) == restoredExtents.getVersion(index)
                                            && extents.getEndOffset(index) == restoredExtents.getEndOffset(index)
                                    : extents.getVersion(index) == file.epoch()),
                    IMMUTABILITY,
                    "chunk %d of file %d is neither a copy nor as in the backup",
                    index,
                    file.id());
        }
        long interruptedEpoch = requireNonNull(restoredFile.lease()).interruptedEpoch();
        leasesByFileId.get(file.id()).stream()
                .filter(lease ->
                        ChunkVersion.of(interruptedEpoch).mayBeOfLease(ChunkVersion.of(lease.lease.getEpoch())))
                .forEach(lease -> checkInvariant(
                        file.flushPoint() >= lease.acknowledgedLength || wasDeleted(file.id()),
                        DURABILITY,
                        "%s ends at %d, below its acknowledged length %d",
                        lease,
                        file.flushPoint(),
                        lease.acknowledgedLength));
    }
}
