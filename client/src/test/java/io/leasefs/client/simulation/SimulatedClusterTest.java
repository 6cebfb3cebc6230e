package io.leasefs.client.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.simulation.SimulatedClient.BlockingWriter;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SimulatedClusterTest {
    private static final String PATH = "/recordings/camera";

    private final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    private final SimulatedClient writerClient = cluster.createClient();
    private final SimulatedClient readerClient = cluster.createClient();

    @Test
    void rejectsStaleWriterAfterLeaseRecovery() throws IOException {
        byte[] expectedBytes = cluster.generateBytes(4096);
        BlockingWriter writer = writerClient.createFile(PATH);
        writer.writeAndFlush(expectedBytes);

        cluster.isolateNode(writerClient);
        cluster.crashLeader();
        cluster.waitUntil(() -> cluster.isFileClosed(PATH));
        cluster.removePartitions();

        assertThatThrownBy(() -> writer.writeAndFlush(cluster.generateBytes(512)))
                .isInstanceOf(LeaseLostException.class);
        assertThat(readerClient.readFile(PATH)).isEqualTo(expectedBytes);
    }

    @Test
    void keepsFlushedBytesThroughPowerLossOfWriterAndWholePipeline() throws IOException {
        byte[] expectedBytes = cluster.generateBytes(1000);
        writerClient.createFile(PATH).writeAndFlush(expectedBytes);

        writerClient.cutPower();
        cluster.getPipeline(PATH).forEach(SimulatedNode::cutPower);
        cluster.getChunkServers().forEach(SimulatedNode::startProcess);

        assertThat(readerClient.recoverLease(PATH)).isEqualTo(expectedBytes.length);
        assertThat(readerClient.readFile(PATH)).isEqualTo(expectedBytes);
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
    }

    @Test
    void retriedCreateTakesEffectOnce() throws IOException {
        MessageRule rule = cluster.getNetwork()
                .dropMessages(Envelope.matchMessage(MetadataResponse.class, MetadataResponse::hasEditResult))
                .limitMatches(1);

        writerClient.writeFile(PATH, cluster.generateBytes(10));

        assertThat(rule.getMatchCount()).isEqualTo(1);
        assertThat(cluster.listFiles()).hasSize(1);
    }
}
