package io.leasefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MappedRangeTest {
    @Test
    void copiesRangesFromTheFileAndReportsATruncation(@TempDir Path directory) throws IOException {
        Path path = Files.writeString(directory.resolve("file"), "0123456789");
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            ByteBuf payload = PooledByteBufAllocator.DEFAULT
                    .compositeBuffer(2)
                    .addComponent(true, mapRange(file, 1, 2))
                    .addComponent(true, mapRange(file, 6, 4));
            ByteBuf copy = MappedRange.copyPayload(payload);
            assertThat(copy.toString(StandardCharsets.UTF_8)).isEqualTo("126789");
            assertThat(copy.release()).isTrue();

            file.truncate(8);
            assertThatThrownBy(() -> MappedRange.copyPayload(payload)).isInstanceOf(EOFException.class);
            assertThat(payload.release()).isTrue();
        }
    }

    private static MappedRange mapRange(FileChannel file, long position, int lengthBytes) throws IOException {
        return new MappedRange(
                file.map(FileChannel.MapMode.READ_ONLY, position, lengthBytes), file, position, () -> {});
    }
}
