package io.leasefs.mount.fuse;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;

/**
 * A child process that unmounts a directory after this process has died. libfuse's {@code auto_unmount} does not suffice: it
 * leaves the mount if its check starts before the kernel has closed the device, and so fails with ECONNABORTED instead of ENOTCONN.
 */
record UnmountProcess(Process process) {
    /** The input ends with this process. The first open waits until the device is closed, and only a dead mount then gives ENOTCONN. */
    private static final String SCRIPT = """
            export LC_ALL=C
            read -r line
            true < "$1"
            case $(true 2>&1 < "$1") in
                *'not connected') exec fusermount3 -uzq -- "$1"
            esac
            """;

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
