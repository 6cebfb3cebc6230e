package io.leasefs.cli.node;

import io.leasefs.cli.common.ProcessStat;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Detects the exit of a process that need not be a child. {@link ProcessHandle} alone takes a lack of file descriptors for an exit. */
final class OwnerProcess {
    private final long pid;
    private final Optional<ProcessHandle> handle;

    OwnerProcess(long pid) {
        this.pid = pid;
        this.handle = ProcessHandle.of(pid);
    }

    /** Returns whether the pid is free, or belongs to a zombie or to another process. */
    boolean hasExited() {
        Optional<ProcessHandle> currentHandle = ProcessHandle.of(pid);
        return currentHandle.isPresent()
                ? !currentHandle.equals(handle)
                        || ProcessStat.readStat(pid)
                                .filter(ProcessStat::isZombie)
                                .isPresent()
                : Files.notExists(Path.of("/proc", Long.toString(pid)));
    }
}
