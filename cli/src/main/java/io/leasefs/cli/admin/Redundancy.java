package io.leasefs.cli.admin;

import io.leasefs.metadata.alert.AlertKind;
import io.leasefs.protocol.FailureDomain;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.MetadataServerStatus;
import io.leasefs.protocol.wire.StorageStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Checks whether a cluster has its full redundancy. In both methods, the status {@code leader} must have been fetched
 * before {@code group}.
 */
final class Redundancy {
    private Redundancy() {}

    static List<String> listProblems(ClusterStatus leader, GroupStatus group) {
        List<String> problems = new ArrayList<>(listMemberProblems(leader, group));
        StorageStatus storage = leader.getStorage();
        List<String> absentNames = listAbsentServers(storage).stream()
                .map(ChunkServerStatus::getName)
                .toList();
        if (!absentNames.isEmpty()) {
            problems.add("chunk servers %s are not live".formatted(absentNames));
        } else if (!storage.getIsViewComplete()) {
            problems.add("the leader's view is incomplete");
        }
        problems.addAll(listDiskProblems(storage.getServersList()));
        long chunkCount = storage.getUnderReplicatedChunkCount() + storage.getMissingChunkCount();
        if (chunkCount > 0) {
            problems.add(chunkCount + " chunks lack three current replicas or a second zone");
        } else if (storage.getIsSweepPending()) {
            problems.add("the leader is checking the replicas of its chunks");
        }

        if (storage.getStuckRecoveryCount() > 0) {
            problems.add(storage.getStuckRecoveryCount() + " files are stuck in lease recovery");
        }
        return problems;
    }

    /** Returns what has not returned from the maintenance of {@code domain}. A disk is not missed once repair has replaced it. */
    static List<String> listMaintenanceProblems(StorageStatus storage, String domain) {
        boolean mayLackReplicas = !storage.getIsViewComplete()
                || storage.getIsSweepPending()
                || storage.getUnderReplicatedChunkCount() + storage.getMissingChunkCount() > 0;
        List<String> absentNames = new ArrayList<>();
        List<String> offlineDisks = new ArrayList<>();
        for (ChunkServerStatus server : storage.getServersList()) {
            if (!FailureDomain.containsPath(domain, server.getFailureDomain())) {
                continue;
            }
            if (server.getState() != ChunkServerStatus.State.LIVE) {
                absentNames.add(server.getName());
            } else if (mayLackReplicas) {
                server.getFailedDisksList().forEach(disk -> offlineDisks.add(disk + " of " + server.getName()));
            }
        }
        List<String> problems = new ArrayList<>();
        if (!absentNames.isEmpty()) {
            problems.add("chunk servers %s are not live".formatted(absentNames));
        }
        if (!offlineDisks.isEmpty()) {
            problems.add("disks %s are offline".formatted(offlineDisks));
        }
        problems.addAll(listDiskProblems(storage.getServersList().stream()
                .filter(server -> FailureDomain.containsPath(domain, server.getFailureDomain()))
                .toList()));
        return problems;
    }

    /** The replicas on a hung or failing disk count until the disk is out of service, although it serves none. Unverified ones count too. */
    private static List<String> listDiskProblems(List<ChunkServerStatus> servers) {
        List<String> problems = new ArrayList<>();
        List<String> hungNames = listLiveNames(servers, server -> server.getHungDisksCount() > 0);
        if (!hungNames.isEmpty()) {
            problems.add("chunk servers %s have a hung disk".formatted(hungNames));
        }
        List<String> failingNames = listLiveNames(servers, ChunkServerStatus::getHasFailingDisk);
        if (!failingNames.isEmpty()) {
            problems.add("chunk servers %s have a failing disk".formatted(failingNames));
        }
        List<String> verifyingNames = listLiveNames(servers, ChunkServerStatus::getHasUnverifiedReplicas);
        if (!verifyingNames.isEmpty()) {
            problems.add("chunk servers %s are verifying their open replicas".formatted(verifyingNames));
        }
        return problems;
    }

    private static List<String> listLiveNames(List<ChunkServerStatus> servers, Predicate<ChunkServerStatus> filter) {
        return servers.stream()
                .filter(server -> server.getState() == ChunkServerStatus.State.LIVE && filter.test(server))
                .map(ChunkServerStatus::getName)
                .toList();
    }

    static List<String> listMemberProblems(ClusterStatus leader, GroupStatus group) {
        List<String> members = leader.getServer().getMemberAddressesList();
        List<String> problems = new ArrayList<>();
        members.forEach(
                member -> findMemberProblem(leader.getServer(), group, member).ifPresent(problems::add));
        // A leader of this release does not finish that check, so the upgrade must wait for it.
        if (leader.getStorage().getUncheckedServerCount() > 0) {
            problems.add(leader.getStorage().getUncheckedServerCount()
                    + " chunk servers are checking their replicas after a restore by release 0.3.0");
        }
        List<String> fullMembers =
                members.stream().filter(member -> hasFullDisk(group, member)).toList();
        // A leader with a nearly full disk refuses new files and chunks, so one member with space must remain.
        if (members.size() > 1 && members.size() - fullMembers.size() < 2) {
            problems.add("metadata servers %s have a nearly full disk".formatted(fullMembers));
        }
        return problems;
    }

    /** Puts the members with a nearly full disk last, because a leader refuses to hand over to those. */
    static List<String> sortSuccessors(GroupStatus group, List<String> addresses) {
        return addresses.stream()
                .sorted(Comparator.comparing(address -> hasFullDisk(group, address)))
                .toList();
    }

    private static boolean hasFullDisk(GroupStatus group, String address) {
        MetadataResponse response = group.responsesByAddress().get(address);
        return response != null
                && response.getClusterStatus().getServer().getAlertsList().stream()
                        .anyMatch(alert -> AlertKind.METADATA_DISK_FULL.matchesAlert(alert));
    }

    /** Returns the chunk servers that are neither live nor declared dead. */
    private static List<ChunkServerStatus> listAbsentServers(StorageStatus storage) {
        return storage.getServersList().stream()
                .filter(server -> server.getState() == ChunkServerStatus.State.SILENT
                        || server.getState() == ChunkServerStatus.State.REPORTING)
                .toList();
    }

    /** Returns why the member at {@code address} could not take over from the leader at once. */
    static Optional<String> findMemberProblem(MetadataServerStatus leader, GroupStatus group, String address) {
        MetadataResponse response = group.responsesByAddress().get(address);
        String problem = null;
        if (response == null || !response.hasClusterStatus()) {
            problem = "does not answer";
        } else {
            MetadataServerStatus member = response.getClusterStatus().getServer();
            if (!member.getLeaderAddress().equals(leader.getAddress())) {
                problem = "does not follow the leader";
            } else if (member.getAppliedIndex() < leader.getAppliedIndex()) {
                problem = "is behind the leader";
            } else if (member.getReportedServerCount() < leader.getReportedServerCount()) {
                problem = "lacks reports of chunk servers";
            }
        }
        return Optional.ofNullable(problem).map(text -> "metadata server " + address + " " + text);
    }
}
