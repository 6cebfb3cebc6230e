package io.leasefs.cli.file;

import io.leasefs.client.playback.TimeRange;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options {@code --from} and {@code --to}. */
final class TimeRangeOptions {
    @Option(
            names = "--from",
            paramLabel = "T",
            description =
                    "The start: a time in RFC 3339, such as 2027-01-10T14:03:10Z, or an offset from now, such as -30s.")
    @Nullable
    String from;

    @Option(names = "--to", paramLabel = "T", description = "The end, in the same form.")
    @Nullable
    String to;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    /** Offsets count from the start of the command, which is when its user has asked. */
    private final Instant now = Instant.now();

    TimeRange parseRange() {
        try {
            return TimeRange.parseRange(from, to, now);
        } catch (IllegalArgumentException error) {
            throw new ParameterException(spec.commandLine(), "--from and --to: " + error.getMessage());
        }
    }
}
