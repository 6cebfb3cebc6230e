package io.leasefs.metadata.overview;

import static io.leasefs.metadata.alert.Alerts.createAlert;
import static io.leasefs.metadata.alert.Alerts.describeTimeUntilFull;
import static io.leasefs.metadata.alert.Alerts.joinNames;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.metadata.repair.SpaceBudget;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Finding;
import io.leasefs.protocol.wire.MemberOverview;
import io.leasefs.protocol.wire.MetadataServerStatus;
import io.leasefs.protocol.wire.NodeStatus;
import io.leasefs.protocol.wire.RecordingProblem;
import io.leasefs.protocol.wire.StorageStatus;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Everything that is wrong with a cluster, derived from the responses of its metadata servers: their own alerts, and
 * those that follow from their answers and their silence. The status page, {@code admin status} and the metrics all use
 * it.
 */
public final class Diagnosis {
    /** A gateway that has missed five heartbeats is down. */
    public static final long MAX_GATEWAY_SILENCE_MILLIS = NodeRegistry.GATEWAY_INTERVAL.toMillis() * 5;

    private static final Duration CERTIFICATE_CRITICAL_PERIOD = Duration.ofDays(7);
    private static final double MIN_AVAILABLE_SHARE = 0.15;

    private static final String FEED_REMEDY = "Check each camera and its recorder, or start a standby with"
            + " `leasefs record --take-over`. If a feed was stopped on purpose, run `leasefs admin dismiss-feeds PATH`.";

    private final List<MemberOverview> members;
    private final Instant now;
    private final List<Finding> findings = new ArrayList<>();

    /** @param members a status or a failure for each metadata server that was asked */
    public Diagnosis(List<MemberOverview> members, Instant now) {
        this.members = members;
        this.now = now;
    }

    /** Returns the critical findings first. */
    public List<Finding> listFindings() {
        findings.clear();
        checkGroup();
        findLeaderStatus().ifPresent(leader -> {
            checkChunkServers(leader.getStorage());
            checkChunks(leader.getStorage());
            checkBackupDirectory(leader.getServer());
            MemberZones.findAlert(
                            leader,
                            streamStatuses().map(ClusterStatus::getServer).toList())
                    .ifPresent(alert ->
                            findings.add(Finding.newBuilder().setAlert(alert).build()));
            leader.getRecordingProblemsList().forEach(this::addRecordingProblem);
        });
        checkGateways();
        checkCertificates();
        for (MemberOverview member : members) {
            Stream.concat(
                            member.getStatus().getServer().getAlertsList().stream(),
                            member.getStatus().getAlertsList().stream())
                    .filter(alert -> !isLagOfSilentMember(alert))
                    .forEach(alert -> findings.add(Finding.newBuilder()
                            .setAlert(alert)
                            .setIsCritical(AlertKind.isCritical(alert))
                            .setServerAddress(member.getAddress())
                            .build()));
        }
        return findings.stream()
                .distinct()
                .sorted(Comparator.comparing(finding -> !finding.getIsCritical()))
                .toList();
    }

    /** Returns each gateway in name order, with its shortest silence at any member. */
    public List<NodeStatus> listGateways() {
        return listNodes().stream().filter(NodeStatus::getIsGateway).toList();
    }

    public static boolean isDown(NodeStatus gateway) {
        return gateway.getSilentMillis() > MAX_GATEWAY_SILENCE_MILLIS;
    }

    /** The alert {@code metadata_server_unreachable} already names such a member. */
    private boolean isLagOfSilentMember(Alert alert) {
        return AlertKind.METADATA_SERVER_BEHIND.matchesAlert(alert)
                && members.stream()
                        .anyMatch(member ->
                                member.hasFailure() && alert.getCause().contains(" " + member.getAddress() + " "));
    }

