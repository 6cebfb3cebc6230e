package io.leasefs.client.playback;

import com.google.common.collect.Lists;
import io.leasefs.client.FootageClient;
import io.leasefs.client.LeaseFsInputStream;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.read.Extent;
import io.leasefs.media.Containers;
import io.leasefs.media.splice.Container;
import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FootageFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One file during one request. It opens its reader at the first use, and reads each index and header once. Thread-safe. */
final class Recording {
    private static final int FIRST_HEAD_BYTES = 32 << 10;
    private static final int MAX_HEAD_BYTES = 512 << 10;

    /** The marks in {@code [startOffset, endOffset)}, which is in one chunk. */
    record ChunkMarks(long startOffset, long endOffset, List<CaptureMark> marks) {}

    private final FootageClient client;
    private final String path;
    private final FootageFile entry;
    private final Map<List<Long>, CompletableFuture<ChunkMarks>> marksByExtent = new ConcurrentHashMap<>();
    private final Map<Long, CompletableFuture<Optional<Container>>> containersByOffset = new HashMap<>();
    private @Nullable CompletableFuture<AsyncReader> reader;

    Recording(FootageClient client, FilePath directory, FootageFile entry) {
        this.client = client;
        this.entry = entry;
        this.path = entry.getRelativePath().isEmpty()
                ? directory.toString()
                : (directory.isRoot() ? "" : directory) + "/" + entry.getRelativePath();
    }

    String getPath() {
        return path;
    }

    String getDirectory() {
        return path.substring(0, path.lastIndexOf('/'));
    }

    long getFileId() {
        return entry.getFileId();
    }

    void reserveMemory(long byteCount) throws IOException {
        client.getMemoryBudget().reserveBytes(byteCount);
    }

    FootageFile getEntry() {
        return entry;
    }

    synchronized CompletableFuture<AsyncReader> getReader() {
        if (reader == null) {
            reader = client.openReader(entry.getFileId());
        }
        // An interrupted wait cancels its future.
        return reader.copy();
    }

    /** Returns a stream with a reader of its own. */
    LeaseFsInputStream openStream(long provenLength) throws IOException {
        return client.openStream(entry.getFileId(), provenLength);
    }

    /** Is empty unless the header of a supported container starts at {@code headerOffset}. */
    synchronized CompletableFuture<Optional<Container>> getContainer(long headerOffset) {
        return containersByOffset
                .computeIfAbsent(headerOffset, offset -> readContainer(offset, FIRST_HEAD_BYTES))
                .copy();
    }

    /** Returns fewer bytes at the end of the file. */
    CompletableFuture<ByteBuffer> readBytes(long offset, int byteCount) {
        ByteBuffer bytes = ByteBuffer.allocate(byteCount);
        return getReader().thenCompose(opened -> opened.read(offset, bytes)).thenApply(count -> bytes.flip());
    }

    CompletableFuture<Extent> locateOffset(long offset) {
        return getReader()
                .thenCompose(opened -> offset < opened.getLength()
                        ? opened.locateOffset(offset)
                        : CompletableFuture.failedFuture(
                                LeaseFsException.create(ErrorCode.UNAVAILABLE, "%s was cut during the request", path)));
    }

    /** Returns the marks of the chunk with {@code offset}, as far as they lie in {@code [minOffset, maxOffset)}. */
    CompletableFuture<ChunkMarks> readChunkMarks(long offset, long minOffset, long maxOffset) {
        return locateOffset(offset)
                .thenCombine(getReader(), (extent, opened) -> {
                    long endOffset = Math.min(extent.endOffset(), opened.getLength());
                    return marksByExtent.computeIfAbsent(
                            List.of(extent.startOffset(), endOffset),
                            key -> opened.readCaptureMarks(extent.startOffset(), endOffset)
                                    .thenApply(marks -> new ChunkMarks(extent.startOffset(), endOffset, marks)));
                })
                .thenCompose(future -> future)
                .thenApply(chunk -> new ChunkMarks(
                        Math.max(minOffset, chunk.startOffset),
                        Math.min(maxOffset, chunk.endOffset),
                        chunk.marks.subList(
                                countMarksBelow(chunk.marks, minOffset), countMarksBelow(chunk.marks, maxOffset))));
    }

    private static int countMarksBelow(List<CaptureMark> marks, long offset) {
        int index = Collections.binarySearch(Lists.transform(marks, CaptureMark::offset), offset);
        return index < 0 ? -index - 1 : index;
    }

    /** A later use opens another reader. */
    synchronized void closeReader() {
        if (reader != null) {
            reader.thenAccept(AsyncReader::close);
            reader = null;
        }
    }

    private CompletableFuture<Optional<Container>> readContainer(long offset, int headBytes) {
        return readBytes(offset, headBytes).thenCompose(head -> {
            Container parsed = Containers.parseHeader(head);
            return parsed != null || head.limit() < headBytes || headBytes >= MAX_HEAD_BYTES
                    ? CompletableFuture.completedFuture(Optional.ofNullable(parsed))
                    : readContainer(offset, 16 * headBytes);
        });
    }
}
