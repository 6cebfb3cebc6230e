package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.metadata.namespace.SealedExtents;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRewriter;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Chunks beyond the chunk size, and the announcement of reserves. The feed corresponds to 100 Mbit/s. */
class ChunkGrowthTest extends SimulatedClientFixture {
    private static final int FLUSH_BYTES = 12_500_000 / 1024;

    ChunkGrowthTest() {
        super(ClusterOptions.DEFAULT.withServerCounts(3, 6));
    }

    @Test
    void onlyOutageMakesLargeChunksAndRepairCopiesThem() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        recordFeed(writer, 30);
        assertThat(listChunkLengths()).hasSizeGreaterThan(4).allMatch(length -> length <= CHUNK_BYTES);

        MessageRule outage = holdAllocations();
        recordFeed(writer, 120);
        outage.removeRule();
        recordFeed(writer, 30);
        long length = cluster.waitForResult(writer.close());

        List<Long> lengths = listChunkLengths();
        assertThat(lengths).anyMatch(element -> element > 8 * CHUNK_BYTES);
        assertThat(lengths).allMatch(element -> element <= 16 * CHUNK_BYTES);
        assertThat(lengths.subList(lengths.size() - 4, lengths.size())).allMatch(element -> element <= CHUNK_BYTES);
        cluster.getChunkServers().subList(0, 2).forEach(SimulatedNode::destroyHost);
        cluster.runFor(Duration.ofSeconds(5));
        cluster.waitForResult(writerClient
                .getAsyncClient()
                .runAdminCommand(AdminRequest.newBuilder()
                        .setDeclareSilentServersDead(Empty.getDefaultInstance())
                        .build()));
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
        assertContent(PATH, Math.toIntExact(length));
    }

    @Test
    void streamThatHasNeverFlushedKeepsToChunkSize() throws IOException {
        AsyncWriter writer = writerClient.createFile(PATH).getAsyncWriter();
        writeNext(writer, 2 * CHUNK_BYTES);
        cluster.runFor(Duration.ofSeconds(1));
        MessageRule outage = holdAllocations();
        writeNext(writer, 10 * CHUNK_BYTES);
        cluster.runFor(Duration.ofSeconds(10));
        outage.removeRule();

        cluster.waitForResult(writer.close());

        assertThat(listChunkLengths()).allMatch(length -> length <= CHUNK_BYTES);
    }

    @Test
    void writesToNearlyFullServersThatIgnoreExpectedBytes() throws IOException {
        cluster.getChunkServers().forEach(server -> server.getDisks().getFirst().limitFreeBytes(12L * CHUNK_BYTES));
        cluster.runFor(Duration.ofSeconds(10));
        rewriteRequests(request -> {
            if (request.hasCreate()) {
                request.getCreateBuilder().clearExpectedBytes();
            }
        });

        recordFeed(startRecording(writerClient, PATH), 12);
    }

    @Test
    void headPassesNoUnsignedAddressToFollowers() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.waitForResult(readerClient.getAsyncClient().openFile(PATH)).waitForData(Long.MAX_VALUE / 2);
        cluster.runFor(Duration.ofSeconds(1));
        var responses = new ArrayList<PipelineResponse>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof PipelineResponse response) {
                responses.add(response);
            }
        });
        rewriteRequests(request -> request.getLaterChunksBuilderList()
                .forEach(chunk -> chunk.getMembersBuilder(0).setAddress("elsewhere:7000")));

        for (int index = 0; index < 6; index++) {
            flushNext(writer, FLUSH_BYTES);
        }
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(responses)
                .anyMatch(response -> response.getFailure().getMessage().contains("later_chunks"));
        assertThat(responses).allMatch(response -> response.getReplicaView().getLaterChunksCount() == 0);
    }

    private void rewriteRequests(Consumer<PipelineRequest.Builder> change) {
        cluster.getNetwork().rewriteMessages(delivery -> {
            if (!(delivery.message() instanceof PipelineRequest request)) {
                return List.of(delivery);
            }
            PipelineRequest.Builder builder = request.toBuilder();
            change.accept(builder);
            return List.of(new MessageRewriter.Delivery(builder.build(), delivery.payload()));
        });
    }

    private MessageRule holdAllocations() {
        return cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(MetadataRequest.class, MetadataRequest::hasAllocate));
    }

    private List<Long> listChunkLengths() {
        SealedExtents extents = cluster.getFile(PATH).extents();
        return IntStream.range(0, extents.getCount())
                .filter(index -> !extents.isEmpty(index))
                .mapToObj(index -> extents.getEndOffset(index) - extents.getStartOffset(index))
                .toList();
    }

    private void recordFeed(AsyncWriter writer, int durationSeconds) {
        for (int second = 0; second < durationSeconds; second++) {
            writeNext(writer, FLUSH_BYTES);
            CompletableFuture<Long> flush = writer.flush();
            cluster.runFor(Duration.ofSeconds(1));
            assertThat(flush).as("the flush of second %d", second).isCompleted();
        }
    }
}
