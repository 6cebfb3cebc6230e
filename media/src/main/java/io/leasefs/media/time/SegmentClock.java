package io.leasefs.media.time;

import org.jspecify.annotations.Nullable;

/**
 * Dates the MPEG-TS segments of a camera that uploads each one when it has ended. Such a segment arrives in a burst, and its marks are
 * written before its duration is known. So it starts where its timestamps continue the previous segment. Thread-safe.
 */
public final class SegmentClock {
    /** A longer burst is the copy of a file. */
    private static final long MAX_SEGMENT_MILLIS = 31_000;

    /** A greater step of the timestamps is a restart of the encoder. */
    private static final long MAX_STEP_MILLIS = 120_000;

    private static final long WRAP_MILLIS = (1L << 33) / 90;

    /** Each segment moves the times this far toward their arrival, because a camera's clock can be slow. */
    private static final long MAX_SLEW_MILLIS = 5;

    /** Two files are one span if no more than 100 ms lie between them, after the leader's rounding. */
    private static final long MAX_JOIN_MILLIS = 80;

    /** The last frame of an upload, with the start of that upload and the delay of its predecessor. */
    private record Position(
            long timestampMillis,
            long timeMillis,
            long durationMillis,
            long mediaMillis,
            long firstArrivalMillis,
            long lastArrivalMillis,
            long previousDelayMillis) {
        boolean isBurst() {
            return mediaMillis <= MAX_SEGMENT_MILLIS
                    && lastArrivalMillis - firstArrivalMillis < mediaMillis - Backlog.MAX_JITTER_MILLIS;
        }

        long getDelayMillis() {
            return firstArrivalMillis - timeMillis;
        }

        /** The delay of a camera that catches up falls. One that stays is a pause that the timestamps do not show. */
        boolean followsPause() {
            return Math.min(previousDelayMillis, getDelayMillis()) > CaptureTimer.MAX_PAUSE_MILLIS
                    && getDelayMillis() > previousDelayMillis - mediaMillis / 10;
        }
    }

    private volatile @Nullable Position latest;

    /** The frames of one upload. Not thread-safe. */
    public final class Upload {
        private @Nullable Position position;
        private long previousDelayMillis;
        private long joinMillis;

        /** Returns the time of {@code frame} if it is the first one and continues a segment, and otherwise 0. */
        long findStartMillis(PrimaryFrame frame, long arrivalMillis) {
            Position previous = latest;
            if (position != null || previous == null || frame.timestampMillis() < 0 || !previous.isBurst()) {
                return 0;
            }
            long stepMillis = Math.floorMod(frame.timestampMillis() - previous.timestampMillis, WRAP_MILLIS);
            if (stepMillis == 0 || stepMillis > MAX_STEP_MILLIS || arrivalMillis < previous.timeMillis) {
                return 0;
            }
            if (previous.followsPause()) {
                return Math.min(arrivalMillis, previous.firstArrivalMillis + stepMillis);
            }
            previousDelayMillis = previous.getDelayMillis();
            long slewMillis = Math.max(0, Math.min(previousDelayMillis, MAX_SLEW_MILLIS));
            long startMillis = Math.min(arrivalMillis, previous.timeMillis + stepMillis + slewMillis);
            if (2 * stepMillis <= 3 * previous.durationMillis) {
                joinMillis = Math.min(startMillis, previous.timeMillis + MAX_JOIN_MILLIS);
            }
            return startMillis;
        }

        void addFrame(PrimaryFrame frame, long timeMillis, long arrivalMillis) {
            Position last = position;
            position = new Position(
                    frame.timestampMillis(),
                    timeMillis,
                    frame.durationMillis(),
                    last == null ? 0 : last.mediaMillis + frame.durationMillis(),
                    last == null ? arrivalMillis : last.firstArrivalMillis,
                    arrivalMillis,
                    previousDelayMillis);
            latest = frame.timestampMillis() < 0 ? null : position;
        }

        /** Returns the first mark of the upload's file, which is no discontinuity if no frame is missing since the previous segment. */
        public TimeMark correctFirstMark(TimeMark mark) {
            return joinMillis == 0 || !mark.isKeyFrame()
                    ? mark
                    : new TimeMark(mark.offset(), joinMillis, true, false, false, mark.precedesKeyFrame());
        }
    }

    public Upload startUpload() {
        return new Upload();
    }
}
