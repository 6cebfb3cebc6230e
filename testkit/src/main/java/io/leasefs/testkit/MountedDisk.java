package io.leasefs.testkit;

import com.google.common.base.Splitter;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.DiskFullException;
import io.leasefs.protocol.disk.InodeCounts;
import io.leasefs.testkit.SimulatedDirectory.Subdirectory;
import io.leasefs.testkit.SimulatedDisk.Operation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One process's view of a {@link SimulatedDisk}. If the process ends within a task, its later calls throw. */
final class MountedDisk implements Disk {
    private static final Splitter PATH_SPLITTER = Splitter.on('/').omitEmptyStrings();

    private final SimulatedDisk disk;
    private final @Nullable SimulatedProcess process;
    private int cacheLookupCount;

    MountedDisk(SimulatedDisk disk, @Nullable SimulatedProcess process) {
        this.disk = disk;
        this.process = process;
    }

    @Override
    public String getName() {
        return disk.getName();
    }

    @Override
    public DiskFile createFile(String path) throws IOException {
        beginChange(Operation.Type.CREATE, path);
        SimulatedDirectory parent = resolveParent(path);
        if (parent.findEntry(getBaseName(path)) == null) {
            checkSpace(path);
            parent.changeEntry(null, getBaseName(path), new SimulatedFile());
        }
        var handle = new Handle(path, resolveFile(path));
        handle.shortenFile(0);
        return handle;
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        if (disk.isReadOnly()) {
            throw new IOException("disk " + getName() + " is read-only");
        }
        return openReadOnlyFile(path);
    }

    @Override
    public DiskFile openReadOnlyFile(String path) throws IOException {
        checkUsable();
        disk.checkOpenFault(path);
        return new Handle(path, resolveFile(path));
    }

    /** Every fourth lookup misses, so that reads mix both paths and fail over from one to the other within a range. */
    @Override
    public @Nullable ByteBuf findCachedBytes(String path, long position, int lengthBytes) {
        if (++cacheLookupCount % 4 == 0) {
            return null;
        }
        ByteBuffer bytes = ByteBuffer.allocate(lengthBytes);
        try (DiskFile file = openFile(path)) {
            file.readBytes(bytes, position);
            return bytes.hasRemaining() ? null : Unpooled.wrappedBuffer(bytes.flip());
        } catch (IOException _) {
            return null;
        }
    }

    @Override
    public void dropCleanPages(String path) throws IOException {
        checkUsable();
        if (resolveParent(path).findEntry(getBaseName(path)) instanceof SimulatedFile file) {
            file.dropCleanPages();
        }
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        beginChange(Operation.Type.RENAME, targetPath);
        SimulatedDirectory parent = resolveParent(sourcePath);
        InvariantViolation.checkInvariant(
                parent.equals(resolveParent(targetPath)),
                "disk-contract",
                "rename from %s to %s changes the directory",
                sourcePath,
                targetPath);
        SimulatedFile file = resolveFile(sourcePath);
        if (parent.findEntry(getBaseName(targetPath)) instanceof SimulatedFile replacedFile) {
            disk.addUsedBytes(-replacedFile.getSize());
        }
        parent.changeEntry(getBaseName(sourcePath), getBaseName(targetPath), file);
    }

    @Override
    public void deleteFile(String path) throws IOException {
        beginChange(Operation.Type.DELETE, path);
        SimulatedDirectory parent = findDirectory(getParentPath(path));
        if (parent != null && parent.findEntry(getBaseName(path)) instanceof SimulatedFile file) {
            disk.addUsedBytes(-file.getSize());
            parent.changeEntry(getBaseName(path), null, file);
        }
    }

    @Override
    public void createDirectory(String path) throws IOException {
        beginChange(Operation.Type.CREATE, path);
        if (findDirectory(path) == null) {
            checkSpace(path);
            resolveParent(path).changeEntry(null, getBaseName(path), new Subdirectory(new SimulatedDirectory()));
        }
    }

    @Override
    public List<String> listDirectory(String path) throws IOException {
        checkUsable();
        return resolveDirectory(path).listNames();
    }

    @Override
    public void syncDirectory(String path) throws IOException {
        beginChange(Operation.Type.SYNC_DIRECTORY, path);
        resolveDirectory(path).sync();
    }

    @Override
    public long resizeSpareSpace(long deltaBytes) throws IOException {
        checkUsable();
        return disk.resizeSpareSpace(deltaBytes);
    }

