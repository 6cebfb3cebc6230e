package io.leasefs.verification.blackbox.fault;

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
    private static final Duration DISK_FAILURE_TIMEOUT = Duration.ofSeconds(5);
    private static final int FLAP_COUNT = 4;
    private static final long MAX_REMAINING_BYTES = 16 << 20;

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
    private final OutageCheck outageCheck;

    FaultInjection(
            ProxiedCluster proxiedCluster,
            Random random,
            Duration duration,
            Consumer<String> log,
            OutageCheck outageCheck) {
        this.proxiedCluster = proxiedCluster;
        this.cluster = proxiedCluster.getCluster();
        this.random = random;
        this.duration = duration;
        this.log = log;
        this.outageCheck = outageCheck;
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
            case FLAP_CHUNK_SERVERS -> flapChunkServers();
            case FILL_DISKS -> fillDisks();
            case WIPE_JOURNAL, ROLL_BACK_JOURNAL, SWAP_JOURNALS -> damageJournals(type);
            case DELETE_LIVE_JOURNAL -> deleteLiveJournals();
            case DETACH_DISKS -> detachDisks();
            case ISOLATE_ZONE, KILL_ZONE, DESTROY_ZONE -> failZone(type);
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
        replaceDirectory(damaged, damaged.getDataDirectory(), isRollBack);
        List<LocalNode> forgetfulMajority = servers.subList(0, servers.size() / 2 + 1);
        cluster.startNodes(forgetfulMajority);
        Thread.sleep(duration.dividedBy(2).plusSeconds(1));
        // On a slow machine the sleep is too short for the election that would lose the edits.
        proxiedCluster.waitForClosedVoteGates(forgetfulMajority);
        cluster.startNodes(servers);
        proxiedCluster.waitForCatchUp();
    }

    private void damageChunkServer(boolean isRollBack) throws IOException, InterruptedException {
        LocalNode damaged = listDamageableServers().get(random.nextInt(DAMAGED_CHUNK_SERVER_COUNT));
        waitForRepair();
        if (isRollBack) {
            copyDataDirectory(damaged);
            Thread.sleep(duration);
        }
        log.accept("killing " + damaged + " and replacing its data directory");
        damaged.kill();
        replaceDirectory(damaged, damaged.getDataDirectory(), isRollBack);
        cluster.startNode(damaged);
    }

    /** Damages the journals of one or two servers. The rest of their pipelines may be killed with them, so that no replica is continuous. */
    private void damageJournals(FaultType type) throws IOException, InterruptedException {
        List<LocalNode> damaged = type == FaultType.SWAP_JOURNALS
                ? listDamageableServers()
                : pickNodes(listDamageableServers(), DAMAGED_CHUNK_SERVER_COUNT);
        waitForRepair();
        if (type == FaultType.ROLL_BACK_JOURNAL) {
            for (LocalNode server : damaged) {
                DirectoryFaults.saveCopy(server, proxiedCluster.getJournalDirectory(server));
            }
            Thread.sleep(duration);
        }
        List<LocalNode> killed = random.nextBoolean() ? damaged : cluster.getChunkServers();
        log.accept("killing %s, and replacing the journals of %s".formatted(killed, damaged));
        LocalCluster.killNodes(killed);
        if (type == FaultType.SWAP_JOURNALS) {
            DirectoryFaults.swapDirectories(
                    proxiedCluster.getJournalDirectory(damaged.getFirst()),
                    proxiedCluster.getJournalDirectory(damaged.getLast()));
        } else {
            for (LocalNode server : damaged) {
                replaceDirectory(
                        server, proxiedCluster.getJournalDirectory(server), type == FaultType.ROLL_BACK_JOURNAL);
            }
        }
        cluster.startNodes(damaged);
        // A recovery that trusts the damaged servers would close its file now.
        Thread.sleep(duration);
        cluster.startNodes(killed);
    }

    /** The servers keep running, and must notice the loss by themselves. */
    private void deleteLiveJournals() throws IOException, InterruptedException {
        List<LocalNode> damaged = pickNodes(listDamageableServers(), DAMAGED_CHUNK_SERVER_COUNT);
        waitForRepair();
        log.accept("deleting the journals of " + damaged);
        for (LocalNode server : damaged) {
            DirectoryFaults.deleteJournalFiles(proxiedCluster.getJournalDirectory(server));
        }
        Thread.sleep(duration);
    }

    /** One disk of each of up to three running servers disappears, for long enough to leave service, and returns intact. */
    private void detachDisks() throws IOException, InterruptedException {
        int diskCount = cluster.getSettings().diskCount();
        List<Path> disks = pickNodes(cluster.getChunkServers(), 3).stream()
                .map(server -> server.getDataDirectory().resolve("disk-" + random.nextInt(1, diskCount + 1)))
                .toList();
        log.accept("detaching " + disks);
        for (Path disk : disks) {
            Files.move(disk, Path.of(disk + ".detached"));
        }
        Thread.sleep(duration.plus(DISK_FAILURE_TIMEOUT));
        for (Path disk : disks) {
            Files.move(Path.of(disk + ".detached"), disk);
        }
    }

    private List<LocalNode> listDamageableServers() {
        return proxiedCluster.listZoneNodes(0).stream()
                .filter(cluster.getChunkServers()::contains)
                .limit(DAMAGED_CHUNK_SERVER_COUNT)
                .toList();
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

    private void copyDataDirectory(LocalNode node) throws IOException, InterruptedException {
        log.accept("copying the data directory of " + node);
        DirectoryFaults.saveCopy(node, node.getDataDirectory());
    }

    private static void replaceDirectory(LocalNode node, Path directory, boolean isRollBack)
            throws IOException, InterruptedException {
        if (isRollBack) {
            DirectoryFaults.restoreCopy(node, directory);
        } else {
            DirectoryFaults.emptyDirectory(directory);
        }
    }

    /** After a failover, two servers restart in turn, and each is killed before the other one returns. */
    private void flapChunkServers() throws IOException, InterruptedException {
        List<LocalNode> servers = shuffleNodes(cluster.getChunkServers()).subList(0, 2);
        log.accept("restarting %s in turn".formatted(servers));
        servers.getFirst().kill();
        new OperatorProcedure(proxiedCluster, random, duration, log).transferLeadership();
        for (int index = 1; index <= FLAP_COUNT; index++) {
            servers.get(index % 2).kill();
            cluster.startNode(servers.get((index + 1) % 2));
            Thread.sleep(duration.dividedBy(FLAP_COUNT));
        }
        cluster.startNodes(servers);
    }

    /** Fills all disks in half of the calls. A server with a full disk may also be restarted. */
    private void fillDisks() throws IOException, InterruptedException {
        List<LocalNode> allServers = cluster.getChunkServers();
        List<LocalNode> servers = random.nextBoolean() ? allServers : pickNodes(allServers, allServers.size());
        long remainingBytes = random.nextBoolean() ? 0 : random.nextLong(MAX_REMAINING_BYTES);
        log.accept("leaving %d bytes free on %s".formatted(remainingBytes, servers));
        for (LocalNode server : servers) {
            SmallFileSystems.fillFileSystem(server, remainingBytes);
        }
        Thread.sleep(duration);
        if (random.nextBoolean()) {
            killNodes(pickNodes(servers, Math.min(servers.size(), 3)));
        }
        for (LocalNode server : servers) {
            SmallFileSystems.deleteFiller(server);
        }
    }

    /** The clients stay outside the zone, and must be served throughout. */
    private void failZone(FaultType type) throws IOException, InterruptedException {
        // The first zone has the chunk servers that other faults damage.
        List<LocalNode> nodes = proxiedCluster.listZoneNodes(
                type == FaultType.DESTROY_ZONE ? 0 : random.nextInt(ProxiedCluster.ZONE_COUNT));
        proxiedCluster.waitForCatchUp();
        waitForRepair();
        if (type == FaultType.ISOLATE_ZONE) {
            List<Integer> side = nodes.stream().map(cluster.getNodes()::indexOf).toList();
            setBlockedLinks(
                    nodes + " from the others", link -> side.contains(link.sender()) != side.contains(link.receiver()));
        } else {
            log.accept("killing " + nodes);
            LocalCluster.killNodes(nodes);
        }
        if (type == FaultType.DESTROY_ZONE) {
            for (LocalNode node : nodes) {
                DirectoryFaults.emptyDirectory(node.getDataDirectory());
            }
        }
        Thread.sleep(duration);
        outageCheck.checkService();
        proxiedCluster.getProxy().setBlockedLinks(Set.of());
        cluster.startNodes(nodes);
        proxiedCluster.waitForCatchUp();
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
        setBlockedLinks(description, isBlocked);
        Thread.sleep(duration);
        proxiedCluster.getProxy().setBlockedLinks(Set.of());
    }

    private void setBlockedLinks(String description, Predicate<Link> isBlocked) {
        Set<Link> links = new HashSet<>();
        streamProcesses()
                .forEach(sender -> streamProcesses()
                        .mapToObj(receiver -> new Link(sender, receiver))
                        .filter(isBlocked)
                        .forEach(links::add));
        log.accept("blocking " + description);
        proxiedCluster.getProxy().setBlockedLinks(links);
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
