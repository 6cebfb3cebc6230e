package io.leasefs.metadata.raft.storage;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Linux grants a write lease on a file only if it has no other open descriptor, in any process of any user. */
final class FileLeases {
    private static final int F_SETSIG = 10;
    private static final int F_SETLEASE = 1024;
    private static final int F_WRLCK = 1;
    private static final int F_UNLCK = 2;
    private static final int SIGURG = 23;

    @SuppressWarnings("restricted")
    private static final MethodHandle FCNTL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("fcntl"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                    Linker.Option.firstVariadicArg(2));

    private FileLeases() {}

    /** Also returns false if the file system has no leases. */
    static boolean isOnlyDescriptor(int descriptor) {
        // An open during the lease signals this process. SIGURG is ignored, and the default, SIGIO, would end it.
        return callFcntl(descriptor, F_SETSIG, SIGURG)
                && callFcntl(descriptor, F_SETLEASE, F_WRLCK)
                && callFcntl(descriptor, F_SETLEASE, F_UNLCK);
    }

    private static boolean callFcntl(int descriptor, int command, int argument) {
        try {
            return (int) FCNTL.invokeExact(descriptor, command, argument) == 0;
        } catch (Throwable error) {
            throw new LinkageError("cannot call fcntl", error);
        }
    }
}
