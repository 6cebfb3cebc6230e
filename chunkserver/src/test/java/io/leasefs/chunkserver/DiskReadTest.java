package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.TestPackets.FILE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.read.ReadListener;
import io.leasefs.protocol.read.ReadPool;
import io.leasefs.protocol.read.VerifiedPackets;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads that wait for a disk which seeks. */
final class DiskReadTest {
    private static final int READ_BYTES = 500_000;
    private static final int READ_COUNT = 12;

    private final ChunkServerFixture fixture = new ChunkServerFixture(ChunkServerSettings.DEFAULT);
    private final SimulatedProcess reader = fixture.network.addHost("reader").startProcess();
    private final ReadPool readPool = new ReadPool(reader.createLoop(), reader, Duration.ofSeconds(10));
    private final Map<Integer, ErrorCode> failuresByIndex = new HashMap<>();
    private int completeCount;
    private int diskReadCount;

    @BeforeEach
    void writeChunk() {
        fixture.writeSealedChunk(0, (long) READ_COUNT * READ_BYTES);
        fixture.scheduler.runFor(Duration.ofSeconds(3));
        fixture.head.disks.forEach(disk -> {
            disk.setLatency(Duration.ofMillis(20), Duration.ofMillis(20));
            disk.setOpenFault(path -> {
                diskReadCount += path.startsWith("replicas/") ? 1 : 0;
                return null;
            });
        });
    }

    @Test
    void consecutiveRequestsShareDiskReads() {
        readRanges(IntStream.range(0, READ_COUNT));

        assertThat(completeCount).isEqualTo(READ_COUNT);
        assertThat(diskReadCount).isLessThanOrEqualTo(2);
    }

    @Test
    void damageInSharedReadFailsOnlyItsOwnRequest() {
        fixture.head.flipBit(5 * READ_BYTES + READ_BYTES / 2);

        readRanges(IntStream.range(0, READ_COUNT));

        assertThat(failuresByIndex).isEqualTo(Map.of(5, ErrorCode.CHECKSUM_MISMATCH));
    }

    @Test
    void longQueueIsServedWhileItMovesAndRefusedWhenItStops() {
        readRanges(IntStream.range(0, READ_COUNT).map(index -> READ_COUNT - 1 - index));
        assertThat(failuresByIndex).isEmpty();

        fixture.head.disks.forEach(disk -> disk.stallFor(Duration.ofSeconds(1)));
        long startNanos = fixture.scheduler.getNanoTime();
        readRanges(IntStream.of(0));

        assertThat(failuresByIndex).isEqualTo(Map.of(0, ErrorCode.READ_REFUSED));
        assertThat(Duration.ofNanos(fixture.scheduler.getNanoTime() - startNanos))
                .isLessThan(Duration.ofMillis(200));
    }

    private void readRanges(IntStream indexes) {
        completeCount = 0;
        int[] rangeIndexes = indexes.toArray();
        for (int index : rangeIndexes) {
            readRange(index, (long) index * READ_BYTES);
        }
        fixture.waitUntil(() -> completeCount + failuresByIndex.size() == rangeIndexes.length);
    }

    private void readRange(int index, long offset) {
        long endOffset = (index + 1L) * READ_BYTES;
        ReadRequest.Builder request = ReadRequest.newBuilder()
                .setFileId(FILE_ID)
                .setVersion(ChunkServerFixture.VERSION)
                .setGrant(fixture.readGrant)
                .setMayRefuse(true)
                .setOffset(offset)
                .setLength((int) (endOffset - offset));
        readPool.readPackets(fixture.head.host.getAddress(), request, new ReadListener() {
            @Override
            public void onPackets(VerifiedPackets packets) {
                long nextOffset = TestPackets.verifyContent(packets.buffer(), offset);
                if (nextOffset < endOffset) {
                    readRange(index, nextOffset);
                } else {
                    completeCount++;
                }
            }

            @Override
            public void onFailure(Failure failure) {
                failuresByIndex.put(index, failure.getCode());
            }
        });
    }
}
