package io.leasefs.chunkserver;

import static io.leasefs.chunkserver.ChunkServerFixture.PIPELINE_ID;
import static io.leasefs.chunkserver.ChunkServerFixture.VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.ReplicaState;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A lack of file descriptors fails no replica and no disk. Any other failure to open stored bytes is damage. */
final class OpenFailureTest {
    private static final int CHUNK_BYTES = 100_000;

    private final ChunkServerFixture fixture = new ChunkServerFixture(ChunkServerSettings.DEFAULT);

    @Test
    void readWithoutDescriptorsLeavesReplicaCurrent() {
        fixture.writeSealedChunk(0, CHUNK_BYTES);

        // The first round fails to read the index, and the second, with the index cached, the packets.
        for (int round = 0; round < 2; round++) {
            exhaustDescriptors();
            assertThat(fixture.head.readChunk(0, 0, VERSION, CHUNK_BYTES)).isEqualTo(ErrorCode.IO_ERROR);
            setOpenFault(_ -> null);
            assertThat(fixture.head.readChunk(0, 0, VERSION, CHUNK_BYTES)).isNull();
        }

        fixture.head.restartServer();
        assertThat(fixture.head.getReports().getState(0)).isEqualTo(ReplicaState.SEALED);
    }

    @Test
    void fenceWithoutDescriptorsKeepsReplica() {
        // The first command makes the server store the leader's term.
        fixture.writeSealedChunk(1, CHUNK_BYTES);
        fixture.writeChunk(0, CHUNK_BYTES);

        exhaustDescriptors();
        FenceResult result = fixture.head.fenceReplica(0, PIPELINE_ID, VERSION + 1);

        assertThat(result.getIsPresent()).isTrue();
        assertThat(result.getDurable().getFlushPoint()).isEqualTo(CHUNK_BYTES);
        setOpenFault(_ -> null);
        assertThat(fixture.head.sealReplica(0, VERSION + 1, CHUNK_BYTES)).isEqualTo(ReplicaState.SEALED);
    }

    @Test
    void diskStaysInServiceWithoutDescriptors() {
        fixture.writeSealedChunk(0, CHUNK_BYTES);

        exhaustDescriptors();
        fixture.scheduler.runFor(Duration.ofMinutes(1));
        setOpenFault(_ -> null);

        assertThat(fixture.head.readChunk(0, 0, VERSION, CHUNK_BYTES)).isNull();
    }

    @Test
    void replicaWhoseFileCannotBeOpenedIsCorrupt() {
        fixture.writeSealedChunk(0, CHUNK_BYTES);

        setOpenFault(path -> path.equals("state") ? null : new IOException(path + ": Input/output error"));

        assertThat(fixture.head.readChunk(0, 0, VERSION, CHUNK_BYTES)).isEqualTo(ErrorCode.IO_ERROR);
        fixture.head.waitForState(0, ReplicaState.CORRUPT);
    }

    private void exhaustDescriptors() {
        setOpenFault(path -> new ResourceLimitException(path + ": Too many open files"));
    }

    private void setOpenFault(Function<String, IOException> fault) {
        fixture.head.disks.forEach(disk -> disk.setOpenFault(fault));
    }
}
