package io.leasefs.cli.cluster;

import com.google.common.primitives.Longs;
import io.leasefs.cli.common.ProcessStat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Records a process by its pid, its start time in clock ticks and the kernel's boot id, so that a later process with
 * the same pid is never taken for it. {@link ProcessHandle} does not suffice: its start time moves with the wall
 * clock, and it reports a zombie as alive.
 */
record PidFile(Path path) {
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
        return ProcessStat.readStat(pid)
                .filter(stat -> !stat.isZombie())
                .map(stat -> pid + "\n" + stat.startTimeTicks() + "\n" + bootId);
    }
}
