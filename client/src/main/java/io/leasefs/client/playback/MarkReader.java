package io.leasefs.client.playback;

import io.leasefs.client.FootageClient;
import io.leasefs.protocol.CaptureMark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads all marks of many ranges, with the indexes of their chunks in parallel. */
final class MarkReader {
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
        List<List<CaptureMark>> marks = Futures.mapInParallel(
                parts,
                part -> part.range
                        .file
                        .getReader()
                        .thenCompose(reader -> reader.readCaptureMarks(part.range.startOffset, part.range.endOffset)));
        for (int index = 0; index < parts.size(); index++) {
            results.get(parts.get(index).rangeIndex).addAll(marks.get(index));
        }
        return results;
    }
}
