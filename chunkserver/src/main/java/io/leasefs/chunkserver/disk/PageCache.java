package io.leasefs.chunkserver.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** Calls posix_fadvise, for which the JDK has no method. */
final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MethodHandle OPEN =
            findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle ADVISE =
            findFunction("posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    private static final MethodHandle CLOSE = findFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

    private PageCache() {}

    /** Has no effect if the file cannot be opened. Blocks. */
    static void dropCleanPages(Path path) {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invoke(arena.allocateFrom(path.toString()), O_RDONLY);
            if (descriptor >= 0) {
                ADVISE.invoke(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
                CLOSE.invoke(descriptor);
            }
        } catch (Throwable error) {
            throw new LinkageError("cannot call posix_fadvise", error);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle findFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
