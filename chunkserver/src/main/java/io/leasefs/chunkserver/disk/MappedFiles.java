package io.leasefs.chunkserver.disk;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalListener;
import io.leasefs.protocol.transport.FileDescriptors;
import io.leasefs.protocol.transport.MappedRange;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Read-only memory mappings of the recently read files of one directory. They let an event loop test whether a range
 * is in the page cache, and pass it to a socket without a copy. Only the kernel reads the mapped bytes, so a file that
 * is truncated or unreadable fails one socket write and raises no signal. Thread-safe.
 */
final class MappedFiles {
    /** Each mapping holds a descriptor. */
    private static final int MAX_MAPPING_COUNT = Math.clamp(FileDescriptors.getLimit() / 32, 1, 512);

    /** A mapping counts once per this many bytes. That bounds the page tables, which take 1/512 of the mapped size. */
    private static final long WEIGHT_UNIT_BYTES = 128 << 20;

    private final Path rootDirectory;

    /** The files that wait to be mapped, each with the token of its request. */
    private final Map<String, Object> requestsByPath = new ConcurrentHashMap<>();

    /** Opening a file may block, and so may unmapping, which frees the blocks of a deleted file. */
    private final Executor executor = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("disk-mapper").daemon().factory());

    private final Cache<String, Mapping> mappingsByPath = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_MAPPING_COUNT)
            .weigher((String _, Mapping mapping) ->
                    Math.clamp(mapping.bytes.byteSize() / WEIGHT_UNIT_BYTES, 1, MAX_MAPPING_COUNT))
            .removalListener((RemovalListener<String, Mapping>)
                    removal -> Objects.requireNonNull(removal.getValue()).release())
            .build();

    MappedFiles(Path rootDirectory) {
        this.rootDirectory = rootDirectory;
    }

    /** Implements {@link Disk#findCachedBytes}. A file that is not mapped, or has grown, is mapped for later calls. */
    @Nullable
    ByteBuf findCachedBytes(String path, long position, int lengthBytes) {
        Mapping mapping = mappingsByPath.getIfPresent(path);
        if (mapping != null && position + lengthBytes <= mapping.bytes.byteSize()) {
            return mapping.findResidentBytes(position, lengthBytes);
        }
        Object request = new Object();
        if (requestsByPath.size() < MAX_MAPPING_COUNT && requestsByPath.putIfAbsent(path, request) == null) {
            executor.execute(() -> mapFile(path, request));
        }
        return null;
    }

    /** Must follow every change of the file that {@code path} names. A mapping would keep a deleted file's space. */
    synchronized void removeMapping(String path) {
        requestsByPath.remove(path);
        mappingsByPath.invalidate(path);
    }

    synchronized void removeAllMappings() {
        requestsByPath.clear();
        mappingsByPath.invalidateAll();
    }

    private void mapFile(String path, Object request) {
        try {
            addMapping(path, request, new Mapping(FileChannel.open(rootDirectory.resolve(path))));
        } catch (IOException _) {
            // A blocking read of the same file reports the error.
            requestsByPath.remove(path, request);
        }
    }

    /** If the request was withdrawn, the path may name another file than the one that was mapped. */
    private synchronized void addMapping(String path, Object request, Mapping mapping) {
        if (requestsByPath.remove(path, request)) {
            mappingsByPath.put(path, mapping);
        } else {
            mapping.release();
        }
    }

    /** The cache holds one reference, and each buffer another. */
    private final class Mapping {
        private final Arena arena = Arena.ofShared();
        private final FileChannel file;
        private final MemorySegment bytes;
        private final AtomicInteger referenceCount = new AtomicInteger(1);

        /** Takes ownership of {@code file}. */
        Mapping(FileChannel file) throws IOException {
            this.file = file;
            try {
                this.bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
            } catch (IOException e) {
                file.close();
                throw e;
            }
        }

        @Nullable
        ByteBuf findResidentBytes(long position, int lengthBytes) {
            if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
                return null;
            }
            MemorySegment range = bytes.asSlice(position, lengthBytes);
            if (!isResident(range)) {
                release();
                return null;
            }
            return new MappedRange(range.asByteBuffer(), file, position, this::release);
        }

        void release() {
            if (referenceCount.decrementAndGet() == 0) {
                executor.execute(this::unmapFile);
            }
        }

        private void unmapFile() {
            arena.close();
            try {
                file.close();
            } catch (IOException _) {
                // The file was only read, so nothing is lost.
            }
        }

        private static boolean isResident(MemorySegment range) {
            try {
                return range.isLoaded();
            } catch (UncheckedIOException _) {
                return false;
            }
        }
    }
}
