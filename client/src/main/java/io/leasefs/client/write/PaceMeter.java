package io.leasefs.client.write;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.StreamPace;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a stream is a recording, from its {@link WriterRole} and its pace, and measures the feed's own rate. It performs no I/O and reads no clock.
 *
 * <p>The achieved rate cannot tell them apart: a bulk stream that shares a hard disk is slower than a fast camera. But it writes as soon as
 * a flush returns or its buffer has room, while a feed is idle until its source has more. Only periods with such idle time are samples of the
 * rate, so a feed keeps its rate while it is stalled or catches up.
 */
final class PaceMeter {
    /** Just below the usual flush interval, so that a period holds one flush despite jitter. */
    private static final long PERIOD_NANOS = Duration.ofMillis(900).toNanos();

    /** A caller that is idle for a quarter of a period follows a clock. One that flushes each frame is idle for about half. */
    private static final int IDLE_DIVISOR = 4;

    /** One paced period may be the start of a cold process. */
    private static final int MIN_PACED_PERIOD_COUNT = 2;

    private static final int MAX_BUSY_PERIOD_COUNT = 3;

    /** The backlog of a live input is what its source has made since it started. One that is this far ahead only began slowly. */
    private static final long MAX_LEAD_NANOS = Duration.ofSeconds(2).toNanos();

    /** A source pauses for longer between two frames, and a saturated link for less between two segments. */
    private static final long MIN_FRAME_PAUSE_NANOS = Duration.ofMillis(10).toNanos();

    /** An input that has neither frames nor pauses is a feed up to this rate, as a sensor or a log is. */
    private static final long MAX_CONTINUOUS_BYTES_PER_SECOND = 1 << 20;

    private static final int RATE_SAMPLE_COUNT = 4;
    private static final long MAX_PACE_AGE_NANOS = Duration.ofMillis(500).toNanos();

    private final FeedHistory history;
    private final WriterRole role;
    private final long startOffset;
    private StreamPace pace = StreamPace.getDefaultInstance();
    private FeedHistory.@Nullable Entry predecessor;
    private long paceNanos;
    private long writtenOffset;
    private long startNanos;
    private long periodStartNanos;
    private long periodBytes;

    /** A source that emits one burst per key frame delivers what it has made during the previous period. */
    private long maxPeriodBytes = Protocols.MAX_FEED_BYTES_PER_SECOND;

    private long idleStartNanos;
    private long idleNanos;

    /** The part of {@code idleNanos} in pauses below {@link #MIN_FRAME_PAUSE_NANOS}. */
    private long shortPauseNanos;

    private long bytesPerSecond;

    /** Consecutive periods of each kind. */
    private int pacedPeriodCount;

    private int busyPeriodCount;

    private boolean wasBlocked;
    private boolean isGreedy;
    private boolean isMeasured;
    private boolean isAheadOfAnyFeed;
    private boolean isEnded;
    private volatile boolean hasFrames;

    PaceMeter(FeedHistory history, WriterRole role, long startOffset) {
        this.history = history;
        this.role = role;
        this.startOffset = startOffset;
        this.writtenOffset = startOffset;
    }

    /** Returns the same object until there is something new to tell a chunk server. */
    StreamPace getPace() {
        return pace;
    }

    /** Records that the stream is in a media container, whose source may pace its bytes evenly. Any thread may call it. */
    void recordFrame() {
        hasFrames = true;
    }

    /** Returns whether an overload may slow the stream, but never ends it. */
    boolean isExemptFromOverload() {
        return isNamedFeed() || role.kind() == WriterRole.Kind.LIVE_INPUT;
    }

    WriteBudget.Priority getBufferPriority() {
        if (isRecording()) {
            return WriteBudget.Priority.RECORDING;
        }
        return isGreedy || isAheadOfAnyFeed || isUnpublished()
                ? WriteBudget.Priority.BULK
                : WriteBudget.Priority.UNDECIDED;
    }

    /** Returns whether the stream can wait for a leader. A caller that is too fast for a feed, but pauses, may not. */
    boolean lacksLiveSource() {
        return getBufferPriority() == WriteBudget.Priority.BULK
                && (role.kind() != WriterRole.Kind.VISIBLE_FILE || pacedPeriodCount == 0);
    }

