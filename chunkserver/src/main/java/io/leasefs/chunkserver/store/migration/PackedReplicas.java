package io.leasefs.chunkserver.store.migration;

import com.google.protobuf.CodedInputStream;
import io.leasefs.chunkserver.wire.Checkpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Decodes the {@code sealed_replicas} of a checkpoint frame. A start decodes millions, so
 * the form is that in memory, and decoding allocates only the result.
 */
final class PackedReplicas {
    private PackedReplicas() {}

    /** The frame's records mark the corrupt ones. */
    static List<SealedLogReplica> decodeReplicas(Checkpoint frame, MigratingStore store) {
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
                        input.readByteArray()));
            }
        } catch (IOException error) {
            throw new IllegalArgumentException("a frame's sealed_replicas are truncated", error);
        }
        return replicas;
    }
}
