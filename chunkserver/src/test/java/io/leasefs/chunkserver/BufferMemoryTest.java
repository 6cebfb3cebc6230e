package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.ChunkServerFixture.TERM;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerFixture.Writer;
import io.leasefs.protocol.wire.CopyResult;
import io.leasefs.protocol.wire.ReportCommand;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The buffers of a server whose disks hang fit into its direct memory, which is as large as its heap. */
final class BufferMemoryTest {
    private static final long HEAP_BYTES = 64 << 20;

    private final ChunkServerFixture fixture = new ChunkServerFixture(
            new ChunkServerSettings(Duration.ofDays(21), 16 << 20, 1 << 30, 128 << 20, 16_384, HEAP_BYTES, 0));

    @Test
    void boundsPacketsThatWaitForHungDisks() {
        List<Writer> writers = IntStream.range(0, 80)
                .mapToObj(chunkIndex -> fixture.writeChunk(chunkIndex, 100))
                .toList();
        fixture.head.disks.forEach(disk -> disk.stallFor(Duration.ofSeconds(15)));

        writers.forEach(writer -> writer.sendRange(100, 1 << 20));
        fixture.scheduler.runFor(Duration.ofSeconds(15));

        assertThat(fixture.head.process.getAllocator().getPeakBytes()).isLessThan(HEAP_BYTES);
    }

    @Test
    void boundsCopiesThatWaitForHungDisks() {
        int copyCount = 20;
        int chunkBytes = 4 << 20;
        fixture.writeSealedChunk(0, chunkBytes);
        ReportCommand.Builder command = ReportCommand.newBuilder();
        for (int copyId = 1; copyId <= copyCount; copyId++) {
            command.addCopies(
                    ReplicaCommandTest.createCopy(0, chunkBytes, fixture.head).setCopyId(copyId));
        }
        fixture.spare.getReports().sendCommand(TERM, ReportCommand.newBuilder());
        fixture.waitUntil(() -> fixture.spare.getReports().acceptedTerm == TERM);
        fixture.spare.disks.forEach(disk -> disk.stallFor(Duration.ofSeconds(15)));

        fixture.spare.getReports().sendCommand(TERM, command);

        fixture.waitUntil(() -> fixture.spare.getReports().copyResults.size() == copyCount);
        assertThat(fixture.spare.getReports().copyResults).noneMatch(CopyResult::hasFailure);
        assertThat(fixture.spare.process.getAllocator().getPeakBytes()).isLessThan(HEAP_BYTES);
    }
}
