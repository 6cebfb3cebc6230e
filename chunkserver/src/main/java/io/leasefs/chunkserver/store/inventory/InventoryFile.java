package io.leasefs.chunkserver.store.inventory;

import io.leasefs.chunkserver.wire.InventoryBatch;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Set;

/** The content of the file {@code inventory}: batches that each follow their CRC32C and their length. */
final class InventoryFile {
    static final String PATH = "inventory";
    static final String TEMPORARY_PATH = "inventory.temporary";

    private static final int PREFIX_BYTES = 2 * Integer.BYTES;

    final Set<String> presentNames = new LinkedHashSet<>();
    final Set<String> uncertainNames = new LinkedHashSet<>();
    long sizeBytes;

    /** The names in all batches, with repetitions. */
    long recordCount;

    private InventoryFile() {}

    /** Throws unless every byte is valid, because a damaged last batch looks like an interrupted one. Blocks. */
    static InventoryFile readFile(Disk disk) throws IOException {
        ByteBuffer bytes;
        try (DiskFile file = disk.openFile(PATH)) {
            long sizeBytes = file.getSize();
            checkFormat(sizeBytes < 1 << 30, "is too long", 0);
            bytes = ByteBuffer.allocate((int) sizeBytes);
            // The JDK copies through a native buffer of the same size, and keeps that.
            while (bytes.position() < sizeBytes) {
                int position = bytes.position();
                file.readBytes(bytes.limit((int) Math.min(sizeBytes, position + (4L << 20))), position);
                checkFormat(!bytes.hasRemaining(), "ends early", position);
            }
        }
        var content = new InventoryFile();
        boolean isComplete = false;
        for (bytes.flip(); bytes.hasRemaining(); ) {
            InventoryBatch batch = decodeBatch(bytes);
            content.applyBatch(batch);
            isComplete |= batch.getEndsListing();
        }
        checkFormat(isComplete, "ends early", bytes.limit());
        content.sizeBytes = bytes.limit();
        return content;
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

    private void applyBatch(InventoryBatch batch) {
        recordCount += countNames(batch);
        for (String name : batch.getPresentNamesList()) {
            uncertainNames.remove(name);
            presentNames.add(name);
        }
        for (String name : batch.getAbsentNamesList()) {
            uncertainNames.remove(name);
            presentNames.remove(name);
        }
        for (String name : batch.getUncertainNamesList()) {
            uncertainNames.add(name);
            presentNames.remove(name);
        }
    }

    private static InventoryBatch decodeBatch(ByteBuffer bytes) throws IOException {
        int position = bytes.position();
        int lengthBytes = bytes.remaining() < PREFIX_BYTES ? -1 : bytes.getInt(position + Integer.BYTES);
        checkFormat(lengthBytes >= 0 && lengthBytes <= bytes.remaining() - PREFIX_BYTES, "has a cut batch", position);
        ByteBuffer batch = bytes.slice(position, PREFIX_BYTES + lengthBytes);
        checkFormat(batch.getInt(0) == computeChecksum(batch, position), "fails its CRC32C", position);
        bytes.position(position + batch.limit());
        return InventoryBatch.parseFrom(batch.position(PREFIX_BYTES));
    }

    private static int computeChecksum(ByteBuffer batch, long position) {
        return Crc32c.computeChecksum(
                ByteBuffer.allocate(Long.BYTES).putLong(0, position),
                batch.slice(Integer.BYTES, batch.limit() - Integer.BYTES));
    }

    private static void checkFormat(boolean isValid, String problem, int position) throws IOException {
        if (!isValid) {
            throw new IOException("the file %s %s at position %d".formatted(PATH, problem, position));
        }
    }
}
