package io.leasefs.metadata.namespace;

import static io.leasefs.metadata.namespace.StateDriver.createSeal;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.FinishRecovery;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.LeaseGrant;
import io.leasefs.protocol.wire.MetadataResponse;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FileEditorTest {
    private static final String PATH = "/recording";

    private StateDriver driver;
    private FileLease lease;

    @BeforeEach
    void createFileWithFourOpenChunks() throws IOException {
        driver = new StateDriver();
        lease = driver.createFile(PATH, 4);
    }

    @Test
    void sealsEmptyChunksInAnyOrderAndOthersInIndexOrder() throws IOException {
        assertFailure(driver.sealChunks(lease, 0, createSeal(2, 0, 10)), ErrorCode.INVALID_ARGUMENT);
        driver.sealChunks(lease, 0, createSeal(1, 0, 0));
        driver.sealChunks(lease, 5, createSeal(0, 0, 10));
        assertFailure(driver.sealChunks(lease, 5, createSeal(2, 11, 30)), ErrorCode.INVALID_ARGUMENT);
        driver.sealChunks(lease, 35, createSeal(2, 10, 30));

        FileInode file = driver.getFile(PATH);
        assertThat(file.flushPoint()).isEqualTo(35);
        assertThat(file.getOpenChunks()).extracting(AddChunk::getChunkIndex).containsExactly(3);
        assertThat(file.extents().isEmpty(1)).isTrue();
        assertThat(file.extents().findChunk(9)).isEqualTo(0);
        assertThat(file.extents().findChunk(10)).isEqualTo(2);
    }

    @Test
    void refusesCloseBelowLoggedFlushPoint() throws IOException {
        driver.sealChunks(lease, 20, createSeal(0, 0, 10));

        assertFailure(driver.closeFile(lease, 15, createSeal(1, 10, 15)), ErrorCode.INVALID_ARGUMENT);

        assertThat(driver.getFile(PATH).extents().getLength()).isEqualTo(10);
    }

    @Test
    void appendStartsNewChunkAndVersionAfterUnusedReservedChunks() throws IOException {
        assertFailure(appendFile(), ErrorCode.LEASE_HELD);
        driver.closeFile(lease, 10, createSeal(1, 0, 10));

        LeaseGrant grant = appendFile().getEditResult().getLease();
        assertFailure(driver.addChunk(lease, 4), ErrorCode.LEASE_LOST);
        driver.addChunk(grant.getLease(), 4);
        driver.closeFile(grant.getLease(), 25, createSeal(4, 10, 25));

        SealedExtents extents = driver.getFile(PATH).extents();
        assertThat(grant.getLength()).isEqualTo(10);
        assertThat(grant.getNextChunkIndex()).isEqualTo(4);
        assertThat(extents.getVersion(1)).isEqualTo(lease.getEpoch());
        assertThat(extents.getVersion(4)).isEqualTo(lease.getEpoch() + 1);
        assertThat(extents.findChunk(10)).isEqualTo(4);
    }

    @Test
    void revocationRefusesTheWriterAndRepeatedRevocationKeepsTheEpoch() throws IOException {
        long recoveryEpoch = revokeLease();

        assertThat(revokeLease()).isEqualTo(recoveryEpoch);
        assertFailure(driver.closeFile(lease, 0), ErrorCode.LEASE_LOST);
        assertFailure(driver.addChunk(lease.toBuilder().setEpoch(recoveryEpoch).build(), 4), ErrorCode.LEASE_LOST);
        assertFailure(appendFile(), ErrorCode.LEASE_HELD);
    }

    @Test
    void recoveryCutsSealedChunksAtTheFlushPointButNotBelowIt() throws IOException {
        driver.sealChunks(lease, 7, createSeal(0, 0, 10), createSeal(1, 10, 20));
        long recoveryEpoch = revokeLease();

        assertFailure(finishRecovery(recoveryEpoch, 6), ErrorCode.INVALID_ARGUMENT);
        assertFailure(finishRecovery(recoveryEpoch - 1, 7), ErrorCode.LEASE_LOST);
        finishRecovery(recoveryEpoch, 7);
        assertFailure(finishRecovery(recoveryEpoch, 20), ErrorCode.LEASE_LOST);

        FileInode file = driver.getFile(PATH);
        assertThat(file.isOpen()).isFalse();
        assertThat(file.flushPoint()).isEqualTo(7);
        assertThat(file.extents().getEndOffset(0)).isEqualTo(7);
        assertThat(file.extents().isEmpty(1)).isTrue();
    }

    @Test
    void recoverySealsOpenChunksAtTheRecoveryEpoch() throws IOException {
        driver.sealChunks(lease, 10, createSeal(0, 0, 10));
        long recoveryEpoch = revokeLease();

        finishRecovery(recoveryEpoch, 30, createSeal(2, 10, 30));

        SealedExtents extents = driver.getFile(PATH).extents();
        assertThat(extents.getVersion(0)).isEqualTo(lease.getEpoch());
        assertThat(extents.getVersion(2)).isEqualTo(recoveryEpoch);
        assertThat(extents.getLength()).isEqualTo(30);
    }

    private MetadataResponse appendFile() throws IOException {
        return driver.applyRequest(EditRequest.newBuilder().setAppendPath(PATH));
    }

    private long revokeLease() throws IOException {
        return driver.applyRequest(EditRequest.newBuilder().setRecoverPath(PATH))
                .getEditResult()
                .getRecovery()
                .getEpoch();
    }

    private MetadataResponse finishRecovery(long epoch, long length, ChunkSeal... seals) throws IOException {
        return driver.applyEdit(Edit.newBuilder()
                .setFinishRecovery(FinishRecovery.newBuilder()
                        .setFileId(lease.getFileId())
                        .setEpoch(epoch)
                        .setLength(length)
                        .addAllSeals(List.of(seals))));
    }

    private static void assertFailure(MetadataResponse response, ErrorCode expectedCode) {
        assertThat(response.getFailure().getCode()).isEqualTo(expectedCode);
    }
}
