package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.simulator.FileModel.Segment;

/** P1: no close or recovery cuts off acknowledged bytes. {@link LivenessChecker} reads them back at the end. */
final class DurabilityChecker implements FileChecker {
    static final String NAME = "P1-durability";

    @Override
    public void checkClose(Segment segment, long length) {
        checkInvariant(
                length >= segment.acknowledgedLength,
                NAME,
                "%s ends at %d, below its acknowledged length %d",
                segment,
                length,
                segment.acknowledgedLength);
    }
}
