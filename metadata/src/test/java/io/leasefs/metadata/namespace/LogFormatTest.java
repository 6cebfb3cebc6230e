package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.image.ImageReader;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.protocol.wire.Empty;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class LogFormatTest {
    private static final int IMAGE_VERSION_OFFSET = 8;

    @Test
    void keepsPreviousImageVersionUntilFirstCurrentEntry() throws IOException {
        MetadataState state = MetadataState.createEmpty();
        state.applyEntry(1, createEntry(LogFormat.PREVIOUS_VERSION));
        assertThat(reloadState(state, 4).isLogFormatCurrent()).isFalse();

        state.applyEntry(2, createEntry(LogFormat.CURRENT_VERSION));
        assertThat(reloadState(state, 5).isLogFormatCurrent()).isTrue();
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
}
