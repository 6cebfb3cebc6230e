package io.leasefs.chunkserver;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.disk.LocalDisk;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The page cache views of a local disk. A file that was just written is in the page cache. */
@Timeout(60)
class CachedBytesTest {
    @TempDir
    Path directory;

    private LocalDisk disk;

    @BeforeEach
    void createFile() throws IOException {
        disk = new LocalDisk(directory);
        Files.writeString(directory.resolve("file"), "0123456789");
    }

    @Test
    void findsBytesThatWereAppendedAfterTheFileWasMapped() throws Exception {
        assertThat(readText(waitForBytes(2, 3))).isEqualTo("234");
        assertThat(disk.findCachedBytes("file", 8, 4)).isNull();
        Files.writeString(directory.resolve("file"), "ab", StandardOpenOption.APPEND);
        assertThat(readText(waitForBytes(8, 4))).isEqualTo("89ab");
    }

    @Test
    void neverReturnsBytesOfAReplacedFile() throws Exception {
        waitForBytes(0, 3).release();
        Files.writeString(directory.resolve("other"), "abc");
        disk.renameFile("other", "file");
        assertThat(readText(waitForBytes(0, 3))).isEqualTo("abc");
    }

    @Test
    void unmapsDeletedFileOnceItsLastBufferIsReleased() throws Exception {
        ByteBuf bytes = waitForBytes(0, 3);
        disk.deleteFile("file");
        assertThat(disk.findCachedBytes("file", 0, 3)).isNull();
        assertThat(isMapped()).isTrue();
        assertThat(readText(bytes)).isEqualTo("012");
        while (isMapped()) {
            Thread.sleep(1);
        }
    }

    private boolean isMapped() throws IOException {
        return Files.readString(Path.of("/proc/self/maps"))
                .contains(directory.toRealPath().toString());
    }

    private ByteBuf waitForBytes(long position, int lengthBytes) throws InterruptedException {
        while (true) {
            ByteBuf bytes = disk.findCachedBytes("file", position, lengthBytes);
            if (bytes != null) {
                return bytes;
            }
            Thread.sleep(1);
        }
    }

    private static String readText(ByteBuf bytes) {
        String text = bytes.toString(US_ASCII);
        bytes.release();
        return text;
    }
}
