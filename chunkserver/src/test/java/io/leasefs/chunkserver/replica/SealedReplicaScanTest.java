package io.leasefs.chunkserver.replica;

import static io.leasefs.chunkserver.TestPackets.createPacket;
import static io.leasefs.chunkserver.TestPackets.createProgress;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.leasefs.chunkserver.store.SealedBounds;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.ScanReplicas;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SealedReplicaScanTest {
    private static final ScanReplicas COMMAND = ScanReplicas.getDefaultInstance();

    @Test
    void listsServedPacketsOfCorruptReplicaWhoseBoundsExceedThem() throws IOException {
        assertThat(SealedReplicaScan.scanReplica(createReplica(true), COMMAND).getIntactExtentsList())
                .containsExactly(createProgress(0, 50, 50));
    }

    @Test
    void failsIfIntactReplicaRefusesRead() {
        assertThatThrownBy(() -> SealedReplicaScan.scanReplica(createReplica(false), COMMAND))
                .isInstanceOf(LeaseFsException.class);
    }

    /** Returns a replica with the bounds [0, 100) that serves [0, 50). */
    private static SealedReplica createReplica(boolean isCorrupt) {
        return Reflection.newProxy(SealedReplica.class, (_, method, arguments) -> switch (method.getName()) {
            case "isCorrupt" -> isCorrupt;
            case "readBounds" -> SealedBounds.fromStoredExtent(createProgress(0, 100, 0));
            case "listIntactExtents" -> List.of(createProgress(0, 100, 100));
            case "readPackets" -> {
                if ((long) arguments[0] >= 50) {
                    throw LeaseFsException.create(
                            ErrorCode.REPLICA_UNAVAILABLE, "offset %s is outside the extent", arguments[0]);
                }
                yield createPacket(UnpooledByteBufAllocator.DEFAULT, 0, 50, true);
            }
            default -> throw new UnsupportedOperationException(method.getName());
        });
    }
}
