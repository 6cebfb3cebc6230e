package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.testkit.ExpectedFailure;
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

/** A power loss of all three members keeps the last packet of a write, and loses a sector of an earlier one on each. */
class ReorderedWriteTest extends ScenarioFixture {
    private static final int SECTOR_BYTES = 512;
    private static final int PATTERN_BYTES = 32;
    private static final int ACKNOWLEDGED_BYTES = 1000;
    private static final int HOLE_OFFSET = 10_000;

    private Recording recording;
    private List<SimulatedChunkServer> pipeline;
    private boolean isPowerRestored;

    @Test
    void closesBeforeUnacknowledgedFlushWithHoleOnAllMembers() throws IOException {
        crashDuringFlushes(1);
        for (int index = 0; index < pipeline.size(); index++) {
            zeroSector(pipeline.get(index), HOLE_OFFSET + index * 5000);
        }
        pipeline.forEach(SimulatedNode::startProcess);

        var _ = startRecovery();
        runForSeconds(15);

        assertThat(cluster.isFileClosed(PATH)).isTrue();
        assertThat(client.readFile(PATH)).isEqualTo(Arrays.copyOf(recording.getWrittenBytes(), ACKNOWLEDGED_BYTES));
    }

    @Test
    void waitsForOperatorIfOneHoleIsNoUnwrittenSector() throws IOException {
        crashDuringFlushes(1);
        pipeline.subList(0, 2).forEach(member -> zeroSector(member, HOLE_OFFSET));
        flipBit(pipeline.getLast(), getPattern(HOLE_OFFSET), 0);

        assertRecoveryWaitsForOperator();
    }

    @Test
    void waitsForOperatorIfOneMemberIsWiped() throws IOException {
        crashDuringFlushes(1);
        pipeline.subList(0, 2).forEach(member -> zeroSector(member, HOLE_OFFSET));
        pipeline.getLast().replaceDisks(pipeline.getLast().getDisks());

        assertRecoveryWaitsForOperator();
    }

    @Test
    void waitsForOperatorIfTwoFlushesFollowTheHole() throws IOException {
        crashDuringFlushes(2);
        pipeline.forEach(member -> zeroSector(member, HOLE_OFFSET));

        assertRecoveryWaitsForOperator();
    }

    @Test
    @ExpectedFailure("a recovery waits for an operator if all members lack the same packet and two flushes follow it")
    void closesBeforeTwoUnacknowledgedFlushesWithHoleOnAllMembers() throws IOException {
        crashDuringFlushes(2);
        pipeline.forEach(member -> zeroSector(member, HOLE_OFFSET));
        pipeline.forEach(SimulatedNode::startProcess);

        var _ = startRecovery();
        runForSeconds(15);
        boolean isClosed = cluster.isFileClosed(PATH);
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));

        assertThat(isClosed).as("file is closed").isTrue();
    }

    /** Crashes the writer before it hedges, and each member at the sync of the last packet. The first flush has two packets. */
    private void crashDuringFlushes(int flushCount) throws IOException {
        startCluster(ClusterOptions.DEFAULT.withSettings(
                new MetadataSettings(
                        1 << 20,
                        SETTINGS.leaseTimeout(),
                        SETTINGS.deadServerTimeout(),
                        SETTINGS.partitionHoldTimeout()),
                ClusterOptions.DEFAULT.chunkServerSettings()));
        recording = startRecording(ACKNOWLEDGED_BYTES);
        pipeline = recording.getPipeline();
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
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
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
