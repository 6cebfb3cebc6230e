package io.leasefs.verification.acceptance;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A duplicate of another process's file descriptor, which keeps its file open after that process has exited. */
record ForeignDescriptor(long descriptor) implements AutoCloseable {
    private static final long SYS_PIDFD_OPEN = 434;
    private static final long SYS_PIDFD_GETFD = 438;

    /** Skips the test if this process lacks the permission to trace {@code pid}. */
    static ForeignDescriptor duplicateDescriptor(long pid, Path target) throws IOException {
        try (var process = new ForeignDescriptor(callKernel(SYS_PIDFD_OPEN, pid, 0))) {
            long descriptor = callKernel(SYS_PIDFD_GETFD, process.descriptor, findDescriptor(pid, target));
            assumeTrue(descriptor >= 0, "pidfd_getfd is not permitted");
            return new ForeignDescriptor(descriptor);
        }
    }

    private static long findDescriptor(long pid, Path target) throws IOException {
        try (DirectoryStream<Path> links = Files.newDirectoryStream(Path.of("/proc/" + pid + "/fd"))) {
            for (Path link : links) {
                try {
                    if (Files.readSymbolicLink(link).equals(target)) {
                        return Long.parseLong(link.getFileName().toString());
                    }
                } catch (NoSuchFileException _) {
                    // The process has closed this descriptor since the listing.
                }
            }
        }
        throw new IOException("process %d has no descriptor of %s".formatted(pid, target));
    }

    private static long callKernel(long number, long first, long second) {
        return (long) callFunction(
                "syscall",
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                number,
                first,
                second,
                0L);
    }

    @SuppressWarnings("restricted")
    private static Object callFunction(String name, FunctionDescriptor signature, Object... arguments) {
        Linker linker = Linker.nativeLinker();
        try {
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature)
                    .invokeWithArguments(arguments);
        } catch (Throwable error) {
            throw new IllegalStateException("cannot call " + name, error);
        }
    }

    @Override
    public void close() {
        callFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), (int) descriptor);
    }
}
