package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.log.LogLoader.LoadedLog;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.chunkserver.wire.SegmentRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes checkpoints, which bound the replay at start-up and release the segments before them. One at a time. */
final class Checkpointer {
    /** A checkpoint follows this many times its own size of log, which keeps its share of the writes near 2%. */
    private static final int LOG_BYTES_PER_CHECKPOINT_BYTE = 100;

    private final OpenLog log;
    private final long salt;
    private final long minIntervalBytes;
    private long replayAddress;
    private long dueAtWrittenBytes;

    Checkpointer(OpenLog log, LoadedLog loadedLog, long minIntervalBytes) {
        this.log = log;
        this.salt = loadedLog.format().salt();
        this.minIntervalBytes = minIntervalBytes;
        this.replayAddress = loadedLog.oldestReplayAddress();
        this.dueAtWrittenBytes = loadedLog.needsCheckpoint() ? 0 : minIntervalBytes;
    }

    boolean isDue() {
        return log.writer().getWrittenBytes() >= dueAtWrittenBytes;
    }

    /** Returns whether a restart may still read the records of {@code segment}. */
    boolean isReplayed(int segment) {
        return segment >= Addresses.getSegment(replayAddress);
    }

    CompletableFuture<Void> writeCheckpoint() {
        long address = log.writer().getNextAddress();
        long writtenBytes = log.writer().getWrittenBytes();
        Checkpoint.Builder checkpoint = Checkpoint.newBuilder()
                .setFormatVersion(CheckpointFiles.FORMAT_VERSION)
                .setSalt(salt)
                .setReplayAddress(address)
                .setLastSerialNumber(log.catalog().getLastSerialNumber());
        for (SegmentTable.Segment segment : log.catalog().getSegments().listSegments()) {
            checkpoint.addSegments(
                    SegmentRecord.newBuilder().setNumber(segment.number).setPayloadBytes(segment.payloadBytes));
        }
        List<CatalogEntry> entries = log.catalog().listEntries();
        return log.runInBackground(() -> {
                    entries.forEach(entry -> checkpoint.addAllRecords(entry.encodeRecords()));
                    Checkpoint message = checkpoint.build();
                    CheckpointFiles.writeCheckpoint(log.attachedDisk().disk(), message);
                    return (long) message.getSerializedSize();
                })
                .thenAccept(sizeBytes -> {
                    replayAddress = address;
                    dueAtWrittenBytes =
                            writtenBytes + Math.max(minIntervalBytes, LOG_BYTES_PER_CHECKPOINT_BYTE * sizeBytes);
                });
    }
}
