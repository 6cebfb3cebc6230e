package io.leasefs.cli.cluster;

import io.leasefs.ingest.ffmpeg.Ffmpeg;
import io.leasefs.metadata.config.MetadataSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "start",
        sortOptions = false,
        description = {
            "Start a cluster on loopback, and return when writes work.",
            "On an existing directory, start the nodes that are down, with the saved settings."
        })
final class ClusterStartCommand extends ClusterCommand.DirectoryCommand {
    @Option(names = "--metadata-servers", paramLabel = "N", description = "1, 3 or 5 (default: 3).")
    Optional<Integer> metadataServerCount = Optional.empty();

    @Option(names = "--chunk-servers", paramLabel = "N", description = "At least 3 (default: 6).")
    Optional<Integer> chunkServerCount = Optional.empty();

    @Option(names = "--gateways", paramLabel = "N", description = "HTTP gateways (default: 1).")
    Optional<Integer> gatewayCount = Optional.empty();

    @Option(
            names = "--zones",
            paramLabel = "N",
            description = "Assign the nodes of each role to this many zones in turn (default: none).")
    Optional<Integer> zoneCount = Optional.empty();

    @Option(
            names = "--ingest-servers",
            paramLabel = "N",
            description =
                    "Servers that record the cameras of 'leasefs feed' (default: 1 if ffmpeg 5.0 or later is installed).")
    Optional<Integer> ingestServerCount = Optional.empty();

    @Option(names = "--disks", paramLabel = "N", description = "Data directories per chunk server (default: 1).")
    Optional<Integer> diskCount = Optional.empty();

    @Option(
            names = "--journal-directory",
            paramLabel = "DIRECTORY",
            description = "Chunk server NAME keeps its journals in DIRECTORY/NAME (default: on each disk).")
    Optional<Path> journalDirectory = Optional.empty();

    @Option(
            names = "--journal-size",
            paramLabel = "SIZE",
            description = "The size of each chunk server's journals together.")
    Optional<Long> journalBytes = Optional.empty();

    @Option(names = "--chunk-size", paramLabel = "SIZE", description = "The bytes in a full chunk (default: 64MiB).")
    Optional<Long> chunkSizeBytes = Optional.empty();

    @Option(
            names = "--lease-timeout",
            paramLabel = "TIME",
            description = "Close a silent writer's files after this time (default: 30s).")
    Optional<Duration> leaseTimeout = Optional.empty();

    @Option(
            names = "--dead-server-timeout",
            paramLabel = "TIME",
            description = "Re-replicate a silent chunk server's chunks after this time (default: 30s).")
    Optional<Duration> deadServerTimeout = Optional.empty();

    @Option(
            names = "--partition-hold-timeout",
            paramLabel = "TIME",
            description = "The dead server timeout while many servers are silent at once (default: 30m).")
    Optional<Duration> partitionHoldTimeout = Optional.empty();

    @Option(
            names = "--trash-period",
            paramLabel = "TIME",
            description = "A deleted file can be restored for this time (default: 1d).")
    Optional<Duration> trashPeriod = Optional.empty();

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first of one consecutive port per node (default: any free range).")
    Optional<Integer> basePort = Optional.empty();

    @Option(
            names = "--tls",
            description = "Encrypt all traffic, as a real deployment does. The gateway then serves HTTPS.")
    boolean hasTls;

    @Override
    LocalCluster openCluster() throws IOException {
        return ClusterDirectory.containsCluster(directory)
                ? LocalCluster.open(directory)
                : LocalCluster.create(
                        directory,
                        applyOptions(ClusterSettings.DEFAULT
                                .withGatewayCount(1)
                                .withIngestServerCount(countIngestServers())));
    }

    @Override
    void runOnCluster(LocalCluster cluster) throws IOException {
        checkOptionsMatch(cluster.getSettings());
        long stoppedCount =
                cluster.getNodes().stream().filter(node -> !node.isRunning()).count();
        System.err.printf(
                "Starting %d of %d nodes in %s%n",
                stoppedCount, cluster.getNodes().size(), cluster.getDirectory());
        cluster.start();
        System.err.printf(
                "Status page: %s (any user name; the password is in %s)%n",
                cluster.getMonitoringUrl(cluster.getMetadataServers().getFirst()), cluster.getTokenFile());
        stdout.printLine("The cluster is ready. Client configuration: %s", cluster.getClientConfigFile());
        Optional<String> gatewayUrl = cluster.findGatewayUrl();
        if (gatewayUrl.isPresent()) {
            stdout.printLine("HTTP gateway: %s", gatewayUrl.get());
        }
    }

    /** Fails before anything is saved if the option asks for servers that could not start. */
    private int countIngestServers() throws IOException {
        try {
            if (ingestServerCount.orElse(1) > 0) {
                var _ = Ffmpeg.verifyExecutable(Ffmpeg.DEFAULT_EXECUTABLE);
            }
            return 1;
        } catch (IOException error) {
            if (ingestServerCount.isPresent()) {
                throw error;
            }
            System.err.println("Starting no ingest server, because " + error.getMessage());
            return 0;
        }
    }

    private void checkOptionsMatch(ClusterSettings savedSettings) {
        Map<String, String> savedValues = savedSettings.toProperties();
        applyOptions(savedSettings).toProperties().forEach((key, requestedValue) -> {
            String savedValue = savedValues.getOrDefault(key, "(none)");
            if (!Objects.equals(savedValue, requestedValue)) {
                throw createUsageError(
                        "--%s %s conflicts with the saved value %s in %s. Omit the option, or use another --dir."
                                .formatted(key.replace('.', '-'), requestedValue, savedValue, directory));
            }
        });
    }

    private ClusterSettings applyOptions(ClusterSettings defaults) {
        try {
            return new ClusterSettings(
                    metadataServerCount.orElse(defaults.metadataServerCount()),
                    chunkServerCount.orElse(defaults.chunkServerCount()),
                    diskCount.orElse(defaults.diskCount()),
                    basePort.filter(port -> port != 0).orElse(defaults.basePort()),
                    applyPolicyOptions(defaults.policy()),
                    gatewayCount.orElse(defaults.gatewayCount()),
                    hasTls || defaults.hasTls(),
                    zoneCount.orElse(defaults.zoneCount()),
                    ingestServerCount.orElse(defaults.ingestServerCount()),
                    new JournalSettings(
                            journalDirectory.orElse(defaults.journal().directory()),
                            journalBytes.orElse(defaults.journal().sizeBytes())));
        } catch (IllegalArgumentException error) {
            throw createUsageError(String.valueOf(error.getMessage()));
        }
    }

    private MetadataSettings applyPolicyOptions(MetadataSettings defaults) {
        return new MetadataSettings(
                chunkSizeBytes.orElse(defaults.chunkSizeBytes()),
                leaseTimeout.orElse(defaults.leaseTimeout()),
                deadServerTimeout.orElse(defaults.deadServerTimeout()),
                partitionHoldTimeout.orElse(defaults.partitionHoldTimeout()),
                trashPeriod.map(defaults.trash()::withPeriod).orElse(defaults.trash()));
    }
}
