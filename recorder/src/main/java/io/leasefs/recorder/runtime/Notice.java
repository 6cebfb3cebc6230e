package io.leasefs.recorder.runtime;

/** An event of a recording that an operator should see. */
public record Notice(Kind kind, String message) {
    public enum Kind {
        FILE_STARTED,
        FILE_RECOVERED,
        UPLOAD_FAILED,
        UPLOAD_REFUSED,
        OUTAGE_STARTED,
        OUTAGE_ENDED,
        SPOOL_FULL,
        SPOOL_WRITE_FAILED,
        SPOOL_DAMAGED,
        KEY_FRAME_RELEASED,
        KEY_FRAME_OVERDUE,
        INPUT_UNPARSED,
        INPUT_PROBLEM,
        STANDBY_INACTIVE
    }
}
