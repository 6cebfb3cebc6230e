package io.leasefs.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.config.ConfigException;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientConfigTest {
    private static final String REQUIRED_SETTINGS = "cluster.id=c1\nmetadata.addresses=a:1,b:2\n";

    @TempDir
    private Path directory;

    @Test
    void usesDefaultsForOptionalSettings() throws IOException {
        assertThat(loadText(REQUIRED_SETTINGS)).isEqualTo(ClientConfig.create("c1", List.of("a:1", "b:2")));
    }

    @Test
    void readsEverySetting() throws IOException {
        ClientConfig config = loadText(REQUIRED_SETTINGS + """
                operation.timeout=5s
                flush.timeout=2m
                stream.buffer.size=1MiB
                client.buffer.size=2MiB
                read.ahead.size=0
                io.threads=3
                failure.domain=east/rack-1
                """);

        assertThat(config)
                .isEqualTo(new ClientConfig(
                        "c1",
                        List.of("a:1", "b:2"),
                        Duration.ofSeconds(5),
                        Duration.ofMinutes(2),
                        1 << 20,
                        2 << 20,
                        0,
                        3,
                        Token.NONE,
                        TransportSecurity.LOOPBACK_CLIENT,
                        FailureDomain.parse("east/rack-1")));
    }

    @Test
    void namesFileAndKeyOfValueOutOfRange() {
        for (String setting : List.of("flush.timeout=0s", "io.threads=0", "stream.buffer.size=0")) {
            assertThatThrownBy(() -> loadText(REQUIRED_SETTINGS + setting))
                    .isInstanceOf(ConfigException.class)
                    .hasMessageContainingAll("client.properties", setting.substring(0, setting.indexOf('=')));
        }
    }

    private ClientConfig loadText(String text) throws IOException {
        return ClientConfig.load(Files.writeString(directory.resolve("client.properties"), text));
    }
}
