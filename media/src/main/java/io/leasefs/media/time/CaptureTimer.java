package io.leasefs.media.time;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Derives the capture times of an input from the arrival times of its bytes, and from the frames that a parser finds. It marks each key
 * frame, and both sides of each discontinuity. Times never decrease, except at a marked step of the clock. Not thread-safe.
 *
 * <p>A mark exists before 128 KiB have followed it, so a writer need not withhold a large frame or fragment.
 */
public final class CaptureTimer {
    /** A longer interval between two frames is a gap. The clock steps if it goes back by more. */
    public static final long MAX_PAUSE_MILLIS = 2000;

    /** Dense key frames, as in MJPEG, get one mark per multiple of this time, and per 1 MiB. */
    public static final long MIN_KEY_FRAME_DISTANCE_MILLIS = 400;

    public static final long MIN_KEY_FRAME_DISTANCE_BYTES = 1 << 20;
    private static final int MAX_RECENT_COUNT = 256;

    /** After a stall of the receiver, a delay that is constant for this long is a pause of the source. */
    private static final long BACKLOG_WINDOW_MILLIS = 1500;

    /** A buffered frame starts where the previous one ends. If it arrives later than this, its arrival alone would leave a gap before it. */
    private static final long MAX_IGNORED_LATENESS_MILLIS = 100;

    /** Each silence of a source moves its times this far toward their arrival. */
    private static final long MAX_SLEW_MILLIS = 5;

    /** A source that falls silent while its frames are dated this far back has paused. */
    private static final long MAX_BURST_DELAY_MILLIS = 10_000;

    /** Program tables of at most this size can lie between the end of a file and the frame after it. */
    public static final int MAX_TABLE_BYTES = 4 << 10;

    /** The service description, association and map tables, in the largest transport packets. */
    public static final int PROGRAM_TABLE_BYTES = 3 * 204;

    private record OffsetTime(long offset, long timeMillis) {}

    private record FrameTimes(long offset, long startMillis, long endMillis, long arrivalMillis, long durationMillis) {}

    private final NavigableMap<Long, TimeMark> marksByOffset = new TreeMap<>();
    private final Deque<OffsetTime> arrivals = new ArrayDeque<>();

    private final List<FrameTimes> recentFrames = new ArrayList<>();

    private @Nullable TimeMark lastKeyMark;
    private @Nullable TimeMark lastEndMark;
    private long mediaMillisSinceKeyMark;
    private @Nullable InitialBurst burst;

    /** Is set while the frames are those that have waited for the receiver. */
    private @Nullable Backlog backlog;

    private SegmentClock.@Nullable Upload segment;
    private long stallOffset = Long.MAX_VALUE;

    /** The time of the first frame according to an earlier scan, or 0. */
    private long resumedMillis;

    /** A writer has taken the marks below this offset, so they can no longer change. */
    private long usedEndOffset;

    /** The last frame cannot have started before this time. */
    private long earliestMillis;

    private long boundary;
    private long containerOffset = -1;
    private long frameOffset = -1;
    private long frameStartMillis;
    private long frameEndMillis;
    private long frameDurationMillis;
    private long lastArrivalMillis;
    private boolean isInterrupted = true;
    private boolean followsPause;
    private boolean trustsTimestamps;
    private boolean isClockStepPending;
    private boolean isKeyMarkRequired;

    /** The count of consecutive fragments with a key frame, without the current one unless it has one. */
    private int keyFragmentCount;

    private boolean isFragment;
    private boolean hasKeyFrame;

    /** Precedes the scan of the bytes from {@code offset} on. Frames before the first arrival get no marks. */
    public void addArrival(long offset, long timeMillis) {
        if (arrivals.isEmpty() || arrivals.getLast().timeMillis != timeMillis) {
            if (arrivals.size() == MAX_RECENT_COUNT) {
                arrivals.removeFirst();
            }
            arrivals.addLast(new OffsetTime(offset, timeMillis));
        }
    }

    /** The timestamps follow the source's clock, so frames that arrive after a silence and continue them have waited in the network. */
    public void trustTimestamps() {
        trustsTimestamps = true;
    }

    /** The scan starts at a frame for which an earlier one has returned {@code timeMillis} from {@link #findFrameTime}. */
    public void resumeAtTime(long timeMillis) {
        resumedMillis = timeMillis;
    }

    /** The input may be the segment that follows another one. */
    public void setSegment(SegmentClock.Upload upload) {
        segment = upload;
    }

