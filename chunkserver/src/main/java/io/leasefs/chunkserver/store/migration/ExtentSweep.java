package io.leasefs.chunkserver.store.migration;

import io.leasefs.protocol.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Reads the extents of many replicas in address order, and those of each replica in its own order. Nearby extents
 * share one read, so interleaved flushes cost a pass over the log instead of a seek each. One thread at a time uses it.
 */
final class ExtentSweep {
    /** A hard disk transfers this much in about half the time of a seek. */
    private static final int MAX_GAP_BYTES = 512 << 10;

    /** Receives the extents of one replica. */
    interface ExtentConsumer {
        /** Returns whether it expects the next extent. {@code bytes} is a heap buffer that is valid during the call. */
        boolean consumeExtent(ByteBuffer bytes);
    }

    private static final class Cursor {
        final ExtentMap extents;
        final ExtentConsumer consumer;
        int nextIndex;
        boolean isCancelled;

        Cursor(ExtentMap extents, ExtentConsumer consumer) {
            this.extents = extents;
            this.consumer = consumer;
        }

        long getNextAddress() {
            return extents.getAddress(nextIndex);
        }
    }

    private record Extent(Cursor cursor, long address, int length) {}

    private final Disk disk;
    private final int maxReadBytes;
    private final PriorityQueue<Cursor> cursors = new PriorityQueue<>(Comparator.comparingLong(Cursor::getNextAddress));

    /** Reused up to {@code maxReadBytes}, because garbage at the disk's read rate would grow the heap to its maximum. */
    private ByteBuffer rangeBytes = ByteBuffer.allocate(0);

    /** Only the read of a single extent may exceed {@code maxReadBytes}. */
    ExtentSweep(Disk disk, int maxReadBytes) {
        this.disk = disk;
        this.maxReadBytes = maxReadBytes;
    }

    void addConsumer(ExtentMap extents, ExtentConsumer consumer) {
        if (extents.getCount() > 0) {
            cursors.add(new Cursor(extents, consumer));
        }
    }

    /** Passes the extents to their consumers. Each stops at its first unreadable extent. Blocks. */
    void readExtents() {
        while (!cursors.isEmpty()) {
            readRange(takeNextExtents());
        }
    }

    private List<Extent> takeNextExtents() {
        List<Extent> extents = new ArrayList<>();
        long startAddress = cursors.element().getNextAddress();
        long endAddress = startAddress;
        while (!cursors.isEmpty()) {
            Cursor cursor = cursors.element();
            var extent = new Extent(cursor, cursor.getNextAddress(), cursor.extents.getLength(cursor.nextIndex));
            long gapBytes = extent.address() - endAddress;
            endAddress = extent.address() + extent.length();
            if (!extents.isEmpty()
                    && (gapBytes < 0 || gapBytes > MAX_GAP_BYTES || endAddress - startAddress > maxReadBytes)) {
                break;
            }
            extents.add(extent);
            cursors.remove();
            if (++cursor.nextIndex < cursor.extents.getCount()) {
                cursors.add(cursor);
            }
        }
        return extents;
    }

    private void readRange(List<Extent> extents) {
        long startAddress = extents.getFirst().address();
        int length = (int) (extents.getLast().address() + extents.getLast().length() - startAddress);
        try {
            String path = Addresses.getSegmentPath(Addresses.getSegment(startAddress));
            ByteBuffer bytes = ExtentReader.readBlob(disk, path, startAddress, length, rangeBytes);
            if (length <= maxReadBytes) {
                rangeBytes = bytes;
            }
            for (Extent extent : extents) {
                ByteBuffer extentBytes = bytes.slice((int) (extent.address() - startAddress), extent.length());
                if (!extent.cursor().isCancelled && !extent.cursor().consumer.consumeExtent(extentBytes)) {
                    cancelCursor(extent.cursor());
                }
            }
        } catch (IOException _) {
            handleReadError(extents);
        }
    }

    /** Repeats a shared read extent by extent, so that a bad sector affects only the replica that owns it. */
    private void handleReadError(List<Extent> extents) {
        if (extents.size() == 1) {
            cancelCursor(extents.getFirst().cursor());
            return;
        }
        for (Extent extent : extents) {
            if (!extent.cursor().isCancelled) {
                readRange(List.of(extent));
            }
        }
    }

    private void cancelCursor(Cursor cursor) {
        cursor.isCancelled = true;
        cursors.remove(cursor);
    }
}
