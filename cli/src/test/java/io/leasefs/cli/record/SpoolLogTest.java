package io.leasefs.cli.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpoolLogTest {
    @ParameterizedTest
    @CsvSource({"false, false, 8", "false, true, 8", "true, true, 8", "true, false, 5"})
    void dropsTrailingZerosOnlyIfUnsyncedBeforeReboot(
            boolean hasRebooted, boolean isSynced, long expectedEndOffset, @TempDir Path directory) throws IOException {
        var log = new SpoolLog(directory, 1 << 20, 0);
        log.appendBytes(ByteBuffer.wrap(new byte[] {1, 2, 0, 0}));
        log.syncBytes();
        log.appendBytes(ByteBuffer.wrap(new byte[] {3, 0, 0, 0}));
        if (isSynced) {
            log.syncBytes();
        }
        if (hasRebooted) {
            Path marker = directory.resolve("synced");
            Files.writeString(marker, "x" + Files.readString(marker).substring(1));
        }

        assertThat(new SpoolLog(directory, 1 << 20, 0).getEndOffset()).isEqualTo(expectedEndOffset);
    }
}
