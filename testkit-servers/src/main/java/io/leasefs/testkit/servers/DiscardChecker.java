package io.leasefs.testkit.servers;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ChunkVersion;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.report.SliceReader;
import io.leasefs.protocol.wire.AddChunks;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.InvariantViolation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * P1 at each deletion and cut of a replica: a deletion of packets needs a command, and three servers must keep every byte
 * of the file that the step gives up. A server counts from its first claim to hold a byte until it gives that byte up
 * itself. Faults leave the count unchanged, so the check needs no exception for an offline or damaged disk.
 */
final class DiscardChecker {
    private static final String NAME = "P1-redundant-discard";

    /** A later generation may reuse a chunk id for other bytes. */
    private record ChunkKey(ChunkId chunkId, int generation) {
        ChunkKey(long fileId, int chunkIndex, long version) {
            this(new ChunkId(fileId, chunkIndex), ChunkVersion.of(version).getGeneration());
        }
    }

    /** An unsealed replica has a {@code pipelineId}, and a sealed one a {@code sealedVersion}. The other is 0. */
    private record ReplicaKey(long storageId, ChunkKey chunk, long pipelineId, long sealedVersion) {
        ReplicaKey(long storageId, ChunkKey chunk, long pipelineId) {
            this(storageId, chunk, pipelineId, 0);
        }

        static ReplicaKey forSealedReplica(long storageId, ChunkKey chunk, long version) {
            return new ReplicaKey(storageId, chunk, 0, version);
        }
    }

    /** A sealed replica has no {@code range}. It claims the logged extent of {@code version}, which a restore can change. */
    private record Claim(long version, @Nullable Range<Long> range) {}

    private record ServerChunk(SimulatedChunkServer server, ChunkId chunkId) {}

    private final SimulatedServers cluster;
    private final Map<ChunkKey, Long> writerEpochsByChunk = new HashMap<>();
    private final Map<Long, Map<ReplicaKey, Claim>> claimsByFileId = new HashMap<>();
    private final Map<Envelope.StreamKey, ReplicaKey> replicasByStream = new HashMap<>();
    private final Set<ServerChunk> orderedDeletions = new HashSet<>();

    /** A server's sealed replicas of one chunk and version share a claim. This counts the reported ones beyond the first. */
    private final Multiset<ReplicaKey> sharedClaims = HashMultiset.create();

    /** A server runs the commands of a lost log until it accepts a later term, so that log's last state judges them. */
    private final Map<SimulatedChunkServer, MetadataState> lostStatesByServer = new HashMap<>();

    private long lastLostTerm;

    DiscardChecker(SimulatedServers cluster) {
        this.cluster = cluster;
    }

    void startChecking() {
        cluster.observeEdits((edit, response) -> {
            AddChunks request = edit.getClientEdit().getAddChunks();
            long epoch = request.getLease().getEpoch();
            if (!response.hasFailure()) {
                request.getChunksList()
                        .forEach(chunk -> writerEpochsByChunk.put(
                                new ChunkKey(request.getLease().getFileId(), chunk.getChunkIndex(), epoch), epoch));
            }
        });
        cluster.getNetwork().observeDeliveries(this::recordDelivery);
        cluster.getNetwork().observeSends(this::recordSend);
    }

    void recordRestore() {
        cluster.getChunkServers()
                .forEach(server -> lostStatesByServer.putIfAbsent(server, cluster.getCommittedState()));
        lastLostTerm = cluster.getLogGroup().getTerm();
    }

    /** A violation is thrown by the next event, because the server's futures would wrap it. */
    void checkDiscard(SimulatedChunkServer server, StoredReplica replica, Progress keptExtent) {
        try {
            applyDiscard(server, replica, keptExtent);
        } catch (InvariantViolation violation) {
            cluster.getScheduler().schedule(0, () -> {
                throw violation;
            });
        }
    }

