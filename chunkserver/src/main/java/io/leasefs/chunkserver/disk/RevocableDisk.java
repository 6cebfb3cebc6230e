package io.leasefs.chunkserver.disk;

import io.leasefs.protocol.disk.DirectoryListing;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.InodeCounts;
import io.netty.buffer.ByteBuf;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One store's access to a disk. After {@link #revokeAccess} every call fails, so a store that was taken out of service
 * cannot change a disk that has returned and belongs to its successor.
 */
public final class RevocableDisk implements Disk {
    private final Disk disk;
    private final Set<Closeable> openFiles = ConcurrentHashMap.newKeySet();
    private final CallMonitor calls;
    private volatile boolean isRevoked;

    public RevocableDisk(Disk disk, CallMonitor calls) {
        this.calls = calls;
        this.disk = disk;
    }

    public void revokeAccess() {
        isRevoked = true;
    }

    /** Closes the files that are still open, which would prevent an unmount. No other call may be running. Blocks. */
    public void closeOpenFiles() {
        for (Closeable file : List.copyOf(openFiles)) {
            try {
                openFiles.remove(file);
                file.close();
            } catch (IOException _) {
                // Nothing that was acknowledged depends on a close.
            }
        }
    }

    @Override
    public String getName() {
        return disk.getName();
    }

    @Override
    public DiskFile createFile(String path) throws IOException {
        return new RevocableFile(runCall(() -> disk.createFile(path)));
    }

    @Override
    public DiskFile openUncachedFile(String path) throws IOException {
        return new RevocableFile(runCall(() -> disk.openUncachedFile(path)));
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        return new RevocableFile(runCall(() -> disk.openFile(path)));
    }

    @Override
    public DiskFile openReadOnlyFile(String path) throws IOException {
        return new RevocableFile(runCall(() -> disk.openReadOnlyFile(path)));
    }

    @Override
    public @Nullable ByteBuf findCachedBytes(String path, long position, int lengthBytes) {
        return isRevoked ? null : disk.findCachedBytes(path, position, lengthBytes);
    }

    @Override
    public void startWriteback(String path) throws IOException {
        runAction(() -> disk.startWriteback(path));
    }

    @Override
    public void dropCleanPages(String path) throws IOException {
        runAction(() -> disk.dropCleanPages(path));
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        runAction(() -> disk.renameFile(sourcePath, targetPath));
    }

    @Override
    public void deleteFile(String path) throws IOException {
        runAction(() -> disk.deleteFile(path));
    }

    @Override
    public void createDirectory(String path) throws IOException {
        runAction(() -> disk.createDirectory(path));
    }

    @Override
    public List<String> listDirectory(String path) throws IOException {
        return runCall(() -> disk.listDirectory(path));
    }

    @Override
    public DirectoryListing openListing(String path) throws IOException {
        DirectoryListing listing = runCall(() -> disk.openListing(path));
        openFiles.add(listing);
        return new DirectoryListing() {
            @Override
            public List<String> readNames() throws IOException {
                return runCall(listing::readNames);
            }

            @Override
            public void close() throws IOException {
                openFiles.remove(listing);
                listing.close();
            }
        };
    }

    @Override
    public void syncDirectory(String path) throws IOException {
        runAction(() -> disk.syncDirectory(path));
    }

    @Override
    public long resizeSpareSpace(long deltaBytes) throws IOException {
        return runCall(() -> disk.resizeSpareSpace(deltaBytes));
    }

    @Override
    public long getCapacityBytes() throws IOException {
        return runCall(disk::getCapacityBytes);
    }

    @Override
    public long getAvailableBytes() throws IOException {
        return runCall(disk::getAvailableBytes);
    }

    @Override
    public InodeCounts countInodes() throws IOException {
        return runCall(disk::countInodes);
    }

    private <T> T runCall(DiskTasks.Task<T> call) throws IOException {
        checkAccess();
        return calls.runCall(call);
    }

    private void runAction(DiskTasks.Action action) throws IOException {
        runCall(() -> {
            action.run();
            return true;
        });
    }

    private void checkAccess() throws IOException {
        if (isRevoked) {
            throw new IOException("disk " + getName() + " is out of service");
        }
    }

    private final class RevocableFile implements DiskFile {
        private final DiskFile file;

        RevocableFile(DiskFile file) {
            this.file = file;
            openFiles.add(this);
        }

        @Override
        public long getSize() throws IOException {
            return runCall(file::getSize);
        }

        @Override
        public void readBytes(ByteBuffer target, long position) throws IOException {
            runAction(() -> file.readBytes(target, position));
        }

        @Override
        public void writeBytes(long position, ByteBuffer... sources) throws IOException {
            runAction(() -> file.writeBytes(position, sources));
        }

        /** Allowed until the file is closed, because it removes the pages of a sync that failed. */
        @Override
        public void truncate(long sizeBytes) throws IOException {
            file.truncate(sizeBytes);
        }

        @Override
        public void sync() throws IOException {
            runAction(file::sync);
        }

        @Override
        public void close() throws IOException {
            openFiles.remove(this);
            file.close();
        }
    }
}
