package io.leasefs.chunkserver.store.inventory;

import static java.util.Objects.requireNonNull;

import io.leasefs.protocol.disk.DirectoryListing;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.InodeCounts;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Passes every change of one directory through its {@link Inventory}, so that no caller can omit that. */
public final class InventoryDisk implements Disk {
    private final Inventory inventory;
    private final Disk disk;

    public InventoryDisk(Inventory inventory) {
        this.inventory = inventory;
        this.disk = inventory.disk;
    }

    /** Lets a creation, rename or deletion of {@code path} that will follow share a sync with others. Does not block. */
    public void announceChange(String path) {
        inventory.announceChange(requireNonNull(findName(path)));
    }

    @Override
    public DiskFile createFile(String path) throws IOException {
        String name = findName(path);
        if (name == null) {
            return disk.createFile(path);
        }
        var file = new AtomicReference<@Nullable DiskFile>();
        inventory.runChange(null, name, () -> file.set(disk.createFile(path)));
        return requireNonNull(file.get());
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        String targetName = findName(targetPath);
        if (targetName == null) {
            disk.renameFile(sourcePath, targetPath);
        } else {
            inventory.runChange(findName(sourcePath), targetName, () -> disk.renameFile(sourcePath, targetPath));
        }
    }

    @Override
    public void deleteFile(String path) throws IOException {
        String name = findName(path);
        if (name == null) {
            disk.deleteFile(path);
        } else {
            inventory.runChange(name, null, () -> disk.deleteFile(path));
        }
    }

    @Override
    public void syncDirectory(String path) throws IOException {
        if (path.equals(inventory.directory)) {
            inventory.syncDirectory();
        } else {
            disk.syncDirectory(path);
        }
    }

    @Override
    public String getName() {
        return disk.getName();
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        return disk.openFile(path);
    }

    @Override
    public DiskFile openUncachedFile(String path) throws IOException {
        return disk.openUncachedFile(path);
    }

    @Override
    public @Nullable ByteBuf findCachedBytes(String path, long position, int lengthBytes) {
        return disk.findCachedBytes(path, position, lengthBytes);
    }

    @Override
    public void startWriteback(String path) throws IOException {
        disk.startWriteback(path);
    }

    @Override
    public void dropCleanPages(String path) throws IOException {
        disk.dropCleanPages(path);
    }

    @Override
    public void createDirectory(String path) throws IOException {
        disk.createDirectory(path);
    }

    @Override
    public List<String> listDirectory(String path) throws IOException {
        return disk.listDirectory(path);
    }

    @Override
    public DirectoryListing openListing(String path) throws IOException {
        return disk.openListing(path);
    }

    @Override
    public long resizeSpareSpace(long deltaBytes) throws IOException {
        return disk.resizeSpareSpace(deltaBytes);
    }

    @Override
    public long getCapacityBytes() throws IOException {
        return disk.getCapacityBytes();
    }

    @Override
    public InodeCounts countInodes() throws IOException {
        return disk.countInodes();
    }

    @Override
    public long getAvailableBytes() throws IOException {
        return disk.getAvailableBytes();
    }

    private @Nullable String findName(String path) {
        String prefix = inventory.directory + "/";
        return path.startsWith(prefix) ? path.substring(prefix.length()) : null;
    }
}
