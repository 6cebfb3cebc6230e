package io.leasefs.mount;

import io.leasefs.mount.fuse.FuseOperations.KernelFile;

/** The length of one live file's node in the kernel. Thread-safe. */
final class KernelLength {
    private long storedLength;

    /** Returns once the kernel has at least {@code length}. */
    synchronized void raiseLength(long length, KernelFile kernelFile) {
        if (length > storedLength) {
            kernelFile.raiseLength(length);
            storedLength = length;
        }
    }
}
