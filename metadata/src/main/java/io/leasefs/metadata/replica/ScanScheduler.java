package io.leasefs.metadata.replica;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.protocol.wire.ScanReplicas;
import io.leasefs.protocol.wire.ScanResult;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends {@link ScanReplicas} commands, a bounded number per server, and routes their results. */
public final class ScanScheduler {
    private static final int MAX_SCANS_PER_SERVER = 16;

    /** A server drops commands while it is overloaded, and ignores the repetition of a running scan. */
    private static final long REPEAT_INTERVAL_NANOS = 5_000_000_000L;

    private record Scan(ReportStream stream, ScanReplicas command, Consumer<@Nullable ScanResult> callback) {}

    private final LeaderScope scope;
    private final Map<Long, Scan> scansById = new LinkedHashMap<>();
    private final Multiset<ReportStream> scanningStreams = HashMultiset.create();
    private long nextRepeatNanos;

    public ScanScheduler(LeaderScope scope) {
        this.scope = scope;
    }

    /**
     * Returns false if the stream is busy.
     *
     * @param callback gets null if the stream closes first
     */
    boolean tryStartScan(ReportStream stream, ScanReplicas.Builder request, Consumer<@Nullable ScanResult> callback) {
        if (scanningStreams.count(stream) >= MAX_SCANS_PER_SERVER) {
            return false;
        }
        var scan = new Scan(
                stream, request.setScanId(scope.loop().getRandom().nextLong()).build(), callback);
        if (!sendScan(scan)) {
            return false;
        }
        scansById.put(scan.command().getScanId(), scan);
        scanningStreams.add(stream);
        return true;
    }

    public void handleResult(ScanResult result) {
        finishScan(result.getScanId(), result);
    }

    public void runPeriodicWork() {
        scansById.values().stream()
                .filter(scan -> !scan.stream().isOpen())
                .toList()
                .forEach(scan -> finishScan(scan.command().getScanId(), null));
        if (scope.getNanos() >= nextRepeatNanos) {
            nextRepeatNanos = scope.getNanos() + REPEAT_INTERVAL_NANOS;
            scansById.values().forEach(this::sendScan);
        }
    }

    private boolean sendScan(Scan scan) {
        return scope.commands().addCommand(scan.stream(), command -> command.addScans(scan.command()));
    }

    private void finishScan(long scanId, @Nullable ScanResult result) {
        Scan scan = scansById.remove(scanId);
        if (scan != null) {
            scanningStreams.remove(scan.stream());
            scan.callback().accept(result);
        }
    }
}