    /** A bulk stream may have a live source too, because a caller whose flushes take as long as its frames is never idle. */
    boolean mayHaveLiveSource(long nowNanos) {
        return !lacksLiveSource() || (!isUnpublished() && isWithinFeedRate(nowNanos));
    }

    private boolean isWithinFeedRate(long nowNanos) {
        return writtenOffset - startOffset
                <= (nowNanos - startNanos + MAX_LEAD_NANOS) / 1e9 * Protocols.MAX_FEED_BYTES_PER_SECOND;
    }

    /**
     * Follows each event of the stream.
     *
     * @param hasCompletedFlush whether this event ends a flush, for which the caller may have waited
     */
    void observeStream(
            WriteBuffer.State state, WriteBuffer.Blockage blockage, boolean hasCompletedFlush, long nowNanos) {
        if (state.writtenOffset() > writtenOffset) {
            recordWrite(state.writtenOffset(), nowNanos);
        }
        idleStartNanos = hasCompletedFlush ? nowNanos : idleStartNanos;
        wasBlocked = blockage != WriteBuffer.Blockage.NONE;
        // Other streams can fill the client's buffer, so a wait for that only counts as busy time.
        isGreedy |= blockage == WriteBuffer.Blockage.STREAM_BUFFER || periodBytes > maxPeriodBytes;
        isAheadOfAnyFeed = role.kind() == WriterRole.Kind.LIVE_INPUT && !isWithinFeedRate(nowNanos);
        if (predecessor == null && !isMeasured && !isEnded && hasWritten() && mayBeFeed(state)) {
            continueFeed(nowNanos);
        }
        updatePace(state, nowNanos);
        if (state.isFinished()) {
            endStream(nowNanos);
        }
    }

    /** Leaves a feed's age and rate to the client's next file. Idempotent. */
    void endStream(long nowNanos) {
        if (!isEnded && (isMeasured || predecessor != null)) {
            // A bulk stream that has taken an entry must not renew it from file to file.
            boolean isConfirmed = (isMeasured || pacedPeriodCount > 0 || isNamedFeed()) && !isAheadOfAnyFeed;
            history.endFeed(
                    role.historyName(),
                    isConfirmed ? new FeedHistory.Entry(startNanos, bytesPerSecond, nowNanos) : null);
        }
        isEnded = true;
    }

    /** Sets what the leader needs to know to refuse {@code request}. */
    void describeLoad(AllocatePipeline.Builder request, boolean hasChunk, long nowNanos) {
        boolean maySucceedFeed = role.kind() == WriterRole.Kind.VISIBLE_FILE && maySucceedFeed(nowNanos);
        boolean continuesFeed = predecessor != null || maySucceedFeed || hasChunk || startOffset > 0;
        boolean hasBulkPace = hasWritten() && pace.getKind() == StreamPace.Kind.BULK;
        request.setIsNewLoad(!isExemptFromOverload() && !continuesFeed)
                .setIsBulk(isUnpublished() || (hasBulkPace && !isRecording() && !maySucceedFeed));
        if (role.kind() == WriterRole.Kind.LIVE_INPUT && hasFeedRate()) {
            request.setUnnamedInputBytesPerSecond((int) Math.min(bytesPerSecond, Protocols.MAX_FEED_BYTES_PER_SECOND));
        }
    }

    /** A file needs its first chunk before the flush with which it takes an entry. It may be opened before its predecessor ends. */
    private boolean maySucceedFeed(long nowNanos) {
        return (!isGreedy && history.hasEntry(role.historyName(), nowNanos))
                || (!hasWritten() && history.hasOpenFeed());
    }

    private boolean isRecording() {
        return isNamedFeed() || hasFeedRate();
    }

    private boolean hasFeedRate() {
        return (isMeasured || predecessor != null) && !isAheadOfAnyFeed;
    }

    private boolean isNamedFeed() {
        return role.kind() == WriterRole.Kind.NAMED_FEED;
    }

    private boolean isUnpublished() {
        return role.kind() == WriterRole.Kind.UNPUBLISHED_FILE;
    }

    private boolean hasWritten() {
        return writtenOffset > startOffset;
    }

    private boolean mayBeFeed(WriteBuffer.State state) {
        return switch (role.kind()) {
            case NAMED_FEED -> true;
            case LIVE_INPUT -> !isGreedy && !isAheadOfAnyFeed;
            case VISIBLE_FILE -> state.hasFlushed() && !isGreedy;
            case UNPUBLISHED_FILE -> false;
        };
    }

