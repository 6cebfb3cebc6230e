package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.ChunkServerFixture.TERM;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerFixture.Server;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.testkit.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The scrubber reads an old replica once per period, however many others come and go. */
final class ScrubberTest {
    private static final int PERIOD_SECONDS = 30;

    private final ChunkServerFixture fixture =
            new ChunkServerFixture(ChunkServerSettings.DEFAULT.withScrubPeriod(Duration.ofSeconds(PERIOD_SECONDS)));
    private final Server server = fixture.head;
    private int nextChunkIndex = 1;

    @ParameterizedTest
    @ValueSource(ints = {5, 20, 45})
    void findsDamageOfOldReplicaWithinPeriod(int retentionSeconds) {
        fixture.writeSealedChunk(0, 5000);
        SimulatedDisk disk = server.disks.stream()
                .filter(candidate -> !server.listReplicaPaths(candidate).isEmpty())
                .findFirst()
                .orElseThrow();
        String path = server.listReplicaPaths(disk).getFirst();
        replaceChunks(3 * PERIOD_SECONDS, retentionSeconds);

        disk.flipBit(path, 1000);
        replaceChunks(PERIOD_SECONDS + 1, retentionSeconds);

        assertThat(server.getReports().getState(0)).isEqualTo(ReplicaState.CORRUPT);
    }

    /** Adds one chunk per second, and deletes the one that has expired. */
    private void replaceChunks(int secondCount, int retentionSeconds) {
        for (int count = 0; count < secondCount; count++) {
            long endNanos =
                    fixture.scheduler.getNanoTime() + Duration.ofSeconds(1).toNanos();
            fixture.writeSealedChunk(nextChunkIndex, 100);
            if (nextChunkIndex > retentionSeconds) {
                server.getReports()
                        .sendCommand(TERM, ReplicaCommandTest.createDelete(nextChunkIndex - retentionSeconds, 0));
            }
            nextChunkIndex++;
            fixture.scheduler.runFor(Duration.ofNanos(Math.max(0, endNanos - fixture.scheduler.getNanoTime())));
        }
    }
}
