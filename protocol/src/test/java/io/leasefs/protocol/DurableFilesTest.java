package io.leasefs.protocol;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class DurableFilesTest {
    /** The directory {@code net} of a zombie process can be opened, but not read. The shell's child stays one, because sleep never waits. */
    @Test
    @Timeout(60)
    void listingThrowsCheckedExceptionIfOnlyTheReadFails() throws Exception {
        Process parent = new ProcessBuilder("sh", "-c", "sleep 60 & echo $!; exec sleep 60").start();
        try {
            long childId = Long.parseLong(parent.inputReader().readLine());
            waitForText(Path.of("/proc/" + parent.pid() + "/comm"), "sleep");
            ProcessHandle.of(childId).orElseThrow().destroyForcibly();
            waitForText(Path.of("/proc/" + childId + "/status"), "zombie");

            assertThatThrownBy(() -> DurableFiles.listDirectory(Path.of("/proc/" + childId + "/net")))
                    .isInstanceOf(IOException.class);
        } finally {
            parent.destroyForcibly();
        }
    }

    private static void waitForText(Path file, String expectedText) throws IOException, InterruptedException {
        while (!Files.readString(file).contains(expectedText)) {
            Thread.sleep(5);
        }
    }
}
