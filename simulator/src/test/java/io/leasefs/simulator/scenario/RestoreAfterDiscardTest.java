package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.ACKNOWLEDGEMENT;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static io.leasefs.simulator.scenario.Messages.matchEdit;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lost log has given up bytes that the backup lists, by a permanent deletion or an accepted loss. */
class RestoreAfterDiscardTest extends RestoreFixture {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsUncutTailThatIsLastCopyOfDeletedChunk(boolean isClosedAtBackup) throws IOException {
        List<SimulatedChunkServer> members = startRecordingWithHeldAcknowledgements();
        flushBytes(100);
        if (isClosedAtBackup) {
            writer.closeFile();
        }
        runForSeconds(2);
        assertThat(cluster.getFile(PATH).extents().getEndOffset(0)).isEqualTo(100);

        restoreAfterDeletion(requestBackup(), members.getLast());

        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
    }

    /** A decommission gives the sealed extent three other replicas long before the salvage reads the tail. */
    @Test
    void keepsUncutTailWhileTheSalvageWaits() throws IOException {
        SimulatedChunkServer survivor = startRecordingWithHeldAcknowledgements().getLast();
        flushBytes(100);
        runForSeconds(2);
        ByteString backup = requestBackup();
        var chunkId = new ChunkId(cluster.getFile(PATH).id(), 0);
        deleteFileWithoutServer(survivor);
        startRestore(backup);
        cluster.getChunkServers().stream()
                .filter(server -> !server.equals(survivor))
                .findFirst()
                .orElseThrow()
                .crashProcess();
        runAdminCommand(AdminRequest.newBuilder()
                .setDecommissionServerName(survivor.getHost().getName()));
        runForSeconds(60);
        assertThat(cluster.listSealedReplicaHolders(chunkId)).hasSize(3);
        assertThat(cluster.isFileClosed(PATH)).isFalse();

        skipAbsentServers();

        assertThat(readRecoveredFile()).isEqualTo(writtenBytes);
    }

    @Test
    void keepsUncutHeadThatIsLastCopyOfDeletedChunk() throws IOException {
        startRecordingWithHeldAcknowledgements();
        SimulatedChunkServer survivor =
                cluster.getMembers(cluster.getFile(PATH).getOpenChunks().get(1)).getLast();
        cluster.getNetwork().dropMessages(matchEdit(edit -> edit.hasSealChunks()));
        flushBytes(100);
        flushBytes(100);
        writerClient.crashProcess();
        cluster.createClient().recoverLease(PATH);
        assertThat(cluster.getFile(PATH).extents().getEndOffset(0)).isEqualTo(200);

        restoreAfterDeletion(cluster.takeBackup(), survivor);

        assertThat(readRange(100, 200)).isEqualTo(Arrays.copyOfRange(writtenBytes, 100, 200));
        assertThat(getStatus().getStorage().getMissingChunkCount()).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void copyOfCutChunkIsNotCurrentInEarlierBackup(boolean isClosedAtBackup) throws IOException {
        startCluster(1, OPTIONS.withServerCounts(3, 12));
        client = cluster.createClient();
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        runForSeconds(1);
        flushBytes(CHUNK_BYTES);
        flushBytes(CHUNK_BYTES);
        runForSeconds(2);
        ByteString backup = isClosedAtBackup ? closeAndBackUp() : requestBackup();
        if (isClosedAtBackup) {
            writer = writerClient.appendFile(PATH);
            flushBytes(100);
        }
        SealedExtents extents = cluster.getFile(PATH).extents();
        var cutChunkId = new ChunkId(cluster.getFile(PATH).id(), 0);
        assertThat(extents.getEndOffset(0)).isGreaterThan(1000);
        writerClient.crashProcess();
        List<SimulatedChunkServer> pipeline = cluster.getPipeline(PATH);
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(new ChunkId(cutChunkId.fileId(), 1));
        replaceDisks(holders);
        replaceDisks(pipeline);
        runForSeconds(2);
        cluster.waitForResult(client.getAsyncClient().startLeaseRecovery(PATH));
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        acceptLossOnceAllowed();
        byte[] keptBytes = Arrays.copyOf(writtenBytes, 1000);
        assertThat(client.readFile(PATH)).isEqualTo(keptBytes);
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
        runForSeconds(15);
        replaceHolders(cutChunkId);
        assertThat(client.readFile(PATH)).isEqualTo(keptBytes);

        startRestore(backup);
        runForSeconds(30);
        if (!cluster.isFileClosed(PATH)) {
            acceptLossOnceAllowed();
        }
        waitForSalvage();
        deleteUnknownReplicas();
        runForSeconds(15);

        if (isClosedAtBackup) {
            assertThat(getStatus().getStorage().getMissingChunkCount()).isEqualTo(extents.getCount());
            assertThat(readSalvagedFiles().values()).containsExactly(ByteString.copyFrom(keptBytes));
        } else {
            assertThat(getStatus().getStorage().getMissingChunkCount()).isZero();
            assertThat(client.readFile(PATH)).isEqualTo(keptBytes);
        }
    }

    @Test
    void deletesLostReplicasOfDeletedFileOnServersThatWereSilent() throws IOException {
        startRecording(1);
        ByteString backup = closeAndBackUp();
        writer = writerClient.appendFile(PATH);
        flushBytes(100);
        closeAndBackUp();
        ChunkId chunkId = getLastChunkId();
        restoreBackup(backup);
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(chunkId);
        assertThat(holders).hasSize(3);
        holders.forEach(SimulatedNode::pauseProcess);
        runForSeconds(3);

        cluster.waitForResult(client.getAsyncClient().deletePathPermanently(PATH, false));
        runForSeconds(1);
        holders.forEach(SimulatedNode::resumeProcess);
        runForSeconds(10);

        assertThat(cluster.listSealedReplicaHolders(chunkId)).isEmpty();
    }

    /** Returns the members of chunk 0. They store the next flush, but a hedge commits it in chunk 1. No seal reaches a server. */
    private List<SimulatedChunkServer> startRecordingWithHeldAcknowledgements() throws IOException {
        startRecording(1);
        flushBytes(100);
        runForSeconds(1);
        areSealsLost = true;
        List<SimulatedChunkServer> members = cluster.getPipeline(PATH);
        cluster.getNetwork()
                .holdMessages(
                        ACKNOWLEDGEMENT.and(matchSource(members.getFirst())).and(matchDestination(writerClient)));
        return members;
    }

    /** Deletes the file from all servers but {@code survivor}, and restores {@code backup}. */
    private void restoreAfterDeletion(ByteString backup, SimulatedChunkServer survivor) throws IOException {
        deleteFileWithoutServer(survivor);
        restoreBackup(backup);
    }

    private void deleteFileWithoutServer(SimulatedChunkServer survivor) throws IOException {
        survivor.crashProcess();
        cluster.waitForResult(cluster.createClient().getAsyncClient().deletePathPermanently(PATH, false));
        runForSeconds(10);
        cluster.getNetwork().removeRules();
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        survivor.startProcess();
    }

    private byte[] readRange(int startOffset, int endOffset) throws IOException {
        AsyncReader reader = cluster.waitForResult(client.getAsyncClient().openFile(PATH));
        var buffer = ByteBuffer.allocate(endOffset - startOffset);
        cluster.waitForResult(reader.read(startOffset, buffer));
        return buffer.array();
    }
}
