package io.leasefs.recorder;

import java.util.Optional;

/**
 * The state of a {@link FeedRecorder} at one time.
 *
 * @param endOffset the number of bytes that the spool has received
 * @param backlogBytes the spooled input that the cluster has not acknowledged
 * @param waitMillis for how long input has been waiting for the cluster
 * @param maxWaitMillis the longest such wait since the previous status
 * @param isRecordable whether the input has had a key frame, and plays
 * @param inputProblem why the input yields no file that plays
 */
public record RecorderStatus(
        long endOffset,
        long backlogBytes,
        long waitMillis,
        long maxWaitMillis,
        boolean isRecordable,
        boolean isSpoolFull,
        Optional<String> inputProblem) {}
