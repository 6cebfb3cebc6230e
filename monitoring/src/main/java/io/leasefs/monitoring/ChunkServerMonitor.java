package io.leasefs.monitoring;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.chunkserver.ChunkServerNode;
import io.leasefs.chunkserver.ChunkServerStatistics;
import io.leasefs.protocol.wire.ServerUsage;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** A chunk server's metrics and health. */
public record ChunkServerMonitor(ChunkServerNode node) implements NodeMonitor {
    @Override
    public void registerMeters(MeterRegistry registry) {
        Timer timer = Timer.builder("leasefs_chunk_flush")
                .description(
                        "The time from a flush's last packet at this pipeline head until three servers have synced it.")
                .serviceLevelObjectives(LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 1000, 5000)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
        node.observeFlushes(nanos -> timer.record(nanos, TimeUnit.NANOSECONDS));
    }

    @Override
    public void collectSamples(Samples samples) throws IOException {
        ChunkServerStatistics statistics = fetchStatistics();
        ServerUsage usage = statistics.usage();
        samples.addGauge("chunk_capacity_bytes", "The capacity of the working disks.", usage.getCapacityBytes());
        samples.addGauge("chunk_used_bytes", "The space in use.", usage.getUsedBytes());
        samples.addGauge("chunk_available_bytes", "The space for new replicas.", usage.getAvailableBytes());
        samples.addGauge(
                "chunk_unmigrated_bytes",
                "The replica bytes that are still in the shared log of an earlier release.",
                usage.getUnmigratedBytes());
        samples.addGauge(
                "chunk_journal_size_bytes",
                "The size of the journals.",
                usage.getJournal().getSizeBytes());
        samples.addGauge(
                "chunk_journal_used_bytes",
                "The journal space that cannot be reused yet.",
                usage.getJournal().getUsedBytes());
        samples.addGauge(
                "chunk_journal_backlog_bytes",
                "Packet bytes that no replica file has yet.",
                usage.getJournal().getBacklogBytes());
        samples.addGauge(
                "chunk_feed_bytes_per_second",
                "The rates of the feeds that write to this server.",
                usage.getFeedLoad().getBytesPerSecond());
        samples.addGauge(
                "chunk_feed_excess_bytes_per_second",
                "The part of those rates that exceeds the measured capacity of the disks.",
                usage.getFeedLoad().getExcessBytesPerSecond());
        samples.addGauge(
                "chunk_overloaded_disks",
                "Disks on which feeds keep falling behind.",
                usage.getFeedLoad().getOverloadedDiskCount());
        samples.addGauge("chunk_failed_disks", "Disks that are out of service.", usage.getFailedDisksCount());
        samples.addGauge("chunk_replicas", "Stored replicas.", usage.getReplicaCount());
        samples.addGauge("chunk_write_streams", "Active and reserved replicas.", usage.getReceivingReplicaCount());
        samples.addGauge(
                "chunk_full_reports",
                "Connected metadata servers that got a full report.",
                statistics.fullReportCount());
        samples.addCounter("chunk_written_bytes", "Acknowledged packet bytes.", statistics.writtenBytes());
        samples.addCounter("chunk_read_bytes", "Packet bytes sent to readers and for copies.", statistics.readBytes());
        samples.addCounter("chunk_write_failures", "Write streams that failed.", statistics.failedStreamCount());
    }

    @Override
    public void checkLiveness() throws IOException {
        fetchStatistics();
    }

    @Override
    public void checkReadiness() throws IOException {
        ChunkServerStatistics statistics = fetchStatistics();
        if (statistics.usage().getCapacityBytes() == 0) {
            throw NodeCalls.createUnavailable("this server has no working disk");
        }
        if (statistics.fullReportCount() == 0) {
            throw NodeCalls.createUnavailable("no connected metadata server has this server's full report");
        }
    }

    @CanIgnoreReturnValue
    private ChunkServerStatistics fetchStatistics() throws IOException {
        return NodeCalls.waitForAnswer("the event loop", node.fetchStatistics());
    }
}
