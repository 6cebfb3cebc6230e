package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A power loss of all three members keeps the last packet of a write, and loses a sector of an earlier one on each. */
class ReorderedWriteTest extends ScenarioFixture {
    private static final int SECTOR_BYTES = 512;
    private static final int PATTERN_BYTES = 32;
    private static final int ACKNOWLEDGED_BYTES = 1000;
    private static final int HOLE_OFFSET = 10_000;

    private Recording recording;
    private List<SimulatedChunkServer> pipeline;
    private boolean isPowerRestored;

    @ParameterizedTest
    @CsvSource({"1, 5000", "2, 0"})
    void closesBeforeUnacknowledgedFlushesWithHoleOnAllMembers(int flushCount, int holeDistance) throws IOException {
        crashDuringFlushes(flushCount);
        for (int index = 0; index < pipeline.size(); index++) {
            zeroSector(pipeline.get(index), HOLE_OFFSET + index * holeDistance);
        }

        assertFileClosesWithUnprovenEnd();
    }

    /** No checksum tells damage from an unwritten sector, so the content of a hole does not matter. */
    @Test
    void closesBeforeUnacknowledgedFlushIfOneHoleIsNoUnwrittenSector() throws IOException {
        crashDuringFlushes(1);
        pipeline.subList(0, 2).forEach(member -> zeroSector(member, HOLE_OFFSET));
        flipBit(pipeline.getLast(), getPattern(HOLE_OFFSET), 0);

        assertFileClosesWithUnprovenEnd();
    }

    /** The lost replica may have been the only intact one of an acknowledged flush. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void waitsForOperatorIfMembersAreWiped(int wipedCount) throws IOException {
        crashDuringFlushes(1);
        pipeline.forEach(member -> zeroSector(member, HOLE_OFFSET));
        pipeline.subList(0, wipedCount).forEach(member -> member.replaceDisks(member.getDisks()));

        assertRecoveryWaitsForOperator();
        runAdminCommand(AdminRequest.newBuilder().setAcceptDataLossPath(PATH));

        assertFileClosesWithUnprovenEnd();
    }

    /** The first flush is a full packet, whose damaged header hides that it is a flush point. The leader never learns of it. */
    @Test
    void waitsForOperatorIfLaterHeaderStatesThatHoleWasAcknowledged() throws IOException {
        startClusterWithLargeChunks();
        recording.flushBytes(Packets.MAX_PAYLOAD_BYTES);
        recording.flushBytes(ACKNOWLEDGED_BYTES);
        recording.getClient().crashProcess();
        cluster.getServers().forEach(SimulatedNode::cutPower);
        pipeline.forEach(member -> flipBit(member, getPattern(ACKNOWLEDGED_BYTES), -Packets.HEADER_BYTES / 2));
        cluster.getServers().forEach(SimulatedNode::startProcess);

        assertRecoveryWaitsForOperator();
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
    }

    private void assertFileClosesWithUnprovenEnd() throws IOException {
        pipeline.forEach(SimulatedNode::startProcess);

        assertThat(client.recoverLease(PATH)).isEqualTo(ACKNOWLEDGED_BYTES);
        assertThat(client.readFile(PATH)).isEqualTo(Arrays.copyOf(recording.getWrittenBytes(), ACKNOWLEDGED_BYTES));
        assertThat(client.getStatus(PATH).isEndUnproven()).isTrue();
    }

    private void startClusterWithLargeChunks() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withSettings(
                new MetadataSettings(
                        1 << 20,
                        SETTINGS.leaseTimeout(),
                        SETTINGS.deadServerTimeout(),
                        SETTINGS.partitionHoldTimeout()),
                ClusterOptions.DEFAULT.chunkServerSettings()));
        recording = startRecording(ACKNOWLEDGED_BYTES);
        pipeline = recording.getPipeline();
    }

    /** Crashes the writer before it hedges, and each member at the sync of the last packet. The first flush has two packets. */
    private void crashDuringFlushes(int flushCount) throws IOException {
        startClusterWithLargeChunks();
        for (int index = 0; index < flushCount; index++) {
            var _ = recording.startFlush(index == 0 ? 100_000 : 1000);
        }
        byte[] lastBytes = getPattern(recording.getWrittenBytes().length - PATTERN_BYTES);
        for (SimulatedChunkServer member : pipeline) {
            getDisk(member).setLatency(Duration.ofMillis(10), Duration.ofMillis(11));
            getDisk(member).observeOperations(operation -> {
                if (!isPowerRestored
                        && operation.type() == SimulatedDisk.Operation.Type.SYNC_FILE
                        && findStoredBytes(member, lastBytes).isPresent()) {
                    member.crashProcess();
                }
            });
        }
        cluster.runFor(Duration.ofMillis(5));
        recording.getClient().crashProcess();
        waitUntil(() -> pipeline.stream().noneMatch(SimulatedNode::isAlive), 1);
        isPowerRestored = true;
    }

    private void assertRecoveryWaitsForOperator() throws IOException {
        pipeline.forEach(SimulatedNode::startProcess);
        var _ = startRecovery();
        runForSeconds(15);

        assertThat(getLeaderStatus().getAlertsList()).extracting(Alert::getKind).contains("recovery_data_missing");
    }

    private byte[] getPattern(int offset) {
        return Arrays.copyOfRange(recording.getWrittenBytes(), offset, offset + PATTERN_BYTES);
    }

    private void zeroSector(SimulatedChunkServer server, int offset) {
        byte[] pattern = getPattern(offset);
        String path = findStoredBytes(server, pattern).orElseThrow();
        int position = Bytes.indexOf(getDisk(server).readFile(path), pattern);
        try (var file = getDisk(server).mountDisk().openFile(path)) {
            file.writeBytes(position - position % SECTOR_BYTES, ByteBuffer.allocate(SECTOR_BYTES));
        } catch (IOException error) {
            throw new AssertionError(error);
        }
    }
}
