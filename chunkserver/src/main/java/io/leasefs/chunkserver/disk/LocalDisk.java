package io.leasefs.chunkserver.disk;

import static io.leasefs.chunkserver.disk.SpaceErrors.translateException;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.leasefs.protocol.disk.DirectoryListing;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.InodeCounts;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.netty.buffer.ByteBuf;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A data directory in the local file system. */
public final class LocalDisk implements Disk {
    private static final String SPARE_PATH = "spare";

    private final Path rootDirectory;
    private final MappedFiles mappedFiles;
    private volatile @Nullable DirectoryLock lock;
    private volatile @Nullable FileStore fileStore;

    public LocalDisk(Path rootDirectory) {
        this.rootDirectory = rootDirectory;
        this.mappedFiles = new MappedFiles(rootDirectory);
    }

    @Override
    public String getName() {
        return rootDirectory.toString();
    }

    @Override
    public DiskFile createFile(String path) throws IOException {
        try {
            return new LocalFile(FileChannel.open(rootDirectory.resolve(path), READ, WRITE, CREATE, TRUNCATE_EXISTING));
        } catch (IOException e) {
            throw translateOpenException(e);
        } finally {
            mappedFiles.removeMapping(path);
        }
    }

    /** Some file systems refuse direct I/O, and some need a larger alignment. Their writes use the page cache. */
    @Override
    public DiskFile openUncachedFile(String path) throws IOException {
        try {
            if (getFileStore().getBlockSize() <= BLOCK_BYTES) {
                return new UncachedFile(
                        new LocalFile(FileChannel.open(rootDirectory.resolve(path), WRITE, getDirectOption())));
            }
        } catch (IOException | UnsupportedOperationException _) {
            // An error that is not about direct I/O occurs again below.
        }
        return openFile(path);
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        try {
            return new LocalFile(FileChannel.open(rootDirectory.resolve(path), READ, WRITE));
        } catch (IOException e) {
            throw translateOpenException(e);
        }
    }

    @Override
    public DiskFile openReadOnlyFile(String path) throws IOException {
        try {
            return new LocalFile(FileChannel.open(rootDirectory.resolve(path), READ));
        } catch (IOException e) {
            throw translateOpenException(e);
        }
    }

    @Override
    public @Nullable ByteBuf findCachedBytes(String path, long position, int lengthBytes) {
        return mappedFiles.findCachedBytes(path, position, lengthBytes);
    }

    @Override
    public void startWriteback(String path) {
        NativeFiles.startWriteback(rootDirectory.resolve(path));
    }

    @Override
    public void dropCleanPages(String path) {
        NativeFiles.dropCleanPages(rootDirectory.resolve(path));
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        try {
            Files.move(
                    rootDirectory.resolve(sourcePath),
                    rootDirectory.resolve(targetPath),
                    StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw translateException(e);
        } finally {
            mappedFiles.removeMapping(sourcePath);
            mappedFiles.removeMapping(targetPath);
        }
    }

    @Override
    public void deleteFile(String path) throws IOException {
        Path relativePath = Path.of(path);
        if (!Files.deleteIfExists(rootDirectory.resolve(relativePath)) && relativePath.getNameCount() > 1) {
            // A store's directory is missing only while the disk is unmounted, and the file may return with it.
            Files.readAttributes(rootDirectory.resolve(relativePath.getName(0)), BasicFileAttributes.class);
        }
        mappedFiles.removeMapping(path);
    }

    @Override
    public void createDirectory(String path) throws IOException {
        try {
            if (!Files.isDirectory(rootDirectory.resolve(path))) {
                Files.createDirectory(rootDirectory.resolve(path));
            }
        } catch (IOException e) {
            throw translateException(e);
        }
    }

    @Override
    public List<String> listDirectory(String path) throws IOException {
        try (Stream<Path> entries = Files.list(rootDirectory.resolve(path))) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        } catch (UncheckedIOException e) {
            throw new IOException("cannot list " + rootDirectory.resolve(path), e);
        } catch (IOException e) {
            throw translateLimitException(e);
        }
    }

    @Override
    @SuppressWarnings("StreamResourceLeak") // The listing closes the stream.
    public DirectoryListing openListing(String path) throws IOException {
        try {
            DirectoryStream<Path> stream = Files.newDirectoryStream(rootDirectory.resolve(path));
            return new LocalListing(stream, stream.iterator());
        } catch (IOException e) {
            throw translateLimitException(e);
        }
    }

    @Override
    public void syncDirectory(String path) throws IOException {
        FileChannel directory;
        try {
            directory = FileChannel.open(rootDirectory.resolve(path), READ);
        } catch (IOException e) {
            throw translateLimitException(e);
        }
        try (directory) {
            directory.force(true);
        }
    }

