package io.leasefs.benchmarks;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.leasefs.benchmarks.fault.Fault;
import io.leasefs.benchmarks.fault.FaultSpecification;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.measurement.ServerProcesses;
import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.benchmarks.store.GatewayStore;
import io.leasefs.benchmarks.store.HadoopStore;
import io.leasefs.benchmarks.store.LeaseFsStore;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.common.ShellCommand;
import io.leasefs.client.ClientConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that every benchmark has: the file system under test, and the faults. The field values are the defaults. */
abstract class BenchmarkCommand extends ReportCommand {
    static final String TARGET_DESCRIPTION =
            "Without --config, --cluster-dir or --hadoop-uri it runs on a temporary local cluster. START counts from the end of the warm-up.";

    @Option(
            names = "--fault",
            paramLabel = "START:KIND[:DURATION]",
            description =
                    "kill-leader, pause-leader, kill-follower, pause-metadata-servers, kill-chunk-server or pause-chunk-server, on a local cluster. The node is restarted or resumed after DURATION (default: 10s). Repeatable.")
    List<String> builtInFaults = new ArrayList<>();

    @Option(
            names = "--fault-command",
            paramLabel = "START:NAME:COMMAND",
            description = "A shell command that injects a fault, and exits when it has undone it. Repeatable.")
    List<String> faultCommands = new ArrayList<>();

    @Option(names = "--cluster-dir", paramLabel = "DIR", description = "Use this running local cluster.")
    @Nullable
    Path clusterDirectory;

    @Option(
            names = "--gateway",
            paramLabel = "URL",
            description = "Move the data through this gateway of the cluster of --config or --cluster-dir.")
    @Nullable
    URI gatewayUrl;

    @Option(names = "--hadoop-uri", paramLabel = "URI", description = "Use this Hadoop file system.")
    @Nullable
    URI hadoopUri;

    @Option(names = "--hadoop-config", paramLabel = "FILE", description = "A Hadoop XML configuration. Repeatable.")
    List<Path> hadoopConfigFiles = new ArrayList<>();

    @Option(names = "-D", paramLabel = "KEY=VALUE", description = "A Hadoop property. Repeatable.")
    Map<String, String> hadoopProperties = new LinkedHashMap<>();

    @Option(
            names = "--hadoop-jar",
            paramLabel = "FILE",
            description = "A jar that implements the URI's scheme, unless it is hdfs or file. Repeatable.")
    List<Path> hadoopJars = new ArrayList<>();

    @Option(
            names = "--pid-command",
            paramLabel = "COMMAND",
            description =
                    "A shell command that prints the pids of the servers, for their CPU time and memory. It runs at the start and after each fault. Not needed for a local cluster.")
    @Nullable
    String pidCommand;

    @Option(names = "--chunk-servers", paramLabel = "N", description = "For a temporary cluster. Default: 6.")
    int chunkServerCount = 6;

    @Option(names = "--chunk-size", paramLabel = "SIZE", description = "For a temporary cluster. Default: 8MiB.")
    Long chunkSizeBytes = 8L << 20;

    /** The cluster under test while {@link #measureStore} runs, if it is local. */
    @Nullable
    LocalCluster localCluster;

    /** Returns the measured time, or throws an {@link IllegalArgumentException} if an option is invalid. */
    abstract Duration checkWorkload() throws IOException;

    /** Runs the benchmark, and closes {@code store}. */
    abstract Report measureStore(FeedStore store, List<Fault> faults, ServerProcesses serverProcesses)
            throws IOException, InterruptedException;

    @Override
    final Report runBenchmark() throws IOException, InterruptedException {
        try {
            checkOptions();
        } catch (IllegalArgumentException e) {
            throw createUsageError(String.valueOf(e.getMessage()));
        }
        if (clusterDirectory == null && (hadoopUri != null || findConfigFile().isPresent())) {
            return measureCluster(null);
        }
        try (LocalCluster cluster = clusterDirectory == null
                ? startTemporaryCluster(temporaryDirectory, createClusterSettings())
                : LocalCluster.open(clusterDirectory)) {
            return measureCluster(cluster);
        }
    }

