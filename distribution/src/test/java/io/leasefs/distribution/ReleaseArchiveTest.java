package io.leasefs.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leasefs.cli.common.ProductVersion;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleaseArchiveTest {
    @Test
    void runsDemoAndLocalClusterOutsideCheckout(@TempDir Path directory) throws Exception {
        try (var installation = new Installation(directory, "name with spaces")) {
            assertThat(installation.runCommand("--version")).contains(ProductVersion.readVersion());
            assertThat(Path.of(installation.runCommand("hadoop-classpath").strip()))
                    .startsWith(installation.home)
                    .isNotEmptyFile();
            assertThat(installation.home.resolve("lib"))
                    .isDirectoryRecursivelyContaining("glob:**/leasefs-benchmarks-*.jar");
            assertThat(installation.home.resolve("lib/benchmarks")).isDirectoryNotContaining("glob:**/hadoop-*");
            // The demo verifies every byte, and otherwise exits with status 1.
            installation.runCommand("demo");

            installation.runCommand("cluster", "start", "--metadata-servers=1", "--chunk-servers=3");
            Path input = Files.writeString(directory.resolve("input"), "recorded");
            installation.runProcess(
                    installation.createCommand("record", "/file").redirectInput(input.toFile()));
            String gatewayUrl = new ObjectMapper()
                    .readTree(installation.runCommand("cluster", "status", "--json"))
                    .get("gateway_url")
                    .asText();
            URLConnection request =
                    URI.create(gatewayUrl + "/files/file").toURL().openConnection();
            request.setRequestProperty(
                    "Authorization",
                    "Bearer "
                            + Files.readString(directory.resolve(".leasefs/cluster/token"))
                                    .strip());
            assertThat(request.getInputStream()).hasContent("recorded");
            installation.runCommand("cluster", "stop");
        }
    }
}
