package io.leasefs.simulator.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SpoolDrainAlertTest extends IngestFixture {
    private static final String ALERT_KIND = "ingest_server_failed";

    @Test
    void damagedSpoolRaisesAlert() throws Exception {
        startRecording(1, 1, 1);
        SimulatedIngestServer server = servers.getFirst();

        server.node.crashProcess();
        server.deleteSpoolFiles("feed");
        server.restartProcess();
        runSeconds(90);

        assertRecording();
        assertThat(server.getSpoolCount()).isEqualTo(2);
        assertThat(listAlertKinds()).contains(ALERT_KIND);
    }

    @Test
    void unreachableChunkServersRaiseAlertUntilSpoolIsDrained() throws Exception {
        startRecording(2, 1, 1);
        SimulatedIngestServer server = getReceiver(0);

        server.cutOffFrom(cluster.getChunkServers());
        runSeconds(120);
        assertRecording();
        assertThat(server.getSpoolCount()).isOne();
        assertThat(listAlertKinds()).contains(ALERT_KIND);
        cluster.removePartitions();
        runSeconds(120);

        assertThat(listAlertKinds()).doesNotContain(ALERT_KIND);
    }

    @Test
    void hungSpoolRaisesLastingAlert() throws Exception {
        startRecording(2, 1, 1);

        getReceiver(0).hangOldestLoop();
        cluster.runFor(Duration.ofMinutes(11));

        assertRecording();
        assertThat(listAlertKinds()).contains(ALERT_KIND);
    }

    @Test
    void replacedReceiverRaisesNoAlert() throws Exception {
        startRecording(2, 1, 2);
        runSeconds(90);

        changeFeed(Operation.UPDATE, createChange(0).setSegmentMillis(20_000));

        for (int count = 0; count < 90; count++) {
            runSeconds(1);
            assertThat(listAlertKinds()).doesNotContain(ALERT_KIND);
        }
    }
}
