package io.leasefs.metadata.raft.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.leasefs.protocol.io.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** A formatted data directory of a metadata server, locked against other processes while it is open. */
public final class MetadataDirectory implements Closeable {
    private static final String IDENTITY_FILE = "identity";
    private static final String LOCK_FILE = "lock";
    private static final String FORMAT_LINE = "metadata.format.version=2";

    /** Format 2 only adds a record terminator, so the files of format 1 need no conversion. */
    private static final String PREVIOUS_FORMAT_LINE = "metadata.format.version=1";

    private static final String CLUSTER_ID_PREFIX = "cluster.id=";
    private static final Set<String> NAMES_IN_EMPTY_DIRECTORY =
            Set.of("lost+found", LOCK_FILE, IDENTITY_FILE + DurableFiles.TEMPORARY_SUFFIX);

    private final Path path;
    private final FileChannel lockChannel;

    private MetadataDirectory(Path path) throws IOException {
        this.path = path;
        lockChannel = FileChannel.open(path.resolve(LOCK_FILE), CREATE, WRITE);
        if (!tryLockChannel(lockChannel)) {
            lockChannel.close();
            throw new IOException("data directory %s is in use by another metadata server".formatted(path));
        }
    }

    /** Formats an empty or missing directory. Has no effect on a formatted directory of {@code clusterId}. */
    public static void formatDirectory(Path path, String clusterId) throws IOException {
        if (Files.exists(path.resolve(IDENTITY_FILE))) {
            checkIdentity(path, clusterId);
            return;
        }
        Files.createDirectories(path);
        for (Path entry : DurableFiles.listDirectory(path)) {
            if (!NAMES_IN_EMPTY_DIRECTORY.contains(entry.getFileName().toString())) {
                throw new IOException("cannot format data directory %s: it contains %s".formatted(path, entry));
            }
        }
        try (var _ = new MetadataDirectory(path)) {
            writeIdentity(path, clusterId);
            DurableFiles.syncParent(path);
        }
    }

    /** Locks a directory that was formatted for {@code clusterId}, and raises its format version. */
    public static MetadataDirectory openDirectory(Path path, String clusterId) throws IOException {
        boolean isCurrentFormat = checkIdentity(path, clusterId).equals(FORMAT_LINE);
        var directory = new MetadataDirectory(path);
        if (!isCurrentFormat) {
            try {
                writeIdentity(path, clusterId);
            } catch (IOException e) {
                directory.close();
                throw e;
            }
        }
        return directory;
    }

    private static void writeIdentity(Path path, String clusterId) throws IOException {
        String identity = FORMAT_LINE + "\n" + CLUSTER_ID_PREFIX + clusterId + "\n";
        DurableFiles.replaceFile(path.resolve(IDENTITY_FILE), identity.getBytes(UTF_8));
    }

    public Path getPath() {
        return path;
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private static boolean tryLockChannel(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    /** Returns the line that states the format version. */
    private static String checkIdentity(Path path, String clusterId) throws IOException {
        Path file = path.resolve(IDENTITY_FILE);
        if (!Files.exists(file)) {
            throw new IOException("data directory %s is not formatted".formatted(path));
        }
        List<String> lines = new String(Files.readAllBytes(file), UTF_8).lines().toList();
        if (lines.size() != 2
                || !Set.of(FORMAT_LINE, PREVIOUS_FORMAT_LINE).contains(lines.get(0))
                || !lines.get(1).startsWith(CLUSTER_ID_PREFIX)) {
            throw new IOException("%s has an unsupported format: expected the lines '%s' and '%s%s'"
                    .formatted(file, FORMAT_LINE, CLUSTER_ID_PREFIX, clusterId));
        }
        String storedClusterId = lines.get(1).substring(CLUSTER_ID_PREFIX.length());
        if (!storedClusterId.equals(clusterId)) {
            throw new IOException("data directory %s belongs to cluster %s, not to cluster %s"
                    .formatted(path, storedClusterId, clusterId));
        }
        return lines.get(0);
    }
}
