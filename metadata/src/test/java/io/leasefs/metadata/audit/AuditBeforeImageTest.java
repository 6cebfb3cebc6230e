package io.leasefs.metadata.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.leasefs.metadata.MetadataServer;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.metadata.log.EditLog;
import io.leasefs.protocol.credentials.NodeCredentials;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.AdminRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A start replays no entry that the image covers, so it cannot recover the events of those entries. */
class AuditBeforeImageTest {
    @TempDir
    Path directory;

    @Test
    void eventsAreOnDiskOnceImageIsWritten() throws IOException {
        try (var log = new FileAuditLog(directory)) {
            assertThat(writeImageAfterEvent(log)).isNotEmpty();

            assertThat(directory.resolve("admin-0000000000.jsonl")).content().contains("chunk-1");
        }
    }

    @Test
    void unwritableAuditLogDoesNotPreventImage() throws IOException {
        try (var log = new FileAuditLog(directory.resolve("audit"))) {
            Files.createFile(directory.resolve("audit"));

            assertThat(writeImageAfterEvent(log)).isNotEmpty();
        }
    }

    private static byte[] writeImageAfterEvent(AuditLog log) throws IOException {
        var server = new MetadataServer(
                Reflection.newProxy(EventLoop.class, (_, _, _) -> 0L),
                Runnable::run,
                Reflection.newProxy(Network.class, (_, _, _) -> 0L),
                Reflection.newProxy(EditLog.class, (_, _, _) -> null),
                MetadataSettings.DEFAULT,
                NodeCredentials.createLoopback(Token.generateToken(), Token.generateToken())
                        .createClusterSecrets(),
                log);
        AdminRequest request =
                AdminRequest.newBuilder().setRemoveServerName("chunk-1").build();
        log.recordEvent(new AuditEvent(0, null, 0, "root", request, null));
        var image = new ByteArrayOutputStream();
        server.freezeImage().writeImage(image);
        return image.toByteArray();
    }
}
