package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.metadata.image.ImageReader;
import io.leasefs.metadata.wire.ChunkServerRecord;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.metadata.wire.SetDecommission;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.RetentionPolicy;
import io.leasefs.protocol.wire.SetHold;
import io.leasefs.protocol.wire.SetRetention;
import io.leasefs.protocol.wire.TokenRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogFormatTest {
    private static final int IMAGE_VERSION_OFFSET = 8;

    @Test
    void keepsPreviousImageVersionUntilFirstCurrentEntry() throws IOException {
        MetadataState state = MetadataState.createEmpty();
        state.applyEntry(1, createEntry(LogFormat.VERSION_3));
        assertThat(reloadState(state, 4).getLogFormatVersion()).isEqualTo(3);

        state.applyEntry(2, createEntry(LogFormat.VERSION_4));
        assertThat(reloadState(state, 5).getLogFormatVersion()).isEqualTo(4);

        state.applyEntry(3, createEntry(LogFormat.VERSION_7));
        assertThat(reloadState(state, 8).getLogFormatVersion()).isEqualTo(7);
    }

    @Test
    void version4LacksTheFieldsOfVersion7() {
        Edit.Builder edit = Edit.newBuilder();
        edit.getClientEditBuilder().setSessionId(1);
        Edit version4Edit = edit.build();
        edit.getClientEditBuilder().getDeclareUploadLengthBuilder();

        assertThat(LogFormat.isSupported(version4Edit, LogFormat.VERSION_4)).isTrue();
        assertThat(LogFormat.isSupported(edit.build(), LogFormat.VERSION_4)).isFalse();
        assertThat(LogFormat.convertToVersion(edit.build(), LogFormat.VERSION_4))
                .isEqualTo(version4Edit);
    }

    @ParameterizedTest
    @CsvSource({"4, 0", "7, 2"})
    void recordsUnfencedChunksFromVersion7(int version, int recordedCount) throws IOException {
        var driver = new StateDriver(version);
        driver.createFile("/directory/file", 2);
        Edit.Builder delete = driver.createEdit(createDelete("/directory"));
        assertThat(driver.applyEdit(delete).getEditResult().getUnfencedChunksList())
                .hasSize(2);

        driver.reloadState();

        assertThat(driver.applyEdit(delete).getEditResult().getUnfencedChunksList())
                .hasSize(recordedCount);
    }

    @ParameterizedTest
    @CsvSource({"4, 0", "7, 7"})
    void renamedServerStaysDecommissionedFromVersion7(int version, long expectedDecommissionId) throws IOException {
        StateDriver driver = createStateWithDecommission(version);

        driver.applyEdit(Edit.newBuilder()
                .setRegisterServer(
                        ChunkServerRecord.newBuilder().setStorageId(1).setName("old")));

        assertThat(driver.getState().getChunkServers().getServerByName("old").getDecommissionId())
                .isEqualTo(expectedDecommissionId);
    }

    @ParameterizedTest
    @CsvSource({"4, 0", "7, 7"})
    void renamedServerStaysDecommissionedIfAReplacementTookItsName(int version, long expectedDecommissionId)
            throws IOException {
        StateDriver driver = createStateWithDecommission(version);

        driver.applyEdit(Edit.newBuilder()
                .setRegisterServer(
                        ChunkServerRecord.newBuilder().setStorageId(5).setName("chunk-1")));
        driver.applyEdit(Edit.newBuilder()
                .setSetDecommission(SetDecommission.newBuilder().setName("chunk-1")));
        driver.reloadState();
        driver.applyEdit(Edit.newBuilder()
                .setRegisterServer(
                        ChunkServerRecord.newBuilder().setStorageId(1).setName("old")));

        assertThat(driver.getState().getChunkServers().getServerByName("old").getDecommissionId())
                .isEqualTo(expectedDecommissionId);
        assertThat(driver.getState()
                        .getChunkServers()
                        .getServerByName("chunk-1")
                        .getDecommissionId())
                .isZero();
    }

    /** The edit names another stepped file if a rename has overtaken it. */
    @ParameterizedTest
    @CsvSource({"4, false, false", "7, true, false", "7, false, true"})
    void appendTakesStepFromVersion7UnlessItNamesItsFile(int version, boolean namesFile, boolean isStepExpected)
            throws IOException {
        var driver = new StateDriver(version);
        FileLease lease = driver.createFile("/file", 0);
        driver.closeFile(lease, 0);

        driver.applyEdit(driver.createEdit(EditRequest.newBuilder().setAppendPath("/file"))
                .setTermNonce(1)
                .setSteppedFileId(lease.getFileId() + (namesFile ? 0 : 1)));

        assertThat(driver.getFile("/file").epoch() > lease.getEpoch() + 1).isEqualTo(isStepExpected);
    }

    @ParameterizedTest
    @CsvSource({"4, 1", "7, 0"})
    void repeatedCreationUndoesNoRevocationFromVersion7(int version, int expectedTokenCount) throws IOException {
        var driver = new StateDriver(version);
        TokenRecord token = Permission.createRecord(
                "camera", Token.generateToken().computeHash(), Set.of(Permission.READ), List.of("/"));
        driver.applyEdit(Edit.newBuilder().setCreateToken(token));
        driver.applyEdit(Edit.newBuilder().setRevokeTokenHash(token.getSecretHash()));
        driver.reloadState();

        assertThat(driver.applyEdit(Edit.newBuilder().setCreateToken(token)).hasFailure())
                .isEqualTo(expectedTokenCount == 0);

        assertThat(driver.getState().getTokens().listTokens("")).hasSize(expectedTokenCount);
    }

    @Test
    void recommissionHoldsWhenTheOriginalDisksReturnUnderTheSameName() throws IOException {
        StateDriver driver = createStateWithDecommission(LogFormat.CURRENT_VERSION);
        ChunkServerRecord.Builder server = ChunkServerRecord.newBuilder().setName("chunk-1");
        driver.applyEdit(Edit.newBuilder().setRegisterServer(server.setStorageId(5)));
        driver.applyEdit(Edit.newBuilder()
                .setSetDecommission(SetDecommission.newBuilder().setName("chunk-1")));

        driver.applyEdit(Edit.newBuilder().setRegisterServer(server.setStorageId(1)));

        assertThat(driver.getState()
                        .getChunkServers()
                        .getServerByName("chunk-1")
                        .getDecommissionId())
                .isZero();
    }

    private static StateDriver createStateWithDecommission(int version) throws IOException {
        var driver = new StateDriver(version);
        for (int storageId = 1; storageId <= 4; storageId++) {
            driver.applyEdit(Edit.newBuilder()
                    .setRegisterServer(ChunkServerRecord.newBuilder()
                            .setStorageId(storageId)
                            .setName("chunk-" + storageId)));
        }
        driver.applyEdit(Edit.newBuilder()
                .setSetDecommission(
                        SetDecommission.newBuilder().setName("chunk-1").setDecommissionId(7)));
        return driver;
    }

    private static MetadataState reloadState(MetadataState state, int expectedImageVersion) throws IOException {
        byte[] image = StateDriver.writeImage(state.takeSnapshot());
        assertThat(ByteBuffer.wrap(image).getInt(IMAGE_VERSION_OFFSET)).isEqualTo(expectedImageVersion);
        return ImageReader.readImage(new ByteArrayInputStream(image));
    }

    private static LogEntry createEntry(int version) {
        return LogEntry.newBuilder()
                .setFormatVersion(version)
                .addEdits(Edit.newBuilder().setOpenSession(Empty.getDefaultInstance()))
                .build();
    }

    @Test
    void appliesPreviousVersionWithoutCurrentFields() throws IOException {
        TokenRecord token = Permission.createRecord(
                "camera",
                Token.generateToken().computeHash(),
                Set.of(Permission.READ, Permission.RECORD),
                List.of("/"));
        Edit.Builder edit = Edit.newBuilder().setCreateToken(token);
        TokenRecord previousToken = token.toBuilder().clearCanRecord().build();
        assertThat(LogFormat.isSupported(edit.build(), LogFormat.VERSION_3)).isFalse();
        assertThat(LogFormat.isSupported(
                        Edit.newBuilder().setCreateToken(previousToken).build(), LogFormat.VERSION_3))
                .isTrue();

        var driver = new StateDriver(LogFormat.VERSION_3);
        driver.applyEdit(edit);
        assertThat(driver.getState().getTokens().listTokens("")).containsExactly(previousToken);
    }

    @Test
    void keepsHoldsAndPoliciesOfDescendantsAcrossAnImage() throws IOException {
        var driver = new StateDriver();
        driver.createFile("/held/a/file", 0);
        driver.createFile("/kept/a/file", 0);
        driver.applyRequest(EditRequest.newBuilder()
                .setSetHold(SetHold.newBuilder().setPath("/held/a/file").setIsHeld(true)));
        driver.applyRequest(EditRequest.newBuilder()
                .setSetRetention(SetRetention.newBuilder()
                        .setPath("/kept/a")
                        .setPolicy(RetentionPolicy.newBuilder().setKeepsForever(true))));
        driver.reloadState();

        assertThat(driver.applyRequest(createDelete("/held")).getFailure().getMessage())
                .contains("legal hold");
        assertThatThrownBy(() -> driver.getState()
                        .getRetentionGuard()
                        .checkEdit(createDelete("/kept").build()))
                .hasMessageContaining("retention policy");
    }

    private static EditRequest.Builder createDelete(String path) {
        return EditRequest.newBuilder()
                .setDelete(Delete.newBuilder().setPath(path).setRecursive(true));
    }
}
