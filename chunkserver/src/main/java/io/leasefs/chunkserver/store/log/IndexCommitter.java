package io.leasefs.chunkserver.store.log;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.leasefs.chunkserver.store.packet.IndexFooter;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.wire.ExtentList;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.chunkserver.wire.SealedIndex;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Crc32c;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** Logs the index of a sealed replica, and then, in a later batch, the record that makes the replica depend on it. */
record IndexCommitter(LogWriter writer, SegmentTable segments) {

    /** References {@code extents} until completion, so that no segment that the record will name is reclaimed. */
    CompletableFuture<Long> commitIndex(
            long serialNumber, ChunkId chunkId, long version, ExtentMap extents, PacketIndex packets) {
        ExtentList extentList = extents.mergeAdjacentExtents().encodeExtents(packets.packetBytes());
        ExtentMap sealedExtents = ExtentMap.decodeExtents(extentList);
        ByteBuffer index = ByteBuffer.wrap(SealedIndex.newBuilder()
                .setExtents(extentList)
                .setFooter(ByteString.copyFrom(IndexFooter.encodeFooter(chunkId, version, packets)))
                .build()
                .toByteArray());
        SealRecord.Builder seal = SealRecord.newBuilder()
                .setFileId(chunkId.fileId())
                .setChunkIndex(chunkId.chunkIndex())
                .setVersion(version)
                .setFragmentCount(sealedExtents.findFragments().cardinality())
                .setIndexLength(index.remaining())
                .setIndexChecksum(Crc32c.computeChecksum(index));
        return holdFootprint(
                extents.computeFootprint(), writer.writeBlob(index, false).thenCompose(indexAddress -> {
                    long[] footprint = sealedExtents
                            .appendExtent(indexAddress, seal.getIndexLength())
                            .computeFootprint();
                    seal.setIndexAddress(indexAddress).addAllFootprint(Longs.asList(footprint));
                    return holdFootprint(
                            footprint,
                            writer.writeRecord(LogRecord.newBuilder()
                                    .setSerialNumber(serialNumber)
                                    .setSeal(seal)));
                }));
    }

    private <T> CompletableFuture<T> holdFootprint(long[] footprint, CompletableFuture<T> operation) {
        segments.addFootprint(footprint, 1);
        return operation.whenComplete((_, _) -> segments.addFootprint(footprint, -1));
    }
}
