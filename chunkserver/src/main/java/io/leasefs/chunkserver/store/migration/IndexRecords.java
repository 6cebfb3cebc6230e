package io.leasefs.chunkserver.store.migration;

import static com.google.common.base.Preconditions.checkArgument;

import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.wire.IndexRecord;
import io.leasefs.protocol.CaptureMarks;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.wire.Progress;
import java.util.List;

/** Decodes the index of an unsealed replica in a checkpoint. */
final class IndexRecords {
    private IndexRecords() {}

    static PacketIndex decodeIndex(IndexRecord record) {
        int entryCount = record.getOffsetDeltasCount();
        checkArgument(
                entryCount > 0 && entryCount == record.getPositionDeltasCount() && record.getPositionDeltas(0) == 0,
                "an index record has invalid columns");
        long[] offsets = sumDeltas(record.getOffsetDeltasList());
        long[] positions = sumDeltas(record.getPositionDeltasList());
        checkArgument(
                offsets[entryCount - 1] <= record.getEndOffset()
                        && record.getEndOffset() <= Packets.MAX_FILE_BYTES
                        && positions[entryCount - 1] < record.getPacketBytes(),
                "an index record has entries beyond its end");
        Progress extent = Progress.newBuilder()
                .setStartOffset(offsets[0])
                .setEndOffset(record.getEndOffset())
                .setFlushPoint(record.getFlushPoint())
                .build();
        return new PacketIndex(extent, record.getPacketBytes(), entryCount, offsets, positions, CaptureMarks.EMPTY);
    }

    private static long[] sumDeltas(List<Long> deltas) {
        var values = new long[deltas.size()];
        long value = 0;
        for (int index = 0; index < values.length; index++) {
            checkArgument(deltas.get(index) >= 0, "an index record has the delta %s", deltas.get(index));
            value = Math.addExact(value, deltas.get(index));
            values[index] = value;
        }
        return values;
    }
}
