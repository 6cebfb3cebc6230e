package io.leasefs.metadata.raft.storage;

import io.leasefs.metadata.raft.MemberContext;
import io.leasefs.metadata.raft.StorageDevice;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A device with a file that only occupies space. It is deleted when others have filled the file system, so that the
 * log can still take the edits that free space. Any thread may call it.
 */
public final class DiskReserve implements StorageDevice {
    private static final Logger logger = LoggerFactory.getLogger(DiskReserve.class);
    private static final String FILE_NAME = "reserve";

    /**
     * A chunk server leaves a twentieth of its disk free, so on a shared file system it refuses writes before the
     * metadata server does.
     */
    private static final int CAPACITY_DIVISOR = 64;

    private static final int FILE_DIVISOR = 8;
    private static final int MINIMUM_DIVISOR = 32;

    private final StorageDevice device;
    private final Path directory;
    private final Path file;
    private final long reserveBytes;

    public DiskReserve(MemberContext context) throws IOException {
        device = context.device();
        directory = context.dataDirectory();
        file = directory.resolve(FILE_NAME);
        reserveBytes = Math.min(
                context.limits().reserveBytes(),
                StorageDevice.measureCapacityBytes(directory.toFile()) / CAPACITY_DIVISOR);
        releaseIfNeeded(getUsableBytes(directory));
    }

    /** Returns the free space, beyond the size of an image, below which the disk is nearly full. */
    public long getReserveBytes() {
        return reserveBytes;
    }

    /** Returns the free space below which the log takes no entry. */
    public long getMinimumBytes() {
        return reserveBytes / MINIMUM_DIVISOR;
    }

    /** Creates or deletes the file as the free space requires, and returns the free space. It blocks. */
    public long maintainReserve() throws IOException {
        long usableBytes = getUsableBytes(directory);
        if (usableBytes > 2 * reserveBytes && !Files.exists(file)) {
            createFile();
        }
        return releaseIfNeeded(usableBytes) ? getUsableBytes(directory) : usableBytes;
    }

    @Override
    public boolean releaseReserve() throws IOException {
        return Files.deleteIfExists(file);
    }

    @Override
    public void syncLogSegment(FileChannel channel) throws IOException {
        device.syncLogSegment(channel);
    }

    /** An attempt replaces the whole file, so it can be repeated. */
    @Override
    public void writeTermFile(Path termFile, byte[] payload) throws IOException {
        try {
            device.writeTermFile(termFile, payload);
        } catch (IOException e) {
            if (!releaseReserve()) {
                throw e;
            }
            device.writeTermFile(termFile, payload);
        }
    }

    @Override
    public long getUsableBytes(Path path) throws IOException {
        return device.getUsableBytes(path);
    }

    private boolean releaseIfNeeded(long usableBytes) throws IOException {
        return usableBytes < 2 * getMinimumBytes() && releaseReserve();
    }

    private void createFile() throws IOException {
        var content = new byte[(int) (reserveBytes / FILE_DIVISOR)];
        // A compressing file system would allocate nothing for zeros.
        new SplittableRandom(0).nextBytes(content);
        try {
            Files.write(file, content);
        } catch (IOException e) {
            logger.debug("Cannot write {}", file, e);
            releaseReserve();
        }
    }
}
