package io.leasefs.simulator.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.ingest.camera.CameraConnection.Tracks;
import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void storesNothingWhileWriterHasEveryAudioFrame(int earlierConnectionCount) throws Exception {
        enableAudio(earlierConnectionCount);

        assertSecondReceiverStoresNothing();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void storesEveryAudioFrameThatEitherReceiverHad(int earlierConnectionCount) throws Exception {
        enableAudio(earlierConnectionCount);
        startRecording(2, 1, 2);
        RandomGenerator random = cluster.getScheduler().getRandom();
        int firstNumber = SimulatedCamera.getFrameNumber(cluster.getScheduler().getNanoTime());

        for (int count = 0; count < 40; count++) {
            int frameCount = random.nextInt(1, 30);
            SimulatedCamera.Connection connection =
                    getReceiver(random.nextInt(2)).getLastConnection(formatUrl(0));
            connection.firstAudioFrameNumber = connection.nextFrameNumber + frameCount;
            checkers.getFirst().permitRepetition(Duration.ZERO);
            cluster.runFor(Duration.ofMillis(200L * frameCount + random.nextInt(2000, 15_000)));
        }
        int endNumber = SimulatedCamera.getFrameNumber(cluster.getScheduler().getNanoTime()) - GROUP_FRAME_COUNT;
        checkFootage();

        assertThat(listMissingAudioFrames(firstNumber, endNumber)).isEmpty();
    }

    /** The count selects the delays with which the two connections place the audio. */
    private void enableAudio(int earlierConnectionCount) {
        getCamera(0).sendsAudio = true;
        getCamera(0).tracks = new Tracks(true, true);
        getCamera(0).maxAudioDelayFrameCount = 2;
        getCamera(0).connectionCount = earlierConnectionCount;
    }

    @Test
    void storesNothingWhileWriterHasEveryFrame() throws Exception {
        assertSecondReceiverStoresNothing();
    }

    private void assertSecondReceiverStoresNothing() throws Exception {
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
