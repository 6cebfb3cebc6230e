package io.leasefs.verification.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.LeaseFsOutputStream;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.testkit.SeededContent;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriterFailureTest {
    private static final int FLUSH_BYTES = 700_001;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.startCluster(TestCluster.ACCEPTANCE_SETTINGS);
    }

    @Test
    void killedWritersFilesCloseByThemselvesAtFlushPoints() throws Exception {
        var content = new SeededContent(1);
        RunningCommand idleWriter = startWriter("/idle");
        RunningCommand busyWriter = startWriter("/busy");
        // The unflushed tail crosses the boundary of the first chunk.
        idleWriter.writeInput(content.generateBytes(0, 6 * FLUSH_BYTES - 1));
        idleWriter.waitForAcknowledgement(5L * FLUSH_BYTES);
        busyWriter.writeInput(content.generateBytes(0, 10 * FLUSH_BYTES));
        busyWriter.waitForAcknowledgement(10L * FLUSH_BYTES);
        busyWriter.writeInput(content.generateBytes(10L * FLUSH_BYTES, 20 * FLUSH_BYTES + 1000));

        for (RunningCommand writer : List.of(busyWriter, idleWriter)) {
            writer.sendSignal("KILL");
            writer.waitForExit();
        }
        cluster.waitUntilClosed("/idle");
        cluster.waitUntilClosed("/busy");

        assertThat(cluster.verifyFile("/idle", content)).isEqualTo(5L * FLUSH_BYTES);
        long busyLength = cluster.verifyFile("/busy", content);
        assertThat(busyLength).isBetween(busyWriter.getAcknowledgedLengths().getLast(), 30L * FLUSH_BYTES);
        assertThat(busyLength % FLUSH_BYTES).as("offset from a flush point").isZero();
        cluster.waitUntilFullyReplicated();
    }

    @ParameterizedTest(name = "isRecoveredByCommand = {0}")
    @ValueSource(booleans = {false, true})
    void pausedWriterLosesLeaseAndSuccessorAppends(boolean isRecoveredByCommand) throws Exception {
        String path = "/takeover-" + isRecoveredByCommand;
        var content = new SeededContent(2);
        int recoveredLength = 7 * FLUSH_BYTES;
        var staleContent = new SeededContent(3);
        RunningCommand staleWriter = startWriter(path);
        staleWriter.writeInput(content.generateBytes(0, recoveredLength));
        staleWriter.writeInput(staleContent.generateBytes(0, FLUSH_BYTES - 1));
        staleWriter.waitForAcknowledgement(recoveredLength);
        staleWriter.sendSignal("STOP");

        if (isRecoveredByCommand) {
            assertThat(cluster.commands()
                            .runCommand("recover-lease", path)
                            .assertSuccess()
                            .getLines())
                    .as(() -> "recovered length; writer: " + staleWriter.describeState())
                    .containsExactly(Integer.toString(recoveredLength));
        } else {
            cluster.waitUntilClosed(path);
            assertThat(cluster.client().getStatus(path).length())
                    .as(() -> "recovered length; writer: " + staleWriter.describeState())
                    .isEqualTo(recoveredLength);
        }
        RunningCommand successor = cluster.commands().startCommand("record", "--append", path);
        successor.writeInput(content.generateBytes(recoveredLength, 1000));
        successor.waitForAcknowledgement(recoveredLength + 1000);

        // These bytes complete a flush. They fit in the pipe of the paused process.
        staleWriter.writeInput(staleContent.generateBytes(0, 2000));
        staleWriter.sendSignal("CONT");
        staleWriter.waitForExit().assertFailure("lease lost");
        assertThat(staleWriter.getAcknowledgedLengths().getLast()).isEqualTo(recoveredLength);
        assertThat(cluster.verifyFile(path, content)).isEqualTo(recoveredLength + 1000);

        successor.writeInput(content.generateBytes(recoveredLength + 1000, 5_000_000));
        successor.closeInput();
        successor.waitForExit().assertSuccess();
        assertThat(cluster.verifyFile(path, content)).isEqualTo(recoveredLength + 5_001_000);
    }

    @Test
    void fencedJavaWriterGetsLeaseLostException() throws Exception {
        var content = new SeededContent(4);
        LeaseFsOutputStream output = cluster.client().createFile("/fenced");
        output.write(content.generateBytes(0, 1000));
        output.flush();
        cluster.commands().runCommand("recover-lease", "/fenced").assertSuccess();

        assertThatThrownBy(() -> {
                    output.write(content.generateBytes(1000, 1000));
                    output.flush();
                })
                .isInstanceOf(LeaseLostException.class);
        assertThat(cluster.verifyFile("/fenced", content)).isEqualTo(1000);
    }

    private static RunningCommand startWriter(String path) throws IOException {
        return cluster.commands().startCommand("record", path, "--flush-bytes=" + FLUSH_BYTES);
    }
}
