package io.leasefs.metadata.recovery;

import static io.leasefs.metadata.alert.Alerts.joinNames;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.recovery.RecoveryDecision.CloseFile;
import io.leasefs.metadata.replica.ChunkScan;
import io.leasefs.metadata.replica.ScanScheduler;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.protocol.wire.FenceResult;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a file that is stuck in recovery ends if an operator accepts its loss, and whether that is known yet. */
final class AcceptedLoss {
    private static final long MEASUREMENT_INTERVAL_NANOS = 1_000_000_000;
    private static final String REMEDY = "Restore them, or run `leasefs admin declare-dead` first.";

    /**
     * A restart or a fault of a disk voids a server's scans. It either forgets which blocks have failed, or takes intact ones for
     * failed and tries them last.
     */
    private record ScanKey(ReportStream stream, int chunkIndex, int diskFaultCount) {
        ScanKey(ReportStream stream, int chunkIndex) {
            this(stream, chunkIndex, stream.getServer().getDiskFaultCount());
        }

        boolean isOutdated() {
            return !stream.isOpen() || diskFaultCount != stream.getServer().getDiskFaultCount();
        }
    }

    private final Multiset<ScanKey> scans = HashMultiset.create();

    /** The scans since the answers last allowed {@link #maxLength}. No heartbeat shows a brief outage that made them shorter. */
    private final Multiset<ScanKey> scansBelowMaxLength = HashMultiset.create();

    private final LeaderScope scope;
    private final ScanScheduler scanScheduler;
    private final FileInode file;
    private SealedPrefix prefix;
    private SealedFlushPointSearch search;
    private long nextMeasurementNanos;
    /** The greatest length that the answers about the open chunks have allowed at any time. */
    private long maxLength;

    AcceptedLoss(LeaderScope scope, ScanScheduler scanScheduler, FileInode file) {
        this.scanScheduler = scanScheduler;
        this.scope = scope;
        this.file = file;
        prefix = new SealedPrefix(file.extents().getLength(), 0, false);
        search = new SealedFlushPointSearch(scope, scanScheduler, file, prefix.endOffset());
    }

    /** Counts an answer about an open chunk if its scan met a read error. */
    void recordScan(ReportStream stream, FenceResult answer) {
        scans.elementSet().removeIf(ScanKey::isOutdated);
        scansBelowMaxLength.elementSet().removeIf(ScanKey::isOutdated);
        if (answer.getDamage().getHasReadError()) {
            var replica = new ScanKey(stream, answer.getChunkIndex());
            scans.add(replica);
            scansBelowMaxLength.add(replica);
        }
    }

    /** Asks for what the decision lacks. */
    void prepareDecision(List<ChunkEvidence> chunks) {
        long length = decideOpenChunks(chunks).length();
        if (length >= maxLength) {
            maxLength = length;
            scansBelowMaxLength.clear();
        }
        if (scope.getNanos() >= nextMeasurementNanos) {
            measurePrefix();
        }
        if (decideClose(chunks) == null) {
            search.advanceSearch();
        }
    }

    void measurePrefix() {
        nextMeasurementNanos = scope.getNanos() + MEASUREMENT_INTERVAL_NANOS;
        long previousEndOffset = prefix.endOffset();
        prefix = SealedPrefix.measurePrefix(scope, file);
        if (prefix.endOffset() != previousEndOffset) {
            search = new SealedFlushPointSearch(scope, scanScheduler, file, prefix.endOffset());
        }
    }

    /** Returns how the file closes, or null until the last flush point of its readable sealed chunks is known. */
    @Nullable
    CloseFile decideClose(List<ChunkEvidence> chunks) {
        if (!hasMissingChunk()) {
            CloseFile closeFile = decideOpenChunks(chunks);
            if (closeFile.length() >= Math.min(prefix.endOffset(), file.flushPoint())) {
                return closeFile;
            }
        }
        return search.isFinished() || prefix.flushPoint() >= prefix.endOffset()
                ? new CloseFile(Math.max(search.getFlushPoint(), prefix.flushPoint()), List.of())
                : null;
    }

    /**
     * Returns why the loss cannot be accepted now, or null. A silent server is waited for if this leader has not heard
     * from all servers yet, or if the file was longer with its answer. The latter holds for an offline disk too.
     */
    @Nullable
    String findRefusal(Collection<ChunkRecovery> recoveries, List<ChunkEvidence> chunks, boolean isViewComplete) {
        boolean wasLonger = decideOpenChunks(chunks).length() < maxLength;
        for (ChunkRecovery recovery : recoveries) {
            if (recovery.getEvidence().permitsClose()) {
                continue;
            }
            List<String> responsiveNames = recovery.listUnansweredServers(true);
            if (!responsiveNames.isEmpty()) {
                return "These chunk servers are connected, and have not answered for chunk %d yet: %s."
                        .formatted(recovery.getChunkIndex(), joinNames(responsiveNames));
            }
            for (ReportStream stream : recovery.listRescanningMembers()) {
                int scanCount =
                        (wasLonger ? scansBelowMaxLength : scans).count(new ScanKey(stream, recovery.getChunkIndex()));
                if (scanCount < ChunkScan.REQUIRED_SCAN_COUNT) {
                    return "Chunk server %s may find more packets among the unreadable blocks of chunk %d. It has finished %d of %d scans."
                            .formatted(
                                    stream.getServer().getHello().getName(),
                                    recovery.getChunkIndex(),
                                    scanCount,
                                    ChunkScan.REQUIRED_SCAN_COUNT);
                }
            }
            List<String> silentNames = recovery.listUnansweredServers(false);
            if (!silentNames.isEmpty() && (!isViewComplete || wasLonger)) {
                return "These silent chunk servers may hold more of chunk %d: %s. %s"
                        .formatted(recovery.getChunkIndex(), joinNames(silentNames), REMEDY);
            }
            List<String> offlineNames = recovery.listAwaitedServers().stream()
                    .filter(this::isDiskAwaited)
                    .toList();
            if (!offlineNames.isEmpty() && wasLonger) {
                return "The offline disks of these chunk servers may hold more of chunk %d: %s. %s"
                        .formatted(recovery.getChunkIndex(), joinNames(offlineNames), REMEDY);
            }
        }
        if (hasMissingChunk() && (!isViewComplete || prefix.mayGrow())) {
            return "Silent chunk servers or offline disks may hold sealed chunk %d. %s"
                    .formatted(file.extents().findChunk(prefix.endOffset()), REMEDY);
        }
        return decideClose(chunks) == null
                ? "No holder of sealed chunk %d has reported its last flush point yet."
                        .formatted(search.getChunkIndex())
                : null;
    }

    private boolean isDiskAwaited(String serverName) {
        ChunkServerRecord record = scope.state().getChunkServers().findServerByName(serverName);
        ReportStream stream = record == null ? null : scope.directory().findResponsiveStream(record.getStorageId());
        return stream != null && scope.directory().getOfflineDisks().isDiskAwaited(stream.getServer());
    }

    private boolean hasMissingChunk() {
        return prefix.endOffset() < file.extents().getLength();
    }

    private CloseFile decideOpenChunks(List<ChunkEvidence> chunks) {
        return (CloseFile) RecoveryDecision.decideRecovery(file.extents().getLength(), file.flushPoint(), chunks, true);
    }
}
