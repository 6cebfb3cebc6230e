package io.leasefs.chunkserver.store.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.TestPackets;
import io.leasefs.chunkserver.store.AppendListener;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.StreamPace;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Writers of tiny files, which do not wait for their seals, beside a fast journal and a slow data disk. */
final class SealBacklogTest {
    private static final int WRITER_COUNT = 16;
    private static final int FILE_BYTES = 100;
    private static final int MAX_PENDING_COUNT = 256 + 2 * WRITER_COUNT;

    private final JournalFixture journal = new JournalFixture(1, true, 1 << 30);
    private final StoreFixture fixture = journal.fixture;
    private int fileCount;
    private int writtenCount;
    private int sealedCount;

    @BeforeEach
    void startWriters() {
        fixture.simulatedDisk.setServiceTime(Duration.ofMillis(10));
        for (int index = 0; index < WRITER_COUNT; index++) {
            writeFile();
        }
    }

    @Test
    void writersFollowTheSeals() {
        while (sealedCount < 2 * MAX_PENDING_COUNT) {
            int previousCount = writtenCount;
            fixture.scheduler.runFor(Duration.ofSeconds(1));

            assertThat(writtenCount - sealedCount).isLessThanOrEqualTo(MAX_PENDING_COUNT);
            assertThat(writtenCount).isGreaterThan(previousCount);
        }
    }

    @ParameterizedTest
    @EnumSource(
            value = StreamPace.Kind.class,
            names = {"FEED", "UNMEASURED"})
    void firstFlushOfFeedPassesTheWriters(StreamPace.Kind kind) {
        UnsealedReplica replica = createBesideBacklog(kind);
        int previousCount = writtenCount;

        journal.appendFlush(replica, FILE_BYTES);

        assertThat(writtenCount - previousCount).isLessThan(WRITER_COUNT);
    }

    @Test
    void fenceEndsTheWait() {
        UnsealedReplica replica = createBesideBacklog(StreamPace.Kind.BULK);
        fixture.appendPacket(replica, 0, FILE_BYTES, true);

        fixture.waitFor(replica.fenceReplica(4));

        assertThat(replica.getDurable().getEndOffset()).isZero();
        assertThat(replica.isFailed()).isFalse();
    }

    private UnsealedReplica createBesideBacklog(StreamPace.Kind kind) {
        fixture.waitUntil(() -> sealedCount > 100);
        UnsealedReplica replica = journal.createReplica(fileCount++);
        setPace(replica, kind);
        return replica;
    }

    private void setPace(UnsealedReplica replica, StreamPace.Kind kind) {
        StreamPace pace =
                StreamPace.newBuilder().setKind(kind).setBytesPerSecond(1000).build();
        replica.getShare().updatePace(pace, fixture.process.createLoop().getNanoTime());
    }

    private void writeFile() {
        fixture.store.createReplica(StoreFixture.createHeader(fileCount++)).thenAccept(replica -> {
            setPace(replica, StreamPace.Kind.BULK);
            replica.appendPackets(
                    TestPackets.createPacket(fixture.process.getAllocator(), 0, FILE_BYTES, true),
                    new AppendListener() {
                        @Override
                        public void onDurable(Progress durable) {
                            writtenCount++;
                            replica.sealReplica(0, FILE_BYTES).thenRun(() -> sealedCount++);
                            writeFile();
                        }

                        @Override
                        public void onAppendFailure(IOException cause) {
                            throw new AssertionError(cause);
                        }
                    });
        });
    }
}
