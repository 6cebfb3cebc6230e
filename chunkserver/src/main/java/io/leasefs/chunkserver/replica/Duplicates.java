package io.leasefs.chunkserver.replica;

import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.Comparator;

/**
 * The rules for several replicas of one chunk on one server, which a copy or a returning disk leaves. One is the primary.
 * The others are duplicates, which are reported and serve reads.
 *
 * <p>Invariant: a server deletes a replica only if a leader's command {@link #matchesReport names it}, or if it {@link
 * #isRedundant adds no byte} to the primary. Only the leader knows whether other servers hold a replica's bytes.
 */
final class Duplicates {
    /** Among loaded replicas, the greatest in this order becomes the primary. */
    static final Comparator<StoredReplica> PREFERENCE = Comparator.<StoredReplica>comparingInt(
                    replica -> replica instanceof SealedReplica sealed ? (sealed.isCorrupt() ? 1 : 2) : 0)
            .thenComparingLong(StoredReplica::getVersion)
            .thenComparingLong(replica -> getDurable(replica).getEndOffset())
            .thenComparingLong(replica -> getDurable(replica).getFlushPoint())
            .thenComparingLong(replica -> replica instanceof UnsealedReplica unsealed
                    ? unsealed.getHeader().attempt()
                    : 0);

    private Duplicates() {}

    /** Returns whether {@code replica} has no packet, or {@code primary} is an undamaged replica of the same sealed extent. */
    static boolean isRedundant(StoredReplica replica, StoredReplica primary) {
        return switch (replica) {
            case SealedReplica _ ->
                primary instanceof SealedReplica sealed
                        && !sealed.isCorrupt()
                        && sealed.getVersion() == replica.getVersion();
            case UnsealedReplica unsealed -> {
                ReplicaDamage damage = unsealed.getDamage();
                yield unsealed.getDurable().equals(Progress.getDefaultInstance())
                        && (damage == null || (damage.getLaterExtentsCount() == 0 && !damage.getHasReadError()));
            }
        };
    }

    /** Returns whether {@code replica} holds exactly the bytes that a leader has inferred from {@code report}. */
    static boolean matchesReport(StoredReplica replica, ReplicaReport report) {
        boolean isSealed = report.getState() == ReplicaState.SEALED || report.getState() == ReplicaState.CORRUPT;
        return replica.getVersion() == report.getVersion()
                && switch (replica) {
                    case SealedReplica _ -> isSealed;
                    case UnsealedReplica unsealed ->
                        !isSealed
                                && unsealed.getHeader().pipelineId() == report.getPipelineId()
                                && unsealed.getDurable().equals(report.getDurable())
                                && (unsealed.getDamage() != null) == report.getIsDamaged();
                };
    }

    private static Progress getDurable(StoredReplica replica) {
        return replica instanceof UnsealedReplica unsealed ? unsealed.getDurable() : Progress.getDefaultInstance();
    }
}
