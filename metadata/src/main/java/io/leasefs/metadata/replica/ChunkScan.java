package io.leasefs.metadata.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.protocol.wire.ScanReplicas;
import io.leasefs.protocol.wire.ScannedReplica;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The scans of one chunk id on the servers that hold it. A result counts only while the server reports the same replicas on the
 * same stream, and none of its disks has had a fault since.
 */
public final class ChunkScan {
    /** A scan gives up after 16 unreadable blocks in each MiB, and the next one tries the other blocks first. */
    public static final int REQUIRED_SCAN_COUNT = 17;

    private static final long RETRY_DELAY_NANOS = 1_000_000_000L;

    /** One scanned replica. {@code scanCount} is the number of scans of its server that count. */
    public record Source(ReportStream stream, int chunkIndex, ScannedReplica replica, int scanCount) {}

    private static final class HolderScan {
        final List<Long> versions;
        final int diskFaultCount;

        @Nullable
        List<ScannedReplica> replicas;

        int scanCount;
        long resultNanos = -RETRY_DELAY_NANOS;
        boolean isRunning;
        boolean isDue = true;

        HolderScan(List<Long> versions, int diskFaultCount) {
            this.versions = versions;
            this.diskFaultCount = diskFaultCount;
        }
    }

    private final LeaderScope scope;
    private final ScanScheduler scheduler;
    private final ScanReplicas request;
    private final Runnable onResult;
    private final Map<ReportStream, HolderScan> scansByHolder = new LinkedHashMap<>();

    /** @param request has no {@code scan_id} and no {@code versions} */
    public ChunkScan(LeaderScope scope, ScanScheduler scheduler, ScanReplicas request, Runnable onResult) {
        this.scope = scope;
        this.scheduler = scheduler;
        this.request = request;
        this.onResult = onResult;
    }

    /**
     * Drops the outdated results, and starts the scans that are due.
     *
     * @param versionsByHolder the version of each replica to scan
     */
    public void updateScans(ListMultimap<ReportStream, Long> versionsByHolder) {
        scansByHolder.keySet().retainAll(versionsByHolder.keySet());
        for (ReportStream holder : versionsByHolder.keySet()) {
            List<Long> versions = versionsByHolder.get(holder).stream().sorted().toList();
            int diskFaultCount = holder.getServer().getDiskFaultCount();
            HolderScan scan = scansByHolder.get(holder);
            if (scan == null
                    || !holder.isOpen()
                    || !scan.versions.equals(versions)
                    || scan.diskFaultCount != diskFaultCount) {
                scan = new HolderScan(versions, diskFaultCount);
                scansByHolder.put(holder, scan);
            }
            if (scan.isDue
                    && !scan.isRunning
                    && holder.isResponsive()
                    && scope.getNanos() - scan.resultNanos >= RETRY_DELAY_NANOS) {
                startScan(holder, scan);
            }
        }
    }

    /** Lets {@link #updateScans} scan {@code holder} again, once its result is older than {@code minAgeNanos}. That result counts meanwhile. */
    public void requestRescan(ReportStream holder, long minAgeNanos) {
        HolderScan scan = scansByHolder.get(holder);
        if (scan != null && scope.getNanos() - scan.resultNanos >= minAgeNanos) {
            scan.isDue = true;
        }
    }

    /** Lets {@link #updateScans} scan {@code holder} again. It counts as unanswered meanwhile. */
    public void discardResult(ReportStream holder) {
        HolderScan scan = scansByHolder.get(holder);
        if (scan != null) {
            scan.replicas = null;
            scan.isDue = true;
        }
    }

    public Stream<ReportStream> streamUnansweredHolders() {
        return scansByHolder.keySet().stream().filter(holder -> !hasAnswered(holder));
    }

    public Stream<Source> streamSources() {
        return scansByHolder.entrySet().stream()
                .filter(entry -> hasAnswered(entry.getKey()))
                .flatMap(entry -> requireNonNull(entry.getValue().replicas).stream()
                        .map(replica -> new Source(
                                entry.getKey(), request.getChunkIndex(), replica, entry.getValue().scanCount)));
    }

    private boolean hasAnswered(ReportStream holder) {
        return holder.isResponsive() && requireNonNull(scansByHolder.get(holder)).replicas != null;
    }

    private void startScan(ReportStream holder, HolderScan scan) {
        scan.isRunning = scheduler.tryStartScan(holder, request.toBuilder().addAllVersions(scan.versions), result -> {
            scan.isRunning = false;
            scan.resultNanos = scope.getNanos();
            // A result that lacks a reported replica was taken while a disk was out of service.
            if (result != null && result.getReplicasCount() >= scan.versions.size()) {
                scan.replicas = result.getReplicasList();
                scan.scanCount++;
                scan.isDue = false;
            }
            onResult.run();
        });
    }
}
