package io.leasefs.metadata.image;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.leasefs.metadata.namespace.StateSnapshot;
import io.leasefs.metadata.wire.ImageBlock;
import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.metadata.wire.InodeRecord;
import io.leasefs.metadata.wire.SessionRecord;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.function.BiConsumer;

/** Serializes a snapshot in the {@link ImageFormat}, holding one block in memory at a time. */
public final class ImageWriter {
    private static final int TARGET_BLOCK_BYTES = 256 << 10;

    private final DataOutputStream output;
    private byte[] buffer = ByteArrays.EMPTY_ARRAY;
    private long blockCount;

    private ImageWriter(OutputStream output) {
        this.output = new DataOutputStream(output);
    }

    public static void writeImage(StateSnapshot snapshot, OutputStream output) throws IOException {
        writeImage(
                snapshot.header(),
                snapshot.sessions().iterator(),
                snapshot.encodeInodes().iterator(),
                output);
    }

    /** Writes an image of these records. {@code inodes} must be in ascending id order. */
    public static void writeImage(
            ImageHeader header, Iterator<SessionRecord> sessions, Iterator<InodeRecord> inodes, OutputStream output)
            throws IOException {
        var writer = new ImageWriter(output);
        writer.output.writeLong(ImageFormat.MAGIC);
        writer.output.writeInt(ImageFormat.getVersion(header));
        writer.writeBlock(ImageBlock.newBuilder().setHeader(header));
        writer.writeRecords(sessions, ImageBlock.Builder::addSessions);
        writer.writeRecords(inodes, ImageBlock.Builder::addInodes);
        writer.writeBlock(ImageBlock.newBuilder());
        writer.output.flush();
    }

    private <R extends Message> void writeRecords(Iterator<R> records, BiConsumer<ImageBlock.Builder, R> adder)
            throws IOException {
        while (records.hasNext()) {
            ImageBlock.Builder block = ImageBlock.newBuilder();
            int blockBytes = 0;
            while (blockBytes < TARGET_BLOCK_BYTES && records.hasNext()) {
                R record = records.next();
                adder.accept(block, record);
                blockBytes += record.getSerializedSize();
            }
            writeBlock(block);
        }
    }

    private void writeBlock(ImageBlock.Builder block) throws IOException {
        ImageBlock message = block.build();
        int length = message.getSerializedSize();
        buffer = ByteArrays.grow(buffer, length, 0);
        message.writeTo(CodedOutputStream.newInstance(buffer, 0, length));
        output.writeInt(length);
        output.writeInt(ImageFormat.computeChecksum(blockCount++, buffer, length));
        output.write(buffer, 0, length);
    }
}
