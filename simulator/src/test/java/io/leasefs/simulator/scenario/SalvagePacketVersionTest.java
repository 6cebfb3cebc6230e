package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Packets of version 2 record their lease and capture time. For version 1, a salvage has only the replicas' versions. */
class SalvagePacketVersionTest extends RestoreFixture {
    private static final int FIRST_LEASE_BYTES = 1000;

    @ParameterizedTest
    @CsvSource({"false, 70000", "true, 70000", "false, 150000", "true, 150000"})
    void keepsARecoveredLeaseOfVersion1InOneFile(boolean isOpenAtBackup, int flushByteCount) throws IOException {
        startUnfinalizedCluster();

        restoreBackup(writeTwoLeases(isOpenAtBackup, flushByteCount));

        if (isOpenAtBackup) {
            assertThat(readSalvagedFiles().keySet()).isEmpty();
            assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        } else {
            assertThat(readSalvagedFiles().keySet()).singleElement().asString().endsWith("-0");
            assertThat(readSalvagedFiles().values()).containsExactly(ByteString.copyFrom(writtenBytes));
        }
    }

    @Test
    void separatesBytesOfVersion1ThatARecoveryCutFromTheNextLease() throws IOException {
        startUnfinalizedCluster();
        writer = writerClient.createFile(PATH);
        flushBytes(FIRST_LEASE_BYTES);
        ByteString backup = cluster.takeBackup();
        byte[] cutBytes = cluster.generateBytes(128 << 10);
        writer.writeBytes(Bytes.concat(cutBytes, new byte[1]));
        runForSeconds(3);
        SimulatedChunkServer staleServer = cluster.getPipeline(PATH).getLast();
        writerClient.crashProcess();
        staleServer.crashProcess();
        client = cluster.createClient();
        assertThat(client.recoverLease(PATH)).isEqualTo(FIRST_LEASE_BYTES);
        byte[] appendedBytes = cluster.generateBytes(2 * CHUNK_BYTES);
        writer = client.appendFile(PATH);
        writer.writeBytes(appendedBytes);
        writer.closeFile();
        runForSeconds(3);
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        staleServer.startProcess();

        restoreBackup(backup);

        assertThat(client.readFile(PATH)).isEqualTo(writtenBytes);
        assertThat(readSalvagedFiles().values())
                .containsExactly(ByteString.copyFrom(cutBytes), ByteString.copyFrom(appendedBytes));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void givesEachLeaseOfVersion2ItsOwnFile(boolean isOpenAtBackup) throws IOException {
        startCluster(1, OPTIONS);
        ByteString backup = writeTwoLeases(isOpenAtBackup, 70_000);
        FileInode file = cluster.getFile(PATH);
        ByteString bytes = ByteString.copyFrom(writtenBytes);

        restoreBackup(backup);

        String appendPath = "/salvaged/%d-%d-%d%s"
                .formatted(file.id(), file.epoch() - 1, FIRST_LEASE_BYTES, isOpenAtBackup ? "-recording" : "");
        String firstPath = isOpenAtBackup ? PATH : "/salvaged/%d-%d-0".formatted(file.id(), file.epoch() - 2);
        assertThat(readSalvagedFiles().keySet()).contains(appendPath).hasSize(isOpenAtBackup ? 1 : 2);
        assertThat(ByteString.copyFrom(client.readFile(appendPath))).isEqualTo(bytes.substring(FIRST_LEASE_BYTES));
        assertThat(ByteString.copyFrom(client.readFile(firstPath))).isEqualTo(bytes.substring(0, FIRST_LEASE_BYTES));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsCaptureTimesThroughSalvageRepairAndASecondSalvage(boolean isOpenAtBackup) throws IOException {
        startRecording(1);
        if (!isOpenAtBackup) {
            flushBytes(FIRST_LEASE_BYTES);
        }
        ByteString backup = isOpenAtBackup ? cluster.takeBackup() : closeAndBackUp();
        if (!isOpenAtBackup) {
            writer = writerClient.appendFile(PATH);
            writtenBytes = new byte[0];
        }
        Map<Long, CaptureTime> expectedTimes = new TreeMap<>();
        for (int index = 0; index < 5; index++) {
            var time = new CaptureTime(index + 1, index % 2 == 0, index % 3 == 0);
            expectedTimes.put((long) writtenBytes.length, time);
            writer.getAsyncWriter().startPacket(time);
            flushBytes(70_000);
        }

        // The second restore finds only the repaired copies of the first salvage.
        for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
            restoreBackup(backup);
            deleteUnknownReplicas();
            runForSeconds(30);
            String path = isOpenAtBackup
                    ? PATH
                    : Iterables.getOnlyElement(readSalvagedFiles().keySet());
            for (SimulatedChunkServer server : cluster.getChunkServers()) {
                replaceDisks(List.of(server));
                runForSeconds(15);
                cluster.waitUntil(() -> cluster.isFullyReplicated(path));
            }

            assertThat(readSalvagedFiles().keySet()).hasSize(isOpenAtBackup ? 0 : 1);
            assertThat(client.readFile(path)).isEqualTo(writtenBytes);
            assertThat(readCaptureTimes(cluster.getFile(path).id())).isEqualTo(expectedTimes);
        }
    }

    @Test
    void repeatsLostFinalizationBeforeItSalvagesPacketsOfVersion2() throws IOException {
        startUnfinalizedCluster();
        client = writerClient;
        writerClient.writeFile("/earlier", new byte[1]);
        ByteString backup = cluster.takeBackup();
        runAdminCommand(AdminRequest.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance()));
        runForSeconds(3);
        writerClient.writeFile(PATH, new byte[1]);

        restoreBackup(backup);

        assertThat(cluster.getCommittedState().getClusterVersion()).isEqualTo(ClusterVersions.VERSION_1);
    }

