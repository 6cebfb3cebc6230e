package io.leasefs.recorder.spool;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;

/** The stream that a recorder stores. Only the recorder's loop calls it, and no method may wait for input. */
public interface InputSource {
    /** The result of {@link #peekBytes} between two streams, of which the second does not continue the first. */
    int GAP = -2;

    /**
     * Identifies an input that can outlive a recorder, such as a pipe. A later recorder with an equal identity receives the
     * first byte that the earlier one has not consumed.
     *
     * @param isNamedPipe decides whether the input continues a spool of version 1 or 3, which stores no identity
     */
    record Identity(String bootId, String inputId, boolean isNamedPipe) {}

    /** Returns nothing if no later recorder can continue this input. */
    default Optional<Identity> getIdentity() {
        return Optional.empty();
    }

    /** Returns whether the input is a stored file, whose end cannot result from a failure of its producer. */
    default boolean isRegularFile() {
        return false;
    }

    /**
     * Puts the next bytes into the direct buffer {@code target}, and returns their count: 0 if there are none yet, {@link #GAP}, or -1 at
     * the end. An input with an {@link Identity} keeps them until {@link #moveBytes} or {@link #consumeBytes}.
     */
    int peekBytes(ByteBuffer target) throws IOException;

    /**
     * Writes up to {@code byteCount} peeked bytes to a file and consumes them in one atomic step, and returns their count. A
     * result below 1 leaves the input as it was.
     */
    default int moveBytes(Path file, long position, int byteCount) {
        return 0;
    }

    /** Consumes {@code block}, a prefix of the peeked bytes. The call may overwrite it with the same content. */
    default void consumeBytes(ByteBuffer block) {}

    /** Runs {@code callback} once, on any thread, when {@link #peekBytes} would no longer return 0. */
    void notifyWhenReadable(Runnable callback);
}
