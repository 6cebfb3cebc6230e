package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.ChunkServerFixture.PIPELINE_ID;
import static io.leasefs.chunkserver.ChunkServerFixture.TERM;
import static io.leasefs.chunkserver.ChunkServerFixture.VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerFixture.Server;
import io.leasefs.chunkserver.ChunkServerFixture.Writer;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.testkit.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The limits that a server with many replicas and several disks meets. */
final class FullServerTest {
    @Test
    void stopsTakingReplicasAtHeapLimitAndResumesAfterDeletion() {
        ChunkServerSettings settings = createSettings(1 << 20, 2400);
        assertThat(settings.computeMaxReplicaCount(2)).isEqualTo(3);
        var fixture = new ChunkServerFixture(settings);
        fixture.writeSealedChunk(0, 100);
        fixture.writeSealedChunk(1, 100);
        Writer writer = fixture.writeChunk(2, 100);

        fixture.waitUntil(() -> fixture.head.getReports().usage.getAvailableBytes() == 0);

        assertThat(fixture.openWriter(fixture.describeCreate(3))
                        .waitForFailure()
                        .getCode())
                .isEqualTo(ErrorCode.NO_SPACE);
        writer.sendRange(100, 200);
        fixture.waitUntil(() -> writer.acknowledged.getFlushPoint() == 200);
        for (Server server : new Server[] {fixture.head, fixture.middle, fixture.tail}) {
            server.getReports().sendCommand(TERM, ReplicaCommandTest.createDelete(0, 0));
            fixture.waitUntil(() -> server.getReports().usage.getAvailableBytes() > 0);
        }
        fixture.writeSealedChunk(4, 100);
    }

    @Test
    void verifiesAtFenceWhatStartUpDidNotRead() {
        var fixture = new ChunkServerFixture(createSettings(1 << 20, 1L << 30));
        fixture.writeChunk(0, 1_040_000);
        fixture.head.restartServer();
        fixture.scheduler.runFor(Duration.ofSeconds(2));
        fixture.head.flipBit(500_000);
        fixture.head.restartServer();

        FenceResult result = fixture.head.fenceReplica(0, PIPELINE_ID, VERSION + 1);

        assertThat(result.hasDamage()).isTrue();
        assertThat(result.getDurable().getEndOffset()).isLessThan(500_000);
    }

    @Test
    void defaultHeapHoldsTwelveFullDisks() {
        assertThat(createSettings(1 << 20, 2L << 30).computeMaxReplicaCount(12)).isGreaterThan(12 * 375_000);
    }

    /** One rate limit for the server would need 21 s. */
    @Test
    void scrubsEachDiskAtFullRate() {
        var fixture = new ChunkServerFixture(createSettings(100_000, 1L << 30));
        for (int chunkIndex = 0; chunkIndex < 8; chunkIndex++) {
            fixture.writeSealedChunk(chunkIndex, 300_000);
        }
        fixture.head.host.crashProcess();
        for (SimulatedDisk disk : fixture.head.disks) {
            fixture.head.listReplicaPaths(disk).forEach(path -> disk.flipBit(path, 1000));
        }
        fixture.head.restartServer();

        fixture.scheduler.runFor(Duration.ofSeconds(13));

        assertThat(fixture.head.getReports().replicas.values()).hasSize(8);
        for (int chunkIndex = 0; chunkIndex < 8; chunkIndex++) {
            assertThat(fixture.head.getReports().getState(chunkIndex)).isEqualTo(ReplicaState.CORRUPT);
        }
    }

    private static ChunkServerSettings createSettings(long scrubBytesPerSecond, long heapBytes) {
        return new ChunkServerSettings(
                Duration.ofSeconds(1), scrubBytesPerSecond, 1 << 20, 128 << 20, 16_384, heapBytes, 0);
    }
}
