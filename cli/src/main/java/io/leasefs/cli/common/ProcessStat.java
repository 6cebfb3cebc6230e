package io.leasefs.cli.common;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The fields of /proc/PID/stat that {@link ProcessHandle} lacks. It reports a zombie as alive. */
public record ProcessStat(long startTimeTicks, boolean isZombie) {
    // Indexes into the fields that follow the command name.
    private static final int STATE_INDEX = 0;
    private static final int THREAD_COUNT_INDEX = 17;
    private static final int START_TIME_INDEX = 19;

    /** Returns nothing if the file cannot be read. */
    public static Optional<ProcessStat> readStat(long pid) {
        String stat;
        try {
            stat = Files.readString(Path.of("/proc/" + pid + "/stat"));
        } catch (IOException error) {
            return Optional.empty();
        }
        List<String> fields = Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
        // A killed process holds its ports and file locks until its last thread has exited.
        boolean isZombie =
                "ZX".contains(fields.get(STATE_INDEX)) && Integer.parseInt(fields.get(THREAD_COUNT_INDEX)) <= 1;
        return Optional.of(new ProcessStat(Long.parseLong(fields.get(START_TIME_INDEX)), isZombie));
    }
}
