package io.leasefs.mount.fuse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** A read-only mount. It lasts until it is unmounted, or until the process ends in any way. */
public final class FuseSession {
    /** A request occupies a thread while it waits for a server, so only idle threads are limited. */
    private static final int MAX_IDLE_THREAD_COUNT = 128;

    /** The kernel ends an asynchronous read at its own length of the file, without a request. */
    private static final Duration LENGTH_REFRESH_INTERVAL = Duration.ofMillis(500);

    private static final int FUSE_ARGS_BYTES = 24;
    private static final int FUSE_BUF_BYTES = 64;
    private static final int EINTR = 4;
    private static final int ENOSYS = 38;
    private static final int FUSE_STATX = 52;
    private static final int HEADER_BYTES = 16;
    private static final int BUFFER_MEMORY_OFFSET = 16;
    private static final Escaper MOUNT_POINT_ESCAPER = Escapers.builder()
            .addEscape(' ', "\\040")
            .addEscape('\t', "\\011")
            .addEscape('\n', "\\012")
            .addEscape('\\', "\\134")
            .build();

    private final LibFuse library;
    private final long session;
    private final Path directory;
    private final Optional<String> deviceNumber;
    private final CountDownLatch unmounted = new CountDownLatch(1);
    private final AtomicInteger idleThreadCount = new AtomicInteger();

    /** The {@code fuse_buf} of each thread that has ended. libfuse has no function that frees its memory. */
    private final Queue<MemorySegment> unusedBuffers = new ConcurrentLinkedQueue<>();

    private FuseSession(LibFuse library, long session, Path directory) throws IOException {
        this.directory = directory;
        this.deviceNumber = findDeviceNumber(directory);
        this.library = library;
        this.session = session;
    }

    /**
     * Mounts {@code operations} on {@code directory}, which must be a real path.
     *
     * @param allowsOtherUsers whether users other than this process's may read
     * @param errorListener gets each failure that a program sees as EIO
     */
    public static FuseSession mountDirectory(
            Path directory, FuseOperations operations, boolean allowsOtherUsers, Consumer<Throwable> errorListener)
            throws IOException {
        var library = new LibFuse();
        var callbacks = new FuseCallbacks(library, operations, errorListener);
        MemorySegment table = callbacks.createOperationTable();
        String options = "ro,noexec,fsname=leasefs,subtype=leasefs" + (allowsOtherUsers ? ",allow_other" : "");
        MemorySegment arguments = createArguments(List.of("leasefs", "-o", options));
        long session = library.createSession.callWith(arguments, table, table.byteSize(), 0L);
        UnmountProcess unmountProcess = UnmountProcess.startProcess(directory);
        if (session == 0
                || library.mountSession.callWith(session, Arena.global().allocateFrom(directory.toString())) != 0) {
            unmountProcess.cancelUnmount();
            throw new IOException("cannot mount on " + directory);
        }
        callbacks.setSession(session);
        var mounted = new FuseSession(library, session, directory);
        mounted.startThread();
        Thread.ofPlatform().name("fuse-lengths").daemon().start(() -> mounted.refreshLengths(callbacks));
        return mounted;
    }

    /** Returns once someone has unmounted the directory. */
    public void waitUntilUnmounted() throws InterruptedException {
        unmounted.await();
    }

    /**
     * Detaches the mount, also while files are open. The process must exit afterwards. libfuse unmounts by path, so this
     * does nothing if another mount has taken the directory.
     */
    public void unmountDirectory() throws IOException {
        if (findDeviceNumber(directory).equals(deviceNumber)) {
            library.unmountSession.callWith(session);
        }
    }

    /** Returns the device of the topmost mount on {@code directory}. Unlike a stat, it sends no request to that mount. */
    private static Optional<String> findDeviceNumber(Path directory) throws IOException {
        String mountPoint = MOUNT_POINT_ESCAPER.escape(directory.toString());
        return Splitter.on('\n')
                .omitEmptyStrings()
                .splitToStream(new String(Files.readAllBytes(Path.of("/proc/self/mountinfo")), UTF_8))
                .map(Splitter.on(' ')::splitToList)
                .filter(fields -> fields.get(4).equals(mountPoint))
                .map(fields -> fields.get(2))
                .reduce((_, later) -> later);
    }

    /** Returns a {@code fuse_args}. */
    private static MemorySegment createArguments(List<String> texts) {
        Arena arena = Arena.global();
        MemorySegment pointers = arena.allocate(ADDRESS, texts.size() + 1L);
        for (int index = 0; index < texts.size(); index++) {
            pointers.setAtIndex(ADDRESS, index, arena.allocateFrom(texts.get(index)));
        }
        MemorySegment arguments = arena.allocate(FUSE_ARGS_BYTES, Long.BYTES);
        arguments.set(JAVA_INT, 0, texts.size());
        arguments.set(ADDRESS, Long.BYTES, pointers);
        return arguments;
    }

    private void refreshLengths(FuseCallbacks callbacks) {
        while (!Uninterruptibles.awaitUninterruptibly(unmounted, LENGTH_REFRESH_INTERVAL)) {
            callbacks.refreshLengths();
        }
    }

    private void startThread() {
        idleThreadCount.incrementAndGet();
        try {
            Thread.ofPlatform().name("fuse").daemon().start(this::serveRequests);
        } catch (OutOfMemoryError _) {
            // The operating system refused the thread. The caller must still answer its request.
            idleThreadCount.decrementAndGet();
        }
    }

    /** libfuse 3.18.0 to 3.18.2 never answer a statx if they were built without it. After ENOSYS the kernel sends a getattr. */
    private boolean tryRefuseStatx(MemorySegment request) {
        MemorySegment header = request.get(ADDRESS, BUFFER_MEMORY_OFFSET).reinterpret(HEADER_BYTES);
        if (header.get(JAVA_INT, 4) != FUSE_STATX) {
            return false;
        }
        // A fuse_out_header has its length, error and id where a fuse_in_header has its length, opcode and id.
        header.set(JAVA_INT, 0, HEADER_BYTES);
        header.set(JAVA_INT, 4, -ENOSYS);
        try (Arena arena = Arena.ofConfined()) {
            library.writeVector.callWith(
                    (int) library.getDevice.callWith(session),
                    arena.allocateFrom(JAVA_LONG, header.address(), HEADER_BYTES),
                    1);
        }
        return true;
    }

    private void serveRequests() {
        MemorySegment request = Objects.requireNonNullElseGet(
                unusedBuffers.poll(), () -> Arena.global().allocate(FUSE_BUF_BYTES, Long.BYTES));
        long result;
        while ((result = library.receiveRequest.callWith(session, request)) > 0 || result == -EINTR) {
            if (result > 0) {
                if (idleThreadCount.decrementAndGet() == 0) {
                    startThread();
                }
                if (!tryRefuseStatx(request)) {
                    library.processRequest.callWith(session, request);
                }
                if (idleThreadCount.getAndUpdate(count -> count < MAX_IDLE_THREAD_COUNT ? count + 1 : count)
                        >= MAX_IDLE_THREAD_COUNT) {
                    unusedBuffers.add(request);
                    return;
                }
            }
        }
        unmounted.countDown();
    }
}
