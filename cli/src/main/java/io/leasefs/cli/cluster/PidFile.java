package io.leasefs.cli.cluster;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Records a process by its pid, its start time in clock ticks and the kernel's boot id, so that a later process with
 * the same pid is never taken for it. {@link ProcessHandle} does not suffice: its start time moves with the wall
 * clock, and it reports a zombie as alive.
 */
record PidFile(Path path) {
    // Indexes into the fields of /proc/PID/stat that follow the command name.
    private static final int STATE_INDEX = 0;
    private static final int THREAD_COUNT_INDEX = 17;
    private static final int START_TIME_INDEX = 19;

    void recordProcess(long pid) throws IOException {
        Path temporaryPath = path.resolveSibling(path.getFileName() + ".tmp");
        Files.writeString(temporaryPath, describeProcess(pid).orElse(""));
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns the recorded pid, if that process still exists. */
    OptionalLong findRunningPid() {
        try {
            String description = Files.readString(path);
            Long pid = Longs.tryParse(description.lines().findFirst().orElse(""));
            return pid != null && describeProcess(pid).equals(Optional.of(description))
                    ? OptionalLong.of(pid)
                    : OptionalLong.empty();
        } catch (NoSuchFileException error) {
            return OptionalLong.empty();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static Optional<String> describeProcess(long pid) throws IOException {
        String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
        String stat;
        try {
            stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
        } catch (IOException error) {
            return Optional.empty();
        }
        List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
        // A killed process holds its ports and file locks until its last thread has exited.
        if ("ZX".contains(fields.get(STATE_INDEX)) && Integer.parseInt(fields.get(THREAD_COUNT_INDEX)) <= 1) {
            return Optional.empty();
        }
        return Optional.of(pid + "\n" + fields.get(START_TIME_INDEX) + "\n" + bootId);
    }
}
