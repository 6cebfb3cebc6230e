package io.leasefs.simulator.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class StandbyProofTest extends IngestFixture {
    @Test
    void storesFramesThatWriterLostWithinItsConnection() throws Exception {
        startRecording(2, 1, 2);

        getReceiver(0).getLastConnection(formatUrl(0)).dropFrames(7);
        runSeconds(10);
        getReceiver(1).node.cutPower();

        checkFootage();
        assertThat(getCamera(0).connectionCount).isEqualTo(2);
    }

    @Test
    void storesFramesThatPrecedeItsFirstMatch() throws Exception {
        startRecording(2, 1, 1);
        SimulatedIngestServer writer = getReceiver(0);

        // The writer loses 2.4 s, from the first frame of the standby on.
        changeFeed(Operation.UPDATE, createChange(0).setReceiverCount(2));
        cluster.waitUntil(() -> getCamera(0).connectionCount == 2);
        int firstNumber = getReceiver(1).getLastConnection(formatUrl(0)).firstFrameNumber;
        SimulatedCamera.Connection connection = writer.getLastConnection(formatUrl(0));
        cluster.waitUntil(() -> connection.nextFrameNumber >= firstNumber);
        connection.dropFrames(12);
        runSeconds(15);

        checkFootage();
    }

    @Test
    void storesNothingWhileWriterHasEveryFrame() throws Exception {
        startRecording(2, 1, 1);

        changeFeed(Operation.UPDATE, createChange(0).setReceiverCount(2));
        runSeconds(20);
        cluster.crashLeader();
        runSeconds(100);

        assertThat(listFrames()).doesNotHaveDuplicates();
    }

    @Test
    void storesEveryFrameThatEitherReceiverHad() throws Exception {
        startRecording(2, 1, 2);
        RandomGenerator random = cluster.getScheduler().getRandom();

        for (int count = 0; count < 60; count++) {
            int frameCount = random.nextInt(1, 12);
            getReceiver(random.nextInt(2)).getLastConnection(formatUrl(0)).dropFrames(frameCount);
            Duration duration = Duration.ofMillis(200L * frameCount + random.nextInt(1000, 9000));
            checkers.getFirst().permitRepetition(Duration.ZERO);
            cluster.runFor(duration);
        }

        checkFootage();
    }
}
