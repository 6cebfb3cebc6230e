package io.leasefs.metadata.raft.backup;

import static io.leasefs.protocol.io.DurableFiles.TEMPORARY_SUFFIX;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.leasefs.metadata.config.BackupSettings;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.protocol.LogOrders;
import io.leasefs.protocol.io.DurableFiles;
import io.leasefs.protocol.wire.LogPosition;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The scheduled backups of one cluster, in a directory that several servers and clusters may share. Every method blocks.
 *
 * <p>Backups are ordered by their log position, not by a clock, and none is overwritten. A stale leader or an old log
 * therefore cannot displace a backup that has more edits.
 */
final class BackupDirectory {
    static final int RECENT_BACKUP_COUNT = 6;
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    record StoredBackup(Path file, LogPosition position, Instant time) {}

    private final BackupSettings settings;
    private final String clusterId;
    private final String namePrefix;
    private final Pattern namePattern;

    BackupDirectory(BackupSettings settings, String clusterId) {
        this.settings = settings;
        this.clusterId = clusterId;
        namePrefix = URLEncoder.encode(clusterId, UTF_8) + "@";
        namePattern = Pattern.compile(Pattern.quote(namePrefix) + "(\\d{8}T\\d{6}Z)-(\\d{1,9})\\.(\\d{1,18})\\.backup");
    }

    /** Returns the backups, the highest log position first. A missing directory is an error, because it may be an unmounted disk. */
    List<StoredBackup> listBackups() throws IOException {
        return DurableFiles.listDirectory(settings.directory()).stream()
                .flatMap(file -> parseName(file).stream())
                .sorted(Comparator.comparing(StoredBackup::position, LogOrders.POSITION_ORDER)
                        .thenComparing(StoredBackup::time)
                        .reversed())
                .toList();
    }

    /** Stores {@code image}, which is the state at {@code position}, and then deletes the expired backups. */
    void addBackup(LogPosition position, Instant time, FrozenImage image) throws IOException {
        for (StoredBackup backup : listBackups()) {
            if (LogOrders.POSITION_ORDER.compare(backup.position(), position) > 0) {
                throw new IOException(
                        "%s is ahead of the log, which is at position %s. Restore that backup if the log has lost edits, and otherwise move it away"
                                .formatted(backup.file(), formatPosition(position)));
            }
        }
        String temporaryPrefix = "." + namePrefix;
        for (Path file : DurableFiles.listDirectory(settings.directory())) {
            String name = file.getFileName().toString();
            if (name.startsWith(temporaryPrefix) && name.endsWith(TEMPORARY_SUFFIX)) {
                Files.deleteIfExists(file);
            }
        }
        Path file = settings.directory()
                .resolve(namePrefix + TIME_FORMAT.format(time) + "-" + formatPosition(position) + ".backup");
        // Only its owner can read a temporary file.
        Path temporaryFile = Files.createTempFile(settings.directory(), temporaryPrefix, TEMPORARY_SUFFIX);
        BackupFile.writeBackup(temporaryFile, file, clusterId, image);
        deleteExpiredBackups(file);
    }

    /**
     * Keeps the most recent backups, the last of each of the most recent days that have one, and the last of every generation.
     * A new generation begins after a loss of edits, which only the previous generation's last backup may hold.
     */
    private void deleteExpiredBackups(Path newFile) throws IOException {
        List<StoredBackup> backups = listBackups();
        var keptDays = new HashSet<LocalDate>();
        var keptGenerations = new HashSet<Integer>();
        for (int index = 0; index < backups.size(); index++) {
            StoredBackup backup = backups.get(index);
            boolean isLastOfDay = keptDays.size() < settings.dayCount()
                    && keptDays.add(LocalDate.ofInstant(backup.time(), ZoneOffset.UTC));
            boolean isLastOfGeneration = keptGenerations.add(backup.position().getGeneration());
            if (index >= RECENT_BACKUP_COUNT
                    && !isLastOfDay
                    && !isLastOfGeneration
                    && !backup.file().equals(newFile)) {
                Files.deleteIfExists(backup.file());
            }
        }
    }

    private static String formatPosition(LogPosition position) {
        return position.getGeneration() + "." + position.getIndex();
    }

    private Optional<StoredBackup> parseName(Path file) {
        Matcher name = namePattern.matcher(file.getFileName().toString());
        if (!name.matches()) {
            return Optional.empty();
        }
        LogPosition position = LogPosition.newBuilder()
                .setGeneration(Integer.parseInt(name.group(2)))
                .setIndex(Long.parseLong(name.group(3)))
                .build();
        try {
            return Optional.of(new StoredBackup(file, position, TIME_FORMAT.parse(name.group(1), Instant::from)));
        } catch (DateTimeParseException _) {
            return Optional.empty();
        }
    }
}
