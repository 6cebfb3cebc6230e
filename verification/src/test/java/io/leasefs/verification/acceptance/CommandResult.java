package io.leasefs.verification.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.leasefs.testkit.Programs;
import java.io.IOException;
import java.util.List;

/** The outcome of one run of {@code bin/leasefs}. */
public record CommandResult(int exitCode, ByteString stdout, String stderr) {
    @CanIgnoreReturnValue
    public CommandResult assertSuccess() {
        assertThat(exitCode).as("exit code; stderr: %s", stderr).isZero();
        Programs.assertNoWarning(stderr);
        return this;
    }

    public void assertFailure(String... expectedFragments) {
        assertError(1, expectedFragments);
    }

    public void assertUsageError(String... expectedFragments) {
        assertError(2, expectedFragments);
    }

    public String getText() {
        return stdout.toString(UTF_8);
    }

    public List<String> getLines() {
        return getText().lines().toList();
    }

    public JsonNode parseJson() throws IOException {
        return new ObjectMapper().readTree(assertSuccess().getText());
    }

    private void assertError(int expectedExitCode, String... expectedFragments) {
        assertThat(exitCode).as("exit code; stderr: %s", stderr).isEqualTo(expectedExitCode);
        assertThat(stderr)
                .contains(Lists.asList("leasefs: ", expectedFragments))
                .doesNotContain("\tat ");
        // A node's log precedes the error message, and may name exception classes.
        assertThat(stderr.substring(stderr.indexOf("leasefs: "))).doesNotContain("Exception");
    }
}
