package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A server cannot tell a last write that its device has replaced with zeros from one that never happened. A recovery
 * therefore does not take the length of a restarted server for the file's while another member may still answer.
 */
class ZeroedLastWriteTest extends ScenarioFixture {
    private static final int FLUSH_BYTES = 10_000;
    private static final int FLUSH_COUNT = 5;
    private static final int PATTERN_BYTES = 32;

    @ParameterizedTest
    @CsvSource({"0, false, false", "1, true, false", "2, false, true", "0, true, true"})
    void keepsLastFlushThatOneLateMemberHolds(int survivorIndex, boolean wipesMember, boolean damagesSurvivor)
            throws IOException {
        Recording recording = startRecording(FLUSH_BYTES);
        for (int index = 1; index < FLUSH_COUNT; index++) {
            recording.flushBytes(FLUSH_BYTES);
        }
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        recording.getClient().crashProcess();
        pipeline.forEach(SimulatedNode::crashProcess);
        SimulatedChunkServer survivor = pipeline.get(survivorIndex);
        List<SimulatedChunkServer> otherMembers =
                pipeline.stream().filter(member -> !member.equals(survivor)).toList();
        for (SimulatedChunkServer member : otherMembers) {
            zeroFirstBlock(member, getPattern(recording, FLUSH_COUNT - 1));
        }
        if (wipesMember) {
            otherMembers.getLast().replaceDisks(otherMembers.getLast().getDisks());
        }
        if (damagesSurvivor) {
            byte[] pattern = getPattern(recording, 1);
            String path = findStoredBytes(survivor, pattern).orElseThrow();
            getDisk(survivor).flipBit(path, Bytes.indexOf(getDisk(survivor).readFile(path), pattern));
        }
        otherMembers.forEach(SimulatedNode::startProcess);

        cluster.runFor(SETTINGS.deadServerTimeout().multipliedBy(2));
        assertThat(recording.getFile().isRecovering()).isTrue();
        survivor.startProcess();

        assertThat(client.recoverLease(PATH)).isEqualTo(FLUSH_COUNT * FLUSH_BYTES);
        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    @Test
    void marksFileIfLastWriteIsZeroedOnAllMembersAndLeaderHasForgottenIt() throws IOException {
        Recording recording = startRecording(FLUSH_BYTES);
        recording.flushBytes(FLUSH_BYTES);
        recording.getClient().crashProcess();
        cluster.getServers().forEach(SimulatedNode::crashProcess);
        for (SimulatedChunkServer member : recording.getPipeline()) {
            zeroFirstBlock(member, getPattern(recording, 1));
        }
        cluster.getServers().forEach(SimulatedNode::startProcess);

        assertThat(client.recoverLease(PATH)).isEqualTo(FLUSH_BYTES);
        assertThat(client.getStatus(PATH).isEndUnproven()).isTrue();
        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
    }

    private static byte[] getPattern(Recording recording, int flushIndex) {
        int offset = flushIndex * FLUSH_BYTES;
        return Arrays.copyOfRange(recording.getWrittenBytes(), offset, offset + PATTERN_BYTES);
    }

    /** In a log, that block holds the table of the batch. In a replica file, the bytes before the packet stay. */
    private static void zeroFirstBlock(SimulatedChunkServer server, byte[] pattern) throws IOException {
        String path = findStoredBytes(server, pattern).orElseThrow();
        int position = Bytes.indexOf(getDisk(server).readFile(path), pattern);
        int startPosition = position;
        try (DiskFile file = getDisk(server).mountDisk().openFile(path)) {
            file.writeBytes(startPosition, ByteBuffer.allocate(Disk.BLOCK_BYTES));
            file.sync();
        }
    }
}
