package io.leasefs.chunkserver.store.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.log.CatalogEntry.Unsealed;
import io.leasefs.chunkserver.store.log.LogLoader.LoadedLog;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.chunkserver.wire.SegmentRecord;
import io.leasefs.protocol.disk.Disk;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes checkpoints, which bound the replay at start-up and release the segments before them. Confined to the store's
 * loop.
 *
 * <p>A checkpoint appends the replicas that have changed since the last one. The first one of a process, and one that
 * finds the files grown by half, first writes all sealed replicas to new files, one frame at a time. The catalog changes
 * meanwhile, and the changes that end the checkpoint correct those frames.
 */
final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

    /**
     * A checkpoint is due only once the log has grown by this multiple of the checkpoint's size, so its two copies add
     * at most 2% to the written bytes.
     */
    private static final int LOG_BYTES_PER_CHECKPOINT_BYTE = 100;

    /** A frame of this many sealed replicas, or 4 times as many extents, has at most about 250 KB. */
    private static final int FRAME_REPLICA_COUNT = 4096;

    private static final int EXTENTS_PER_REPLICA = 4;
    private static final int MIN_REWRITE_BYTES = 64 << 10;

    /** Start-up reads an unsealed replica below this size in about the time of a few seeks, so its index is not stored. */
    private static final int MIN_INDEXED_BYTES = 1 << 20;

    private static final Duration START_DELAY = Duration.ofMillis(500);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    /** The state of a replica at one instant. Only an unsealed one may have an {@code index}. */
    private record ReplicaState(
            CatalogEntry entry, @Nullable PacketIndex index) {}

    private final OpenLog log;
    private final Catalog catalog;
    private final long salt;
    private final long minIntervalBytes;
    private Runnable completionListener = () -> {};
    private @Nullable CheckpointWriter writer;
    private long replayAddress;
    private long dueAtWrittenBytes;
    private long notifiedAtWrittenBytes;
    private boolean isRunning;

    Checkpointer(OpenLog log, LoadedLog loadedLog, long minIntervalBytes) {
        this.log = log;
        this.catalog = log.catalog();
        this.salt = loadedLog.format().salt();
        this.minIntervalBytes = minIntervalBytes;
        this.replayAddress = loadedLog.oldestReplayAddress();
        this.dueAtWrittenBytes = loadedLog.isCheckpointCurrent() ? minIntervalBytes : 0;
    }

    /**
     * {@code listener} runs once the files include the loaded state, after each later checkpoint, and once per
     * {@code minIntervalBytes} while a large checkpoint is postponed, because the disk may fill meanwhile.
     */
    void start(Runnable listener) {
        completionListener = listener;
        log.writer().setBatchListener(this::requestCheckpointIfDue);
        if (dueAtWrittenBytes == 0) {
            requestCheckpoint();
        } else {
            listener.run();
        }
    }

    /** Returns whether a restart may still read the records of {@code segment}. */
    boolean isReplayed(int segment) {
        return segment >= Addresses.getSegment(replayAddress);
    }

    /** Has no effect while a checkpoint is scheduled or running. */
    void requestCheckpoint() {
        if (!isRunning) {
            isRunning = true;
            log.loop().schedule(START_DELAY.toNanos(), this::runCheckpoint);
        }
    }

    private void requestCheckpointIfDue() {
        long writtenBytes = log.writer().getWrittenBytes();
        if (writtenBytes >= dueAtWrittenBytes) {
            requestCheckpoint();
        } else if (writtenBytes >= notifiedAtWrittenBytes + minIntervalBytes) {
            notifiedAtWrittenBytes = writtenBytes;
            completionListener.run();
        }
    }

    private void runCheckpoint() {
        DiskTasks.handleResult(
                log.loop(),
                writeCheckpoint(),
                _ -> {
                    isRunning = false;
                    requestCheckpointIfDue();
                    completionListener.run();
                },
                error -> {
                    LOG.warn(
                            "Cannot write a checkpoint on disk {}: {}",
                            log.attachedDisk().disk().getName(),
                            error.toString());
                    DiskTasks.handleResult(log.loop(), closeWriter(), _ -> scheduleRetry(), _ -> scheduleRetry());
                });
    }

    private void scheduleRetry() {
        log.loop().schedule(RETRY_DELAY.toNanos(), this::runCheckpoint);
    }

    private CompletableFuture<Void> closeWriter() {
        CheckpointWriter oldWriter = writer;
        writer = null;
        return oldWriter == null ? completedFuture(null) : oldWriter.closeFiles();
    }

    private CompletableFuture<Void> writeCheckpoint() {
        if (writer != null && writer.getSizeBytes() < writer.getFirstCommitBytes() * 3 / 2 + MIN_REWRITE_BYTES) {
            return appendChanges(writer, catalog.takeChangedSerialNumbers(), Addresses.getSegment(replayAddress));
        }
        return closeWriter().thenCompose(_ -> {
            var newWriter = new CheckpointWriter(log);
            writer = newWriter;
            catalog.takeChangedSerialNumbers();
            return appendSealedReplicas(newWriter, null).thenCompose(_ -> {
                LongSet serialNumbers = catalog.takeChangedSerialNumbers();
                catalog.listUnsealedEntries().forEach(entry -> serialNumbers.add(entry.serialNumber()));
                return appendChanges(newWriter, serialNumbers, 0);
            });
        });
    }

    private CompletableFuture<Void> appendSealedReplicas(CheckpointWriter target, @Nullable Long previousSerialNumber) {
        List<SealedLogReplica> replicas = catalog.listSealedReplicas(previousSerialNumber, FRAME_REPLICA_COUNT);
        if (replicas.isEmpty()) {
            return completedFuture(null);
        }
        CompletableFuture<Void> appended = target.appendFrame(() -> PackedReplicas.encodeFrame(replicas));
        // A short frame ends the pass, which new seals could otherwise prolong without limit.
        return replicas.size() < FRAME_REPLICA_COUNT
                ? appended
                : appended.thenCompose(
                        _ -> appendSealedReplicas(target, replicas.getLast().getSerialNumber()));
    }

    /** Stores the present state of the replicas with {@code serialNumbers} and of the segments from {@code firstSegment} on. */
    private CompletableFuture<Void> appendChanges(CheckpointWriter target, LongSet serialNumbers, int firstSegment) {
        long address = log.writer().getNextAddress();
        long writtenBytes = log.writer().getWrittenBytes();
        long startSizeBytes = target.getSizeBytes();
        Checkpoint.Builder lastFrame = Checkpoint.newBuilder()
                .setFormatVersion(CheckpointFiles.FORMAT_VERSION)
                .setSalt(salt)
                .setReplayAddress(address)
                .setLastSerialNumber(catalog.getLastSerialNumber());
        for (SegmentTable.Segment segment : catalog.getSegments().listSegments(firstSegment)) {
            lastFrame.addSegments(SegmentRecord.newBuilder()
                    .setNumber(segment.number)
                    .setPayloadBytes(segment.payloadBytes)
                    .setPaddingBytes(segment.paddingBytes)
                    .setSizeBytes(segment.sizeBytes));
        }
        var entries = new ArrayDeque<ReplicaState>();
        for (long serialNumber : serialNumbers.toLongArray()) {
            CatalogEntry entry = catalog.findEntry(serialNumber);
            if (entry != null) {
                PacketIndex index = catalog.findIndex(serialNumber);
                boolean isIndexed =
                        index != null && index.packetBytes() >= Math.min(MIN_INDEXED_BYTES, minIntervalBytes);
                entries.add(new ReplicaState(entry, isIndexed ? index : null));
            } else {
                lastFrame.addRecords(
                        LogRecord.newBuilder().setSerialNumber(serialNumber).setIsDeleted(true));
            }
        }
        return appendEntries(target, entries, lastFrame)
                .thenCompose(_ -> target.commitFrames())
                .thenRun(() -> {
                    long changeBytes =
                            firstSegment == 0 ? 0 : target.getSizeBytes() - startSizeBytes - Disk.BLOCK_BYTES;
                    replayAddress = address;
                    notifiedAtWrittenBytes = writtenBytes;
                    dueAtWrittenBytes =
                            writtenBytes + Math.max(minIntervalBytes, LOG_BYTES_PER_CHECKPOINT_BYTE * changeBytes);
                });
    }

    private static CompletableFuture<Void> appendEntries(
            CheckpointWriter target, ArrayDeque<ReplicaState> entries, Checkpoint.Builder lastFrame) {
        List<ReplicaState> frameEntries = new ArrayList<>();
        for (int weight = 0; weight < FRAME_REPLICA_COUNT && !entries.isEmpty(); weight++) {
            ReplicaState state = entries.remove();
            frameEntries.add(state);
            if (state.entry() instanceof Unsealed unsealed) {
                int entryCount = state.index() == null ? 0 : state.index().entryCount();
                weight += (unsealed.extents().getCount() + entryCount / 2) / EXTENTS_PER_REPLICA;
            }
        }
        if (entries.isEmpty()) {
            return target.appendFrame(() -> encodeFrame(lastFrame, frameEntries));
        }
        return target.appendFrame(() -> encodeFrame(Checkpoint.newBuilder().setIsPartial(true), frameEntries))
                .thenCompose(_ -> appendEntries(target, entries, lastFrame));
    }

    private static Checkpoint encodeFrame(Checkpoint.Builder frame, List<ReplicaState> states) {
        for (ReplicaState state : states) {
            frame.addAllRecords(state.entry().encodeRecords());
            // An index record has no capture marks, so the load scans a replica that has any.
            if (state.index() != null && state.index().marks().getCount() == 0) {
                frame.addRecords(state.entry().createRecord().setIndex(IndexRecords.encodeIndex(state.index())));
            }
        }
        return frame.build();
    }
}
