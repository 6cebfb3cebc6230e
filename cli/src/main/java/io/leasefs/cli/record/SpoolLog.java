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
    private static final String FILE_PREFIX = "data-";

    private final Path directory;
    private final long fileBytes;
    private final ConcurrentSkipListSet<Long> fileOffsets = new ConcurrentSkipListSet<>();
    private volatile long endOffset;
    private long syncedOffset;

    /** Keeps the contiguous bytes from {@code firstOffset} on. Only a power loss leaves a gap. */
    SpoolLog(Path directory, long fileBytes, long firstOffset) throws IOException {
        this.directory = directory;
        this.fileBytes = fileBytes;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, FILE_PREFIX + "[0-9]".repeat(18))) {
            files.forEach(file ->
                    fileOffsets.add(Long.parseLong(file.getFileName().toString().substring(FILE_PREFIX.length()))));
        }
        long contiguousOffset = firstOffset;
        for (long fileOffset : fileOffsets) {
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

    /** Appends what {@link StdinSplicer#moveBytes} can, and returns whether that was anything. */
    synchronized boolean appendFromStdin(int maxByteCount) throws IOException {
        long fileOffset = prepareLastFile();
        int byteCount = StdinSplicer.moveBytes(getFile(fileOffset), endOffset - fileOffset, maxByteCount);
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
        long offset = endOffset;
        long firstFileOffset = Objects.requireNonNullElse(fileOffsets.floor(syncedOffset), 0L);
        for (long fileOffset : fileOffsets.subSet(firstFileOffset, Math.max(firstFileOffset, offset))) {
            try (FileChannel channel = FileChannel.open(getFile(fileOffset), READ)) {
                channel.force(false);
            } catch (NoSuchFileException _) {
                // The cluster has acknowledged the file meanwhile.
            }
        }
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
    }

    private long prepareLastFile() throws IOException {
        if (fileOffsets.isEmpty() || endOffset - fileOffsets.last() >= fileBytes) {
            Files.createFile(
                    getFile(endOffset),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            fileOffsets.add(endOffset);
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
