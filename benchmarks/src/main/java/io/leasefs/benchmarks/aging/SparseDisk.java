package io.leasefs.benchmarks.aging;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.leasefs.chunkserver.store.journal.JournalSet;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.DirectoryListing;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.DiskFullException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A file system in memory that charges its requests to a {@link HardDiskQueue}, and caches reads only on request. It
 * can hold terabytes, because it may discard packets. A read leaves the discarded ranges of its target unchanged.
 */
final class SparseDisk implements Disk {
    /** A sync costs one operation each for the data, the file system's journal and the cache flush. */
    private static final int OPERATIONS_PER_SYNC = 3;

    /** The blocks of a directory that has grown over years are not adjacent. */
    private static final int NAMES_PER_DIRECTORY_BLOCK = 128;

    /** Footers are heap buffers of at most this size. */
    private static final int MAX_METADATA_BYTES = 128 << 10;

    private static final ByteBuffer ZEROS = ByteBuffer.allocate(128 << 10);

    /** What the disk keeps of the writes to replica files. It keeps all other files whole. */
    enum KeptContent {
        NONE,
        METADATA,

        /** Also the bytes of packets that are not zero. Reads then return exactly what was written. */
        ALL
    }

    private static final class SparseFile {
        final NavigableMap<Long, byte[]> bytesByPosition = new TreeMap<>();
        long sizeBytes;
        long unsyncedBytes;
    }

    private final Map<String, Map<String, SparseFile>> directories = new HashMap<>(Map.of("", new HashMap<>()));
    private final SparseFile spareFile = new SparseFile();
    private final long capacityBytes;
    private HardDiskQueue queue;
    private KeptContent keptContent = KeptContent.METADATA;
    private @Nullable Map<SparseFile, RangeSet<Long>> cachedRanges;
    private final Set<String> cachedPaths = new HashSet<>();
    private boolean isCachingJournal = true;
    private long usedBytes;
    private long writtenBytes;
    private long readBytes;

    SparseDisk(long capacityBytes, HardDiskQueue queue) {
        this.capacityBytes = capacityBytes;
        this.queue = queue;
    }

    void setQueue(HardDiskQueue queue) {
        this.queue = queue;
    }

    void setKeptContent(KeptContent keptContent) {
        this.keptContent = keptContent;
    }

    /** Starts with an empty page cache, or ends caching. A read of bytes that were read since then takes no time. */
    void setCachingReads(boolean isCaching) {
        cachedPaths.clear();
        cachedRanges = isCaching ? new HashMap<>() : null;
    }

