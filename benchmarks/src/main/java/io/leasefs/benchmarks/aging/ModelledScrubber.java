package io.leasefs.benchmarks.aging;

import io.leasefs.benchmarks.aging.ModelledRetention.LiveReplica;
import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.transfer.Scrubber;
import java.util.concurrent.CompletableFuture;

/**
 * Issues the reads of a {@link Scrubber} at its default rate limit, through the store. The real one would stop at the
 * first packet, whose bytes the disk has discarded.
 */
final class ModelledScrubber {
    private static final long IDLE_NANOS = 1_000_000_000;

    private final ModelledServer server;
    private final SimulatedLoop loop;
    private final ModelledRetention retention;
    private long scrubbedBytes;

    ModelledScrubber(ModelledServer server, ModelledRetention retention) {
        this.server = server;
        this.loop = server.loop();
        this.retention = retention;
    }

    long getScrubbedBytes() {
        return scrubbedBytes;
    }

    void scrubNextReplica() {
        LiveReplica live = retention.drawReplica();
        if (live == null) {
            loop.schedule(IDLE_NANOS, this::scrubNextReplica);
        } else {
            readRange(live, 0);
        }
    }

    private void readRange(LiveReplica live, long offset) {
        if (offset >= live.lengthBytes() || !retention.isLive(live)) {
            scrubNextReplica();
            return;
        }
        int length = (int) Math.min(Scrubber.READ_BYTES, live.lengthBytes() - offset);
        long nextStartNanos =
                loop.getNanoTime() + length * 1_000_000_000L / ChunkServerSettings.DEFAULT.scrubBytesPerSecond();
        CompletableFuture<Boolean> read = DiskTasks.submitTask(
                server.attachedDisk().backgroundExecutor(),
                loop,
                () -> live.replica().readPackets(offset, length).release());
        DiskTasks.handleCompletion(loop, read.exceptionally(_ -> false), () -> {
            scrubbedBytes += length;
            loop.schedule(nextStartNanos - loop.getNanoTime(), () -> readRange(live, offset + length));
        });
    }
}
