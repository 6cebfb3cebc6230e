package io.leasefs.cli.record;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.recorder.spool.InputSource;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The input on stdin. For a spool, a pipe is moved with Linux's {@code splice}, which takes from the pipe only what it has written
 * to the file, and a socket is peeked. With a read and a write, a SIGKILL between them would lose those bytes.
 */
final class StandardInput implements InputSource {
    private static final int STDIN = 0;
    private static final short POLLIN = 1;
    private static final short POLLERR = 8;
    private static final int MSG_PEEK = 2;
    private static final int MSG_DONTWAIT = 0x40;
    private static final int O_WRONLY = 1;
    private static final int SPLICE_F_NONBLOCK = 2;
    private static final int S_IFMT = 0xF000;
    private static final int S_IFIFO = 0x1000;
    private static final int S_IFREG = 0x8000;
    private static final int S_IFSOCK = 0xC000;
    private static final int NO_TIMEOUT = -1;
    private static final int CLOSE_CHECK_INTERVAL_MILLIS = 100;
    private static final Path STDIN_LINK = Path.of("/proc/self/fd/0");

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

    private final FileChannel channel = openChannel();
    private final Executor waiter = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("stdin-waiter").factory());
    private final int fileType;
    private final Optional<Identity> identity;

    /** The two ends of the pipe through which the bytes of stdin are copied, or no ends if stdin is not moved. */
    private final int[] peekPipe;

    /** Whether the last peek has left its bytes in stdin. */
    private boolean hasUnconsumedBytes;

    /** @param isSpooled whether a later recorder can continue the input, which otherwise is simply read */
    StandardInput(boolean isSpooled) throws IOException {
        Map<String, Object> attributes = Files.readAttributes(STDIN_LINK, "unix:mode,dev,ino");
        fileType = (int) Objects.requireNonNull(attributes.get("mode")) & S_IFMT;
        identity = isSpooled && (fileType == S_IFIFO || fileType == S_IFSOCK)
                ? Optional.of(new Identity(
                        Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
                                .strip(),
                        attributes.get("dev") + ":" + attributes.get("ino"),
                        Files.readSymbolicLink(STDIN_LINK).isAbsolute()))
                : Optional.empty();
        peekPipe = isSpooled && fileType == S_IFIFO ? createPipe() : new int[0];
    }

    /** Closing a channel ends a blocked read without dropping bytes, which System.in cannot do. */
    static FileChannel openChannel() {
        return new FileInputStream(FileDescriptor.in).getChannel();
    }

    /** Reads from a channel of {@link #openChannel}, and waits for a byte or the end also if stdin has the flag {@code O_NONBLOCK}. */
    static int readBlocking(ReadableByteChannel channel, ByteBuffer target) throws IOException {
        int byteCount = channel.read(target);
        while (byteCount == 0) {
            pollEvents(CLOSE_CHECK_INTERVAL_MILLIS);
            byteCount = channel.read(target);
        }
        return byteCount;
    }

    @Override
    public Optional<Identity> getIdentity() {
        return identity;
    }

    @Override
    public boolean isRegularFile() {
        return fileType == S_IFREG;
    }

    @Override
    public int peekBytes(ByteBuffer target) throws IOException {
        int events = pollEvents(0);
        if (events == 0) {
            return 0;
        }
        // recv would clear the error of a socket, so that the read could not report it.
        int byteCount = identity.isPresent() && (events & POLLERR) == 0 ? copyBytes(target) : 0;
        hasUnconsumedBytes = byteCount > 0;
        return hasUnconsumedBytes ? byteCount : channel.read(target);
    }

    @Override
    public void consumeBytes(ByteBuffer block) {
        try {
            if (hasUnconsumedBytes) {
                long _ = (long) READ.invokeExact(STDIN, MemorySegment.ofBuffer(block), (long) block.remaining());
            }
        } catch (Throwable error) {
            throw new LinkageError("cannot call read", error);
        }
    }

    @Override
    public void notifyWhenReadable(Runnable callback) {
        waiter.execute(() -> {
            pollEvents(NO_TIMEOUT);
            callback.run();
        });
    }

    /** Fills the start of {@code target} without consuming or waiting. The result is below 1 at the end or after a failure. */
    private int copyBytes(ByteBuffer target) {
        MemorySegment bytes = MemorySegment.ofBuffer(target);
        try {
            if (peekPipe.length == 0) {
                return (int) (long) RECV.invokeExact(STDIN, bytes, bytes.byteSize(), MSG_DONTWAIT | MSG_PEEK);
            }
            long byteCount = (long) TEE.invokeExact(STDIN, peekPipe[1], bytes.byteSize(), SPLICE_F_NONBLOCK);
            return byteCount <= 0 ? 0 : (int) (long) READ.invokeExact(peekPipe[0], bytes, byteCount);
        } catch (Throwable error) {
            throw new LinkageError("cannot call recv, tee or read", error);
        }
    }

    @CanIgnoreReturnValue
    private static int pollEvents(int timeoutMillis) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment request = arena.allocate(JAVA_LONG);
            request.set(JAVA_INT, 0, STDIN);
            request.set(JAVA_SHORT, Integer.BYTES, POLLIN);
            return (int) POLL.invokeExact(request, 1L, timeoutMillis) > 0
                    ? request.get(JAVA_SHORT, Integer.BYTES + Short.BYTES)
                    : 0;
        } catch (Throwable error) {
            throw new LinkageError("cannot call poll", error);
        }
    }

    @Override
    public int moveBytes(Path file, long fileOffset, int maxByteCount) {
        if (peekPipe.length == 0 || !hasUnconsumedBytes) {
            return 0;
        }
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

    private static int[] createPipe() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
            return (int) PIPE.invokeExact(descriptors) == 0 ? descriptors.toArray(JAVA_INT) : new int[0];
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
