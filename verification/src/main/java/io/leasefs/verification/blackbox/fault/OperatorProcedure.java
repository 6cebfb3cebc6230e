package io.leasefs.verification.blackbox.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.common.Deadline;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** One run of a procedure of docs/guides/operations.md through {@code leasefs admin}, while other faults may be active. */
final class OperatorProcedure {
    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(2);
    private static final int MAX_KILL_DELAY_MILLIS = 3000;

    private final ProxiedCluster proxiedCluster;
    private final LocalCluster cluster;
    private final Random random;
    private final Duration duration;
    private final Consumer<String> log;

    OperatorProcedure(ProxiedCluster proxiedCluster, Random random, Duration duration, Consumer<String> log) {
        this.proxiedCluster = proxiedCluster;
        this.cluster = proxiedCluster.getCluster();
        this.random = random;
        this.duration = duration;
        this.log = log;
    }

    void transferLeadership() throws IOException, InterruptedException {
        retryCommand("transfer-leadership");
    }

    /** Drains {@code server} for a while, and starts a rebalancing that continues during the next faults. */
    void drainAndRebalance(LocalNode server) throws IOException, InterruptedException {
        retryCommand("decommission", server.getName());
        Thread.sleep(duration);
        retryCommand("recommission", server.getName());
        retryCommand("rebalance");
    }

    /** Removes the first two of {@code servers} from the group, and adds each again with its old or an empty disk. */
    void shrinkAndGrowGroup(List<LocalNode> servers) throws IOException, InterruptedException {
        List<LocalNode> removedServers = servers.subList(0, 2);
        List<LocalNode> remainingServers = servers.subList(2, servers.size());
        if (remainingServers.size() == 1) {
            // set-members refuses a sole member that was started with a list of other servers.
            ProxiedCluster.writeMemberAddresses(servers.getLast(), remainingServers);
            proxiedCluster.waitForCatchUp();
            servers.getLast().kill();
            cluster.startNode(servers.getLast());
            proxiedCluster.waitForCatchUp();
        }
        setMembers(remainingServers);
        LocalCluster.killNodes(removedServers);
        Thread.sleep(duration);
        for (LocalNode server : removedServers) {
            if (random.nextBoolean()) {
                log.accept("emptying the data directory of " + server);
                DirectoryFaults.emptyDirectory(server.getDataDirectory());
            }
        }
        cluster.startNodes(removedServers);
        setMembers(servers);
        ProxiedCluster.writeMemberAddresses(servers.getLast(), servers);
        proxiedCluster.waitForCatchUp();
    }

    /** In half of the calls, the leader is killed during the first attempt or right after it. */
    private void setMembers(List<LocalNode> members) throws IOException, InterruptedException {
        String addresses = ProxiedCluster.joinAddresses(members);
        Deadline deadline = new Deadline(COMMAND_TIMEOUT);
        for (boolean killsLeader = random.nextBoolean(); ; killsLeader = false) {
            LocalNode leader = proxiedCluster.waitForLeader();
            if (!members.contains(leader)) {
                leader = members.getFirst();
                retryCommand("transfer-leadership", ProxiedCluster.getAdvertisedAddress(leader));
            }
            Process command = startCommand("set-members", addresses, "--timeout", "30s");
            if (killsLeader) {
                command.waitFor(Duration.ofMillis(random.nextInt(MAX_KILL_DELAY_MILLIS)));
                log.accept("killing " + leader);
                leader.kill();
                cluster.startNode(leader);
            }
            if (waitForSuccess(command)) {
                return;
            }
            deadline.waitForNextPoll("admin set-members " + addresses + " has not succeeded");
        }
    }

    /** A command may fail during a partition, but must succeed within {@link #COMMAND_TIMEOUT}. */
    void retryCommand(String... arguments) throws IOException, InterruptedException {
        Deadline deadline = new Deadline(COMMAND_TIMEOUT);
        while (!waitForSuccess(startCommand(arguments))) {
            deadline.waitForNextPoll("admin " + String.join(" ", arguments) + " has not succeeded");
        }
    }

    private Process startCommand(String... arguments) throws IOException {
        log.accept("running admin " + String.join(" ", arguments));
        return proxiedCluster.startAdminCommand(arguments);
    }

    /** Returns whether {@code command} exited with status 0, and logs its output otherwise. */
    private boolean waitForSuccess(Process command) throws IOException, InterruptedException {
        String output = new String(command.getInputStream().readAllBytes(), UTF_8);
        int exitStatus = command.waitFor();
        if (exitStatus != 0) {
            log.accept("exit status %d: %s".formatted(exitStatus, output.strip()));
        }
        return exitStatus == 0;
    }
}
