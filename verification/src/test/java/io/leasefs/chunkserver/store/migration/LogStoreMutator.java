package io.leasefs.chunkserver.store.migration;

import com.google.protobuf.ByteString;
import io.leasefs.chunkserver.store.migration.BatchFormat.Batch;
import io.leasefs.chunkserver.wire.BatchTable;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.chunkserver.wire.SealRecord;
import io.leasefs.chunkserver.wire.SealedIndex;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.verification.fuzz.Checksums;
import io.leasefs.verification.fuzz.FuzzInput;
import io.leasefs.verification.fuzz.MessageMutator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Mutates one structure of a shared log, and stores it with valid checksums. */
public final class LogStoreMutator {
    private LogStoreMutator() {}

    public static void mutateBatch(Disk disk, FuzzInput input) throws IOException {
        var format = LogWriter.FORMAT;
        List<Long> addresses = new ArrayList<>();
        for (String name : disk.listDirectory(Addresses.DIRECTORY)) {
            Integer segment = Addresses.parseSegmentName(name);
            if (segment != null) {
                try (DiskFile file = disk.openFile(Addresses.getSegmentPath(segment))) {
                    for (long position = 0; position < file.getSize(); position += Disk.BLOCK_BYTES) {
                        if (format.readBatch(file, Addresses.createAddress(segment, position)) != null) {
                            addresses.add(Addresses.createAddress(segment, position));
                        }
                    }
                }
            }
        }
        long address = input.readElement(addresses);
        try (DiskFile file = openSegment(disk, address)) {
            Batch batch = format.readBatch(file, address);
            var payload = new byte[batch.payloadBytes()];
            file.readBytes(ByteBuffer.wrap(payload), Addresses.getPosition(batch.payloadAddress()));
            BatchTable table = batch.table();
            if (input.readChance(4)) {
                Checksums.mutatePacket(payload, payload.length, input);
            } else {
                table = MessageMutator.mutateMessage(table, input);
            }
            file.writeBytes(
                    Addresses.getPosition(address),
                    ByteBuffer.wrap(LogWriter.encodeTable(address, table, payload.length)),
                    ByteBuffer.wrap(payload));
            file.sync();
        }
    }

    public static void mutateCheckpoint(Disk disk, FuzzInput input) throws IOException {
        LogWriter.writeCheckpointFiles(disk, MessageMutator.mutateMessage(readCheckpoint(disk), input), false);
    }

    /** Appends a mutated index of each sealed replica of the checkpoint to its segment, and refers to it. */
    public static void mutateSealedIndexes(Disk disk, FuzzInput input) throws IOException {
        Checkpoint.Builder checkpoint = readCheckpoint(disk).toBuilder();
        for (LogRecord.Builder record : checkpoint.getRecordsBuilderList()) {
            if (record.hasSeal()) {
                mutateSealedIndex(disk, record.getSealBuilder(), input);
            }
        }
        LogWriter.writeCheckpointFiles(disk, checkpoint.build(), false);
    }

    private static void mutateSealedIndex(Disk disk, SealRecord.Builder seal, FuzzInput input) throws IOException {
        SealedIndex index = SealedIndex.parseFrom(ExtentReader.readBlob(
                disk,
                Addresses.getSegmentPath(Addresses.getSegment(seal.getIndexAddress())),
                seal.getIndexAddress(),
                seal.getIndexLength(),
                ByteBuffer.allocate(0)));
        if (input.readChance(2)) {
            byte[] footer = index.getFooter().toByteArray();
            Checksums.mutateFooter(footer, input);
            index = index.toBuilder().setFooter(ByteString.copyFrom(footer)).build();
        } else {
            index = MessageMutator.mutateMessage(index, input);
        }
        ByteBuffer bytes = ByteBuffer.wrap(index.toByteArray());
        try (DiskFile file = openSegment(disk, seal.getIndexAddress())) {
            seal.setIndexAddress(Addresses.createAddress(Addresses.getSegment(seal.getIndexAddress()), file.getSize()))
                    .setIndexLength(bytes.remaining())
                    .setIndexChecksum(Crc32c.computeChecksum(bytes));
            file.writeBytes(file.getSize(), bytes);
            file.sync();
        }
    }

    private static Checkpoint readCheckpoint(Disk disk) throws IOException {
        Checkpoint.Builder merged = Checkpoint.newBuilder();
        CheckpointFiles.readFrames(
                disk,
                CheckpointFiles.findCopies(disk, disk.listDirectory(Addresses.DIRECTORY))
                        .getLast(),
                merged::mergeFrom);
        return merged.clearIsPartial().build();
    }

    private static DiskFile openSegment(Disk disk, long address) throws IOException {
        return disk.openFile(Addresses.getSegmentPath(Addresses.getSegment(address)));
    }
}
