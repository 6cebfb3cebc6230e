package io.leasefs.chunkserver.store.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.TestPackets;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.UnsealedReplica;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SmallJournalTest {
    /** The append takes almost a quarter of the journal, and must leave 5/16. Destaging half of the journal is not enough. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void destagesUntilTheLongestBulkAppendFits(boolean isExternal) {
        var journal = new JournalFixture(1, isExternal, JournalFixture.SMALL_BYTES);
        StoreFixture fixture = journal.fixture;
        UnsealedReplica feed = journal.createReplica(0);
        for (int count = 0; count < 29; count++) {
            journal.appendFlush(feed, 3000);
        }
        UnsealedReplica upload = journal.createReplica(1);
        int lengthBytes = 64_000;

        upload.deferPackets(TestPackets.createPacket(fixture.process.getAllocator(), 0, lengthBytes, false), fixture);
        upload.endDeferral();

        fixture.waitUntil(() -> upload.getDurable().getEndOffset() == lengthBytes || !fixture.appendFailures.isEmpty());
        assertThat(fixture.appendFailures).isEmpty();
    }
}