    private void applyDiscard(SimulatedChunkServer server, StoredReplica replica, Progress keptExtent) {
        ChunkId chunkId = replica.getChunkId();
        FileInode file = lostStatesByServer
                .getOrDefault(server, cluster.getCommittedState())
                .getNamespace()
                .findFile(chunkId.fileId());
        if (file == null) {
            return;
        }
        var chunk = new ChunkKey(file.id(), chunkId.chunkIndex(), replica.getVersion());
        ReplicaKey key = replica instanceof UnsealedReplica unsealed
                ? new ReplicaKey(
                        server.getStorageId(), chunk, unsealed.getHeader().pipelineId())
                : ReplicaKey.forSealedReplica(server.getStorageId(), chunk, replica.getVersion());
        Range<Long> heldRange = replica instanceof UnsealedReplica unsealed
                ? toRange(unsealed.getDurable())
                : getLoggedRange(file, chunkId.chunkIndex(), replica.getVersion());
        Range<Long> keptRange = toRange(keptExtent);
        checkInvariant(
                !keptRange.isEmpty()
                        || (replica instanceof UnsealedReplica && heldRange.isEmpty())
                        || orderedDeletions.contains(new ServerChunk(server, chunkId)),
                NAME,
                "%s deletes a replica of chunk %s without a command",
                server,
                chunkId);
        if (!sharedClaims.remove(key)) {
            getClaims(file.id()).remove(key);
        }
        if (!keptRange.isEmpty()) {
            addSealedClaim(key.storageId(), file.id(), chunkId.chunkIndex(), replica.getVersion());
        }
        Long writerEpoch = writerEpochsByChunk.get(chunk);
        if (writerEpoch != null) {
            RangeSet<Long> discardedRanges =
                    TreeRangeSet.create(findListedRanges(file, writerEpoch).subRangeSet(heldRange));
            discardedRanges.remove(keptRange);
            discardedRanges.removeAll(findRedundantRanges(file, writerEpoch));
            checkInvariant(
                    discardedRanges.isEmpty(),
                    NAME,
                    "%s gives up %s of chunk %s, which fewer than three servers keep",
                    server,
                    discardedRanges,
                    chunkId);
        }
    }

    /** Returns the offsets at which the file has, or may yet get, the bytes of the writer with {@code writerEpoch}. */
    private RangeSet<Long> findListedRanges(FileInode file, long writerEpoch) {
        RangeSet<Long> ranges = TreeRangeSet.create();
        SealedExtents extents = file.extents();
        IntStream.range(0, extents.getCount())
                .filter(index -> hasWriter(new ChunkKey(file.id(), index, extents.getVersion(index)), writerEpoch))
                .forEach(index -> ranges.add(getLoggedRange(file, index, extents.getVersion(index))));
        if (file.getOpenChunks().stream()
                .anyMatch(
                        chunk -> hasWriter(new ChunkKey(file.id(), chunk.getChunkIndex(), writerEpoch), writerEpoch))) {
            ranges.add(Range.atLeast(extents.getLength()));
        }
        return ranges;
    }

    private RangeSet<Long> findRedundantRanges(FileInode file, long writerEpoch) {
        Map<Long, RangeSet<Long>> rangesByStorageId = new HashMap<>();
        getClaims(file.id()).forEach((key, claim) -> {
            if (hasWriter(key.chunk(), writerEpoch)) {
                rangesByStorageId
                        .computeIfAbsent(key.storageId(), _ -> TreeRangeSet.create())
                        .add(
                                claim.range() != null
                                        ? claim.range()
                                        : getLoggedRange(
                                                file, key.chunk().chunkId().chunkIndex(), claim.version()));
            }
        });
        // Element i holds the offsets that more than i servers claim.
        List<RangeSet<Long>> rangesByCount = IntStream.range(0, Protocols.REPLICA_COUNT)
                .<RangeSet<Long>>mapToObj(_ -> TreeRangeSet.create())
                .toList();
        for (RangeSet<Long> ranges : rangesByStorageId.values()) {
            for (int index = rangesByCount.size() - 1; index > 0; index--) {
                rangesByCount
                        .get(index)
                        .addAll(ImmutableRangeSet.copyOf(ranges).intersection(rangesByCount.get(index - 1)));
            }
            rangesByCount.getFirst().addAll(ranges);
        }
        return rangesByCount.getLast();
    }

    private boolean hasWriter(ChunkKey chunk, long writerEpoch) {
        return writerEpochsByChunk.getOrDefault(chunk, 0L) == writerEpoch;
    }

