package io.leasefs.client.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open readers while there is no leader, and while disks are slow. */
class ReaderOutageTest extends SimulatedClientFixture {
    private static final Duration MAX_WAIT = Duration.ofMillis(300);

    /** The outage begins at each phase of the renewals and of the grants' expiry. */
    @ParameterizedTest
    @ValueSource(ints = {1, 19, 29, 44, 59, 75})
    void idleReaderAndFollowerContinueFor120SecondsWithoutLeader(int openSeconds) throws IOException {
        writerClient.writeFile("/closed", generateBytes(0, 120_000));
        AsyncWriter writer = startRecording(writerClient, PATH);
        AsyncReader reader = openReader("/closed");
        AsyncReader follower = openReader(PATH);
        for (int second = 0; second < openSeconds; second++) {
            cluster.waitForResult(writerClient.getAsyncClient().createDirectory("/edit-" + second, false));
            followNextFlush(writer, follower);
        }

        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        for (int second = 0; second < 120; second++) {
            assertPromptRead(reader, second * 1000L, 1000);
            followNextFlush(writer, follower);
        }
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);

        cluster.runFor(Duration.ofSeconds(5));
        assertPromptRead(reader, 0, 1000);
    }

    @Test
    void listsChunksAheadOfReaderBeforeItNeedsThem() throws IOException {
        writerClient.writeFile(PATH, generateBytes(0, 300 * CHUNK_BYTES));
        AsyncReader reader = openReader(PATH);
        assertPromptRead(reader, 250L * CHUNK_BYTES, 1000);
        cluster.runFor(Duration.ofSeconds(21));

        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        assertPromptRead(reader, 299L * CHUNK_BYTES, 1000);
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
    }

    /** The slow reads at first raise the reader's own hedge timeout above the limit. */
    @Test
    void slowDisksHoldNoReadButServeItIfNoOtherReplicaDoes() throws IOException {
        startRecording(writerClient, PATH);
        List<SimulatedDisk> disks = cluster.getPipeline(PATH).stream()
                .map(server -> server.getDisks().getFirst())
                .toList();
        AsyncReader reader = openReader(PATH);
        disks.forEach(disk -> disk.setLatency(Duration.ofMillis(400), Duration.ofMillis(400)));
        for (int index = 0; index < 10; index++) {
            readRange(reader, 0, 1000);
        }

        for (SimulatedDisk fastDisk : disks) {
            disks.forEach(disk -> disk.setLatency(Duration.ofMillis(400), Duration.ofMillis(400)));
            fastDisk.setLatency(Duration.ofMillis(10), Duration.ofMillis(10));
            cluster.runFor(Duration.ofSeconds(3));
            assertPromptRead(reader, 0, 1000);
        }
    }

    private void followNextFlush(AsyncWriter writer, AsyncReader follower) throws IOException {
        long offset = writer.getPosition();
        long length = flushNext(writer, 100);
        assertThat(cluster.waitForResult(follower.waitForData(offset))).isEqualTo(length);
        assertPromptRead(follower, offset, 100);
        cluster.runFor(Duration.ofSeconds(1));
    }

    private AsyncReader openReader(String path) throws IOException {
        return cluster.waitForResult(readerClient.getAsyncClient().openFile(path));
    }

    private void assertPromptRead(AsyncReader reader, long offset, int length) throws IOException {
        Duration startTime = getSimulatedTime();
        readRange(reader, offset, length);
        assertThat(getSimulatedTime().minus(startTime)).isLessThan(MAX_WAIT);
    }

    private void readRange(AsyncReader reader, long offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        cluster.waitForResult(reader.read(offset, buffer));
        assertThat(buffer.array()).isEqualTo(generateBytes(offset, length));
    }
}
