package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.ChunkServerFixture.PIPELINE_ID;
import static io.leasefs.chunkserver.ChunkServerFixture.TERM;
import static io.leasefs.chunkserver.ChunkServerFixture.VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.ChunkServerFixture.Writer;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MemberStatus;
import io.leasefs.testkit.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which writes get a sync of their own, which wait, and what a writer learns of a slow disk. */
final class WritePriorityTest {
    private static final Duration SYNC_TIME = Duration.ofMillis(20);

    private final ChunkServerFixture fixture = new ChunkServerFixture(ChunkServerSettings.DEFAULT);
    private int syncCount;

    @Test
    void pacedWritesShareTheSyncOfTheirFlush() {
        Writer writer = fixture.writeChunk(0, 100);
        countSyncsOfTail();

        for (int index = 0; index < 25; index++) {
            writer.deferPacket(100 + index * 40_000L, 40_000);
            fixture.scheduler.runFor(Duration.ofMillis(40));
        }
        assertThat(writer.acknowledged.getEndOffset()).isEqualTo(100);
        writer.sendPacket(1_000_100, 0, true);
        fixture.waitUntil(() -> writer.acknowledged.getFlushPoint() == 1_000_100);

        assertThat(syncCount).isOne();
        fixture.tail.restartServer();
        assertThat(fixture.tail.readChunk(0, PIPELINE_ID, 0, 1_000_100)).isNull();
    }

    @Test
    void deferralEndsByTimeoutProbeSizeAndFence() {
        Writer writer = fixture.openWriter(fixture.describeCreate(0));
        writer.deferPacket(0, 100);
        assertAcknowledged(writer, 100, Duration.ofMillis(1600));

        writer.deferPacket(100, 100);
        writer.stream.sendProbe();
        assertAcknowledged(writer, 200, Duration.ofMillis(100));

        assertAcknowledged(writer, deferPackets(writer, 200, 32), Duration.ofMillis(100));

        long endOffset = deferPackets(writer, writer.acknowledged.getEndOffset(), 1);
        fixture.scheduler.runFor(Duration.ofMillis(100));
        assertThat(fixture.tail
                        .fenceReplica(0, PIPELINE_ID, VERSION + 1)
                        .getDurable()
                        .getEndOffset())
                .isEqualTo(endOffset);
    }

    @Test
    void flushPassesQueuedBulkBytesOfOtherStreamsButFollowsItsOwn() {
        List<Writer> writers = new ArrayList<>();
        for (int chunkIndex = 0; chunkIndex < 10; chunkIndex++) {
            writers.add(fixture.writeChunk(chunkIndex, 100));
        }
        Writer recorder = writers.removeLast();
        fixture.tail.disks.forEach(disk -> disk.setLatency(Duration.ofMillis(100), Duration.ofMillis(100)));
        writers.forEach(writer -> deferPackets(writer, 100, 64));
        long flushPoint = deferPackets(recorder, 100, 32);
        fixture.scheduler.runFor(Duration.ofMillis(150));

        recorder.sendPacket(flushPoint, 0, true);
        fixture.waitUntil(() -> recorder.acknowledged.getFlushPoint() == flushPoint);

        long bulkEndOffset = 100 + 64L * Packets.MAX_PAYLOAD_BYTES;
        assertThat(writers)
                .filteredOn(writer -> writer.acknowledged.getEndOffset() == bulkEndOffset)
                .isEmpty();
        fixture.waitUntil(
                () -> writers.stream().allMatch(writer -> writer.acknowledged.getEndOffset() == bulkEndOffset));
    }

    @Test
    void backlogOfLargeFlushesFillsBatches() {
        List<Writer> writers = new ArrayList<>();
        for (int chunkIndex = 0; chunkIndex < 24; chunkIndex++) {
            writers.add(fixture.writeChunk(chunkIndex, 100));
        }
        fixture.tail.disks.forEach(disk -> disk.setLatency(Duration.ofMillis(100), Duration.ofMillis(100)));
        countSyncsOfTail();

        long flushPoint = 100 + 32L * Packets.MAX_PAYLOAD_BYTES;
        writers.forEach(writer -> {
            deferPackets(writer, 100, 31);
            writer.sendRange(flushPoint - Packets.MAX_PAYLOAD_BYTES, flushPoint);
        });
        fixture.waitUntil(() -> writers.stream().allMatch(writer -> writer.acknowledged.getFlushPoint() == flushPoint));

        assertThat(syncCount).isLessThan(writers.size() * 2 / 3);
    }

