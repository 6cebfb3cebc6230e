package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.error.OutcomeUnknownException;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a client keeps, and is told, while the cluster cannot finish its operations. */
class StalledOperationTest extends ScenarioFixture {
    /** The two tokens have a session each, and share one connection. */
    @Test
    void sessionsOfConnectionThatTheLeaderDoesNotReadStayOpen() throws IOException {
        AsyncClient busyClient = client.getAsyncClient();
        AsyncClient cameraClient = busyClient.withToken(
                cluster.waitForResult(busyClient.createToken("camera", Set.of(Permission.RECORD), List.of("/"))));
        List<AsyncWriter> writers = List.of(
                cluster.waitForResult(busyClient.createFile("/busy")),
                cluster.waitForResult(cameraClient.createFile("/camera")));
        List<MetadataResponse> expiries = recordEdits(Edit::hasEndSessionId);

        cluster.getLogGroup().setCommitsStalled(true);
        for (int index = 0; index < 5000; index++) {
            var _ = busyClient.createDirectory("/directory", true);
        }
        runForSeconds(100);
        cluster.getLogGroup().setCommitsStalled(false);
        runForSeconds(10);

        assertThat(expiries).isEmpty();
        for (AsyncWriter writer : writers) {
            trackRecording(client, writer).flushBytes(1000);
        }
    }

    @Test
    void recoveryThatHasFencedTheWriterReportsNoPlainTimeout() throws IOException {
        startRecording(1000);
        cluster.getChunkServers().forEach(SimulatedChunkServer::pauseProcess);

        CompletableFuture<Long> recovery = client.getAsyncClient().recoverLease(PATH);
        waitUntil(recovery::isDone, 200);

        cluster.getChunkServers().forEach(SimulatedChunkServer::resumeProcess);
        assertThatThrownBy(() -> cluster.waitForResult(recovery))
                .isInstanceOf(OutcomeUnknownException.class)
                .hasMessageContaining("still in recovery");
    }
}
