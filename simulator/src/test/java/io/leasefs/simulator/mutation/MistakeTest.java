package io.leasefs.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MistakeTest {
    @Test
    void everyMistakeAppliesToTheCurrentSources(@TempDir Path directory) throws IOException {
        Path homeDirectory = Path.of(System.getProperty("leasefs.home"));
        List<Mistake> mistakes = Mistake.loadMistakes(homeDirectory);

        assertThat(mistakes).isNotEmpty().allSatisfy(mistake -> {
            Path outputDirectory = directory.resolve(mistake.name());
            mistake.compileClasses(homeDirectory, outputDirectory);
            assertThat(outputDirectory).isDirectoryRecursivelyContaining("glob:**.class");
        });
    }

    @ParameterizedTest
    @CsvSource({
        "Missing.java, first = 1, first = 2, does not exist",
        "Example.java, third = 1, third = 2, has 0 occurrences",
        "Example.java, = 1, = 2, has 2 occurrences",
        "Example.java, first = 1, first = third, does not compile"
    })
    void rejectsStaleMistake(String path, String oldText, String newText, String message, @TempDir Path directory)
            throws IOException {
        Files.writeString(directory.resolve("Example.java"), "class Example { int first\n=1; int second = 1; }");
        Mistake mistake = Mistake.parseMistake(
                "example", "# Text.\nchecks: liveness\n\nfile: %s\n- %s\n+ %s\n".formatted(path, oldText, newText));

        assertThatThrownBy(() -> mistake.compileClasses(directory, directory.resolve("output")))
                .hasMessageContainingAll("example is stale", message);
    }

    @Test
    void rejectsTextAfterTheLastReplacement() {
        assertThatThrownBy(() -> Mistake.parseMistake("example", "# Text.\nchecks: liveness\n\nfile: A\n- a\n+b\n"))
                .hasMessageContaining("no valid replacement");
    }
}