    private void checkOptions() throws IOException {
        Duration duration = checkWorkload();
        createClusterSettings();
        boolean hasConfig = findConfigFile().isPresent();
        checkArgument(
                !hasConfig || (clusterDirectory == null && hadoopUri == null),
                "--config excludes --cluster-dir and --hadoop-uri");
        checkArgument(
                builtInFaults.isEmpty() || clusterDirectory != null || (!hasConfig && hadoopUri == null),
                "--fault needs a temporary cluster or --cluster-dir; use --fault-command instead");
        checkArgument(
                gatewayUrl == null || (hadoopUri == null && (hasConfig || clusterDirectory != null)),
                "--gateway needs --config or --cluster-dir, and excludes --hadoop-uri");
        Stream<Duration> startTimes = Stream.concat(
                builtInFaults.stream()
                        .map(text -> FaultSpecification.parseSpecification(text).startTime()),
                faultCommands.stream().map(text -> Fault.parseCommand(text).startTime()));
        checkArgument(
                startTimes.allMatch(time -> time.compareTo(duration) < 0),
                "every fault must start before --duration ends");
    }

    ClusterSettings createClusterSettings() {
        return ClusterSettings.DEFAULT
                .withChunkServerCount(chunkServerCount)
                .withChunkSizeBytes(chunkSizeBytes)
                .withTls(hasTls);
    }

    static LocalCluster startTemporaryCluster(Path parentDirectory, ClusterSettings settings) throws IOException {
        System.err.printf(
                "Starting a temporary cluster of %d metadata servers and %d chunk servers%n",
                settings.metadataServerCount(), settings.chunkServerCount());
        return LocalCluster.startTemporary(parentDirectory, settings);
    }

    private Report measureCluster(@Nullable LocalCluster cluster) throws IOException, InterruptedException {
        localCluster = cluster;
        return measureStore(openStore(cluster), createFaults(cluster), () -> listServerPids(cluster));
    }

    private FeedStore openStore(@Nullable LocalCluster cluster) throws IOException {
        if (hadoopUri != null) {
            if (ClassLoader.getSystemResource("org/apache/hadoop/fs/FileSystem.class") == null) {
                throw new IOException(
                        "--hadoop-uri needs hadoop-client-api and hadoop-client-runtime in HADOOP_CLASSPATH");
            }
            return new HadoopStore(hadoopUri, hadoopJars, hadoopConfigFiles, hadoopProperties);
        }
        ClientConfig config = cluster == null ? loadClientConfig() : ClientConfig.load(cluster.getClientConfigFile());
        return gatewayUrl == null ? new LeaseFsStore(config) : new GatewayStore(gatewayUrl, config);
    }

    private List<Fault> createFaults(@Nullable LocalCluster cluster) {
        List<Fault> faults = new ArrayList<>();
        for (int index = 0; cluster != null && index < builtInFaults.size(); index++) {
            faults.add(FaultSpecification.parseSpecification(builtInFaults.get(index))
                    .createFault(cluster, index));
        }
        faultCommands.stream().map(Fault::parseCommand).forEach(faults::add);
        faults.sort(Comparator.comparing(Fault::startTime));
        return faults;
    }

    private List<Long> listServerPids(@Nullable LocalCluster cluster) throws IOException, InterruptedException {
        if (pidCommand != null) {
            return Splitter.on(CharMatcher.inRange('0', '9').negate())
                    .omitEmptyStrings()
                    .splitToStream(ShellCommand.runCommand(pidCommand))
                    .map(Long::valueOf)
                    .toList();
        }
        return cluster == null
                ? List.of()
                : cluster.getNodes().stream()
                        .flatMapToLong(node -> node.findPid().stream())
                        .boxed()
                        .toList();
    }
}
