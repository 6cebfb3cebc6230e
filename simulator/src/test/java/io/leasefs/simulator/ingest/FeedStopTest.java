package io.leasefs.simulator.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.ChangeFeeds.Operation;
import io.leasefs.testkit.ExpectedFailure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A feed is paused or removed while one of its receivers is cut off. */
class FeedStopTest extends IngestFixture {
    @ParameterizedTest
    @CsvSource({
        "UPDATE, 1, 1, false, 0", "REMOVE, 1, 1, false, 0", "UPDATE, 1, 1, true, 0", "REMOVE, 1, 1, true, 20",
        "UPDATE, 1, 1, false, 200", "UPDATE, 2, 1, false, 20", "REMOVE, 2, 2, true, 1", "UPDATE, 2, 2, false, 20"
    })
    void storesOnlyFramesFromBeforeStop(
            Operation operation, int serverCount, int receiverCount, boolean isIsolated, int delaySeconds)
            throws Exception {
        startRecording(serverCount, 1, receiverCount);
        int firstNumber = getFrameNumber();
        if (isIsolated) {
            var _ = cluster.isolateNode(getReceiver(0).node);
        } else {
            getReceiver(0).cutOffFrom(cluster.getMetadataServers());
        }
        runSeconds(delaySeconds);

        int stopNumber = getFrameNumber();
        changeFeed(operation, createChange(0).setIsPaused(true));
        runSeconds(6);
        int lateNumber = getFrameNumber();
        runSeconds(34);
        cluster.removePartitions();
        runSeconds(90);

        assertThat(listFrames())
                .containsAll(IntStream.range(firstNumber, stopNumber).boxed().toList())
                .allMatch(number -> number < lateNumber);
        assertThat(servers).allMatch(server -> server.getSpoolCount() == 0);
    }

    @Test
    void keepsAllFramesOfFeedThatIsResumed() throws Exception {
        startRecording(1, 1, 1);
        servers.getFirst().cutOffFrom(cluster.getMetadataServers());

        changeFeed(Operation.UPDATE, createChange(0).setIsPaused(true));
        runSeconds(20);
        changeFeed(Operation.UPDATE, createChange(0).setIsPaused(false));
        runSeconds(20);
        cluster.removePartitions();
        runSeconds(30);

        checkFootage();
    }

    @Test
    void keepsAllFramesOfOtherFeed() throws Exception {
        startRecording(1, 2, 1);
        checkers.removeLast();
        servers.getFirst().cutOffFrom(cluster.getMetadataServers());

        changeFeed(Operation.REMOVE, createChange(1));
        runSeconds(40);
        cluster.removePartitions();
        runSeconds(30);

        checkFootage();
    }

    @Test
    @ExpectedFailure("only the leader that has logged a stop knows its time")
    void pauseOutlastsChangeOfLeader() throws Exception {
        startRecording(1, 1, 1);
        servers.getFirst().cutOffFrom(cluster.getMetadataServers());

        changeFeed(Operation.UPDATE, createChange(0).setIsPaused(true));
        runSeconds(15);
        int lateNumber = getFrameNumber();
        cluster.crashLeader();
        runSeconds(25);
        cluster.removePartitions();
        runSeconds(90);

        assertThat(listFrames()).allMatch(number -> number < lateNumber);
    }

    private int getFrameNumber() {
        return SimulatedCamera.getFrameNumber(cluster.getScheduler().getNanoTime());
    }
}