    /** The first frame's mark will include the header at {@code offset}. */
    public void startContainer(long offset) {
        containerOffset = offset;
    }

    /** A frame of another track of MPEG-TS starts. The first frame's mark then excludes the header, because that frame can be much older. */
    public void addUntimedFrame() {
        containerOffset = -1;
    }

    public void addBoundary(long offset) {
        boundary = Math.max(boundary, offset);
    }

    /** The frames end at the last boundary. */
    public void interruptStream() {
        settleCameraBurst(Long.MAX_VALUE);
        if (!isInterrupted) {
            addEndMark(boundary);
        }
        isInterrupted = true;
        frameOffset = -1;
        resumedMillis = 0;
        burst = null;
    }

    /** The receiver has not read for a while, so the bytes from {@code offset} on may have waited for it. It precedes their scan. */
    public void addReceiverStall(long offset) {
        stallOffset = Math.min(stallOffset, offset);
    }

    /**
     * A buffered frame that arrives late began on time, and contains the pause. Unless its timestamps locate that pause, all of it counts as
     * part of the gap. Frames that have waited for the receiver are dated by their timestamps.
     */
    public void startFrame(PrimaryFrame frame) {
        long arrivalMillis = findArrivalMillis(frame.offset() + frame.tableBytes());
        if (arrivalMillis <= 0) {
            return;
        }
        boolean isClockStep = arrivalMillis - lastArrivalMillis < -MAX_PAUSE_MILLIS;
        boolean isOtherStream = isInterrupted || isClockStep || frame.continuity() == Continuity.JUMP;
        resumedMillis = segment == null ? resumedMillis : segment.findStartMillis(frame, arrivalMillis);
        updateBacklog(frame, arrivalMillis, isOtherStream);
        lastArrivalMillis = isClockStep ? arrivalMillis : Math.max(lastArrivalMillis, arrivalMillis);
        long endMillis =
                backlog == null ? arrivalMillis : Math.min(arrivalMillis, frameEndMillis + frame.durationMillis());
        earliestMillis = isClockStep ? 1 : Math.max(1, frameEndMillis);
        long startMillis = Math.max(earliestMillis, endMillis - (frame.isBuffered() ? frame.durationMillis() : 0));
        frameOffset = isInterrupted && containerOffset >= boundary ? containerOffset : frame.offset();
        boolean isLate = startMillis - frameEndMillis > MAX_PAUSE_MILLIS;
        boolean isBreak = isOtherStream || followsPause || (isLate && !frame.isBuffered());
        followsPause = !isBreak && isLate;
        if (isBreak) {
            if (!isInterrupted) {
                addEndMark(frame.offset());
            }
            isClockStepPending |= isClockStep;
            isKeyMarkRequired = true;
            marksByOffset.put(frameOffset, new TimeMark(frameOffset, startMillis, false, true, isClockStep, false));
            burst = isOtherStream && backlog == null
                    ? new InitialBurst(frame, frameOffset, startMillis, arrivalMillis, earliestMillis)
                    : null;
        } else if (frame.isBuffered()) {
            startMillis = frameEndMillis;
        }
        mediaMillisSinceKeyMark += frame.durationMillis();
        frameStartMillis = startMillis;
        frameEndMillis = followsPause
                ? startMillis + (frame.continuity() == Continuity.INNER_PAUSE ? frame.durationMillis() : 0)
                : Math.max(startMillis, endMillis);
        frameDurationMillis = frame.durationMillis();
        if (recentFrames.size() == 2 * MAX_RECENT_COUNT) {
            recentFrames.subList(0, MAX_RECENT_COUNT).clear();
        }
        recentFrames.add(
                new FrameTimes(frameOffset, frameStartMillis, frameEndMillis, arrivalMillis, frameDurationMillis));
        if (!isBreak) {
            updateBurst(frame, arrivalMillis);
        }
        if (segment != null) {
            segment.addFrame(frame, frameEndMillis, arrivalMillis);
        }
        keyFragmentCount = hasKeyFrame ? keyFragmentCount : 0;
        isFragment = frame.isBuffered();
        hasKeyFrame = false;
        isInterrupted = false;
        containerOffset = -1;
    }

