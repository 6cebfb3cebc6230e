package io.leasefs.chunkserver.store.migration;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.TestPackets;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** The bytes of a lost log record hide no packet that shares a 4 KiB block of the replica with them. */
final class LostExtentTest {
    private static final String SEGMENT_PATH = "log/1.segment";

    private final StoreFixture fixture = new StoreFixture(new LogStoreType(), 1, null);
    private final UnsealedReplica replica = fixture.createReplica();

    @Test
    void keepsIntactPacketBeforeLostExtent() throws IOException {
        appendFlush(60_000);
        long tablePosition = getSegmentSize();
        fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(1)));

        UnsealedReplica loaded = loadWithDamagedTables(tablePosition);

        assertThat(loaded.getDamage()).isNotNull();
        assertThat(loaded.getDurable().getEndOffset()).as("after the load").isEqualTo(60_000);
        fixture.waitFor(loaded.verifyPackets());
        assertThat(loaded.getDurable().getEndOffset()).as("after verifyPackets").isEqualTo(60_000);
        assertThat(verifyRange(loaded, 0, 60_000)).isEqualTo(60_000);
    }

    @Test
    void keepsIntactPacketsOnBothSidesOfLostExtent() throws IOException {
        appendFlush(1000);
        long firstTablePosition = getSegmentSize();
        appendFlush(1000);
        long secondTablePosition = getSegmentSize();
        appendFlush(1000);
        appendFlush(1000);

        // The last batch has a copy of the second table, so only the first one is lost.
        UnsealedReplica loaded = loadWithDamagedTables(firstTablePosition, secondTablePosition);
        fixture.waitFor(loaded.verifyPackets());

        assertThat(loaded.getDurable().getEndOffset()).isEqualTo(1000);
        assertThat(loaded.getDamage().getLaterExtentsList())
                .containsExactly(TestPackets.createProgress(2000, 4000, 4000));
        assertThat(verifyRange(loaded, 2000, 4000)).isEqualTo(4000);
    }

    private void appendFlush(int length) {
        long offset = replica.getDurable().getEndOffset();
        fixture.appendPacket(replica, offset, length, true);
        fixture.waitUntil(() -> replica.getDurable().getEndOffset() == offset + length);
    }

    private long getSegmentSize() {
        return fixture.simulatedDisk.listFileSizes().get(SEGMENT_PATH);
    }

    private UnsealedReplica loadWithDamagedTables(long... positions) throws IOException {
        fixture.host.cutPower();
        try (DiskFile file = fixture.simulatedDisk.mountDisk().openFile(SEGMENT_PATH)) {
            for (long position : positions) {
                ByteBuffer block = ByteBuffer.allocate(Disk.BLOCK_BYTES);
                file.readBytes(block, position);
                block.put(0, (byte) (block.get(0) ^ 1));
                file.appendDurably(position, block.rewind());
            }
        }
        return fixture.restartWithOneReplica(UnsealedReplica.class);
    }
}