    @Test
    void deletionAddsNoSyncBeforeALaterFlush() {
        fixture.tail.disks.forEach(disk -> disk.setLatency(SYNC_TIME, SYNC_TIME));
        // New replicas alternate between the two disks.
        fixture.writeSealedChunk(0, 100);
        fixture.writeSealedChunk(1, 100);
        Writer writer = fixture.writeChunk(2, 100);
        countSyncsOfTail();

        fixture.tail.getReports().sendCommand(TERM, ReplicaCommandTest.createDelete(0, 0));
        fixture.scheduler.runFor(Duration.ofMillis(30));
        writer.sendRange(100, 200);
        assertAcknowledged(writer, 200, Duration.ofMillis(300));

        assertThat(syncCount).isOne();
    }

    @Test
    void slowDiskIsAnnouncedOnIdleStreamsAndToLeaderUntilItRecovers() {
        Writer activeWriter = fixture.writeChunk(0, 100);
        fixture.writeChunk(1, 100);
        Writer reserve = fixture.openWriter(fixture.describeCreate(2));
        fixture.tail.disks.forEach(disk -> disk.setLatency(Duration.ofMillis(300), Duration.ofMillis(300)));

        activeWriter.sendRange(100, 200);
        fixture.scheduler.runFor(Duration.ofMillis(200));
        assertThat(reserve.delays).singleElement().satisfies(status -> {
            assertThat(status.getMemberIndex()).isEqualTo(2);
            assertThat(status.getDelayNanos()).isPositive();
        });
        fixture.scheduler.runFor(Duration.ofSeconds(10));
        assertThat(reserve.delays).extracting(MemberStatus::getDelayNanos).doesNotContain(0L);
        assertThat(fixture.tail.getReports().usage.getIsSlow()).isTrue();

        fixture.tail.disks.forEach(disk -> disk.setLatency(SYNC_TIME, SYNC_TIME));
        fixture.scheduler.runFor(Duration.ofSeconds(3));
        assertThat(reserve.delays.getLast().getDelayNanos()).isZero();
        assertThat(fixture.tail.getReports().usage.getIsSlow()).isFalse();
    }

    @Test
    void pauseOfProcessIsNotTakenForSlowDisk() {
        Writer writer = fixture.writeChunk(0, 100);
        fixture.tail.disks.forEach(disk -> disk.setLatency(SYNC_TIME, SYNC_TIME));
        writer.sendRange(100, 200);
        fixture.scheduler.runFor(Duration.ofMillis(10));

        fixture.tail.host.pauseProcess();
        fixture.scheduler.runFor(Duration.ofSeconds(1));
        fixture.tail.host.resumeProcess();
        fixture.scheduler.runFor(Duration.ofSeconds(1));

        assertThat(writer.acknowledged.getFlushPoint()).isEqualTo(200);
        assertThat(writer.delays).isEmpty();
    }

    @Test
    void newReplicasAvoidHungDiskAndAreRefusedIfThereIsNoOther() {
        fixture.tail.disks.getFirst().stallFor(Duration.ofSeconds(30));
        fixture.scheduler.runFor(Duration.ofSeconds(3));
        for (int chunkIndex = 0; chunkIndex < 4; chunkIndex++) {
            assertThat(fixture.writeChunk(chunkIndex, 100).delays).isEmpty();
        }
        assertThat(fixture.tail.getReports().usage.getHungDisksList()).containsExactly("tail-0");
        assertThat(fixture.tail.getReports().usage.getIsHung()).isFalse();

        fixture.tail.disks.getLast().stallFor(Duration.ofSeconds(30));
        fixture.scheduler.runFor(Duration.ofSeconds(3));

        assertThat(fixture.openWriter(fixture.describeCreate(4))
                        .waitForFailure()
                        .getCode())
                .isEqualTo(ErrorCode.IO_ERROR);
        assertThat(fixture.tail.getReports().usage.getIsHung()).isTrue();
    }

    private static long deferPackets(Writer writer, long startOffset, int packetCount) {
        for (int index = 0; index < packetCount; index++) {
            writer.deferPacket(startOffset + (long) index * Packets.MAX_PAYLOAD_BYTES, Packets.MAX_PAYLOAD_BYTES);
        }
        return startOffset + (long) packetCount * Packets.MAX_PAYLOAD_BYTES;
    }

    private void assertAcknowledged(Writer writer, long endOffset, Duration timeout) {
        assertThat(fixture.scheduler.runUntil(() -> writer.acknowledged.getEndOffset() == endOffset, timeout))
                .isTrue();
    }

    private void countSyncsOfTail() {
        fixture.tail.disks.forEach(disk -> disk.observeOperations(operation -> {
            if (operation.type() == SimulatedDisk.Operation.Type.SYNC_FILE
                    && !operation.path().equals("state")) {
                syncCount++;
            }
        }));
    }
}
