package io.leasefs.client.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.SimulatedProcess;
import io.leasefs.testkit.servers.ClusterOptions;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One writer's renewals at metadata servers that have 600 other connections each. */
class ManyClientsTest extends SimulatedClientFixture {
    private static final Duration LEASE_TIMEOUT =
            ClusterOptions.DEFAULT.metadataSettings().leaseTimeout();

    private final List<MetadataRequest> requests = new ArrayList<>();

    @BeforeEach
    void openConnections() {
        SimulatedProcess process = requireNonNull(readerClient.getHost().getProcess());
        EventLoop loop = process.createLoop();
        var listener = new ConnectionListener<MetadataResponse>() {
            @Override
            public void onMessage(MetadataResponse response, ByteBuf payload) {}

            @Override
            public void onClose(Failure cause) {}
        };
        for (int index = 0; index < 600; index++) {
            cluster.getMetadataServers()
                    .forEach(server -> process.connect(
                                    Protocols.METADATA, server.getHost().getAddress(), loop, listener)
                            .send(MetadataRequest.newBuilder()
                                    .setCallId(1)
                                    .setPing(Empty.getDefaultInstance())
                                    .build()));
        }
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.source().equals(writerClient.getHost())
                    && envelope.message() instanceof MetadataRequest request) {
                requests.add(request);
            }
        });
    }

    @Test
    void writerSkipsRenewalsOnlyWhileItsAppendsAreReported() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        flushFor(writer, LEASE_TIMEOUT.multipliedBy(2));

        requests.clear();
        flushFor(writer, LEASE_TIMEOUT.multipliedBy(6));
        assertThat(requests).filteredOn(MetadataRequest::hasRenewSessionId).hasSizeBetween(6, 11);
        assertThat(requests).noneMatch(MetadataRequest::hasPing);

        cluster.runFor(LEASE_TIMEOUT.multipliedBy(2));
        requests.clear();
        cluster.runFor(LEASE_TIMEOUT.multipliedBy(6));
        assertThat(requests).filteredOn(MetadataRequest::hasRenewSessionId).hasSizeGreaterThan(22);
    }

    @Test
    void writerKeepsItsLeaseThroughRandomPausesOfItsInputAndOfTheLeader() throws IOException {
        var random = new SplittableRandom(1);
        AsyncWriter writer = startRecording(writerClient, PATH);

        for (int round = 0; round < 20; round++) {
            flushFor(writer, Duration.ofMillis(random.nextLong(2 * LEASE_TIMEOUT.toMillis())));
            var leader = cluster.waitForLeader();
            if (random.nextBoolean()) {
                leader.pauseProcess();
            }
            cluster.runFor(Duration.ofMillis(random.nextLong(3 * LEASE_TIMEOUT.toMillis())));
            leader.resumeProcess();

            assertThat(cluster.isFileClosed(PATH)).as("round %d", round).isFalse();
        }
        assertContent(PATH, (int) flushNext(writer, 1));
    }

    private void flushFor(AsyncWriter writer, Duration duration) throws IOException {
        for (int count = 0; count < duration.toMillis() / 250; count++) {
            flushNext(writer, 1);
            cluster.runFor(Duration.ofMillis(250));
        }
    }
}
