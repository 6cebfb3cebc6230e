package io.leasefs.recorder.spool;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import io.leasefs.protocol.io.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The directory of a spool, which one process locks, and the operations on its files. */
public final class SpoolDirectory implements SpoolStorage {
    private static final String LOCK_NAME = "lock";

    private final Path path;
    private final FileChannel lockChannel;

    private SpoolDirectory(Path path, FileChannel lockChannel) {
        this.path = path;
        this.lockChannel = lockChannel;
    }

    public static SpoolDirectory openDirectory(Path path) throws IOException {
        return tryOpenDirectory(path)
                .orElseThrow(() -> new IOException("another recorder is using the spool directory " + path));
    }

    /**
     * Opens each of a feed's directories below {@code parent} that is neither empty nor in use, the one with
     * the newest input first. If there is none, it opens an empty one.
     */
    public static List<SpoolDirectory> openDefaultDirectories(Path parent, String clusterId, String pathPattern)
            throws IOException {
        String prefix = Hashing.sha256()
                        .hashString(clusterId + pathPattern, StandardCharsets.UTF_8)
                        .toString()
                        .substring(0, 16)
                + "-";
        var pathsByWriteTime = new ArrayList<Path>();
        if (Files.isDirectory(parent)) {
            DurableFiles.listDirectory(parent).stream()
                    .filter(path -> path.getFileName().toString().startsWith(prefix) && getWriteTimeMillis(path) > 0)
                    .map(path -> Map.entry(path, getWriteTimeMillis(path)))
                    .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                    .forEach(entry -> pathsByWriteTime.add(entry.getKey()));
        }
        var directories = new ArrayList<SpoolDirectory>();
        for (Path path : pathsByWriteTime) {
            tryOpenDirectory(path).ifPresent(directories::add);
        }
        for (int number = 1; directories.isEmpty(); number++) {
            tryOpenDirectory(parent.resolve(prefix + number)).ifPresent(directories::add);
        }
        return directories;
    }

    /** Returns the time of the last input, 1 if there is only an index, and 0 for an empty spool. A drain writes only the index. */
    private static long getWriteTimeMillis(Path path) {
        File[] files = path.toFile().listFiles((_, name) -> !name.equals(LOCK_NAME));
        return files == null
                ? 0
                : Arrays.stream(files)
                        .mapToLong(file -> file.getName().startsWith(DataFile.DATA_PREFIX) ? file.lastModified() : 1)
                        .max()
                        .orElse(0);
    }

    private static Optional<SpoolDirectory> tryOpenDirectory(Path path) throws IOException {
        Files.createDirectories(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        FileChannel channel = FileChannel.open(path.resolve(LOCK_NAME), CREATE, WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            return Optional.empty();
        }
        return Optional.of(new SpoolDirectory(path, channel));
    }

    @Override
    public String getLocation() {
        return path.toString();
    }

    @Override
    public Optional<Path> findPath(String name) {
        return Optional.of(path.resolve(name));
    }

    @Override
    public long getUsableBytes() {
        File file = path.toFile();
        long usableBytes = file.getUsableSpace();
        if (usableBytes > 0) {
            return usableBytes;
        }
        // File reports a failure as 0 bytes, and only the first call may have failed.
        return file.getTotalSpace() == 0 ? Long.MAX_VALUE : file.getUsableSpace();
    }

    @Override
    public List<String> listFiles() throws IOException {
        return DurableFiles.listDirectory(path).stream()
                .map(file -> file.getFileName().toString())
                .toList();
    }

    @Override
    public long getFileLength(String name) {
        return path.resolve(name).toFile().length();
    }

    @Override
    public void readFile(String name, long position, ByteBuffer target) throws IOException {
        long firstPosition = position - target.position();
        try (FileChannel channel = FileChannel.open(path.resolve(name))) {
            while (target.hasRemaining()) {
                if (channel.read(target, firstPosition + target.position()) < 0) {
                    return;
                }
            }
        }
    }

    @Override
    public void writeFile(String name, long position, ByteBuffer bytes) throws IOException {
        try (FileChannel channel = FileChannel.open(
                path.resolve(name),
                Set.of(CREATE, WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            for (ByteBuffer source = bytes.slice(); source.hasRemaining(); ) {
                channel.write(source, position + source.position());
            }
        } catch (IOException error) {
            throw new IOException("cannot write %s: %s".formatted(path.resolve(name), error.getMessage()), error);
        }
    }

    @Override
    public void truncateFile(String name, long length) throws IOException {
        try (FileChannel channel = FileChannel.open(path.resolve(name), WRITE)) {
            channel.truncate(length);
        }
    }

    @Override
    public void syncFile(String name) throws IOException {
        try {
            DurableFiles.syncPath(path.resolve(name));
        } catch (NoSuchFileException _) {
            // Another thread has deleted the file, because the cluster has acknowledged it.
        }
    }

    @Override
    public void syncDirectory() throws IOException {
        DurableFiles.syncPath(path);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        Files.deleteIfExists(path.resolve(name));
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }
}
