package io.leasefs.cli.file;

import static java.util.Objects.requireNonNull;

import io.leasefs.cli.common.ClientCommand;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.playback.Clip;
import io.leasefs.client.playback.Footage;
import io.leasefs.client.playback.TimeRange;
import io.leasefs.gateway.playback.TimelineJson;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.MediaNames;
import io.leasefs.protocol.wire.RetentionStatus;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "clip",
        description =
                "Copy a feed's footage between two times to one playable file, from the last key frame at or before --from. Without --to it ends now.")
public final class ClipCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "DIRECTORY", description = "The feed's directory, or one file.")
    FilePath path;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "LOCAL",
            description = "The local file, or - for stdout. It has the container of the recordings.")
    @Nullable
    String localName;

    @Option(
            names = "--save",
            paramLabel = "PATH",
            description =
                    "In place of LOCAL: a new file in the cluster, outside DIRECTORY and so outside its retention.")
    @Nullable
    FilePath savePath;

    @Mixin
    TimeRangeOptions rangeOptions;

    @Option(names = "--json", description = "Print the clip's start, end and gaps as one JSON object.")
    boolean isJson;

    @Override
    protected void validateOptions() {
        rangeOptions.parseRange();
        if (rangeOptions.from == null) {
            throw createUsageError("Missing required option: --from");
        }
        if ((localName == null) == (savePath == null) || "".equals(localName)) {
            throw createUsageError("name either LOCAL or --save PATH");
        }
        if (isJson && "-".equals(localName)) {
            throw createUsageError("--json cannot share stdout with the clip");
        }
        if (savePath != null && savePath.startsWith(path)) {
            throw createUsageError(
                    "--save must name a path outside " + path + ", where the clip would expire and count as footage");
        }
    }

    @Override
    protected void runWithClient(LeaseFsClient client) throws IOException {
        try (Clip clip = new Footage(client, path.toString()).openClip(rangeOptions.parseRange())) {
            if (savePath != null) {
                saveClip(client, clip, savePath.toString());
            } else if ("-".equals(localName)) {
                clip.writeTo(stdout);
            } else {
                LocalFiles.writeFile(Path.of(requireNonNull(localName)), stdout, clip::writeTo);
            }
            reportClip(clip, savePath == null ? requireNonNull(localName) : savePath.toString());
        }
    }

    private static void saveClip(LeaseFsClient client, Clip clip, String targetPath) throws IOException {
        LeaseFsOutputStream output = client.createFile(
                targetPath, CreateOptions.DEFAULT.withCreateParents(true).withPublishOnClose(true));
        try {
            clip.saveTo(output);
            output.close();
        } finally {
            output.abort();
        }
        RetentionStatus retention = client.getRetention(targetPath);
        if (retention.getPolicy().hasPeriodMillis()) {
            System.err.println("leasefs: the retention of %s applies to the clip; see 'leasefs retention'"
                    .formatted(retention.getDirectoryPath()));
        }
    }

    private void reportClip(Clip clip, String targetName) throws IOException {
        if (isJson) {
            stdout.printJson(json -> {
                TimelineJson.writeTimes(json, clip.getStart(), clip.getEnd());
                json.writeBooleanField("estimated", clip.isEstimated());
                json.writeStringField("format", clip.getExtension());
                TimelineJson.writeGaps(json, clip.getGaps());
            });
            return;
        }
        System.err.println("Clip from %s to %s%s"
                .formatted(
                        TimeRange.formatTime(clip.getStart()),
                        TimeRange.formatTime(clip.getEnd()),
                        clip.isEstimated() ? " (estimated)" : ""));
        for (TimeRange gap : clip.getGaps()) {
            System.err.println("Gap from %s to %s (%s)"
                    .formatted(
                            TimeRange.formatTime(gap.start()),
                            TimeRange.formatTime(gap.end()),
                            TimelineCommand.formatDuration(gap.getDuration())));
        }
        if (MediaNames.hasMediaExtension(targetName) && !targetName.endsWith("." + clip.getExtension())) {
            System.err.println(
                    "The clip has the container of its recordings, whose usual extension is ." + clip.getExtension());
        }
    }
}
