package io.leasefs.protocol;

import static io.leasefs.protocol.wire.ErrorCode.INVALID_ARGUMENT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.FeedDefinition;
import io.leasefs.protocol.wire.IngestState;
import java.time.Duration;

/** The limits and defaults of the feeds that ingest servers record. They are rules of the log, so they never change. */
public final class FeedDefinitions {
    public static final FeedDefinition DEFAULTS = FeedDefinition.newBuilder()
            .setSegmentMillis(Duration.ofHours(1).toMillis())
            .setReceiverCount(1)
            .setIsPaused(false)
            .build();

    /** With the longest directories and sources, the feeds of one server still fit one message. */
    public static final int MAX_FEEDS_PER_SERVER = 2000;

    private static final int MAX_DIRECTORY_BYTES = 512;
    private static final long MAX_SEGMENT_MILLIS = Duration.ofDays(1).toMillis();

    private FeedDefinitions() {}

    /** Checks the fields that {@code definition} has, and returns it with its directory in canonical form. */
    public static FeedDefinition validateDefinition(FeedDefinition definition) throws LeaseFsException {
        FilePath directory = FilePath.parse(definition.getDirectory());
        long segmentMillis = definition.getSegmentMillis();
        checkField(
                !directory.isRoot() && Utf8.encodedLength(directory.toString()) <= MAX_DIRECTORY_BYTES,
                "a feed's directory is not the root, and has at most " + MAX_DIRECTORY_BYTES + " bytes");
        checkField(
                !definition.hasSegmentMillis()
                        || (segmentMillis > 0 && segmentMillis <= MAX_SEGMENT_MILLIS && segmentMillis % 1000 == 0),
                "the segment time is a whole number of seconds, from 1s to 1d");
        checkField(
                !definition.hasReceiverCount()
                        || definition.getReceiverCount() == 1
                        || definition.getReceiverCount() == 2,
                "a feed has 1 or 2 receivers");
        if (definition.hasSource()) {
            var unused = parseSource(definition);
        }
        return definition.toBuilder().setDirectory(directory.toString()).build();
    }

    public static FeedSource parseSource(FeedDefinition definition) throws LeaseFsException {
        return FeedSource.parseUrl(definition.getSource().toString(ISO_8859_1));
    }

    /** Returns the name that commands and metrics use, such as {@code camera_silent}. */
    public static String formatState(IngestState state) {
        return Ascii.toLowerCase(state.name());
    }

    /** Returns whether a receiver in {@code state} adds the camera's frames to its spool. */
    public static boolean isReceiving(IngestState state) {
        return state == IngestState.RECORDING || state == IngestState.STANDBY || state == IngestState.CLUSTER_SLOW;
    }

    private static void checkField(boolean isValid, String rule) throws LeaseFsException {
        if (!isValid) {
            throw LeaseFsException.create(INVALID_ARGUMENT, "%s", rule);
        }
    }
}
