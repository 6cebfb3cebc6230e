package io.leasefs.recorder;

import io.leasefs.media.scan.InputFormat;
import io.leasefs.recorder.split.FileNames;
import io.leasefs.recorder.upload.SingleFile.OpenMode;
import java.time.Duration;

/**
 * What a {@link FeedRecorder} records, and how.
 *
 * @param isFeedNamed whether the user has chosen {@code feedName}, so that even an unspooled file is a recording at any rate
 * @param isSpooled false if the storage does not outlive the recorder, which then writes one file with the unchanged input
 * @param shouldAppend whether that one file exists already
 * @param mayFlushBetweenKeyFrames whether a flush that is due never waits for a key frame
 * @param ingestServerName empty unless an ingest server runs the recorder. Its standby then waits for {@link FeedRecorder#setAssignment}
 */
public record RecorderSettings(
        String clusterId,
        FileNames names,
        String feedName,
        boolean isFeedNamed,
        Role role,
        InputFormat format,
        boolean isSpooled,
        boolean shouldAppend,
        long spoolBytes,
        Duration flushInterval,
        boolean mayFlushBetweenKeyFrames,
        String ingestServerName) {
    public enum Role {
        RECORD,
        /** Fences the recorder of the feed as soon as its own input can be recorded. */
        STANDBY,
        /** Reads no input, and fences no other recorder. The spool keeps what a later recorder needs to continue the stream. */
        DRAIN,
        /** Like {@link #DRAIN}, for a spool whose stream no input can continue, because another spool is newer. */
        FINAL_DRAIN
    }

    public RecorderSettings withRole(Role newRole) {
        return new RecorderSettings(
                clusterId,
                names,
                feedName,
                isFeedNamed,
                newRole,
                format,
                isSpooled,
                shouldAppend,
                spoolBytes,
                flushInterval,
                mayFlushBetweenKeyFrames,
                ingestServerName);
    }

    /** Returns how a recorder without a spool opens its file. */
    public OpenMode getOpenMode() {
        if (role == Role.STANDBY) {
            return shouldAppend ? OpenMode.TAKE_OVER_EXISTING : OpenMode.TAKE_OVER;
        }
        return shouldAppend ? OpenMode.APPEND : OpenMode.CREATE;
    }

    boolean isDrain() {
        return role == Role.DRAIN || role == Role.FINAL_DRAIN;
    }
}
