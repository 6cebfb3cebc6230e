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

    /** Returns the paths of all files and directories, each directory after its content. {@code names} is the listing of the log's directory. */
    static List<String> listPaths(Disk disk, List<String> names) throws IOException {
        List<String> paths = new ArrayList<>();
        if (names.contains(DIRECTORY_NAME)) {
            for (String subdirectory : disk.listDirectory(DIRECTORY)) {
                String path = DIRECTORY + "/" + subdirectory;
                disk.listDirectory(path).forEach(name -> paths.add(path + "/" + name));
                paths.add(path);
            }
            paths.add(DIRECTORY);
        }
        return paths;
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
