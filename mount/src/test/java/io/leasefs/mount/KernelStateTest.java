package io.leasefs.mount;

import static com.google.common.base.Preconditions.checkState;
import static io.leasefs.mount.LibC.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.testkit.Conditions;
import io.leasefs.testkit.ExpectedFailure;
import io.leasefs.testkit.embedded.EmbeddedCluster;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** System calls that the kernel answers from its own state, without a request to the mount. */
class KernelStateTest {
    // The constants of Linux on x86-64.
    private static final int O_DIRECT = 0x4000;
    private static final long SYS_IO_SETUP = 206;
    private static final long SYS_IO_DESTROY = 207;
    private static final long SYS_IO_GETEVENTS = 208;
    private static final long SYS_IO_SUBMIT = 209;

    private static final int FLUSH_BYTES = 4096;

    private final Arena arena = Arena.ofAuto();

    private EmbeddedCluster cluster;
    private LeaseFsClient client;
    private MountProcess mountProcess;
    private int descriptor = -1;

    @BeforeEach
    void mountCluster() throws Exception {
        cluster = new EmbeddedCluster(false);
        client = LeaseFsClient.connect(ClientConfig.load(cluster.writeClientConfigFile()));
        mountProcess = new MountProcess(cluster, Long.MAX_VALUE, _ -> {});
    }

    @AfterEach
    void unmountCluster() throws Throwable {
        try (EmbeddedCluster _ = cluster;
                LeaseFsClient _ = client;
                MountProcess _ = mountProcess) {
            callFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), descriptor);
        }
    }

    @Test
    void asynchronousReadsReachNewFlushAndEndOfClosedFileWithoutStat() throws Throwable {
        try (LeaseFsOutputStream output = client.createFile("/live")) {
            output.write(new byte[FLUSH_BYTES]);
            output.flush();
            openDescriptor("live", O_DIRECT);
            checkState(readAsynchronously(0) == FLUSH_BYTES, "the first flush is unreadable");

            output.write(new byte[FLUSH_BYTES]);
            output.flush();

            waitForAsynchronousRead(FLUSH_BYTES);
            output.write(new byte[FLUSH_BYTES]);
        }
        waitForAsynchronousRead(2 * FLUSH_BYTES);
    }

    @Test
    @ExpectedFailure("the kernel ends an asynchronous read at its own length, which the mount raises after the flush")
    void asynchronousReadAtEndOfLiveFileReturnsNewFlush() throws Throwable {
        try (LeaseFsOutputStream output = client.createFile("/live")) {
            openDescriptor("live", O_DIRECT);

            // A refresh can fall between a flush and its read, but not for all of them.
            for (long offset = 0; offset < 50 * FLUSH_BYTES; offset += FLUSH_BYTES) {
                output.write(new byte[FLUSH_BYTES]);
                output.flush();
                assertThat(readAsynchronously(offset)).isEqualTo(FLUSH_BYTES);
            }
        }
    }

    @Test
    @ExpectedFailure("the parent of a moved directory's descriptor stays the old one until a lookup of the new path")
    void parentOfMovedDirectoryIsItsNewParent() throws Throwable {
        client.createDirectory("/inbox/job", true);
        client.createDirectory("/archive", true);
        openDescriptor("inbox/job", 0);

        client.renamePath("/inbox/job", "/archive/job", false);

        assertThat(Files.getAttribute(Path.of("/proc/self/fd/" + descriptor + "/.."), "unix:ino"))
                .isEqualTo(Files.getAttribute(mountProcess.getMountPoint().resolve("archive"), "unix:ino"));
    }

    private void openDescriptor(String path, int flags) throws Throwable {
        descriptor = (int) callFunction(
                "open",
                FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
                arena.allocateFrom(mountProcess.getMountPoint().resolve(path).toString()),
                flags);
        checkState(descriptor >= 0, "cannot open %s", path);
    }

    private void waitForAsynchronousRead(long offset) throws Throwable {
        long deadlineNanos = System.nanoTime() + Conditions.TIMEOUT.toNanos();
        while (readAsynchronously(offset) != FLUSH_BYTES) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("the time left to read offset %d", offset)
                    .isPositive();
            Thread.sleep(50);
        }
    }

    /** Reads {@code FLUSH_BYTES} at {@code offset} with Linux AIO, and returns the byte count. */
    private long readAsynchronously(long offset) throws Throwable {
        MemorySegment contextOutput = arena.allocate(JAVA_LONG);
        checkState(callKernel(SYS_IO_SETUP, 1, contextOutput.address(), 0, 0) == 0, "io_setup failed");
        long context = contextOutput.get(JAVA_LONG, 0);
        try {
            // A struct iocb, whose opcode 0 is IOCB_CMD_PREAD: aio_fildes, aio_buf, aio_nbytes and aio_offset.
            MemorySegment request = arena.allocate(JAVA_LONG, 8);
            request.set(JAVA_INT, 20, descriptor);
            request.set(JAVA_LONG, 24, arena.allocate(FLUSH_BYTES, FLUSH_BYTES).address());
            request.set(JAVA_LONG, 32, FLUSH_BYTES);
            request.set(JAVA_LONG, 40, offset);
            MemorySegment requests = arena.allocateFrom(ADDRESS, request);
            checkState(callKernel(SYS_IO_SUBMIT, context, 1, requests.address(), 0) == 1, "io_submit failed");

            // A struct io_event, whose third field is the result.
            MemorySegment event = arena.allocate(JAVA_LONG, 4);
            checkState(callKernel(SYS_IO_GETEVENTS, context, 1, 1, event.address()) == 1, "io_getevents failed");
            return event.getAtIndex(JAVA_LONG, 2);
        } finally {
            callKernel(SYS_IO_DESTROY, context, 0, 0, 0);
        }
    }

    /** The fifth argument of the system call is 0. */
    private static long callKernel(long number, long first, long second, long third, long fourth) throws Throwable {
        var signature =
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);
        return (long) callFunction("syscall", signature, number, first, second, third, fourth, 0L);
    }
}
