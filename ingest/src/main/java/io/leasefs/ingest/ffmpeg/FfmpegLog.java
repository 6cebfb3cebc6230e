package io.leasefs.ingest.ffmpeg;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.EvictingQueue;
import io.leasefs.ingest.camera.CameraConnection.Defect;
import io.leasefs.ingest.camera.CameraConnection.Outcome;
import io.leasefs.ingest.camera.CameraConnection.Tracks;
import io.leasefs.ingest.camera.RemuxOptions;
import io.leasefs.ingest.camera.RemuxOptions.AudioMode;
import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.wire.IngestContainer;
import io.leasefs.protocol.wire.IngestState;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Derives the camera's codecs and the cause of an exit from a child's stderr. It keeps no line that has a secret. */
final class FfmpegLog {
    private static final int MAX_LINE_LENGTH = 200;
    private static final int MAX_ERROR_COUNT = 3;

    /** MPEG-TS carries these codecs. HLS can serve it, unlike Matroska. */
    private static final Set<String> TRANSPORT_STREAM_CODECS =
            Set.of("h264", "hevc", "mpeg2video", "aac", "mp2", "mp3", "ac3", "eac3");

    private static final Pattern STREAM = Pattern.compile("^\\[info] +Stream #0:\\d+\\S*: (Video|Audio): (\\w+)");
    private static final Pattern ERROR = Pattern.compile("\\[(?:error|fatal|panic)] (?:pipe:\\d: )?(.*)");
    private static final Pattern CONSEQUENCE = Pattern.compile(
            "^Impossible to open|^Conversion failed|^Error opening input file|^Task finished|^Terminating thread|^Parsed 'usable|^\\s*$");
    private static final Pattern REFUSAL = Pattern.compile(
            "(?i)\\b40[13]\\b(?! ?[,x:])|unauthori[sz]ed|forbidden|authenticat|incorrect passphrase|password");
    private static final Pattern NETWORK_FAILURE =
            Pattern.compile("(?i)connection|server returned|failed: \\d{3}|resolve|unreachable|no route");
    private static final Pattern HEADER_FAILURE = Pattern.compile("Could not write header");
    private static final Pattern MISSING_TIMESTAMP = Pattern.compile("first pts and dts value|unknown timestamp");
    private static final Pattern MISSING_AAC_CONFIGURATION =
            Pattern.compile("not in ADTS format and extradata missing|Error parsing AAC extradata");

    /** The log does not name the format of a file in a script, but FLV counts in milliseconds. */
    private static final Pattern FLV_VIDEO = Pattern.compile("Video: (?:h264|hevc)\\b.* 1k tbn");

    private static final Pattern KNOWN_AUDIO = Pattern.compile(", \\d+ Hz, (?!0 channels)");

    /** The filter graph of {@link AudioMode#AWAIT} logs this when it gets its first frame. */
    private static final Pattern DECODED_AUDIO = Pattern.compile("\\[verbose] tb:\\S+ samplefmt:\\w+ samplerate:[1-9]");

    /** The filter {@code noise} logs this for each video frame. */
    private static final String VIDEO_FRAME = " - amount 0 drop ";

    private static final Pattern KEY_FRAME_SIZE = Pattern.compile("\\[verbose] (\\d{1,9})\\.000000$");

    private final KeyFrameSizes keyFrameSizes;
    private final FeedSource source;
    private final RemuxOptions options;
    private final Set<String> videoCodecs = new HashSet<>();
    private final Set<String> audioCodecs = new HashSet<>();
    private final EvictingQueue<String> errors = EvictingQueue.create(MAX_ERROR_COUNT);
    private final StreamChanges changes;
    private boolean isInputOpen;
    private boolean isOutputOpen;
    private boolean isRefused;
    private boolean hasNetworkFailure;
    private boolean hasHeaderFailure;
    private boolean lacksParameters;
    private boolean lacksTimestamp;
    private boolean lacksAacConfiguration;
    private boolean hasUnknownAudio;
    private boolean hasDecodedAudio;
    private boolean isFlv;
    private boolean isSegmented;
    private long videoFrameCount;
    private @Nullable String change;

    FfmpegLog(FeedSource source, RemuxOptions options, KeyFrameSizes keyFrameSizes, ClampedFrames clampedFrames) {
        this.keyFrameSizes = keyFrameSizes;
        this.source = source;
        this.options = options;
        changes = new StreamChanges(options.container(), clampedFrames);
    }

    /** Returns whether the child has listed all streams of the camera, and is about to write its output. */
    boolean isOutputOpen() {
        return isOutputOpen;
    }

    Tracks getTracks() {
        return new Tracks(!videoCodecs.isEmpty(), !audioCodecs.isEmpty());
    }

    boolean isSegmented() {
        return isSegmented;
    }

    long getVideoFrameCount() {
        return videoFrameCount;
    }

    @Nullable
    Defect findDefect() {
        if (lacksAacConfiguration) {
            return new Defect(
                    "the camera's AAC has no decoder configuration, and is encoded again", getRequiredOptions());
        }
        if (options.audioMode() == AudioMode.AWAIT && hasDecodedAudio) {
            return new Defect("the camera's audio has started", options.withAudioMode(AudioMode.COPY));
        }
        if (options.audioMode() == AudioMode.COPY
                && hasUnknownAudio
                && isOutputOpen
                && getRequiredOptions().equals(options)) {
            return new Defect("the camera announces audio, but sends none yet", options.withAudioMode(AudioMode.AWAIT));
        }
        return change == null ? null : new Defect(change, options);
    }

