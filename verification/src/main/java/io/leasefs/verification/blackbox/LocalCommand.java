package io.leasefs.verification.blackbox;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.ClientConfig;
import io.leasefs.verification.blackbox.fault.FaultType;
import io.leasefs.verification.blackbox.fault.LocalFaults;
import io.leasefs.verification.blackbox.fault.ProxiedCluster;
import io.leasefs.verification.blackbox.fault.RestoreProcedure;
import io.leasefs.verification.blackbox.workload.ClientFactory;
import io.leasefs.verification.blackbox.workload.ExtraLoad;
import io.leasefs.verification.blackbox.workload.FinalVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "local",
        description = "Run the load on a temporary cluster under the built-in faults, then verify and check.")
final class LocalCommand extends HistoryCommand {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

    /** Small chunks and short timeouts make chunk switches, lease expiry and repair frequent. */
    private static final ClusterSettings SETTINGS = ClusterSettings.DEFAULT
            .withChunkSizeBytes(256 << 10)
            .withLeaseTimeout(Duration.ofSeconds(4))
            .withDeadServerTimeout(Duration.ofSeconds(6));

    @Mixin
    LoadOptions loadOptions = new LoadOptions();

    @Option(names = "--tls", description = "Encrypt all traffic.")
    boolean hasTls;

    @Option(names = "--metadata-servers", paramLabel = "N", description = "3 or 5. Default: 3.")
    int metadataServerCount = 3;

    @Option(
            names = "--faults",
            paramLabel = "FAULT",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}. Default: all that the other options allow.")
    List<FaultType> faultTypes = List.of();

    @Option(
            names = "--zone-size",
            paramLabel = "N",
            description = "Use three zones of N chunk servers, at least 2. Default: six servers without zones.")
    int zoneSize;

    @Option(names = "--disks", paramLabel = "N", description = "The data directories of each chunk server. Default: 1.")
    int diskCount = 1;

    @Option(
            names = "--disk-size",
            paramLabel = "SIZE",
            description = "Mount a tmpfs of this size for each chunk server.")
    Long diskSizeBytes = 0L;

    @Option(names = "--journal-devices", description = "Keep each chunk server's journal outside its data directory.")
    boolean hasJournalDevices;

    @Option(names = "--max-fault-duration", paramLabel = "TIME", description = "Default: 8s.")
    Duration maxFaultDuration = Duration.ofSeconds(8);

    @Option(
            names = "--restore",
            description = "Take a backup, repeat the faults, destroy all metadata, and check the restore.")
    boolean shouldRestore;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        try {
            loadOptions.checkOptions(historyFile);
            checkArgument(
                    metadataServerCount == 3 || metadataServerCount == 5,
                    "--metadata-servers must be 3 or 5, got %s",
                    metadataServerCount);
            checkArgument(zoneSize == 0 || zoneSize >= 2, "--zone-size must be at least 2, got %s", zoneSize);
            checkArgument(diskCount >= 1 && diskCount <= 12, "--disks must be between 1 and 12, got %s", diskCount);
            for (FaultType type : faultTypes) {
                findMissingOption(type).ifPresent(option -> {
                    throw new IllegalArgumentException("the fault %s needs %s".formatted(type, option));
                });
            }
        } catch (IllegalArgumentException e) {
            throw createUsageError(String.valueOf(e.getMessage()));
        }
        Path parentDirectory = historyFile.toAbsolutePath().resolveSibling(".").normalize();
        ClusterSettings settings = SETTINGS.withMetadataServerCount(metadataServerCount)
                .withDiskCount(diskCount)
                .withTls(hasTls);
        if (zoneSize > 0) {
            settings = settings.withChunkServerCount(ProxiedCluster.ZONE_COUNT * zoneSize)
                    .withZoneCount(ProxiedCluster.ZONE_COUNT);
        }
        try (ProxiedCluster cluster = new ProxiedCluster(parentDirectory, settings, loadOptions.clientCount)) {
            try {
                testCluster(cluster);
            } catch (IOException e) {
                System.err.println("The logs of the nodes are in " + saveLogs(cluster.getCluster()));
                throw e;
            }
        }
    }

    private List<FaultType> selectFaultTypes() {
        return faultTypes.isEmpty()
                ? Stream.of(FaultType.values())
                        .filter(type -> findMissingOption(type).isEmpty())
                        .toList()
                : faultTypes;
    }

    private Optional<String> findMissingOption(FaultType type) {
        return switch (type) {
            case FILL_DISKS -> Optional.of("--disk-size").filter(_ -> diskSizeBytes == 0);
            case DELETE_LIVE_JOURNAL -> Optional.of("--journal-devices").filter(_ -> !hasJournalDevices);
            case DETACH_DISKS -> Optional.of("--disks above 1").filter(_ -> diskCount == 1);
            case ISOLATE_ZONE, KILL_ZONE, DESTROY_ZONE ->
                Optional.of("--zone-size").filter(_ -> zoneSize == 0);
            default -> Optional.empty();
        };
    }

    private void testCluster(ProxiedCluster cluster) throws IOException, InterruptedException {
        if (hasJournalDevices) {
            cluster.addJournalDevices();
        }
        if (diskSizeBytes > 0) {
            cluster.limitDiskSize(diskSizeBytes);
        }
        cluster.getCluster().start();
        ClientFactory clientFactory = new ClientFactory(
                ClientConfig.load(cluster.getCluster().getClientConfigFile()), cluster::resolveAddress);
        LocalFaults faults = new LocalFaults(cluster, maxFaultDuration);
        Optional<RestoreProcedure> restore =
                shouldRestore ? Optional.of(new RestoreProcedure(cluster)) : Optional.empty();
        loadOptions.recordHistory(
                historyFile,
                clientFactory,
                ExtraLoad.NONE,
                outageCheck -> selectFaultTypes().stream()
                        .map(type -> faults.createFault(type, outageCheck))
                        .toList(),
                restore);
        if (restore.isPresent()) {
            restore.get().restoreBackup();
        }
        recordFinalState(clientFactory, RECOVERY_TIMEOUT);
        checkHistory();
        FinalVerifier.checkWriteSucceeds(clientFactory);
        faults.checkAllRunning();
    }

    private Path saveLogs(LocalCluster cluster) throws IOException {
        Path directory = Files.createDirectories(Path.of(historyFile + ".logs"));
        for (LocalNode node : cluster.getNodes()) {
            if (Files.exists(node.getLogFile())) {
                Files.copy(
                        node.getLogFile(),
                        directory.resolve(node.getName() + ".log"),
                        StandardCopyOption.REPLACE_EXISTING);
            }
        }
        Files.writeString(
                directory.resolve("status.txt"), cluster.fetchGroupStatus().toString());
        return directory;
    }
}
