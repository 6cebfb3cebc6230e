package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.commons.support.ReflectionSupport.tryToReadFieldValue;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.client.write.SuspectServers.Cause;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * When a late flush is hedged, and to which reserve. Chunk 0 is active, and chunks 1 and 2 are reserves. Their pipelines share
 * no server. The times are simulated, and include up to 5 ms for the probe of the reserve.
 */
class HedgeTest extends SimulatedClientFixture {
    private final Map<Integer, Long> firstAppendMillisByChunkIndex = new HashMap<>();
    private AsyncWriter writer;
    private WriterGroup group;
    private List<List<SimulatedChunkServer>> pipelines;

    HedgeTest() {
        super(ClusterOptions.DEFAULT
                .withServerCounts(3, 12)
                .withLayout(1, 12)
                .withSettings(
                        new MetadataSettings(
                                16 << 20, Duration.ofSeconds(10), Duration.ofSeconds(30), Duration.ofSeconds(120)),
                        ClusterOptions.DEFAULT.chunkServerSettings()));
    }

    @BeforeEach
    void startWriter() throws Exception {
        int fileIndex = 0;
        do {
            String path = PATH + fileIndex++;
            writer = startRecording(writerClient, path);
            pipelines = cluster.getFile(path).getOpenChunks().stream()
                    .map(cluster::getMembers)
                    .toList();
            assertThat(fileIndex).as("attempts to get three disjoint pipelines").isLessThan(100);
        } while (pipelines.stream().flatMap(List::stream).distinct().count() != 9);
        var chunkWriter = (ChunkWriter) tryToReadFieldValue(AsyncWriter.class.getDeclaredField("writer"), writer)
                .get();
        group = (WriterGroup) tryToReadFieldValue(ChunkWriter.class.getDeclaredField("group"), chunkWriter)
                .get();
    }

    /** A suspicion does not count without a leader, because the reserve that it would spend cannot be replaced. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
        # case                        | bytes   | suspect | no leader | delay
        flush                         | 1000    | false   | false     | 80
        large flush                   | 4000000 | false   | false     | 132
        known suspect                 | 1000    | true    | false     | 20
        reserve cannot be replaced    | 1000    | false   | true      | 320
        suspect without a leader      | 1000    | true    | true      | 320
        """)
    void hedgesAfterDelay(String name, int byteCount, boolean hasSuspect, boolean isLeaderAbsent, long expectedMillis)
            throws IOException {
        // The first large flush raises the limit on the bytes in transit.
        flushNext(writer, byteCount);
        if (isLeaderAbsent) {
            cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
            cluster.waitUntil(group.metadata::isLeaderAbsent);
        }
        if (hasSuspect) {
            addSuspect(0);
        }

        flushOnStalledDisk(byteCount);

        assertHedge(1, expectedMillis);
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
    }

    /** The first hedge starts after 80 ms, and its own delay is 120 ms, or a quarter of that with a suspect. */
    @ParameterizedTest
    @CsvSource({"false, 200", "true, 110"})
    void hedgesALateHedge(boolean hasSuspect, long expectedMillis) throws IOException {
        stallDisk(1);
        cluster.getNetwork().observeSends(envelope -> {
            if (hasSuspect && findAppendedChunkIndex(envelope) == 1) {
                addSuspect(1);
            }
        });

        flushOnStalledDisk(1000);

        assertHedge(1, 80);
        assertHedge(2, expectedMillis);
    }

    @Test
    void skipsReserveWithSuspect() throws IOException {
        addSuspect(1);

        flushOnStalledDisk(1000);

        assertThat(firstAppendMillisByChunkIndex).containsOnlyKeys(0, 2);
        assertHedge(2, 80);
    }

    /** A skipped reserve is lost, so the answer of the second one does not end the wait for the first. */
    @Test
    void waitsForProbeOfFirstReserve() throws IOException {
        MessageRule answers = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(PipelineResponse.class, PipelineResponse::hasMemberStatus)
                        .and(envelope -> envelope.source()
                                .equals(pipelines.get(1).getFirst().getHost())));
        var flush = startFlushOnStalledDisk(1000);
        cluster.runFor(Duration.ofMillis(110));
        answers.removeRule();
        cluster.waitForResult(flush);

        assertThat(firstAppendMillisByChunkIndex).containsOnlyKeys(0, 1);
        assertHedge(1, 110);
    }

    /** Every server is a suspect, so the active pipeline is late after 20 ms, but no reserve or new chunk is better. */
    @Test
    void forgetsOlderSuspectsAfterStallOfFourDelays() throws IOException {
        cluster.getChunkServers().forEach(server -> group.suspects.addSuspect(server.getStorageId(), Cause.DISK));
        cluster.runFor(Duration.ofSeconds(1));

        flushOnStalledDisk(1000);

        // One tick of 25 ms forgets the suspects, and the next one hedges.
        assertThat(firstAppendMillisByChunkIndex.get(1)).isBetween(320L, 375L);
    }

    private void addSuspect(int chunkIndex) {
        group.suspects.addSuspect(pipelines.get(chunkIndex).getLast().getStorageId(), Cause.DISK);
    }

    private void stallDisk(int chunkIndex) {
        pipelines.get(chunkIndex).getLast().getDisks().forEach(disk -> disk.stallFor(Duration.ofHours(1)));
    }

    private void flushOnStalledDisk(int byteCount) throws IOException {
        long expectedLength = writer.getPosition() + byteCount;
        assertThat(cluster.waitForResult(startFlushOnStalledDisk(byteCount))).isEqualTo(expectedLength);
    }

    private CompletableFuture<Long> startFlushOnStalledDisk(int byteCount) {
        stallDisk(0);
        Duration startTime = getSimulatedTime();
        cluster.getNetwork().observeSends(envelope -> {
            int chunkIndex = findAppendedChunkIndex(envelope);
            if (chunkIndex >= 0) {
                firstAppendMillisByChunkIndex.putIfAbsent(
                        chunkIndex, getSimulatedTime().minus(startTime).toMillis());
            }
        });
        writeNext(writer, byteCount);
        return writer.flush();
    }

    /** Returns -1 unless {@code envelope} is the writer's append to the head of one of the three pipelines. */
    private int findAppendedChunkIndex(Envelope envelope) {
        boolean isAppend = envelope.source().equals(writerClient.getHost())
                && envelope.message() instanceof PipelineRequest request
                && request.hasAppend();
        return IntStream.range(0, pipelines.size())
                .filter(index ->
                        isAppend && pipelines.get(index).getFirst().getHost().equals(envelope.destination()))
                .findFirst()
                .orElse(-1);
    }

    private void assertHedge(int chunkIndex, long expectedMillis) {
        assertThat(firstAppendMillisByChunkIndex.get(chunkIndex))
                .as("milliseconds until the first append to chunk %d, of %s", chunkIndex, firstAppendMillisByChunkIndex)
                .isBetween(expectedMillis, expectedMillis + 5);
    }
}
