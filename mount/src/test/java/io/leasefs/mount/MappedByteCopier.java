package io.leasefs.mount;

import static io.leasefs.mount.LibC.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;

/**
 * Maps LENGTH bytes of SOURCE, writes the last one to TARGET, and prints the results of mmap and write. A page fault holds
 * its process's {@code mmap_lock}, so this process must host neither the mount nor the cluster that answers the fault.
 */
final class MappedByteCopier {
    private static final int O_WRONLY = 1;
    private static final int PROT_READ = 1;
    private static final int MAP_PRIVATE = 2;

    private MappedByteCopier() {}

    /** The arguments are SOURCE, LENGTH and TARGET. */
    public static void main(String[] arguments) throws Throwable {
        long length = Long.parseLong(arguments[1]);
        var open = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT);
        Object source = callFunction("open", open, Arena.global().allocateFrom(arguments[0]), 0);
        Object target = callFunction("open", open, Arena.global().allocateFrom(arguments[2]), O_WRONLY);
        long address = (long) callFunction(
                "mmap",
                FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG),
                0L,
                length,
                PROT_READ,
                MAP_PRIVATE,
                source,
                0L);
        System.out.println(address);
        System.out.println(callFunction(
                "write",
                FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG),
                target,
                address + length - 1,
                1L));
    }
}
