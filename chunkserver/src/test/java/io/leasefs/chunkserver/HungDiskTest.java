package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.ChunkServerFixture.PIPELINE_ID;
import static io.leasefs.chunkserver.ChunkServerFixture.TERM;
import static io.leasefs.chunkserver.ChunkServerFixture.VERSION;
import static io.leasefs.chunkserver.TestPackets.FILE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerFixture.Server;
import io.leasefs.chunkserver.ChunkServerFixture.Writer;
import io.leasefs.protocol.wire.FenceReplica;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedDisk.Operation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server whose first disk hangs continues with its second. */
final class HungDiskTest {
    private static final Duration FOREVER = Duration.ofDays(1);
    private static final int WRITE_BUFFER_BYTES = 300_000;

    private ChunkServerFixture fixture;
    private Server server;
    private SimulatedDisk disk;

    @BeforeEach
    void startServers() {
        fixture = new ChunkServerFixture(
                new ChunkServerSettings(Duration.ofDays(21), 16 << 20, 64 << 20, WRITE_BUFFER_BYTES, 16_384));
        server = fixture.head;
        disk = server.disks.getFirst();
        server.getReports().sendCommand(TERM, ReportCommand.newBuilder());
        fixture.waitUntil(() -> server.getReports().acceptedTerm == TERM);
    }

    @Test
    void acceptsNewTermOnceDiskWithPendingFenceIsOutOfService() {
        fenceChunksOnHungDisk();

        server.getReports().sendCommand(TERM + 1, ReportCommand.newBuilder());

        fixture.waitUntil(() -> server.getReports().acceptedTerm == TERM + 1);
    }

    @Test
    void acceptsNewTermWithinSecondsOfHang() {
        disk.stallFor(FOREVER);

        server.getReports().sendCommand(TERM + 1, ReportCommand.newBuilder());
        fixture.scheduler.runFor(Duration.ofSeconds(8));

        assertThat(server.getReports().acceptedTerm).isEqualTo(TERM + 1);
    }

    @Test
    void storesChunkAgainWhoseFenceWaitsForHungDisk() {
        fenceChunksOnHungDisk();
        int chunkIndex = server.getReports().getState(0) == ReplicaState.REMOVED ? 0 : 1;

        server.getReports()
                .sendCommand(
                        TERM,
                        ReportCommand.newBuilder()
                                .addCopies(ReplicaCommandTest.createCopy(chunkIndex, 100, fixture.tail)));

        server.waitForState(chunkIndex, ReplicaState.SEALED);
        disk.stallFor(Duration.ZERO);
        fixture.waitUntil(() -> server.getReports().usage.getFailedDisksCount() == 0);
        assertThat(server.readChunk(chunkIndex, 0, VERSION, 100)).isNull();
    }

    @Test
    void failsStreamsOfHungDiskLongBeforeFlushTimeout() {
        List<Writer> writers = List.of(fixture.writeChunk(0, 100), fixture.writeChunk(1, 100));
        disk.stallFor(FOREVER);

        writers.forEach(writer -> writer.sendRange(100, 200));
        fixture.scheduler.runFor(Duration.ofSeconds(7));

        assertThat(writers).filteredOn(writer -> writer.failure != null).hasSize(1);
        assertThat(writers)
                .filteredOn(writer -> writer.acknowledged.getFlushPoint() == 200)
                .hasSize(1);
    }

    @Test
    void createsChunkAgainWhoseCreationWaitsForHungDisk() {
        disk.stallFor(FOREVER);
        long startNanos = fixture.scheduler.getNanoTime();

        for (int chunkIndex = 0; chunkIndex < 2; chunkIndex++) {
            fixture.openWriter(fixture.describeCreate(chunkIndex).setAttempt(1).setPipelineId(1))
                    .stream
                    .close();
        }
        fixture.writeChunk(0, 100);
        fixture.writeChunk(1, 100);

        assertThat(fixture.scheduler.getNanoTime() - startNanos)
                .isLessThan(Duration.ofSeconds(10).toNanos());
    }

    @Test
    void servesWritersWhileHungDiskHoldsAllWriteBuffers() {
        List<Writer> writers = List.of(fixture.writeChunk(0, 100), fixture.writeChunk(1, 100));
        disk.stallFor(FOREVER);
        long startNanos = fixture.scheduler.getNanoTime();
        writers.forEach(writer -> writer.sendRange(100, 2L * WRITE_BUFFER_BYTES));
        fixture.scheduler.runFor(Duration.ofSeconds(2));

        fixture.writeChunk(2, 100);

        assertThat(fixture.scheduler.getNanoTime() - startNanos)
                .isLessThan(Duration.ofSeconds(10).toNanos());
    }

    @Test
    void startsWithoutDiskThatHangsDuringItsLoad() {
        fixture.writeSealedChunk(0, 100);
        fixture.writeSealedChunk(1, 100);
        server.host.cutPower();
        var hasHung = new boolean[1];
        disk.observeOperations(operation -> {
            // The task that stores the state still ends, and the load is the next one.
            if (operation.type() == Operation.Type.SYNC_FILE && !hasHung[0]) {
                hasHung[0] = true;
                disk.stallFor(FOREVER);
            }
        });

        server.restartServer();

        assertThat(server.getReports().usage.getFailedDisksList()).containsExactly(disk.getName());
        assertThat(server.getReports().replicas).hasSize(1);
        disk.stallFor(Duration.ZERO);
        fixture.waitUntil(() -> server.getReports().replicas.size() == 2);
    }

    /** Leaves the first disk out of service, with a fence that it has never completed. */
    private void fenceChunksOnHungDisk() {
        IntStream.range(0, 2).forEach(chunkIndex -> {
            fixture.writeChunk(chunkIndex, 100).stream.close();
            fixture.tail.sealReplica(chunkIndex, VERSION, 100);
        });
        disk.stallFor(FOREVER);
        ReportCommand.Builder command = ReportCommand.newBuilder();
        IntStream.range(0, 2)
                .forEach(chunkIndex -> command.addFences(FenceReplica.newBuilder()
                        .setFileId(FILE_ID)
                        .setChunkIndex(chunkIndex)
                        .setPipelineId(PIPELINE_ID)
                        .setVersion(VERSION + 1)));
        server.getReports().sendCommand(TERM, command);
        fixture.scheduler.runFor(Duration.ofSeconds(65));
        assertThat(server.getReports().usage.getFailedDisksList()).containsExactly(disk.getName());
    }
}
