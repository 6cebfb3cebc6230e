package io.leasefs.mount.fuse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.security.auth.module.UnixSystem;
import io.leasefs.mount.fuse.FuseOperations.Attributes;
import io.leasefs.mount.fuse.FuseOperations.DirectoryEntry;
import io.leasefs.mount.fuse.FuseOperations.FileHandle;
import io.leasefs.mount.fuse.FuseOperations.KernelFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Translates libfuse's callbacks into {@link FuseOperations}. The offsets are those of the C structs on x86-64. */
final class FuseCallbacks {
    /** The members of {@code fuse_lowlevel_ops}, up to the last one that is used. */
    private static final int OPERATION_COUNT = 23;

    private static final int MAX_READ_BYTES = 1 << 20;
    private static final int MAX_NAME_BYTES = 4096;
    private static final int STAT_BYTES = 144;
    private static final int EFAULT = 14;

    private static final int ENTRY_BYTES = 176;
    private static final int ENTRY_STAT_OFFSET = 16;
    private static final int BUFFER_VECTOR_BYTES = 64;

    private static final MemoryLayout FILE_INFO = ADDRESS.withTargetLayout(MemoryLayout.sequenceLayout(3, JAVA_LONG));
    private static final int FILE_FLAGS_OFFSET = 4;
    private static final int FILE_HANDLE_OFFSET = 16;
    private static final int DIRECT_IO_FLAG = 1 << 1;
    private static final int KEEP_CACHE_FLAG = 1 << 2;

    private static final MemoryLayout CONNECTION_INFO =
            ADDRESS.withTargetLayout(MemoryLayout.sequenceLayout(8, JAVA_INT));
    private static final int CONNECTION_CAPABILITIES_OFFSET = 24;
    private static final int CONNECTION_MAX_BACKGROUND_OFFSET = 28;
    private static final int CHECK_ATTRIBUTES_ON_READ_CAPABILITY = 1 << 12;
    private static final int ASYNC_DIRECT_IO_CAPABILITY = 1 << 15;

    /** The protocol's maximum. A read through the page cache is a background request, also while it waits for a server. */
    private static final int MAX_BACKGROUND_REQUEST_COUNT = 65_535;

    private interface Reply {
        void sendReply(Arena arena) throws IOException;
    }

    private final LibFuse library;
    private final FuseOperations operations;
    private final Consumer<Throwable> errorListener;
    private final UnixSystem user = new UnixSystem();
    private volatile long session;

    FuseCallbacks(LibFuse library, FuseOperations operations, Consumer<Throwable> errorListener) {
        this.library = library;
        this.operations = operations;
        this.errorListener = errorListener;
    }

    /** Must be called before the first request. */
    void setSession(long session) {
        this.session = session;
    }

    /** Returns a {@code fuse_lowlevel_ops}. The kernel refuses every write before it gets here. */
    MemorySegment createOperationTable() {
        MemorySegment table = Arena.global().allocate(ADDRESS, OPERATION_COUNT);
        MemoryLayout name = ADDRESS.withTargetLayout(MemoryLayout.paddingLayout(MAX_NAME_BYTES));
        setCallback(table, 0, "initializeConnection", CONNECTION_INFO);
        setCallback(table, 2, "lookUpName", JAVA_LONG, name);
        setCallback(table, 3, "forgetNode", JAVA_LONG, JAVA_LONG);
        setCallback(table, 4, "getAttributes", JAVA_LONG, JAVA_LONG);
        setCallback(table, 14, "openFile", JAVA_LONG, FILE_INFO);
        setCallback(table, 15, "readFile", JAVA_LONG, JAVA_LONG, JAVA_LONG, FILE_INFO);
        setCallback(table, 18, "closeFile", JAVA_LONG, FILE_INFO);
        setCallback(table, 20, "openDirectory", JAVA_LONG, FILE_INFO);
        setCallback(table, 21, "readDirectory", JAVA_LONG, JAVA_LONG, JAVA_LONG, FILE_INFO);
        setCallback(table, 22, "closeDirectory", JAVA_LONG, FILE_INFO);
        return table;
    }

