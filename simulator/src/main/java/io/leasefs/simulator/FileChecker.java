package io.leasefs.simulator;

import io.leasefs.simulator.FileModel.Segment;

/** Checks one promise about file contents. Each event arrives before the {@link FileModel} reflects it. */
interface FileChecker {
    /** A lease grant committed, whose writer starts at {@code startOffset}. */
    default void checkGrant(FileModel file, long epoch, long startOffset) {}

    /** The close or recovery of {@code segment} committed. */
    default void checkClose(Segment segment, long length) {}

    /** A writer's flush or close returned. */
    default void checkAcknowledgement(Segment segment, long length) {}

    /** An operation that began at {@code startNanos} returned a visible length. */
    default void checkLength(FileModel file, long startNanos, long length) {}

    /** A read returned {@code bytes}. */
    default void checkBytes(FileModel file, long offset, byte[] bytes) {}
}
