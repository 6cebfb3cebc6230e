package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.chunkserver.store.journal.Journal;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A file whose salvage waits for an operator delays no other file. */
class StuckSalvageTest extends RestoreFixture {
    @Test
    void salvagesOtherFilesWhileOneLacksFlushedBytes() throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 3));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        SimulatedClient.BlockingWriter otherWriter = writerClient.createFile("/other");
        ByteString backup = cluster.takeBackup();
        flushBytes(1000);
        byte[] otherBytes = cluster.generateBytes(1000);
        otherWriter.writeAndFlush(otherBytes);
        byte[] newerBytes = cluster.generateBytes(1000);
        writerClient.writeFile("/newer", newerBytes);
        closeAndBackUp();
        cluster.getChunkServers().forEach(server -> flipBit(server, 1000));
        cluster.getChunkServers().forEach(SimulatedNode::restartProcess);

        startRestore(backup);
        runForSeconds(30);

        assertThat(cluster.isFileClosed(PATH)).isFalse();
        assertThat(cluster.isFileClosed("/other")).isTrue();
        assertThat(client.readFile("/other")).isEqualTo(otherBytes);
        assertThat(readSalvagedFiles().values()).containsExactly(ByteString.copyFrom(newerBytes));
    }

    @Test
    void salvageOfOpenFileLeavesTheHeadroom() throws IOException {
        startCluster(
                1,
                OPTIONS.withServerCounts(1, 3)
                        .withSettings(
                                OPTIONS.metadataSettings(),
                                OPTIONS.chunkServerSettings().withJournalBytes(Journal.MIN_SIZE_BYTES)));
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        ByteString backup = cluster.takeBackup();
        flushBytes(40 * CHUNK_BYTES);
        closeAndBackUp();
        cluster.getChunkServers().forEach(server -> server.getDisks().getFirst().limitFreeBytes(20L * CHUNK_BYTES));

        startRestore(backup);
        runForSeconds(60);

        assertThat(cluster.isFileClosed(PATH)).isFalse();
        assertThat(getStatus().getStorage().getServersList())
                .allSatisfy(server -> assertThat(server.getAvailableBytes()).isGreaterThan(7L * CHUNK_BYTES));

        cluster.getChunkServers().forEach(server -> server.getDisks().getFirst().resetCapacity());
        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }
}
