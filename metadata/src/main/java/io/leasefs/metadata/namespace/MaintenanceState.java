package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.LossCheck;
import io.leasefs.metadata.wire.Maintenance;
import io.leasefs.metadata.wire.ServerLossChecks;
import io.leasefs.protocol.wire.RepairControl;
import java.util.List;
import java.util.TreeSet;

/** The logged state of the operator's procedures, and of the detection of lost edits. An edit of another generation has no effect. */
final class MaintenanceState {
    private final IdAllocator idAllocator;
    private Maintenance maintenance;

    MaintenanceState(IdAllocator idAllocator, Maintenance maintenance) {
        this.idAllocator = idAllocator;
        this.maintenance = maintenance;
    }

    Maintenance getRecord() {
        return maintenance;
    }

    void setRecord(Maintenance record) {
        maintenance = record;
    }

    void setRebalanceRate(long bytesPerSecond) {
        maintenance = maintenance.toBuilder()
                .setRebalanceBytesPerSecond(bytesPerSecond)
                .build();
    }

    void controlRepair(RepairControl control) {
        maintenance = maintenance.toBuilder().mergeRepairControl(control).build();
    }

    void resumeExpiry() {
        maintenance = maintenance.toBuilder()
                .clearIsExpirySuspended()
                .clearAreUnknownTokensSuspended()
                .build();
    }

    void resumeTokens() {
        maintenance = maintenance.toBuilder()
                .clearAreTokensSuspended()
                .clearAreUnknownTokensSuspended()
                .build();
    }

    /** Returns the lowest id that a lost log may have issued too, or else {@code inodeIdLimit}. */
    long findFirstReissuedId(long inodeIdLimit) {
        long firstId = maintenance.hasLossCheck() ? maintenance.getLossCheck().getStartInodeId() : inodeIdLimit;
        for (LossCheck check : maintenance.getServerLossChecksList()) {
            firstId = Math.min(firstId, check.getStartInodeId());
        }
        return firstId;
    }

    /** A record that arrives after the loss was accepted has no effect. */
    void recordLoss(int nextGeneration) {
        if (nextGeneration > Math.max(idAllocator.getGeneration(), maintenance.getGenerationAfterLoss())) {
            maintenance = maintenance.toBuilder()
                    .setGenerationAfterLoss(nextGeneration)
                    .build();
        }
    }

    void setSurveyedGeneration(int generation, List<String> skippedServerNames) {
        if (generation == idAllocator.getGeneration()) {
            var names = new TreeSet<>(skippedServerNames);
            names.addAll(maintenance.getSkippedServerNamesList());
            maintenance = maintenance.toBuilder()
                    .setSurveyedGeneration(generation)
                    .clearSkippedServerNames()
                    .addAllSkippedServerNames(names)
                    .build();
        }
    }

    void startUnknownReplicaDeletion(int generation) {
        if (generation == idAllocator.getGeneration()) {
            maintenance =
                    maintenance.toBuilder().setDeletesUnknownReplicas(true).build();
        }
    }

    /** Follows the deletion of the last lost replica. */
    void endSalvage() {
        maintenance = maintenance.toBuilder()
                .clearDeletesUnknownReplicas()
                .clearSkippedServerNames()
                .build();
    }

    void setLossCheck(LossCheck check) {
        if (check.getGeneration() == idAllocator.getGeneration()) {
            Maintenance.Builder builder = maintenance.toBuilder();
            maintenance =
                    (check.getStartInodeId() == 0 ? builder.clearLossCheck() : builder.setLossCheck(check)).build();
        }
    }

    void setServerLossChecks(ServerLossChecks checks) {
        if (checks.getGeneration() == idAllocator.getGeneration()) {
            maintenance = maintenance.toBuilder()
                    .clearServerLossChecks()
                    .addAllServerLossChecks(checks.getChecksList())
                    .build();
        }
    }
}
