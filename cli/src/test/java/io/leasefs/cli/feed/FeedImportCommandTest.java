package io.leasefs.cli.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.wire.FeedDefinition;
import org.junit.jupiter.api.Test;

class FeedImportCommandTest {
    private static final String LINES = "# Türen\r\n/gate rtsp://camera-1\r\n/Müller rtsp://camera-2\r\n";

    @Test
    void acceptsUtf8WithByteOrderMark() throws Exception {
        assertThat(FeedImportCommand.parseLines(("\uFEFF" + LINES).getBytes(UTF_8)))
                .extracting(FeedDefinition::getDirectory)
                .containsExactly("/gate", "/Müller");
    }

    @Test
    void namesFirstDefinitionInAnotherEncoding() {
        assertThatThrownBy(() -> FeedImportCommand.parseLines(LINES.getBytes(ISO_8859_1)))
                .hasMessage("line 3: expected text in UTF-8");
        assertThatThrownBy(() -> FeedImportCommand.parseLines(LINES.getBytes(UTF_16)))
                .hasMessage("line 1: expected text in UTF-8");
    }
}
