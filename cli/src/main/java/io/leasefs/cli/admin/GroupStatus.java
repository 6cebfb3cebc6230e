package io.leasefs.cli.admin;

import static java.util.stream.Collectors.joining;

import io.leasefs.metadata.config.MetadataNodeConfig;
import io.leasefs.metadata.overview.Diagnosis;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MemberOverview;
import io.leasefs.protocol.wire.MetadataResponse;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What each metadata server answered to a status request.
 *
 * @param responsesByAddress a cluster status or a failure for each server that was asked
 */
public record GroupStatus(Map<String, MetadataResponse> responsesByAddress) {
    /** An alert and the address of the server that raised it. */
    public record ServerAlert(String address, Alert alert) {}

    /** Throws if the leader does not know the token, or the token may not see the whole status. */
    public void checkAccess() throws LeaseFsException {
        for (MetadataResponse response : responsesByAddress.values()) {
            if (response.getFailure().getCode() == ErrorCode.UNAUTHENTICATED) {
                throw LeaseFsException.fromFailure(response.getFailure());
            }
            if (response.getClusterStatus().getIsRestricted()) {
                throw LeaseFsException.create(
                        ErrorCode.PERMISSION_DENIED,
                        "permission denied: the token is not an admin token, and may not read /");
            }
        }
    }

    public List<ClusterStatus> getStatuses() {
        return responsesByAddress.values().stream()
                .filter(MetadataResponse::hasClusterStatus)
                .map(MetadataResponse::getClusterStatus)
                .toList();
    }

    /** Returns the leader's status. Of two servers that claim to lead, the one with the lower term is deposed. */
    public Optional<ClusterStatus> findLeaderStatus() {
        return getStatuses().stream()
                .filter(status -> status.getServer().getIsLeader())
                .max(Comparator.comparingLong(status -> status.getServer().getTerm()));
    }

    public Optional<String> findLeaderAddress() {
        return findLeaderStatus().map(status -> status.getServer().getAddress());
    }

    public boolean hasAnswerFrom(String address) {
        MetadataResponse response = responsesByAddress.get(address);
        return response != null && response.hasClusterStatus();
    }

    public List<ServerAlert> getAlerts() {
        return getStatuses().stream()
                .flatMap(status -> Stream.concat(
                                status.getServer().getAlertsList().stream(), status.getAlertsList().stream())
                        .map(alert -> new ServerAlert(status.getServer().getAddress(), alert)))
                .distinct()
                .toList();
    }

    /** Derives the group's health from the responses, with the same rules as the status page. */
    public Diagnosis createDiagnosis() {
        List<MemberOverview> members = responsesByAddress.entrySet().stream()
                .map(entry -> {
                    MemberOverview.Builder member = MemberOverview.newBuilder().setAddress(entry.getKey());
                    MetadataResponse response = entry.getValue();
                    return (response.hasFailure()
                                    ? member.setFailure(response.getFailure())
                                    : member.setStatus(response.getClusterStatus()))
                            .build();
                })
                .toList();
        return new Diagnosis(members, Instant.now());
    }

    /** Returns the lasting properties of the deployment that an operator must know. Unlike alerts they need no action. */
    List<String> listNotes() {
        var notes = new ArrayList<String>();
        findLeaderStatus()
                .or(() -> getStatuses().stream().findFirst())
                .flatMap(status ->
                        MetadataNodeConfig.findGroupSizeNote(status.getServer().getMemberAddressesCount()))
                .ifPresent(notes::add);
        findLeaderStatus().map(ClusterStatus::getServer).ifPresent(leader -> {
            if (leader.hasLastBackupMillis()) {
                notes.add("The last scheduled backup is from %s."
                        .formatted(Instant.ofEpochMilli(leader.getLastBackupMillis())));
            } else if (!leader.getHasBackupDirectory()) {
                notes.add("No backups are scheduled. Set backup.directory on the metadata servers.");
            }
        });
        return notes;
    }

    /** Returns one line, preceded by a line break, for each server that did not answer and for each alert. */
    public String describeProblems() {
        Stream<String> failures = responsesByAddress.entrySet().stream()
                .filter(entry -> entry.getValue().hasFailure())
                .map(entry ->
                        entry.getKey() + ": " + entry.getValue().getFailure().getMessage());
        Stream<String> alerts = getAlerts().stream()
                .map(entry -> "%s: %s (remedy: %s)"
                        .formatted(
                                entry.address(),
                                entry.alert().getCause(),
                                entry.alert().getRemedy()));
        return Stream.concat(failures, alerts).map(line -> "\n  " + line).collect(joining());
    }
}
