package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.ClientProcess.waitForResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.ClientConfig;
import io.leasefs.client.LeaseFsClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ClientProcessTest {
    @Test
    void emulatedCrashFreesWriteBuffersAndKeepsTheLease() throws IOException {
        ClusterSettings settings = ClusterSettings.DEFAULT
                .withMetadataServerCount(1)
                .withChunkServerCount(3)
                .withLeaseTimeout(Duration.ofMinutes(10));
        try (LocalCluster cluster = LocalCluster.startTemporary(settings);
                LeaseFsClient observer = LeaseFsClient.connect(ClientConfig.load(cluster.getClientConfigFile()))) {
            observer.createDirectory("/feeds", false);
            AsyncClient client;
            try (var process =
                    new ClientProcess(ClientConfig.load(cluster.getClientConfigFile()), UnaryOperator.identity())) {
                client = process.getClient();
                waitForResult(waitForResult(client.createFile("/feeds/a")).write(ByteBuffer.allocate(1000)));
                assertThat(client.getBufferedBytes()).isPositive();
            }

            assertThat(client.getBufferedBytes()).isZero();
            assertThat(observer.getStatus("/feeds/a").isOpen()).isTrue();
        }
    }
}