    /** The last buffered frame has ended, and only now is its duration known. That dates it in a backlog, or without a predecessor. */
    public void correctDuration(long durationMillis) {
        TimeMark mark = marksByOffset.get(frameOffset);
        frameDurationMillis = durationMillis;
        if (frameOffset < 0) {
            return;
        }
        if (backlog != null) {
            frameEndMillis = Math.max(frameStartMillis, Math.min(lastArrivalMillis, frameStartMillis + durationMillis));
        } else if (mark != null && mark.isDiscontinuity() && frameOffset >= usedEndOffset) {
            frameStartMillis = Math.max(earliestMillis, frameEndMillis - durationMillis);
            marksByOffset.put(frameOffset, mark.withTime(frameStartMillis));
            lastKeyMark = mark.isKeyFrame() ? mark.withTime(frameStartMillis) : lastKeyMark;
            if (burst != null) {
                burst = new InitialBurst(
                        new PrimaryFrame(frameOffset, 0, durationMillis, true, Continuity.JUMP),
                        frameOffset,
                        frameStartMillis,
                        lastArrivalMillis,
                        earliestMillis);
            }
        }
        recentFrames.set(
                recentFrames.size() - 1,
                new FrameTimes(frameOffset, frameStartMillis, frameEndMillis, lastArrivalMillis, durationMillis));
    }

    /** The last frame or fragment has a key frame, {@code leadMillis} after its start. A repeated call has no effect. */
    public void markKeyFrame(long leadMillis) {
        if (frameOffset < 0 || hasKeyFrame) {
            return;
        }
        hasKeyFrame = true;
        keyFragmentCount = Math.min(keyFragmentCount + 1, MAX_RECENT_COUNT);
        if (isKeyMarkRequired
                || mediaMillisSinceKeyMark > MIN_KEY_FRAME_DISTANCE_MILLIS
                || lastKeyMark == null
                || frameStartMillis / MIN_KEY_FRAME_DISTANCE_MILLIS
                        != lastKeyMark.timeMillis() / MIN_KEY_FRAME_DISTANCE_MILLIS
                || frameOffset - lastKeyMark.offset() >= MIN_KEY_FRAME_DISTANCE_BYTES) {
            // The frames between a step and its first key frame may go to no file, so that key frame repeats the flag.
            boolean isDiscontinuity = isClockStepPending || marksByOffset.containsKey(frameOffset);
            lastKeyMark = new TimeMark(
                    frameOffset,
                    Math.min(frameEndMillis, frameStartMillis + leadMillis),
                    true,
                    isDiscontinuity,
                    isClockStepPending,
                    leadMillis > 0);
            marksByOffset.put(frameOffset, lastKeyMark);
            isKeyMarkRequired = false;
            mediaMillisSinceKeyMark = 0;
            isClockStepPending = false;
        }
    }

    /** Returns the marks with offsets in {@code [startOffset, endOffset)}. */
    public List<TimeMark> listMarks(long startOffset, long endOffset) {
        usedEndOffset = Math.max(usedEndOffset, endOffset);
        return List.copyOf(marksByOffset.subMap(startOffset, endOffset).values());
    }

    /** Returns the time of the frame, fragment or cluster at the entry point {@code offset}, or 0 if its arrival gives that time or it is unknown. */
    public long findFrameTime(long offset) {
        settleCameraBurst(offset);
        for (FrameTimes frame : Lists.reverse(recentFrames)) {
            if (frame.offset <= offset) {
                boolean hasWaited = frame.arrivalMillis - frame.endMillis > Backlog.MAX_JITTER_MILLIS;
                boolean isLate =
                        frame.endMillis - frame.startMillis - frame.durationMillis > MAX_IGNORED_LATENESS_MILLIS;
                return hasWaited || isLate ? frame.startMillis : 0;
            }
        }
        Map.Entry<Long, TimeMark> mark = marksByOffset.floorEntry(offset);
        return mark == null
                        || offset - mark.getKey() > PROGRAM_TABLE_BYTES
                        || mark.getValue().precedesKeyFrame()
                ? 0
                : mark.getValue().timeMillis();
    }

    /** Returns the arrival time of the stream that starts at about {@code offset} while later frames can still change its marks, or 0. */
    public long findUnsettledArrival(long offset) {
        InitialBurst current = burst;
        return current != null
                        && current.getOffset() >= usedEndOffset
                        && current.getOffset() <= offset + MAX_TABLE_BYTES
                ? current.getArrivalMillis()
                : 0;
    }