    private void recordDelivery(Envelope envelope) {
        if (envelope.message() instanceof PipelineRequest request
                && request.hasCreate()
                && cluster.getNode(envelope.destination()) instanceof SimulatedChunkServer server) {
            var create = request.getCreate();
            replicasByStream.put(
                    envelope.getStreamKey(request.getStreamId()),
                    new ReplicaKey(
                            server.getStorageId(),
                            new ChunkKey(create.getFileId(), create.getChunkIndex(), create.getVersion()),
                            create.getPipelineId()));
        } else if (envelope.message() instanceof ReportCommand command
                && cluster.getNode(envelope.destination()) instanceof SimulatedChunkServer server) {
            command.getDeletesList()
                    .forEach(deletion -> orderedDeletions.add(
                            new ServerChunk(server, new ChunkId(deletion.getFileId(), deletion.getChunkIndex()))));
        }
    }

    private void recordSend(Envelope envelope) {
        if (envelope.message() instanceof PipelineResponse response && response.hasAcknowledged()) {
            ReplicaKey key = replicasByStream.get(envelope.getStreamKey(response.getStreamId()));
            if (key != null) {
                addClaim(key, toRange(response.getAcknowledged()));
            }
        } else if (envelope.message() instanceof ReportMessage message
                && cluster.getNode(envelope.source()) instanceof SimulatedChunkServer server) {
            if (message.getTermAccepted().getTerm() > lastLostTerm) {
                lostStatesByServer.remove(server);
            }
            message.getChanges().getReplicasList().forEach(report -> recordReport(server.getStorageId(), report));
            for (var reader = new SliceReader(message.getSlice()); reader.readReplica(); ) {
                addSealedClaim(server.getStorageId(), reader.getFileId(), reader.getChunkIndex(), reader.getVersion());
            }
        }
    }

    private void recordReport(long storageId, ReplicaReport primary) {
        Multiset<ReplicaKey> sealedKeys = HashMultiset.create();
        for (ReplicaReport report :
                Iterables.concat(List.of(primary), primary.getDuplicates().getReplicasList())) {
            var chunk = new ChunkKey(report.getFileId(), report.getChunkIndex(), report.getVersion());
            if (report.getState() == ReplicaState.SEALED || report.getState() == ReplicaState.CORRUPT) {
                addSealedClaim(storageId, report.getFileId(), report.getChunkIndex(), report.getVersion());
                ReplicaKey key = ReplicaKey.forSealedReplica(storageId, chunk, report.getVersion());
                sharedClaims.setCount(key, Math.max(sharedClaims.count(key), sealedKeys.add(key, 1)));
            } else {
                addClaim(new ReplicaKey(storageId, chunk, report.getPipelineId()), toRange(report.getDurable()));
            }
        }
    }

    private void addSealedClaim(long storageId, long fileId, int chunkIndex, long version) {
        getClaims(fileId)
                .put(
                        ReplicaKey.forSealedReplica(storageId, new ChunkKey(fileId, chunkIndex, version), version),
                        new Claim(version, null));
    }

    private void addClaim(ReplicaKey key, Range<Long> range) {
        if (!range.isEmpty()) {
            getClaims(key.chunk().chunkId().fileId())
                    .compute(
                            key,
                            (_, claim) -> new Claim(
                                    0, claim == null || claim.range() == null ? range : range.span(claim.range())));
        }
    }

    private Map<ReplicaKey, Claim> getClaims(long fileId) {
        return claimsByFileId.computeIfAbsent(fileId, _ -> new HashMap<>());
    }

    private static Range<Long> getLoggedRange(FileInode file, int chunkIndex, long version) {
        SealedExtents extents = file.extents();
        long startOffset = extents.getStartOffset(chunkIndex);
        return Range.closedOpen(
                startOffset,
                extents.streamVersions(chunkIndex).anyMatch(logged -> logged == version)
                        ? extents.getEndOffset(chunkIndex)
                        : startOffset);
    }

    private static Range<Long> toRange(Progress extent) {
        return Range.closedOpen(extent.getStartOffset(), extent.getEndOffset());
    }
}
