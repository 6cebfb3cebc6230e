package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.simulator.FileModel.Segment;

/** P5: every visible or final length is an offset at which the writer called flush or close. */
final class FlushPointChecker implements FileChecker {
    private static final String NAME = "P5-no-torn-tail";

    @Override
    public void checkClose(Segment segment, long length) {
        checkInvariant(segment.flushPoints.contains(length), NAME, "%s ends at %d, no flush point", segment, length);
    }

    @Override
    public void checkLength(FileModel file, long startNanos, long length) {
        Segment segment = file.getSegmentAt(length - 1);
        checkInvariant(
                segment.flushPoints.contains(length),
                NAME,
                "a reader got the length %d, no flush point of %s",
                length,
                segment);
    }
}
