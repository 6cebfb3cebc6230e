package io.leasefs.mount.fuse;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.security.auth.module.UnixSystem;
import io.leasefs.mount.fuse.FuseOperations.Attributes;
import io.leasefs.mount.fuse.FuseOperations.DirectoryEntry;
import io.leasefs.mount.fuse.FuseOperations.FileHandle;
import io.leasefs.mount.fuse.FuseOperations.KernelFile;
import io.leasefs.protocol.FilePath;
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

/** Translates libfuse's callbacks into {@link FuseOperations}. The offsets are those of the C structs on x86-64. */
final class FuseCallbacks {
    /** The members of {@code fuse_lowlevel_ops}, up to the last one that is used. */
    private static final int OPERATION_COUNT = 25;

    private static final int MAX_READ_BYTES = 1 << 20;
    private static final int MAX_NAME_BYTES = 4096;
    private static final int STAT_BYTES = 144;
    private static final int STATVFS_BYTES = 112;
    private static final int BLOCK_BYTES = 4096;

    private static final int ENTRY_BYTES = 176;
    private static final int ENTRY_STAT_OFFSET = 16;
    /** A {@code fuse_out_header} and a {@code fuse_notify_store_out}. */
    private static final int STORE_HEADER_BYTES = 40;

    private static final int NOTIFY_STORE = 4;

    private static final MemoryLayout FILE_INFO = ADDRESS.withTargetLayout(MemoryLayout.sequenceLayout(4, JAVA_LONG));
    private static final int FILE_FLAGS_OFFSET = 4;
    private static final int FILE_HANDLE_OFFSET = 16;
    private static final int FILE_LOCK_OWNER_OFFSET = 24;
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
        setCallback(table, 24, "getCapacity", JAVA_LONG);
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
            Attributes attributes = operations.getAttributes(nodeId, createKernelFile(nodeId));
            MemorySegment stat = arena.allocate(STAT_BYTES, Long.BYTES);
            fillStat(stat, attributes);
            library.replyAttributes.callWith(request, stat, /* timeoutSeconds */ 0.0);
        });
    }

    /**
     * Only a store of bytes raises a length. The kernel raises it before it copies them, so a store from the null address
     * fails with EFAULT after that, and changes no page. libfuse's function for a store would print that error.
     */
    private KernelFile createKernelFile(long nodeId) {
        return length -> {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment header = arena.allocate(STORE_HEADER_BYTES, Long.BYTES);
                header.set(JAVA_INT, 0, STORE_HEADER_BYTES + 1); // len
                header.set(JAVA_INT, 4, NOTIFY_STORE); // error
                header.set(JAVA_LONG, 16, nodeId); // nodeid
                header.set(JAVA_LONG, 24, length - 1); // offset
                header.set(JAVA_INT, 32, 1); // size
                MemorySegment vector = arena.allocateFrom(JAVA_LONG, header.address(), STORE_HEADER_BYTES, 0, 1);
                library.writeVector.callWith((int) library.getDevice.callWith(session), vector, 2);
            }
        };
    }

    void refreshLengths() {
        operations.refreshLengths(this::createKernelFile);
    }

    void getCapacity(long request, long nodeId) {
        answerRequest(request, arena -> {
            FuseOperations.Capacity capacity = operations.getCapacity();
            MemorySegment statvfs = arena.allocate(STATVFS_BYTES, Long.BYTES);
            statvfs.set(JAVA_LONG, 0, BLOCK_BYTES); // f_bsize
            statvfs.set(JAVA_LONG, 8, BLOCK_BYTES); // f_frsize
            statvfs.set(JAVA_LONG, 16, capacity.totalBytes() / BLOCK_BYTES); // f_blocks
            statvfs.set(JAVA_LONG, 24, capacity.freeBytes() / BLOCK_BYTES); // f_bfree
            statvfs.set(JAVA_LONG, 32, capacity.availableBytes() / BLOCK_BYTES); // f_bavail
            statvfs.set(JAVA_LONG, 80, FilePath.MAX_NAME_BYTES); // f_namemax
            library.replyCapacity.callWith(request, statvfs);
        });
    }

    void openFile(long request, long nodeId, MemorySegment fileInfo) {
        answerRequest(request, arena -> {
            FileHandle handle = operations.openFile(nodeId, createKernelFile(nodeId));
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
            // Only a direct read has a lock owner.
            boolean fillsPageCache = fileInfo.get(JAVA_LONG, FILE_LOCK_OWNER_OFFSET) == 0;
            operations.readFile(getHandleId(fileInfo), offset, target, fillsPageCache);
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
        fillTime(stat, 72, attributes.modificationTimeMillis()); // st_atim
        fillTime(stat, 88, attributes.modificationTimeMillis()); // st_mtim
        fillTime(stat, 104, attributes.changeTimeMillis()); // st_ctim
    }

    private static void fillTime(MemorySegment stat, int offset, long timeMillis) {
        stat.set(JAVA_LONG, offset, Math.floorDiv(timeMillis, 1000));
        stat.set(JAVA_LONG, offset + 8, Math.floorMod(timeMillis, 1000) * 1_000_000L);
    }

    private static long getHandleId(MemorySegment fileInfo) {
        return fileInfo.get(JAVA_LONG, FILE_HANDLE_OFFSET);
    }
}
