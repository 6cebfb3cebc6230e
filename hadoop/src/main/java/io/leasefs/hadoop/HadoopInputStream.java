package io.leasefs.hadoop;

import static io.leasefs.hadoop.HadoopExceptions.translateRefusal;

import io.leasefs.client.LeaseFsInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Locale;
import org.apache.hadoop.fs.ByteBufferPositionedReadable;
import org.apache.hadoop.fs.ByteBufferReadable;
import org.apache.hadoop.fs.CanUnbuffer;
import org.apache.hadoop.fs.FSExceptionMessages;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.FileSystem.Statistics;
import org.apache.hadoop.fs.StreamCapabilities;
import org.apache.hadoop.util.functional.CallableRaisingIOE;

/** Hadoop's view of a {@link LeaseFsInputStream}. Like HDFS's stream, it ends at the length visible at open. */
final class HadoopInputStream extends FSInputStream
        implements ByteBufferReadable, ByteBufferPositionedReadable, CanUnbuffer, StreamCapabilities {
    private final LeaseFsInputStream input;
    private final Statistics statistics;

    HadoopInputStream(LeaseFsInputStream input, Statistics statistics) {
        this.input = input;
        this.statistics = statistics;
    }

    @Override
    public int read() throws IOException {
        int value = translateRefusal(() -> input.read());
        recordBytesRead(value < 0 ? 0 : 1);
        return value;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        validatePositionedReadArgs(getPos(), bytes, offset, length);
        return readBytes(() -> input.read(bytes, offset, length));
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        return readBytes(() -> input.read(target));
    }

    @Override
    public int read(long position, byte[] bytes, int offset, int length) throws IOException {
        validatePositionedReadArgs(position, bytes, offset, length);
        return readBytes(() -> input.read(position, bytes, offset, length));
    }

    @Override
    public int read(long position, ByteBuffer target) throws IOException {
        return readBytes(() -> input.read(position, target));
    }

    @Override
    public void readFully(long position, ByteBuffer target) throws IOException {
        // The client fills the buffer unless the file ends.
        int length = target.remaining();
        if (read(position, target) < length) {
            throw new EOFException("%s length %d at position %d exceeds the file length %d"
                    .formatted(FSExceptionMessages.EOF_IN_READ_FULLY, length, position, input.getLength()));
        }
    }

    @Override
    public void seek(long position) throws IOException {
        input.seek(position);
    }

    @Override
    public long skip(long byteCount) throws IOException {
        return input.skip(byteCount);
    }

    @Override
    public long getPos() {
        return input.getPosition();
    }

    /** Returns false: the client verifies checksums and changes replicas by itself. */
    @Override
    public boolean seekToNewSource(long position) {
        return false;
    }

    @Override
    public int available() throws IOException {
        return input.available();
    }

    @Override
    public void unbuffer() {
        input.releaseBuffers();
    }

    @Override
    public boolean hasCapability(String capability) {
        return switch (capability.toLowerCase(Locale.ROOT)) {
            case READBYTEBUFFER, PREADBYTEBUFFER, UNBUFFER -> true;
            default -> false;
        };
    }

    @Override
    public void close() {
        input.close();
    }

    private int readBytes(CallableRaisingIOE<Integer> read) throws IOException {
        return recordBytesRead(translateRefusal(read));
    }

    private int recordBytesRead(int byteCount) {
        if (byteCount > 0) {
            statistics.incrementBytesRead(byteCount);
        }
        return byteCount;
    }
}
