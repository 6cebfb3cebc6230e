package io.leasefs.metadata.raft.consensus;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.alert.Alerts;
import io.leasefs.protocol.wire.Alert;
import java.util.Optional;

/** Tells a leader that one follower does not catch up. It is checked once per second, on one thread. */
final class LagDetector {
    static final int MAX_LAGGING_CHECK_COUNT = 30;

    private long awaitedIndex;
    private int laggingCheckCount;

    /** A {@code followerIndex} of 0 also stands for a follower that does not answer. */
    Optional<Alert> checkLag(String address, long leaderIndex, long followerIndex) {
        if (followerIndex >= awaitedIndex) {
            awaitedIndex = leaderIndex;
            laggingCheckCount = 0;
        } else if (++laggingCheckCount >= MAX_LAGGING_CHECK_COUNT) {
            return Optional.of(
                    Alerts.createAlert(
                            AlertKind.METADATA_SERVER_BEHIND,
                            "Metadata server %s has not confirmed log index %d to the leader for over %d s, so the group tolerates one failure less."
                                    .formatted(address, awaitedIndex, MAX_LAGGING_CHECK_COUNT),
                            "Wait if it is loading a large image. Otherwise read its log and the leader's, and check that the leader reaches it at that address."));
        }
        return Optional.empty();
    }
}
