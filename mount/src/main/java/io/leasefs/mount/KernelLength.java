package io.leasefs.mount;

import io.leasefs.mount.fuse.FuseOperations.KernelFile;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The length of one node in the kernel. {@code sendfile}, {@code splice} and {@code mmap} read a live file through the page
 * cache, whose last page is padded with zeros. That page must be dropped before a store or a reply raises the length, or
 * the padding is read as data. Thread-safe.
 */
final class KernelLength {
    private final AtomicLong replyLength;
    private volatile long storedLength;

    KernelLength(long initialLength) {
        this.replyLength = new AtomicLong(initialLength);
    }

    /** Returns the length for a reply. No page that a descriptor can read has padding below it. */
    long getReplyLength() {
        return replyLength.get();
    }

    /** Like {@link #getReplyLength}, but waits for a store in progress, so that a program can map the result at once. */
    synchronized long waitForReplyLength() {
        return replyLength.get();
    }

    boolean isStored(long length) {
        return length <= storedLength;
    }

    /** For a node without a descriptor, whose pages the next open drops. */
    void raiseReplyLength(long length) {
        replyLength.accumulateAndGet(length, Math::max);
    }

    /**
     * Every stream of the node must already know {@code length}, so that a page that is read again is filled up to it.
     *
     * @param lastByte null if it is unreadable
     */
    synchronized void raiseLength(long length, @Nullable Byte lastByte, KernelFile kernelFile) throws IOException {
        if (isStored(length) || length < getReplyLength()) {
            return;
        }
        kernelFile.dropPages();
        raiseReplyLength(length);
        kernelFile.raiseLength(length, lastByte);
        if (lastByte != null) {
            storedLength = length;
        }
    }
}
