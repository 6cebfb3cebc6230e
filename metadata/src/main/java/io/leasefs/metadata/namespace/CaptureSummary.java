package io.leasefs.metadata.namespace;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.leasefs.protocol.CaptureRuns;
import io.leasefs.protocol.wire.CaptureRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link CaptureRun}s of a file, in the form of the two fields of its {@link FileInode}. Nearly every recording is one run from its
 * first byte to its last, which needs only {@code packedRun}.
 *
 * @param packedRun 0, or from the top bit: the discontinuity flag, 39 bits of start time and 24 of duration, both in units of 10 ms
 * @param encodedRuns five varints per run: its flags, start offset, length, start time and duration
 */
record CaptureSummary(long packedRun, ByteString encodedRuns) {
    private static final CaptureSummary EMPTY = new CaptureSummary(0, ByteString.EMPTY);
    private static final int UNIT_MILLIS = 10;
    private static final int START_BITS = 39;
    private static final int DURATION_BITS = 24;
    private static final int MAX_RUN_BYTES = 41;
    private static final int DISCONTINUITY_FLAG = 1;
    private static final int CLOCK_STEP_FLAG = 2;
    private static final int NEEDS_MARKS_FLAG = 4;

    /** Returns the parts of {@code runs} below {@code length}. */
    static List<CaptureRun> truncateRuns(List<CaptureRun> runs, long length) {
        var keptRuns = new ArrayList<CaptureRun>();
        for (CaptureRun run : runs) {
            if (run.getEndOffset() <= length) {
                keptRuns.add(run);
            } else if (run.getStartOffset() < length) {
                keptRuns.add(
                        run.toBuilder().setEndOffset(length).setNeedsMarks(true).build());
            }
        }
        return keptRuns;
    }

    /** Keeps the parts of {@code runs} below {@code length}. */
    static CaptureSummary fromRuns(List<CaptureRun> runs, long length) {
        List<CaptureRun> keptRuns = truncateRuns(runs, length);
        if (keptRuns.isEmpty()) {
            return EMPTY;
        }
        CaptureRuns.limitRunCount(keptRuns, CaptureRuns.MAX_LOGGED_RUN_COUNT);
        long packedRun = packRun(keptRuns.getFirst(), length);
        return new CaptureSummary(packedRun, packedRun == 0 ? encodeRuns(keptRuns) : ByteString.EMPTY);
    }

    /** Returns whether a packed run lies outside the range, without an allocation. */
    static boolean isOutsideRange(long packedRun, long fromMillis, long toMillis) {
        return packedRun != 0 && (getStartMillis(packedRun) > toMillis || getEndMillis(packedRun) < fromMillis);
    }

    List<CaptureRun> listRuns(long length) {
        var runs = new ArrayList<CaptureRun>();
        if (packedRun != 0) {
            runs.add(CaptureRun.newBuilder()
                    .setEndOffset(length)
                    .setStartMillis(getStartMillis(packedRun))
                    .setEndMillis(getEndMillis(packedRun))
                    .setIsDiscontinuity(packedRun < 0)
                    .build());
        }
        try {
            for (CodedInputStream input = encodedRuns.newCodedInput(); !input.isAtEnd(); ) {
                int flags = input.readUInt32();
                CaptureRun.Builder run = CaptureRun.newBuilder().setStartOffset(input.readUInt64());
                run.setEndOffset(run.getStartOffset() + input.readUInt64()).setStartMillis(input.readUInt64());
                runs.add(run.setEndMillis(run.getStartMillis() + input.readUInt64())
                        .setIsDiscontinuity((flags & DISCONTINUITY_FLAG) != 0)
                        .setIsClockStep((flags & CLOCK_STEP_FLAG) != 0)
                        .setNeedsMarks((flags & NEEDS_MARKS_FLAG) != 0)
                        .build());
            }
        } catch (IOException error) {
            throw new IllegalArgumentException("encoded_capture_runs is malformed", error);
        }
        return runs;
    }

    /** Returns 0 unless {@code run} is the whole file, and fits. */
    private static long packRun(CaptureRun run, long length) {
        long start = run.getStartMillis() / UNIT_MILLIS;
        long duration = run.getEndMillis() / UNIT_MILLIS - start;
        boolean isPackable = run.getStartOffset() == 0
                && run.getEndOffset() == length
                && !run.getIsClockStep()
                && !run.getNeedsMarks()
                && start >>> START_BITS == 0
                && duration >>> DURATION_BITS == 0;
        return isPackable ? (run.getIsDiscontinuity() ? Long.MIN_VALUE : 0) | start << DURATION_BITS | duration : 0;
    }

    private static long getStartMillis(long packedRun) {
        return ((packedRun & Long.MAX_VALUE) >>> DURATION_BITS) * UNIT_MILLIS;
    }

    private static long getEndMillis(long packedRun) {
        return getStartMillis(packedRun) + (packedRun & ((1 << DURATION_BITS) - 1)) * UNIT_MILLIS;
    }

    private static ByteString encodeRuns(List<CaptureRun> runs) {
        byte[] bytes = new byte[runs.size() * MAX_RUN_BYTES];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            for (CaptureRun run : runs) {
                output.writeUInt32NoTag((run.getIsDiscontinuity() ? DISCONTINUITY_FLAG : 0)
                        | (run.getIsClockStep() ? CLOCK_STEP_FLAG : 0)
                        | (run.getNeedsMarks() ? NEEDS_MARKS_FLAG : 0));
                output.writeUInt64NoTag(run.getStartOffset());
                output.writeUInt64NoTag(run.getEndOffset() - run.getStartOffset());
                output.writeUInt64NoTag(run.getStartMillis());
                output.writeUInt64NoTag(run.getEndMillis() - run.getStartMillis());
            }
        } catch (IOException error) {
            throw new IllegalStateException("a run exceeds MAX_RUN_BYTES", error);
        }
        return ByteString.copyFrom(bytes, 0, output.getTotalBytesWritten());
    }
}