    /** Returns the mark for the first byte of a file that starts at the key frame at {@code offset}. */
    public @Nullable TimeMark findStartMark(long offset) {
        settleCameraBurst(offset + MAX_TABLE_BYTES);
        usedEndOffset = Math.max(usedEndOffset, offset + MAX_TABLE_BYTES);
        Map.Entry<Long, TimeMark> next = marksByOffset.ceilingEntry(offset);
        Map.Entry<Long, TimeMark> entry =
                next != null && next.getValue().isKeyFrame() && next.getKey() - offset <= MAX_TABLE_BYTES
                        ? next
                        : marksByOffset.floorEntry(offset);
        if (entry == null) {
            return null;
        }
        TimeMark mark = entry.getValue();
        boolean isOwnMark =
                mark.isKeyFrame() && !mark.precedesKeyFrame() && offset - mark.offset() <= PROGRAM_TABLE_BYTES;
        // A key frame without a mark of its own starts where the previous file has ended. Otherwise the two would seem
        // to overlap.
        // In a stream of small key frames, the nearest mark can be that of a later one.
        boolean continuesFile = lastEndMark != null && lastEndMark.offset() == offset - 1 && !mark.isDiscontinuity();
        return (isOwnMark && !continuesFile) || lastEndMark == null || lastEndMark.offset() < offset - 1
                ? new TimeMark(offset, mark.timeMillis(), true, mark.isDiscontinuity(), mark.isClockStep(), false)
                : new TimeMark(offset, lastEndMark.timeMillis(), true, false, false, false);
    }

    /** Returns the mark for the last byte before the boundary {@code endOffset}, or null if no frame precedes it. */
    public @Nullable TimeMark findEndMark(long endOffset) {
        settleCameraBurst(endOffset);
        lastEndMark = computeEndMark(endOffset);
        return lastEndMark;
    }

    private @Nullable TimeMark computeEndMark(long endOffset) {
        Map.Entry<Long, TimeMark> previous = marksByOffset.lowerEntry(endOffset);
        if (previous == null || previous.getKey() == endOffset - 1) {
            return previous == null ? null : previous.getValue();
        }
        Map.Entry<Long, TimeMark> next = marksByOffset.ceilingEntry(endOffset);
        if (next != null
                && !next.getValue().isDiscontinuity()
                && !next.getValue().precedesKeyFrame()) {
            boolean isKeyFrame = next.getValue().isKeyFrame();
            if (next.getKey() - endOffset <= (isKeyFrame ? 0 : MAX_TABLE_BYTES)) {
                return new TimeMark(endOffset - 1, next.getValue().timeMillis(), isKeyFrame);
            }
        }
        long timeMillis = previous.getValue().timeMillis();
        for (FrameTimes frame : Lists.reverse(recentFrames)) {
            if (frame.offset < endOffset) {
                // A key frame at the end of a burst can have a mark with its uncorrected time.
                timeMillis = Math.max(timeMillis, frame.endMillis);
                break;
            }
        }
        // Only a whole fragment would prove its key frame, so the last two predict it.
        boolean isKeyFrameExpected = isFragment
                && next == null
                && keyFragmentCount >= 2
                && hasKeyFrame
                && timeMillis - previous.getValue().timeMillis() >= MIN_KEY_FRAME_DISTANCE_MILLIS;
        return new TimeMark(endOffset - 1, timeMillis, isKeyFrameExpected);
    }

    /** Frees the marks that no lookup at or after {@code offset} needs. */
    public void discardMarksBefore(long offset) {
        Long keptOffset = marksByOffset.lowerKey(offset);
        if (keptOffset != null) {
            marksByOffset.headMap(keptOffset).clear();
        }
    }

    /** Judges the previous frame, whose duration is final only now, and decides whether {@code frame} is dated by its timestamp. */
    private void updateBacklog(PrimaryFrame frame, long arrivalMillis, boolean isOtherStream) {
        boolean followsStall = frame.offset() + frame.tableBytes() >= stallOffset;
        stallOffset = followsStall ? Long.MAX_VALUE : stallOffset;
        Backlog current = backlog;
        long delayMillis = lastArrivalMillis - frameEndMillis;
        if (resumedMillis > 0) {
            frameEndMillis = resumedMillis - (frame.isBuffered() ? 0 : frame.durationMillis());
            resumedMillis = 0;
            backlog = new Backlog(BACKLOG_WINDOW_MILLIS);
        } else if (isOtherStream || followsPause || frame.continuity() == Continuity.INNER_PAUSE) {
            backlog = null;
        } else if (followsStall) {
            backlog = new Backlog(BACKLOG_WINDOW_MILLIS);
        } else if (trustsTimestamps && arrivalMillis - lastArrivalMillis > MAX_PAUSE_MILLIS) {
            // A source that only sends bursts, such as HLS, never has a constant delay, and its clock can be slow.
            frameEndMillis += Math.min(Math.max(0, delayMillis), MAX_SLEW_MILLIS);
            backlog = delayMillis > MAX_BURST_DELAY_MILLIS ? null : new Backlog(BACKLOG_WINDOW_MILLIS);
        } else if (current != null) {
            current.addFrame(frameOffset, frameDurationMillis, lastArrivalMillis, delayMillis);
            if (current.hasEnded() && current.getDelayMillis() > MAX_PAUSE_MILLIS) {
                insertPause(current.getFirstOffset(), current.getDelayMillis());
            }
            backlog = current.hasEnded() || delayMillis <= 0 ? null : current;
        }
    }

