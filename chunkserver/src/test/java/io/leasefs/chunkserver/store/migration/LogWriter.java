package io.leasefs.chunkserver.store.migration;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.packet.AbstractUnsealedReplica;
import io.leasefs.chunkserver.store.packet.IndexFooter;
import io.leasefs.chunkserver.store.packet.PacketIndex;
import io.leasefs.chunkserver.wire.AppendRecord;
import io.leasefs.chunkserver.wire.BatchTable;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.chunkserver.wire.ExtentList;
import io.leasefs.chunkserver.wire.HeaderRecord;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.chunkserver.wire.MoveRecord;
import io.leasefs.chunkserver.wire.PreviousBatch;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.chunkserver.wire.SealedIndex;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Writes the shared log of release 0.3.0, with one batch per operation, for the tests of its reader. The samples of StoredClusterTest
 * come from the releases themselves. A seal yields no replica, so the methods take the unsealed one.
 */
public final class LogWriter implements ReplicaStore {
    static final BatchFormat FORMAT = new BatchFormat(0x5A17);

    private final EventLoop loop;
    private final AttachedDisk attachedDisk;
    private final Disk disk;
    private final int segmentBytes;
    private final Map<Long, Replica> replicas = new TreeMap<>();
    private long nextAddress = Addresses.createAddress(1, 0);
    private long lastSerialNumber;
    private PreviousBatch previousBatch;

    final class Replica extends AbstractUnsealedReplica {
        final long serialNumber = ++lastSerialNumber;
        ExtentMap extents = ExtentMap.EMPTY;
        PacketIndex sealedIndex;
        SealRecord seal;

        Replica(ReplicaHeader header) {
            super(loop, attachedDisk, header, 0);
        }

        @Override
        public ReplicaStore getStore() {
            return LogWriter.this;
        }

        @Override
        protected <T> T readStoredPackets(PacketRead<T> read) {
            throw new UnsupportedOperationException();
        }

        @Override
        protected CompletableFuture<?> storePackets(long position, List<ByteBuffer> packets, boolean isUrgent) {
            byte[] bytes = ByteBufUtil.getBytes(Unpooled.wrappedBuffer(packets.toArray(ByteBuffer[]::new)));
            AppendRecord.Builder append =
                    AppendRecord.newBuilder().setPosition(position).setLength(bytes.length);
            return submitAction(() -> extents =
                    extents.appendExtent(writeBatch(bytes, createRecord().setAppend(append)), bytes.length));
        }

        @Override
        protected CompletableFuture<?> storeHeader(ReplicaHeader header) {
            return submitAction(() -> writeBatch(new byte[0], createRecord().setHeader(encodeHeader(header))));
        }

        @Override
        protected CompletableFuture<SealedReplica> storeSeal(PacketIndex index) {
            sealedIndex = index;
            return submitAction(() -> writeSeal(this, writeBatch(encodeIndex(this))))
                    .thenApply(_ -> null);
        }

        @Override
        protected CompletableFuture<Void> removeStoredReplica() {
            replicas.remove(serialNumber);
            return submitAction(() -> writeBatch(new byte[0], createRecord().setIsDeleted(true)));
        }

        @Override
        protected void syncLoadedPackets() {}

        LogRecord.Builder createRecord() {
            return LogRecord.newBuilder().setSerialNumber(serialNumber);
        }
    }

    public LogWriter(EventLoop loop, AttachedDisk attachedDisk, int segmentBytes) {
        this.loop = loop;
        this.attachedDisk = attachedDisk;
        this.disk = attachedDisk.disk();
        this.segmentBytes = segmentBytes;
    }

    public static void formatLog(Disk disk) throws IOException {
        disk.createDirectory(Addresses.DIRECTORY);
        disk.syncDirectory("");
        writeCheckpointFiles(disk, createCheckpoint().build(), false);
        writeFile(disk, "log/spare", new byte[Disk.BLOCK_BYTES]);
    }

