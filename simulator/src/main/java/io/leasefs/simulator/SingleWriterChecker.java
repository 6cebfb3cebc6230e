package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.simulator.FileModel.Segment;

/** P3: a lease starts where the previous one ended, and an ended lease makes no further byte visible. */
final class SingleWriterChecker implements FileChecker {
    private static final String NAME = "P3-single-writer";

    @Override
    public void checkGrant(FileModel file, long epoch, long startOffset) {
        if (file.getSegments().isEmpty()) {
            checkInvariant(startOffset == 0, NAME, "new file %d starts at %d", file.getFileId(), startOffset);
            return;
        }
        Segment previous = file.getSegments().getLast();
        checkInvariant(
                epoch > previous.epoch && startOffset == previous.finalLength,
                NAME,
                "epoch %d starts at %d, but %s has finalLength %d",
                epoch,
                startOffset,
                previous,
                previous.finalLength);
    }

    @Override
    public void checkAcknowledgement(Segment segment, long length) {
        checkWithinFinalLength(segment, length, "its writer's flush");
    }

    @Override
    public void checkLength(FileModel file, long startNanos, long length) {
        checkWithinFinalLength(file.getSegmentAt(length - 1), length, "a reader");
    }

    private static void checkWithinFinalLength(Segment segment, long length, String observer) {
        checkInvariant(
                segment.finalLength == FileModel.NOT_CLOSED || length <= segment.finalLength,
                NAME,
                "%s ended at %d, but %s got the length %d",
                segment,
                segment.finalLength,
                observer,
                length);
    }
}
