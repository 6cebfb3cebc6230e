package io.leasefs.cli.record;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import io.leasefs.cli.wire.SpoolIndex;
import io.leasefs.metadata.raft.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;

/** The directory of a spool, which one process locks, and its index file. docs/formats/spool.md has the format. */
final class SpoolDirectory implements Closeable {
    private static final long MAGIC = 0x4C465353504F4F4CL;
    private static final int VERSION = 1;
    private static final int PREAMBLE_BYTES = Long.BYTES + 2 * Integer.BYTES;

    private final Path path;
    private final FileChannel lockChannel;

    private SpoolDirectory(Path path, FileChannel lockChannel) {
        this.path = path;
        this.lockChannel = lockChannel;
    }

    static SpoolDirectory openDirectory(Path path) throws IOException {
        return tryOpenDirectory(path)
                .orElseThrow(() -> new IOException("another recorder is using the spool directory " + path));
    }

    /** Opens the first of a feed's directories that is not in use, so that a restart finds the same one. */
    static SpoolDirectory openDefaultDirectory(String clusterId, String feedName) throws IOException {
        String name = Hashing.sha256()
                .hashString(clusterId + feedName, StandardCharsets.UTF_8)
                .toString()
                .substring(0, 16);
        for (int number = 1; ; number++) {
            Optional<SpoolDirectory> directory = tryOpenDirectory(
                    Path.of(System.getProperty("user.home"), ".leasefs", "spool", name + "-" + number));
            if (directory.isPresent()) {
                return directory.get();
            }
        }
    }

    private static Optional<SpoolDirectory> tryOpenDirectory(Path path) throws IOException {
        Files.createDirectories(
                path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        FileChannel channel = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            return Optional.empty();
        }
        return Optional.of(new SpoolDirectory(path, channel));
    }

    Path getPath() {
        return path;
    }

    long getUsableBytes() {
        return path.toFile().getUsableSpace();
    }

    Optional<SpoolIndex> readIndex() throws IOException {
        Path file = getIndexFile();
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
        if (bytes.limit() < PREAMBLE_BYTES || bytes.getLong() != MAGIC) {
            throw new IOException(file + " is not the index of a spool");
        }
        int version = bytes.getInt();
        if (version != VERSION) {
            throw new IOException("%s has format version %d, expected %d".formatted(file, version, VERSION));
        }
        if (bytes.getInt() != Hashing.crc32c().hashBytes(bytes.slice()).asInt()) {
            throw new IOException(file + " fails its CRC32C; move the spool directory away to record without it");
        }
        return Optional.of(SpoolIndex.parseFrom(bytes));
    }

    void writeIndex(SpoolIndex index) throws IOException {
        byte[] body = index.toByteArray();
        ByteBuffer bytes = ByteBuffer.allocate(PREAMBLE_BYTES + body.length)
                .putLong(MAGIC)
                .putInt(VERSION)
                .putInt(Hashing.crc32c().hashBytes(body).asInt())
                .put(body);
        Path temporaryFile = path.resolve("index.tmp");
        try {
            Files.write(temporaryFile, bytes.array(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
        } catch (IOException error) {
            throw new IOException("cannot write %s: %s".formatted(temporaryFile, error.getMessage()), error);
        }
        DurableFiles.renamePath(temporaryFile, getIndexFile());
    }

    void deleteIndex() throws IOException {
        Files.deleteIfExists(getIndexFile());
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private Path getIndexFile() {
        return path.resolve("index");
    }
}
