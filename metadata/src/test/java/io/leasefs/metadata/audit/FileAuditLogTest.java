package io.leasefs.metadata.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.AuditPart;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReadAudit;
import io.leasefs.protocol.wire.TokenRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileAuditLogTest {
    @TempDir
    Path directory;

    @Test
    void keepsAdministrativeEventsWhileClientEventsRotate() throws IOException {
        try (var log = new FileAuditLog(directory, 1, 0)) {
            log.recordEvent(new AuditEvent(
                    0,
                    null,
                    0,
                    "root",
                    AdminRequest.newBuilder().setRemoveServerName("chunk-1").build(),
                    null));
            for (int index = 0; index < 40; index++) {
                log.recordEvent(createDeletion(index));
                readLines(log);
            }
            assertThat(readLines(log)).hasSize(33).first().asString().contains("remove_server_name", "chunk-1");
            assertThat(readLines(log).get(1)).contains("/file-8");
        }
    }

    @Test
    void keepsEventOfOneTokenWhileThoseOfAnotherRotate() throws IOException {
        try (var log = new FileAuditLog(directory, 1, 600)) {
            log.recordEvent(
                    new AuditEvent(0, null, 0, "other", createDeletion(0).request(), null));
            for (int index = 0; index < 40; index++) {
                log.recordEvent(createDeletion(index));
                readLines(log);
            }
            // The archive has room for three more lines, and takes the newest.
            assertThat(readLines(log)).hasSize(36).first().asString().contains("\"other\"");
            assertThat(readLines(log).get(1)).contains("/file-5");
        }
    }

    @Test
    void keepsEventOfOneTokenWhileThoseOfAnotherFillTheQueue() throws IOException {
        Path logDirectory = directory.resolve("audit");
        try (var log = new FileAuditLog(logDirectory)) {
            Files.createFile(logDirectory);
            EditRequest largeRequest = EditRequest.newBuilder()
                    .setDelete(Delete.newBuilder().setPath("a".repeat(100_000)))
                    .build();
            for (int index = 0; index < 1000; index++) {
                log.recordEvent(new AuditEvent(0, null, 0, "other", largeRequest, null));
            }
            log.recordEvent(createDeletion(1));
            Files.delete(logDirectory);

            assertThat(readLines(log)).hasSizeLessThan(1000).last().asString().contains("/file-1");
        }
    }

    @Test
    void skipsReplayedEntriesAndContinuesAfterATornLine() throws IOException {
        try (var log = new FileAuditLog(directory)) {
            log.recordEvent(createDeletion(1));
            log.recordEvent(createDeletion(2));
        }
        Files.writeString(AuditFiles.listFiles(directory, "").getFirst(), "{torn", StandardOpenOption.APPEND);
        try (var log = new FileAuditLog(directory)) {
            log.recordEvent(createDeletion(1));
            log.recordEvent(createDeletion(3));
            assertThat(readLines(log)).hasSize(4).endsWith("{torn", """
                    {"time":"1970-01-01T00:00:00.003Z","token":"editor","operation":"delete",\
                    "arguments":{"path":"/file-3","permanent":true},"result":"ok","position":"0.3.0"}""");
        }
    }

    @Test
    void keepsEventsThroughAFailedWrite() throws IOException {
        Path logDirectory = directory.resolve("audit");
        try (var log = new FileAuditLog(logDirectory)) {
            Files.createFile(logDirectory);
            log.recordEvent(createDeletion(1));
            assertThatThrownBy(() -> readLines(log)).hasRootCauseInstanceOf(IOException.class);
            Files.delete(logDirectory);

            assertThat(readLines(log)).singleElement().asString().contains("/file-1");
        }
    }

    @Test
    void returnsEventsThatARotationArchivesDuringARead() throws IOException {
        try (var log = new FileAuditLog(directory, 1, 1 << 20)) {
            log.recordEvent(createDeletion(0));
            AuditPart firstPart = log.readPart(ReadAudit.getDefaultInstance()).join();
            for (int index = 1; index < 40; index++) {
                log.recordEvent(createDeletion(index));
                readLines(log);
            }

            assertThat(readLines(log, firstPart.getContinuation()))
                    .containsAll(readLines(log).subList(1, 40));
        }
    }

    @Test
    void writesAdministrativeEventOnceWhileArchivingFails() throws IOException {
        try (var log = new FileAuditLog(directory, 1, 1 << 20)) {
            for (int index = 0; index < 32; index++) {
                log.recordEvent(createDeletion(index));
                readLines(log);
            }
            Path obstacle = Files.createDirectories(directory.resolve("archive.tmp/child"));
            log.recordEvent(createDeletion(32));
            log.recordEvent(new AuditEvent(
                    0,
                    null,
                    0,
                    "root",
                    AdminRequest.newBuilder().setRemoveServerName("chunk-1").build(),
                    null));
            log.readPart(ReadAudit.getDefaultInstance()).join();

            Files.delete(obstacle);

            assertThat(readLines(log)).hasSize(34).doesNotHaveDuplicates();
        }
    }

    @Test
    void returnsTheEventOfTheLargestToken() throws IOException {
        TokenRecord.Builder token = TokenRecord.newBuilder()
                .setName("large")
                .addAllPathPrefixes(Collections.nCopies(64, "/a".repeat(2048)));
        try (var log = new FileAuditLog(directory)) {
            log.recordEvent(new AuditEvent(
                    0,
                    null,
                    0,
                    "root",
                    AdminRequest.newBuilder().setCreateToken(token).build(),
                    null));
            assertThat(readLines(log)).singleElement().asString().contains("create_token", "large");
        }
    }

    @Test
    void recordsRefusalsOfLargeRequests() throws IOException {
        MetadataRequest.Builder deletion = MetadataRequest.newBuilder().setToken(ByteString.copyFrom(new byte[20_000]));
        deletion.getEditBuilder().getDeleteBuilder().setPath("/foreign");
        MetadataRequest.Builder rename = MetadataRequest.newBuilder();
        rename.getEditBuilder().getRenameBuilder().setSourcePath("/source").setTargetPath("\1".repeat(60_000));
        MetadataRequest.Builder command = MetadataRequest.newBuilder();
        command.getAdminBuilder()
                .getCreateTokenBuilder()
                .setName("large")
                .addAllPathPrefixes(Collections.nCopies(120, "\1".repeat(500)));
        Failure failure =
                Failure.newBuilder().setCode(ErrorCode.PERMISSION_DENIED).build();
        try (var log = new FileAuditLog(directory)) {
            var auditor = new Auditor(log, () -> 0, Runnable::run);
            for (MetadataRequest.Builder request : List.of(deletion, rename, command)) {
                auditor.recordRefusal(MetadataState.createEmpty(), "camera", request.build(), failure);
            }

            assertThat(readLines(log))
                    .allMatch(line -> line.endsWith("\"permission_denied\"}"))
                    .satisfiesExactly(
                            line -> assertThat(line).contains("delete", "/foreign"),
                            line -> assertThat(line).contains("rename", "/source"),
                            line -> assertThat(line).contains("create_token", "large"));
        }
    }

    /** The first attempt has removed the token, and its leader may have crashed before it wrote the event. */
    @ParameterizedTest
    @CsvSource({"false, camera", "true, ''"})
    void namesTokenOfRepeatedRevocationUnlessThatNameIsValid(boolean isNameValid, String expectedName)
            throws IOException {
        var driver = new StateDriver();
        if (isNameValid) {
            driver.applyEdit(Edit.newBuilder()
                    .setCreateToken(TokenRecord.newBuilder()
                            .setName("camera")
                            .setSecretHash(ByteString.copyFrom(new byte[Token.HASH_BYTES]))
                            .setCanRead(true)
                            .addPathPrefixes("/")));
        }
        AdminRequest command = AdminRequest.newBuilder()
                .setRevokeTokenHash(ByteString.copyFromUtf8("unknown"))
                .setRevokedTokenName("camera")
                .build();
        try (var log = new FileAuditLog(directory)) {
            new Auditor(log, () -> 0, Runnable::run)
                    .observeCommand(
                            driver.getState(),
                            "root",
                            MetadataRequest.newBuilder().setAdmin(command).build(),
                            _ -> {})
                    .accept(MetadataResponse.getDefaultInstance());

            assertThat(readLines(log)).singleElement().asString().contains("\"arguments\":\"" + expectedName + "\"");
        }
    }

    @Test
    void answersCommandOnlyOnceItsLineIsInTheFile() throws IOException {
        MetadataRequest request = MetadataRequest.newBuilder()
                .setCommandId(-2)
                .setAdmin(AdminRequest.newBuilder().setDecommissionServerName("chunk-1"))
                .build();
        var linesAtAnswer = new CompletableFuture<String>();
        try (var log = new FileAuditLog(directory)) {
            new Auditor(log, () -> 0, Runnable::run)
                    .observeCommand(new StateDriver().getState(), "root", request, _ -> {
                        try {
                            linesAtAnswer.complete(Files.readString(
                                    AuditFiles.listFiles(directory, "admin-").getFirst()));
                        } catch (IOException | RuntimeException error) {
                            linesAtAnswer.completeExceptionally(error);
                        }
                    })
                    .accept(MetadataResponse.newBuilder()
                            .setIsRepeatedAnswer(true)
                            .build());

            assertThat(linesAtAnswer.join())
                    .contains("chunk-1", "\"result\":\"duplicate\"", "\"command_id\":\"fffffffffffffffe\"");
        }
    }

    private static AuditEvent createDeletion(int index) {
        EditRequest request = EditRequest.newBuilder()
                .setDelete(Delete.newBuilder().setPath("/file-" + index).setPermanent(true))
                .build();
        return new AuditEvent(index, LogPosition.newBuilder().setIndex(index).build(), 0, "editor", request, null);
    }

    @CanIgnoreReturnValue
    private static List<String> readLines(AuditLog log) {
        return readLines(log, ReadAudit.getDefaultInstance());
    }

    private static List<String> readLines(AuditLog log, ReadAudit start) {
        var lines = new ArrayList<String>();
        for (AuditPart part = log.readPart(start).join();
                part.hasContinuation();
                part = log.readPart(part.getContinuation()).join()) {
            part.getLines().toStringUtf8().lines().forEach(lines::add);
        }
        return lines;
    }
}
