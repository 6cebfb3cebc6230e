package io.leasefs.cli;

import static java.nio.file.StandardOpenOption.APPEND;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.config.MonitoringAddress;
import io.leasefs.protocol.error.ErrorMessages;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;

/**
 * The run from which the JVM builds a chunk server's ahead-of-time cache. It runs a cluster with TLS on loopback in this
 * process, and records and reads a file. The caller deletes what it leaves in {@code java.io.tmpdir}.
 */
public final class ServerTrainingRun {
    /** As after a timeout, the launcher tries again at the next start. On a busy machine the workload can time out. */
    private static final int RETRY_EXIT_STATUS = 124;

    private static final int FLUSH_COUNT = 40;
    private static final int FLUSH_BYTES = 64 << 10;

    private ServerTrainingRun() {}

    interface Workload {
        void runWorkload(LocalCluster cluster) throws IOException;
    }

    public static void main(String[] arguments) {
        runOnCluster(1, ServerTrainingRun::recordFile);
    }

    /** Starts the cluster, runs {@code workload} and halts the process. */
    static void runOnCluster(int metadataServerCount, Workload workload) {
        int exitStatus = RETRY_EXIT_STATUS;
        try {
            workload.runWorkload(startCluster(metadataServerCount));
            exitStatus = 0;
        } catch (IOException | RuntimeException error) {
            ErrorMessages.printError(error);
        } finally {
            // The shutdown hook of a server would replace the exit status.
            Runtime.getRuntime().halt(exitStatus);
        }
    }

    private static LocalCluster startCluster(int metadataServerCount) throws IOException {
        LocalCluster cluster = LocalCluster.createTemporary(
                LocalCluster.TEMPORARY_DIRECTORY,
                ClusterSettings.DEFAULT
                        .withMetadataServerCount(metadataServerCount)
                        .withChunkServerCount(3)
                        .withChunkSizeBytes(1 << 20)
                        .withTls(true));
        for (LocalNode node : cluster.getNodes()) {
            Files.writeString(
                    node.getConfigFile(), MonitoringAddress.KEY + "=" + node.getMonitoringAddress() + "\n", APPEND);
            Thread.ofPlatform()
                    .daemon()
                    .start(() -> Main.runCommand(
                            node.getRole() + "-server",
                            "--config",
                            node.getConfigFile().toString(),
                            "--format"));
        }
        return cluster;
    }

    private static void recordFile(LocalCluster cluster) throws IOException {
        try (LeaseFsClient client = LeaseFsClient.connect(ClientConfig.load(cluster.getClientConfigFile()))) {
            try (OutputStream output = client.createFile("/recording")) {
                for (int index = 0; index < FLUSH_COUNT; index++) {
                    output.write(new byte[FLUSH_BYTES]);
                    output.flush();
                }
            }
            try (var input = client.openFile("/recording")) {
                System.out.println("Read " + input.transferTo(OutputStream.nullOutputStream()) + " bytes");
            }
        }
    }
}
