package io.leasefs.metadata.image;

import com.google.protobuf.Message;
import io.leasefs.metadata.namespace.StateSnapshot;
import io.leasefs.metadata.wire.ImageBlock;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.function.BiConsumer;

/** Serializes a snapshot in the {@link ImageFormat}, holding one block in memory at a time. */
public final class ImageWriter {
    private static final int TARGET_BLOCK_BYTES = 256 << 10;

    private final DataOutputStream output;
    private long blockCount;

    private ImageWriter(OutputStream output) {
        this.output = new DataOutputStream(output);
    }

    public static void writeImage(StateSnapshot snapshot, OutputStream output) throws IOException {
        var writer = new ImageWriter(output);
        writer.output.writeLong(ImageFormat.MAGIC);
        writer.output.writeInt(ImageFormat.VERSION);
        writer.writeBlock(ImageBlock.newBuilder().setHeader(snapshot.header()));
        writer.writeRecords(snapshot.sessions().iterator(), ImageBlock.Builder::addSessions);
        writer.writeRecords(snapshot.encodeInodes().iterator(), ImageBlock.Builder::addInodes);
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
        byte[] bytes = block.build().toByteArray();
        output.writeInt(bytes.length);
        output.writeInt(ImageFormat.computeChecksum(blockCount++, bytes));
        output.write(bytes);
    }
}
