package io.leasefs.recorder.spool;

import com.google.common.primitives.Longs;
import io.leasefs.recorder.wire.Checkpoint;
import io.leasefs.recorder.wire.LegacyArrival;
import io.leasefs.recorder.wire.LegacySegment;
import io.leasefs.recorder.wire.OpenFileRecord;
import io.leasefs.recorder.wire.SpoolIndex;
import io.leasefs.recorder.wire.UploadProgress;

/** Converts the index of version 1 or 3, which lists a segment for each file that the cluster lacks. */
final class LegacyIndex {
    /** The {@code input_id} of a converted index. Only a named pipe is taken to continue its input. */
    static final String INPUT_ID = "unknown";

    private LegacyIndex() {}

    /** The first segment becomes the progress. Each segment's period becomes an arrival time, so the files keep their names. */
    static SpoolIndex.Builder convertIndex(SpoolIndex legacyIndex) {
        SpoolIndex.Builder index = legacyIndex.toBuilder().clearLegacySegments().setInputId(INPUT_ID);
        LegacySegment first = legacyIndex.getLegacySegments(0);
        index.setProgress(convertProgress(first));
        for (LegacySegment segment : legacyIndex.getLegacySegmentsList()) {
            long offset = segment.getStart().getOffset();
            index.addLegacyArrivals(
                    LegacyArrival.newBuilder().setOffset(offset).setTimeMillis(segment.getPeriodMillis()));
            if (offset > first.getCheckpoint().getOffset()
                    && (offset == segment.getStreamStartOffset() || segment.getFollowsGap())) {
                index.addGapOffsets(offset);
            }
        }
        return index;
    }

    private static UploadProgress convertProgress(LegacySegment segment) {
        Checkpoint checkpoint = segment.getCheckpoint();
        boolean hasHeader = !checkpoint.getHeader().isEmpty();
        Checkpoint.State state = segment.getFollowsGap() ? Checkpoint.State.SEARCHING : Checkpoint.State.IN_FILE;
        UploadProgress.Builder progress = UploadProgress.newBuilder()
                .setCheckpoint(checkpoint.toBuilder()
                        .setState(hasHeader ? state : Checkpoint.State.START)
                        .setStreamStartOffset(segment.getStreamStartOffset())
                        .setIsRaw(!hasHeader && checkpoint.getOffset() > segment.getStreamStartOffset()))
                .setRecordedEndOffset(Math.max(checkpoint.getOffset(), segment.getPreviousEndOffset()));
        if (segment.getFileId() != 0) {
            progress.setOpenFile(OpenFileRecord.newBuilder()
                    .setFileId(segment.getFileId())
                    .setFeedName(segment.getFileFeedName())
                    .setBaseOffset(segment.getStart().getOffset()
                            - segment.getStart().getHeader().size())
                    .setMaxWrittenOffset(Longs.min(
                            segment.hasMaxWrittenOffset() ? segment.getMaxWrittenOffset() : Long.MAX_VALUE,
                            segment.hasEndOffset() ? segment.getEndOffset() : Long.MAX_VALUE)));
        }
        return progress.build();
    }
}
