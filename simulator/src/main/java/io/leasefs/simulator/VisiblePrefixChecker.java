package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.simulator.FileModel.Segment;
import io.leasefs.testkit.InvariantViolation;

/** P4: the visible length never goes back, and every reader gets the bytes of the lease that owns each offset. */
final class VisiblePrefixChecker implements FileChecker {
    static final String NAME = "P4-visible-prefix";

    @Override
    public void checkClose(Segment segment, long length) {
        long visibleLength = segment.getFile().getVisibleLength();
        checkInvariant(
                length >= visibleLength, NAME, "%s ends at %d, but %d was visible", segment, length, visibleLength);
    }

    @Override
    public void checkLength(FileModel file, long startNanos, long length) {
        long minLength = file.getVisibleLengthBefore(startNanos);
        checkInvariant(
                length >= minLength,
                NAME,
                "a reader got the length %d of file %d, but %d was visible before it began at %.6f s",
                length,
                file.getFileId(),
                minLength,
                startNanos / 1e9);
    }

    @Override
    public void checkBytes(FileModel file, long offset, byte[] bytes) {
        Segment segment = file.getSegmentAt(offset + bytes.length - 1);
        for (int index = bytes.length - 1; index >= 0; index--) {
            long position = offset + index;
            if (position < segment.startOffset) {
                segment = file.getSegmentAt(position);
            }
            if (bytes[index] != segment.getByte(position)) {
                throw new InvariantViolation(
                        NAME, "a reader got a byte at offset %d that %s did not write".formatted(position, segment));
            }
        }
    }
}
