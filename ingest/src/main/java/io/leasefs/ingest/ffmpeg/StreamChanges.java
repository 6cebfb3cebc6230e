package io.leasefs.ingest.ffmpeg;

import io.leasefs.protocol.wire.IngestContainer;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds in a child's stderr the changes of a source that the child does not follow: it keeps the streams, the decoder configurations
 * and the timeline with which it has started.
 */
final class StreamChanges {
    private static final String CONFIGURATION_CHANGE = "the camera has changed its decoder configuration";

    private static final Pattern TIMESTAMP_STEP =
            Pattern.compile("Non-monoton\\w+ DTS.* previous: (-?\\d{1,18}), current: (-?\\d{1,18})");
    private static final Pattern OUTPUT_STREAM = Pattern.compile("(?:output stream |ost#)(\\d{1,3}):(\\d{1,3})");
    private static final Pattern NEW_STREAM = Pattern.compile("\\[warning] New (video|audio) stream ");

    /** The output {@code framehash} lists each stream's initial configuration, and a later one as the side data of a packet. */
    private static final Pattern INITIAL_HEADER = Pattern.compile("#extradata (\\d+), +(\\d+, \\w+)");

    private static final Pattern LATER_HEADER = Pattern.compile("(\\d+)(?:, +-?\\d+){4}, \\w+, S=1, +(\\d+, \\w+)");

    private static final Pattern HLS_REQUEST =
            Pattern.compile("HLS request for url '([^?']*)(\\S*)', (offset \\d+), playlist (\\d+)");

    /** A shorter step, as after a sender report of RTSP, has no effect after that time. */
    private static final long MAX_TIMESTAMP_STEP_MILLIS = 1000;

    /** The first request of an HLS playlist, which for MP4 is its initialization section. Each reload of the playlist repeats it. */
    private static final class InitialRequest {
        final String location;
        final String query;
        boolean isRepeated;

        /** Whether the first repetition had another query, as when each reload has a new signature. */
        boolean hasVolatileQuery;

        InitialRequest(String location, String query) {
            this.location = location;
            this.query = query;
        }
    }

    private final long ticksPerMilli;
    private final ClampedFrames clampedFrames;
    private final Map<String, String> headerHashesByStream = new HashMap<>();
    private final Map<String, InitialRequest> requestsByPlaylist = new HashMap<>();

    /** The repetitions of initial requests that the demuxer has not yet skipped. */
    private long pendingRepetitionCount;

    StreamChanges(IngestContainer container, ClampedFrames clampedFrames) {
        this.clampedFrames = clampedFrames;
        ticksPerMilli = container == IngestContainer.MATROSKA ? 1 : 90;
    }

    /** Describes the change that the next line of the log shows. */
    @Nullable
    String findChange(String line) {
        if (showsTimestampReset(line)) {
            return "the camera's timestamps have restarted";
        }
        Matcher stream = NEW_STREAM.matcher(line);
        if (stream.find()) {
            return "the camera has added a stream of " + stream.group(1);
        }
        return showsNewSequenceHeader(line) || showsNewInitializationSection(line) ? CONFIGURATION_CHANGE : null;
    }

    /** ffmpeg takes the timestamps of a script for continuous. After a step back it gives each frame those of the previous one. */
    private boolean showsTimestampReset(String line) {
        Matcher step = TIMESTAMP_STEP.matcher(line);
        if (!step.find()) {
            return line.endsWith(" invalid dropping") || line.contains(" invalid dropping st:");
        }
        Matcher stream = OUTPUT_STREAM.matcher(line);
        boolean namesStream = stream.find();
        if (namesStream && !stream.group(1).equals("0")) {
            return false;
        }
        long time = Long.parseLong(step.group(2));
        boolean isRestart = Long.parseLong(step.group(1)) - time > MAX_TIMESTAMP_STEP_MILLIS * ticksPerMilli;
        if (namesStream) {
            clampedFrames.addFrame(Integer.parseInt(stream.group(2)), time, isRestart);
        }
        return isRestart;
    }

    private boolean showsNewSequenceHeader(String line) {
        Matcher initial = INITIAL_HEADER.matcher(line);
        if (initial.find()) {
            headerHashesByStream.put(initial.group(1), initial.group(2));
        }
        Matcher later = LATER_HEADER.matcher(line);
        return line.contains(", S=1,")
                && later.find()
                && !later.group(2).equals(headerHashesByStream.getOrDefault(later.group(1), later.group(2)));
    }

    /** The MP4 demuxer skips each header after the first, which is correct only for a repetition of that first one. */
    private boolean showsNewInitializationSection(String line) {
        Matcher request = HLS_REQUEST.matcher(line);
        if (request.find()) {
            addRequest(request.group(4), request.group(1) + " " + request.group(3), request.group(2));
        }
        return line.contains("Found duplicated MOOV Atom") && --pendingRepetitionCount < 0;
    }

    private void addRequest(String playlist, String location, String query) {
        InitialRequest initial = requestsByPlaylist.putIfAbsent(playlist, new InitialRequest(location, query));
        if (initial != null && initial.location.equals(location)) {
            initial.hasVolatileQuery |= !initial.isRepeated && !initial.query.equals(query);
            initial.isRepeated = true;
            pendingRepetitionCount += initial.hasVolatileQuery || initial.query.equals(query) ? 1 : 0;
        }
    }
}
