package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code --skip-absent-servers} for servers that fall silent during a salvage, and are not declared dead. */
class SkippedServerTest extends RestoreFixture {
    private static final Duration DEAD_SERVER_TIMEOUT = Duration.ofHours(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void salvageProceedsWithoutSilentHolder(boolean restartsLeader) throws IOException {
        List<SimulatedChunkServer> holders = restoreBackupFromBeforeFile();
        holders.getFirst().crashProcess();
        runForSeconds(20);
        assertThat(getStatus().getStorage().hasSalvage()).isTrue();

        skipAbsentServers();
        if (restartsLeader) {
            cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
            runForSeconds(20);
            assertThat(getStatus().getAlertsList())
                    .filteredOn(alert -> alert.getKind().equals("salvage_pending"))
                    .singleElement()
                    .matches(alert -> alert.getRemedy().contains("declare-dead")
                            && !alert.getRemedy().contains("--skip"));
            runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        }
        waitForSalvage();

        assertThat(readSalvagedFiles().values()).containsExactly(ByteString.copyFrom(writtenBytes));
    }

    @Test
    void keepsAndSalvagesReplicasOfSkippedHoldersThatResume() throws IOException {
        List<SimulatedChunkServer> holders = restoreBackupFromBeforeFile();
        holders.forEach(SimulatedNode::pauseProcess);
        runForSeconds(20);
        skipAbsentServers();
        waitForSalvage();
        assertThat(readSalvagedFiles()).isEmpty();
        deleteUnknownReplicas();
        runForSeconds(5);

        holders.forEach(SimulatedNode::resumeProcess);
        runForSeconds(10);
        waitForSalvage();

        assertThat(readSalvagedFiles().values()).containsExactly(ByteString.copyFrom(writtenBytes));
    }

    /** Returns the holders of the file's only chunk, once they have reported it and before the salvage copies it. */
    private List<SimulatedChunkServer> restoreBackupFromBeforeFile() throws IOException {
        MetadataSettings settings = OPTIONS.metadataSettings();
        startCluster(
                1,
                OPTIONS.withServerCounts(1, 7)
                        .withSettings(
                                new MetadataSettings(
                                        CHUNK_BYTES, settings.leaseTimeout(), DEAD_SERVER_TIMEOUT, DEAD_SERVER_TIMEOUT),
                                OPTIONS.chunkServerSettings()));
        ByteString backup = cluster.takeBackup();
        writer = writerClient.createFile(PATH);
        flushBytes(1000);
        closeAndBackUp();
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(getLastChunkId());
        startRestore(backup);
        runForSeconds(1);
        assertThat(getStatus().getStorage().getIsViewComplete()).isTrue();
        return holders;
    }
}
