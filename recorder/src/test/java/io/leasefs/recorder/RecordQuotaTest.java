package io.leasefs.recorder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.QuotaClient;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.error.NoSpaceException;
import io.leasefs.protocol.wire.Quota;
import io.leasefs.recorder.upload.SingleFile;
import io.leasefs.recorder.upload.SingleFile.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The feed's name, and not the type of the input, exempts a recorder without a spool from a full quota. */
class RecordQuotaTest {
    private final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    private final SimulatedClient client = cluster.createClient();
    private final int inputBytes =
            20 * (int) cluster.getOptions().metadataSettings().chunkSizeBytes();

    @BeforeEach
    void fillQuota() throws IOException {
        client.writeFile("/full/old", new byte[10]);
        cluster.waitForResult(new QuotaClient(client.getAsyncClient())
                .setQuotaAsync("/full", Quota.newBuilder().setMaxBytes(1).build()));
    }

    @ParameterizedTest
    @CsvSource({
        "CREATE, /full/new, true",
        "CREATE, /full/new, false",
        "APPEND, /full/old, false",
        "TAKE_OVER, /full/old, true",
        "TAKE_OVER, /full/new, false"
    })
    void storesNamedFeedAtFullSpeed(OpenMode mode, String path, boolean isLive) throws IOException {
        assertThat(recordInput(mode, path, true, isLive)).isGreaterThanOrEqualTo(inputBytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesNewFileWithoutFeedName(boolean isLive) {
        assertThatThrownBy(() -> recordInput(OpenMode.CREATE, "/full/new", false, isLive))
                .isInstanceOf(NoSpaceException.class);
    }

    private long recordInput(OpenMode mode, String path, boolean isFeedNamed, boolean isLive) throws IOException {
        var file = new SingleFile(client.getAsyncClient(), path, mode, path, isFeedNamed, isLive, _ -> {});
        cluster.waitForResult(file.acquireAccess());
        AsyncWriter writer = cluster.waitForResult(file.getWriter());
        cluster.waitForResult(writer.write(ByteBuffer.allocate(inputBytes)));
        return cluster.waitForResult(writer.close());
    }
}
