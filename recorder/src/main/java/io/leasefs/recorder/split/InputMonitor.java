package io.leasefs.recorder.split;

import io.leasefs.media.scan.Problem;
import io.leasefs.media.scan.Span;
import io.leasefs.recorder.runtime.Notice;
import io.leasefs.recorder.runtime.RecorderLoop;
import io.leasefs.recorder.split.FilePlanner.Content;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Judges the scanned input: what to report, which alerts apply, whether a standby can record, and whether the recording has
 * failed. It outlives the scans, and ignores the spans that an earlier scan has passed to it.
 */
public final class InputMonitor {
    /** Cameras lengthen their groups of pictures while nothing moves. Their receiver counts the frames, and so detects stopped video. */
    public static final Duration MAX_CAMERA_KEY_FRAME_INTERVAL = Duration.ofMinutes(5);

    private static final String RAW_REMEDY =
            "--format raw records other data than MPEG-TS, fragmented MP4 and Matroska";

    private static final int MAX_SECONDS_WITHOUT_KEY_FRAME = 30;
    private static final int MAX_UNIT_INTERVAL_MILLIS = 5000;

    private final RecorderLoop loop;
    private final SplitSettings settings;
    private final long newInputOffset;
    private final Map<Problem.Kind, Long> reportedOffsetsByProblem = new EnumMap<>(Problem.Kind.class);
    private long reportedOffset;
    private boolean isRecordable;
    private boolean isAppended;
    private boolean hasOwnHeader;
    private boolean hasVideo;

    /** Whether a file has started although the video that the stream lists has had no frame. */
    private boolean isVideoMissing;

    private long millisWithoutKeyFrame;
    private long lastUnitMillis;

    /** Whether the input since the last gap has a byte in a recording. */
    private boolean hasRecording;

    private @Nullable UnparsedRun run;

    /** Why recordings of this input do not play. */
    private @Nullable String playbackProblem;

    private @Nullable String unparsedAlert;

    /** Consecutive unparsed spans. */
    private static final class UnparsedRun {
        final long startOffset;
        final long startMillis;
        final Span.Kind firstKind;
        long endOffset;
        boolean isAlerted;
        boolean hasPartialUnit;

        /** Why no recording can resume. */
        @Nullable
        String problem;

        UnparsedRun(Span span, long startMillis) {
            startOffset = span.startOffset();
            firstKind = span.kind();
            this.startMillis = startMillis;
        }
    }

    /** A problem that the scanner has reported before the first span of its run. */
    private @Nullable String nextRunProblem;

    /** @param newInputOffset the offset at which the input of this process starts */
    InputMonitor(RecorderLoop loop, SplitSettings settings, long newInputOffset) {
        this.loop = loop;
        this.settings = settings;
        this.newInputOffset = newInputOffset;
    }

    /** Returns whether this process has read the start of a file that plays, or data that needs no container. */
    public boolean isRecordable() {
        return isRecordable && playbackProblem == null;
    }

    /** Returns whether the input since the last gap has had only the audio of a stream that lists video. */
    public boolean isVideoMissing() {
        return isVideoMissing;
    }

    /** Returns whether the last scanned input belongs in a recording that plays. */
    public boolean isHealthy() {
        return hasRecording
                && run == null
                && findUnplayableAlert().or(this::findKeyFrameAlert).isEmpty();
    }

    /** Returns why the input does not yield recordings that play, if that is known. */
    public Optional<String> findUnplayableAlert() {
        if (playbackProblem == null && isVideoMissing && !settings.isCamera()) {
            return Optional.of("the input lists a video stream, but has no key frame of it");
        }
        return Optional.ofNullable(playbackProblem != null || run == null ? playbackProblem : run.problem);
    }

    /** Returns a message while other frames arrive without a key frame, as when a camera's video encoder hangs. */
    public Optional<String> findKeyFrameAlert() {
        long maxSeconds =
                settings.isCamera() ? MAX_CAMERA_KEY_FRAME_INTERVAL.toSeconds() : MAX_SECONDS_WITHOUT_KEY_FRAME;
        return millisWithoutKeyFrame > maxSeconds * 1000
                ? Optional.of(
                        "the input has had no key frame for %d s; its video may have stopped".formatted(maxSeconds))
                : Optional.empty();
    }

    /** Describes the last unparsed input, except that at the start of an input or before a restart. */
    public Optional<String> findUnparsedAlert() {
        return Optional.ofNullable(unparsedAlert);
    }

    /** Describes the end of the scanned input if that is inside a packet, fragment or cluster. */
    public Optional<String> findTruncation() {
        return Optional.ofNullable(run)
                .filter(lastRun -> lastRun.hasPartialUnit && lastRun.endOffset > newInputOffset)
                .map(lastRun ->
                        ("stdin ended inside a packet, fragment or cluster, or without a sign of a frame's end; the"
                                        + " last %d bytes are in a %s file")
                                .formatted(lastRun.endOffset - lastRun.startOffset, FileNames.UNPARSED_SUFFIX));
    }