    /** Every callback has one opaque pointer before {@code parameters}. */
    private void setCallback(MemorySegment table, int index, String methodName, MemoryLayout... parameters) {
        FunctionDescriptor descriptor = FunctionDescriptor.ofVoid(JAVA_LONG).appendArgumentLayouts(parameters);
        try {
            var method = MethodHandles.lookup().bind(this, methodName, descriptor.toMethodType());
            table.setAtIndex(ADDRESS, index, Linker.nativeLinker().upcallStub(method, descriptor, Arena.global()));
        } catch (ReflectiveOperationException error) {
            throw new LinkageError("no callback %s%s".formatted(methodName, Arrays.toString(parameters)), error);
        }
    }

    /**
     * Keeps the direct reads of a handle in order, because a backward seek discards the client's read-ahead. Cached pages never
     * change, so a read needs no current attributes.
     */
    void initializeConnection(long userData, MemorySegment connection) {
        int capabilities = connection.get(JAVA_INT, CONNECTION_CAPABILITIES_OFFSET);
        capabilities &= ~(ASYNC_DIRECT_IO_CAPABILITY | CHECK_ATTRIBUTES_ON_READ_CAPABILITY);
        connection.set(JAVA_INT, CONNECTION_CAPABILITIES_OFFSET, capabilities);
        connection.set(JAVA_INT, CONNECTION_MAX_BACKGROUND_OFFSET, MAX_BACKGROUND_REQUEST_COUNT);
    }

    void lookUpName(long request, long parentNodeId, MemorySegment name) {
        answerRequest(request, arena -> {
            Attributes attributes = operations.lookUpName(parentNodeId, name.getString(0));
            MemorySegment entry = arena.allocate(ENTRY_BYTES, Long.BYTES);
            entry.set(JAVA_LONG, 0, attributes.nodeId());
            fillStat(entry.asSlice(ENTRY_STAT_OFFSET, STAT_BYTES), attributes);
            if (library.replyEntry.callWith(request, entry) != 0) {
                operations.forgetNode(attributes.nodeId(), 1);
            }
        });
    }

    void forgetNode(long request, long nodeId, long lookupCount) {
        operations.forgetNode(nodeId, lookupCount);
        library.replyNothing.callWith(request);
    }

    void getAttributes(long request, long nodeId, long fileInfo) {
        answerRequest(request, arena -> {
            Attributes attributes = operations.getAttributes(nodeId, createKernelFile(arena, nodeId));
            MemorySegment stat = arena.allocate(STAT_BYTES, Long.BYTES);
            fillStat(stat, attributes);
            library.replyAttributes.callWith(request, stat, /* timeoutSeconds */ 0.0);
        });
    }

    private KernelFile createKernelFile(Arena arena, long nodeId) {
        return new KernelFile() {
            @Override
            public void dropPages() throws IOException {
                checkNotification(library.invalidateNode.callWith(session, nodeId, 0L, 0L), nodeId);
            }

            // Only a store of bytes raises a length. The kernel raises it before it copies them, so a store from the
            // null
            // address fails with EFAULT after that, and changes no page.
            @Override
            public void raiseLength(long length, @Nullable Byte lastByte) throws IOException {
                MemorySegment source = lastByte == null ? MemorySegment.NULL : arena.allocateFrom(JAVA_BYTE, lastByte);
                MemorySegment buffers = arena.allocate(BUFFER_VECTOR_BYTES, Long.BYTES);
                buffers.set(JAVA_LONG, 0, 1); // count
                buffers.set(JAVA_LONG, 24, 1); // buf[0].size
                buffers.set(ADDRESS, 40, source); // buf[0].mem
                long result = library.storeBytes.callWith(session, nodeId, length - 1, buffers, 0);
                if (lastByte != null || result != -EFAULT) {
                    checkNotification(result, nodeId);
                }
            }
        };
    }

    private static void checkNotification(long result, long nodeId) throws IOException {
        if (result != 0) {
            throw new IOException(
                    "the kernel refused a notification for node %d with errno %d".formatted(nodeId, -result));
        }
    }

    void openFile(long request, long nodeId, MemorySegment fileInfo) {
        answerRequest(request, arena -> {
            FileHandle handle = operations.openFile(nodeId, createKernelFile(arena, nodeId));
            fileInfo.set(JAVA_INT, FILE_FLAGS_OFFSET, handle.isCached() ? KEEP_CACHE_FLAG : DIRECT_IO_FLAG);
            fileInfo.set(JAVA_LONG, FILE_HANDLE_OFFSET, handle.handleId());
            if (library.replyOpen.callWith(request, fileInfo) != 0) {
                operations.closeFile(handle.handleId());
            }
        });
    }

