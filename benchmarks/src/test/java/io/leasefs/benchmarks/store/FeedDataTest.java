package io.leasefs.benchmarks.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.DeflaterInputStream;
import org.junit.jupiter.api.Test;

class FeedDataTest {
    private static final int LENGTH = 300_001;

    private final FeedData data = new FeedData("/a");

    @Test
    void generatesTheSameBytesAtEveryAlignment() {
        byte[] content = generateContent(data);
        for (int offset = 0; offset < 20; offset++) {
            for (int length = 0; length < 30; length++) {
                byte[] range = new byte[length];
                data.fillBuffer(offset, range, length);
                assertThat(range).isEqualTo(Arrays.copyOfRange(content, offset, offset + length));
            }
        }
    }

    @Test
    void generatesIncompressibleBytes() throws IOException {
        try (var compressed = new DeflaterInputStream(new ByteArrayInputStream(generateContent(data)))) {
            assertThat(compressed.readAllBytes().length).isGreaterThanOrEqualTo(LENGTH);
        }
    }

    @Test
    void verifiesOwnContentAndNamesTheFirstWrongByte() throws IOException {
        byte[] content = generateContent(data);
        assertThat(data.verifyStream(new ByteArrayInputStream(content), _ -> {}))
                .isEqualTo(LENGTH);
        content[LENGTH - 1] ^= 1;
        assertThatThrownBy(() -> data.verifyStream(new ByteArrayInputStream(content), _ -> {}))
                .hasMessage("/a: wrong byte at offset 300000");
    }

    @Test
    void rejectsContentOfAnotherFile() {
        byte[] content = generateContent(new FeedData("/b"));
        assertThatThrownBy(() -> data.verifyStream(new ByteArrayInputStream(content), _ -> {}))
                .hasMessageContaining("wrong byte");
    }

    private static byte[] generateContent(FeedData source) {
        byte[] content = new byte[LENGTH];
        source.fillBuffer(0, content, LENGTH);
        return content;
    }
}