    /** The entry of a feed without a name may be another's, so its rate is at least that of the first flush. */
    private void continueFeed(long nowNanos) {
        predecessor = history.takeEntry(role.historyName(), nowNanos);
        if (predecessor != null) {
            history.addOpenFeed();
            startNanos = predecessor.startNanos();
            bytesPerSecond = Math.max(predecessor.bytesPerSecond(), isNamedFeed() ? 0 : periodBytes);
        }
    }

    /** A period ends before the write that starts the next, so it has as many writes as pauses. */
    private void recordWrite(long newOffset, long nowNanos) {
        if (!hasWritten()) {
            startNanos = nowNanos;
            periodStartNanos = nowNanos;
        } else if (!wasBlocked) {
            long pauseNanos = nowNanos - idleStartNanos;
            idleNanos += pauseNanos;
            shortPauseNanos += pauseNanos < MIN_FRAME_PAUSE_NANOS ? pauseNanos : 0;
        }
        if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
            finishPeriod(nowNanos - periodStartNanos);
            periodStartNanos = nowNanos;
        }
        idleStartNanos = nowNanos;
        periodBytes += newOffset - writtenOffset;
        writtenOffset = newOffset;
    }

    private void finishPeriod(long durationNanos) {
        long sampledRate = (long) (periodBytes * 1e9 / durationNanos);
        if (role.kind() == WriterRole.Kind.LIVE_INPUT
                && !hasFrames
                && !isMeasured
                && sampledRate > MAX_CONTINUOUS_BYTES_PER_SECOND) {
            // The stream waits for its link, and not for its source.
            idleNanos -= shortPauseNanos;
        }
        if (idleNanos >= durationNanos / IDLE_DIVISOR && sampledRate <= 2 * Protocols.MAX_FEED_BYTES_PER_SECOND) {
            busyPeriodCount = 0;
            maxPeriodBytes = (long) (Math.max(1, durationNanos / 1e9) * Protocols.MAX_FEED_BYTES_PER_SECOND);
            isGreedy = periodBytes > maxPeriodBytes;
            pacedPeriodCount++;
            recordRate(sampledRate);
        } else {
            maxPeriodBytes = Protocols.MAX_FEED_BYTES_PER_SECOND;
            isGreedy |= periodBytes > maxPeriodBytes;
            pacedPeriodCount = 0;
            isGreedy |= ++busyPeriodCount >= MAX_BUSY_PERIOD_COUNT;
        }
        periodBytes = 0;
        idleNanos = 0;
        shortPauseNanos = 0;
    }

    /** The last period of a catch-up is partly idle, so one sample may at most double a known rate. */
    private void recordRate(long sampledRate) {
        if (isMeasured) {
            bytesPerSecond += Math.min((sampledRate - bytesPerSecond) / RATE_SAMPLE_COUNT, bytesPerSecond + 1024);
        } else if (pacedPeriodCount >= MIN_PACED_PERIOD_COUNT && !isGreedy && pace.getKind() != StreamPace.Kind.BULK) {
            bytesPerSecond = sampledRate;
            isMeasured = true;
            if (predecessor == null) {
                history.addOpenFeed();
            }
        }
    }

    private void updatePace(WriteBuffer.State state, long nowNanos) {
        StreamPace.Kind kind = StreamPace.Kind.BULK;
        if ((isMeasured && !isAheadOfAnyFeed) || mayBeFeed(state)) {
            kind = hasFeedRate() ? StreamPace.Kind.FEED : StreamPace.Kind.UNMEASURED;
        }
        if (kind == pace.getKind() && (kind != StreamPace.Kind.FEED || nowNanos - paceNanos < MAX_PACE_AGE_NANOS)) {
            return;
        }
        StreamPace.Builder builder = StreamPace.newBuilder().setKind(kind);
        if (kind == StreamPace.Kind.FEED) {
            builder.setBytesPerSecond((int) Math.min(bytesPerSecond, Protocols.MAX_FEED_BYTES_PER_SECOND))
                    .setAgeMillis((nowNanos - startNanos) / 1_000_000);
        }
        pace = builder.build();
        paceNanos = nowNanos;
    }
}
