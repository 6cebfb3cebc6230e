package io.leasefs.verification.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.protobuf.Message;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.metadata.image.ImageReader;
import io.leasefs.metadata.wire.IdCounters;
import io.leasefs.metadata.wire.ImageBlock;
import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.metadata.wire.InodeRecord;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ListDirectory;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadResponse;
import io.leasefs.testkit.MessageRewriter.Delivery;
import io.leasefs.testkit.SimulatedCredentials;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.SimulatedProcess;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.netty.buffer.ByteBuf;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Floods, and inputs that once caused a failure. */
final class BadInputTest {
    private final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    private final SimulatedClient client = cluster.createClient();
    private final SimulatedProcess peer = cluster.getNetwork().addHost("peer").startProcess();

    @Test
    void chunkServerRefusesReadsBeyondItsBudgetAndThenServesAgain() throws IOException {
        client.writeFile("/file", new byte[100]);
        cluster.waitUntil(() -> cluster.isFullyReplicated("/file"));
        var chunkId = new ChunkId(cluster.getFile("/file").id(), 0);
        SimulatedChunkServer server = cluster.listSealedReplicaHolders(chunkId).getFirst();
        ReadRequest request = ReadRequest.newBuilder()
                .setFileId(chunkId.fileId())
                .setVersion(cluster.getFile("/file").extents().getVersion(0))
                .setGrant(SimulatedCredentials.signReadGrant(chunkId.fileId()))
                .setLength(Protocols.MAX_READ_BYTES)
                .build();
        List<ReadResponse> responses = new ArrayList<>();

        for (int round = 0; round < 2; round++) {
            responses.clear();
            server.getDisks().getFirst().stallFor(Duration.ofMillis(400));
            for (int index = 0; index < 400; index++) {
                connectTo(Protocols.READ, server, responses).send(request);
            }
            cluster.waitUntil(() -> responses.size() == 400);

            assertThat(responses).filteredOn(response -> !response.hasFailure()).hasSizeBetween(150, 192);
            assertThat(responses)
                    .filteredOn(ReadResponse::hasFailure)
                    .allMatch(response -> response.getFailure().getCode() == ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void leaderBuildsFewListingsForClientThatDoesNotRead() {
        cluster.getNetwork().setHighWatermarkBytes(100);
        var sentCount = new AtomicInteger();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.destination().equals(peer.getHost())) {
                sentCount.incrementAndGet();
            }
        });
        List<MetadataResponse> responses = new ArrayList<>();
        Connection<MetadataRequest> connection = connectTo(Protocols.METADATA, cluster.waitForLeader(), responses);
        connection.setReadEnabled(false);

        for (int callId = 0; callId < 1000; callId++) {
            connection.send(MetadataRequest.newBuilder()
                    .setCallId(callId)
                    .setSupportedVersion(ClusterVersions.CURRENT_VERSION)
                    .setToken(SimulatedCredentials.ROOT_TOKEN.revealBytes())
                    .setList(ListDirectory.newBuilder().setPath("/"))
                    .build());
        }
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(sentCount).hasValueBetween(1, 128);

        connection.setReadEnabled(true);
        cluster.waitUntil(() -> responses.size() == 1000);
        assertThat(responses).allMatch(MetadataResponse::hasListing);
    }

    @Test
    void leaderRefusesOversizedRequestWithShortError() {
        List<MetadataResponse> responses = new ArrayList<>();
        connectTo(Protocols.METADATA, cluster.waitForLeader(), responses)
                .send(MetadataRequest.newBuilder()
                        .setList(ListDirectory.newBuilder().setPath("/").setStartAfterName("x".repeat(1 << 20)))
                        .build());
        cluster.waitUntil(() -> !responses.isEmpty());

        assertThat(responses.getFirst().getFailure().getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
        assertThat(responses.getFirst().getSerializedSize()).isLessThan(200);
    }

    @Test
    void writerRepeatsAllocationThatReturnsNoMembers() throws IOException {
        var isRewritten = new AtomicBoolean();
        cluster.getNetwork().rewriteMessages(delivery -> {
            if (delivery.message() instanceof MetadataResponse response
                    && response.hasPipeline()
                    && !isRewritten.getAndSet(true)) {
                Message empty = response.toBuilder()
                        .setPipeline(Pipeline.getDefaultInstance())
                        .build();
                return List.of(new Delivery(empty, delivery.payload()));
            }
            return List.of(delivery);
        });
        byte[] bytes = cluster.generateBytes(100);

        client.writeFile("/file", bytes);

        assertThat(isRewritten).isTrue();
        assertThat(client.readFile("/file")).isEqualTo(bytes);
    }

    @Test
    void refusesImageWhoseDirectoriesFormCycle() throws IOException {
        ImageBlock header = ImageBlock.newBuilder()
                .setHeader(ImageHeader.newBuilder()
                        .setIdCounters(IdCounters.newBuilder().setNextInodeId(4)))
                .build();
        ImageBlock inodes = ImageBlock.newBuilder()
                .addInodes(InodeRecord.newBuilder().setId(1))
                .addInodes(InodeRecord.newBuilder().setId(2).setParentId(3).setName("a"))
                .addInodes(InodeRecord.newBuilder().setId(3).setParentId(2).setName("b"))
                .build();
        byte[] image = MetadataStateFuzzer.encodeImage(List.of(header, inodes, ImageBlock.getDefaultInstance()));

        assertThatIOException()
                .isThrownBy(() -> ImageReader.readImage(new ByteArrayInputStream(image)))
                .withMessageContaining("its own ancestor");
    }

    private <Q extends Message, R extends Message> Connection<Q> connectTo(
            Protocol<Q, R> protocol, SimulatedNode server, List<R> responses) {
        return peer.connect(protocol, server.getHost().getAddress(), peer.createLoop(), new ConnectionListener<>() {
            @Override
            public void onMessage(R response, ByteBuf payload) {
                responses.add(response);
            }

            @Override
            public void onClose(Failure cause) {}
        });
    }
}
