package io.leasefs.metadata.repair;

/** Why a copy is made, which decides what it may use. */
public enum CopyPriority {
    /** Its source is the last replica, or the close of a file waits for it. It may use the headroom, and ignores a pause. */
    URGENT,
    /** It replaces a lost replica, or adds a failure domain. It leaves the headroom. */
    REPAIR,
    /** It adds no redundancy. It also leaves twice the space below which the trash is purged, so it never causes a purge. */
    BACKGROUND
}
