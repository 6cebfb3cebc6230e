package io.leasefs.media.splice;

import io.leasefs.media.time.CaptureTimer;
import java.util.HashMap;
import java.util.Map;

/**
 * An offset for the timestamps of each track. It changes at an interruption, and when the track would go back or all would pause. The other
 * tracks take the same offset once their timestamps jump too, which keeps all synchronous. Times are in microseconds.
 */
public final class TimestampShift {
    private static final long MAX_PAUSE_MICROS = CaptureTimer.MAX_PAUSE_MILLIS * 1000;

    /** Some muxers write presentation times in place of decoding times. */
    private static final long MAX_REORDERING_MICROS = 400_000;

    private static final long DEFAULT_DURATION_MICROS = 40_000;

    private static final class Track {
        long shift;
        long lastTime;
        long lastInputTime;
        long duration = DEFAULT_DURATION_MICROS;
        boolean isDurationExact;
        boolean isInterrupted;

        /** Another track has jumped since the last frame of this one. */
        boolean followsJump;

        /** The frames that are shown before this input time refer to missing ones. */
        long minPresentationTime = Long.MIN_VALUE;

        /** A PES packet of audio can have more frames than the previous one. */
        long getLatestEndTime() {
            return lastTime + (isDurationExact ? duration : duration * 3 / 2);
        }
    }

    private final Map<Long, Track> tracksById = new HashMap<>();
    private final long initialTime;

    /** The offset of the track that has jumped last. */
    private long shift;

    private long maxEndTime;
    private Transition transition = Transition.CONTINUATION;
    private boolean isAwaitingKeyFrame;

    /** The first timestamp becomes {@code initialTime}. */
    public TimestampShift(long initialTime) {
        this.initialTime = initialTime;
    }

    public long getShift(long trackId) {
        Track track = tracksById.get(trackId);
        return track == null ? shift : track.shift;
    }

    /** The next frames come from another stream. */
    public void interruptTracks(Transition nextTransition) {
        transition = nextTransition;
        isAwaitingKeyFrame = true;
        for (Track track : tracksById.values()) {
            track.isInterrupted = true;
            track.minPresentationTime = Long.MIN_VALUE;
        }
    }

    /**
     * Precedes {@link #adjustShift} for each frame. The first one after an interruption is the key frame. Returns false for its leading
     * pictures if their references are missing, and for audio that the previous muxer has written before the same key frame.
     */
    public boolean acceptFrame(long trackId, long time, long presentationTime) {
        Track track = tracksById.get(trackId);
        boolean isFirstFrame = isAwaitingKeyFrame;
        isAwaitingKeyFrame = false;
        if (track == null) {
            return true;
        }
        long step = time + track.shift - track.lastTime;
        if (isFirstFrame) {
            if (step <= 0 || step > 2 * track.duration) {
                shift = track.lastTime + track.duration - time;
                for (Track other : tracksById.values()) {
                    other.shift = shift;
                    other.lastInputTime = Long.MAX_VALUE / 2;
                    other.followsJump = transition == Transition.RESTART;
                }
                track.minPresentationTime = transition == Transition.RESTART ? presentationTime : Long.MIN_VALUE;
            }
            track.isInterrupted = false;
            track.followsJump = false;
            return true;
        }
        if (track.isInterrupted && transition == Transition.HANDOVER) {
            return step >= track.duration * 3 / 4 || step < -MAX_PAUSE_MICROS;
        }
        if (presentationTime < track.minPresentationTime
                && presentationTime > track.minPresentationTime - MAX_PAUSE_MICROS) {
            return false;
        }
        track.minPresentationTime = Long.MIN_VALUE;
        return true;
    }

    /** Returns whether the accepted frame with {@code presentationTime} is the key frame after missing frames. */
    public boolean followsMissingFrames(long trackId, long presentationTime) {
        Track track = tracksById.get(trackId);
        return track != null && track.minPresentationTime == presentationTime;
    }

    /** Returns whether {@code time} is farther from the previous frames than any reordering explains. */
    public boolean isJump(long trackId, long time) {
        Track track = tracksById.get(trackId);
        return isForwardJump(trackId, time)
                || (track != null && time + track.shift < track.lastTime - MAX_PAUSE_MICROS);
    }

    /** Returns whether all tracks would pause before a frame at {@code time}. */
    private boolean isForwardJump(long trackId, long time) {
        return time + getShift(trackId) > maxEndTime + MAX_PAUSE_MICROS;
    }

    /** Changes the shift if a frame at {@code time} would not continue its track. */
    public void adjustShift(long trackId, long time) {
        Track track = tracksById.get(trackId);
        if (track == null) {
            addTrack(trackId, time);
            return;
        }
        long continuingShift = track.getLatestEndTime() - time;
        if (track.followsJump && Math.abs(shift - continuingShift) < Math.abs(track.shift - continuingShift)) {
            track.shift = shift;
        }
        boolean isForwardJump = isForwardJump(trackId, time);
        if (track.followsJump
                && track.shift == shift
                && !isForwardJump
                && continuingShift - shift <= MAX_PAUSE_MICROS) {
            raiseShift(continuingShift);
        } else if (isForwardJump
                || time + track.shift <= track.lastTime - (track.isInterrupted ? 0 : MAX_REORDERING_MICROS)) {
            shift = continuingShift;
            track.shift = shift;
            tracksById.values().forEach(other -> other.followsJump = true);
        }
        track.isInterrupted = false;
        track.followsJump &= track.shift != shift;
    }

    private void addTrack(long trackId, long time) {
        if (tracksById.isEmpty()) {
            shift = initialTime - time;
        } else if (isForwardJump(trackId, time) || time + shift < -MAX_PAUSE_MICROS) {
            shift = maxEndTime - time;
            tracksById.values().forEach(other -> other.followsJump = true);
        } else {
            raiseShift(-time);
        }
        var track = new Track();
        track.shift = shift;
        track.lastTime = time + shift;
        track.lastInputTime = time;
        tracksById.put(trackId, track);
        maxEndTime = Math.max(maxEndTime, track.lastTime);
    }

    /** Delays all tracks that have the current shift alike. */
    private void raiseShift(long minShift) {
        for (Track track : tracksById.values()) {
            track.shift = track.shift == shift ? Math.max(shift, minShift) : track.shift;
        }
        shift = Math.max(shift, minShift);
    }

    /** Records a frame that was written with the current shift. Without a {@code duration}, it lasts as long as the previous one. */
    public void recordFrame(long trackId, long time, long duration) {
        Track track = tracksById.get(trackId);
        if (track != null && time + track.shift >= track.lastTime) {
            long step = duration > 0 ? duration : time - track.lastInputTime;
            track.isDurationExact = duration > 0;
            track.lastInputTime = time;
            track.duration = step > 0 && step <= MAX_PAUSE_MICROS ? step : track.duration;
            track.lastTime = time + track.shift;
            maxEndTime = Math.max(maxEndTime, track.lastTime + track.duration);
        }
    }
}
