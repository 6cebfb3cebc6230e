package io.leasefs.simulator.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.leasefs.ingest.camera.CameraConnection.Tracks;
import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import io.leasefs.protocol.wire.IngestState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The footage that another ingest server must supply when the writer fails. */
class FailoverLossTest extends IngestFixture {
    private static final Tracks ONLY_AUDIO = new Tracks(false, true);

    @Test
    void storesAudioThatWriterLostWithItsVideo() throws Exception {
        assertThat(listMissingAudioFrames(true)).isEmpty();
    }

    @Test
    void storesAudioThatWriterLostWithoutItsVideo() throws Exception {
        assertThat(listMissingAudioFrames(false)).isEmpty();
    }

    @Test
    void destroyedServerWithoutChunkServersLosesAtMostFiveSeconds() throws Exception {
        startRecording(2, 1, 1);
        SimulatedIngestServer writer = getReceiver(0);

        checkers.getFirst().permitLoss(1);
        writer.cutOffFrom(cluster.getChunkServers());
        runSeconds(45);
        writer.node.cutPower();

        assertThatCode(this::checkFootage).doesNotThrowAnyException();
    }

    @Test
    void successorReconnectsUntilCameraOffersItsVideoAgain() throws Exception {
        startRecording(2, 1, 1);

        getCamera(0).tracks = ONLY_AUDIO;
        getReceiver(0).node.cutPower();
        cluster.crashLeader();
        runSeconds(70);
        assertThat(listFeeds().getFirst().getState()).isEqualTo(IngestState.BAD_STREAM);
        getCamera(0).tracks = new Tracks(true, true);
        runSeconds(40);

        assertRecording();
        assertThat(getReceiver(0).getLastConnection(formatUrl(0)).findTracks().hasVideo())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void receiverWithOnlyAudioReconnectsIfOtherHasVideo(int receiverIndex) throws Exception {
        startServers(2);
        getCamera(0).tracks = receiverIndex == 0 ? ONLY_AUDIO : new Tracks(true, true);
        addFeeds(1, 2);
        getCamera(0).nextTracks = receiverIndex == 1 ? ONLY_AUDIO : new Tracks(true, true);
        cluster.waitUntil(() -> getCamera(0).connectionCount == 2);
        getCamera(0).tracks = new Tracks(true, true);

        runSeconds(70);

        assertRecording();
        assertThat(servers)
                .allMatch(server ->
                        server.getLastConnection(formatUrl(0)).findTracks().hasVideo());
    }

    @Test
    void successorRecordsCameraThatNeverHadVideo() throws Exception {
        getCamera(0).tracks = ONLY_AUDIO;
        startRecording(2, 1, 1);

        getReceiver(0).node.cutPower();
        runSeconds(70);

        assertRecording();
        assertThat(getCamera(0).connectionCount).isEqualTo(2);
    }

    @Test
    void anotherSourceNeedsNoVideo() throws Exception {
        startRecording(2, 1, 1);

        getCamera(1).tracks = ONLY_AUDIO;
        changeFeed(Operation.UPDATE, createChange(0).setSource(ByteString.copyFromUtf8(formatUrl(1))));
        runSeconds(15);
        assertRecording();
        getReceiver(0).node.cutPower();
        runSeconds(15);

        assertRecording();
    }

    @Test
    void resumedFeedNeedsNoVideo() throws Exception {
        startRecording(1, 1, 1);

        changeFeed(Operation.UPDATE, createChange(0).setIsPaused(true));
        runSeconds(5);
        getCamera(0).tracks = ONLY_AUDIO;
        changeFeed(Operation.UPDATE, createChange(0).setIsPaused(false));
        runSeconds(15);

        assertRecording();
    }

    /** The writer of a feed with two receivers loses 4 s of audio. */
    private List<Integer> listMissingAudioFrames(boolean isVideoLost) throws Exception {
        getCamera(0).sendsAudio = true;
        getCamera(0).tracks = new Tracks(true, true);
        startRecording(2, 1, 2);
        SimulatedCamera.Connection connection = getReceiver(0).getLastConnection(formatUrl(0));
        int firstNumber = connection.nextFrameNumber;
        int frameCount = 20;

        connection.firstAudioFrameNumber = firstNumber + frameCount;
        connection.dropFrames(isVideoLost ? frameCount : 0);
        runSeconds(20);
        checkFootage();

        return listMissingAudioFrames(firstNumber - frameCount, firstNumber + 2 * frameCount);
    }
}
