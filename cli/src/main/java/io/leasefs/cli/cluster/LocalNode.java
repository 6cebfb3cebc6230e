package io.leasefs.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.leasefs.cli.common.Deadline;
import io.leasefs.cli.node.NodeCommand;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.transport.PortRange;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}. Its state is in files, so any process can control it. */
public final class LocalNode {
    static final String MONITORING_HOST = "127.0.0.2";

    private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(1);
    private static final int CONNECT_TIMEOUT_MILLIS = 500;
    private static final int LOG_TAIL_BYTES = 8192;
    private static final int LOG_TAIL_LINE_COUNT = 5;

    public enum Role {
        METADATA(NodeRole.METADATA_SERVER),
        CHUNK(NodeRole.CHUNK_SERVER),
        GATEWAY(NodeRole.GATEWAY),
        /** A client of the cluster, with a token and without a port. */
        INGEST(null);

        /** Its name is also the name of the command that runs the node. */
        final @Nullable NodeRole nodeRole;

        Role(@Nullable NodeRole nodeRole) {
            this.nodeRole = nodeRole;
        }

        @Override
        public String toString() {
            return Ascii.toLowerCase(name());
        }
    }

    private final Path clusterDirectory;
    private final Role role;
    private final int number;
    private final String name;
    private final int port;
    private final PidFile pidFile;

    LocalNode(Path clusterDirectory, Role role, int number, int port) {
        this.clusterDirectory = clusterDirectory;
        this.role = role;
        this.number = number;
        this.name = role + "-" + number;
        this.port = port;
        this.pidFile = new PidFile(getRunDirectory().resolve("pid"));
    }

    public String getName() {
        return name;
    }

    /** Returns the node's number among those of its role, from 1. */
    int getNumber() {
        return number;
    }

    public Role getRole() {
        return role;
    }

    public boolean hasPort() {
        return role != Role.INGEST;
    }

    public String getAddress() {
        return PortRange.LOOPBACK_HOST + ":" + port;
    }

    /** Returns the same port on another loopback address, so that a cluster needs one port number per node. */
    public String getMonitoringAddress() {
        return MONITORING_HOST + ":" + port;
    }

    /** Returns the directory with all stored state. A chunk server's disks are its subdirectories, and a gateway's is empty. */
    public Path getDataDirectory() {
        return clusterDirectory.resolve("data").resolve(name);
    }

    public Path getLogFile() {
        return clusterDirectory.resolve("logs").resolve(name + ".log");
    }

    public Path getConfigFile() {
        return clusterDirectory.resolve("config").resolve(name + ".properties");
    }

    /** Returns the optional file with extra JVM options for this node, in the syntax of a Java argument file. */
    public Path getJvmOptionsFile() {
        return getConfigFile().resolveSibling(name + ".jvm-options");
    }

    /** Returns the pid of the node's JVM, if it is running or paused. */
    public OptionalLong findPid() {
        return pidFile.findRunningPid();
    }

    public boolean isRunning() {
        return findPid().isPresent();
    }

    /** Sends SIGKILL and waits for the process to exit. */
    public void kill() throws IOException {
        sendKillSignal();
        waitForExit();
    }

    /** Sends SIGTERM and waits for the process to exit. */
    public void stop() throws IOException {
        LocalCluster.stopNodes(List.of(this));
    }

    /** Sends SIGSTOP. */
    public void pause() throws IOException {
        ProcessSignals.sendSignal(findPid().orElseThrow(() -> new IOException(name + " is not running")), "STOP");
    }

    /** Sends SIGCONT, if the process exists. */
    public void resume() throws IOException {
        OptionalLong pid = findPid();
        if (pid.isPresent()) {
            ProcessSignals.sendSignal(pid.getAsLong(), "CONT");
        }
    }

    @Override
    public String toString() {
        return name;
    }

    void sendKillSignal() {
        findPid().ifPresent(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
    }

    void sendTerminationSignal() throws IOException {
        findPid().ifPresent(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroy));
        resume();
    }

    void waitForExit() throws IOException {
        var deadline = new Deadline(EXIT_TIMEOUT);
        while (isRunning()) {
            deadline.waitForNextPoll(name + " has not exited");
        }
    }

    /**
     * Starts the process in its own session, unless it is running.
     *
     * @param shouldExitWithCaller whether the node exits when this JVM does
     */
    void spawnProcess(boolean shouldExitWithCaller) throws IOException {
        Files.createDirectories(getRunDirectory());
        Files.createDirectories(getDataDirectory());
        Files.createDirectories(getLogFile().getParent());
        FileLocks.runWithLock(getRunDirectory().resolve("lock"), () -> {
            if (!isRunning()) {
                checkPortIsFree();
                pidFile.recordProcess(
                        createProcessBuilder(shouldExitWithCaller).start().pid());
            }
        });
    }

    void checkPortIsFree() throws IOException {
        try {
            if (hasPort()) {
                PortRange.checkPortIsFree(port);
            }
        } catch (BindException error) {
            throw new IOException(
                    "%s cannot listen on %s: %s. Free the port, or create a cluster with another --base-port."
                            .formatted(name, getAddress(), error.getMessage()),
                    error);
        }
    }

    boolean isListening() {
        try (var socket = new Socket()) {
            socket.connect(
                    new InetSocketAddress(InetAddress.ofLiteral(PortRange.LOOPBACK_HOST), port),
                    CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException error) {
            return false;
        }
    }

    /** Returns the last lines of the log. */
    String readLogTail() throws IOException {
        try (var file = new RandomAccessFile(getLogFile().toFile(), "r")) {
            byte[] bytes = new byte[(int) Math.min(file.length(), LOG_TAIL_BYTES)];
            file.seek(file.length() - bytes.length);
            file.readFully(bytes);
            List<String> lines = new String(bytes, UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("\t"))
                    .toList();
            return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
        }
    }

    private ProcessBuilder createProcessBuilder(boolean shouldExitWithCaller) {
        ProcessBuilder builder = Launcher.createProcessBuilder(
                Objects.requireNonNullElse(role.nodeRole, role).toString(),
                "--config",
                getConfigFile().toString());
        if (role == Role.METADATA || role == Role.CHUNK) {
            builder.command().add("--format");
        }
        // The child is not a process group leader, so setsid execs without forking and the pid is the JVM's.
        builder.command().addFirst("setsid");
        if (shouldExitWithCaller) {
            builder.environment()
                    .put(
                            NodeCommand.OWNER_PID_VARIABLE,
                            Long.toString(ProcessHandle.current().pid()));
        }
        if (Files.exists(getJvmOptionsFile())) {
            // Relative to the working directory, because the launcher splits this variable at spaces.
            String option = "@" + getRunDirectory().relativize(getJvmOptionsFile());
            builder.environment().merge("LEASEFS_JAVA_OPTIONS", option, (first, second) -> first + " " + second);
        }
        return builder.directory(getRunDirectory().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
    }

    private Path getRunDirectory() {
        return clusterDirectory.resolve("run").resolve(name);
    }
}
