package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.ChunkServerFixture.PIPELINE_ID;
import static io.leasefs.chunkserver.ChunkServerFixture.TERM;
import static io.leasefs.chunkserver.ChunkServerFixture.VERSION;
import static io.leasefs.chunkserver.TestPackets.FILE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerFixture.Server;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.wire.DeleteReplica;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReplicaView;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.SealReplica;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A restarted server that has not yet verified an unsealed replica. */
final class UnverifiedReplicaTest {
    /** Takes several steps of a verification. */
    private static final int CHUNK_BYTES = 5_000_000;

    private final ChunkServerFixture fixture = new ChunkServerFixture(
            new ChunkServerSettings(Duration.ofMinutes(10), 16 << 20, 1 << 20, 64 << 20, 16_384));
    private final Server server = fixture.head;
    private boolean isVerificationBlocked;

    @Test
    void takesNewChunksAndReportsOldReplicaAsUnverified() {
        restartWithBlockedVerification();

        fixture.writeChunk(1, 1000);

        assertThat(getReport(0).getIsUnverified()).isTrue();
        assertThat(getReport(0).getPipelineId()).isEqualTo(PIPELINE_ID);
        assertThat(getReport(0).getIsDamaged()).isFalse();
        assertThat(server.getReports().usage.getHasProvisionalInventory()).isTrue();
        assertThat(server.queryReplica(0, PIPELINE_ID).getState()).isEqualTo(ReplicaView.State.RESTARTED);
        finishVerification();
        fixture.waitUntil(() -> !server.getReports().usage.getHasProvisionalInventory());
    }

    @Test
    void answersNoFenceBeforeVerificationAndAcceptsNextTerm() {
        restartWithBlockedVerification();

        sendCommand(ReportCommand.newBuilder()
                .addFences(FenceReplica.newBuilder()
                        .setFileId(FILE_ID)
                        .setPipelineId(PIPELINE_ID)
                        .setVersion(VERSION + 1)));
        server.getReports().sendCommand(TERM + 1, ReportCommand.newBuilder());
        fixture.waitUntil(() -> server.getReports().acceptedTerm == TERM + 1);

        assertThat(server.getReports().fenceResults).isEmpty();
        finishVerification();
        assertThat(getReport(0).getVersion()).isEqualTo(VERSION);
    }

    @Test
    void fenceWaitsForVerification() {
        restartWithBlockedVerification();
        unblockVerificationSoon();

        FenceResult result = server.fenceReplica(0, PIPELINE_ID, VERSION + 1);

        assertThat(result.getDurable().getFlushPoint()).isEqualTo(CHUNK_BYTES);
        assertThat(result.getIsContinuous()).isFalse();
    }

    @Test
    void readWaitsForVerificationAndNeverDeniesReplica() {
        restartWithBlockedVerification();

        assertThat(server.readChunk(0, PIPELINE_ID, VERSION, CHUNK_BYTES)).isEqualTo(ErrorCode.UNAVAILABLE);
        unblockVerificationSoon();
        assertThat(server.readChunk(0, PIPELINE_ID, VERSION, CHUNK_BYTES)).isNull();
    }

    /** A leader of release 0.4.0 takes an unverified replica for one whose packets are not reported yet. */
    @Test
    void sealBeforeVerificationDoesNotMakeReplicaStale() {
        restartWithBlockedVerification();

        sendCommand(ReportCommand.newBuilder()
                .addSeals(SealReplica.newBuilder()
                        .setFileId(FILE_ID)
                        .setVersion(VERSION)
                        .setEndOffset(CHUNK_BYTES)));
        finishVerification();

        assertThat(server.sealReplica(0, VERSION, CHUNK_BYTES)).isEqualTo(ReplicaState.SEALED);
    }

    @Test
    void deleteOfSeeminglyEmptyReplicaKeepsItsPackets() {
        restartWithBlockedVerification();
        unblockVerificationSoon();

        sendCommand(ReportCommand.newBuilder()
                .addDeletes(DeleteReplica.newBuilder().setFileId(FILE_ID).setPipelineId(PIPELINE_ID)));
        fixture.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(server.readChunk(0, PIPELINE_ID, VERSION, CHUNK_BYTES)).isNull();
    }

    @Test
    void laterAttemptDoesNotReplaceUnverifiedReplica() {
        restartWithBlockedVerification();
        unblockVerificationSoon();

        assertThat(fixture.openWriter(fixture.describeCreate(0).setAttempt(6).setPipelineId(PIPELINE_ID + 1))
                        .waitForFailure()
                        .getCode())
                .isEqualTo(ErrorCode.ALREADY_EXISTS);

        assertThat(server.readChunk(0, PIPELINE_ID, VERSION, CHUNK_BYTES)).isNull();
    }

    @Test
    void findsDamageAfterFirstStep() {
        fixture.writeChunk(0, CHUNK_BYTES);
        server.flipBit(3_000_000);

        server.restartServer();

        assertThat(getReport(0).getIsDamaged()).isTrue();
        assertThat(getReport(0).getDurable().getEndOffset()).isBetween(2_900_000L, 3_000_000L);
        assertThat(server.fenceReplica(0, PIPELINE_ID, VERSION + 1).getDamage().getLaterExtentsList())
                .singleElement()
                .satisfies(extent -> assertThat(extent.getFlushPoint()).isEqualTo(CHUNK_BYTES));
    }

    @Test
    void replicaThatIsUnverifiedWhenItsDiskFailsIsOffline() {
        restartWithBlockedVerification();
        server.disks.stream()
                .filter(disk -> !server.listReplicaPaths(disk).isEmpty())
                .forEach(disk -> disk.setFailed(true));
        server.waitForState(0, ReplicaState.REMOVED);

        assertThat(server.fenceReplica(0, PIPELINE_ID, VERSION + 1).getIsOffline())
                .isTrue();
        server.disks.forEach(disk -> disk.setFailed(false));
        server.waitForState(0, ReplicaState.UNSEALED);
        finishVerification();
    }

    /** A lack of file descriptors postpones a verification. */
    private void restartWithBlockedVerification() {
        fixture.writeChunk(0, CHUNK_BYTES);
        server.destageReplicas();
        isVerificationBlocked = true;
        server.disks.forEach(disk ->
                disk.setOpenFault(path -> isVerificationBlocked && path.startsWith("replicas/" + FILE_ID + "_0_")
                        ? new ResourceLimitException("too many open files")
                        : null));
        server.restartWithoutVerification();
        // Replaces the client's connection, which a power loss does not close.
        server.queryReplica(1, PIPELINE_ID);
    }

    private void unblockVerificationSoon() {
        fixture.scheduler.schedule(Duration.ofMillis(500).toNanos(), () -> isVerificationBlocked = false);
    }

    private void finishVerification() {
        isVerificationBlocked = false;
        fixture.waitUntil(() -> !getReport(0).getIsUnverified());
        assertThat(getReport(0).getState()).isEqualTo(ReplicaState.UNSEALED);
        assertThat(getReport(0).getDurable().getFlushPoint()).isEqualTo(CHUNK_BYTES);
    }

    private void sendCommand(ReportCommand.Builder command) {
        server.getReports().sendCommand(TERM, command);
        fixture.scheduler.runFor(Duration.ofMillis(200));
    }

    private ReplicaReport getReport(int chunkIndex) {
        return server.getReports().replicas.get(new ChunkId(FILE_ID, chunkIndex));
    }
}