    private void checkGroup() {
        List<String> groupAddresses = findLeaderStatus()
                .or(() -> streamStatuses()
                        .max(Comparator.comparingLong(
                                status -> status.getServer().getAppliedIndex())))
                .<List<String>>map(status -> status.getServer().getMemberAddressesList())
                .filter(addresses -> !addresses.isEmpty())
                .orElseGet(
                        () -> members.stream().map(MemberOverview::getAddress).toList());
        List<String> silentAddresses = members.stream()
                .filter(member -> member.hasFailure() && groupAddresses.contains(member.getAddress()))
                .map(MemberOverview::getAddress)
                .toList();
        int majorityCount = groupAddresses.size() / 2 + 1;
        int answerCount = groupAddresses.size() - silentAddresses.size();
        String remedy = "Start " + joinNames(silentAddresses) + ", or repair the network.";
        if (findLeaderStatus().isPresent()) {
            if (!silentAddresses.isEmpty()) {
                addUnreachableMembers(groupAddresses, silentAddresses, remedy);
            }
        } else if (answerCount < majorityCount) {
            addFinding(
                    AlertKind.MAJORITY_LOST,
                    ("%d of %d metadata servers answer, and a leader needs %d. No file can be opened or closed, and"
                                    + " recordings stop when their reserved chunks are full.")
                            .formatted(answerCount, groupAddresses.size(), majorityCount),
                    remedy
                            + " Start one whose disk is destroyed with `--format`, and follow the alerts. Do not restore a backup while any server has its disk.");
        } else if (members.size() >= groupAddresses.size()) {
            addFinding(
                    AlertKind.NO_LEADER,
                    "A majority of the metadata servers answers, and none of them leads.",
                    "An election takes about a second. If this lasts, follow the other alerts, start any stopped"
                            + " metadata server, and check the network between them.");
        }
    }

    private void addUnreachableMembers(List<String> groupAddresses, List<String> silentAddresses, String remedy) {
        List<String> answeringAddresses = groupAddresses.stream()
                .filter(address -> !silentAddresses.contains(address))
                .toList();
        int majorityCount = groupAddresses.size() / 2 + 1;
        // The vote gate of a restarted member needs this many others that have not restarted, or else all members.
        int requiredPeerCount = Math.ceilDiv(groupAddresses.size(), 2);
        String removal = answeringAddresses.size() < majorityCount
                ? ""
                : " Until then, `leasefs admin set-members %s` makes a restart safe."
                        .formatted(String.join(" ", answeringAddresses));
        addFinding(
                AlertKind.METADATA_SERVER_UNREACHABLE,
                "These metadata servers do not answer: %s. %d of %d do, and a leader needs %d. A restart is unsafe: if %s, there is no leader until all members are back."
                        .formatted(
                                joinNames(silentAddresses),
                                answeringAddresses.size(),
                                groupAddresses.size(),
                                majorityCount,
                                answeringAddresses.size() > requiredPeerCount
                                        ? "two more restart together"
                                        : "one more restarts"),
                remedy + " Start one whose disk is destroyed with `--format`." + removal);
    }

    /** A leader reports on its own backups, but cannot know that it should have a directory for them. */
    private void checkBackupDirectory(MetadataServerStatus leader) {
        if (!leader.getHasBackupDirectory()
                && streamStatuses().anyMatch(status -> status.getServer().getHasBackupDirectory())) {
            addFinding(
                    AlertKind.BACKUP_OVERDUE,
                    "No backup is written, because the leader %s has no backup.directory, unlike another member."
                            .formatted(leader.getAddress()),
                    "Set backup.directory on every metadata server.");
        }
    }

    private void checkChunkServers(StorageStatus storage) {
        List<ChunkServerStatus> servers = storage.getServersList();
        // The alert of a maintenance explains the absence of its servers.
        List<String> downNames = servers.stream()
                .filter(server -> !isConnected(server))
                .filter(server -> !isInMaintenance(storage, server))
                .map(ChunkServerStatus::getName)
                .toList();
        long usableCount = servers.stream()
                .filter(server ->
                        isConnected(server) && server.getDecommission() == ChunkServerStatus.Decommission.IN_SERVICE)
                .filter(server -> !isInMaintenance(storage, server))
                .filter(server -> server.getCapacityBytes() > 0 || server.getFailedDisksCount() == 0)
                .count();
        if (usableCount < Protocols.REPLICA_COUNT) {
            addFinding(
                    AlertKind.TOO_FEW_CHUNK_SERVERS,
                    "%d chunk servers are in service, and a write needs %d. No flush is acknowledged."
                            .formatted(usableCount, Protocols.REPLICA_COUNT),
                    downNames.isEmpty()
                            ? "Add chunk servers."
                            : "Start " + joinNames(downNames) + ", or add chunk servers.");
        } else if (!downNames.isEmpty()) {
            addFinding(
                    AlertKind.CHUNK_SERVER_DOWN,
                    "These chunk servers do not report: " + joinNames(downNames) + ".",
                    "Start them. Their replicas are replaced once they are declared dead, and"
                            + " `leasefs admin remove-server NAME` forgets one whose disks are destroyed.");
        }
        List<ChunkServerStatus> liveServers = servers.stream()
                .filter(server -> server.getState() == ChunkServerStatus.State.LIVE)
                .filter(server -> server.getDecommission() == ChunkServerStatus.Decommission.IN_SERVICE)
                .toList();
        double availableShare = SpaceBudget.computeUsableBytes(liveServers.stream()
                        .mapToDouble(ChunkServerStatus::getAvailableBytes)
                        .toArray())
                / SpaceBudget.computeUsableBytes(liveServers.stream()
                        .mapToDouble(server -> server.getAvailableBytes() + server.getUsedBytes())
                        .toArray());
        if (availableShare < MIN_AVAILABLE_SHARE) {
            addFinding(
                    AlertKind.SPACE_LOW,
                    "%d%% of the space that replicas can use is free.%s"
                            .formatted((int) (availableShare * 100), describeTimeUntilFull(storage)),
                    "Add chunk servers, shorten retention periods, or delete files.");
        }
    }

