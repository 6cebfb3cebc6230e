package io.leasefs.chunkserver.store.migration;

import com.google.common.primitives.Ints;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.leasefs.chunkserver.wire.SealRecord;
import java.io.IOException;
import java.util.Arrays;

/**
 * The fields of a seal record that a move changes, in about 30 bytes of memory. The message takes about 200. A checkpoint
 * stores this form too.
 */
final class PackedLocation {
    private static final int MAX_FIXED_BYTES = 24;
    private static final int MAX_BYTES_PER_SEGMENT = 10;

    private PackedLocation() {}

    static byte[] packLocation(SealRecord seal) {
        var bytes = new byte[MAX_FIXED_BYTES + MAX_BYTES_PER_SEGMENT * seal.getFootprintCount()];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            output.writeUInt64NoTag(seal.getIndexAddress());
            output.writeUInt32NoTag(seal.getIndexLength());
            output.writeFixed32NoTag(seal.getIndexChecksum());
            output.writeUInt32NoTag(seal.getFragmentCount());
            int segment = Addresses.getSegment(seal.getIndexAddress());
            for (int index = 0; index < seal.getFootprintCount(); index++) {
                long usage = seal.getFootprint(index);
                output.writeSInt32NoTag(Addresses.getSegment(usage) - segment);
                output.writeUInt32NoTag((int) usage);
                segment = Addresses.getSegment(usage);
            }
        } catch (IOException error) {
            throw new IllegalStateException("a packed location exceeds " + bytes.length + " bytes", error);
        }
        return Arrays.copyOf(bytes, output.getTotalBytesWritten());
    }

    static SealRecord.Builder unpackLocation(byte[] bytes) {
        var cursor = new Cursor().moveTo(bytes);
        SealRecord.Builder seal = SealRecord.newBuilder()
                .setIndexAddress(cursor.indexAddress)
                .setIndexLength(cursor.indexLength)
                .setIndexChecksum(cursor.indexChecksum);
        while (cursor.hasNextUsage()) {
            seal.addFootprint(cursor.readUsage());
        }
        return seal;
    }

    /** Reads one location after another without an allocation. A truncated one causes a runtime exception. */
    static final class Cursor {
        private byte[] bytes = {};
        private int position;
        private int segment;
        private long indexAddress;
        private int indexLength;
        private int indexChecksum;

        Cursor moveTo(byte[] location) {
            bytes = location;
            position = 0;
            indexAddress = readVarint();
            indexLength = (int) readVarint();
            indexChecksum =
                    Ints.fromBytes(bytes[position + 3], bytes[position + 2], bytes[position + 1], bytes[position]);
            position += Integer.BYTES;
            readVarint(); // The fragment count is unused.
            segment = Addresses.getSegment(indexAddress);
            return this;
        }

        boolean hasNextUsage() {
            return position < bytes.length;
        }

        /** Returns the next element of the footprint. */
        long readUsage() {
            segment += CodedInputStream.decodeZigZag32((int) readVarint());
            return Addresses.createAddress(segment, Integer.toUnsignedLong((int) readVarint()));
        }

        private long readVarint() {
            long value = 0;
            for (int shift = 0; ; shift += 7) {
                byte next = bytes[position++];
                value |= (next & 0x7FL) << shift;
                if (next >= 0) {
                    return value;
                }
            }
        }
    }
}
