package io.leasefs.benchmarks.aging;

import io.leasefs.benchmarks.aging.ModelledRetention.LiveReplica;
import io.leasefs.chunkserver.ChunkServerSettings;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.transfer.Scrubber;
import io.leasefs.protocol.Packets;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Issues the reads of a {@link Scrubber} with the default settings, through the store, which verifies their packets. */
final class ModelledScrubber {
    /** The rate at which the default period covers a disk of 24 TB. */
    private static final double DUE_BYTES_PER_SECOND =
            24e12 / ChunkServerSettings.DEFAULT.scrubPeriod().toSeconds();

    private static final long IDLE_NANOS = 1_000_000_000;

    private final ModelledServer server;
    private final SimulatedLoop loop;
    private final ModelledRetention retention;
    private final List<String> errors = new ArrayList<>();
    private long scrubbedBytes;

    ModelledScrubber(ModelledServer server, ModelledRetention retention) {
        this.server = server;
        this.loop = server.loop();
        this.retention = retention;
    }

    /** Returns the first damage that was found in a live replica, if any. */
    List<String> getErrors() {
        return errors;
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
        long nextStartNanos = Math.max(
                loop.getNanoTime() + length * 1_000_000_000L / ChunkServerSettings.DEFAULT.scrubBytesPerSecond(),
                (long) (scrubbedBytes * 1e9 / DUE_BYTES_PER_SECOND));
        DiskTasks.handleResult(
                loop,
                DiskTasks.submitTask(
                        server.attachedDisk().backgroundExecutor(), loop, () -> readPackets(live, offset, length)),
                endOffset -> {
                    scrubbedBytes += endOffset - offset;
                    loop.schedule(nextStartNanos - loop.getNanoTime(), () -> readRange(live, endOffset));
                },
                error -> {
                    if (retention.isLive(live) && errors.isEmpty()) {
                        errors.add(error.toString());
                    }
                    scrubNextReplica();
                });
    }

    private static long readPackets(LiveReplica live, long offset, int length) throws IOException {
        ByteBuf packets = live.replica().readPackets(offset, length);
        try {
            long endOffset = offset;
            for (int index = packets.readerIndex();
                    index < packets.writerIndex();
                    index += Packets.getPacketLength(packets, index)) {
                endOffset = Packets.getEndOffset(packets, index);
            }
            return endOffset;
        } finally {
            packets.release();
        }
    }
}
