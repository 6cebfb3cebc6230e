package io.leasefs.chunkserver.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;

/** The file operations for which the JDK has no method. Each blocks, and has no effect if the file cannot be opened. */
final class NativeFiles {
    private static final int O_RDONLY = 0;
    private static final int O_WRONLY = 1;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int SYNC_FILE_RANGE_WRITE = 2;
    private static final MethodHandle OPEN =
            findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle DROP_PAGES = MethodHandles.insertArguments(
            findFunction("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT)),
            3,
            POSIX_FADV_DONTNEED);
    private static final MethodHandle WRITE_PAGES = MethodHandles.insertArguments(
            findFunction("sync_file_range", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT)),
            3,
            SYNC_FILE_RANGE_WRITE);
    private static final MethodHandle ALLOCATE =
            findFunction("posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
    private static final MethodHandle CLOSE = findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private NativeFiles() {}

    static void dropCleanPages(Path path) {
        callOnRange(DROP_PAGES, path, O_RDONLY, 0, 0);
    }

    static void startWriteback(Path path) {
        callOnRange(WRITE_PAGES, path, O_WRONLY, 0, 0);
    }

    /** Extends the file by blocks that it does not write. Its size shows how many the file system had. */
    static void allocateBlocks(Path path, long position, long lengthBytes) {
        callOnRange(ALLOCATE, path, O_WRONLY, position, lengthBytes);
    }

    private static void callOnRange(MethodHandle function, Path path, int openFlags, long position, long lengthBytes) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invoke(arena.allocateFrom(path.toString()), openFlags);
            if (descriptor >= 0) {
                function.invoke(descriptor, position, lengthBytes);
                CLOSE.invoke(descriptor);
            }
        } catch (Throwable error) {
            throw new LinkageError("cannot call the C library for " + path, error);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
