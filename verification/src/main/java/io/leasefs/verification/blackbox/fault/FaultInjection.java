package io.leasefs.verification.blackbox.fault;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.common.Deadline;
import io.leasefs.protocol.wire.StorageStatus;
import io.leasefs.verification.blackbox.fault.LinkProxy.Link;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One injection of a fault into a local cluster, from its start until it is undone. */
final class FaultInjection {
    private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(2);
    private static final double BLOCKED_LINK_FRACTION = 0.15;

    /**
     * Only this many chunk servers ever lose data, so one replica of every acknowledged byte always survives,
     * whatever the leader reports.
     */
    private static final int DAMAGED_CHUNK_SERVER_COUNT = 2;

    private final ProxiedCluster proxiedCluster;
    private final LocalCluster cluster;
    private final Random random;
    private final Duration duration;
    private final Consumer<String> log;

    FaultInjection(ProxiedCluster proxiedCluster, Random random, Duration duration, Consumer<String> log) {
        this.proxiedCluster = proxiedCluster;
        this.cluster = proxiedCluster.getCluster();
        this.random = random;
        this.duration = duration;
        this.log = log;
    }

    void injectFault(FaultType type) throws IOException, InterruptedException {
        List<LocalNode> metadataServers = cluster.getMetadataServers();
        var procedure = new OperatorProcedure(proxiedCluster, random, duration, log);
        switch (type) {
            case KILL_LEADER -> killNodes(List.of(proxiedCluster.waitForLeader()));
            case KILL_METADATA_SERVERS -> killNodes(pickNodes(metadataServers, metadataServers.size()));
            case PAUSE_LEADER -> pauseNodes(List.of(proxiedCluster.waitForLeader()));
            case PAUSE_METADATA_SERVERS -> pauseNodes(pickNodes(metadataServers, metadataServers.size()));
            case WIPE_METADATA_SERVER -> damageMetadataServer(false);
            case ROLL_BACK_METADATA_SERVER -> damageMetadataServer(true);
            case KILL_CHUNK_SERVERS -> killNodes(pickNodes(cluster.getChunkServers(), 3));
            case PAUSE_CHUNK_SERVERS -> pauseNodes(pickNodes(cluster.getChunkServers(), 3));
            case WIPE_CHUNK_SERVER -> damageChunkServer(false);
            case ROLL_BACK_CHUNK_SERVER -> damageChunkServer(true);
            case KILL_ALL -> killNodes(cluster.getNodes());
            case ISOLATE_LEADER, ISOLATE_LEADER_ONE_WAY, ISOLATE_LEADER_FROM_FOLLOWERS -> isolateLeader(type);
            case ISOLATE_CLIENT -> {
                int client = random.nextInt(
                        cluster.getNodes().size(), proxiedCluster.getProxy().getProcessCount());
                blockLinks(getProcessName(client), link -> link.sender() == client || link.receiver() == client);
            }
            case PARTITION_HALVES -> {
                List<Integer> side = streamProcesses()
                        .filter(_ -> random.nextBoolean())
                        .boxed()
                        .toList();
                blockLinks(
                        side.stream().map(this::getProcessName).toList() + " from the others",
                        link -> side.contains(link.sender()) != side.contains(link.receiver()));
            }
            case BLOCK_RANDOM_LINKS ->
                blockLinks("random directions", _ -> random.nextDouble() < BLOCKED_LINK_FRACTION);
            case TRANSFER_LEADERSHIP -> procedure.transferLeadership();
            case SET_MEMBERS -> procedure.shrinkAndGrowGroup(shuffleNodes(metadataServers));
            case REBALANCE ->
                procedure.drainAndRebalance(
                        shuffleNodes(cluster.getChunkServers()).getFirst());
        }
        log.accept("undone");
    }

