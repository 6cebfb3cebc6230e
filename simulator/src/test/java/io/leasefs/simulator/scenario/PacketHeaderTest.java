package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.Packets;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** What a writer's packet headers state on the disks. */
class PacketHeaderTest extends ScenarioFixture {
    private AsyncWriter writer;
    private Recording recording;

    /** The writes exceed the stream's buffer, so most calls wait behind a blocked write. */
    @Test
    void storesEachCaptureTimeOfOneFlushAtItsOffsetAndCopiesIt() throws IOException {
        openWriter(cluster.createClient(config -> config.withStreamBufferBytes(128 << 10)));
        Map<Long, CaptureTime> expectedTimes = new TreeMap<>();
        for (int length : new int[] {1, 100, 65_536, 70_000, 65_300, 140, 1, 200_000, 5, 65_536, 9}) {
            long offset = recording.getWrittenBytes().length;
            expectedTimes.put(offset, new CaptureTime(1000L * (offset + 1), offset % 2 == 0, offset % 3 == 0));
            writer.startPacket(expectedTimes.get(offset));
            recording.writeBytes(length);
        }
        recording.flushBytes(0);
        recording.closeFile();
        waitForReplication(PATH);
        for (SimulatedChunkServer server : listLocations(0)) {
            server.cutPower();
            server.replaceDisks(server.getDisks());
            server.startProcess();
            runForSeconds(5);
            waitForReplication(PATH);
        }

        assertThat(readHeaders(Packets::findCaptureTime)).isEqualTo(expectedTimes);
    }

    @Test
    void statesOnlyFlushPointsThatAreAcknowledged() throws IOException {
        openWriter(cluster.createClient());
        recording.flushBytes(100);
        var _ = recording.startFlush(100);
        recording.flushBytes(100);
        recording.flushBytes(100);

        assertThat(readHeaders(Packets::getAcknowledgedFlushPoint))
                .containsExactly(entry(0L, 0L), entry(100L, 100L), entry(200L, 100L), entry(300L, 300L));
        assertThat(readHeaders(Packets::getEpoch).values())
                .containsOnly(recording.getFile().epoch());
    }

    @Test
    void endsChunkAtItsPacketLimit() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withSettings(
                new MetadataSettings(
                        1 << 20,
                        SETTINGS.leaseTimeout(),
                        SETTINGS.deadServerTimeout(),
                        SETTINGS.partitionHoldTimeout()),
                ClusterOptions.DEFAULT.chunkServerSettings()));
        openWriter(cluster.createClient());
        for (int offset = 0; offset < Packets.MAX_CHUNK_PACKET_COUNT + 10; offset++) {
            writer.startPacket(new CaptureTime(1000L * (offset + 1), offset % 2 == 0, offset % 3 == 0));
            recording.writeBytes(1);
            if (offset % 10_000 == 0) {
                recording.flushBytes(0);
            }
        }
        recording.closeFile();

        assertThat(recording.getFile().extents().getEndOffset(0)).isEqualTo(Packets.MAX_CHUNK_PACKET_COUNT - 1);
    }

    private void openWriter(SimulatedClient newClient) throws IOException {
        writer = newClient.createFile(PATH).getAsyncWriter();
        recording = trackRecording(newClient, writer);
    }

    /** Returns each value that is not null by the offset of its packet. */
    private <T> Map<Long, T> readHeaders(BiFunction<ByteBuf, Integer, T> decoder) {
        Map<Long, T> valuesByOffset = new TreeMap<>();
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            for (String path : getDisk(server).listFileSizes().keySet()) {
                ByteBuf bytes = Unpooled.wrappedBuffer(getDisk(server).readFile(path));
                for (int index = 0; index < bytes.writerIndex(); index++) {
                    if (Packets.hasValidHeader(bytes, index)
                            && Packets.getFileId(bytes, index) == recording.getFileId()
                            && Packets.hasValidPayload(bytes, index)
                            && decoder.apply(bytes, index) != null) {
                        valuesByOffset.put(Packets.getStartOffset(bytes, index), decoder.apply(bytes, index));
                    }
                }
            }
        }
        return valuesByOffset;
    }
}
