package io.leasefs.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.cli.common.Deadline;
import io.leasefs.client.ClientConfig;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.PortRange;
import io.leasefs.protocol.transport.SocketNetwork;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.MetadataServerStatus;
import io.leasefs.protocol.wire.StorageStatus;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One of three metadata servers needs a second to answer, as at another site. */
final class DistantMemberTest {
    private static final Duration DISTANT_DELAY = Duration.ofSeconds(1);

    private final EventLoopPool loopPool = new EventLoopPool("members", 1);
    private final List<SocketNetwork> networks = new ArrayList<>();
    private final List<MetadataRequest> requests = new CopyOnWriteArrayList<>();
    private final List<PortRange> ports =
            List.of(PortRange.reservePorts(1), PortRange.reservePorts(1), PortRange.reservePorts(1));
    private final List<String> addresses =
            ports.stream().map(PortRange::getBaseAddress).toList();
    private final ClientConfig config = ClientConfig.create("distant-member", addresses);

    DistantMemberTest() throws IOException {}

    @AfterEach
    void stopMembers() throws IOException {
        networks.forEach(SocketNetwork::close);
        loopPool.close();
        for (PortRange port : ports) {
            port.close();
        }
    }

    @Test
    void statusHasTheAnswerOfADistantFollower() throws IOException {
        startMembers(addresses.getFirst());

        try (var connection = new AdminConnection(config)) {
            assertThat(connection.fetchGroupStatus().getStatuses()).hasSize(3);
        }
    }

    @Test
    void findsADistantLeader() throws IOException {
        startMembers(addresses.getLast());

        try (var connection = new AdminConnection(config)) {
            assertThat(connection.waitForLeaderAddress()).isEqualTo(addresses.getLast());
        }
    }

    @Test
    void clusterWithADistantFollowerIsSafe() throws Exception {
        startMembers(addresses.getFirst());

        try (var connection = new AdminConnection(config)) {
            assertThat(new WaitUntilSafeCommand()
                            .waitUntilSafe(connection)
                            .getServer()
                            .getAddress())
                    .isEqualTo(addresses.getFirst());
        }
    }

    @Test
    void pauseOfAMemberDoesNotCountAsAStablePeriod() throws Exception {
        // The view becomes incomplete during the second poll, which one member delays.
        startMembers(
                addresses.getFirst(),
                pollIndex -> Duration.ofSeconds(pollIndex == 1 ? 4 : 0),
                pollIndex -> pollIndex < 2);
        var command = new WaitUntilSafeCommand();
        command.timeout = Duration.ofSeconds(6);

        try (var connection = new AdminConnection(config)) {
            assertThatThrownBy(() -> command.waitUntilSafe(connection)).hasMessageContaining("timed out");
        }
    }

    @Test
    void silentAddressesOutsideTheGroupDoNotDelayAPoll() throws Exception {
        MetadataServerStatus.Builder server = MetadataServerStatus.newBuilder()
                .setAddress(addresses.getFirst())
                .addMemberAddresses(addresses.getFirst())
                .setIsLeader(true);
        MetadataResponse response = MetadataResponse.newBuilder()
                .setClusterStatus(ClusterStatus.newBuilder().setServer(server))
                .build();
        for (String address : addresses) {
            startMember(address, _ -> response, _ -> Duration.ofMinutes(address.equals(addresses.getFirst()) ? 0 : 1));
        }

        try (var probe = new MetadataProbe(config)) {
            assertThat(probe.fetchGroupStatus(addresses, MetadataProbe.STATUS_TIMEOUT)
                            .describeProblems())
                    .contains("did not answer within 300ms");
        }
    }

    @Test
    void maintenanceDoesNotEndBeforeTheReplicasOfAFailedDiskAreRemoved() throws IOException {
        // The second poll shows the disk as offline, and only the third shows its chunks as under-replicated.
        startLeaderInMaintenance(pollIndex -> pollIndex < 2 ? 0 : 1);

        try (var connection = new AdminConnection(config)) {
            assertThatThrownBy(() -> new MaintenanceCommand.EndCommand()
                            .waitForDomain(connection, new Deadline(Duration.ofSeconds(5))))
                    .hasMessageContaining("are offline");
        }
    }

    @Test
    void maintenanceEndsWithAnOfflineDiskThatNoChunkNeeds() throws IOException {
        startLeaderInMaintenance(_ -> 0);

        try (var connection = new AdminConnection(config)) {
            assertThat(new MaintenanceCommand.EndCommand()
                            .waitForDomain(connection, new Deadline(Duration.ofMinutes(1)))
                            .hasMaintenance())
                    .isTrue();
        }
    }

