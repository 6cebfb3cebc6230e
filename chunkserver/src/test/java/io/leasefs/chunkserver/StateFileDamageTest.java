package io.leasefs.chunkserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerFixture.Server;
import io.leasefs.protocol.disk.Disk;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StateFileDamageTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void keepsDisksWithOneUnreadableSlot(int slotIndex) {
        var fixture = new ChunkServerFixture(ChunkServerSettings.DEFAULT);
        Server server = fixture.head;
        fixture.writeSealedChunk(0, 100);
        fixture.writeSealedChunk(1, 100);
        server.host.cutPower();
        server.disks.forEach(disk -> disk.makeSectorUnreadable("state", slotIndex * Disk.BLOCK_BYTES));

        server.restartServer();
        fixture.scheduler.runFor(Duration.ofSeconds(10));

        assertThat(server.getReports().usage.getFailedDisksCount()).isZero();
        assertThat(server.getReports().replicas).hasSize(2);
    }
}
