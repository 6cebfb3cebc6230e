package io.leasefs.protocol.disk;

import java.io.IOException;

/**
 * A file could not be opened because the process or the kernel is out of file descriptors or memory, or a journal is full.
 * This says nothing about the disk or the file, and an overload causes it on many servers at once.
 */
public final class ResourceLimitException extends IOException {
    public ResourceLimitException(String message) {
        super(message);
    }
}
