package io.leasefs.chunkserver.store.migration;

import com.google.common.primitives.Longs;
import io.leasefs.protocol.disk.Disk;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** The files that each hold one sealed replica, which an earlier release has moved out of the log. Methods block. */
final class DedicatedFiles {
    static final String DIRECTORY_NAME = "replicas";

    private static final String DIRECTORY = Addresses.DIRECTORY + "/" + DIRECTORY_NAME;
    private static final String SUFFIX = ".replica";
    private static final int SUBDIRECTORY_COUNT = 256;

    private DedicatedFiles() {}

    static String getPath(long serialNumber) {
        return getSubdirectory(serialNumber) + "/" + serialNumber + SUFFIX;
    }

    static String getSubdirectory(long serialNumber) {
        return DIRECTORY + "/" + Math.floorMod(serialNumber, SUBDIRECTORY_COUNT);
    }

    /**
     * Returns the paths of the dedicated files, and of the directories that hold nothing else, each directory after its content.
     * {@code names} is the listing of the log's directory.
     */
    static List<String> listPaths(Disk disk, List<String> names) throws IOException {
        List<String> paths = new ArrayList<>();
        if (names.contains(DIRECTORY_NAME)) {
            addPaths(disk, DIRECTORY, paths);
        }
        return paths;
    }

    /** Returns false if {@code directory} holds a file of another program. */
    private static boolean addPaths(Disk disk, String directory, List<String> paths) throws IOException {
        boolean hasOnlyOwnFiles = true;
        for (String name : disk.listDirectory(directory)) {
            String path = directory + "/" + name;
            Long number = Longs.tryParse(name.replace(SUFFIX, ""));
            if (number != null && path.equals(getPath(number))) {
                paths.add(path);
            } else {
                hasOnlyOwnFiles &=
                        number != null && path.equals(getSubdirectory(number)) && addPaths(disk, path, paths);
            }
        }
        if (hasOnlyOwnFiles) {
            paths.add(directory);
        }
        return hasOnlyOwnFiles;
    }

    /** Returns the serial numbers of the files that exist. */
    static LongSet listSerialNumbers(Disk disk, List<String> names) throws IOException {
        return LongOpenHashSet.toSet(listPaths(disk, names).stream()
                .filter(path -> path.endsWith(SUFFIX))
                .map(path ->
                        Longs.tryParse(path.substring(path.lastIndexOf('/') + 1).replace(SUFFIX, "")))
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue));
    }
}
