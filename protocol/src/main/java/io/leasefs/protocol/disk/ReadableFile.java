package io.leasefs.protocol.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Bytes that can be read at any position. Every method blocks. One thread at a time may use a handle. */
public interface ReadableFile extends Closeable {
    long getSize() throws IOException;

    /** Fills {@code target} from {@code position}. It has bytes remaining afterwards only if the file ended. */
    void readBytes(ByteBuffer target, long position) throws IOException;
}
