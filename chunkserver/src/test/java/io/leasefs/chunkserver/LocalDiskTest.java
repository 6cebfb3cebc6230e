package io.leasefs.chunkserver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.leasefs.chunkserver.disk.LocalDisk;
import io.leasefs.protocol.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LocalDiskTest {
    /** The C library translates its error texts only if it has that language's catalog. */
    @ParameterizedTest
    @ValueSource(strings = {"en", "de"})
    void recognizesFullDiskInAnyLanguage(String language) throws Exception {
        assumeTrue(Files.exists(Path.of("/dev/full")), "the system has no /dev/full");
        var builder = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(), FullDeviceWriter.class.getName());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().put("LC_ALL", "C.UTF-8");
        builder.environment().put("LANGUAGE", language);

        String output = new String(builder.start().getInputStream().readAllBytes(), UTF_8);

        assertThat(output).contains("DiskFullException");
    }

    @Test
    void failsDeletionOnlyWhileDiskIsUnmounted(@TempDir Path mountPoint) throws IOException {
        var disk = new LocalDisk(mountPoint);

        assertThatThrownBy(() -> disk.deleteFile("log/replicas/1/1.replica")).isInstanceOf(NoSuchFileException.class);

        disk.createDirectory("log");
        assertThatCode(() -> disk.deleteFile("log/replicas/1/1.replica")).doesNotThrowAnyException();
    }

    /** Prints the exception of a write to /dev/full. */
    static final class FullDeviceWriter {
        private FullDeviceWriter() {}

        public static void main(String[] arguments) {
            try (DiskFile file = new LocalDisk(Path.of("/dev")).openFile("full")) {
                file.writeBytes(0, ByteBuffer.allocate(1));
            } catch (IOException error) {
                System.out.println(error);
            }
        }
    }
}
