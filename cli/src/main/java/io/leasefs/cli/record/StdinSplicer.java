package io.leasefs.cli.record;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Moves bytes from a pipe on stdin to a file with Linux's {@code splice}. The kernel takes from the pipe only what it has
 * written to the file. With a read and a write, a SIGKILL between them would lose those bytes.
 */
final class StdinSplicer {
    private static final int STDIN = 0;
    private static final short POLLIN = 1;
    private static final int MSG_PEEK = 2;
    private static final int MSG_DONTWAIT = 0x40;
    private static final int O_WRONLY = 1;
    private static final int SPLICE_F_NONBLOCK = 2;

    private static final MethodHandle POLL =
            findFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle OPEN = findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle SPLICE = findFunction(
            "splice", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private static final MethodHandle RECV =
            findFunction("recv", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private StdinSplicer() {}

    /**
     * Fills the start of the direct buffer {@code target} from a socket on stdin without waiting, and returns the byte count.
     * It is below 1 if stdin has no bytes or is no socket.
     */
    static int receiveBytes(ByteBuffer target, boolean shouldConsume) {
        try {
            return (int) (long) RECV.invokeExact(
                    STDIN,
                    MemorySegment.ofBuffer(target),
                    (long) target.remaining(),
                    MSG_DONTWAIT | (shouldConsume ? 0 : MSG_PEEK));
        } catch (Throwable error) {
            throw new LinkageError("cannot call recv", error);
        }
    }

    /** Returns whether stdin has bytes or has ended. */
    static boolean waitForInput(Duration timeout) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(JAVA_LONG);
            request.set(JAVA_INT, 0, STDIN);
            request.set(JAVA_SHORT, Integer.BYTES, POLLIN);
            return (int) POLL.invokeExact(request, 1L, (int) timeout.toMillis()) > 0;
        } catch (Throwable error) {
            throw new LinkageError("cannot call poll", error);
        }
    }

    /**
     * Returns the number of moved bytes, without waiting for any. A result below 1 leaves stdin as it was, and an ordinary
     * read and write then tell why: stdin has ended or is no pipe, or the disk is full.
     */
    static int moveBytes(Path file, long fileOffset, int maxByteCount) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), O_WRONLY);
            if (descriptor < 0) {
                return -1;
            }
            MemorySegment offset = arena.allocateFrom(JAVA_LONG, fileOffset);
            long byteCount = (long) SPLICE.invokeExact(
                    STDIN, MemorySegment.NULL, descriptor, offset, (long) maxByteCount, SPLICE_F_NONBLOCK);
            int _ = (int) CLOSE.invokeExact(descriptor);
            return (int) byteCount;
        } catch (Throwable error) {
            throw new LinkageError("cannot call splice", error);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