    private void startUnfinalizedCluster() {
        cluster = new SimulatedCluster(new Scheduler(1), OPTIONS);
        cluster.startLogWithPreviousRelease();
        cluster.startServers();
        writerClient = cluster.createClient();
    }

    /** Closes one lease and recovers a second of several chunks, which leaves three consecutive versions. Returns the backup. */
    private ByteString writeTwoLeases(boolean isOpenAtBackup, int flushByteCount) throws IOException {
        writerClient.writeFile("/earlier", new byte[1]);
        ByteString backup = cluster.takeBackup();
        writer = writerClient.createFile(PATH);
        flushBytes(FIRST_LEASE_BYTES);
        backup = isOpenAtBackup ? cluster.takeBackup() : backup;
        writer.closeFile();
        writer = writerClient.appendFile(PATH);
        for (int index = 0; index < 5; index++) {
            flushBytes(flushByteCount);
        }
        flushBytes(1000);
        runForSeconds(3);
        writerClient.crashProcess();
        assertThat(cluster.createClient().recoverLease(PATH)).isEqualTo(writtenBytes.length);
        runForSeconds(3);
        return backup;
    }

    private Map<Long, CaptureTime> readCaptureTimes(long fileId) {
        Map<Long, CaptureTime> timesByOffset = new TreeMap<>();
        for (SimulatedDisk disk : listDisks(0)) {
            for (String path : disk.listFileSizes().keySet()) {
                ByteBuf bytes = Unpooled.wrappedBuffer(disk.readFile(path));
                for (int index = 0; index < bytes.writerIndex(); index++) {
                    if (Packets.hasValidHeader(bytes, index) && Packets.getFileId(bytes, index) == fileId) {
                        CaptureTime time = Packets.findCaptureTime(bytes, index);
                        if (time != null) {
                            timesByOffset.put(Packets.getStartOffset(bytes, index), time);
                        }
                    }
                }
            }
        }
        return timesByOffset;
    }
}
