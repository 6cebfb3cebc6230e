package io.leasefs.metadata.restore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.metadata.replica.ChunkScan;
import io.leasefs.metadata.report.ChunkReplicas;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.report.TrackedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.ScanReplicas;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The scans of the replicas from which the bytes of one file id can be salvaged. */
final class SalvageScans {
    private static final long RESCAN_INTERVAL_NANOS = 1_000_000_000L;
    private static final long SLOW_RESCAN_INTERVAL_NANOS = 15_000_000_000L;

    private final SalvageScope salvage;
    private final LeaderScope scope;
    private final long fileId;
    private final NavigableMap<Integer, ChunkScan> scansByChunkIndex = new TreeMap<>();

    /** Each new leader examines the lost replicas again. If they have been salvaged, their indexes show it. */
    private boolean isIndexOnly = true;

    SalvageScans(SalvageScope salvage, long fileId) {
        this.salvage = salvage;
        this.scope = salvage.leader();
        this.fileId = fileId;
    }

    boolean isIndexOnly() {
        return isIndexOnly;
    }

    /** Makes all further scans read the packets. */
    void requireFullScans() {
        if (isIndexOnly) {
            isIndexOnly = false;
            scansByChunkIndex.clear();
        }
    }

    /** Scans the lost replicas, and those of the file's sealed chunks that end after {@code loggedStartOffset}. */
    void updateScans(long loggedStartOffset) {
        Map<Integer, ListMultimap<ReportStream, Long>> versionsByChunkIndex = new TreeMap<>();
        for (ChunkId chunkId : salvage.lostReplicas().listChunkIds(fileId)) {
            versionsByChunkIndex.put(
                    chunkId.chunkIndex(), indexVersions(salvage.lostReplicas().listLostReplicas(chunkId)));
        }
        FileInode file = scope.state().getNamespace().findFile(fileId);
        if (file != null) {
            SealedExtents extents = file.extents();
            IntStream.concat(
                            IntStream.range(extents.findChunk(loggedStartOffset), extents.getCount()),
                            streamChunksWithUncutTail(file, loggedStartOffset))
                    .filter(index -> !extents.isEmpty(index))
                    .forEach(index ->
                            versionsByChunkIndex.put(index, listLoggedVersions(index, extents.getVersion(index))));
        }
        scansByChunkIndex.keySet().retainAll(versionsByChunkIndex.keySet());
        versionsByChunkIndex.forEach((index, versions) ->
                scansByChunkIndex.computeIfAbsent(index, this::createScan).updateScans(versions));
    }

    /** Repeats the scan that met a read error. */
    void requestRescan(ChunkScan.Source source) {
        requireNonNull(scansByChunkIndex.get(source.chunkIndex()))
                .requestRescan(
                        source.stream(),
                        source.scanCount() < ChunkScan.REQUIRED_SCAN_COUNT
                                ? RESCAN_INTERVAL_NANOS
                                : SLOW_RESCAN_INTERVAL_NANOS);
    }

    /** Follows a copy from {@code source} that has failed, possibly because of new damage. */
    void discardResult(ChunkScan.Source source) {
        ChunkScan scan = scansByChunkIndex.get(source.chunkIndex());
        if (scan != null) {
            scan.discardResult(source.stream());
        }
    }

    /** Returns an index above that of every scanned replica. */
    int getChunkLimit() {
        return scansByChunkIndex.isEmpty() ? 0 : scansByChunkIndex.lastKey() + 1;
    }

    List<ChunkScan.Source> listSources() {
        return scansByChunkIndex.values().stream()
                .flatMap(ChunkScan::streamSources)
                .toList();
    }

    Stream<ReportStream> streamUnansweredHolders(boolean isResponsive) {
        return Stream.concat(
                        scansByChunkIndex.values().stream().flatMap(ChunkScan::streamUnansweredHolders),
                        streamUnclassifiedHolders())
                .filter(holder -> holder.isResponsive() == isResponsive);
    }

    List<String> listUnansweredNames(boolean isResponsive) {
        return streamUnansweredHolders(isResponsive)
                .map(holder -> holder.getServer().getHello().getName())
                .distinct()
                .toList();
    }

    /** A replica that has missed its seal may hold the last copy of bytes after {@code offset}, beyond its chunk's extent. */
    private IntStream streamChunksWithUncutTail(FileInode file, long offset) {
        return scope.replicas().listChunksWithTrackedData(fileId).stream()
                .filter(chunkId -> scope.replicas().getReplicas(chunkId).trackedReplicas().stream()
                        .anyMatch(replica ->
                                replica.getVersion() == file.extents().getVersion(chunkId.chunkIndex())
                                        && replica.report().getDurable().getEndOffset() > offset))
                .mapToInt(ChunkId::chunkIndex);
    }

    /** The location table can list a lost replica under an empty chunk, until repair has had its version reported. */
    private Stream<ReportStream> streamUnclassifiedHolders() {
        FileInode file = scope.state().getNamespace().findFile(fileId);
        return file == null
                ? Stream.empty()
                : IntStream.range(0, scope.replicas().getChunkLimit(fileId))
                        .filter(index -> file.extents().isEmpty(index) && file.isChunkSealed(index))
                        .mapToObj(index -> scope.replicas().getReplicas(new ChunkId(fileId, index)))
                        .flatMap(replicas -> replicas.sealedHolders().stream());
    }

    private ListMultimap<ReportStream, Long> listLoggedVersions(int chunkIndex, long loggedVersion) {
        ChunkReplicas replicas = scope.replicas().getReplicas(new ChunkId(fileId, chunkIndex));
        ListMultimap<ReportStream, Long> versionsByHolder = indexVersions(replicas.trackedReplicas().stream()
                .filter(replica ->
                        replica.getChunkVersion().getGeneration() < scope.term().getGeneration())
                .toList());
        replicas.sealedHolders().forEach(holder -> versionsByHolder.put(holder, loggedVersion));
        return versionsByHolder;
    }

    private static ListMultimap<ReportStream, Long> indexVersions(List<TrackedReplica> replicas) {
        ListMultimap<ReportStream, Long> versionsByHolder = LinkedListMultimap.create();
        replicas.forEach(replica -> versionsByHolder.put(replica.stream(), replica.getVersion()));
        return versionsByHolder;
    }

    private ChunkScan createScan(int chunkIndex) {
        ScanReplicas request = ScanReplicas.newBuilder()
                .setFileId(fileId)
                .setChunkIndex(chunkIndex)
                .setIsIndexOnly(isIndexOnly)
                .build();
        return new ChunkScan(scope, salvage.scans(), request, () -> {});
    }
}
