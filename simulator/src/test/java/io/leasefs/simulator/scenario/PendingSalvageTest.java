package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.leasefs.client.FootageClient;
import io.leasefs.client.read.AsyncReader;
import io.leasefs.protocol.CaptureRuns;
import io.leasefs.protocol.CaptureTime;
import io.leasefs.protocol.error.UnauthenticatedException;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.FileHealth;
import io.leasefs.protocol.wire.ListDirectory;
import io.leasefs.protocol.wire.ListFootage;
import io.leasefs.protocol.wire.MetadataRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What readers and checks see of a file that was open at the backup, while its salvage waits for a dead server. */
class PendingSalvageTest extends RestoreFixture {
    private long captureMillis;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void runsCoverTheBytesBetweenLastSealAndBackup(boolean flushesAfterBackup) throws IOException {
        ByteString backup = recordUntilBackup(flushesAfterBackup ? CHUNK_BYTES + 1000 : 1000);
        Range<Long> backedUpRange = Range.closedOpen(0L, (long) writtenBytes.length);
        if (flushesAfterBackup) {
            flushFrame(1000);
        }

        startRestore(backup);
        assertThat(listFootageRanges().encloses(backedUpRange)).isTrue();

        skipAbsentServers();
        waitForSalvage();
        assertThat(listFootageRanges().asRanges()).containsExactly(Range.closedOpen(0L, (long) writtenBytes.length));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void servesProvenBytesOfChunkThatWasSealedAfterBackup(boolean isFootageReader) throws IOException {
        ByteString backup = recordUntilBackup(1000);
        byte[] expectedBytes = writtenBytes;
        flushFrame(1000);
        closeAndBackUp();
        startRestore(backup);
        runForSeconds(5);

        AsyncReader reader = cluster.waitForResult(
                isFootageReader
                        ? new FootageClient(client.getAsyncClient())
                                .openReader(cluster.getFile(PATH).id())
                        : client.getAsyncClient().openPrefix(PATH));
        var bytes = new byte[expectedBytes.length];
        cluster.waitForResult(reader.read(0, ByteBuffer.wrap(bytes)));

        assertThat(bytes).isEqualTo(expectedBytes);
        assertThat(reader.isLengthLowerBound()).isTrue();
        assertThat(cluster.waitForResult(reader.readCaptureMarks(0, bytes.length)))
                .isNotEmpty();
        assertThat(cluster.isFileClosed(PATH)).isFalse();
    }

    @Test
    void countsReplicasThatWereSealedAfterBackup() throws IOException {
        ByteString backup = recordUntilBackup(1000);
        closeAndBackUp();
        runForSeconds(10);

        startRestore(backup);
        runForSeconds(10);

        assertThat(cluster.isFileClosed(PATH)).isFalse();
        assertThat(getHealth())
                .isEqualTo(FileHealth.newBuilder().setChunkCount(1).build());
        assertThat(getStatus().getStorage().getUnderReplicatedChunkCount()).isZero();
        assertThat(getStatus().getStorage().getSingleReplicaChunkCount()).isZero();
    }

    @Test
    void reportsFlushedBytesWithoutReplicaAsMissingOnceAbsentServersAreSkipped() throws IOException {
        ByteString backup = recordUntilBackup(1000);
        closeAndBackUp();
        cluster.waitForResult(writerClient.getAsyncClient().deletePathPermanently(PATH, false));
        runForSeconds(10);
        startRestore(backup);

        skipAbsentServers();
        runForSeconds(10);

        assertThat(getHealth().getMissingChunkCount()).isOne();
        assertThat(getStatus().getAlertsList())
                .anyMatch(alert -> alert.getKind().equals("recovery_data_missing"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void tokenFromAfterBackupIsSuspendedUntilTokensAreResumed(boolean hasBackupToken) throws IOException {
        startCluster(1, OPTIONS);
        if (hasBackupToken) {
            createToken("earlier");
        }
        ByteString backup = cluster.takeBackup();
        Token token = createToken("later");

        startRestore(backup);
        assertThat(getRefusal(token)).contains(UnauthenticatedException.SUSPENSION_MESSAGE);

        runAdminCommand(AdminRequest.newBuilder().setResumeTokens(Empty.getDefaultInstance()));
        assertThat(getRefusal(token)).isEqualTo("the token is unknown or revoked");
    }

    private Token createToken(String name) throws IOException {
        return cluster.waitForResult(
                writerClient.getAsyncClient().createToken(name, Set.of(Permission.READ), List.of("/")));
    }

    private String getRefusal(Token token) throws IOException {
        return cluster.waitForResult(new DirectConnection(cluster, cluster.waitForLeader())
                        .sendRequest(token, MetadataRequest.newBuilder().setStatPath("/")))
                .getFailure()
                .getMessage();
    }

    private ByteString recordUntilBackup(int byteCount) throws IOException {
        startCluster(1, OPTIONS.withServerCounts(1, 4));
        client = writerClient;
        cluster.getChunkServers().getLast().crashProcess();
        runForSeconds(5);
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
        writer = writerClient.createFile(PATH);
        captureMillis = writer.getAsyncWriter().getWallClockMillis();
        flushFrame(byteCount);
        runForSeconds(2);
        flushFrame(1000);
        runForSeconds(5);
        return requestBackup();
    }

    private void flushFrame(int byteCount) throws IOException {
        writer.getAsyncWriter().startPacket(new CaptureTime(1000 * captureMillis, true, writtenBytes.length == 0));
        flushBytes(byteCount);
    }

    private RangeSet<Long> listFootageRanges() throws IOException {
        RangeSet<Long> ranges = TreeRangeSet.create();
        long fromMillis = captureMillis - 10;
        sendRequest(MetadataRequest.newBuilder()
                        .setListFootage(ListFootage.newBuilder()
                                .setPath(PATH)
                                .setFromMillis(fromMillis)
                                .setToMillis(captureMillis)))
                .getFootagePage()
                .getFilesList()
                .stream()
                .flatMap(file -> file.getRunsList().stream())
                .filter(run -> CaptureRuns.overlapsRange(run, fromMillis, captureMillis))
                .forEach(run -> ranges.add(Range.closedOpen(run.getStartOffset(), run.getEndOffset())));
        return ranges;
    }

    private FileHealth getHealth() throws IOException {
        return sendRequest(MetadataRequest.newBuilder()
                        .setList(ListDirectory.newBuilder().setPath(PATH).setIncludeHealth(true)))
                .getListing()
                .getEntries(0)
                .getHealth();
    }
}
