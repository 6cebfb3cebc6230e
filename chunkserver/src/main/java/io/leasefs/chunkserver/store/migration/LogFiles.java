package io.leasefs.chunkserver.store.migration;

import io.leasefs.protocol.disk.Disk;
import java.io.IOException;
import java.nio.file.NotDirectoryException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells the files of the shared log from others that its directory holds, which belong to the operator. Methods block. */
final class LogFiles {
    /** The names that only a log has, apart from its markers. */
    private static final Pattern NAME_PATTERN = Pattern.compile(
            "\\d{1,10}\\.(segment|written|deleted|unlogged)|(checkpoint|inventory)\\.[01](\\.temporary)?");

    private static final List<String> SPARE_NAMES = List.of(Markers.SPARE_NAME, Markers.SPARE_NAME + ".temporary");

    private LogFiles() {}

    /** Returns whether the log's directory exists, and holds a file of a log. */
    static boolean hasLogFile(Disk disk) throws IOException {
        try {
            List<String> names = disk.listDirectory("").contains(Addresses.DIRECTORY)
                    ? disk.listDirectory(Addresses.DIRECTORY)
                    : List.of();
            return names.stream().anyMatch(LogFiles::isLogName)
                    || !DedicatedFiles.listSerialNumbers(disk, names).isEmpty();
        } catch (NotDirectoryException _) {
            return false;
        }
    }

    /** Returns the paths that a migrated log no longer needs, each directory after its content. */
    static List<String> listGarbagePaths(Disk disk) throws IOException {
        List<String> names = disk.listDirectory(Addresses.DIRECTORY);
        return Stream.concat(
                        DedicatedFiles.listPaths(disk, names).stream(),
                        names.stream()
                                .filter(name -> isLogName(name) || SPARE_NAMES.contains(name))
                                .filter(name -> !name.equals(Markers.COMPLETE_NAME))
                                .map(name -> Addresses.DIRECTORY + "/" + name))
                .toList();
    }

    private static boolean isLogName(String name) {
        return NAME_PATTERN.matcher(name).matches() || Markers.isMarkerName(name);
    }
}