    private void killNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
        log.accept("killing " + nodes);
        LocalCluster.killNodes(nodes);
        Thread.sleep(duration);
        cluster.startNodes(nodes);
    }

    private void pauseNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
        log.accept("pausing " + nodes);
        for (LocalNode node : nodes) {
            node.pause();
        }
        Thread.sleep(duration);
        for (LocalNode node : nodes) {
            node.resume();
        }
    }

    /**
     * Commits edits on a bare majority, removes them from the disk of one of its members, and offers that member a
     * majority with the servers that never had them. The edits survive only if it refuses to vote until the others
     * return.
     */
    private void damageMetadataServer(boolean isRollBack) throws IOException, InterruptedException {
        List<LocalNode> servers = shuffleNodes(cluster.getMetadataServers());
        LocalNode damaged = servers.get(servers.size() / 2);
        List<LocalNode> lagging = servers.subList(0, servers.size() / 2);
        // A server that has just restarted cannot vote until it has heard from the ones that are about to be killed.
        proxiedCluster.waitForCatchUp();
        if (isRollBack) {
            copyDataDirectory(damaged);
        }
        log.accept("killing " + lagging);
        LocalCluster.killNodes(lagging);
        proxiedCluster.waitForLeader();
        Thread.sleep(duration.dividedBy(2));
        log.accept("killing the others, and replacing the data directory of " + damaged);
        LocalCluster.killNodes(servers);
        replaceDataDirectory(damaged);
        List<LocalNode> forgetfulMajority = servers.subList(0, servers.size() / 2 + 1);
        cluster.startNodes(forgetfulMajority);
        Thread.sleep(duration.dividedBy(2).plusSeconds(1));
        // On a slow machine the sleep is too short for the election that would lose the edits.
        proxiedCluster.waitForClosedVoteGates(forgetfulMajority);
        cluster.startNodes(servers);
        proxiedCluster.waitForCatchUp();
    }

    private void damageChunkServer(boolean isRollBack) throws IOException, InterruptedException {
        LocalNode damaged = cluster.getChunkServers().get(random.nextInt(DAMAGED_CHUNK_SERVER_COUNT));
        waitForRepair();
        if (isRollBack) {
            copyDataDirectory(damaged);
            Thread.sleep(duration);
        }
        log.accept("killing " + damaged + " and replacing its data directory");
        damaged.kill();
        replaceDataDirectory(damaged);
        cluster.startNode(damaged);
    }

    /** A recovery may leave bytes on two servers, so the loss of a second disk waits for the third copy. */
    private void waitForRepair() throws IOException {
        Deadline deadline = new Deadline(REPAIR_TIMEOUT);
        StorageStatus status = proxiedCluster.waitForLeaderStatus().getStorage();
        while (!status.getIsViewComplete() || status.getUnderReplicatedChunkCount() > 0) {
            deadline.waitForNextPoll("%d chunks are under-replicated, and is_view_complete is %b"
                    .formatted(status.getUnderReplicatedChunkCount(), status.getIsViewComplete()));
            status = proxiedCluster.waitForLeaderStatus().getStorage();
        }
    }

    /** The node is paused meanwhile, so the copy is what a crash at that instant would leave. */
    private void copyDataDirectory(LocalNode node) throws IOException, InterruptedException {
        log.accept("copying the data directory of " + node);
        node.pause();
        int exitStatus = new ProcessBuilder(
                        "cp",
                        "-a",
                        node.getDataDirectory().toString(),
                        getCopyPath(node).toString())
                .start()
                .waitFor();
        node.resume();
        if (exitStatus != 0) {
            throw new IOException("cp of %s exited with status %d".formatted(node.getDataDirectory(), exitStatus));
        }
    }

    /** Deletes the data directory, and moves the copy there if one was made. */
    static void replaceDataDirectory(LocalNode node) throws IOException {
        MoreFiles.deleteRecursively(node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        if (Files.exists(getCopyPath(node))) {
            Files.move(getCopyPath(node), node.getDataDirectory());
        }
    }

    private static Path getCopyPath(LocalNode node) {
        return node.getDataDirectory().resolveSibling(node.getName() + ".copy");
    }

    private void isolateLeader(FaultType type) throws IOException, InterruptedException {
        int leader = cluster.getNodes().indexOf(proxiedCluster.waitForLeader());
        boolean blocksSending = type != FaultType.ISOLATE_LEADER_ONE_WAY || random.nextBoolean();
        boolean blocksReceiving = type != FaultType.ISOLATE_LEADER_ONE_WAY || !blocksSending;
        int affectedCount = type == FaultType.ISOLATE_LEADER_FROM_FOLLOWERS
                ? cluster.getMetadataServers().size()
                : proxiedCluster.getProxy().getProcessCount();
        blockLinks(
                "%s (sending %b, receiving %b)".formatted(getProcessName(leader), blocksSending, blocksReceiving),
                link -> Math.max(link.sender(), link.receiver()) < affectedCount
                        && ((blocksSending && link.sender() == leader)
                                || (blocksReceiving && link.receiver() == leader)));
    }

    private void blockLinks(String description, Predicate<Link> isBlocked) throws InterruptedException {
        Set<Link> links = new HashSet<>();
        streamProcesses()
                .forEach(sender -> streamProcesses()
                        .mapToObj(receiver -> new Link(sender, receiver))
                        .filter(isBlocked)
                        .forEach(links::add));
        log.accept("blocking " + description);
        proxiedCluster.getProxy().setBlockedLinks(links);
        Thread.sleep(duration);
        proxiedCluster.getProxy().setBlockedLinks(Set.of());
    }

    private IntStream streamProcesses() {
        return IntStream.range(0, proxiedCluster.getProxy().getProcessCount());
    }

    private String getProcessName(int index) {
        List<LocalNode> nodes = cluster.getNodes();
        return index < nodes.size() ? nodes.get(index).getName() : "client-" + (index - nodes.size());
    }

    private List<LocalNode> pickNodes(List<LocalNode> nodes, int maxCount) {
        return shuffleNodes(nodes).subList(0, random.nextInt(1, maxCount + 1));
    }

    private List<LocalNode> shuffleNodes(List<LocalNode> nodes) {
        List<LocalNode> shuffled = new ArrayList<>(nodes);
        Collections.shuffle(shuffled, random);
        return shuffled;
    }
}
