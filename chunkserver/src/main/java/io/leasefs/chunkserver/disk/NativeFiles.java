package io.leasefs.chunkserver.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.leasefs.protocol.disk.InodeCounts;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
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
    private static final MethodHandle STATVFS =
            findFunction("statvfs", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));

    /** The size of {@code struct statvfs} on 64-bit Linux, and its fields {@code f_files} and {@code f_favail}, all in longs. */
    private static final int STATVFS_LENGTH = 14;

    private static final int TOTAL_INODES_INDEX = 5;
    private static final int AVAILABLE_INODES_INDEX = 7;

    private NativeFiles() {}

    /** A file system without an inode table, such as Btrfs, states a total of 0. */
    static InodeCounts countInodes(Path path) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment fields = arena.allocate(JAVA_LONG, STATVFS_LENGTH);
            int status = (int) STATVFS.invoke(arena.allocateFrom(path.toString()), fields);
            long totalCount = fields.getAtIndex(JAVA_LONG, TOTAL_INODES_INDEX);
            return status != 0 || totalCount <= 0
                    ? InodeCounts.UNLIMITED
                    : new InodeCounts(totalCount, fields.getAtIndex(JAVA_LONG, AVAILABLE_INODES_INDEX));
        } catch (Throwable error) {
            throw new LinkageError("cannot call the C library for " + path, error);
        }
    }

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
