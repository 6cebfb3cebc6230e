package io.leasefs.chunkserver.store.inventory;

import com.google.common.hash.Hashing;
import io.leasefs.chunkserver.wire.InventoryBatch;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The content of the file {@code inventory}: batches that each follow their CRC32C and their length. It takes two passes, so that the
 * names are never in memory together. The first finds the last record of each name by its hash. Methods block.
 */
final class InventoryFile {
    static final String PATH = "inventory";
    static final String TEMPORARY_PATH = "inventory.temporary";

    private static final int PREFIX_BYTES = 2 * Integer.BYTES;

    /** Far above the longest batch, which has the changes during one scan. It keeps a damaged length from exhausting the heap. */
    private static final int MAX_BATCH_BYTES = 16 << 20;

    private static final int READ_BYTES = 1 << 20;
    private static final long INDEX_MASK = 0xFFFF_FFFFL;

    private interface BatchVisitor {
        void visitBatch(InventoryBatch batch) throws IOException;
    }

    final Set<String> uncertainNames = new LinkedHashSet<>();
    long sizeBytes;

    /** The names in all batches, with repetitions. */
    long recordCount;

    /** Of the present names of all batches, those that no later record supersedes. */
    private final BitSet finalIndexes = new BitSet();

    private int nextIndex;
    private boolean isComplete;

    private InventoryFile() {}

    /** Throws unless every byte is valid, because a damaged last batch looks like an interrupted one. */
    static InventoryFile readFile(Disk disk) throws IOException {
        var content = new InventoryFile();
        var recordsByHash = new Long2LongOpenHashMap();
        content.sizeBytes = visitBatches(disk, batch -> content.applyBatch(batch, recordsByHash));
        checkFormat(content.isComplete, "ends early", content.sizeBytes);
        return content;
    }

    int getPresentCount() {
        return finalIndexes.cardinality();
    }

    /** Reads the file again, which must be unchanged. */
    void visitPresentNames(Disk disk, Inventory.NameVisitor visitor) throws IOException {
        nextIndex = 0;
        long endPosition = visitBatches(disk, batch -> {
            for (String name : batch.getPresentNamesList()) {
                if (finalIndexes.get(nextIndex++)) {
                    visitor.visitName(name);
                }
            }
        });
        checkFormat(endPosition == sizeBytes, "has changed", endPosition);
    }

    static ByteBuffer encodeBatch(InventoryBatch batch, long position) {
        ByteBuffer bytes = ByteBuffer.allocate(PREFIX_BYTES + batch.getSerializedSize());
        bytes.putInt(0)
                .putInt(batch.getSerializedSize())
                .put(batch.toByteArray())
                .flip();
        return bytes.putInt(0, computeChecksum(bytes, position));
    }

    static int countNames(InventoryBatch batch) {
        return batch.getPresentNamesCount() + batch.getAbsentNamesCount() + batch.getUncertainNamesCount();
    }

    private void applyBatch(InventoryBatch batch, Long2LongOpenHashMap recordsByHash) throws IOException {
        recordCount += countNames(batch);
        isComplete |= batch.getEndsListing();
        for (String name : batch.getPresentNamesList()) {
            uncertainNames.remove(name);
            applyRecord(name, true, recordsByHash);
        }
        for (String name : batch.getAbsentNamesList()) {
            uncertainNames.remove(name);
            applyRecord(name, false, recordsByHash);
        }
        for (String name : batch.getUncertainNamesList()) {
            uncertainNames.add(name);
            applyRecord(name, false, recordsByHash);
        }
    }

    /** @param recordsByHash maps 64 bits of the hash of each present name to 32 more, which detect a collision, and to its index */
    private void applyRecord(String name, boolean isPresent, Long2LongOpenHashMap recordsByHash) throws IOException {
        ByteBuffer hash =
                ByteBuffer.wrap(Hashing.murmur3_128().hashUnencodedChars(name).asBytes());
        long key = hash.getLong();
        long checkBits = hash.getLong() & ~INDEX_MASK;
        if (recordsByHash.containsKey(key)) {
            long previous = recordsByHash.remove(key);
            if ((previous & ~INDEX_MASK) != checkBits) {
                throw new IOException("the file %s has another name with the hash of %s".formatted(PATH, name));
            }
            finalIndexes.clear((int) previous);
        }
        if (isPresent) {
            finalIndexes.set(nextIndex);
            recordsByHash.put(key, checkBits | nextIndex++);
        }
    }

    /** Returns the size of the file. */
    private static long visitBatches(Disk disk, BatchVisitor visitor) throws IOException {
        try (DiskFile file = disk.openFile(PATH)) {
            long fileBytes = file.getSize();
            ByteBuffer window = ByteBuffer.allocate(0);
            for (long position = 0; position < fileBytes; ) {
                checkFormat(PREFIX_BYTES <= fileBytes - position, "has a cut batch", position);
                window = fillWindow(file, window, position, PREFIX_BYTES, fileBytes);
                long batchBytes = PREFIX_BYTES + Integer.toUnsignedLong(window.getInt(Integer.BYTES));
                checkFormat(batchBytes <= Math.min(MAX_BATCH_BYTES, fileBytes - position), "has a cut batch", position);
                window = fillWindow(file, window, position, (int) batchBytes, fileBytes);
                ByteBuffer batch = window.slice(0, (int) batchBytes);
                checkFormat(batch.getInt(0) == computeChecksum(batch, position), "fails its CRC32C", position);
                visitor.visitBatch(InventoryBatch.parseFrom(batch.position(PREFIX_BYTES)));
                window = window.position(batch.limit()).slice();
                position += batchBytes;
            }
            return fileBytes;
        }
    }

    /** Returns {@code window}, which starts at {@code position}, or a new one if it has fewer than {@code minBytes}. */
    private static ByteBuffer fillWindow(DiskFile file, ByteBuffer window, long position, int minBytes, long fileBytes)
            throws IOException {
        if (window.remaining() >= minBytes) {
            return window;
        }
        ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(fileBytes - position, Math.max(minBytes, READ_BYTES)));
        file.readBytes(bytes, position);
        checkFormat(!bytes.hasRemaining(), "ends early", position);
        return bytes.flip();
    }

    private static int computeChecksum(ByteBuffer batch, long position) {
        return Crc32c.computeChecksum(
                ByteBuffer.allocate(Long.BYTES).putLong(0, position),
                batch.slice(Integer.BYTES, batch.limit() - Integer.BYTES));
    }

    private static void checkFormat(boolean isValid, String problem, long position) throws IOException {
        if (!isValid) {
            throw new IOException("the file %s %s at position %d".formatted(PATH, problem, position));
        }
    }
}
