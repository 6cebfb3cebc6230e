package io.leasefs.cli.record;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Records up to which offset a spool is synced, and in which boot of the machine. */
final class SyncMarker {
    private static final Path BOOT_ID_PATH = Path.of("/proc/sys/kernel/random/boot_id");
    private static final Pattern CONTENT_PATTERN = Pattern.compile("(\\S+) (\\d{18})");

    private final Path path;
    private final String bootId;

    SyncMarker(Path directory) throws IOException {
        this.path = directory.resolve("synced");
        this.bootId = Files.readString(BOOT_ID_PATH).strip();
    }

    /** Returns the offset from which a power loss may have damaged the input, or {@code Long.MAX_VALUE} without a reboot. */
    long readUntrustedOffset() throws IOException {
        Matcher content = CONTENT_PATTERN.matcher(Files.exists(path) ? Files.readString(path) : "");
        return content.matches() && !content.group(1).equals(bootId)
                ? Long.parseLong(content.group(2))
                : Long.MAX_VALUE;
    }

    /** Overwrites the content, whose length is fixed, so that only the first call needs disk space. */
    void writeOffset(long syncedOffset) throws IOException {
        boolean isNew = !Files.exists(path) || Files.size(path) == 0;
        try {
            Files.writeString(path, String.format(Locale.ROOT, "%s %018d", bootId, syncedOffset), CREATE, WRITE, DSYNC);
        } catch (IOException error) {
            // A recorder must start on a full disk. A spool without a marker is trusted as it is.
            if (!isNew) {
                throw error;
            }
        }
    }

    void deleteFile() throws IOException {
        Files.deleteIfExists(path);
    }
}
