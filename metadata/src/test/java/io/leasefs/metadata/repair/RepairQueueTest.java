package io.leasefs.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.ChunkId;
import org.junit.jupiter.api.Test;

class RepairQueueTest {
    private static final ChunkId FIRST = new ChunkId(1, 0);
    private static final ChunkId SECOND = new ChunkId(1, 1);
    private static final ChunkId THIRD = new ChunkId(1, 2);

    private final RepairQueue queue = new RepairQueue(2);

    @Test
    void keepsEntryWhenChunkChangesLevel() {
        RepairQueue.Entry entry = queue.putChunk(FIRST, 1, 0);

        assertThat(queue.putChunk(FIRST, 2, 5)).isSameAs(entry);
        assertThat(queue.countChunks(1)).isZero();
        assertThat(queue.countChunks(2)).isOne();
    }

    @Test
    void rotatesSoThatUnrepairableChunkBlocksNoOther() {
        queue.putChunk(FIRST, 1, 0);
        queue.putChunk(SECOND, 1, 0);

        assertThat(queue.rotateChunks(1, 1)).containsExactly(FIRST);
        assertThat(queue.rotateChunks(1, 5)).containsExactly(SECOND, FIRST);
    }

    @Test
    void countsOverflowAndAsksForRefillOnceBelowCapacity() {
        queue.putChunk(FIRST, 2, 0);
        queue.putChunk(SECOND, 2, 0);

        assertThat(queue.putChunk(THIRD, 2, 0)).isNull();
        assertThat(queue.countChunks(2)).isEqualTo(3);
        assertThat(queue.needsRefill()).isFalse();
        assertThat(queue.putChunk(THIRD, 1, 0)).isNotNull();

        queue.removeChunk(FIRST);
        assertThat(queue.needsRefill()).isTrue();
    }
}
