package io.leasefs.hadoop;

import io.leasefs.client.LeaseFsOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.fs.Syncable;
import org.apache.hadoop.fs.impl.StoreImplementationUtils;

/**
 * Hadoop's view of a {@link LeaseFsOutputStream}. {@code hflush} and {@code hsync} are durable flush points. The
 * inherited {@code flush} does nothing, because wrapping streams call it in the middle of a record.
 */
final class HadoopOutputStream extends OutputStream implements Syncable, StreamCapabilities {
    private final LeaseFsOutputStream output;
    private final Consumer<HadoopOutputStream> closeListener;

    HadoopOutputStream(LeaseFsOutputStream output, Consumer<HadoopOutputStream> closeListener) {
        this.output = output;
        this.closeListener = closeListener;
    }

    @Override
    public void write(int value) throws IOException {
        output.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        output.write(bytes, offset, length);
    }

    @Override
    public void hflush() throws IOException {
        output.flush();
    }

    @Override
    public void hsync() throws IOException {
        output.flush();
    }

    @Override
    public boolean hasCapability(String capability) {
        return StoreImplementationUtils.isProbeForSyncable(capability);
    }

    @Override
    public void close() throws IOException {
        try {
            output.close();
        } finally {
            closeListener.accept(this);
        }
    }
}
