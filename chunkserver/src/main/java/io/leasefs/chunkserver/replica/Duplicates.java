package io.leasefs.chunkserver.replica;

import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import java.util.Comparator;

/**
 * The rules for several replicas of one chunk on one server, which a copy or a returning disk leaves. One is the primary.
 * The others are duplicates, which are reported and serve reads.
 *
 * <p>Invariant: a server deletes a replica only if a leader's command {@link #matchesReport names it}, or if it
 * {@link #isEmpty has no packet}. Only the leader knows whether other servers hold a replica's bytes.
 */
final class Duplicates {
    /** Among loaded replicas, the greatest in this order becomes the primary. A later generation may reuse a chunk's index. */
    static final Comparator<StoredReplica> PREFERENCE = Comparator.<StoredReplica>comparingInt(
                    replica -> replica.getChunkVersion().isOfDeletedFile()
                            ? -1
                            : replica.getChunkVersion().getGeneration())
            .thenComparingInt(replica -> replica instanceof SealedReplica sealed ? (sealed.isCorrupt() ? 1 : 2) : 0)
            .thenComparingLong(StoredReplica::getVersion)
            .thenComparingLong(replica -> getDurable(replica).getEndOffset())
            .thenComparingLong(replica -> getDurable(replica).getFlushPoint())
            .thenComparingLong(replica -> replica instanceof UnsealedReplica unsealed
                    ? unsealed.getHeader().attempt()
                    : 0);

    private Duplicates() {}

    static boolean isEmpty(StoredReplica replica) {
        if (!(replica instanceof UnsealedReplica unsealed)) {
            return false;
        }
        ReplicaDamage damage = unsealed.getDamage();
        return unsealed.getDurable().equals(Progress.getDefaultInstance())
                && (damage == null || (damage.getLaterExtentsCount() == 0 && !damage.getHasReadError()));
    }

    static boolean matchesFence(StoredReplica replica, FenceReplica command) {
        return replica instanceof UnsealedReplica unsealed
                && unsealed.getHeader().pipelineId() == command.getPipelineId();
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
