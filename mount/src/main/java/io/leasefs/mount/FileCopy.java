package io.leasefs.mount;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.ByteStreams;
import io.leasefs.protocol.error.LeaseFsException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The content of a closed file in a temporary file without a name, so that even a killed process leaves nothing behind. */
final class FileCopy {
    private final FileChannel channel;

    private FileCopy(FileChannel channel) {
        this.channel = channel;
    }

    /** Copies {@code length} bytes. Returns null if {@code directory} is not writable, or they need over half of its free space. */
    static @Nullable FileCopy tryCreate(Path directory, InputStream input, long length) throws LeaseFsException {
        FileCopy copy = null;
        try {
            if (length > directory.toFile().getUsableSpace() / 2) {
                return null;
            }
            Path path = Files.createTempFile(directory, "leasefs-mount-", null);
            copy = new FileCopy(FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
            ByteStreams.limit(input, length).transferTo(Channels.newOutputStream(copy.channel));
            return copy;
        } catch (IOException error) {
            if (copy != null) {
                copy.deleteCopy();
            }
            if (error instanceof LeaseFsException clusterError) {
                throw clusterError;
            }
            return null;
        }
    }

    /** Fills {@code target} from {@code offset} on. */
    void readBytes(long offset, ByteBuffer target) throws IOException {
        channel.position(offset);
        while (target.hasRemaining()) {
            if (channel.read(target) < 0) {
                throw new EOFException("the temporary copy ends at offset " + channel.position());
            }
        }
    }

    void deleteCopy() {
        try {
            channel.close();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