    @Override
    public long getCapacityBytes() throws IOException {
        checkUsable();
        return disk.getCapacityBytes();
    }

    @Override
    public long getAvailableBytes() throws IOException {
        checkUsable();
        return disk.getAvailableBytes();
    }

    @Override
    public InodeCounts countInodes() throws IOException {
        checkUsable();
        return disk.countInodes();
    }

    private void beginChange(Operation.Type type, String path) throws IOException {
        checkUsable();
        disk.notifyOperation(type, path);
        checkUsable();
    }

    private void checkUsable() throws IOException {
        if (process != null && !process.isAlive()) {
            throw new IOException("the process on " + process.getHost() + " has ended");
        }
        if (disk.isFailed()) {
            throw new IOException("I/O error on disk " + getName());
        }
    }

    private void checkSpace(String path) throws DiskFullException {
        if (disk.getAvailableBytes() == 0 || disk.countInodes().availableCount() == 0) {
            throw new DiskFullException("disk " + getName() + " has no space for " + path);
        }
    }

    private @Nullable SimulatedDirectory findDirectory(String path) {
        SimulatedDirectory directory = disk.getRoot();
        for (String name : PATH_SPLITTER.split(path)) {
            if (!(directory.findEntry(name) instanceof Subdirectory(SimulatedDirectory child))) {
                return null;
            }
            directory = child;
        }
        return directory;
    }

    private SimulatedDirectory resolveDirectory(String path) throws NoSuchFileException {
        SimulatedDirectory directory = findDirectory(path);
        if (directory == null) {
            throw new NoSuchFileException(path);
        }
        return directory;
    }

    private SimulatedDirectory resolveParent(String path) throws NoSuchFileException {
        return resolveDirectory(getParentPath(path));
    }

    private SimulatedFile resolveFile(String path) throws NoSuchFileException {
        if (resolveParent(path).findEntry(getBaseName(path)) instanceof SimulatedFile file) {
            return file;
        }
        throw new NoSuchFileException(path);
    }

    private static String getParentPath(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    private static String getBaseName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    private final class Handle implements DiskFile {
        private final String path;
        private final SimulatedFile file;
        private final int mountCount = disk.getMountCount();
        private boolean isClosed;

        Handle(String path, SimulatedFile file) {
            this.path = path;
            this.file = file;
            disk.addOpenHandles(1);
        }

        @Override
        public long getSize() throws IOException {
            checkOpen();
            return file.getSize();
        }

        @Override
        public void readBytes(ByteBuffer target, long position) throws IOException {
            checkOpen();
            if (!file.isReadable(position, target.remaining())) {
                throw new IOException("unreadable sector in " + path + " on disk " + getName());
            }
            file.readBytes(target, position);
        }

        @Override
        public void writeBytes(long position, ByteBuffer... sources) throws IOException {
            checkOpen();
            beginChange(Operation.Type.WRITE, path);
            if (disk.isUnwritable(path)) {
                throw new IOException("unwritable sector in " + path + " on disk " + getName());
            }
            int nextPosition = Math.toIntExact(position);
            for (ByteBuffer source : sources) {
                int previousSize = file.getSize();
                int length = Math.clamp(previousSize + disk.getAvailableBytes() - nextPosition, 0, source.remaining());
                if (length > 0) {
                    file.writeBytes(nextPosition, source, length);
                }
                nextPosition += length;
                disk.chargeWrite(length);
                disk.addUsedBytes((long) file.getSize() - previousSize);
                if (source.hasRemaining()) {
                    throw new DiskFullException("disk " + getName() + " has no space for " + path);
                }
            }
        }

        @Override
        public void truncate(long sizeBytes) throws IOException {
            checkOpen();
            beginChange(Operation.Type.TRUNCATE, path);
            shortenFile(sizeBytes);
        }

        @Override
        public void sync() throws IOException {
            checkOpen();
            beginChange(Operation.Type.SYNC_FILE, path);
            disk.syncFile(file, path);
        }

        @Override
        public void close() {
            disk.addOpenHandles(isClosed ? 0 : -1);
            isClosed = true;
        }

        void shortenFile(long sizeBytes) {
            disk.addUsedBytes(Math.min(0, sizeBytes - file.getSize()));
            file.truncate(sizeBytes);
        }

        private void checkOpen() throws IOException {
            checkUsable();
            if (mountCount != disk.getMountCount()) {
                throw new IOException("I/O error on " + path + ", which was opened before a remount of " + getName());
            }
            if (isClosed) {
                throw new ClosedChannelException();
            }
        }
    }
}
