package io.leasefs.client.playback;

import static java.util.Objects.requireNonNull;

import io.leasefs.client.FootageClient;
import io.leasefs.media.Containers;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.protocol.CaptureMark;
import io.leasefs.protocol.wire.CaptureRun;
import io.leasefs.protocol.wire.FootageFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the header of each run of MP4 or Matroska. An encoder that restarts within a file writes another header, which starts a run. So the
 * header of a run is the last one at the start of that run or of an earlier one.
 */
final class StreamHeaders {
    private record RunStart(Recording file, long offset) {}

    private StreamHeaders() {}

    static List<Run> assignHeaders(List<Run> runs) throws IOException {
        var lastStartsByFile = new LinkedHashMap<Recording, Long>();
        runs.stream()
                .filter(run -> run.startOffset() > 0)
                .forEach(run -> lastStartsByFile.merge(run.file(), run.startOffset(), Math::max));
        Futures.mapInParallel(List.copyOf(lastStartsByFile.keySet()), file -> file.getContainer(0));
        for (Recording file : List.copyOf(lastStartsByFile.keySet())) {
            if (FootageClient.waitForResult(file.getContainer(0))
                    .filter(container -> container.getFormat() != ContainerFormat.MPEG_TS)
                    .isEmpty()) {
                lastStartsByFile.remove(file);
            }
        }
        List<RunStart> starts = listRunStarts(lastStartsByFile);
        List<Boolean> results = Futures.mapInParallel(
                starts,
                start -> start.file
                        .readBytes(start.offset, Containers.SIGNATURE_BYTES)
                        .thenApply(Containers::startsOtherStream));
        var offsetsByFile = new HashMap<Recording, NavigableSet<Long>>();
        for (int index = 0; index < starts.size(); index++) {
            if (results.get(index)) {
                offsetsByFile
                        .computeIfAbsent(starts.get(index).file, file -> new TreeSet<>(Set.of(0L)))
                        .add(starts.get(index).offset);
            }
        }
        return runs.stream()
                .map(run -> {
                    NavigableSet<Long> offsets = offsetsByFile.get(run.file());
                    return offsets == null
                            ? run
                            : run.withDecoderInput(requireNonNull(offsets.floor(run.startOffset())), null);
                })
                .toList();
    }

    /** Returns the starts of each file's runs up to the given one, except for offset 0. */
    private static List<RunStart> listRunStarts(Map<Recording, Long> lastStartsByFile) throws IOException {
        var starts = new LinkedHashSet<RunStart>();
        var unreadRanges = new ArrayList<MarkReader.FileRange>();
        lastStartsByFile.forEach((file, lastStart) -> {
            FootageFile entry = file.getEntry();
            starts.add(new RunStart(file, lastStart));
            for (CaptureRun run : entry.getRunsList()) {
                if (run.getStartOffset() < lastStart) {
                    starts.add(new RunStart(file, run.getStartOffset()));
                    if (run.getNeedsMarks()) {
                        unreadRanges.add(new MarkReader.FileRange(
                                file, run.getStartOffset(), Math.min(run.getEndOffset(), lastStart)));
                    }
                }
            }
            if (entry.getLength() < lastStart) {
                unreadRanges.add(new MarkReader.FileRange(file, entry.getLength(), lastStart));
            }
        });
        List<List<CaptureMark>> marks = MarkReader.readMarks(unreadRanges);
        for (int index = 0; index < marks.size(); index++) {
            for (CaptureMark mark : marks.get(index)) {
                if (mark.time().isDiscontinuity()) {
                    starts.add(new RunStart(unreadRanges.get(index).file(), mark.offset()));
                }
            }
        }
        return starts.stream().filter(start -> start.offset > 0).toList();
    }
}
