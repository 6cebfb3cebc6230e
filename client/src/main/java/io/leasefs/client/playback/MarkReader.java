package io.leasefs.client.playback;

import com.google.common.collect.Lists;
import io.leasefs.client.FootageClient;
import io.leasefs.protocol.CaptureMark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Reads all marks of many ranges, with the indexes of their chunks in parallel. */
final class MarkReader {
    static final int MARK_HEAP_BYTES = 64;

    record FileRange(Recording file, long startOffset, long endOffset) {}

    private record Part(int rangeIndex, FileRange range) {}

    private MarkReader() {}

    static List<List<CaptureMark>> readMarks(List<FileRange> ranges) throws IOException {
        Futures.mapInParallel(ranges, range -> range.file.getReader());
        var parts = new ArrayList<Part>();
        var results = new ArrayList<List<CaptureMark>>();
        for (FileRange range : ranges) {
            for (long offset = range.startOffset; offset < range.endOffset; ) {
                long endOffset = Math.min(
                        range.endOffset,
                        FootageClient.waitForResult(range.file.locateOffset(offset))
                                .endOffset());
                parts.add(new Part(results.size(), new FileRange(range.file, offset, endOffset)));
                offset = endOffset;
            }
            results.add(new ArrayList<>());
        }
        // The count of marks is unknown until they are read, so their memory is reserved after each batch.
        for (List<Part> batch : Lists.partition(parts, Futures.MAX_PENDING_COUNT)) {
            Iterator<List<CaptureMark>> batchMarks = Futures.mapInParallel(
                            batch,
                            part -> part.range
                                    .file
                                    .getReader()
                                    .thenCompose(reader ->
                                            reader.readCaptureMarks(part.range.startOffset, part.range.endOffset)))
                    .iterator();
            for (Part part : batch) {
                List<CaptureMark> marks = batchMarks.next();
                part.range.file.reserveMemory((long) MARK_HEAP_BYTES * marks.size());
                results.get(part.rangeIndex).addAll(marks);
            }
        }
        return results;
    }
}
