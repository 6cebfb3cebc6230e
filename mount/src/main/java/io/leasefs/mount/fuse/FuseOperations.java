package io.leasefs.mount.fuse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A read-only file system as the kernel sees it: nodes that it looks up by name and then addresses by id. Many threads
 * call at once, and every method may block. A method reports an errno with an {@link ErrnoException}.
 */
public interface FuseOperations {
    long ROOT_NODE_ID = 1;

    /**
     * The state of a node. The kernel caches neither it nor the name that led to the node.
     *
     * @param inodeNumber what {@code stat} shows, which need not be unique among nodes
     */
    record Attributes(
            long nodeId,
            long inodeNumber,
            boolean isDirectory,
            long length,
            long modificationTimeMillis,
            long changeTimeMillis) {}

    record Capacity(long totalBytes, long freeBytes, long availableBytes) {}

    /** An open file. If it {@code isCached}, the kernel keeps its bytes in the page cache, and they must never change. */
    record FileHandle(long handleId, boolean isCached) {}

    /** The kernel's state of one node. */
    interface KernelFile {

        /**
         * Raises the length, and makes the kernel ignore the attributes in its replies to all earlier requests. A reply alone is
         * not enough: the kernel ignores it if it applied another since the request, even an older one, whose length {@code
         * lseek} then returns.
         */
        void raiseLength(long length);
    }

    record DirectoryEntry(String name, long inodeNumber, boolean isDirectory) {}

    /** Returns the node of a name, and raises its lookup count. */
    Attributes lookUpName(long parentNodeId, String name) throws IOException;

    /** Lowers a node's lookup count. At zero the kernel no longer uses the node's id. */
    void forgetNode(long nodeId, long lookupCount);

    Attributes getAttributes(long nodeId, KernelFile kernelFile) throws IOException;

    /** Starts to raise the kernel's length of each open file that may have grown, and does not wait for that. */
    void refreshLengths(LongFunction<KernelFile> kernelFilesByNodeId);

    FileHandle openFile(long nodeId, KernelFile kernelFile) throws IOException;

    /**
     * Fills {@code target} from {@code offset} on. For a cached file, it has bytes remaining afterwards only if the file ended.
     *
     * @param fillsPageCache whether the kernel keeps the bytes, which {@code mmap} and {@code sendfile} cause for any handle
     */
    void readFile(long handleId, long offset, ByteBuffer target, boolean fillsPageCache) throws IOException;

    void closeFile(long handleId);

    /** Returns the id of the new handle. */
    long openDirectory(long nodeId) throws IOException;

    /** Returns the entry at {@code index}, or null after the last one. */
    @Nullable
    DirectoryEntry getDirectoryEntry(long handleId, long index) throws IOException;

    void closeDirectory(long handleId);

    Capacity getCapacity();
}
