package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.ChunkServerFixture.TERM;
import static io.leasefs.chunkserver.ChunkServerFixture.VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerFixture.Server;
import io.leasefs.chunkserver.ChunkServerFixture.Writer;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ReplicaState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A disk without free inodes is full. */
final class InodeExhaustionTest {
    private static final int INODE_COUNT = 40;

    private final ChunkServerFixture fixture = new ChunkServerFixture(ChunkServerSettings.DEFAULT);
    private final Server server = fixture.head;

    @Test
    void reportsNoSpaceOnceAnotherProgramHasTakenTheInodes() {
        server.disks.forEach(disk -> disk.setInodeCount(disk.listFileSizes().size()));

        fixture.scheduler.runFor(Duration.ofSeconds(2));

        assertThat(server.getReports().usage.getAvailableBytes()).isZero();
        assertThat(fixture.openWriter(fixture.describeCreate(0)).failure.getCode())
                .isEqualTo(ErrorCode.NO_SPACE);
    }

    @Test
    void acceptsOnlyReplicasThatCanGetAFile() {
        server.disks.forEach(disk -> disk.setInodeCount(INODE_COUNT));
        fixture.scheduler.runFor(Duration.ofSeconds(1));
        List<Writer> writers = new ArrayList<>();
        while (writers.size() < 2 * INODE_COUNT && (writers.isEmpty() || writers.getLast().failure == null)) {
            writers.add(fixture.openWriter(fixture.describeCreate(writers.size())));
            fixture.scheduler.runFor(Duration.ofMillis(50));
        }

        assertThat(writers.getLast().failure).isNotNull();
        assertThat(writers.getLast().failure.getCode()).isEqualTo(ErrorCode.NO_SPACE);
        assertThat(writers.size()).isGreaterThan(INODE_COUNT);
        for (int chunkIndex = 0; chunkIndex < 4; chunkIndex++) {
            server.getReports().sendCommand(TERM, ReplicaCommandTest.createDelete(chunkIndex, 0));
        }
        fixture.scheduler.runFor(Duration.ofSeconds(2));
        Writer writer = writers.get(4);
        writer.sendRange(0, 100);
        fixture.waitUntil(() -> writer.acknowledged.getFlushPoint() == 100);
        assertThat(server.sealReplica(4, VERSION, 100)).isEqualTo(ReplicaState.SEALED);
    }
}
