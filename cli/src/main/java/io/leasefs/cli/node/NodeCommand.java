package io.leasefs.cli.node;

import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.cli.common.Subcommand;
import io.leasefs.monitoring.MonitoringServer;
import io.leasefs.monitoring.NodeMonitor;
import io.leasefs.protocol.credentials.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node in the foreground until the process gets SIGTERM or SIGINT. */
public abstract class NodeCommand extends Subcommand {
    /** Names a process whose exit ends the node, so that a temporary cluster cannot outlive its owner. */
    public static final String OWNER_PID_VARIABLE = "LEASEFS_OWNER_PID";

    private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);
    private static final Duration START_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration OWNER_POLL_INTERVAL = Duration.ofMillis(500);

    private final CompletableFuture<AutoCloseable> startedNode = new CompletableFuture<>();

    /** Must call {@link #installShutdownHook}. */
    abstract AutoCloseable startNode(Path configFile) throws IOException;

    /** Runs after the signal and before the node is closed, while its monitoring port still answers. */
    void drainNode() {}

    @Override
    protected void runCommand() throws IOException, InterruptedException {
        Path configFile = getConfigFile();
        exitWithOwnerProcess();
        try {
            startedNode.complete(startNode(configFile));
        } finally {
            startedNode.cancel(false);
        }
        LOG.info(
                "Started with {} as pid {}", configFile, ProcessHandle.current().pid());
        Thread.currentThread().join();
    }

    /**
     * From this call on, a signal waits for {@link #startNode} to return and then stops the node regularly. Call it after
     * the steps that can wait indefinitely, and before the node accepts an upload or sends a heartbeat.
     */
    final void installShutdownHook() {
        ShutdownHook.setAction(this::stopStartedNode);
    }

    private void stopStartedNode() {
        try {
            closeAndExit(Objects.requireNonNull(Uninterruptibles.getUninterruptibly(startedNode, START_TIMEOUT)));
        } catch (CancellationException _) {
            // The start failed, so the process keeps that exit code.
        } catch (ExecutionException | TimeoutException error) {
            LOG.warn("Exiting without a close, because the start has not ended after {}", START_TIMEOUT, error);
        }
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
