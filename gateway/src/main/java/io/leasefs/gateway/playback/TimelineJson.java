package io.leasefs.gateway.playback;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.client.playback.Timeline;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/** The JSON form of a timeline, in HTTP and on the command line. */
public final class TimelineJson {
    private TimelineJson() {}

    public static void writeFields(JsonGenerator json, Timeline timeline) throws IOException {
        json.writeArrayFieldStart("spans");
        for (Timeline.Span span : timeline.spans()) {
            json.writeStartObject();
            writeTimes(json, span.start(), span.end());
            json.writeBooleanField("estimated", span.isEstimated());
            json.writeBooleanField("live", span.isLive());
            json.writeEndObject();
        }
        json.writeEndArray();
        writeGaps(json, timeline.gaps());
    }

    public static void writeGaps(JsonGenerator json, List<TimeRange> gaps) throws IOException {
        json.writeArrayFieldStart("gaps");
        for (TimeRange gap : gaps) {
            json.writeStartObject();
            writeTimes(json, gap.start(), gap.end());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    public static void writeTimes(JsonGenerator json, Instant start, Instant end) throws IOException {
        json.writeStringField("start", TimeRange.formatTime(start));
        json.writeStringField("end", TimeRange.formatTime(end));
    }
}
