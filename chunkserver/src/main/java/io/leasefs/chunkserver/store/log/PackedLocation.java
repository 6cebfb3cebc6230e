package io.leasefs.chunkserver.store.log;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.leasefs.chunkserver.wire.SealRecord;
import java.io.IOException;
import java.util.Arrays;

/**
 * The fields of a seal record that a move changes, in about 30 bytes of memory. The message takes about 200. The format
 * is not stored.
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
        CodedInputStream input = CodedInputStream.newInstance(bytes);
        try {
            SealRecord.Builder seal = SealRecord.newBuilder()
                    .setIndexAddress(input.readUInt64())
                    .setIndexLength(input.readUInt32())
                    .setIndexChecksum(input.readFixed32())
                    .setFragmentCount(input.readUInt32());
            int segment = Addresses.getSegment(seal.getIndexAddress());
            while (!input.isAtEnd()) {
                segment += input.readSInt32();
                seal.addFootprint(Addresses.createAddress(segment, Integer.toUnsignedLong(input.readUInt32())));
            }
            return seal;
        } catch (IOException error) {
            throw new IllegalStateException("a packed location of " + bytes.length + " bytes is truncated", error);
        }
    }
}
