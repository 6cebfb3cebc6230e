package io.leasefs.client.recording;

import java.nio.ByteBuffer;

/** Finds the boundaries of one container format in a stream, in bounded memory. No input makes it throw. */
interface ContainerParser {
    /** Consumes the remaining bytes of {@code bytes}, which continue the stream. */
    void parseBytes(ByteBuffer bytes);

    /** Returns the last boundary. Where the stream does not have the format, that is the end of the parsed bytes. */
    long getBoundary();

    /** Returns whether the parsed bytes end inside a packet or fragment, where no complete stream can end. */
    boolean isTruncated();
}
