package io.leasefs.chunkserver.store.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.chunkserver.wire.LogRecord;
import io.leasefs.protocol.Packets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Converts sealed replicas to and from the {@code sealed_replicas} of a checkpoint frame. A start decodes millions, so
 * the form is that in memory, and decoding allocates only the result.
 */
final class PackedReplicas {
    private PackedReplicas() {}

    /** Any thread may call it. {@code replicas} are in the order of their serial numbers. */
    static Checkpoint encodeFrame(List<SealedLogReplica> replicas) {
        Checkpoint.Builder frame = Checkpoint.newBuilder().setIsPartial(true);
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            for (SealedLogReplica replica : replicas) {
                output.writeUInt64NoTag(replica.getSerialNumber());
                output.writeUInt64NoTag(replica.getChunkId().fileId());
                output.writeUInt32NoTag(replica.getChunkId().chunkIndex());
                output.writeUInt64NoTag(replica.getVersion());
                output.writeByteArrayNoTag(replica.getLocation());
                frame.addPacketEpochs(replica.getPacketEpoch());
                if (replica.isCorrupt()) {
                    frame.addRecords(LogRecord.newBuilder()
                            .setSerialNumber(replica.getSerialNumber())
                            .setIsCorrupt(true));
                }
            }
            output.flush();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return frame.setSealedReplicas(bytes.toByteString()).build();
    }

    /** The frame's records mark the corrupt ones. */
    static List<SealedLogReplica> decodeReplicas(Checkpoint frame, LogReplicaStore store) {
        List<SealedLogReplica> replicas = new ArrayList<>();
        CodedInputStream input = frame.getSealedReplicas().newCodedInput();
        try {
            while (!input.isAtEnd()) {
                replicas.add(new SealedLogReplica(
                        store,
                        input.readUInt64(),
                        input.readUInt64(),
                        input.readUInt32(),
                        input.readUInt64(),
                        frame.getPacketEpochsCount() == 0 ? Packets.NO_EPOCH : frame.getPacketEpochs(replicas.size()),
                        input.readByteArray()));
            }
        } catch (IOException | IndexOutOfBoundsException error) {
            throw new IllegalArgumentException("a frame's sealed_replicas or packet_epochs are truncated", error);
        }
        return replicas;
    }
}
