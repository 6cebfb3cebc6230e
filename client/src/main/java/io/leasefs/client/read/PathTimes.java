package io.leasefs.client.read;

import io.leasefs.protocol.wire.InodeStatus;

/**
 * Two readings of the leader's wall clock, from its answer about a path. Each is 0 if it is unknown.
 *
 * @param changeTimeMillis since when the path has named its file, and no edit has set the file's modification time
 * @param leaderTimeMillis the time of the answer, or of the oldest edit that was not applied then
 */
public record PathTimes(long changeTimeMillis, long leaderTimeMillis) {
    public static final PathTimes UNKNOWN = new PathTimes(0, 0);

    public static PathTimes fromStatus(InodeStatus status) {
        return new PathTimes(status.getPathChangeTimeMillis(), status.getLeaderTimeMillis());
    }
}