    void readFile(long request, long nodeId, long sizeBytes, long offset, MemorySegment fileInfo) {
        answerRequest(request, arena -> {
            MemorySegment bytes = arena.allocate(sizeBytes, 4096);
            ByteBuffer target = bytes.asByteBuffer();
            operations.readFile(getHandleId(fileInfo), offset, target);
            library.replyBytes.callWith(request, bytes, (long) target.position());
        });
    }

    void closeFile(long request, long nodeId, MemorySegment fileInfo) {
        answerRequest(request, _ -> {
            operations.closeFile(getHandleId(fileInfo));
            library.replyError.callWith(request, 0);
        });
    }

    void openDirectory(long request, long nodeId, MemorySegment fileInfo) {
        answerRequest(request, _ -> {
            fileInfo.set(JAVA_LONG, FILE_HANDLE_OFFSET, operations.openDirectory(nodeId));
            if (library.replyOpen.callWith(request, fileInfo) != 0) {
                operations.closeDirectory(getHandleId(fileInfo));
            }
        });
    }

    void readDirectory(long request, long nodeId, long sizeBytes, long firstIndex, MemorySegment fileInfo) {
        answerRequest(request, arena -> {
            MemorySegment entries = arena.allocate(sizeBytes, Long.BYTES);
            MemorySegment stat = arena.allocate(STAT_BYTES, Long.BYTES);
            long usedBytes = 0;
            for (long index = firstIndex; ; index++) {
                DirectoryEntry entry = operations.getDirectoryEntry(getHandleId(fileInfo), index);
                if (entry == null) {
                    break;
                }
                fillIdentity(stat, entry.inodeNumber(), entry.isDirectory());
                MemorySegment rest = entries.asSlice(usedBytes);
                long entryBytes = library.addDirectoryEntry.callWith(
                        request, rest, rest.byteSize(), arena.allocateFrom(entry.name()), stat, index + 1);
                if (entryBytes > rest.byteSize()) {
                    break;
                }
                usedBytes += entryBytes;
            }
            library.replyBytes.callWith(request, entries, usedBytes);
        });
    }

    void closeDirectory(long request, long nodeId, MemorySegment fileInfo) {
        answerRequest(request, _ -> {
            operations.closeDirectory(getHandleId(fileInfo));
            library.replyError.callWith(request, 0);
        });
    }

    /** An exception that left a callback would end the JVM. */
    private void answerRequest(long request, Reply reply) {
        try (Arena arena = Arena.ofConfined()) {
            reply.sendReply(arena);
        } catch (ErrnoException error) {
            library.replyError.callWith(request, error.getErrno());
        } catch (IOException | RuntimeException error) {
            errorListener.accept(error);
            library.replyError.callWith(request, ErrnoException.EIO);
        }
    }

    private static void fillIdentity(MemorySegment stat, long inodeNumber, boolean isDirectory) {
        stat.set(JAVA_LONG, 8, inodeNumber); // st_ino
        stat.set(JAVA_INT, 24, isDirectory ? 0040555 : 0100444); // st_mode
    }

    private void fillStat(MemorySegment stat, Attributes attributes) {
        fillIdentity(stat, attributes.inodeNumber(), attributes.isDirectory());
        stat.set(JAVA_LONG, 16, 1); // st_nlink
        stat.set(JAVA_INT, 28, (int) user.getUid()); // st_uid
        stat.set(JAVA_INT, 32, (int) user.getGid()); // st_gid
        stat.set(JAVA_LONG, 48, attributes.length()); // st_size
        stat.set(JAVA_LONG, 56, MAX_READ_BYTES); // st_blksize
        stat.set(JAVA_LONG, 64, Math.ceilDiv(attributes.length(), 512)); // st_blocks
        for (int offset = 72; offset <= 104; offset += 16) { // st_atim, st_mtim and st_ctim
            stat.set(JAVA_LONG, offset, Math.floorDiv(attributes.modificationTimeMillis(), 1000));
            stat.set(JAVA_LONG, offset + 8, Math.floorMod(attributes.modificationTimeMillis(), 1000) * 1_000_000L);
        }
    }

    private static long getHandleId(MemorySegment fileInfo) {
        return fileInfo.get(JAVA_LONG, FILE_HANDLE_OFFSET);
    }
}
