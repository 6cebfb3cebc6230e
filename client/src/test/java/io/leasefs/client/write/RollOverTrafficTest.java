package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Raft shares the leader's link with the messages of a roll-over of all feeds, and a full link causes elections. */
class RollOverTrafficTest extends SimulatedClientFixture {
    /** Fills the fixture's chunks as fast as 4 Mbit/s fill 64 MiB. */
    private static final int FLUSH_BYTES = 500_000 / 1024;

    /** Lets 9,000 feeds roll over within 6 s on a link of 15,000 packets per second. */
    private static final int MAX_MESSAGE_COUNT = 10;

    RollOverTrafficTest() {
        super(ClusterOptions.DEFAULT.withServerCounts(3, 30).withZoneCount(3));
    }

    @Test
    void rollOverSendsFewMessagesToLeader() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        recordFeed(writer);
        SimulatedHost leader = cluster.waitForLeader().getHost();
        Multiset<String> messageTypes = TreeMultiset.create();
        cluster.getNetwork().observeDeliveries(envelope -> {
            if (!envelope.destination().equals(leader)) {
                return;
            }
            // Heartbeats, pings and renewals are sent without a roll-over too.
            if (envelope.message() instanceof ReportMessage report && !report.hasHeartbeat()) {
                messageTypes.add(report.getBodyCase().name());
            } else if (envelope.message() instanceof MetadataRequest request
                    && !request.hasPing()
                    && !request.hasRenewSessionId()) {
                messageTypes.add(request.getBodyCase().name());
            }
        });

        cluster.waitForResult(writer.close());
        recordFeed(writerClient.createFile(PATH + ".next").getAsyncWriter());

        assertThat(messageTypes.size()).as("messages %s", messageTypes).isLessThanOrEqualTo(MAX_MESSAGE_COUNT);
    }

    private void recordFeed(AsyncWriter writer) throws IOException {
        for (int second = 0; second < 20; second++) {
            flushNext(writer, FLUSH_BYTES);
            cluster.runFor(Duration.ofSeconds(1));
        }
    }
}
