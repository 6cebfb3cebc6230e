package io.leasefs.chunkserver.store.log;

import io.leasefs.chunkserver.store.log.BatchFormat.Batch;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes and syncs batches. Methods block, and only one task at a time calls them. */
final class SegmentAppender {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentAppender.class);
    private static final ByteBuffer ZEROS =
            ByteBuffer.allocate(Disk.BLOCK_BYTES).asReadOnlyBuffer();

    private final Disk disk;
    private final BatchFormat format;
    private final SpareSegment spare;
    private final SegmentMarker writtenMarker;
    private @Nullable DiskFile file;

    SegmentAppender(Disk disk, BatchFormat format, SpareSegment spare, SegmentMarker writtenMarker) {
        this.writtenMarker = writtenMarker;
        this.disk = disk;
        this.spare = spare;
        this.format = format;
    }

    /** Makes a batch durable. Position 0 starts a segment. After a failure the next batch must start one. */
    void writeBatch(long address, Batch batch, List<ByteBuffer> payloads, boolean isDiskFull) throws IOException {
        var sources = new ByteBuffer[payloads.size() + 2];
        sources[0] = format.encodeHeader(address, batch);
        for (int index = 0; index < payloads.size(); index++) {
            sources[index + 1] = payloads.get(index);
        }
        sources[sources.length - 1] =
                ZEROS.slice(0, (int) (batch.getEndAddress() - batch.payloadAddress() - batch.payloadBytes()));
        long position = Addresses.getPosition(address);
        String path = position == 0 ? Addresses.getSegmentPath(Addresses.getSegment(address)) : null;
        try {
            if (path != null) {
                closeSegment();
                file = isDiskFull ? spare.takeSpare(path) : null;
                if (file == null) {
                    file = disk.createUncachedFile(path);
                }
                disk.syncDirectory(Addresses.DIRECTORY);
            }
            if (file == null) {
                // This process continues the spare segment of an earlier one.
                file = disk.openFile(Addresses.getSegmentPath(Addresses.getSegment(address)));
            }
            file.appendDurably(position, sources);
        } catch (IOException error) {
            try {
                closeSegment();
                if (path != null) {
                    disk.deleteFile(path);
                }
            } catch (IOException cleanupError) {
                error.addSuppressed(cleanupError);
            }
            throw error;
        }
        if (path != null) {
            markSegment(Addresses.getSegment(address));
        }
    }

    /** The batch is durable, so a failure must not fail it. */
    private void markSegment(int segment) {
        try {
            writtenMarker.advanceTo(segment);
        } catch (IOException error) {
            LOG.warn("Cannot mark segment {} on disk {} as written: {}", segment, disk.getName(), error.toString());
        }
    }

    /** Releases the open segment, whose space a deletion could otherwise not free. */
    void closeSegment() throws IOException {
        DiskFile openFile = file;
        file = null;
        if (openFile != null) {
            openFile.close();
        }
    }
}
