package io.leasefs.cli.record;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * The spooled input: a range of bytes in files that are named by their first offset. One thread at a time may change
 * it, and any thread may read it.
 */
final class SpoolLog {
    static final int MAX_APPEND_BYTES = 64 << 10;

    private static final String FILE_PREFIX = "data-";

    /** Below the 30 s after which Linux writes a dirty file back by default. */
    private static final long MAX_FILE_AGE_NANOS = 20_000_000_000L;

    private final Path directory;
    private final long fileBytes;
    private final ConcurrentSkipListSet<Long> fileOffsets = new ConcurrentSkipListSet<>();
    private final SocketStdin socketStdin;
    private final SyncMarker syncMarker;
    private volatile long endOffset;
    private long syncedOffset;
    private boolean isLastFileFinished;
    private long lastFileNanoTime;

    /** Keeps the contiguous bytes from {@code firstOffset} on. Only a power loss leaves a gap. */
    SpoolLog(Path directory, long fileBytes, long firstOffset) throws IOException {
        this.directory = directory;
        this.fileBytes = fileBytes;
        this.socketStdin = new SocketStdin(directory);
        this.syncMarker = new SyncMarker(directory);
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, FILE_PREFIX + "[0-9]".repeat(18))) {
            files.forEach(file ->
                    fileOffsets.add(Long.parseLong(file.getFileName().toString().substring(FILE_PREFIX.length()))));
        }
        long contiguousOffset = firstOffset;
        long untrustedOffset = syncMarker.readUntrustedOffset();
        for (long fileOffset : fileOffsets) {
            if (fileOffset >= untrustedOffset) {
                truncateTrailingZeros(getFile(fileOffset));
            }
            long fileEndOffset = fileOffset + Files.size(getFile(fileOffset));
            if (fileOffset <= contiguousOffset && fileEndOffset > contiguousOffset) {
                contiguousOffset = fileEndOffset;
            } else {
                deleteFile(fileOffset);
            }
        }
        endOffset = contiguousOffset;
    }

    long getEndOffset() {
        return endOffset;
    }

    long getSyncedOffset() {
        return syncedOffset;
    }

    long getStoredBytes() {
        return endOffset - Objects.requireNonNullElse(fileOffsets.ceiling(0L), endOffset);
    }

    /** Appends and consumes the remaining bytes of {@code source}. After a failure, a retry overwrites what was written. */
    synchronized void appendBytes(ByteBuffer source) throws IOException {
        prepareLastFile();
        writeBytes(endOffset, source.duplicate());
        endOffset += source.remaining();
        source.position(source.limit());
    }

    /** Appends bytes of a pipe or socket on stdin so that a SIGKILL loses none, and returns false if it took none. */
    synchronized boolean appendFromStdin() throws IOException {
        if (socketStdin.appendBytes(this)) {
            return true;
        }
        long fileOffset = prepareLastFile();
        int byteCount = StdinSplicer.moveBytes(getFile(fileOffset), endOffset - fileOffset, MAX_APPEND_BYTES);
        endOffset += Math.max(0, byteCount);
        return byteCount > 0;
    }

    void writeBytes(long offset, ByteBuffer source) throws IOException {
        transferBytes(offset, source, true);
    }

    /** Fills the remaining space of {@code target}. */
    void readBytes(long offset, ByteBuffer target) throws IOException {
        transferBytes(offset, target, false);
    }

    /** Makes the appended bytes survive a power loss. Only one thread may call it. */
    void syncBytes() throws IOException {
        long offset = finishLastFile();
        long firstFileOffset = Objects.requireNonNullElse(fileOffsets.floor(syncedOffset), 0L);
        for (long fileOffset : fileOffsets.subSet(firstFileOffset, Math.max(firstFileOffset, offset))) {
            try (FileChannel channel = FileChannel.open(getFile(fileOffset), READ)) {
                channel.force(false);
            } catch (NoSuchFileException _) {
                // The cluster has acknowledged the file meanwhile.
            }
        }
        syncMarker.writeOffset(offset);
        syncedOffset = offset;
    }

    /** Returns whether {@link #deleteFilesBefore} would delete a file. */
    boolean hasFileBefore(long offset) {
        return fileOffsets.headSet(offset, true).size() > 1;
    }

    void deleteFilesBefore(long offset) throws IOException {
        while (hasFileBefore(offset)) {
            deleteFile(fileOffsets.first());
        }
    }

    void deleteAllFiles() throws IOException {
        for (long fileOffset : fileOffsets) {
            deleteFile(fileOffset);
        }
        syncMarker.deleteFile();
    }

    /** A power loss can store an unsynced file's size without its last bytes, which then read as zeros. */
    private static void truncateTrailingZeros(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == 0) {
            length--;
        }
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            channel.truncate(length);
        }
    }

    private synchronized long finishLastFile() {
        isLastFileFinished = true;
        return endOffset;
    }

    /**
     * Never continues a file that may be on disk. ext4 can store the new size of such a file without the rest of its last
     * block, so that it ends in zeros after a power loss.
     */
    private long prepareLastFile() throws IOException {
        long lastFileBytes = fileOffsets.isEmpty() ? fileBytes : endOffset - fileOffsets.last();
        boolean mayBeOnDisk = isLastFileFinished || System.nanoTime() - lastFileNanoTime > MAX_FILE_AGE_NANOS;
        if (lastFileBytes >= fileBytes || (lastFileBytes > 0 && mayBeOnDisk)) {
            Files.createFile(
                    getFile(endOffset),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            fileOffsets.add(endOffset);
        }
        if (fileOffsets.last() == endOffset) {
            isLastFileFinished = false;
            lastFileNanoTime = System.nanoTime();
        }
        return fileOffsets.last();
    }

    private void transferBytes(long offset, ByteBuffer buffer, boolean isWrite) throws IOException {
        for (long position = offset; buffer.hasRemaining(); ) {
            long fileOffset = Objects.requireNonNull(fileOffsets.floor(position));
            long nextFileOffset = Objects.requireNonNullElse(fileOffsets.higher(position), Long.MAX_VALUE);
            ByteBuffer part =
                    buffer.slice(buffer.position(), (int) Math.min(buffer.remaining(), nextFileOffset - position));
            try (FileChannel channel = FileChannel.open(getFile(fileOffset), isWrite ? WRITE : READ)) {
                int byteCount = isWrite
                        ? channel.write(part, position - fileOffset)
                        : channel.read(part, position - fileOffset);
                if (byteCount < 0) {
                    throw new EOFException(getFile(fileOffset) + " ends before offset " + (position - fileOffset));
                }
                buffer.position(buffer.position() + byteCount);
                position += byteCount;
            }
        }
    }

    private void deleteFile(long fileOffset) throws IOException {
        Files.deleteIfExists(getFile(fileOffset));
        fileOffsets.remove(fileOffset);
    }

    private Path getFile(long fileOffset) {
        String digits = Long.toString(fileOffset);
        return directory.resolve(FILE_PREFIX + "0".repeat(18 - digits.length()) + digits);
    }
}
