package io.leasefs.chunkserver.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The process's pool of buffers for direct I/O. It grows to the number of concurrent writes, which is one per log.
 *
 * <p>The buffers are in transparent huge pages. The kernel pins each page of a direct write and gives the device one
 * descriptor per page, so 4 KiB pages double a write's CPU time, and split it into several device requests.
 */
final class StagingBuffers {
    private static final int CAPACITY_BYTES = 4 << 20;
    private static final int HUGE_PAGE_BYTES = 2 << 20;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;

    /** The result is ignored: a kernel without transparent huge pages provides ordinary ones. */
    @SuppressWarnings("restricted")
    private static final MethodHandle MADVISE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private static final Deque<ByteBuffer> FREE_BUFFERS = new ConcurrentLinkedDeque<>();

    private StagingBuffers() {}

    static ByteBuffer acquireBuffer() {
        ByteBuffer buffer = FREE_BUFFERS.pollFirst();
        return buffer == null ? allocateBuffer() : buffer.clear();
    }

    static void releaseBuffer(ByteBuffer buffer) {
        FREE_BUFFERS.addFirst(buffer);
    }

    private static ByteBuffer allocateBuffer() {
        MemorySegment memory = Arena.global().allocate(CAPACITY_BYTES, HUGE_PAGE_BYTES);
        try {
            MADVISE.invoke(memory, memory.byteSize(), MADV_HUGEPAGE);
            // The arena has zeroed the memory, and thereby mapped it with small pages.
            MADVISE.invoke(memory, memory.byteSize(), MADV_DONTNEED);
        } catch (Throwable error) {
            throw new LinkageError("cannot call madvise", error);
        }
        return memory.asByteBuffer();
    }
}
