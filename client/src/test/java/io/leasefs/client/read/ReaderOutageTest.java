package io.leasefs.client.read;

import static io.leasefs.testkit.Envelope.matchMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
    void followerThatPausesAndReconnectsContinuesWithoutLeader() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        AsyncReader follower = openReader(PATH);
        followNextFlush(writer, follower);
        for (int second = 0; second < 90; second++) {
            cluster.waitForResult(writerClient.getAsyncClient().createDirectory("/edit-" + second, false));
            flushNext(writer, 100);
            cluster.runFor(Duration.ofSeconds(1));
        }

        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        for (int second = 0; second < 110; second++) {
            if (second % 30 == 0) {
                resetReaderConnections();
            }
            followNextFlush(writer, follower);
        }
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
    }

    @Test
    void followerThatLagsBehindChunkSwitchContinuesWithoutLeader() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        AsyncReader follower = openReader(PATH);
        cluster.waitForResult(follower.waitForData(0));
        for (int index = 0; index < 5; index++) {
            flushNext(writer, CHUNK_BYTES / 2);
            cluster.runFor(Duration.ofMillis(300));
        }
        cluster.runFor(Duration.ofSeconds(2));

        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        followNextFlush(writer, follower);
        assertPromptRead(follower, 0, (int) writer.getPosition());
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
    }

    @Test
    void readWhoseReplicasAllFailOnceContinuesWithoutLeader() throws IOException {
        writerClient.writeFile(PATH, generateBytes(0, 1000));
        cluster.runFor(Duration.ofSeconds(5));
        AsyncReader reader = openReader(PATH);
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        MessageRule heldReads = cluster.getNetwork().holdMessages(matchMessage(ReadRequest.class, request -> true));
        CompletableFuture<Integer> read = reader.read(0, ByteBuffer.allocate(1000));
        cluster.runFor(Duration.ofSeconds(3));
        resetReaderConnections();
        heldReads.removeRule();

        assertThat(cluster.waitForResult(read)).isEqualTo(1000);
        assertPromptRead(reader, 0, 1000);
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
    }

    /** The reads together take minutes on the links of the servers, and must neither fail nor be sent repeatedly. */
    @Test
    void saturatedLinksSlowReadsDownWithoutFailingThem() throws IOException {
        int length = 16 * CHUNK_BYTES;
        int readCount = 300;
        writerClient.writeFile(PATH, generateBytes(0, length));
        cluster.runFor(Duration.ofSeconds(5));
        var sharedTarget = new byte[length];
        AsyncReader reader = openReader(PATH);
        cluster.getChunkServers().forEach(server -> server.getHost().setLinkRate(500e3));
        Duration startTime = getSimulatedTime();

        List<CompletableFuture<Integer>> reads = Stream.generate(() -> reader.read(0, ByteBuffer.wrap(sharedTarget)))
                .limit(readCount)
                .toList();
        while (!reads.stream().allMatch(CompletableFuture::isDone)) {
            cluster.runFor(Duration.ofSeconds(1));
        }

        assertThat(reads).allSatisfy(read -> assertThat(read).isCompletedWithValue(length));
        assertThat(getSimulatedTime().minus(startTime)).isLessThan(Duration.ofMinutes(5));
    }

    @Test
    void responseInTransitOutlastsOperationTimeoutWhileOtherReadsComplete() throws IOException {
        writerClient.writeFile(PATH, generateBytes(0, CHUNK_BYTES));
        writerClient.writeFile("/other", generateBytes(0, 1000));
        cluster.runFor(Duration.ofSeconds(5));
        AsyncReader reader = openReader(PATH);
        MessageRule droppedReads = cluster.getNetwork()
                .dropMessages(matchMessage(ReadRequest.class, request -> request.getFileId() == reader.getFileId()));
        CompletableFuture<Integer> read = reader.read(0, ByteBuffer.allocate(CHUNK_BYTES));
        cluster.runFor(readerClient.getConfig().operationTimeout().minusSeconds(3));
        assertThat(readerClient.readFile("/other")).hasSize(1000);

        cluster.getChunkServers().forEach(server -> server.getHost().setLinkRate(CHUNK_BYTES / 8.0));
        droppedReads.removeRule();

        assertThat(cluster.waitForResult(read)).isEqualTo(CHUNK_BYTES);
    }

    @Test
    void closeFailsRefreshThatWaits() throws IOException {
        startRecording(writerClient, PATH);
        AsyncReader reader = openReader(PATH);
        cluster.getNetwork().holdMessages(matchMessage(PipelineRequest.class, PipelineRequest::hasQuery));
        CompletableFuture<Long> refresh = reader.refreshLength();
        cluster.runFor(Duration.ofMillis(100));

        reader.close();
        cluster.runFor(Duration.ofMillis(1));

        assertThat(refresh).isCompletedExceptionally();
    }

    @Test
    void refusesReadOnlyTarget() throws IOException {
        writerClient.writeFile(PATH, generateBytes(0, 1000));
        AsyncReader reader = openReader(PATH);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> reader.read(0, ByteBuffer.allocate(1000).asReadOnlyBuffer()));
    }

    @Test
    void chunkLocationsLeaveNoReaderThatCallsLeader() throws IOException {
        writerClient.writeFile(PATH, generateBytes(0, 1000));
        cluster.waitForResult(readerClient.getAsyncClient().getChunkLocations(PATH, 0, 1000));

        MessageRule lists =
                cluster.getNetwork().holdMessages(matchMessage(MetadataRequest.class, MetadataRequest::hasListChunks));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(lists.getMatchCount()).isZero();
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

    private void resetReaderConnections() {
        cluster.getChunkServers()
                .forEach(server -> cluster.getNetwork().resetConnections(readerClient.getHost(), server.getHost()));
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
