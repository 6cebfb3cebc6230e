package io.leasefs.verification.blackbox.fault;

import static java.util.stream.Collectors.joining;

import io.leasefs.cli.cluster.ClusterSettings;
import io.leasefs.cli.cluster.Launcher;
import io.leasefs.cli.cluster.LocalCluster;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.common.Deadline;
import io.leasefs.protocol.transport.PortRange;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.MetadataServerStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A temporary local cluster in which all traffic between nodes and clients passes through a {@link LinkProxy}.
 *
 * <p>A node listens on the address that it advertises, so the redirection happens in name resolution. Nodes are
 * configured with host names, and each JVM has its own hosts file: its own name is 127.0.0.1, and every other name is
 * its source host at the proxy. Status probes go to 127.0.0.1 directly, so they work during a partition.
 */
public final class ProxiedCluster implements AutoCloseable {
    public static final int ZONE_COUNT = 3;

    private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(1);
    private static final String OPERATOR_HOSTS_FILE_NAME = "operator.hosts";

    private final LocalCluster cluster;
    private final LinkProxy proxy;
    private final SmallFileSystems fileSystems = new SmallFileSystems();
    private boolean hasJournalDevices;

    /** Creates the cluster below {@code parentDirectory}, and starts no node. */
    public ProxiedCluster(Path parentDirectory, ClusterSettings settings, int clientCount) throws IOException {
        cluster = LocalCluster.createTemporary(parentDirectory, settings);
        try {
            List<LocalNode> nodes = cluster.getNodes();
            for (int index = 0; index < nodes.size(); index++) {
                replaceAddresses(nodes.get(index).getConfigFile());
                writeHostsFile(index);
            }
            replaceAddresses(cluster.getClientConfigFile());
            Files.write(
                    cluster.getDirectory().resolve(OPERATOR_HOSTS_FILE_NAME),
                    nodes.stream()
                            .map(node -> PortRange.LOOPBACK_HOST + " " + getHostName(node))
                            .toList());
            proxy = new LinkProxy(
                    nodes.stream().map(node -> parsePort(node.getAddress())).toList(), nodes.size() + clientCount);
        } catch (IOException e) {
            cluster.close();
            throw e;
        }
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    /** Gives each chunk server a file system of {@code sizeBytes}. It must precede the first start. */
    public void limitDiskSize(long sizeBytes) throws IOException, InterruptedException {
        for (LocalNode server : cluster.getChunkServers()) {
            fileSystems.mountFileSystem(server, sizeBytes);
        }
    }

    /** Moves the journal of each chunk server out of its data directory. It must precede the first start. */
    public void addJournalDevices() throws IOException {
        hasJournalDevices = true;
        for (LocalNode server : cluster.getChunkServers()) {
            writeProperty(
                    server,
                    "journal.directory",
                    Files.createDirectories(getJournalDirectory(server)).toString());
        }
    }

    Path getJournalDirectory(LocalNode server) {
        return hasJournalDevices
                ? cluster.getDirectory().resolve("journals").resolve(server.getName())
                : server.getDataDirectory().resolve("disk-1/journal");
    }

    /** A cluster without zones has all nodes in zone 0. */
    List<LocalNode> listZoneNodes(int zoneIndex) {
        int zoneCount = Math.max(1, cluster.getSettings().zoneCount());
        return Stream.of(cluster.getMetadataServers(), cluster.getChunkServers())
                .flatMap(peers -> peers.stream().filter(node -> peers.indexOf(node) % zoneCount == zoneIndex))
                .toList();
    }

    LinkProxy getProxy() {
        return proxy;
    }

    /** Returns the proxy address at which a client reaches the node that advertises {@code address}. */
    public String resolveAddress(int clientIndex, String address) {
        return LinkProxy.getSourceHost(cluster.getNodes().size() + clientIndex) + ":" + parsePort(address);
    }

    static String getAdvertisedAddress(LocalNode node) {
        return getHostName(node) + ":" + parsePort(node.getAddress());
    }

    static String joinAddresses(List<LocalNode> nodes) {
        return nodes.stream().map(ProxiedCluster::getAdvertisedAddress).collect(joining(","));
    }

    /** Sets {@code metadata.addresses} for the next start of {@code node}. */
    static void writeMemberAddresses(LocalNode node, List<LocalNode> members) throws IOException {
        writeProperty(node, "metadata.addresses", joinAddresses(members));
    }

    private static void writeProperty(LocalNode node, String key, String value) throws IOException {
        List<String> lines = new ArrayList<>(Files.readAllLines(node.getConfigFile()));
        lines.removeIf(line -> line.startsWith(key + "="));
        lines.add(key + "=" + value);
        Files.write(node.getConfigFile(), lines);
    }

    /** Starts {@code leasefs admin arguments}, which bypasses the proxy. Its stderr goes to its stdout. */
    Process startAdminCommand(String... arguments) throws IOException {
        ProcessBuilder builder = Launcher.createProcessBuilder(
                "--config", cluster.getClientConfigFile().toString(), "admin");
        builder.command().addAll(List.of(arguments));
        // The launcher splits this variable at spaces, so the path is relative to the working directory.
        builder.environment().put("LEASEFS_JAVA_OPTIONS", "-Djdk.net.hosts.file=" + OPERATOR_HOSTS_FILE_NAME);
        return builder.directory(cluster.getDirectory().toFile())
                .redirectErrorStream(true)
                .start();
    }

    ClusterStatus waitForLeaderStatus() throws IOException {
        return cluster.getLeaderStatus();
    }

    LocalNode waitForLeader() throws IOException {
        int port = parsePort(waitForLeaderStatus().getServer().getAddress());
        return cluster.getMetadataServers().stream()
                .filter(node -> parsePort(node.getAddress()) == port)
                .findFirst()
                .orElseThrow();
    }

    /** Waits until every metadata server has applied everything that the leader has applied now. */
    void waitForCatchUp() throws IOException {
        long targetIndex = waitForLeaderStatus().getServer().getAppliedIndex();
        Deadline deadline = new Deadline(CATCH_UP_TIMEOUT);
        for (LocalNode node : cluster.getMetadataServers()) {
            while (findStatus(node)
                            .map(status -> status.getServer().getAppliedIndex())
                            .orElse(0L)
                    < targetIndex) {
                deadline.waitForNextPoll(node + " has not applied log index " + targetIndex);
            }
        }
    }

    /** Waits until each of {@code servers} reports a closed vote gate, and fails if one of them knows a leader. */
    void waitForClosedVoteGates(List<LocalNode> servers) throws IOException {
        Deadline deadline = new Deadline(CATCH_UP_TIMEOUT);
        for (LocalNode node : servers) {
            while (!hasClosedVoteGate(node)) {
                deadline.waitForNextPoll(node + " reports no closed vote gate");
            }
        }
    }

    private boolean hasClosedVoteGate(LocalNode node) throws IOException {
        MetadataServerStatus status =
                findStatus(node).orElse(ClusterStatus.getDefaultInstance()).getServer();
        if (!status.getLeaderAddress().isEmpty()) {
            throw new IOException("%s was elected by servers that may have lost acknowledged edits"
                    .formatted(status.getLeaderAddress()));
        }
        return status.getAlertsList().stream().anyMatch(alert -> alert.getKind().equals("vote_gate_closed"));
    }

    private Optional<ClusterStatus> findStatus(LocalNode node) {
        return cluster.fetchGroupStatus().getStatuses().stream()
                .filter(status -> parsePort(status.getServer().getAddress()) == parsePort(node.getAddress()))
                .findFirst();
    }

    private void replaceAddresses(Path configFile) throws IOException {
        String text = Files.readString(configFile);
        for (LocalNode node : cluster.getNodes()) {
            text = text.replace(node.getAddress(), getAdvertisedAddress(node));
        }
        Files.writeString(configFile, text);
    }

    private void writeHostsFile(int nodeIndex) throws IOException {
        LocalNode node = cluster.getNodes().get(nodeIndex);
        List<String> lines = new ArrayList<>(List.of(PortRange.LOOPBACK_HOST + " localhost"));
        for (LocalNode peer : cluster.getNodes()) {
            String host = peer.equals(node) ? PortRange.LOOPBACK_HOST : LinkProxy.getSourceHost(nodeIndex);
            lines.add(host + " " + getHostName(peer));
        }
        Path hostsFile = Files.write(node.getConfigFile().resolveSibling(node.getName() + ".hosts"), lines);
        Files.writeString(node.getJvmOptionsFile(), "\"-Djdk.net.hosts.file=" + hostsFile + "\"\n");
    }

    private static String getHostName(LocalNode node) {
        return node.getName() + ".localhost";
    }

    private static int parsePort(String address) {
        return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    }

    @Override
    public void close() throws IOException {
        try (cluster;
                fileSystems) {
            LocalCluster.killNodes(cluster.getNodes());
            proxy.close();
        }
    }
}
