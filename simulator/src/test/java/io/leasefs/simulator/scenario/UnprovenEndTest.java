package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery marks a file unless a continuous replica of each open chunk has answered. */
class UnprovenEndTest extends ScenarioFixture {
    private static final int FLUSH_BYTES = 1000;

    @Test
    void leavesFileUnmarkedIfOneMemberIsContinuous() throws IOException {
        Recording recording = startRecording(FLUSH_BYTES);
        recording.getClient().crashProcess();
        restartServers(recording.getPipeline().subList(0, 2));

        assertThat(client.recoverLease(PATH)).isEqualTo(FLUSH_BYTES);
        assertThat(client.getStatus(PATH).isEndUnproven()).isFalse();
    }

    @Test
    void keepsMarkThroughAppendRenameAndImage() throws IOException {
        Recording recording = startRecording(FLUSH_BYTES);
        recording.getClient().crashProcess();
        restartServers(recording.getPipeline());
        assertThat(client.recoverLease(PATH)).isEqualTo(FLUSH_BYTES);
        assertThat(client.getStatus(PATH).isEndUnproven()).isTrue();
        assertThat(getLeaderStatus().getAlertsList()).isEmpty();

        cluster.getLogGroup().setImageInterval(1);
        recording.appendFrom(cluster.createClient(), PATH);
        recording.flushBytes(FLUSH_BYTES);
        recording.closeFile();
        cluster.waitForResult(client.getAsyncClient().renamePath(PATH, "/renamed", false));
        runForSeconds(1);
        restartServers(cluster.getMetadataServers());

        assertThat(client.getStatus("/renamed").isEndUnproven()).isTrue();
    }

    private static void restartServers(List<? extends SimulatedNode> servers) {
        servers.forEach(SimulatedNode::cutPower);
        servers.forEach(SimulatedNode::startProcess);
    }
}
