package io.leasefs.metadata.report;

import static io.leasefs.metadata.namespace.StateDriver.createSeal;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.metadata.storage.StorageManager;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.report.SliceWriter;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ServerEndpoint;
import io.leasefs.protocol.wire.ServerHeartbeat;
import io.leasefs.protocol.wire.ServerHello;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A full report that reaches a follower before the log entries that its sender has seen. */
class EarlyReportTest {
    private static final long STORAGE_ID = 7;
    private static final long SEEN_INDEX = 5000;

    private final EventLoop loop = new InlineLoop();
    private final StateDriver driver = new StateDriver();
    private final StorageManager storage =
            new StorageManager(loop, loop, MetadataSettings.DEFAULT, driver.getState(), new LocationStore());
    private final ConnectionListener<ReportMessage> listener = storage.acceptConnection(new DiscardingConnection(loop));
    private final SliceWriter slice = new SliceWriter();
    private long sealedDigest;

    EarlyReportTest() throws IOException {}

    @ParameterizedTest
    @CsvSource({"10, 1", "1000, 0"})
    void findsEveryReplicaOnceTheLogIsReplayed(int unappliedChunkCount, int expectedEarlyReportCount)
            throws IOException {
        FileLease growingFile = driver.createFile("/growing", 0);
        FileLease laterFile = driver.createFile("/later", 0);
        appendChunks(growingFile, 0, 5);
        appendChunks(laterFile, 0, 5);
        addReplicas(growingFile, 5 + unappliedChunkCount);
        addReplicas(laterFile, 5);

        sendFullReport(LogPosition.newBuilder().setIndex(SEEN_INDEX));
        assertThat(storage.countReportedServers()).isEqualTo(expectedEarlyReportCount);

        appendChunks(growingFile, 5, 5 + unappliedChunkCount);
        while (driver.getState().getAppliedIndex() < SEEN_INDEX) {
            driver.applyEdit(Edit.newBuilder()
                    .setRegisterServer(ChunkServerRecord.newBuilder()
                            .setStorageId(STORAGE_ID)
                            .setName("server")
                            .setAddress("server:1")));
            storage.onEntryApplied();
        }

        // A wrong digest would have closed the stream.
        assertThat(storage.countReportedServers()).isOne();
        for (FileInode file : List.of(driver.getFile("/growing"), driver.getFile("/later"))) {
            for (int chunkIndex = 0; chunkIndex < file.chunkCount(); chunkIndex++) {
                assertThat(storage.getLocationReader().getLocations(file, chunkIndex))
                        .extracting(ServerEndpoint::getStorageId)
                        .containsExactly(STORAGE_ID);
            }
        }
    }

    @Test
    void holdsTheReportOfALaterGeneration() {
        sendFullReport(LogPosition.newBuilder().setGeneration(1));

        assertThat(storage.countReportedServers()).isZero();
    }

    private void appendChunks(FileLease lease, int startIndex, int endIndex) throws IOException {
        for (int chunkIndex = startIndex; chunkIndex < endIndex; chunkIndex++) {
            driver.addChunk(lease, chunkIndex);
            driver.sealChunks(lease, 0, createSeal(chunkIndex, chunkIndex, chunkIndex + 1));
        }
    }

    private void addReplicas(FileLease lease, int chunkCount) {
        for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
            slice.addReplica(lease.getFileId(), chunkIndex, lease.getEpoch());
            sealedDigest ^= ChunkId.computeDigest(lease.getFileId(), chunkIndex);
        }
    }

    private void sendFullReport(LogPosition.Builder seenPosition) {
        ServerHello.Builder hello = ServerHello.newBuilder()
                .setSupportedVersion(ClusterVersions.CURRENT_VERSION)
                .setName("server")
                .setEndpoint(
                        ServerEndpoint.newBuilder().setStorageId(STORAGE_ID).setAddress("server:1"));
        Stream.of(
                        ReportMessage.newBuilder().setHello(hello),
                        ReportMessage.newBuilder().setSlice(slice.buildSlice(true)),
                        ReportMessage.newBuilder()
                                .setHeartbeat(ServerHeartbeat.newBuilder().setSealedDigest(sealedDigest)))
                .forEach(message ->
                        listener.onMessage(message.setSeenPosition(seenPosition).build(), Unpooled.EMPTY_BUFFER));
    }
}
