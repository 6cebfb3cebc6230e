package io.leasefs.ingest.camera;

import io.leasefs.protocol.FeedSource;
import io.leasefs.protocol.wire.IngestContainer;
import java.util.regex.Pattern;

/**
 * How a camera's frames are copied into a container.
 *
 * @param usesArrivalTimes whether the source has no timestamps, as MJPEG over HTTP
 * @param fillsTimestamps whether a frame without a presentation time gets one, which delays each frame until the next
 * @param monitorsHeaders whether the source is FLV, which can replace its decoder configuration by a new sequence header
 */
public record RemuxOptions(
        IngestContainer container,
        boolean usesArrivalTimes,
        AudioMode audioMode,
        boolean fillsTimestamps,
        boolean monitorsHeaders) {
    private static final Pattern FLV_URL = Pattern.compile("^rtmp|^http.*\\b(?i:flv)\\b");

    public enum AudioMode {
        COPY,
        /** For AAC without a decoder configuration, which ffmpeg decodes but no muxer stores. */
        ENCODE,
        /** Like {@link #COPY}, and a decoder reports the first frame of a stream that is announced, but has sent none yet. */
        AWAIT,
        /** No container can carry the audio. */
        OMIT
    }

    /** Returns the options that most sources with such a URL need. */
    public static RemuxOptions createDefault(IngestContainer container, FeedSource source) {
        return new RemuxOptions(
                container,
                false,
                AudioMode.COPY,
                false,
                FLV_URL.matcher(source.revealUrl()).find());
    }

    public RemuxOptions withContainer(IngestContainer newContainer) {
        return new RemuxOptions(newContainer, usesArrivalTimes, audioMode, fillsTimestamps, monitorsHeaders);
    }

    public RemuxOptions withAudioMode(AudioMode newAudioMode) {
        return new RemuxOptions(container, usesArrivalTimes, newAudioMode, fillsTimestamps, monitorsHeaders);
    }

    public boolean omitsAudio() {
        return audioMode == AudioMode.OMIT;
    }
}
