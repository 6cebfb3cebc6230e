package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Chunk servers that reach the clients and the metadata servers, but not the other chunk servers. */
class PeerPartitionWriterTest extends SimulatedClientFixture {
    private int fileCount;

    PeerPartitionWriterTest() {
        super(ClusterOptions.DEFAULT.withServerCounts(3, 6));
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false"})
    void writersLeaveServersThatAreCutOffAndStatusNamesThem(int cutOffCount, boolean isOneWay) throws IOException {
        List<SimulatedHost> hosts =
                cluster.getChunkServers().stream().map(SimulatedNode::getHost).toList();
        List<SimulatedHost> cutOffHosts = hosts.subList(0, cutOffCount);
        List<SimulatedHost> otherHosts = hosts.subList(cutOffCount, hosts.size());
        if (isOneWay) {
            cluster.getNetwork().partitionOneWay(cutOffHosts, otherHosts);
        } else {
            cluster.getNetwork().partitionHosts(cutOffHosts, otherHosts);
        }
        recordFiles(Duration.ofSeconds(20));

        Duration longestTime = recordFiles(Duration.ofSeconds(30));

        assertThat(longestTime).isLessThan(Duration.ofMillis(200));
        assertThat(listAlerts()).singleElement().satisfies(alert -> {
            assertThat(alert.getKind()).isEqualTo("chunk_server_cut_off");
            assertThat(hosts)
                    .filteredOn(host -> alert.getCause().contains(host.getName() + " (with "))
                    .isEqualTo(cutOffHosts);
        });

        cluster.removePartitions();
        cluster.runFor(Duration.ofSeconds(9));
        assertThat(listAlerts()).isEmpty();
    }

    @Test
    void blamesNoServerForPeerThatWasPaused() throws IOException {
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        recordFiles(Duration.ofSeconds(5));
        server.pauseProcess();
        var alerts = new ArrayList<Alert>();

        for (int second = 0; second < 35; second++) {
            if (second == 20) {
                server.resumeProcess();
            }
            recordFiles(Duration.ofSeconds(1));
            alerts.addAll(listAlerts());
        }

        assertThat(alerts).extracting(Alert::getKind).doesNotContain("chunk_server_cut_off");
    }

    /** Starts one recording after the other, and returns the longest time until its first flush was acknowledged. */
    private Duration recordFiles(Duration duration) throws IOException {
        Duration endTime = getSimulatedTime().plus(duration);
        var flushTimes = new ArrayList<Duration>();
        while (getSimulatedTime().compareTo(endTime) < 0) {
            Duration startTime = getSimulatedTime();
            AsyncWriter writer = writerClient.createFile("/" + ++fileCount).getAsyncWriter();
            flushNext(writer, 1000);
            flushTimes.add(getSimulatedTime().minus(startTime));
            cluster.runFor(Duration.ofMillis(500));
            cluster.waitForResult(writer.close());
        }
        return Collections.max(flushTimes);
    }

    private List<Alert> listAlerts() throws IOException {
        return cluster.waitForResult(readerClient.getAsyncClient().getClusterStatus())
                .getAlertsList();
    }
}