    private static boolean isInMaintenance(StorageStatus storage, ChunkServerStatus server) {
        return storage.hasMaintenance()
                && FailureDomain.containsPath(
                        storage.getMaintenance().getMaintenance().getFailureDomain(), server.getFailureDomain());
    }

    private void checkChunks(StorageStatus storage) {
        if (storage.getIsViewComplete() && storage.getUnderReplicatedChunkCount() > 0) {
            addFinding(
                    storage.getSingleReplicaChunkCount() > 0,
                    AlertKind.CHUNKS_UNDER_REPLICATED,
                    "%d chunks have fewer than three replicas or only one failure domain, and %d of them have one replica."
                            .formatted(storage.getUnderReplicatedChunkCount(), storage.getSingleReplicaChunkCount()),
                    switch (storage.getRepair().getWait()) {
                        case PAUSE -> "Repair is paused. Run `leasefs admin repair --resume`.";
                        case SPACE -> "Repair waits for space. Restore or add chunk servers, or delete files.";
                        case SERVERS -> "Repair waits for another usable chunk server. Start or add one.";
                        case OFFLINE_DISK ->
                            "Repair waits for an offline disk. Mount it, or run `leasefs admin declare-dead`.";
                        default -> "They are being copied. If the count does not fall, start or add chunk servers.";
                    });
        }
    }

    private void addRecordingProblem(RecordingProblem problem) {
        long otherCount = problem.getCount() - problem.getNamesCount();
        String names =
                String.join(", ", problem.getNamesList()) + (otherCount > 0 ? " and " + otherCount + " more." : ".");
        switch (problem.getState()) {
            case STALLED ->
                addFinding(
                        AlertKind.RECORDING_STALLED,
                        "These open files have not been flushed for 10 s: " + names,
                        "Check each source and its writer, unless another alert explains the stall.");
            case NEVER_STARTED ->
                addFinding(
                        AlertKind.FEED_NEVER_STARTED, "These recordings have received no data: " + names, FEED_REMEDY);
            case ENDED_ABNORMALLY ->
                addFinding(
                        AlertKind.FEED_ENDED_ABNORMALLY,
                        "The writer or the source of these recordings has failed, and no file follows them: " + names,
                        FEED_REMEDY);
            case NO_SUCCESSOR ->
                addFinding(
                        AlertKind.FEED_WITHOUT_SUCCESSOR,
                        "These are the last files of feeds that roll over, and no file follows them: " + names,
                        FEED_REMEDY);
            case SOURCE_ENDED ->
                addFinding(
                        AlertKind.FEED_SOURCE_ENDED,
                        "The live input of these recordings has ended, and no file follows them: " + names,
                        FEED_REMEDY);
            default -> {}
        }
    }

    private void checkGateways() {
        List<NodeStatus> gateways = listGateways();
        List<String> downNames = gateways.stream()
                .filter(Diagnosis::isDown)
                .map(NodeStatus::getName)
                .toList();
        if (!downNames.isEmpty()) {
            boolean areAllDown = downNames.size() == gateways.size();
            addFinding(
                    areAllDown,
                    AlertKind.GATEWAY_DOWN,
                    "These gateways have stopped reporting: " + joinNames(downNames) + "."
                            + (areAllDown ? " No gateway is left, so HTTP uploads and downloads fail." : ""),
                    "Start them. For one that will not return, run `leasefs admin forget-gateway NAME`.");
        }
        findLastStoppedGateway()
                .ifPresent(
                        gateway -> addFinding(
                                AlertKind.NO_GATEWAY,
                                "All gateways have stopped, the last one being %s. HTTP uploads and downloads fail."
                                        .formatted(gateway.getName()),
                                "Start a gateway. If the cluster needs none, run `leasefs admin forget-gateway NAME` with that name."));
    }

