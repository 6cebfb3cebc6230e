package io.leasefs.cli;

import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.client.write.AsyncWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The run from which the JVM builds a metadata server's ahead-of-time cache. The cache has the profiles of the methods
 * that ran often here, and a server compiles those before it needs them. So the run repeats what a new leader does
 * at once: connections, edits, roll-overs and lease recoveries. See journal/leader-replacement.md.
 */
public final class MetadataTrainingRun {
    private static final int DEFAULT_TERM_COUNT = 3;
    private static final int CONNECTIONS_PER_TERM = 100;
    private static final int EDIT_BATCHES_PER_TERM = 80;
    private static final int RECORDING_BATCHES_PER_TERM = 3;
    private static final int BATCH_SIZE = 16;

    private MetadataTrainingRun() {}

    /** The optional argument is the number of terms. */
    public static void main(String[] arguments) {
        int termCount = arguments.length == 0 ? DEFAULT_TERM_COUNT : Integer.parseInt(arguments[0]);
        ServerTrainingRun.runOnCluster(3, cluster -> runTerms(cluster, termCount));
    }

    private static void runTerms(LocalCluster cluster, int termCount) throws IOException {
        ClientConfig config = ClientConfig.load(cluster.getClientConfigFile());
        try (LeaseFsClient client = LeaseFsClient.connect(config)) {
            AsyncClient asyncClient = client.getAsyncClient();
            for (int term = 0; term < termCount; term++) {
                String directory = "/term-" + term;
                client.createDirectory(directory, false);
                runBatches(EDIT_BATCHES_PER_TERM, index -> editFile(asyncClient, directory + "/file-" + index));
                runBatches(RECORDING_BATCHES_PER_TERM, index -> recordFile(asyncClient, directory + "/feed-" + index));
                // Each call has a connection of its own.
                for (int index = 0; index < CONNECTIONS_PER_TERM; index++) {
                    client.getServerStatus(config.metadataAddresses().getFirst());
                }
                LeaseFsOutputStream output = client.createFile(directory + "/abandoned");
                output.write(0);
                output.flush();
                output.abort();
                client.recoverLease(directory + "/abandoned");
                Main.runCommand("admin", "transfer-leadership", "--config=" + cluster.getClientConfigFile());
            }
            System.out.println("Completed terms: " + client.listDirectory("/").size());
        }
    }

    private static void runBatches(int batchCount, IntFunction<CompletableFuture<?>> operation) {
        for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
            CompletableFuture.allOf(IntStream.range(batchIndex * BATCH_SIZE, (batchIndex + 1) * BATCH_SIZE)
                            .mapToObj(operation)
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    private static CompletableFuture<?> editFile(AsyncClient client, String path) {
        String newPath = path + ".renamed";
        return client.createFile(path)
                .thenCompose(AsyncWriter::close)
                .thenCompose(_ -> client.renamePath(path, newPath, false))
                .thenCompose(_ -> client.getStatus(newPath))
                .thenCompose(_ -> client.deletePathPermanently(newPath, false));
    }

    private static CompletableFuture<?> recordFile(AsyncClient client, String path) {
        return client.createFile(path)
                .thenCompose(writer -> writer.write(ByteBuffer.allocate(1))
                        .thenCompose(_ -> writer.flush())
                        .thenCompose(_ -> writer.reserveChunks())
                        .thenCompose(_ -> writer.close()))
                .thenCompose(_ -> client.getChunkLocations(path, 0, 1));
    }
}
