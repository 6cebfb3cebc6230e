package io.leasefs.recorder.spool;

import com.google.common.collect.Range;
import io.leasefs.protocol.error.ErrorMessages;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.recorder.runtime.RecorderLoop;
import io.leasefs.recorder.wire.OpenFileRecord;
import io.leasefs.recorder.wire.SpoolIndex;
import io.leasefs.recorder.wire.UploadProgress;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The queue between the input and the cluster: the raw input with its arrival times and gaps, and one {@link UploadProgress}.
 * It stores nothing about later files, because a scan from the checkpoint derives them. Confined to a loop once it is open.
 *
 * <p>Invariant: a data file is deleted only after the stored index has a checkpoint beyond it, and input is appended only after
 * the stored index identifies its source. So a restart can tell which input the cluster lacks, and whether its own continues it.
 */
public final class Spool {
    private static final int MAX_STALL_COUNT = 256;

    public static final int MAX_APPEND_BYTES = 64 << 10;

    private static final int INDEX_RETRY_DELAY_MILLIS = 100;
    private static final int SYNC_INTERVAL_MILLIS = 1000;
    private static final int SYNC_AGE_INTERVAL_COUNT = 3;

    /** The owner and the size of a spool. {@code newRecorderId} is used if the storage has no index yet. */
    public record Settings(String clusterId, String pathPattern, long capacityBytes, long newRecorderId) {}

    /** The input at {@code endOffset} does not continue that before {@code startOffset}. The bytes between them are lost. */
    public record Gap(long startOffset, long endOffset) {}

    private final RecorderLoop loop;
    private final SpoolStorage storage;
    private final IndexFiles indexFiles;
    private final SpoolIndex.Builder index;
    private final SpoolLog log;
    private final SpoolSpace space;
    private final TreeMap<Long, Long> gapEndsByStartOffset = new TreeMap<>();
    private final TreeMap<Long, Long> legacyTimesByOffset = new TreeMap<>();
    private final ArrayDeque<Long> recentEndOffsets = new ArrayDeque<>();
    private final long restoredEndOffset;
    private final LinkedHashSet<Long> stallOffsets = new LinkedHashSet<>();
    private boolean isInputRegistered = true;
    private boolean isIndexStale;
    private boolean isSavingIndex;
    private long indexRetryMillis;
    private boolean isSyncing;
    private long nextSyncMillis;
    private long syncedOffset;
    private String lastFailure = "";

    /** Opens the spool. That reads and verifies all of its input, so it must not run on a loop. */
    public Spool(RecorderLoop loop, SpoolStorage storage, Settings settings) throws IOException {
        this.loop = loop;
        this.storage = storage;
        indexFiles = new IndexFiles(storage);
        SpoolIndex storedIndex = indexFiles
                .readIndex()
                .orElseGet(() -> SpoolIndex.newBuilder()
                        .setClusterId(settings.clusterId())
                        .setPathPattern(settings.pathPattern())
                        .setRecorderId(settings.newRecorderId())
                        .build());
        if (!storedIndex.getClusterId().equals(settings.clusterId())
                || !storedIndex.getPathPattern().equals(settings.pathPattern())) {
            throw new IOException("the spool directory %s belongs to %s in cluster %s; each feed needs its own"
                    .formatted(storage.getLocation(), storedIndex.getPathPattern(), storedIndex.getClusterId()));
        }
        index = storedIndex.getLegacySegmentsCount() > 0
                ? LegacyIndex.convertIndex(storedIndex)
                : storedIndex.toBuilder();
        if (!index.hasProgress()) {
            deleteInputFiles();
        }
        log = new SpoolLog(storage, getCheckpointOffset(), index.getUnverifiedEndOffset());
        space = new SpoolSpace(storage, log, settings.capacityBytes());
        restoredEndOffset = log.getEndOffset();
        index.setUnverifiedEndOffset(log.getUnverifiedEndOffset()).setProgress(limitProgress(index.getProgress()));
        index.getLegacyArrivalsList()
                .forEach(entry -> legacyTimesByOffset.put(entry.getOffset(), entry.getTimeMillis()));
        restoreGaps();
        // A killed recorder may have left seconds of input in the page cache.
        syncFiles(log.listFilesFrom(0));
        syncedOffset = restoredEndOffset;
    }