    @Override
    public CompletableFuture<List<StoredReplica>> loadReplicas() {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<UnsealedReplica> createReplica(ReplicaHeader header) {
        var replica = new Replica(new ReplicaHeader(
                header.chunkId(), header.version(), Packets.NO_EPOCH, header.attempt(), header.pipelineId(), false));
        replicas.put(replica.serialNumber, replica);
        return replica.storeHeader(replica.getHeader()).thenApply(_ -> replica);
    }

    @Override
    public CompletableFuture<UnsealedReplica> createCopy(ReplicaHeader header) {
        throw new UnsupportedOperationException();
    }

    /** Appends a frame with all replicas to both checkpoints, starts a segment, and deletes those that have no live bytes. */
    public void writeCheckpoint() throws IOException {
        nextAddress = Addresses.createAddress(Addresses.getSegment(nextAddress) + 1, 0);
        previousBatch = null;
        Checkpoint.Builder checkpoint = createCheckpoint().setReplayAddress(nextAddress);
        Set<Integer> liveSegments = new HashSet<>();
        for (Replica replica : replicas.values()) {
            if (replica.seal != null) {
                checkpoint.addRecords(replica.createRecord().setSeal(replica.seal));
                liveSegments.add(Addresses.getSegment(replica.seal.getIndexAddress()));
            } else {
                checkpoint.addRecords(
                        replica.createRecord().setExtents(encodeExtents(replica.extents, Long.MAX_VALUE)));
                checkpoint.addRecords(replica.createRecord().setHeader(encodeHeader(replica.getHeader())));
            }
            Arrays.stream(replica.extents.computeFootprint())
                    .forEach(usage -> liveSegments.add(Addresses.getSegment(usage)));
        }
        LongStream.rangeClosed(1, lastSerialNumber)
                .filter(serialNumber -> !replicas.containsKey(serialNumber))
                .forEach(serialNumber -> checkpoint.addRecords(
                        LogRecord.newBuilder().setSerialNumber(serialNumber).setIsDeleted(true)));
        writeCheckpointFiles(disk, checkpoint.build(), true);
        for (String name : disk.listDirectory(Addresses.DIRECTORY)) {
            Integer segment = Addresses.parseSegmentName(name);
            if (segment != null && !liveSegments.contains(segment)) {
                writeFile(disk, "log/" + segment + ".deleted", new byte[0]);
                disk.deleteFile(Addresses.getSegmentPath(segment));
            }
        }
        disk.syncDirectory(Addresses.DIRECTORY);
    }

    /** Moves a sealed replica out of the log. */
    public void moveToDedicatedFile(UnsealedReplica sealedReplica) throws IOException {
        var replica = (Replica) sealedReplica;
        byte[] packets = readBytes(replica, 0, (int) replica.sealedIndex.packetBytes());
        replica.extents = ExtentMap.EMPTY.appendExtent(0, packets.length);
        disk.createDirectory("log/replicas");
        disk.createDirectory(DedicatedFiles.getSubdirectory(replica.serialNumber));
        disk.syncDirectory("log/replicas");
        disk.syncDirectory(Addresses.DIRECTORY);
        writeFile(disk, DedicatedFiles.getPath(replica.serialNumber), Bytes.concat(packets, encodeIndex(replica)));
        writeSeal(replica, packets.length);
    }

    /** Moves a replica's first extent to the end of the log, as a compaction does. */
    public void moveFirstExtent(UnsealedReplica movedReplica) throws IOException {
        var replica = (Replica) movedReplica;
        MoveRecord move = MoveRecord.newBuilder()
                .addOldAddresses(replica.extents.getAddress(0))
                .addNewAddresses(writeBatch(readBytes(replica, 0, replica.extents.getLength(0))))
                .build();
        replica.extents = replica.extents.moveExtents(move);
        if (replica.seal == null) {
            writeBatch(new byte[0], replica.createRecord().setMove(move));
        } else {
            writeSeal(replica, writeBatch(encodeIndex(replica)));
        }
    }

    static Checkpoint.Builder createCheckpoint() {
        return Checkpoint.newBuilder().setFormatVersion(3).setSalt(FORMAT.salt());
    }

    static void writeCheckpointFiles(Disk disk, Checkpoint checkpoint, boolean appends) throws IOException {
        int length = checkpoint.getSerializedSize();
        ByteBuffer frame = ByteBuffer.allocate((int) Addresses.alignToBlock(2 * Integer.BYTES + length));
        frame.putInt(0).putInt(length).put(checkpoint.toByteArray());
        frame.putInt(0, Crc32c.computeChecksum(frame.slice(Integer.BYTES, Integer.BYTES + length)));
        for (String path : List.of("log/checkpoint.0", "log/checkpoint.1")) {
            try (DiskFile file = appends ? disk.openFile(path) : disk.createFile(path)) {
                file.appendDurably(file.getSize(), frame.clear());
            }
        }
        disk.syncDirectory(Addresses.DIRECTORY);
    }

    /** Returns everything that precedes the payload. */
    static byte[] encodeTable(long address, BatchTable table, int payloadBytes) {
        ByteBuffer header = ByteBuffer.allocate(BatchFormat.PREFIX_BYTES + table.getSerializedSize());
        header.putInt(0).putInt(table.getSerializedSize()).putInt(payloadBytes).put(table.toByteArray());
        return header.putInt(0, FORMAT.computeChecksum(address, header)).array();
    }

    /** Returns the address of the payload. */
    long writeBatch(byte[] payload, LogRecord.Builder... records) throws IOException {
        if (Addresses.getPosition(nextAddress) >= segmentBytes) {
            nextAddress = Addresses.createAddress(Addresses.getSegment(nextAddress) + 1, 0);
        }
        BatchTable.Builder table = BatchTable.newBuilder();
        Arrays.stream(records).forEach(table::addRecords);
        if (previousBatch != null) {
            table.setPrevious(previousBatch);
        }
        byte[] header = encodeTable(nextAddress, table.build(), payload.length);
        int batchBytes = (int) Addresses.alignToBlock(header.length + payload.length);
        byte[] batch = Arrays.copyOf(Bytes.concat(header, payload), batchBytes);
        int segment = Addresses.getSegment(nextAddress);
        if (Addresses.getPosition(nextAddress) == 0) {
            writeFile(disk, Addresses.getSegmentPath(segment), batch);
            writeFile(disk, "log/" + segment + ".written", new byte[0]);
        } else {
            try (DiskFile file = disk.openFile(Addresses.getSegmentPath(segment))) {
                file.appendDurably(Addresses.getPosition(nextAddress), ByteBuffer.wrap(batch));
            }
        }
        previousBatch = PreviousBatch.newBuilder()
                .setAddress(nextAddress)
                .setPayloadAddress(nextAddress + header.length)
                .setPayloadLength(payload.length)
                .addAllRecords(table.getRecordsList())
                .build();
        nextAddress += batchBytes;
        return previousBatch.getPayloadAddress();
    }

    private void writeSeal(Replica replica, long indexAddress) throws IOException {
        byte[] index = encodeIndex(replica);
        long[] footprint = ExtentMap.decodeExtents(encodeExtents(replica.extents, replica.sealedIndex.packetBytes()))
                .appendExtent(indexAddress, index.length)
                .computeFootprint();
        replica.seal = SealRecord.newBuilder()
                .setFileId(replica.getChunkId().fileId())
                .setChunkIndex(replica.getChunkId().chunkIndex())
                .setVersion(replica.getVersion())
                .setIndexAddress(indexAddress)
                .setIndexLength(index.length)
                .setIndexChecksum(Crc32c.computeChecksum(ByteBuffer.wrap(index)))
                .addAllFootprint(Longs.asList(footprint))
                .build();
        writeBatch(new byte[0], replica.createRecord().setSeal(replica.seal));
    }

    private static byte[] encodeIndex(Replica replica) {
        ExtentList extents = encodeExtents(replica.extents, replica.sealedIndex.packetBytes());
        ByteBuffer footer = IndexFooter.encodeFooter(replica.getChunkId(), replica.getVersion(), replica.sealedIndex);
        byte[] list = extents.toByteArray();
        int paddingBytes = extents.getAddresses(0) == 0 ? 0 : Math.max(0, Disk.BLOCK_BYTES - footer.remaining());
        ByteBuffer copy = ByteBuffer.allocate(paddingBytes + list.length + 2 * Integer.BYTES);
        copy.position(paddingBytes).put(list).putInt(list.length).putInt(Crc32c.computeChecksum(ByteBuffer.wrap(list)));
        return SealedIndex.newBuilder()
                .setExtents(extents)
                .setFooter(ByteString.copyFrom(footer))
                .setExtentsCopy(ByteString.copyFrom(copy.flip()))
                .build()
                .toByteArray();
    }

    private static ExtentList encodeExtents(ExtentMap extents, long limitBytes) {
        ExtentList.Builder list = ExtentList.newBuilder();
        for (int index = 0; index < extents.getCount() && extents.getPosition(index) < limitBytes; index++) {
            list.addAddresses(extents.getAddress(index)).addLengths(extents.getLength(index));
        }
        return list.build();
    }

    private static HeaderRecord encodeHeader(ReplicaHeader header) {
        return HeaderRecord.newBuilder()
                .setFileId(header.chunkId().fileId())
                .setChunkIndex(header.chunkId().chunkIndex())
                .setVersion(header.version())
                .setAttempt(header.attempt())
                .setPipelineId(header.pipelineId())
                .setIsFenced(header.isFenced())
                .build();
    }

    private byte[] readBytes(Replica replica, long position, int length) throws IOException {
        var bytes = new byte[length];
        try (var reader = new ExtentReader(disk, replica.serialNumber, replica.extents, _ -> false, null)) {
            reader.readBytes(ByteBuffer.wrap(bytes), position);
        }
        return bytes;
    }

    private static void writeFile(Disk disk, String path, byte[] bytes) throws IOException {
        try (DiskFile file = disk.createFile(path)) {
            file.appendDurably(0, ByteBuffer.wrap(bytes));
        }
        disk.syncDirectory(path.substring(0, path.lastIndexOf('/')));
    }

    private CompletableFuture<Void> submitAction(DiskTasks.Action action) {
        return DiskTasks.submitAction(attachedDisk.writeExecutor(), loop, action);
    }
}