    void addLine(String line) {
        if (line.contains(VIDEO_FRAME)) {
            videoFrameCount++;
            return;
        }
        Matcher size = KEY_FRAME_SIZE.matcher(line);
        if (size.find()) {
            keyFrameSizes.addSize(Integer.parseInt(size.group(1)));
            return;
        }
        String newChange = changes.findChange(line);
        change = change == null ? newChange : change;
        isSegmented |= line.startsWith("[hls @ ");
        isInputOpen |= line.startsWith("[info] Input #0");
        isOutputOpen |= line.startsWith("[info] Output #0");
        lacksParameters |= line.contains("Could not find codec parameters") && line.contains("Video:");
        Matcher stream = STREAM.matcher(line);
        if (!isOutputOpen && stream.find()) {
            (stream.group(1).equals("Video") ? videoCodecs : audioCodecs).add(stream.group(2));
            isFlv |= FLV_VIDEO.matcher(line).find();
            hasUnknownAudio |= stream.group(1).equals("Audio")
                    && FfmpegCommand.skipsUnknownAudio(source, options)
                    && !KNOWN_AUDIO.matcher(line).find();
        }
        hasDecodedAudio |= DECODED_AUDIO.matcher(line).find();
        Matcher error = ERROR.matcher(line);
        if (error.find() && !CONSEQUENCE.matcher(error.group(1)).find()) {
            String redactedMessage = source.redactMessage(error.group(1));
            // The URL can contain any of the words.
            String message = error.group(1).replaceAll("\\w+://\\S+", "");
            isRefused |= !isInputOpen && REFUSAL.matcher(message).find();
            hasNetworkFailure |= NETWORK_FAILURE.matcher(message).find();
            hasHeaderFailure |= HEADER_FAILURE.matcher(message).find();
            lacksTimestamp |= MISSING_TIMESTAMP.matcher(message).find();
            // Only RTSP and FLV send the configuration apart from the frames. In MPEG-TS, the error shows a damaged
            // frame.
            lacksAacConfiguration |= options.audioMode() == AudioMode.COPY
                    && (source.getScheme().startsWith("rtsp") || options.monitorsHeaders() || isFlv)
                    && MISSING_AAC_CONFIGURATION.matcher(message).find();
            String text = Ascii.truncate(
                    CharMatcher.inRange(' ', '~')
                            .negate()
                            .replaceFrom(redactedMessage, '?')
                            .strip(),
                    MAX_LINE_LENGTH,
                    "...");
            if (!errors.contains(text)) {
                errors.add(text);
            }
        }
    }

    /** Returns the options that the listed streams need. */
    RemuxOptions getRequiredOptions() {
        if (videoCodecs.isEmpty() && audioCodecs.isEmpty()) {
            return options;
        }
        boolean fitsTransportStream =
                TRANSPORT_STREAM_CODECS.containsAll(videoCodecs) && TRANSPORT_STREAM_CODECS.containsAll(audioCodecs);
        AudioMode audioMode = lacksAacConfiguration ? AudioMode.ENCODE : options.audioMode();
        if ((audioMode == AudioMode.ENCODE && !audioCodecs.contains("aac"))
                || (audioMode == AudioMode.AWAIT && !(hasUnknownAudio && fitsTransportStream))) {
            audioMode = AudioMode.COPY;
        }
        boolean isHttp = source.getScheme().startsWith("http");
        return new RemuxOptions(
                fitsTransportStream ? IngestContainer.MPEG_TS : IngestContainer.MATROSKA,
                isHttp && audioCodecs.isEmpty() && videoCodecs.contains("mjpeg"),
                audioMode,
                options.fillsTimestamps() || lacksTimestamp,
                options.monitorsHeaders() || (isHttp && isFlv));
    }

    Outcome createOutcome(int exitStatus, boolean hasOutput, Duration lifetime) {
        String message = errors.isEmpty() ? "ffmpeg has exited with status " + exitStatus : String.join("; ", errors);
        RemuxOptions requiredOptions = getRequiredOptions();
        if (!requiredOptions.equals(options)) {
            return new Outcome(IngestState.STARTING, message, requiredOptions);
        }
        if (hasHeaderFailure
                && !lacksParameters
                && !options.omitsAudio()
                && !audioCodecs.isEmpty()
                && !videoCodecs.isEmpty()) {
            return new Outcome(IngestState.STARTING, message, options.withAudioMode(AudioMode.OMIT));
        }
        if (isRefused) {
            return new Outcome(IngestState.PASSWORD_REFUSED, message, null);
        }
        if (hasOutput && exitStatus == 0) {
            return new Outcome(IngestState.CAMERA_UNREACHABLE, "the camera has ended its stream", null);
        }
        if (!hasOutput
                && (isInputOpen
                        ? lacksParameters || !hasHeaderFailure
                        : source.getScheme().equals("udp"))) {
            return new Outcome(IngestState.CAMERA_SILENT, "the camera sends no key frame: " + message, null);
        }
        boolean isBadStream = !hasNetworkFailure
                && (hasHeaderFailure || message.contains("Invalid") || message.contains("whitelist"));
        if (isBadStream
                && !isInputOpen
                && lifetime.compareTo(FfmpegCommand.TIMEOUT) >= 0
                && source.getScheme().startsWith("rtsp")) {
            // ffmpeg reports the timeout of an RTSP request as invalid data.
            return new Outcome(
                    IngestState.CAMERA_SILENT, "the camera accepts the connection, but does not answer", null);
        }
        return new Outcome(isBadStream ? IngestState.BAD_STREAM : IngestState.CAMERA_UNREACHABLE, message, null);
    }
}
