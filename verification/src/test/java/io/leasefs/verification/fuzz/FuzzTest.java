package io.leasefs.verification.fuzz;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class FuzzTest {
    private static final int MAX_INPUT_BYTES = 160;

    @ParameterizedTest
    @EnumSource
    void handlesSeededRandomInputs(FuzzTarget target) {
        var random = new SplittableRandom(1);
        for (int index = 0; index < target.randomInputCount; index++) {
            var input = new byte[random.nextInt(MAX_INPUT_BYTES)];
            random.nextBytes(input);
            runInput(target, input);
        }
    }

    @ParameterizedTest
    @EnumSource
    void handlesCommittedCorpus(FuzzTarget target) throws IOException {
        String name = "fuzz/" + target.name().toLowerCase(Locale.ROOT) + ".txt";
        List<String> lines = Resources.readLines(Resources.getResource(name), US_ASCII);
        assertThat(lines).isNotEmpty();
        lines.stream()
                .filter(line -> !line.startsWith("#"))
                .forEach(line -> runInput(target, Base64.getDecoder().decode(line)));
    }

    private static void runInput(FuzzTarget target, byte[] input) {
        try {
            target.runInput(input);
        } catch (IOException | RuntimeException | AssertionError error) {
            throw new AssertionError(
                    target + " fails on input " + Base64.getEncoder().encodeToString(input), error);
        }
    }
}
