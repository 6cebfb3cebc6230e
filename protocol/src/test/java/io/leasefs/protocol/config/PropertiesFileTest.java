package io.leasefs.protocol.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PropertiesFileTest {
    private static final List<String> KNOWN_KEYS = List.of("name", "size", "addresses");

    @TempDir
    private Path directory;

    @Test
    void acceptsByteOrderMarkCrlfAndSurroundingSpaces() throws IOException {
        PropertiesFile file =
                loadText("\uFEFFname = caf\u00e9 \t\r\n# comment\r\n\r\n  size=4MiB\u00a0\r\naddresses=a:1 , [::1]:2");

        assertThat(file.getString("name")).isEqualTo("caf\u00e9");
        assertThat(file.getSize("size", 0)).isEqualTo(4 << 20);
        assertThat(file.getAddresses("addresses")).containsExactly("a:1", "[::1]:2");
    }

    @Test
    void rejectsUnknownAndDuplicateKeys() {
        assertThatThrownBy(() -> loadText("nmae=x"))
                .hasMessageContainingAll("test.properties", "\"nmae\" is unknown", "name");
        assertThatThrownBy(() -> loadText("name=x\nname=x"))
                .hasMessageContainingAll("test.properties", "\"name\" is set more than once");
    }

    @Test
    void rejectsMissingEmptyAndInvalidValues() throws IOException {
        PropertiesFile file = loadText("name=\nsize=4MB");

        assertThatThrownBy(() -> file.getString("addresses")).hasMessageContaining("\"addresses\" is missing");
        assertThatThrownBy(() -> file.getString("name")).hasMessageContaining("\"name\" is empty");
        assertThatThrownBy(() -> file.getSize("size", 0))
                .hasMessageContainingAll("test.properties", "\"size\" is invalid", "4MB");
    }

    @Test
    void rejectsInvalidAddressLists() {
        for (String value :
                List.of("a", "a:0", "a:70000", ":1", "a:1,", "a:1,a:1", "a:1 b:2", "http://a:1", "\"a:1\"")) {
            assertThatThrownBy(() -> loadText("addresses=" + value).getAddresses("addresses"), value)
                    .hasMessageContaining("\"addresses\" is invalid");
        }
    }

    @Test
    void namesCauseOfUnreadableFile() {
        assertThatThrownBy(() -> loadBytes("name=x".getBytes(UTF_16))).hasMessageContaining("UTF-16");
        assertThatThrownBy(() -> loadBytes("name=caf\u00e9!".getBytes(ISO_8859_1)))
                .hasMessageContaining("byte 8 is not valid UTF-8");
        assertThatThrownBy(() -> loadText("name=C:\\users"))
                .isInstanceOf(ConfigException.class)
                .hasMessageContaining("backslash");
        assertThatThrownBy(() -> PropertiesFile.load(directory.resolve("absent"), KNOWN_KEYS))
                .hasMessageContainingAll("absent", "does not exist");
        assertThatThrownBy(() -> PropertiesFile.load(directory, KNOWN_KEYS)).isInstanceOf(ConfigException.class);
    }

    private PropertiesFile loadText(String text) throws IOException {
        return loadBytes(text.getBytes(UTF_8));
    }

    private PropertiesFile loadBytes(byte[] bytes) throws IOException {
        return PropertiesFile.load(Files.write(directory.resolve("test.properties"), bytes), KNOWN_KEYS);
    }
}
