package io.leasefs.recorder.split;

import com.google.protobuf.ByteString;
import io.leasefs.media.scan.EntryPoint;
import io.leasefs.media.scan.Replacement;
import io.leasefs.media.scan.Span;
import io.leasefs.recorder.spool.Spool;
import io.leasefs.recorder.wire.Checkpoint;
import io.leasefs.recorder.wire.UploadProgress;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The state machine that assigns each classified byte of the input to a {@link PlannedFile}. A change of {@link Content} ends the
 * live file, and so do a required entry point and a new period. The next file is created at its first byte that the cluster lacks.
 *
 * <p>Invariant: each byte below {@link #getBoundary} is in a planned file, or below the end offsets of the {@link UploadProgress}.
 */
final class FilePlanner {
    /** What the live file holds. */
    enum Content {
        /** There is no live file: at the start, after a gap and at the end. */
        NONE,
        /** Complete frames. A file starts and ends at an entry point. */
        MEDIA,
        /** Text or raw data. A file starts and ends at any offset. */
        PLAIN,
        /** Bytes that belong in no playable file. A file starts and ends at any offset. */
        UNPARSED
    }

    private final Spool spool;
    private final FileNames names;
    private final ArrayDeque<PlannedFile> files = new ArrayDeque<>();
    private final TreeMap<Long, Replacement> replacementsByOffset = new TreeMap<>();
    private final ArrayDeque<Checkpoint> entryPoints = new ArrayDeque<>();
    private final long unparsedEndOffset;
    private long recordedEndOffset;
    private Content content = Content.NONE;
    private @Nullable PlannedFile liveFile;

    /** The offset whose arrival time named {@link #liveFile}. */
    private long periodOffset;

    /** In {@link Content#MEDIA}, the last entry point. Otherwise the last known position of the scanner. */
    private Checkpoint checkpoint;

    private long boundary;

    FilePlanner(Spool spool, FileNames names) {
        this.spool = spool;
        this.names = names;
        UploadProgress progress = spool.getProgress();
        recordedEndOffset = progress.getRecordedEndOffset();
        unparsedEndOffset = progress.getUnparsedEndOffset();
        checkpoint = progress.getCheckpoint();
        boundary = checkpoint.getOffset();
    }

    Content getContent() {
        return content;
    }

    /** Returns the end of the assigned input. */
    long getBoundary() {
        return boundary;
    }

    Checkpoint getCheckpoint() {
        return checkpoint;
    }

    /** Returns the first file that the cluster lacks in whole or in part. */
    @Nullable
    PlannedFile findFirstFile() {
        return files.peekFirst();
    }

    /** Returns the scanned entry points from the spool's checkpoint on. */
    Iterable<Checkpoint> getEntryPoints() {
        return entryPoints;
    }

    /** Returns the size of the plan: its files, entry points and replacements, and an upper bound of its flush targets. */
    long countEntries() {
        long pendingBytes = files.isEmpty() ? 0 : boundary - files.getFirst().getAcknowledgedOffset();
        return pendingBytes / PlannedFile.MIN_TARGET_DISTANCE_BYTES
                + files.size()
                + entryPoints.size()
                + replacementsByOffset.size();
    }

    boolean hasLiveFile() {
        return liveFile != null;
    }

    /** Records that the cluster has the first file up to {@code target}, and returns whether that completes the file. */
    boolean acknowledgeTarget(FlushTarget target, Checkpoint datedCheckpoint) {
        PlannedFile file = files.getFirst();
        boolean isComplete = file.acknowledgeTarget(target);
        UploadProgress.Builder progress = spool.getProgress().toBuilder();
        if (target.checkpoint().getOffset() >= progress.getCheckpoint().getOffset()) {
            progress.setCheckpoint(datedCheckpoint);
        }
        if (file.isUnparsed()) {
            progress.setUnparsedEndOffset(target.offset());
        } else {
            progress.setRecordedEndOffset(target.storedOffset());
        }
        if (isComplete) {
            files.removeFirst();
            progress.clearOpenFile();
        }
        spool.setProgress(progress.build());
        while (!entryPoints.isEmpty()
                && entryPoints.getFirst().getOffset() < progress.getCheckpoint().getOffset()) {
            entryPoints.removeFirst();
        }
        replacementsByOffset
                .headMap(Math.min(target.offset(), progress.getCheckpoint().getOffset()))
                .clear();
        return isComplete;
    }

    boolean isRollOverDue(long timeMillis) {
        return liveFile != null && liveFile.getPeriodMillis() != names.getPeriod(timeMillis);
    }

    void addReplacement(Replacement replacement) {
        replacementsByOffset.put(replacement.offset(), replacement);
    }

    void addSpan(Span span, Content spanContent) throws IOException {
        if (spanContent != content || (content != Content.MEDIA && isInOtherPeriod(span.startOffset()))) {
            endFile();
        }
        content = spanContent;
        boundary = liveFile == null ? span.endOffset() : Math.max(boundary, span.endOffset());
        long storedOffset =
                content == Content.UNPARSED ? Math.max(recordedEndOffset, unparsedEndOffset) : recordedEndOffset;
        if (liveFile == null && boundary > storedOffset) {
            startFile(Math.max(storedOffset, span.startOffset()));
        }
    }

    /** @param isLast whether the live file ends here, and no other follows in this process */
    void addEntryPoint(EntryPoint entryPoint, boolean isLast) throws IOException {
        Checkpoint position = Checkpoints.convertToCheckpoint(entryPoint.position());
        entryPoints.add(position);
        long endOffset = entryPoint.previousEndOffset();
        Replacement replacement = entryPoint.previousEndReplacement();
        // With a replacement, the previous file does not list the frames between the two offsets.
        long storedOffset = replacement == null ? endOffset : position.getOffset();
        PlannedFile file = liveFile;
        if (file != null
                && content == Content.MEDIA
                && !entryPoint.isRequired()
                && !isLast
                && !(position.getOffset() >= periodOffset && isInOtherPeriod(position.getOffset()))) {
            checkpoint = position;
            file.addTarget(new FlushTarget(endOffset, position));
            return;
        }
        if (file != null) {
            file.setEndReplacement(replacement);
            file.endFile(new FlushTarget(Math.max(boundary, endOffset), position, storedOffset));
            liveFile = null;
        }
        boundary = endOffset;
        content = isLast ? Content.NONE : Content.MEDIA;
        checkpoint = position;
        if (!isLast && storedOffset < endOffset && endOffset >= recordedEndOffset) {
            recordedEndOffset = Math.min(recordedEndOffset, storedOffset);
            startFile(storedOffset);
        }
    }

    /** Makes the scanner's position the checkpoint and a flush target. A file must be able to start there. */
    void setCheckpoint(Checkpoint position) {
        checkpoint = position;
        boundary = Math.max(boundary, position.getOffset());
        if (liveFile != null) {
            liveFile.addTarget(new FlushTarget(boundary, position));
        }
    }

    /** Ends the live file at the last boundary. */
    void endFile() {
        if (liveFile != null) {
            liveFile.endFile(new FlushTarget(boundary, checkpoint));
        }
        liveFile = null;
        content = Content.NONE;
    }

    /** @param newOffset the first byte of the file that the cluster lacks */
    private void startFile(long newOffset) throws IOException {
        periodOffset = newOffset;
        long periodMillis =
                names.isSeries() ? names.getPeriod(spool.getArrival(newOffset).timeMillis()) : 0;
        liveFile = content == Content.MEDIA
                ? new PlannedFile(
                        false,
                        periodMillis,
                        checkpoint.getHeader(),
                        checkpoint.getOffset(),
                        newOffset > checkpoint.getOffset(),
                        replacementsByOffset)
                : new PlannedFile(
                        content == Content.UNPARSED,
                        periodMillis,
                        ByteString.EMPTY,
                        newOffset,
                        false,
                        replacementsByOffset);
        files.add(liveFile);
    }

    private boolean isInOtherPeriod(long offset) throws IOException {
        return names.isSeries() && isRollOverDue(spool.getArrival(offset).timeMillis());
    }
}
