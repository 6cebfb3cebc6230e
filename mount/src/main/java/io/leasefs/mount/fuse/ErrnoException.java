package io.leasefs.mount.fuse;

import java.io.IOException;

/** A failure that the calling program gets as a Linux errno. */
public final class ErrnoException extends IOException {
    public static final int ENOENT = 2;
    public static final int EIO = 5;
    public static final int EACCES = 13;
    public static final int EINVAL = 22;
    public static final int ENAMETOOLONG = 36;

    /** The kernel answers it by resolving the path again, once, if the system call has a path. */
    public static final int ESTALE = 116;

    private final int errno;

    public ErrnoException(int errno, String message) {
        super(message);
        this.errno = errno;
    }

    public int getErrno() {
        return errno;
    }
}
