package io.leasefs.metadata.repair;

/** Why a copy is made, which decides what it may use. */
public enum CopyPriority {
    /** A lease recovery waits for it. It may use the whole headroom, because it is one chunk per file. */
    RECOVERY,
    /** Its source is the last replica. It leaves half of the headroom, so that it never trades a possible loss for a certain one. */
    URGENT,
    /** Its source is the last reachable replica. The others may return, so it leaves the headroom. */
    LAST_REACHABLE,
    /** The close of a salvaged file waits for it. It leaves the headroom. */
    SALVAGE,
    /** It replaces a lost replica, or adds a failure domain. It leaves the headroom. */
    REPAIR,
    /** It adds no redundancy. It also leaves twice the space below which the trash is purged, so it never causes a purge. */
    BACKGROUND;

    /** Returns whether the copy ignores a pause, and precedes the others on its target. */
    boolean isUrgent() {
        return compareTo(REPAIR) < 0;
    }
}