    /** @param isExpected whether a restart or a stop has cut the input here, so that unparsed bytes are no fault of the source */
    void addSpan(Span span, Content content, long arrivalMillis, boolean isExpected) {
        if (span.endOffset() <= reportedOffset) {
            return;
        }
        reportedOffset = span.endOffset();
        if (span.kind() == Span.Kind.UNIT) {
            recordUnit();
        }
        if (content != Content.UNPARSED) {
            hasRecording = true;
            run = null;
            nextRunProblem = null;
            isRecordable |= settings.isDataExpected()
                    && span.endOffset() > newInputOffset
                    && (span.kind() == Span.Kind.RAW || span.kind() == Span.Kind.FOREIGN);
            return;
        }
        UnparsedRun lastRun = run;
        if (lastRun == null) {
            lastRun = new UnparsedRun(span, arrivalMillis);
            lastRun.problem = nextRunProblem;
            run = lastRun;
            loop.reportNotice(Notice.Kind.INPUT_UNPARSED, describeRun(lastRun));
        }
        lastRun.endOffset = span.endOffset();
        lastRun.hasPartialUnit |= span.kind() == Span.Kind.PARTIAL;
        boolean isOverdue = arrivalMillis - lastRun.startMillis > FlushSchedule.MAX_KEY_FRAME_WAIT_MILLIS;
        if (!lastRun.isAlerted && (isOverdue || (hasRecording && !isExpected))) {
            lastRun.isAlerted = true;
            unparsedAlert = describeRun(lastRun);
        }
        if (isOverdue) {
            markRunUnplayable();
        }
    }

    /** @param hasSingleHeader whether the container cannot follow another stream in one file */
    void addEntryPoint(long offset, boolean lacksVideo, boolean hasSingleHeader) {
        if (!lacksVideo) {
            isRecordable |= offset >= newInputOffset;
            hasVideo = true;
            millisWithoutKeyFrame = 0;
        }
        isVideoMissing = !hasVideo;
        hasOwnHeader |= hasSingleHeader;
        checkAppend();
    }

    /** Declares that the recording continues a file that is not empty. */
    public void recordAppend() {
        isAppended = true;
        checkAppend();
    }

    private void checkAppend() {
        if (isAppended && hasOwnHeader && !settings.isDataExpected()) {
            reportUnplayableFile(
                    "the input appends another header of MP4 or Matroska to the file, so the file does not play"
                            + " from there; with --spool-directory, each stream gets a file of its own");
        }
    }

    /** Counts the time for which frames arrive, so that a pause of the whole input is no wait for a key frame. */
    private void recordUnit() {
        long nowMillis = loop.getNowMillis();
        boolean wasOverdue = findKeyFrameAlert().isPresent();
        millisWithoutKeyFrame += Math.min(nowMillis - lastUnitMillis, MAX_UNIT_INTERVAL_MILLIS);
        lastUnitMillis = nowMillis;
        if (!wasOverdue) {
            findKeyFrameAlert().ifPresent(message -> loop.reportNotice(Notice.Kind.KEY_FRAME_OVERDUE, message));
        }
    }

    void addProblem(Problem problem) {
        if (reportedOffsetsByProblem.getOrDefault(problem.kind(), -1L) >= problem.offset()) {
            return;
        }
        reportedOffsetsByProblem.put(problem.kind(), problem.offset());
        loop.reportNotice(Notice.Kind.INPUT_PROBLEM, problem.message());
        switch (problem.kind()) {
            case UNPLAYABLE_VIDEO -> playbackProblem = problem.message();
            case UNSUPPORTED_FORMAT, MISSING_HEADER -> {
                nextRunProblem = problem.message();
                if (run != null) {
                    run.problem = nextRunProblem;
                }
            }
            default -> {}
        }
    }

    /** Reports once that a file of this input does not play. */
    void reportUnplayableFile(String message) {
        if (playbackProblem == null) {
            playbackProblem = message;
            loop.reportNotice(Notice.Kind.INPUT_PROBLEM, message);
        }
    }

    /** Another input starts at {@code offset}. */
    void addGap(long offset) {
        if (offset >= reportedOffset) {
            hasRecording = false;
            hasVideo = false;
            isVideoMissing = false;
            run = null;
            nextRunProblem = null;
            playbackProblem = null;
            reportedOffset = offset;
        }
    }

    /** The source has ended. If none of its bytes is in a recording, the recording has failed. */
    void endInput() {
        if (!hasRecording
                && reportedOffset > newInputOffset
                && !settings.isStandby()
                && findTruncation().isEmpty()) {
            markRunUnplayable();
        }
    }

    private void markRunUnplayable() {
        if (run != null && run.problem == null) {
            run.problem = "the input from offset %d on has no header or key frame at which a recording can start; %s"
                    .formatted(run.startOffset, RAW_REMEDY);
        }
    }

    private static String describeRun(UnparsedRun run) {
        boolean isText = run.firstKind == Span.Kind.RAW;
        return "the input at offset %d is stored in a %s file, up to the next header or key frame: %s"
                .formatted(
                        run.startOffset,
                        FileNames.UNPARSED_SUFFIX,
                        isText ? "text, where the path names a media file" : run.firstKind.getDescription());
    }
}
