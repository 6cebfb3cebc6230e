package io.leasefs.benchmarks.lease;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leasefs.benchmarks.lease.WriterTable.Column;
import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.cluster.ProcessSignals;
import io.leasefs.cli.common.Deadline;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The child processes that run a {@link LeaseWorkload}. */
public final class WriterProcesses implements AutoCloseable {
    /** A session may have a connection to each metadata server and to several chunk servers. */
    private static final int MAX_SESSIONS_PER_PROCESS = 4000;

    private static final int MAX_WRITERS_PER_PROCESS = 1500;
    private static final Duration START_TIMEOUT = Duration.ofMinutes(10);

    private final LeaseWorkload workload;
    private final Path tableFile = Files.createTempFile("leasefs-writers-", ".table");
    private final WriterTable table;
    private final List<Process> processes = new ArrayList<>();

    public WriterProcesses(LeaseWorkload workload) throws IOException {
        this.workload = workload;
        table = new WriterTable(tableFile, workload.countSessions());
    }

    /** Returns when every session holds its lease, and every writer has flushed. */
    public void startSessions(Path clientConfigFile, List<String> extraTokens) throws IOException {
        int processCount = (int) Math.ceil((double) workload.writerCount() / MAX_WRITERS_PER_PROCESS
                + (double) workload.idleSessionCount() / MAX_SESSIONS_PER_PROCESS);
        System.err.printf("Starting %d sessions in %d processes%n", workload.countSessions(), processCount);
        for (int index = 0; index < processCount; index++) {
            String share = new ObjectMapper()
                    .writeValueAsString(
                            new WriterProcess(workload, tableFile.toString(), index, processCount, extraTokens));
            ProcessBuilder builder = Launcher.createProcessBuilder(
                            "bench", "lease-writers", "--config", clientConfigFile.toString())
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT);
            // Linux divides CPU time among sessions, and each server has its own. Writers that shared one would starve.
            builder.command().addFirst("setsid");
            processes.add(builder.start());
            processes
                    .getLast()
                    .outputWriter(StandardCharsets.UTF_8)
                    .append(share)
                    .append('\n')
                    .flush();
        }
        var deadline = new Deadline(START_TIMEOUT);
        while (table.streamColumn(Column.IS_READY).sum() < workload.countSessions()) {
            checkProcesses();
            if (table.streamColumn(Column.HAS_FAILED).sum() > 0) {
                throw new IOException("a stream failed while the sessions started");
            }
            deadline.waitForNextPoll("not all sessions have started");
        }
    }

    WriterTable getTable() {
        return table;
    }

    void checkProcesses() throws IOException {
        if (!processes.stream().allMatch(Process::isAlive)) {
            throw new IOException("a writer process has exited");
        }
    }

    /** Sends SIGKILL, and waits for the processes to exit. */
    void killProcesses() throws IOException {
        processes.forEach(process -> process.toHandle().destroyForcibly());
        for (Process process : processes) {
            ProcessSignals.waitForExit(process);
        }
    }

    @Override
    public void close() throws IOException {
        killProcesses();
        Files.delete(tableFile);
    }
}
