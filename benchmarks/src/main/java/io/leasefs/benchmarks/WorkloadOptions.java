package io.leasefs.benchmarks;

import io.leasefs.benchmarks.feed.RollOver;
import io.leasefs.benchmarks.feed.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench feeds} that describe the load. The field values are the defaults. */
final class WorkloadOptions {
    private static final String DEFAULT = " Default: ${DEFAULT-VALUE}.";

    @Option(names = "--feeds", paramLabel = "N", description = "The number of feeds." + DEFAULT)
    int feedCount = 100;

    @Option(
            names = "--flush-size",
            paramLabel = "SIZE",
            description = "The size of every flush. Default: a mix of 0.3 to 100 Mbit/s, with a mean of 8.")
    @Nullable
    Long flushSizeBytes;

    @Option(
            names = "--rate-scale",
            paramLabel = "FACTOR",
            description = "Multiplies the bit rates of the mix." + DEFAULT)
    double rateScale = 1;

    @Option(names = "--flush-interval", paramLabel = "TIME", description = "Default: 1s.")
    Duration flushInterval = Duration.ofSeconds(1);

    @Option(
            names = "--writes-per-flush",
            paramLabel = "N",
            description = "Spread the bytes of a flush over N writes, as a camera delivers frames." + DEFAULT)
    int writesPerFlush = 1;

    @Option(
            names = "--generators",
            paramLabel = "N",
            description = "The number of processes that share --feeds." + DEFAULT)
    int generatorCount = 1;

    @Option(names = "--generator-index", paramLabel = "N", description = "Which of --generators this is." + DEFAULT)
    int generatorIndex;

    @Option(names = "--warm-up", paramLabel = "TIME", description = "Load before the measurement. Default: 10s.")
    Duration warmUpTime = Duration.ofSeconds(10);

    @Option(names = "--duration", paramLabel = "TIME", description = "The measured time. Default: 60s.")
    Duration duration = Duration.ofSeconds(60);

    @Option(names = "--no-prefill", description = "Start every file empty, not at a staggered offset in its chunk.")
    boolean skipPrefill;

    @Option(names = "--roll-over", paramLabel = "START", description = "When all feeds move to a new file. Repeatable.")
    List<Duration> rollOverTimes = new ArrayList<>();

    @Option(
            names = "--open-ahead",
            paramLabel = "TIME",
            description =
                    "Open the next file this long before a roll-over, on average. Default: 0s, which closes and creates inline.")
    Duration openAheadTime = Duration.ZERO;

    @Option(
            names = "--inline-roll-over",
            paramLabel = "START",
            description = "Like --roll-over, but --open-ahead does not apply. Repeatable.")
    List<Duration> inlineRollOverTimes = new ArrayList<>();

    @Option(
            names = "--followers",
            paramLabel = "N",
            description = "The number of feeds that a reader follows." + DEFAULT)
    int followerCount;

    @Option(
            names = "--clients",
            paramLabel = "N",
            description = "Clients that share the feeds, each with its own session and connections." + DEFAULT)
    int clientCount = 4;

    @Option(names = "--threads", paramLabel = "N", description = "Event loop threads that share the clients." + DEFAULT)
    int threadCount = 4;

    @Option(
            names = "--drain-timeout",
            paramLabel = "TIME",
            description = "How long overdue flushes may take after --duration. Default: 60s.")
    Duration drainTimeout = Duration.ofSeconds(60);

    Workload createWorkload() {
        return new Workload(
                feedCount,
                flushSizeBytes == null ? OptionalLong.empty() : OptionalLong.of(flushSizeBytes),
                rateScale,
                flushInterval,
                warmUpTime,
                duration,
                !skipPrefill,
                Stream.concat(
                                rollOverTimes.stream().map(time -> new RollOver(time, openAheadTime)),
                                inlineRollOverTimes.stream().map(time -> new RollOver(time, Duration.ZERO)))
                        .toList(),
                followerCount,
                clientCount,
                threadCount,
                drainTimeout,
                writesPerFlush,
                generatorIndex,
                generatorCount);
    }
}
