package io.leasefs.metadata.restore;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.alert.Alerts;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a leader once a chunk server has seen a later log position or term than its own. Either the leader is deposed,
 * or, if a quorum still confirms it, the log has lost committed entries and would issue their ids again.
 */
public final class MetadataLossGuard {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataLossGuard.class);
    private static final String REMEDY =
            "Stop all metadata servers and restore their newest data, or run `leasefs admin"
                    + " accept-metadata-loss` to serve from this log. Replicas that it does not know are kept.";

    private final Consumer<Consumer<Boolean>> readBarrier;
    private @Nullable Failure refusal;
    private String cause = "";
    private int highestGeneration;
    private boolean isLossConfirmed;

    /** @param readBarrier passes true to its argument if a quorum confirms this leader */
    public MetadataLossGuard(Consumer<Consumer<Boolean>> readBarrier, int generation) {
        this.readBarrier = readBarrier;
        highestGeneration = generation;
    }

    public @Nullable Failure findRefusal() {
        return refusal;
    }

    public boolean isLossConfirmed() {
        return isLossConfirmed;
    }

    /** Returns a generation above this leader's and above all that chunk servers have shown. */
    public int getNextGeneration() {
        return highestGeneration + 1;
    }

    /** Stops the leader for the rest of its term and generation, even if its log later grows past that position. */
    public void recordEvidence(int generation, String description) {
        highestGeneration = Math.max(highestGeneration, generation);
        if (refusal == null) {
            LOG.info("Checking whether this server still leads: {}", description);
            cause = description;
            refusal = LeaseFsException.createFailure(ErrorCode.NOT_LEADER, "%s", description);
        }
    }

    /** Tells a loss from a deposed leader by a read barrier that starts after the evidence. */
    public void confirmLoss() {
        if (isLossConfirmed) {
            return;
        }
        readBarrier.accept(isLeader -> {
            if (isLeader && !isLossConfirmed) {
                isLossConfirmed = true;
                LOG.error("The metadata log has lost entries: {}. {}", cause, REMEDY);
                refusal = LeaseFsException.createFailure(
                        ErrorCode.UNAVAILABLE, "the metadata log has lost entries: %s. %s", cause, REMEDY);
            }
        });
    }

    public void describeLoss(ClusterStatus.Builder status) {
        if (isLossConfirmed) {
            status.addAlerts(Alerts.createAlert(
                    AlertKind.METADATA_LOSS, "The leader does not serve, because " + cause + ".", REMEDY));
        }
    }
}
