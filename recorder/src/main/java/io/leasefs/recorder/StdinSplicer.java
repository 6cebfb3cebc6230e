package io.leasefs.recorder;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Moves bytes from a pipe on stdin to a file with Linux's {@code splice}. The kernel takes from the pipe only what it has
 * written to the file. With a read and a write, a SIGKILL between them would lose those bytes.
 */
final class StdinSplicer {
    private static final int STDIN = 0;
    private static final short POLLIN = 1;
    private static final short POLLERR = 8;
    private static final int MSG_PEEK = 2;
    private static final int MSG_DONTWAIT = 0x40;
    private static final int O_WRONLY = 1;
    private static final int SPLICE_F_NONBLOCK = 2;
    private static final int S_IFMT = 0xF000;
    private static final int S_IFIFO = 0x1000;

    private static final MethodHandle POLL =
            findFunction("poll", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
    private static final MethodHandle OPEN = findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
    private static final MethodHandle CLOSE = findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    private static final MethodHandle SPLICE = findFunction(
            "splice", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private static final MethodHandle RECV =
            findFunction("recv", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private static final MethodHandle READ =
            findFunction("read", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG));
    private static final MethodHandle PIPE = findFunction("pipe", FunctionDescriptor.of(JAVA_INT, ADDRESS));
    private static final MethodHandle TEE =
            findFunction("tee", FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_INT));

    /** The two ends of the pipe through which the bytes of stdin are copied, or no ends if stdin is no pipe. */
    private static final int[] PEEK_PIPE = createPeekPipe();

    private StdinSplicer() {}

    static boolean isPipe() {
        return PEEK_PIPE.length > 0;
    }

    /**
     * Fills the start of the direct buffer {@code target} without consuming or waiting, and returns the byte count. It is
     * below 1 if stdin has no bytes, has failed, or is neither a pipe nor a socket.
     */
    static int peekBytes(ByteBuffer target) {
        MemorySegment bytes = MemorySegment.ofBuffer(target);
        try {
            if (!isPipe()) {
                // recv would clear the error of a socket, so that the read which follows could not report it.
                return (pollEvents(Duration.ZERO) & POLLERR) != 0
                        ? 0
                        : (int) (long) RECV.invokeExact(STDIN, bytes, bytes.byteSize(), MSG_DONTWAIT | MSG_PEEK);
            }
            long byteCount = (long) TEE.invokeExact(STDIN, PEEK_PIPE[1], bytes.byteSize(), SPLICE_F_NONBLOCK);
            return byteCount <= 0 ? 0 : (int) (long) READ.invokeExact(PEEK_PIPE[0], bytes, byteCount);
        } catch (Throwable error) {
            throw new LinkageError("cannot call recv, tee or read", error);
        }
    }

    /** Consumes the bytes that {@link #peekBytes} has put into {@code block}. */
    static void consumeBytes(ByteBuffer block) {
        try {
            long _ = (long) READ.invokeExact(STDIN, MemorySegment.ofBuffer(block), (long) block.remaining());
        } catch (Throwable error) {
            throw new LinkageError("cannot call read", error);
        }
    }

    /** Returns whether stdin has bytes or has ended. */
    static boolean waitForInput(Duration timeout) {
        return pollEvents(timeout) != 0;
    }

    /** Returns false for a pipe that is empty, whether it has ended or not. */
    static boolean hasBytes() {
        return (pollEvents(Duration.ZERO) & POLLIN) != 0;
    }

    private static int pollEvents(Duration timeout) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(JAVA_LONG);
            request.set(JAVA_INT, 0, STDIN);
            request.set(JAVA_SHORT, Integer.BYTES, POLLIN);
            return (int) POLL.invokeExact(request, 1L, (int) timeout.toMillis()) > 0
                    ? request.get(JAVA_SHORT, Integer.BYTES + Short.BYTES)
                    : 0;
        } catch (Throwable error) {
            throw new LinkageError("cannot call poll", error);
        }
    }

    /** Returns the number of moved bytes, without waiting for any. A result below 1 leaves stdin as it was. */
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

    private static int[] createPeekPipe() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
            boolean isPipe = ((int) Files.getAttribute(Path.of("/dev/stdin"), "unix:mode") & S_IFMT) == S_IFIFO;
            return isPipe && (int) PIPE.invokeExact(descriptors) == 0 ? descriptors.toArray(JAVA_INT) : new int[0];
        } catch (IOException _) {
            return new int[0];
        } catch (Throwable error) {
            throw new LinkageError("cannot call pipe", error);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
}