    /** Records the source of the next input, and a gap before it unless it is the source of the stored input. */
    public void registerInput(Optional<InputSource.Identity> identity) {
        boolean isContinued = identity.filter(input -> index.getInputId().equals(LegacyIndex.INPUT_ID)
                        ? input.isNamedPipe()
                        : input.bootId().equals(index.getBootId())
                                && input.inputId().equals(index.getInputId()))
                .isPresent();
        if (!isContinued && restoredEndOffset > 0) {
            addGap(restoredEndOffset);
        }
        index.setBootId(identity.map(InputSource.Identity::bootId).orElse(""))
                .setInputId(identity.map(InputSource.Identity::inputId).orElse(""));
        isInputRegistered = false;
        isIndexStale = true;
    }

    public String getLocation() {
        return storage.getLocation();
    }

    public long getRecorderId() {
        return index.getRecorderId();
    }

    public SpoolSpace getSpace() {
        return space;
    }

    public long getEndOffset() {
        return log.getEndOffset();
    }

    /** Returns the offset at which the input of this process starts. */
    public long getRestoredEndOffset() {
        return restoredEndOffset;
    }

    public long getUnacknowledgedBytes() {
        return log.getEndOffset() - getAcknowledgedOffset();
    }

    /** Returns the first gap that starts at or after {@code offset}. */
    public @Nullable Gap findGap(long offset) {
        Map.Entry<Long, Long> gap = gapEndsByStartOffset.ceilingEntry(offset);
        return gap == null ? null : new Gap(gap.getKey(), gap.getValue());
    }

    /** Returns the offset of the last gap at or before {@code offset} that this process knows, or 0. */
    public long getStreamStartOffset(long offset) {
        return Objects.requireNonNullElse(gapEndsByStartOffset.floorKey(offset), 0L);
    }

    /** Returns the arrival of the stored byte at {@code offset}. Its time is the present one if the stored one is damaged. */
    public Arrival getArrival(long offset) throws IOException {
        Arrival arrival = log.findArrival(offset);
        if (arrival != null) {
            return arrival;
        }
        Map.Entry<Long, Long> legacyTime = legacyTimesByOffset.floorEntry(offset);
        Long nextOffset = legacyTimesByOffset.higherKey(offset);
        return new Arrival(
                legacyTime == null ? loop.getWallClockMillis() : legacyTime.getValue(),
                nextOffset == null ? log.getEndOffset() : nextOffset);
    }

    /** The next input may have waited for this process, which has not read for a while. */
    void addReceiverStall() {
        if (getEndOffset() <= getCheckpointOffset()) {
            // No frame precedes it, from which its time could follow.
            return;
        }
        isIndexStale |= stallOffsets.add(getEndOffset());
        if (stallOffsets.size() > MAX_STALL_COUNT) {
            stallOffsets.removeFirst();
        }
    }

    public boolean hasReceiverStall(long offset) {
        return stallOffsets.contains(offset);
    }

    /** Returns null if no time is stored for the byte at {@code offset}, or that time is damaged. */
    public @Nullable Arrival findStoredArrival(long offset) throws IOException {
        return log.findArrival(offset);
    }

    /** Reads at least one byte from {@code offset} on into {@code target}, without verifying it. */
    public void readBytes(long offset, ByteBuffer target) throws IOException {
        log.readBytes(offset, target);
    }

    /** Returns a nonempty prefix of a range that matches its checksums, in a buffer that the next call overwrites. */
    public ByteBuffer readVerifiedBytes(long offset, long endOffset) throws IOException {
        return log.readVerifiedBytes(offset, endOffset);
    }

    public UploadProgress getProgress() {
        return index.getProgress();
    }

    /** Changes the progress. It is stored if its open file changes, or if that frees a data file. */
    public void setProgress(UploadProgress progress) {
        isIndexStale |= !progress.getOpenFile().equals(index.getProgress().getOpenFile());
        index.setProgress(progress);
        isIndexStale |= !isSavingIndex && log.hasFileBefore(getCheckpointOffset(), false);
    }

