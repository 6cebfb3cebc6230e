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
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Logs the index of a sealed replica, and then, in a later batch, the record that makes the replica depend on it. */
record IndexCommitter(LogWriter writer, SegmentTable segments) {

    /** The stored form of an index, which has no address yet. */
    record EncodedIndex(ChunkId chunkId, long version, long packetEpoch, ExtentMap extents, ByteBuffer bytes) {
        static EncodedIndex encodeIndex(
                ChunkId chunkId, long version, long packetEpoch, ExtentMap extents, PacketIndex packets) {
            ExtentList extentList = extents.mergeAdjacentExtents().encodeExtents(packets.packetBytes());
            ByteString footer = ByteString.copyFrom(IndexFooter.encodeFooter(chunkId, version, packets));
            SealedIndex index = SealedIndex.newBuilder()
                    .setExtents(extentList)
                    .setExtentsCopy(IndexSalvage.encodeCopy(extentList, footer.size()))
                    .setFooter(footer)
                    .build();
            return new EncodedIndex(
                    chunkId,
                    version,
                    packetEpoch,
                    ExtentMap.decodeExtents(extentList),
                    ByteBuffer.wrap(index.toByteArray()));
        }

        SealRecord createSeal(long indexAddress) {
            long[] footprint =
                    extents.appendExtent(indexAddress, bytes.remaining()).computeFootprint();
            return SealRecord.newBuilder()
                    .setFileId(chunkId.fileId())
                    .setChunkIndex(chunkId.chunkIndex())
                    .setVersion(version)
                    .setPacketEpoch(packetEpoch)
                    .setFragmentCount(extents.findFragments().cardinality())
                    .setIndexAddress(indexAddress)
                    .setIndexLength(bytes.remaining())
                    .setIndexChecksum(Crc32c.computeChecksum(bytes))
                    .addAllFootprint(Longs.asList(footprint))
                    .build();
        }
    }

    /** References {@code extents} until completion, so that no segment that the record will name is reclaimed. */
    CompletableFuture<Long> commitIndex(
            long serialNumber,
            ChunkId chunkId,
            long version,
            long packetEpoch,
            ExtentMap extents,
            PacketIndex packets) {
        EncodedIndex index = EncodedIndex.encodeIndex(chunkId, version, packetEpoch, extents, packets);
        return holdFootprint(
                extents.computeFootprint(),
                writer.writeBlob(List.of(index.bytes()), false)
                        .thenCompose(indexAddress -> commitSeal(serialNumber, index.createSeal(indexAddress))));
    }

    /** The index and the packets that {@code seal} names must be durable. */
    CompletableFuture<Long> commitSeal(long serialNumber, SealRecord seal) {
        return holdFootprint(
                Longs.toArray(seal.getFootprintList()),
                writer.writeRecord(
                        LogRecord.newBuilder().setSerialNumber(serialNumber).setSeal(seal)));
    }

    private <T> CompletableFuture<T> holdFootprint(long[] footprint, CompletableFuture<T> operation) {
        segments.addFootprint(footprint, 1);
        return operation.whenComplete((_, _) -> segments.addFootprint(footprint, -1));
    }
}
