package io.leasefs.chunkserver.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.SealedBounds;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ScanReplicas;
import io.leasefs.protocol.wire.ScannedReplica;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SealedReplicaScanTest {
    private static final int REPLICA_BYTES = 64 << 20;

    @Test
    void scanOfDamagedReplicaRequestsFewBytes() throws IOException {
        var requestedBytes = new AtomicLong();
        SealedReplica replica = Reflection.newProxy(SealedReplica.class, (_, method, arguments) -> {
            if (method.getName().equals("readBounds")) {
                return SealedBounds.fromStoredExtent(
                        Progress.newBuilder().setEndOffset(REPLICA_BYTES).build());
            }
            if (method.getName().equals("listIntactExtents")) {
                return List.of(Progress.getDefaultInstance());
            }
            requestedBytes.addAndGet((int) arguments[1]);
            throw new DamagedReplicaException("every packet is damaged", null);
        });

        ScannedReplica.Builder result = SealedReplicaScan.scanReplica(replica, ScanReplicas.getDefaultInstance());

        assertThat(result.getIntactExtentsList()).isEmpty();
        assertThat(result.getStoredExtent().getEndOffset()).isEqualTo(REPLICA_BYTES);
        assertThat(requestedBytes).hasValueLessThan(3L * Protocols.MAX_READ_BYTES);
    }
}