    @Test
    void retriesOfACommandHaveItsId() throws IOException {
        String address = addresses.getFirst();
        MetadataResponse.Builder response = MetadataResponse.newBuilder();
        response.getClusterStatusBuilder()
                .getServerBuilder()
                .setAddress(address)
                .addMemberAddresses(address)
                .setTerm(7)
                .setIsLeader(true);
        MetadataResponse failure = MetadataResponse.newBuilder()
                .setFailure(Failure.newBuilder().setCode(ErrorCode.UNAVAILABLE))
                .build();
        startMember(
                address,
                _ -> requests.getLast().hasAdmin() && listCommandIds().size() == 1 ? failure : response.build(),
                _ -> Duration.ZERO);

        try (var connection = new AdminConnection(config)) {
            connection.retryCommand(
                    AdminRequest.newBuilder().setEndMaintenanceId(1), new Deadline(Duration.ofMinutes(1)));
        }

        List<Long> ids = listCommandIds();
        assertThat(ids).hasSizeGreaterThan(1).containsOnly(ids.getFirst()).doesNotContain(0L);
        assertThat(requests).filteredOn(MetadataRequest::hasAdmin).allMatch(request -> request.getCommandTerm() == 7);
    }

    private List<Long> listCommandIds() {
        return requests.stream()
                .filter(MetadataRequest::hasAdmin)
                .map(MetadataRequest::getCommandId)
                .toList();
    }

    /** The domain's disk is failing in the first poll, and offline in the later ones. */
    private void startLeaderInMaintenance(IntUnaryOperator underReplicatedChunkCount) throws IOException {
        String address = addresses.getFirst();
        IntFunction<MetadataResponse> response = pollIndex -> {
            ClusterStatus.Builder status = ClusterStatus.newBuilder();
            status.getServerBuilder()
                    .setAddress(address)
                    .addMemberAddresses(address)
                    .setIsLeader(true);
            StorageStatus.Builder storage = status.getStorageBuilder()
                    .setIsViewComplete(true)
                    .setUnderReplicatedChunkCount(underReplicatedChunkCount.applyAsInt(pollIndex));
            storage.getMaintenanceBuilder().getMaintenanceBuilder().setFailureDomain("rack-1");
            storage.addServersBuilder()
                    .setFailureDomain("rack-1")
                    .setState(ChunkServerStatus.State.LIVE)
                    .setHasFailingDisk(pollIndex == 0)
                    .addAllFailedDisks(pollIndex == 0 ? List.of() : List.of("/mnt/disk-1"));
            return MetadataResponse.newBuilder().setClusterStatus(status).build();
        };
        startMember(address, response, _ -> Duration.ZERO);
    }

    private void startMembers(String leaderAddress) throws IOException {
        startMembers(leaderAddress, _ -> DISTANT_DELAY, _ -> true);
    }

    /** Both functions take the index of the poll. */
    private void startMembers(String leaderAddress, IntFunction<Duration> lastMemberDelay, IntPredicate isViewComplete)
            throws IOException {
        for (String address : addresses) {
            MetadataServerStatus.Builder server = MetadataServerStatus.newBuilder()
                    .setAddress(address)
                    .addAllMemberAddresses(addresses)
                    .setLeaderAddress(leaderAddress)
                    .setIsLeader(address.equals(leaderAddress));
            startMember(
                    address,
                    pollIndex -> MetadataResponse.newBuilder()
                            .setClusterStatus(ClusterStatus.newBuilder()
                                    .setServer(server)
                                    .setStorage(StorageStatus.newBuilder()
                                            .setIsViewComplete(isViewComplete.test(pollIndex))))
                            .build(),
                    address.equals(addresses.getLast()) ? lastMemberDelay : _ -> Duration.ZERO);
        }
    }

    private void startMember(String address, IntFunction<MetadataResponse> response, IntFunction<Duration> delay)
            throws IOException {
        EventLoop loop = loopPool.getLoops().getFirst();
        SocketNetwork network = config.createNetwork();
        networks.add(network);
        var pollCount = new AtomicInteger();
        network.listen(Protocols.METADATA, () -> loop, connection -> new ConnectionListener<>() {
            @Override
            public void onMessage(MetadataRequest request, ByteBuf payload) {
                requests.add(request);
                int pollIndex = pollCount.getAndIncrement();
                loop.schedule(delay.apply(pollIndex).toNanos(), () -> connection.send(response.apply(pollIndex)));
            }

            @Override
            public void onClose(Failure cause) {}
        });
        network.bindControlPlane(address, List.of());
    }
}