    /** Sets whether a running process finds its journal in the page cache. */
    void setCachingJournal(boolean isCaching) {
        isCachingJournal = isCaching;
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    long getReadBytes() {
        return readBytes;
    }

    @Override
    public String getName() {
        return "modelled-disk";
    }

    @Override
    public DiskFile createFile(String path) throws IOException {
        var file = new SparseFile();
        if (cachedRanges != null) {
            cachedPaths.add(path);
        }
        releaseFile(getParent(path).put(getBaseName(path), file));
        return new Handle(path, file);
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        SparseFile file = getParent(path).get(getBaseName(path));
        // A start that has not listed the directory reads a block of it, and then the inode.
        if (cachedRanges != null && path.startsWith("replicas/") && cachedPaths.add(path)) {
            queue.addRequest(file == null ? 1 : 2, BLOCK_BYTES);
        }
        if (file == null) {
            throw new NoSuchFileException(path);
        }
        return new Handle(path, file);
    }

    @Override
    public DiskFile openUncachedFile(String path) throws IOException {
        var handle = (Handle) openFile(path);
        handle.isUncached = true;
        return handle;
    }

    @Override
    public @Nullable ByteBuf findCachedBytes(String path, long position, int lengthBytes) {
        return null;
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        if (cachedPaths.remove(sourcePath)) {
            cachedPaths.add(targetPath);
        }
        releaseFile(getParent(targetPath)
                .put(getBaseName(targetPath), getParent(sourcePath).remove(getBaseName(sourcePath))));
    }

    @Override
    public void deleteFile(String path) throws IOException {
        queue.addRequest(1, 0);
        releaseFile(getParent(path).remove(getBaseName(path)));
    }

    @Override
    public void createDirectory(String path) throws IOException {
        directories.putIfAbsent(path, new HashMap<>());
        getParent(path).putIfAbsent(getBaseName(path), new SparseFile());
    }

    @Override
    public List<String> listDirectory(String path) throws IOException {
        Map<String, SparseFile> directory = getDirectory(path);
        return chargeListing(directory.keySet().stream().sorted().toList());
    }

    @Override
    public DirectoryListing openListing(String path) throws IOException {
        List<String> names = getDirectory(path).keySet().stream().sorted().toList();
        Iterator<List<String>> steps =
                Lists.partition(names, DirectoryListing.MAX_NAME_COUNT).iterator();
        return () -> steps.hasNext() ? chargeListing(steps.next()) : List.of();
    }

    @Override
    public void syncDirectory(String path) {
        queue.addRequest(OPERATIONS_PER_SYNC, 0);
    }

    @Override
    public long resizeSpareSpace(long deltaBytes) {
        resizeFile(spareFile, spareFile.sizeBytes + Math.clamp(deltaBytes, -spareFile.sizeBytes, getAvailableBytes()));
        return spareFile.sizeBytes;
    }

    @Override
    public long getCapacityBytes() {
        return capacityBytes;
    }

    @Override
    public long getAvailableBytes() {
        return capacityBytes - usedBytes;
    }

    private void resizeFile(SparseFile file, long sizeBytes) {
        usedBytes += sizeBytes - file.sizeBytes;
        file.sizeBytes = sizeBytes;
    }

    private List<String> chargeListing(List<String> names) {
        for (int index = 0; index < names.size(); index += NAMES_PER_DIRECTORY_BLOCK) {
            queue.addRequest(1, BLOCK_BYTES);
        }
        return names;
    }

    private void releaseFile(@Nullable SparseFile file) {
        usedBytes -= file == null ? 0 : file.sizeBytes;
    }

    private Map<String, SparseFile> getParent(String path) throws NoSuchFileException {
        return getDirectory(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
    }

    private Map<String, SparseFile> getDirectory(String path) throws NoSuchFileException {
        Map<String, SparseFile> directory = directories.get(path);
        if (directory == null) {
            throw new NoSuchFileException(path);
        }
        return directory;
    }

    private static String getBaseName(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    private final class Handle implements DiskFile {
        private final SparseFile file;
        private final boolean holdsPackets;
        private final boolean isJournal;
        private boolean isUncached;

        Handle(String path, SparseFile file) {
            this.file = file;
            this.holdsPackets = path.startsWith("replicas/");
            this.isJournal = JournalSet.isJournalFile(path);
        }

        @Override
        public long getSize() {
            return file.sizeBytes;
        }

        @Override
        public void readBytes(ByteBuffer target, long position) {
            int length = Math.clamp(file.sizeBytes - position, 0, target.remaining());
            for (int index = 0;
                    (isJournal || keptContent == KeptContent.ALL) && index < length;
                    index += ZEROS.capacity()) {
                target.put(target.position() + index, ZEROS, 0, Math.min(ZEROS.capacity(), length - index));
            }
            Long firstPosition = file.bytesByPosition.floorKey(position);
            file.bytesByPosition
                    .subMap(firstPosition == null ? position : firstPosition, position + length)
                    .forEach((keptPosition, bytes) -> {
                        long start = Math.max(keptPosition, position);
                        long end = Math.min(keptPosition + bytes.length, position + length);
                        if (start < end) {
                            int targetIndex = target.position() + (int) (start - position);
                            target.put(targetIndex, bytes, (int) (start - keptPosition), (int) (end - start));
                        }
                    });
            target.position(target.position() + length);
            RangeSet<Long> cache =
                    cachedRanges == null ? null : cachedRanges.computeIfAbsent(file, _ -> TreeRangeSet.create());
            Range<Long> range = Range.closedOpen(position, position + length);
            if (cache == null ? !(isJournal && isCachingJournal) : !cache.encloses(range)) {
                readBytes += length;
                queue.addRequest(1, length);
            }
            if (cache != null) {
                cache.add(range);
            }
        }

        @Override
        public void writeBytes(long position, ByteBuffer... sources) throws IOException {
            storeBytes(position, sources);
        }

        @Override
        public void appendDurably(long position, ByteBuffer... sources) throws IOException {
            storeBytes(position, sources);
            chargeUnsyncedBytes(OPERATIONS_PER_SYNC);
        }

        @Override
        public void truncate(long sizeBytes) {
            file.bytesByPosition.tailMap(sizeBytes).clear();
            resizeFile(file, Math.min(file.sizeBytes, sizeBytes));
        }

        @Override
        public void sync() {
            chargeUnsyncedBytes(OPERATIONS_PER_SYNC);
        }

        @Override
        public void close() {}

        private void storeBytes(long position, ByteBuffer[] sources) throws DiskFullException {
            long endPosition = position;
            for (ByteBuffer source : sources) {
                endPosition += source.remaining();
            }
            if (endPosition - file.sizeBytes > getAvailableBytes()) {
                throw new DiskFullException("the modelled disk has " + getAvailableBytes() + " bytes available");
            }
            discardBytes(position, endPosition);
            long nextPosition = position;
            for (ByteBuffer source : sources) {
                // Packets are direct buffers.
                boolean isMetadata = source.hasArray() && source.capacity() <= MAX_METADATA_BYTES;
                if (isJournal) {
                    keepNonzeroBytes(nextPosition, source.slice());
                } else if (!holdsPackets || (isMetadata && keptContent != KeptContent.NONE)) {
                    keepBytes(nextPosition, source.slice());
                } else if (keptContent == KeptContent.ALL) {
                    keepNonzeroBytes(nextPosition, source.slice());
                }
                nextPosition += source.remaining();
                source.position(source.limit());
            }
            resizeFile(file, Math.max(file.sizeBytes, endPosition));
            if (isUncached) {
                queue.addRequest(1, endPosition - position);
            } else {
                file.unsyncedBytes += endPosition - position;
                if (cachedRanges != null && isJournal && isCachingJournal) {
                    cachedRanges
                            .computeIfAbsent(file, _ -> TreeRangeSet.create())
                            .add(Range.closedOpen(position, endPosition));
                }
            }
            writtenBytes += endPosition - position;
        }

        private void discardBytes(long startPosition, long endPosition) {
            splitBytes(startPosition);
            splitBytes(endPosition);
            file.bytesByPosition.subMap(startPosition, endPosition).clear();
        }

        private void splitBytes(long position) {
            Map.Entry<Long, byte[]> entry = file.bytesByPosition.lowerEntry(position);
            if (entry != null && entry.getKey() + entry.getValue().length > position) {
                int index = (int) (position - entry.getKey());
                file.bytesByPosition.put(entry.getKey(), Arrays.copyOf(entry.getValue(), index));
                file.bytesByPosition.put(
                        position, Arrays.copyOfRange(entry.getValue(), index, entry.getValue().length));
            }
        }

        private void keepBytes(long position, ByteBuffer source) {
            if (source.hasRemaining()) {
                var bytes = new byte[source.remaining()];
                source.get(bytes);
                file.bytesByPosition.put(position, bytes);
            }
        }

        private void keepNonzeroBytes(long position, ByteBuffer source) {
            for (int index = 0; index < source.limit(); ) {
                int length = Math.min(ZEROS.capacity(), source.limit() - index);
                int zeroCount = source.slice(index, length).mismatch(ZEROS.slice(0, length));
                if (zeroCount >= 0) {
                    index += zeroCount;
                    length = Math.min(Packets.HEADER_BYTES, source.limit() - index);
                    keepBytes(position + index, source.slice(index, length));
                }
                index += length;
            }
        }

        private void chargeUnsyncedBytes(int operationCount) {
            queue.addRequest(operationCount, file.unsyncedBytes);
            file.unsyncedBytes = 0;
        }
    }
}
