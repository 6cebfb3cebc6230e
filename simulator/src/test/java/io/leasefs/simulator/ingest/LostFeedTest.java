package io.leasefs.simulator.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No camera stops in silence after a restore. */
class LostFeedTest extends IngestFixture {
    @Test
    void alertNamesFeedsFromAfterBackupUntilTheyAreAddedOrRemoved() throws IOException {
        startServers(2);
        addFeeds(1, 1);
        ByteString backup = cluster.takeBackup();
        addFeed(1);
        addFeed(2);
        runSeconds(10);

        cluster.restoreBackup(backup);
        runSeconds(10);
        cluster.waitForResult(operator.getAsyncClient()
                .runAdminCommand(AdminRequest.newBuilder()
                        .setResumeTokens(Empty.getDefaultInstance())
                        .build()));
        runSeconds(20);
        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
        runSeconds(20);
        assertThat(listLostFeedCauses())
                .singleElement()
                .asString()
                .contains("/1, /2")
                .doesNotContain("/0");

        addFeed(1);
        changeFeed(Operation.REMOVE, createChange(2));
        runSeconds(20);

        assertThat(listLostFeedCauses()).isEmpty();
        assertThat(listFeeds()).hasSize(2);
        assertRecording();
    }

    private void addFeed(int index) throws IOException {
        var _ = getCamera(index);
        changeFeed(Operation.ADD, createChange(index).setSource(ByteString.copyFromUtf8(formatUrl(index))));
    }

    private List<String> listLostFeedCauses() throws IOException {
        return cluster.waitForResult(operator.getAsyncClient().getClusterStatus()).getAlertsList().stream()
                .filter(alert -> alert.getKind().equals("feeds_lost"))
                .map(Alert::getCause)
                .toList();
    }
}
