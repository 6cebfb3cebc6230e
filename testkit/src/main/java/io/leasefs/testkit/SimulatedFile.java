package io.leasefs.testkit;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;

/** The content of one file, as the page cache shows it and as the device holds it. Bytes past a size are zero. */
final class SimulatedFile implements SimulatedDirectory.Inode {
    private static final int SECTOR_BYTES = 512;

    private record DirtyRange(int start, int end) {}

    private final List<DirtyRange> dirtyRanges = new ArrayList<>();
    private final BitSet unreadableSectors = new BitSet();
    private byte[] cachedBytes = {};
    private int cachedSize;
    private byte[] durableBytes = {};
    private int durableSize;
    private boolean wasSynced;

    int getSize() {
        return cachedSize;
    }

    void readBytes(ByteBuffer target, long position) {
        if (position < cachedSize) {
            target.put(cachedBytes, (int) position, (int) Math.min(target.remaining(), cachedSize - position));
        }
    }

    void writeBytes(int position, ByteBuffer source, int length) {
        cachedBytes = ensureCapacity(cachedBytes, position + length);
        source.get(cachedBytes, position, length);
        unreadableSectors.clear(position / SECTOR_BYTES, Math.ceilDiv(position + length, SECTOR_BYTES));
        cachedSize = Math.max(cachedSize, position + length);
        dirtyRanges.add(new DirtyRange(position, position + length));
    }

    void truncate(long size) {
        if (size < cachedSize) {
            Arrays.fill(cachedBytes, (int) size, cachedSize, (byte) 0);
            dirtyRanges.add(new DirtyRange((int) size, cachedSize));
            cachedSize = (int) size;
        }
    }

    boolean wasSynced() {
        return wasSynced;
    }

    void sync() {
        wasSynced = true;
        dirtyRanges.forEach(range -> persistRange(range.start, range.end));
        dirtyRanges.clear();
        setDurableSize(cachedSize);
    }

    /** Marks every dirty page clean although only some were written, as Linux does after a writeback error. */
    void failSync(SplittableRandom random) {
        persistRandomSectors(random);
        if (random.nextBoolean()) {
            setDurableSize(cachedSize);
            dropCache();
        }
    }

    /** Keeps a random size and a random subset of the dirty sectors. */
    void losePower(SplittableRandom random) {
        if (!dirtyRanges.isEmpty()) {
            persistRandomSectors(random);
            int smallerSize = Math.min(cachedSize, durableSize);
            setDurableSize(
                    switch (random.nextInt(3)) {
                        case 0 -> durableSize;
                        case 1 -> cachedSize;
                        default -> random.nextInt(smallerSize, Math.max(cachedSize, durableSize) + 1);
                    });
        }
        dropCache();
    }

    void dropCleanPages() {
        byte[] bytes = Arrays.copyOf(durableBytes, cachedBytes.length);
        Arrays.fill(bytes, cachedSize, bytes.length, (byte) 0);
        dirtyRanges.forEach(
                range -> System.arraycopy(cachedBytes, range.start, bytes, range.start, range.end - range.start));
        cachedBytes = bytes;
    }

    void makeSectorUnreadable(int position) {
        unreadableSectors.set(position / SECTOR_BYTES);
    }

    boolean isReadable(long position, int lengthBytes) {
        long endPosition = Math.min(position + lengthBytes, cachedSize);
        int sector = position < endPosition ? unreadableSectors.nextSetBit((int) position / SECTOR_BYTES) : -1;
        return sector < 0 || (long) sector * SECTOR_BYTES >= endPosition;
    }

    void flipBit(int position, int bitIndex) {
        cachedBytes[position] ^= (byte) (1 << bitIndex);
        if (position < durableSize) {
            durableBytes[position] ^= (byte) (1 << bitIndex);
        }
    }

    /** Returns a fully synced file with the cached content. */
    SimulatedFile copyFile() {
        var copy = new SimulatedFile();
        copy.writeBytes(0, ByteBuffer.wrap(cachedBytes), cachedSize);
        copy.sync();
        return copy;
    }

    private void persistRandomSectors(SplittableRandom random) {
        double probability = random.nextInt(4) / 3.0;
        for (DirtyRange range : dirtyRanges) {
            for (int start = range.start; start < range.end; ) {
                int end = Math.min(range.end, (start / SECTOR_BYTES + 1) * SECTOR_BYTES);
                if (random.nextDouble() < probability) {
                    persistRange(start, end);
                }
                start = end;
            }
        }
        dirtyRanges.clear();
    }

    private void persistRange(int start, int end) {
        durableBytes = ensureCapacity(durableBytes, end);
        System.arraycopy(cachedBytes, start, durableBytes, start, end - start);
    }

    private void setDurableSize(int size) {
        durableBytes = ensureCapacity(durableBytes, size);
        if (size < durableSize) {
            Arrays.fill(durableBytes, size, durableSize, (byte) 0);
        }
        durableSize = size;
    }

    private void dropCache() {
        durableBytes = Arrays.copyOf(durableBytes, durableSize);
        cachedBytes = durableBytes.clone();
        cachedSize = durableSize;
    }

    private static byte[] ensureCapacity(byte[] bytes, int capacity) {
        return capacity <= bytes.length ? bytes : Arrays.copyOf(bytes, Math.max(capacity, bytes.length * 2));
    }
}
