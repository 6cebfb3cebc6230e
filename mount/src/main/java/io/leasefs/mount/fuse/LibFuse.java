package io.leasefs.mount.fuse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.util.List;

/**
 * The functions of libfuse 3's low-level API. The Java bindings of FUSE offer only the API that is based on paths, which
 * cannot tell a replaced file from its successor. See journal/mount.md.
 */
final class LibFuse {
    /** The soname changed in libfuse 3.17. The functions and structs that the mount uses did not. */
    private static final List<String> LIBRARY_NAMES = List.of("libfuse3.so.3", "libfuse3.so.4");

    /** A C function. A pointer that Java never dereferences is a {@code long}. */
    record Function(MethodHandle handle) {
        /** Returns the result, or 0 if there is none. */
        long callWith(Object... arguments) {
            try {
                return (long) handle.invokeExact(arguments);
            } catch (Throwable error) {
                Throwables.throwIfUnchecked(error);
                throw new IllegalStateException(error);
            }
        }
    }

    final Function createSession;
    final Function mountSession;
    final Function unmountSession;
    final Function receiveRequest;
    final Function processRequest;
    final Function replyError;
    final Function replyNothing;
    final Function replyEntry;
    final Function replyAttributes;
    final Function replyOpen;
    final Function replyBytes;
    final Function addDirectoryEntry;
    final Function replyCapacity;
    final Function getDevice;
    final Function writeVector;

    private final SymbolLookup library;

    LibFuse() throws IOException {
        String platform = System.getProperty("os.name") + " " + System.getProperty("os.arch");
        if (!platform.equals("Linux amd64")) {
            throw new IOException("a mount needs Linux on x86-64, not " + platform);
        }
        library = loadLibrary();
        createSession = findFunction("fuse_session_new", JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG, JAVA_LONG);
        mountSession = findFunction("fuse_session_mount", JAVA_INT, JAVA_LONG, ADDRESS);
        unmountSession = findFunction("fuse_session_unmount", FunctionDescriptor.ofVoid(JAVA_LONG));
        receiveRequest = findFunction("fuse_session_receive_buf", JAVA_INT, JAVA_LONG, ADDRESS);
        processRequest = findFunction("fuse_session_process_buf", FunctionDescriptor.ofVoid(JAVA_LONG, ADDRESS));
        replyError = findFunction("fuse_reply_err", JAVA_INT, JAVA_LONG, JAVA_INT);
        replyNothing = findFunction("fuse_reply_none", FunctionDescriptor.ofVoid(JAVA_LONG));
        replyEntry = findFunction("fuse_reply_entry", JAVA_INT, JAVA_LONG, ADDRESS);
        replyAttributes = findFunction("fuse_reply_attr", JAVA_INT, JAVA_LONG, ADDRESS, JAVA_DOUBLE);
        replyOpen = findFunction("fuse_reply_open", JAVA_INT, JAVA_LONG, ADDRESS);
        replyBytes = findFunction("fuse_reply_buf", JAVA_INT, JAVA_LONG, ADDRESS, JAVA_LONG);
        replyCapacity = findFunction("fuse_reply_statfs", JAVA_INT, JAVA_LONG, ADDRESS);
        getDevice = findFunction("fuse_session_fd", JAVA_INT, JAVA_LONG);
        writeVector = findFunction("writev", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT);
        addDirectoryEntry = findFunction(
                "fuse_add_direntry", JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG);
    }

    private static SymbolLookup loadLibrary() throws IOException {
        var failure = new IOException(
                "a mount needs %s; install the package fuse3".formatted(String.join(" or ", LIBRARY_NAMES)));
        for (String name : LIBRARY_NAMES) {
            try {
                return SymbolLookup.libraryLookup(name, Arena.global());
            } catch (IllegalArgumentException error) {
                failure.addSuppressed(error);
            }
        }
        throw failure;
    }

    private Function findFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
        return findFunction(name, FunctionDescriptor.of(result, parameters));
    }

    private Function findFunction(String name, FunctionDescriptor descriptor) {
        return new Function(Linker.nativeLinker()
                .downcallHandle(library.findOrThrow(name), descriptor)
                .asSpreader(Object[].class, descriptor.argumentLayouts().size())
                .asType(MethodType.methodType(long.class, Object[].class)));
    }
}
