package io.leasefs.client.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.ClientConfig;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import io.leasefs.testkit.servers.SimulatedServers;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients without a session, which at first know two of the five metadata servers: the leader and a follower. */
class IdleClientTest extends SimulatedClientFixture {
    private final List<SimulatedMetadataServer> servers = new ArrayList<>(cluster.getMetadataServers());
    private long membershipIndex;

    IdleClientTest() {
        super(ClusterOptions.DEFAULT.withServerCounts(5, 3));
        Collections.swap(servers, 0, servers.indexOf(cluster.waitForLeader()));
        announceMembers(0, 2);
    }

    @Test
    void followsTwoChangesInQuickSuccession() throws IOException {
        SimulatedClient client = createClient();
        client.getStatus("/");

        announceMembers(1, 2);
        cluster.runFor(Duration.ofSeconds(1));
        servers.get(0).crashProcess();
        cluster.runFor(Duration.ofSeconds(2));
        announceMembers(2, 5);
        cluster.runFor(Duration.ofSeconds(1));
        servers.get(1).crashProcess();

        assertThat(client.getStatus("/").isDirectory()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"crash", "pause", "crash before first call"})
    void followsChangeAfterLossOfLeader(String fault) throws IOException {
        SimulatedClient client = createClient();
        if (!fault.endsWith("before first call")) {
            client.getStatus("/");
        }
        if (fault.equals("pause")) {
            servers.get(0).pauseProcess();
        } else {
            servers.get(0).crashProcess();
        }
        cluster.runFor(Duration.ofSeconds(40));

        announceMembers(2, 5);
        cluster.runFor(Duration.ofSeconds(1));
        servers.get(1).crashProcess();

        assertThat(client.getStatus("/").isDirectory()).isTrue();
    }

    @Test
    void failoverCostsEachClientAtMostTwoConnectionsAtRandomTime() throws IOException {
        int clientCount = 40;
        announceMembers(0, 5);
        for (int index = 0; index < clientCount; index++) {
            createClient().getStatus("/");
        }
        var connectTimesNanos = new HashMap<Long, Long>();
        cluster.getNetwork().observeSends(envelope -> {
            if (!envelope.destination().equals(servers.get(0).getHost())
                    && envelope.message() instanceof MetadataRequest) {
                connectTimesNanos.putIfAbsent(
                        envelope.connectionId(), cluster.getScheduler().getNanoTime());
            }
        });

        servers.get(0).crashProcess();
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(connectTimesNanos)
                .hasSizeBetween(clientCount, 2 * cluster.getClients().size());
        assertThat(Collections.max(connectTimesNanos.values()) - Collections.min(connectTimesNanos.values()))
                .isGreaterThan(Duration.ofSeconds(3).toNanos());
    }

    /** A leader takes requests at a follower, and none at itself, for a sign that clients cannot reach it. */
    @Test
    void endsUpPingingOnlyTheLeader() throws IOException {
        announceMembers(0, 5);
        for (int index = 0; index < 10; index++) {
            createClient();
        }
        cluster.runFor(Duration.ofSeconds(20));
        var destinations = new HashSet<SimulatedHost>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof MetadataRequest) {
                destinations.add(envelope.destination());
            }
        });

        cluster.runFor(Duration.ofSeconds(40));

        assertThat(destinations).containsExactly(servers.get(0).getHost());
    }

    private SimulatedClient createClient() {
        return cluster.createClient(config -> ClientConfig.create(SimulatedServers.CLUSTER_ID, listAddresses(0, 2))
                .withToken(config.token())
                .withClientBufferBytes(config.clientBufferBytes()));
    }

    private void announceMembers(int startIndex, int endIndex) {
        cluster.getLogGroup()
                .setAnnouncedMembership(Membership.newBuilder()
                        .setIndex(++membershipIndex)
                        .addAllAddresses(listAddresses(startIndex, endIndex))
                        .build());
    }

    private List<String> listAddresses(int startIndex, int endIndex) {
        return servers.subList(startIndex, endIndex).stream()
                .map(server -> server.getHost().getAddress())
                .toList();
    }
}