    /** Returns whether a checkpoint at {@code offset} would free a data file. */
    public boolean hasFileBefore(long offset) {
        return log.hasFileBefore(offset, true);
    }

    /** Stores the progress, which deletes the data files before its checkpoint. */
    public void requestIndexSave() {
        isIndexStale = true;
    }

    public boolean isIndexSaved() {
        return !isIndexStale && !isSavingIndex;
    }

    /** Starts to store the index if it has changed. It retries for as long as the disk is full or fails. */
    public void saveIndexIfStale() {
        if (!isIndexStale || isSavingIndex || !loop.checkDeadline(indexRetryMillis)) {
            return;
        }
        SpoolIndex snapshot = createSnapshot();
        isIndexStale = false;
        isSavingIndex = true;
        loop.runOnDisk(() -> indexFiles.writeIndex(snapshot), writeError -> {
            isSavingIndex = false;
            try {
                if (writeError != null) {
                    throw writeError;
                }
                isInputRegistered = true;
                log.deleteFilesBefore(snapshot.getProgress().getCheckpoint().getOffset());
                setProgress(getProgress());
            } catch (IOException error) {
                isIndexStale = true;
                indexRetryMillis = loop.getNowMillis() + INDEX_RETRY_DELAY_MILLIS;
                handleWriteFailure(error);
            }
        });
    }

    /**
     * Syncs the input once per interval if {@code isClusterLate}, or if some of it has been unacknowledged for {@link
     * #SYNC_AGE_INTERVAL_COUNT} intervals. While the cluster acknowledges promptly, the input is therefore never synced.
     */
    public void syncOldInput(boolean isClusterLate) {
        long endOffset = log.getEndOffset();
        if (endOffset <= Math.max(syncedOffset, getAcknowledgedOffset())) {
            recentEndOffsets.clear();
            return;
        }
        if (isSyncing || !loop.checkDeadline(nextSyncMillis)) {
            return;
        }
        nextSyncMillis = loop.getNowMillis() + SYNC_INTERVAL_MILLIS;
        loop.requestStep();
        recentEndOffsets.add(endOffset);
        boolean hasOldInput = recentEndOffsets.size() > SYNC_AGE_INTERVAL_COUNT
                && recentEndOffsets.remove() > getAcknowledgedOffset();
        if (isClusterLate || hasOldInput) {
            List<String> names = log.listFilesFrom(syncedOffset);
            isSyncing = true;
            loop.runOnDisk(() -> syncFiles(names), error -> {
                isSyncing = false;
                if (error == null) {
                    syncedOffset = endOffset;
                } else {
                    handleWriteFailure(error);
                }
            });
        }
    }

    public boolean hasPendingDiskOperation() {
        return isSavingIndex || isSyncing;
    }

    /** Deletes the spool's files, or makes them durable for the next recorder. It needs no pending disk operation. */
    public void closeSpool(boolean shouldDelete, Consumer<@Nullable IOException> handler) {
        SpoolIndex snapshot = createSnapshot();
        List<String> names = log.listFilesFrom(syncedOffset);
        loop.runOnDisk(
                () -> {
                    storage.deleteFile(SpoolSpace.RESERVE_NAME);
                    if (shouldDelete) {
                        // Without an index, the next recorder deletes the input that a crash leaves here.
                        indexFiles.deleteFiles();
                        deleteInputFiles();
                    } else {
                        syncFiles(names);
                        indexFiles.writeIndex(snapshot);
                    }
                },
                handler);
    }

    /** Returns whether {@code storage} has an index. Without one it has no input that the cluster lacks. */
    public static boolean hasIndex(SpoolStorage storage) throws IOException {
        return storage.listFiles().stream().anyMatch(IndexFiles::isIndexFile);
    }

    /** Deletes the input from {@code endOffset} on, which must be an earlier end of the spool. The spool must not be open. */
    public static void truncateInput(SpoolStorage storage, long endOffset) throws IOException {
        SpoolLog.truncateFiles(storage, endOffset);
    }

    /** The next input does not continue the stored input. */
    void addInputGap() {
        addGap(log.getEndOffset());
        isIndexStale = true;
    }

    SpoolStorage getStorage() {
        return storage;
    }

