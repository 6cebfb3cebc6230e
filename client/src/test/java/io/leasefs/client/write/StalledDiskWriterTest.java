package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledDiskWriterTest extends SimulatedClientFixture {
    @Test
    void hedgesSoonerOnceAnotherWriterSuspectsServer() throws IOException {
        List<Long> waitMillis = measureFlushesOnStalledDisk();

        assertThat(waitMillis.getFirst()).isBetween(80L, 120L);
        assertThat(waitMillis.getLast()).isLessThan(80);
    }

    /** A flush takes 65 ms, and so do the probe and the hedge. */
    @Test
    void hedgesSoonerOnSlowNetworkOnceAnotherWriterSuspectsServer() throws IOException {
        cluster.getNetwork().setLatency(Duration.ofMillis(10), Duration.ofMillis(11));
        for (int index = 0; index < 60; index++) {
            startRecording(writerClient, "/warm-up-" + index);
        }

        List<Long> waitMillis = measureFlushesOnStalledDisk();

        assertThat(waitMillis.getFirst()).isLessThan(400);
        assertThat(waitMillis.getLast()).isLessThan(300).isLessThan(waitMillis.getFirst());
    }

    @Test
    void keepsAvoidingReserveOnDiskThatStaysSlow() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        SimulatedChunkServer slowServer =
                cluster.getMembers(cluster.getFile(PATH).getOpenChunks().get(1)).getFirst();
        slowServer.getDisks().forEach(disk -> disk.stallFor(Duration.ofHours(1)));
        SimulatedClient otherClient = cluster.createClient();
        for (int index = 0; index < 6; index++) {
            otherClient.writeFile("/other-" + index, generateBytes(0, 10));
        }
        cluster.runFor(Duration.ofSeconds(30));
        Duration startTime = getSimulatedTime();

        flushNext(writer, CHUNK_BYTES);

        assertThat(getSimulatedTime().minus(startTime)).isLessThan(Duration.ofMillis(40));
    }

    @Test
    void skipsNoReserveOnSlowDiskWithoutLeader() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        SimulatedChunkServer slowServer =
                cluster.getMembers(cluster.getFile(PATH).getOpenChunks().get(1)).getFirst();
        slowServer.getDisks().forEach(disk -> disk.setLatency(Duration.ofMillis(200), Duration.ofMillis(201)));
        for (int index = 0; index < 6; index++) {
            readerClient.writeFile("/other-" + index, generateBytes(0, 10));
        }
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        cluster.runFor(Duration.ofSeconds(10));

        writeNext(writer, 2 * CHUNK_BYTES);
        cluster.waitUntil(writer.flush()::isDone, Duration.ofSeconds(1));

        assertThat(writer.getFlushedLength()).isEqualTo(1000 + 2 * CHUNK_BYTES);
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
    }

    @Test
    void createsFirstChunkAlthoughEveryDiskIsSlow() throws IOException {
        cluster.getChunkServers()
                .forEach(server -> server.getDisks()
                        .forEach(disk -> disk.setLatency(Duration.ofSeconds(5), Duration.ofMillis(5001))));
        AsyncWriter writer = writerClient.createFile(PATH).getAsyncWriter();

        writeNext(writer, 1000);
        var flush = writer.flush();

        cluster.waitUntil(flush::isDone, Duration.ofSeconds(25));
        assertThat(flush).isCompletedWithValue(1000L);
    }

    /** Returns the simulated milliseconds that four writers of one client wait, one after another. */
    private List<Long> measureFlushesOnStalledDisk() throws IOException {
        SimulatedChunkServer stalledServer = cluster.getChunkServers().getFirst();
        List<AsyncWriter> writers = new ArrayList<>();
        for (int index = 0; writers.size() < 4; index++) {
            AsyncWriter writer = startRecording(writerClient, PATH + index);
            if (cluster.getPipeline(PATH + index).contains(stalledServer)) {
                writers.add(writer);
            }
        }
        stalledServer.getDisks().forEach(disk -> disk.stallFor(Duration.ofHours(1)));

        List<Long> waitMillis = new ArrayList<>();
        for (AsyncWriter writer : writers) {
            Duration startTime = getSimulatedTime();
            assertThat(flushNext(writer, 1000)).isEqualTo(2000);
            waitMillis.add(getSimulatedTime().minus(startTime).toMillis());
        }
        return waitMillis;
    }
}
