package io.leasefs.verification.healing;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SymbolicLinkTest {
    @Test
    void backupAndGetWriteTheTargetOfLink() throws Exception {
        try (var fixture = new HealingFixture(
                HealingFixture.SETTINGS.withMetadataServerCount(1).withChunkServerCount(3))) {
            fixture.nodes.start();
            fixture.cluster.client().createFile("/file").close();
            Path target = fixture.nodes.getDirectory().resolve("target");
            Path link = Files.createSymbolicLink(target.resolveSibling("link"), target);
            for (List<String> command : List.of(List.of("admin", "backup"), List.of("get", "/file"))) {
                String[] arguments = Stream.concat(command.stream(), Stream.of(link.toString()))
                        .toArray(String[]::new);
                Files.write(target, new byte[1]);
                fixture.runCommand(arguments).assertSuccess();
                assertThat(link).isSymbolicLink();
                assertThat(Files.size(target)).isNotEqualTo(1);

                Files.delete(target);
                fixture.runCommand(arguments).assertFailure("whose target does not exist");
            }
        }
    }
}
