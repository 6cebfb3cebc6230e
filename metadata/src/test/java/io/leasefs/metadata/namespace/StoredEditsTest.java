package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.leasefs.metadata.image.ImageReader;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MakeDirectory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The rules for applying an edit belong to the log's format. Each release stored a log of random edits, in which every
 * entry is followed by the image that it led to. See docs/design/formats/compatibility.md.
 */
class StoredEditsTest {
    private static final String RELEASE_PROPERTY = "leasefs.freeze";
    private static final Path LOG_DIRECTORY = Path.of("src/test/resources/stored-edits");
    private static final int ENTRY_COUNT = 3000;

    static List<Path> listLogs() throws IOException {
        try (Stream<Path> logs = Files.list(LOG_DIRECTORY)) {
            return logs.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listLogs")
    void replaysToTheStoredImages(Path logFile) throws IOException {
        StateDriver driver = null;
        try (InputStream input = new GZIPInputStream(Files.newInputStream(logFile))) {
            for (int index = 0; index < ENTRY_COUNT; index++) {
                LogEntry entry = LogEntry.parseDelimitedFrom(input);
                if (driver == null) {
                    driver = new StateDriver(entry.getFormatVersion());
                }
                MetadataState expectedState = ImageReader.readImage(
                        BytesValue.parseDelimitedFrom(input).getValue().newInput());

                driver.applyEntry(entry);

                assertThat(driver.writeImage())
                        .as("the state after %s", entry)
                        .isEqualTo(StateDriver.writeImage(expectedState.takeSnapshot()));
            }
        }
    }

    @Test
    @EnabledIfSystemProperty(named = RELEASE_PROPERTY, matches = ".+")
    void freezesNewRelease() throws IOException {
        Path logFile = LOG_DIRECTORY.resolve(System.getProperty(RELEASE_PROPERTY) + ".gz");
        var driver = new StateDriver();
        var edits = new RandomEdits(1, driver);
        try (OutputStream output =
                new GZIPOutputStream(Files.newOutputStream(logFile, StandardOpenOption.CREATE_NEW))) {
            for (int index = 0; index < ENTRY_COUNT; index++) {
                // The second edit acknowledges the first, so no image holds the wording of an error message.
                LogEntry entry = driver.createEntry(edits.generateEdit())
                        .addEdits(driver.createEdit(EditRequest.newBuilder()
                                .setMakeDirectory(
                                        MakeDirectory.newBuilder().setPath("/").setCreateParents(true))))
                        .build();
                driver.applyEntry(entry);
                entry.writeDelimitedTo(output);
                BytesValue.of(ByteString.copyFrom(driver.writeImage())).writeDelimitedTo(output);
            }
        }

        replaysToTheStoredImages(logFile);
    }
}
