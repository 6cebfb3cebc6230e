package io.leasefs.mount.fuse;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/**
 * A child process that unmounts a directory after this process has died. libfuse's {@code auto_unmount} does not suffice: it
 * leaves the mount if its check starts before the kernel has closed the device, and so fails with ECONNABORTED instead of ENOTCONN.
 */
record UnmountProcess(Process process) {
    /** The input ends with this process. A directory that can be opened has no dead mount. */
    private static final String SCRIPT = "read -r line; true < \"$1\" || exec fusermount3 -uzq -- \"$1\"";

    /** The child has its own session, so that a signal to this process group does not end it. */
    static UnmountProcess startProcess(Path directory) throws IOException {
        return new UnmountProcess(
                new ProcessBuilder("setsid", "sh", "-c", SCRIPT, "leasefs-unmount", directory.toString())
                        .redirectOutput(Redirect.DISCARD)
                        .redirectError(Redirect.DISCARD)
                        .start());
    }

    void cancelUnmount() {
        process.destroyForcibly();
    }
}
