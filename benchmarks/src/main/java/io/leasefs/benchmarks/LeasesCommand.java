package io.leasefs.benchmarks;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Closer;
import com.google.common.primitives.Ints;
import io.leasefs.benchmarks.fault.Fault;
import io.leasefs.benchmarks.lease.LeaseBenchmark;
import io.leasefs.benchmarks.lease.LeaseReport;
import io.leasefs.benchmarks.lease.LeaseWorkload;
import io.leasefs.benchmarks.lease.RecoveryFaults;
import io.leasefs.benchmarks.lease.WriterProcess;
import io.leasefs.benchmarks.lease.WriterProcesses;
import io.leasefs.benchmarks.measurement.Report;
import io.leasefs.benchmarks.measurement.ServerProcesses;
import io.leasefs.benchmarks.namespace.EditLoad;
import io.leasefs.benchmarks.store.FeedStore;
import io.leasefs.benchmarks.store.LeaseFsStore;
import io.leasefs.benchmarks.stream.LoadDriver;
import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.common.Subcommand;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.security.Permission;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code leasefs bench leases}. The field values are the defaults. */
@Command(
        name = "leases",
        sortOptions = false,
        abbreviateSynopsis = true,
        description = {
            "Take many sessions through the faults, then kill them all and time the recovery of their files.",
            BenchmarkCommand.TARGET_DESCRIPTION
        })
final class LeasesCommand extends BenchmarkCommand {
    private static final int EDIT_CLIENT_COUNT = 4;
    private static final int EDIT_FILE_COUNT = 1000;

    @Option(names = "--writers", paramLabel = "N", description = "Sessions that flush. Default: 9000.")
    int writerCount = 9000;

    @Option(
            names = "--idle-sessions",
            paramLabel = "N",
            description = "Sessions that hold a lease and only renew it. Default: 0.")
    int idleSessionCount;

    @Option(
            names = "--sessions-per-connection",
            paramLabel = "N",
            description = "Idle sessions that share a connection, each under a temporary token. Default: 1.")
    int sessionsPerConnection = 1;

    @Option(names = "--flush-size", paramLabel = "SIZE", description = "Default: 1000.")
    Long flushSizeBytes = 1000L;

    @Option(names = "--flush-interval", paramLabel = "TIME", description = "Default: 1s.")
    Duration flushInterval = Duration.ofSeconds(1);

    @Option(
            names = "--edit-rate",
            paramLabel = "N",
            description = "Namespace edits per second, throughout. Default: 2000.")
    int editsPerSecond = 2000;

    @Option(names = "--lease-timeout", paramLabel = "TIME", description = "For a temporary cluster. Default: 10s.")
    Duration leaseTimeout = Duration.ofSeconds(10);

    @Option(names = "--warm-up", paramLabel = "TIME", description = "Load before the measurement. Default: 10s.")
    Duration warmUpTime = Duration.ofSeconds(10);

    @Option(names = "--duration", paramLabel = "TIME", description = "Until the sessions are killed. Default: 30s.")
    Duration duration = Duration.ofSeconds(30);

    @Option(
            names = "--diverge-replicas",
            description = "Leave one chunk server with shorter replicas, and one with old versions.")
    boolean divergesReplicas;

    @Option(names = "--kill-leader-in-recovery", description = "Kill the leader once a third of the files is closed.")
    boolean killsLeader;

    /** A child process of {@code bench leases}. It exits when the parent does. */
    @Command(name = "lease-writers", hidden = true)
    static final class WritersCommand extends Subcommand {

        @Override
        protected void runCommand() throws IOException, InterruptedException {
            var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
            WriterProcess writers = new ObjectMapper().readValue(input.readLine(), WriterProcess.class);
            // This process gets no signal from the parent's terminal, so it ends with its stdin, even while it starts.
            Thread exitThread = Thread.ofPlatform().daemon().start(() -> {
                input.lines().forEach(_ -> {});
                System.exit(0);
            });
            writers.startSessions(new LeaseFsStore(loadClientConfig()));
            exitThread.join();
        }
    }

    @Override
    Duration checkWorkload() {
        createWorkload("");
        checkArgument(sessionsPerConnection > 0, "--sessions-per-connection must be positive");
        checkArgument(
                hadoopUri == null && gatewayUrl == null, "bench leases supports neither --hadoop-uri nor --gateway");
        checkArgument(editsPerSecond > 0, "--edit-rate must be positive, got %s", editsPerSecond);
        checkArgument(
                findConfigFile().isEmpty() || !(divergesReplicas || killsLeader),
                "--diverge-replicas and --kill-leader-in-recovery need a temporary cluster or --cluster-dir");
        return duration;
    }

    @Override
    ClusterSettings createClusterSettings() {
        return super.createClusterSettings().withLeaseTimeout(leaseTimeout);
    }

    @Override
    Report measureStore(FeedStore store, List<Fault> faults, ServerProcesses serverProcesses)
            throws IOException, InterruptedException {
        String directory = "/bench-" + UUID.randomUUID();
        LeaseWorkload workload = createWorkload(directory + "/leased");
        try (store;
                var tokens = Closer.create();
                var writers = new WriterProcesses(workload)) {
            store.createDirectory(directory);
            store.createDirectory(workload.directory());
            LeaseFsClient client = ((LeaseFsStore) store).getBlockingClient();
            List<String> extraTokens = new ArrayList<>();
            for (int index = 1; index < sessionsPerConnection; index++) {
                String name = directory.substring(1) + "-" + index;
                extraTokens.add(client.createToken(name, Set.of(Permission.WRITE), List.of(directory))
                        .revealText());
                tokens.register(() -> client.revokeToken(name));
            }
            writers.startSessions(
                    localCluster == null ? findConfigFile().orElseThrow() : localCluster.getClientConfigFile(),
                    extraTokens);
            try (var load = new EditLoad(store, directory, EDIT_CLIENT_COUNT, EDIT_FILE_COUNT)) {
                LeaseReport report = new LeaseBenchmark(workload, client, writers)
                        .runBenchmark(
                                load,
                                editsPerSecond,
                                new LoadDriver(warmUpTime, duration, faults, serverProcesses),
                                new RecoveryFaults(localCluster, divergesReplicas, killsLeader));
                if (report.passed()) {
                    store.deletePath(directory);
                }
                return report;
            }
        }
    }

    private LeaseWorkload createWorkload(String directory) {
        return new LeaseWorkload(
                directory, writerCount, idleSessionCount, Ints.saturatedCast(flushSizeBytes), flushInterval.toNanos());
    }
}
