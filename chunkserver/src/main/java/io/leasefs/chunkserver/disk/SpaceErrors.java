package io.leasefs.chunkserver.disk;

import io.leasefs.protocol.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Recognizes a lack of space. The JDK exposes an errno only as the text of strerror, which the locale translates, so
 * the text of ENOSPC is taken from a write to /dev/full.
 */
final class SpaceErrors {
    private static final String ENGLISH_NO_SPACE_TEXT = "No space left on device";
    private static final List<String> TEXTS = List.of(ENGLISH_NO_SPACE_TEXT, "Disk quota exceeded", readNoSpaceText());

    private SpaceErrors() {}

    /** Returns a {@link DiskFullException} for ENOSPC and EDQUOT, and otherwise {@code exception}. */
    static IOException translateException(IOException exception) {
        String message = String.valueOf(exception.getMessage());
        return TEXTS.stream().anyMatch(message::contains) ? new DiskFullException(message) : exception;
    }

    private static String readNoSpaceText() {
        try (FileChannel device = FileChannel.open(Path.of("/dev/full"), StandardOpenOption.WRITE)) {
            try {
                device.write(ByteBuffer.allocate(1));
            } catch (IOException error) {
                return error.getMessage() != null ? error.getMessage() : ENGLISH_NO_SPACE_TEXT;
            }
        } catch (IOException _) {
            // The system has no such device.
        }
        return ENGLISH_NO_SPACE_TEXT;
    }
}