    /** The frames from {@code offset} on have not waited. Those that no writer has taken move behind the pause of their source. */
    private void insertPause(long offset, long pauseMillis) {
        for (FrameTimes first : recentFrames) {
            if (first.offset >= offset && first.offset > usedEndOffset) {
                changeTimes(first.offset, (unusedOffset, timeMillis) -> timeMillis + pauseMillis);
                TimeMark mark = marksByOffset.get(first.offset);
                marksByOffset.put(
                        first.offset,
                        mark == null
                                ? new TimeMark(first.offset, first.startMillis + pauseMillis, false, true, false, false)
                                : mark.withDiscontinuity());
                addEndMark(first.offset);
                frameEndMillis += pauseMillis;
                return;
            }
        }
    }

    /** Corrects the marks of the burst once it has ended, unless a writer has taken one of them. */
    private void updateBurst(PrimaryFrame frame, long arrivalMillis) {
        InitialBurst current = burst;
        if (current == null || current.getOffset() < usedEndOffset || followsPause) {
            burst = null;
            return;
        }
        current.addFrame(frame, arrivalMillis);
        if (current.hasEnded() || current.exceedsLimits()) {
            endBurst(current, current.hasEnded() || (trustsTimestamps && current.isShort()));
        }
    }

    /** The marks below {@code endOffset} are needed. A camera sends no copy of a file, so its burst needs no later frames as evidence. */
    private void settleCameraBurst(long endOffset) {
        InitialBurst current = burst;
        if (trustsTimestamps
                && current != null
                && current.getOffset() >= usedEndOffset
                && current.getOffset() < endOffset) {
            endBurst(current, true);
        }
    }

    private void endBurst(InitialBurst current, boolean isLive) {
        if (isLive) {
            changeTimes(current.getOffset(), current::correctTime);
        }
        burst = null;
    }

    /** {@code function} maps an offset and its time to the new time. A buffered frame ends at the start of the next one. */
    private void changeTimes(long firstOffset, LongBinaryOperator function) {
        marksByOffset
                .tailMap(firstOffset, true)
                .replaceAll((offset, mark) -> mark.withTime(function.applyAsLong(offset, mark.timeMillis())));
        lastKeyMark = lastKeyMark == null ? null : marksByOffset.getOrDefault(lastKeyMark.offset(), lastKeyMark);
        for (int index = 0; index < recentFrames.size(); index++) {
            FrameTimes frame = recentFrames.get(index);
            if (frame.offset >= firstOffset) {
                long nextOffset = index + 1 < recentFrames.size() ? recentFrames.get(index + 1).offset : Long.MAX_VALUE;
                recentFrames.set(
                        index,
                        new FrameTimes(
                                frame.offset,
                                function.applyAsLong(frame.offset, frame.startMillis),
                                function.applyAsLong(isFragment ? nextOffset : frame.offset, frame.endMillis),
                                frame.arrivalMillis,
                                frame.durationMillis));
            }
        }
    }

    private void addEndMark(long endOffset) {
        TimeMark mark = computeEndMark(endOffset);
        if (mark != null) {
            marksByOffset.putIfAbsent(mark.offset(), new TimeMark(mark.offset(), mark.timeMillis(), false));
        }
    }

    /** Returns 0 if the time is unknown. */
    private long findArrivalMillis(long offset) {
        OffsetTime arrival = arrivals.peekFirst();
        if (arrival == null || (arrival.offset > offset && arrivals.size() < MAX_RECENT_COUNT)) {
            return 0;
        }
        while (!arrivals.isEmpty() && arrivals.getFirst().offset <= offset) {
            arrival = arrivals.removeFirst();
        }
        if (arrival.offset <= offset) {
            arrivals.addFirst(arrival);
        }
        return arrival.timeMillis;
    }
}