    @Override
    public void lockDirectory() throws IOException {
        lock = new DirectoryLock(rootDirectory);
    }

    public boolean isLocked() {
        return lock != null;
    }

    @Override
    public void unlockDirectory() {
        mappedFiles.removeAllMappings();
        DirectoryLock heldLock = lock;
        lock = null;
        if (heldLock != null) {
            heldLock.close();
        }
    }

    @Override
    public void checkDevice(String path, boolean waitsForDevice) throws IOException {
        DirectoryLock heldLock = lock;
        if (heldLock != null) {
            heldLock.checkFileIdentity();
        }
        try (DiskFile file = openFile(path)) {
            if (waitsForDevice) {
                file.sync();
            }
        }
    }

    @Override
    public long resizeSpareSpace(long deltaBytes) throws IOException {
        Path path = rootDirectory.resolve(SPARE_PATH);
        if (deltaBytes == 0) {
            return path.toFile().length();
        }
        synchronized (this) {
            try (FileChannel file = FileChannel.open(path, WRITE, CREATE)) {
                if (deltaBytes > 0) {
                    NativeFiles.allocateBlocks(path, file.size(), deltaBytes);
                } else {
                    file.truncate(Math.max(0, file.size() + deltaBytes));
                }
                return file.size();
            } catch (IOException e) {
                throw translateOpenException(e);
            }
        }
    }

    @Override
    public long getCapacityBytes() throws IOException {
        long capacityBytes = rootDirectory.toFile().getTotalSpace();
        return capacityBytes > 0 ? capacityBytes : getFileStore().getTotalSpace();
    }

    @Override
    public long getAvailableBytes() throws IOException {
        return getAvailableBytes(rootDirectory.toFile());
    }

    @Override
    public InodeCounts countInodes() throws IOException {
        return NativeFiles.countInodes(rootDirectory);
    }

    long getAvailableBytes(File directory) throws IOException {
        long availableBytes = directory.getUsableSpace();
        if (availableBytes > 0) {
            return availableBytes;
        }
        // A capacity shows that statvfs works now, although the first call may have failed.
        return directory.getTotalSpace() > 0
                ? directory.getUsableSpace()
                : getFileStore().getUsableSpace();
    }

    /** A File reports an error as 0 bytes. A FileStore throws instead, but its lookup needs a free descriptor and a mount point, which a chroot can lack. */
    private FileStore getFileStore() throws IOException {
        FileStore store = fileStore;
        if (store == null) {
            store = Files.getFileStore(rootDirectory);
            fileStore = store;
        }
        return store;
    }

    /** The option is in jdk.unsupported, and naming it in source code causes a warning that cannot be suppressed. */
    private static OpenOption getDirectOption() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this JDK has no ExtendedOpenOption.DIRECT", e);
        }
    }

    private static IOException translateOpenException(IOException exception) {
        return translateLimitException(translateException(exception));
    }

    /** Recognizes EMFILE, ENFILE and ENOMEM by their text. bin/leasefs sets a locale that does not translate it. */
    private static IOException translateLimitException(IOException exception) {
        String message = String.valueOf(exception.getMessage());
        return message.contains("Too many open files") || message.contains("Cannot allocate memory")
                ? new ResourceLimitException(message)
                : exception;
    }

    private record LocalListing(DirectoryStream<Path> stream, Iterator<Path> entries) implements DirectoryListing {
        @Override
        public List<String> readNames() throws IOException {
            List<String> names = new ArrayList<>();
            try {
                while (names.size() < MAX_NAME_COUNT && entries.hasNext()) {
                    names.add(entries.next().getFileName().toString());
                }
            } catch (DirectoryIteratorException e) {
                throw new IOException("cannot list a directory: " + e.getCause(), e);
            }
            return names;
        }

        @Override
        public void close() throws IOException {
            stream.close();
        }
    }

    private record LocalFile(FileChannel channel) implements DiskFile {
        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public void readBytes(ByteBuffer target, long position) throws IOException {
            long basePosition = position - target.position();
            int readBytes = 0;
            while (target.hasRemaining() && readBytes >= 0) {
                readBytes = channel.read(target, basePosition + target.position());
            }
        }

        @Override
        public void writeBytes(long position, ByteBuffer... sources) throws IOException {
            try {
                if (sources.length == 1) {
                    long basePosition = position - sources[0].position();
                    while (sources[0].hasRemaining()) {
                        channel.write(sources[0], basePosition + sources[0].position());
                    }
                    return;
                }
                channel.position(position);
                for (int index = 0; index < sources.length; index++) {
                    while (sources[index].hasRemaining()) {
                        channel.write(sources, index, sources.length - index);
                    }
                }
            } catch (IOException e) {
                throw translateException(e);
            }
        }

        @Override
        public void truncate(long sizeBytes) throws IOException {
            channel.truncate(sizeBytes);
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
