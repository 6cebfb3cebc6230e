package io.leasefs.benchmarks.namespace;

import io.leasefs.benchmarks.measurement.Report;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;

/**
 * The result of {@code bench edits}.
 *
 * @param editsDuringImages the edits that were answered while any metadata server wrote an image
 * @param electionCount by how much the term rose
 */
public record EditReport(
        boolean passed,
        EditRecorder.Summary edits,
        EditRecorder.Summary editsDuringImages,
        long electionCount,
        List<LogObserver.ServerSummary> metadataServers,
        int verifiedFileCount,
        List<String> errors)
        implements Report {
    @Override
    public String formatText() {
        Formatter output = new Formatter(Locale.ROOT);
        output.format("All: %s%nDuring images: %s%n", edits.formatText(), editsDuringImages.formatText());
        for (LogObserver.ServerSummary server : metadataServers) {
            output.format(
                    "%s: %d images, the last of %.1f MB; log at most %.1f MB; longest catch-up %.1f s%s%n",
                    server.address(),
                    server.imageCount(),
                    server.imageBytes() / 1e6,
                    server.peakLogBytes() / 1e6,
                    server.longestCatchUpSeconds(),
                    server.isCaughtUp() ? "" : "; behind at the end");
        }
        return output.format("%d elections; %d files verified", electionCount, verifiedFileCount)
                .toString();
    }
}
