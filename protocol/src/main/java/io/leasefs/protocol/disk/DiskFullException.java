package io.leasefs.protocol.disk;

import java.io.IOException;

/** An operation failed because the disk has no free space. The disk itself is intact. */
public final class DiskFullException extends IOException {
    public DiskFullException(String message) {
        super(message);
    }
}
