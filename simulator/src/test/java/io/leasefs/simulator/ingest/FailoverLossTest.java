package io.leasefs.simulator.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import io.leasefs.client.FileStatus;
import io.leasefs.ingest.camera.CameraConnection.Tracks;
import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.testkit.ExpectedFailure;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The footage that another ingest server must supply when the writer fails. */
class FailoverLossTest extends IngestFixture {
    private static final Tracks ONLY_AUDIO = new Tracks(false, true);

    @Test
    void storesAudioThatWriterLostWithItsVideo() throws Exception {
        assertThat(listMissingAudioFrames(true)).isEmpty();
    }

    @Test
    @ExpectedFailure("a second receiver compares only video, and discards the audio that the writer has lost")
    void storesAudioThatWriterLostWithoutItsVideo() throws Exception {
        assertThat(listMissingAudioFrames(false)).isEmpty();
    }

    @Test
    @ExpectedFailure("another server connects only 8 s after the writer has lost the chunk servers")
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

        var content = new StringBuilder();
        for (FileStatus file : listFiles()) {
            content.append(new String(operator.readFile(file.path()), ISO_8859_1));
        }
        return IntStream.range(firstNumber - frameCount, firstNumber + 2 * frameCount)
                .filter(number -> content.indexOf(SimulatedCamera.formatAudioLabel(number)) < 0)
                .boxed()
                .toList();
    }
}
