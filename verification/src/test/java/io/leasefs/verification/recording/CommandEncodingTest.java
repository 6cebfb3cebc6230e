package io.leasefs.verification.recording;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.TestCluster;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Commands whose environment has another encoding or locale. */
class CommandEncodingTest {
    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.startCluster(
                ClusterSettings.DEFAULT.withMetadataServerCount(1).withChunkServerCount(3));
    }

    @Test
    void refusesArgumentThatIsNotUtf8() throws Exception {
        recordPath("/M\\374ller").assertUsageError("UTF-8");

        recordPath("/M\\357\\277\\275ller").assertSuccess();
    }

    @Test
    void recordsInLocaleWithOtherDigits() throws Exception {
        ProcessBuilder builder = cluster.commands().createProcessBuilder("record", "/digits");
        builder.environment().put("LEASEFS_JAVA_OPTIONS", "-Duser.language=ar -Duser.country=EG");
        builder.command().addAll(0, List.of("sh", "-c", "echo text | \"$@\"", "sh"));

        assertThat(cluster.commands().runCommand(builder).assertSuccess().getLines())
                .containsExactly("5");
    }

    /** {@code escapedPath} has the octal escapes of {@code printf}. */
    private static CommandResult recordPath(String escapedPath) throws Exception {
        ProcessBuilder builder = cluster.commands().createProcessBuilder("record");
        builder.command().addAll(0, List.of("sh", "-c", "\"$@\" \"$(printf '" + escapedPath + "')\"", "sh"));
        return cluster.commands().runCommand(builder);
    }
}
