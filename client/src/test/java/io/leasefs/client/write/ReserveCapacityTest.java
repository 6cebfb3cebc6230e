package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.read.AsyncReader;
import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.ExpectedFailure;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Feeds and followers during 120 s without a leader. Rates are divided by 1,024, as the fixture's chunk size is. */
class ReserveCapacityTest extends SimulatedClientFixture {
    /** Corresponds to 40 Mbit/s. */
    private static final int FLUSH_BYTES = 5_000_000 / 1024;

    private static final int OUTAGE_SECONDS = 120;

    ReserveCapacityTest() {
        super(ClusterOptions.DEFAULT.withServerCounts(3, 9));
    }

    @AfterEach
    void resumeMetadataServers() {
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
    }

    @Test
    void steadyFeedAndItsFollowerOutlastOutage() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        recordFeed(writer, FLUSH_BYTES, 30);
        AsyncReader follower = openFollower();
        follower.waitForData(writer.getPosition());
        recordFeed(writer, FLUSH_BYTES, 1);

        pauseMetadataServers();

        assertFollowerSeesEveryFlush(writer, follower);
    }

    @Test
    void fileThatWasOpenedAheadOutlastsOutage() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        recordFeed(writer, FLUSH_BYTES, 30);
        AsyncWriter nextWriter = writerClient.createFile(PATH + ".next").getAsyncWriter();
        cluster.waitForResult(nextWriter.reserveChunks());
        recordFeed(writer, FLUSH_BYTES, 5);

        pauseMetadataServers();
        recordFeed(writer, FLUSH_BYTES, 2);
        writer.close();

        recordFeed(nextWriter, FLUSH_BYTES, OUTAGE_SECONDS - 2);
    }

    @Test
    void feedWhoseRateRisesOutlastsOutage() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        recordFeed(writer, FLUSH_BYTES / 10, 30);

        pauseMetadataServers();

        recordFeed(writer, FLUSH_BYTES, OUTAGE_SECONDS);
    }

    @Test
    void followerOutlastsOutageThatFollowsLoggingOfReserves() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.runFor(Duration.ofMillis(800));
        AsyncReader follower = openFollower();
        cluster.waitForResult(follower.waitForData(0));
        CompletableFuture<Long> length = follower.waitForData(writer.getPosition());
        cluster.runFor(Duration.ofMillis(100));
        // The second flush gives the writer its rate, for which it logs reserves within the follower's list interval.
        flushNext(writer, FLUSH_BYTES);
        cluster.waitForResult(length);
        cluster.runFor(Duration.ofMillis(500));

        pauseMetadataServers();

        assertFollowerSeesEveryFlush(writer, follower);
    }

    @Test
    void followerLearnsOfChunksThatWereLoggedBeforeFirstFlush() throws IOException {
        AsyncWriter writer = writerClient.createFile(PATH).getAsyncWriter();
        writeNext(writer, 1);
        cluster.runFor(Duration.ofSeconds(1));
        AsyncReader follower = openFollower();
        CompletableFuture<Long> visibleLength = follower.waitForData(0);
        cluster.runFor(Duration.ofSeconds(1));
        cluster.getNetwork().holdMessages(Envelope.matchMessage(MetadataRequest.class, MetadataRequest::hasListChunks));
        // The first chunk stays open until the second is logged.
        MessageRule delay = cluster.getNetwork().holdMessages(matchAcknowledgementTo(writerClient));
        writeNext(writer, CHUNK_BYTES);
        CompletableFuture<Long> flush = writer.flush();
        cluster.waitUntil(() -> cluster.getFile(PATH).chunkCount() > 1);
        cluster.runFor(Duration.ofMillis(20));

        delay.removeRule();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(visibleLength).isCompletedWithValue(cluster.waitForResult(flush));
        cluster.getNetwork().removeRules();
    }

    @Test
    @ExpectedFailure("until its reserves are logged a feed has one chunk, which takes 100 Mbit/s for 85 s")
    void fastestFeedOutlastsOutageThatFollowsItsFirstFlushAtOnce() throws IOException {
        AsyncWriter writer = writerClient.createFile(PATH).getAsyncWriter();
        flushNext(writer, 1000);

        pauseMetadataServers();

        recordFeed(writer, FLUSH_BYTES * 5 / 2, OUTAGE_SECONDS);
    }

    @Test
    @ExpectedFailure("the follower of a file without chunks knows no head that could announce the first")
    void followerOfEmptyFileOutlastsOutageThatFollowsItsFirstChunks() throws IOException {
        AsyncWriter writer = writerClient.createFile(PATH).getAsyncWriter();
        AsyncReader follower = openFollower();
        follower.waitForData(0);
        cluster.runFor(Duration.ofSeconds(2));
        cluster.waitForResult(writer.reserveChunks());

        pauseMetadataServers();

        assertFollowerSeesEveryFlush(writer, follower);
    }

    private AsyncReader openFollower() throws IOException {
        return cluster.waitForResult(readerClient.getAsyncClient().openFile(PATH));
    }

    private void pauseMetadataServers() {
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
    }

    private void assertFollowerSeesEveryFlush(AsyncWriter writer, AsyncReader follower) throws IOException {
        for (int second = 0; second < OUTAGE_SECONDS; second++) {
            CompletableFuture<Long> visibleLength = follower.waitForData(writer.getPosition());
            long flushedLength = flushNext(writer, FLUSH_BYTES);
            cluster.runFor(Duration.ofSeconds(1));
            assertThat(visibleLength)
                    .as("the follower's length in second %d", second)
                    .isCompletedWithValue(flushedLength);
        }
    }

    private void recordFeed(AsyncWriter writer, int bytesPerSecond, int durationSeconds) {
        for (int second = 0; second < durationSeconds; second++) {
            writeNext(writer, bytesPerSecond);
            CompletableFuture<Long> flush = writer.flush();
            cluster.runFor(Duration.ofSeconds(1));
            assertThat(flush).as("the flush of second %d", second).isCompleted();
        }
    }
}
