package io.leasefs.verification.blackbox.checker;

import io.leasefs.verification.blackbox.history.ObjectVersion;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The sequential specification of one S3 key: a register of an {@link ObjectVersion}.
 *
 * @param pendingEvents if present, the versions that all further changes must produce, in their order. A replacement deletes first
 */
record ObjectState(long version, Optional<List<Long>> pendingEvents) implements SequentialState {
    static ObjectState createAbsent(Optional<List<Long>> events) {
        return new ObjectState(ObjectVersion.ABSENT, events);
    }

    @Override
    public @Nullable ObjectState applyOperation(Operation operation) {
        if (operation.hasOutcome(Outcome.CORRUPT)) {
            return null;
        }
        if (operation.request().type().isRead()) {
            boolean lacksChanges = operation.hasType(OperationType.FINAL_OBJECT)
                    && pendingEvents.filter(events -> !events.isEmpty()).isPresent();
            return operation.response().length() == version && !lacksChanges ? this : null;
        }
        long expectedVersion = operation.request().offset();
        boolean isConditionMet = expectedVersion == ObjectVersion.ANY || expectedVersion == version;
        if (operation.hasOutcome(Outcome.REJECTED)) {
            return isConditionMet ? null : this;
        }
        long newVersion = operation.request().writerId();
        if (newVersion == ObjectVersion.ABSENT && version == ObjectVersion.ABSENT) {
            // S3 deletes an absent key successfully, also with If-Match.
            return this;
        }
        return isConditionMet ? changeVersion(newVersion) : null;
    }

    private @Nullable ObjectState changeVersion(long newVersion) {
        List<Long> expected = version == ObjectVersion.ABSENT || newVersion == ObjectVersion.ABSENT
                ? List.of(newVersion)
                : List.of(ObjectVersion.ABSENT, newVersion);
        if (pendingEvents
                .filter(events -> Collections.indexOfSubList(events, expected) != 0)
                .isPresent()) {
            return null;
        }
        return new ObjectState(newVersion, pendingEvents.map(events -> events.subList(expected.size(), events.size())));
    }
}