    boolean isInputRegistered() {
        return isInputRegistered;
    }

    /** See {@link SpoolLog#appendBlock}. */
    void appendBlock(ByteBuffer block, long arrivalMillis, DataFile.@Nullable BlockWriter writer) throws IOException {
        space.prepareAppend();
        log.appendBlock(block, arrivalMillis, writer);
    }

    void handleWriteFailure(IOException error) {
        space.releaseReserve();
        String message = "cannot write to the spool, and will retry: " + ErrorMessages.describeError(error);
        if (!message.equals(lastFailure)) {
            lastFailure = message;
            loop.reportNotice(Notice.Kind.SPOOL_WRITE_FAILED, message);
        }
    }

    private long getCheckpointOffset() {
        return index.getProgress().getCheckpoint().getOffset();
    }

    private long getAcknowledgedOffset() {
        UploadProgress progress = index.getProgress();
        return Math.max(
                getCheckpointOffset(), Math.max(progress.getRecordedEndOffset(), progress.getUnparsedEndOffset()));
    }

    /** After a power loss the cluster can have input that the spool lacks, and new input then reuses its offsets. */
    private UploadProgress limitProgress(UploadProgress storedProgress) {
        UploadProgress.Builder progress = storedProgress.toBuilder()
                .setRecordedEndOffset(Math.min(restoredEndOffset, storedProgress.getRecordedEndOffset()))
                .setUnparsedEndOffset(Math.min(restoredEndOffset, storedProgress.getUnparsedEndOffset()));
        if (progress.hasOpenFile()) {
            OpenFileRecord.Builder file = progress.getOpenFileBuilder();
            file.setMaxWrittenOffset(Math.min(
                    restoredEndOffset, file.hasMaxWrittenOffset() ? file.getMaxWrittenOffset() : Long.MAX_VALUE));
        }
        return progress.build();
    }

    private void restoreGaps() throws IOException {
        index.getStallOffsetsList().stream()
                .filter(offset -> offset <= restoredEndOffset)
                .forEach(stallOffsets::add);
        index.getGapOffsetsList().forEach(offset -> addGap(Math.min(offset, restoredEndOffset)));
        for (Range<Long> range : log.getDamagedRanges().asRanges()) {
            gapEndsByStartOffset
                    .subMap(range.lowerEndpoint(), range.upperEndpoint())
                    .clear();
            gapEndsByStartOffset.put(range.lowerEndpoint(), range.upperEndpoint());
            reportDamage(range.lowerEndpoint());
        }
        // The input still has a block whose write was interrupted.
        if (log.hasDamagedEnd() && InputReader.readMarker(storage).orElse(Long.MAX_VALUE) > restoredEndOffset) {
            addGap(restoredEndOffset);
            reportDamage(restoredEndOffset);
        }
    }

    private void addGap(long offset) {
        gapEndsByStartOffset.putIfAbsent(offset, offset);
    }

    private void reportDamage(long offset) {
        loop.reportNotice(
                Notice.Kind.SPOOL_DAMAGED,
                "the spool is damaged at offset %d; the recording resumes at the next key frame".formatted(offset));
    }

    private SpoolIndex createSnapshot() {
        long offset = getCheckpointOffset();
        gapEndsByStartOffset.headMap(getStreamStartOffset(offset)).clear();
        List<Long> gapOffsets = List.copyOf(gapEndsByStartOffset.tailMap(offset).keySet());
        if (offset >= restoredEndOffset) {
            index.clearLegacyArrivals();
        }
        stallOffsets.removeIf(stallOffset -> stallOffset < offset);
        return index.clearStallOffsets()
                .addAllStallOffsets(stallOffsets)
                .clearGapOffsets()
                .addAllGapOffsets(gapOffsets)
                .build();
    }

    private void syncFiles(List<String> names) throws IOException {
        for (String name : names) {
            storage.syncFile(name);
        }
        storage.syncDirectory();
    }

    private void deleteInputFiles() throws IOException {
        for (String name : storage.listFiles()) {
            if (SpoolLog.isLogFile(name) || name.equals(InputReader.MARKER_NAME)) {
                storage.deleteFile(name);
            }
        }
    }
}
