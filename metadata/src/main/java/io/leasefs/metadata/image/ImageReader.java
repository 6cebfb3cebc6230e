package io.leasefs.metadata.image;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Futures;
import io.leasefs.metadata.log.UnsupportedFormatException;
import io.leasefs.metadata.namespace.DecodedBlock;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.wire.ImageBlock;
import io.leasefs.metadata.wire.ImageHeader;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/** Reads the {@link ImageFormat}. Damage of any kind is an {@link IOException}, never a partial state. */
public final class ImageReader {
    private static final int MAX_PENDING_BLOCK_COUNT = 32;
    private static final int MAX_PREALLOCATED_BYTES = 1 << 20;

    private final DataInputStream input;
    private final boolean acceptsAnyVersion;
    private byte[] buffer = ByteArrays.EMPTY_ARRAY;
    private long blockCount;
    private int version;

    private ImageReader(InputStream input, boolean acceptsAnyVersion) {
        this.acceptsAnyVersion = acceptsAnyVersion;
        this.input = new DataInputStream(input);
    }

    /** Checks the version, the framing and every checksum, without building the state. */
    public static void verifyImage(InputStream input) throws IOException {
        new ImageReader(input, false).verifyBlocks();
    }

    /** Like {@link #verifyImage}, but accepts the versions of later releases, which have the same framing. */
    public static void verifyChecksums(InputStream input) throws IOException {
        new ImageReader(input, true).verifyBlocks();
    }

    private void verifyBlocks() throws IOException {
        int length;
        do {
            length = readIntoBuffer();
        } while (length > 0);
    }

    public static MetadataState readImage(InputStream input) throws IOException {
        return readImage(input, Runnable::run, _ -> {});
    }

    /**
     * Builds the state, and decodes blocks on {@code workerPool} meanwhile.
     *
     * @param fileVisitor gets every file, on any thread
     */
    public static MetadataState readImage(InputStream input, Executor workerPool, Consumer<FileInode> fileVisitor)
            throws IOException {
        var reader = new ImageReader(input, false);
        try {
            var state =
                    new MetadataState(ImageBlock.parseFrom(reader.readBlock()).getHeader());
            Queue<FutureTask<DecodedBlock>> pendingBlocks = new ArrayDeque<>();
            for (byte[] block = reader.readBlock(); block.length > 0; block = reader.readBlock()) {
                pendingBlocks.add(startDecoding(state, block, workerPool, fileVisitor));
                if (pendingBlocks.size() == MAX_PENDING_BLOCK_COUNT) {
                    state.loadBlock(finishDecoding(pendingBlocks.remove()));
                }
            }
            pendingBlocks.forEach(task -> state.loadBlock(finishDecoding(task)));
            state.finishLoading();
            return state;
        } catch (RuntimeException error) {
            throw new IOException("image has valid checksums but inconsistent records: " + error, error);
        }
    }

    private static FutureTask<DecodedBlock> startDecoding(
            MetadataState state, byte[] block, Executor workerPool, Consumer<FileInode> fileVisitor) {
        var task = new FutureTask<>(() -> {
            DecodedBlock decodedBlock = DecodedBlock.decodeBlock(ImageBlock.parseFrom(block));
            Iterables.filter(decodedBlock.inodes(), FileInode.class).forEach(fileVisitor);
            state.linkBlock(decodedBlock);
            return decodedBlock;
        });
        workerPool.execute(task);
        return task;
    }

    /** Runs the task unless a worker has started it, so that loading does not depend on a free worker. */
    private static DecodedBlock finishDecoding(FutureTask<DecodedBlock> task) {
        task.run();
        return requireNonNull(Futures.getUnchecked(task));
    }

    /** Returns the next verified block, which is empty at the end of the image. */
    private byte[] readBlock() throws IOException {
        buffer = ByteArrays.EMPTY_ARRAY;
        readIntoBuffer();
        return buffer;
    }

    /** Reads and verifies the next block, and returns its length. A buffer that is too short is replaced by one that fits exactly. */
    private int readIntoBuffer() throws IOException {
        try {
            if (blockCount == 0) {
                readPreamble();
            }
            int length = input.readInt();
            int checksum = input.readInt();
            if (length < 0 || length > ImageFormat.MAX_BLOCK_BYTES) {
                throw new IOException("image block %d has the invalid length %d".formatted(blockCount, length));
            }
            readBytes(length);
            if (buffer.length < length || checksum != ImageFormat.computeChecksum(blockCount, buffer, length)) {
                throw new IOException("image block " + blockCount + " is truncated or fails its CRC32C");
            }
            if (length == 0 && input.read() != -1) {
                throw new IOException("image has bytes after its last block");
            }
            if (blockCount == 0) {
                checkVersion(ImageBlock.parser().parseFrom(buffer, 0, length).getHeader());
            }
            blockCount++;
            return length;
        } catch (EOFException error) {
            throw new IOException("image is truncated in block " + blockCount, error);
        }
    }

    /** No checksum covers the version field, so it is damaged unless the header confirms it. */
    private void checkVersion(ImageHeader header) throws IOException {
        int headerVersion = ImageFormat.getVersion(header);
        // A header does not distinguish OLDEST_VERSION from the versions before it.
        if (version <= 0 || Math.max(version, ImageFormat.OLDEST_VERSION) != headerVersion) {
            throw new IOException(
                    "image has format version %d, but the header of version %d".formatted(version, headerVersion));
        }
        if (!acceptsAnyVersion && !ImageFormat.READABLE_VERSIONS.contains(version)) {
            throw new UnsupportedFormatException("image has format version %d, expected one of %s"
                    .formatted(version, ImageFormat.READABLE_VERSIONS));
        }
    }

    private void readBytes(int length) throws IOException {
        if (length > MAX_PREALLOCATED_BYTES) {
            // It allocates as it reads, so a damaged length costs no more memory than the image's size.
            buffer = input.readNBytes(length);
        } else {
            buffer = ByteArrays.ensureCapacity(buffer, length, 0);
            input.readFully(buffer, 0, length);
        }
    }

    private void readPreamble() throws IOException {
        if (input.readLong() != ImageFormat.MAGIC) {
            throw new IOException("image does not start with LFSIMAGE");
        }
        version = input.readInt();
    }
}
