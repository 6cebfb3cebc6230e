package io.leasefs.metadata.restore;

import static io.leasefs.metadata.namespace.StateDriver.createSeal;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.metadata.replica.ChunkScan;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ScannedReplica;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SalvagePlanTest {
    /** The salvage after the restore of an older backup gave its copy an index that the newer backup has as an open chunk. */
    @Test
    void copyOfThePreviousLeaseDoesNotHideTheInterruptedOne() throws IOException {
        var driver = new StateDriver();
        FileLease firstLease = driver.createFile("/feed", 1);
        driver.closeFile(firstLease, 100, createSeal(0, 0, 100));
        FileLease lease = appendFile(driver, firstLease);
        assertThat(lease.getEpoch()).isEqualTo(firstLease.getEpoch() + 1);
        driver.addChunk(lease, 1);
        driver.addChunk(lease, 2);
        driver.applyEdit(Edit.newBuilder().setRaiseGeneration(2));
        List<ChunkScan.Source> sources = List.of(
                createSource(1, lease.getEpoch(), lease.getEpoch(), 100, 250),
                createSource(2, 1L << 32, firstLease.getEpoch(), 0, 100));

        SalvagePlan plan =
                SalvagePlan.planRestoredFile(driver.getFile("/feed"), "/feed", sources, Set.of(), 0, _ -> false);

        assertThat(plan.source().getEpoch()).isEqualTo(lease.getEpoch());
        assertThat(plan.getLength()).isEqualTo(250);
    }

    private static FileLease appendFile(StateDriver driver, FileLease previousLease) throws IOException {
        return driver.applyEdit(driver.createEdit(EditRequest.newBuilder().setAppendPath("/feed"))
                        .setTermNonce(1)
                        .setSteppedFileId(previousLease.getFileId()))
                .getEditResult()
                .getLease()
                .getLease();
    }

    private static ChunkScan.Source createSource(
            int chunkIndex, long version, long packetEpoch, long startOffset, long endOffset) {
        Progress.Builder extent = Progress.newBuilder()
                .setStartOffset(startOffset)
                .setEndOffset(endOffset)
                .setFlushPoint(endOffset);
        ScannedReplica.Builder replica = ScannedReplica.newBuilder()
                .setVersion(version)
                .setPacketEpoch(packetEpoch)
                .setIsSealed(true)
                .addIntactExtents(extent)
                .setStoredExtent(extent);
        return new ChunkScan.Source(null, chunkIndex, replica.build(), 1);
    }
}