    /** Returns the gateway that stopped last, unless another is listed or an operator has forgotten one since. */
    private Optional<NodeStatus> findLastStoppedGateway() {
        return streamStatuses()
                .flatMap(status -> status.getStoppedGatewaysList().stream())
                .max(Comparator.comparingLong(NodeStatus::getUpdateTimeMillis)
                        .thenComparing(NodeStatus::getIsForgotten))
                .filter(gateway -> !gateway.getIsForgotten() && listGateways().isEmpty());
    }

    /** Returns whether an alert concerns the gateways. */
    public boolean hasGatewayProblem() {
        return listGateways().stream().anyMatch(Diagnosis::isDown)
                || findLastStoppedGateway().isPresent();
    }

    private void checkCertificates() {
        var expiriesByName = new TreeMap<String, Long>();
        listNodes().stream()
                .filter(NodeStatus::hasCertificateExpiryMillis)
                .forEach(node -> expiriesByName.put(node.getName(), node.getCertificateExpiryMillis()));
        streamStatuses()
                .map(ClusterStatus::getServer)
                .filter(MetadataServerStatus::hasCertificateExpiryMillis)
                .forEach(server -> expiriesByName.put(server.getAddress(), server.getCertificateExpiryMillis()));
        expiriesByName
                .values()
                .removeIf(millis -> millis
                        > now.plus(NodeRegistry.CERTIFICATE_WARNING_PERIOD).toEpochMilli());
        expiriesByName.values().stream()
                .min(Comparator.naturalOrder())
                .map(Instant::ofEpochMilli)
                .ifPresent(
                        firstExpiry -> addFinding(
                                firstExpiry.isBefore(now.plus(CERTIFICATE_CRITICAL_PERIOD)),
                                AlertKind.CERTIFICATE_EXPIRING,
                                "The certificates of %s expire within %d days, the first at %s. New connections then fail."
                                        .formatted(
                                                joinNames(List.copyOf(expiriesByName.keySet())),
                                                NodeRegistry.CERTIFICATE_WARNING_PERIOD.toDays(),
                                                firstExpiry.truncatedTo(ChronoUnit.SECONDS)),
                                "Run `leasefs credentials renew DIRECTORY`, copy the new files, and restart the nodes one at a time."));
    }

    /** Omits a gateway whose stop is newer than all that a member has heard of it. */
    private List<NodeStatus> listNodes() {
        Map<String, Long> stopTimesByName = streamStatuses()
                .flatMap(status -> status.getStoppedGatewaysList().stream())
                .collect(Collectors.toMap(NodeStatus::getName, NodeStatus::getUpdateTimeMillis, Math::max));
        var nodesByName = new TreeMap<String, NodeStatus>();
        streamStatuses()
                .flatMap(status -> status.getNodesList().stream())
                .filter(node -> node.getUpdateTimeMillis() >= stopTimesByName.getOrDefault(node.getName(), 0L))
                .forEach(node -> nodesByName.merge(
                        node.getName(),
                        node,
                        BinaryOperator.minBy(Comparator.comparingLong(NodeStatus::getSilentMillis))));
        return List.copyOf(nodesByName.values());
    }

    /** Of two servers that claim to lead, the one with the lower term is deposed. */
    private Optional<ClusterStatus> findLeaderStatus() {
        return streamStatuses()
                .filter(status -> status.getServer().getIsLeader())
                .max(Comparator.comparingLong(status -> status.getServer().getTerm()));
    }

    private Stream<ClusterStatus> streamStatuses() {
        return members.stream().filter(MemberOverview::hasStatus).map(MemberOverview::getStatus);
    }

    private static boolean isConnected(ChunkServerStatus server) {
        return server.getState() == ChunkServerStatus.State.LIVE
                || server.getState() == ChunkServerStatus.State.REPORTING;
    }

    private void addFinding(AlertKind kind, String cause, String remedy) {
        addFinding(kind.getSeverity() == AlertKind.Severity.CRITICAL, kind, cause, remedy);
    }

    private void addFinding(boolean isCritical, AlertKind kind, String cause, String remedy) {
        Alert alert = createAlert(kind, cause, remedy);
        findings.add(
                Finding.newBuilder().setAlert(alert).setIsCritical(isCritical).build());
    }
}
