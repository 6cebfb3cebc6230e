package io.leasefs.cli.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.cli.common.Subcommand;
import io.leasefs.monitoring.MonitoringServer;
import io.leasefs.monitoring.NodeMonitor;
import io.leasefs.protocol.credentials.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node in the foreground until the process gets SIGTERM or SIGINT. */
public abstract class NodeCommand extends Subcommand {
    /** Names a process whose exit ends the node, so that a temporary cluster cannot outlive its owner. */
    public static final String OWNER_PID_VARIABLE = "LEASEFS_OWNER_PID";

    private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration OWNER_POLL_INTERVAL = Duration.ofMillis(500);

    abstract AutoCloseable startNode(Path configFile) throws IOException;

    /** Runs after the signal and before the node is closed, while its monitoring port still answers. */
    void drainNode() {}

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        Path configFile = getConfigFile();
        exitWithOwnerProcess();
        AutoCloseable node = startNode(configFile);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> closeAndExit(node), "shutdown"));
        LOG.info(
                "Started with {} as pid {}", configFile, ProcessHandle.current().pid());
        Thread.currentThread().join();
    }

    /** Starts the monitoring server of a running node, if it has an address, and returns what closes both. */
    static AutoCloseable startMonitoring(
            AutoCloseable node, Optional<String> address, NodeCredentials credentials, NodeMonitor monitor)
            throws IOException {
        if (address.isEmpty()) {
            return node;
        }
        var server = new MonitoringServer(address.get(), credentials, monitor);
        return () -> {
            try (node) {
                server.close();
            }
        };
    }

    /** Returns what closes both concurrently, because either can block for the whole CLOSE_TIMEOUT. */
    static AutoCloseable combineResources(AutoCloseable first, AutoCloseable second) {
        return () -> {
            Thread thread = Thread.ofPlatform().name("close-second").start(() -> closeNode(second));
            closeNode(first);
            thread.join();
        };
    }

    private static void exitWithOwnerProcess() {
        String ownerPid = System.getenv(OWNER_PID_VARIABLE);
        if (ownerPid != null) {
            var owner = new OwnerProcess(Long.parseLong(ownerPid));
            Thread.ofPlatform().name("owner").daemon().start(() -> {
                while (!owner.hasExited()) {
                    Uninterruptibles.sleepUninterruptibly(OWNER_POLL_INTERVAL);
                }
                Runtime.getRuntime().halt(1);
            });
        }
    }

    /**
     * Everything acknowledged is already durable, so the process exits after CLOSE_TIMEOUT even if the node has not
     * closed.
     */
    private void closeAndExit(AutoCloseable node) {
        LOG.info("Stopping");
        drainNode();
        try {
            Thread.ofPlatform().name("close").start(() -> closeNode(node)).join(CLOSE_TIMEOUT);
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
        }
        Runtime.getRuntime().halt(0);
    }

    private static void closeNode(AutoCloseable node) {
        try {
            node.close();
        } catch (Exception error) {
            LOG.warn("Closing the node failed", error);
        }
    }
}
