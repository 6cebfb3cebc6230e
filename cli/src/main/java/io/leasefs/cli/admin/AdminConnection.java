package io.leasefs.cli.admin;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.cli.common.Deadline;
import io.leasefs.client.ClientConfig;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.MetadataServerStatus;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** An operator's access to the metadata group. It finds members that the configuration does not list. */
final class AdminConnection implements AutoCloseable {
    private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);
    private static final Set<ErrorCode> TRANSIENT_ERRORS =
            Set.of(ErrorCode.NOT_LEADER, ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT);

    private final ClientConfig config;
    private final MetadataProbe probe;
    private final Set<String> addresses;

    AdminConnection(ClientConfig config) {
        this.config = config;
        probe = new MetadataProbe(config);
        addresses = new LinkedHashSet<>(config.metadataAddresses());
    }

    String getClusterId() {
        return config.clusterId();
    }

    /** Asks the configured servers and all members that they name. Silent servers outside the group are left out. */
    GroupStatus fetchGroupStatus() throws LeaseFsException {
        return fetchGroupStatus(MetadataProbe.STATUS_TIMEOUT, false);
    }

    private GroupStatus fetchGroupStatus(Duration memberTimeout, boolean mayBeRestricted) throws LeaseFsException {
        GroupStatus group = probe.fetchGroupStatus(List.copyOf(addresses), memberTimeout);
        if (mayBeRestricted && group.getStatuses().stream().anyMatch(ClusterStatus::getIsRestricted)) {
            return group;
        }
        group.checkAccess();
        List<String> namedMembers = group.getStatuses().stream()
                .flatMap(status -> status.getServer().getMemberAddressesList().stream())
                .toList();
        if (addresses.addAll(namedMembers)) {
            return fetchGroupStatus(memberTimeout, mayBeRestricted);
        }
        return group.findLeaderStatus()
                .map(leader -> new GroupStatus(Maps.filterKeys(
                        group.responsesByAddress(),
                        address -> group.hasAnswerFrom(address)
                                || leader.getServer().getMemberAddressesList().contains(address))))
                .orElse(group);
    }

    ClusterStatus waitForLeader() throws IOException {
        return MetadataProbe.waitForLeader(timeout -> fetchGroupStatus(timeout, false), MetadataProbe.ELECTION_TIMEOUT);
    }

    /** Needs no permission, so that the leader itself refuses a command, and records that in its audit log. */
    String waitForLeaderAddress() throws IOException {
        return waitForLeaderServer().getAddress();
    }

    private MetadataServerStatus waitForLeaderServer() throws IOException {
        return MetadataProbe.waitForLeader(timeout -> fetchGroupStatus(timeout, true), MetadataProbe.ELECTION_TIMEOUT)
                .getServer();
    }

    /**
     * For a command that depends on the status. If the token may not read that, sends {@code command} to the leader, which
     * refuses it and records the refusal in its audit log.
     */
    void checkPermission(AdminRequest.Builder command) throws LeaseFsException {
        Optional<ClusterStatus> leader =
                probe.fetchGroupStatus(List.copyOf(addresses)).findLeaderStatus();
        if (leader.isPresent() && leader.get().getIsRestricted()) {
            sendCommand(leader.get().getServer().getAddress(), command);
        }
    }

    /** Sends {@code command} once, and throws its failure. */
    MetadataResponse sendCommand(String address, AdminRequest.Builder command) throws LeaseFsException {
        return sendRequest(
                address, MetadataRequest.newBuilder().setAdmin(command).build());
    }

    @CanIgnoreReturnValue
    private MetadataResponse sendRequest(String address, MetadataRequest request) throws LeaseFsException {
        MetadataResponse response =
                probe.sendRequest(address, request, RESPONSE_TIMEOUT).join();
        if (response.hasFailure()) {
            throw LeaseFsException.fromFailure(response.getFailure());
        }
        return response;
    }

    /** Sends an idempotent {@code command} to the leader, and repeats it after a transient failure. */
    void retryCommand(AdminRequest.Builder command, Deadline deadline) throws IOException {
        MetadataRequest.Builder request =
                MetadataRequest.newBuilder().setAdmin(command).setCommandId(new SecureRandom().nextLong() | 1);
        while (true) {
            try {
                MetadataServerStatus leader = waitForLeaderServer();
                sendRequest(
                        leader.getAddress(),
                        request.setCommandTerm(leader.getTerm()).build());
                return;
            } catch (LeaseFsException error) {
                if (!TRANSIENT_ERRORS.contains(error.getFailure().getCode())) {
                    throw error;
                }
                deadline.waitForNextPoll(error.getFailure().getMessage());
            }
        }
    }

    @Override
    public void close() {
        probe.close();
    }
}
