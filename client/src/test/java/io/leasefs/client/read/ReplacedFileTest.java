package io.leasefs.client.read;

import static io.leasefs.testkit.Envelope.matchMessage;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.leasefs.client.FileStatus;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedClient.BlockingWriter;
import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.testkit.MessageRule;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A reader's call takes several round trips, between which the file may be replaced or reopened. */
class ReplacedFileTest {
    private static final String PATH = "/playlist";

    private final SimulatedCluster cluster = SimulatedCluster.startCluster(1);
    private final SimulatedClient writerClient = cluster.createClient();
    private final SimulatedClient readerClient = cluster.createClient();

    @Test
    void statAndOpenFindPathWhoseOpenFileIsReplacedAtomically() throws IOException {
        writerClient.createFile(PATH).writeAndFlush(cluster.generateBytes(10));
        writerClient.writeFile("/replacement", cluster.generateBytes(20));
        MessageRule heldQueries =
                cluster.getNetwork().holdMessages(matchMessage(PipelineRequest.class, PipelineRequest::hasQuery));
        CompletableFuture<FileStatus> status = readerClient.getAsyncClient().getStatus(PATH);
        CompletableFuture<AsyncReader> reader = readerClient.getAsyncClient().openFile(PATH);
        cluster.runFor(Duration.ofMillis(100));
        assertThat(heldQueries.getMatchCount()).isPositive();

        cluster.waitForResult(writerClient.getAsyncClient().renamePath("/replacement", PATH, true));

        assertThat(cluster.waitForResult(status).length()).isEqualTo(20);
        assertThat(cluster.waitForResult(reader).getLength()).isEqualTo(20);
    }

    @Test
    void pathNeverShowsLengthThatItsFileReachedAfterRename() throws IOException {
        BlockingWriter writer = writerClient.createFile(PATH);
        writer.writeAndFlush(cluster.generateBytes(10));
        MessageRule heldQueries =
                cluster.getNetwork().holdMessages(matchMessage(PipelineRequest.class, PipelineRequest::hasQuery));
        CompletableFuture<FileStatus> status = readerClient.getAsyncClient().getStatus(PATH);
        CompletableFuture<AsyncReader> reader = readerClient.getAsyncClient().openFile(PATH);
        CompletableFuture<List<FileStatus>> listing =
                readerClient.getAsyncClient().listDirectory("/");
        cluster.runFor(Duration.ofMillis(100));
        cluster.waitForResult(writerClient.getAsyncClient().renamePath(PATH, "/renamed", false));
        writerClient.writeFile(PATH, cluster.generateBytes(7));
        writer.writeAndFlush(cluster.generateBytes(50));
        heldQueries.removeRule();

        assertThat(cluster.waitForResult(status).length()).isEqualTo(7);
        assertThat(cluster.waitForResult(reader).getLength()).isEqualTo(7);
        assertThat(cluster.waitForResult(listing).getFirst().length()).isLessThanOrEqualTo(10);
    }

    @Test
    void statusNeverShowsCloseThatFollowedRename() throws IOException {
        FileStatus status =
                callDuringRenameAndClose(() -> readerClient.getAsyncClient().getStatus(PATH));

        assertThat(status.length()).isEqualTo(7);
    }

    @Test
    void readerNeverShowsCloseThatFollowedRename() throws IOException {
        AsyncReader reader =
                callDuringRenameAndClose(() -> readerClient.getAsyncClient().openFile(PATH));

        assertThat(reader.getLength()).isEqualTo(7);
    }

    @Test
    void pageWithClosedFileIncludesFileCreatedBeforeTheClose() throws IOException {
        BlockingWriter writer = writerClient.createFile("/1");
        writer.writeAndFlush(cluster.generateBytes(10));
        MessageRule heldQueries = holdQueries();
        CompletableFuture<List<FileStatus>> listing =
                readerClient.getAsyncClient().listDirectory("/");
        cluster.waitUntil(() -> heldQueries.getMatchCount() > 0);
        writerClient.createFile("/2");
        writer.closeFile();
        heldQueries.removeRule();

        assertThat(cluster.waitForResult(listing))
                .extracting(FileStatus::path, FileStatus::isOpen, FileStatus::length, FileStatus::isLengthLowerBound)
                .containsExactly(tuple("/1", false, 10L, false), tuple("/2", true, 0L, false));
    }

    @Test
    void pageMarksLengthThatChangesWhileItsNamesAreRead() throws IOException {
        BlockingWriter writer = writerClient.createFile("/1");
        writer.writeAndFlush(cluster.generateBytes(10));
        MessageRule heldQueries = holdQueries();
        CompletableFuture<List<FileStatus>> listing =
                readerClient.getAsyncClient().listDirectory("/");
        cluster.waitUntil(() -> heldQueries.getMatchCount() > 0);
        MessageRule heldPage =
                cluster.getNetwork().holdMessages(matchMessage(MetadataResponse.class, MetadataResponse::hasListing));
        heldQueries.removeRule();
        cluster.waitUntil(() -> heldPage.getMatchCount() > 0);
        writerClient.createFile("/2");
        writer.writeAndFlush(cluster.generateBytes(5));
        heldPage.removeRule();

        assertThat(cluster.waitForResult(listing))
                .extracting(FileStatus::path, FileStatus::length, FileStatus::isLengthLowerBound)
                .containsExactly(tuple("/1", 10L, true));
    }

    @Test
    void lowerBoundIncludesFlushThatOnlyItsHeadProves() throws IOException {
        BlockingWriter writer = writerClient.createFile(PATH);
        writer.writeAndFlush(cluster.generateBytes(10));
        cluster.waitForResult(writer.getAsyncWriter().reserveChunks());
        cluster.getNetwork()
                .holdMessages(matchMessage(
                        PipelineRequest.class,
                        request -> request.hasQuery() && request.getQuery().getChunkIndex() > 0));

        FileStatus status = cluster.waitForResult(readerClient.getAsyncClient().getPrefixStatus(PATH));
        // The held queries block the connections of the first client.
        FileStatus entry = cluster.waitForResult(
                        cluster.createClient().getAsyncClient().listDirectory("/"))
                .getFirst();

        assertThat(List.of(status, entry))
                .extracting(FileStatus::length, FileStatus::isLengthLowerBound)
                .containsOnly(tuple(10L, true));
    }

    /** During {@code call}, the file is renamed, replaced by one of 7 bytes, and closed at its logged length. */
    private <T> T callDuringRenameAndClose(Supplier<CompletableFuture<T>> call) throws IOException {
        BlockingWriter writer = writerClient.createFile(PATH);
        cluster.waitForResult(writer.getAsyncWriter().reserveChunks());
        MessageRule heldQueries = holdQueries();
        CompletableFuture<T> result = call.get();
        cluster.waitUntil(() -> heldQueries.getMatchCount() > 0);
        cluster.waitForResult(writerClient.getAsyncClient().renamePath(PATH, "/renamed", false));
        writerClient.writeFile(PATH, cluster.generateBytes(7));
        writer.closeFile();
        return cluster.waitForResult(result);
    }

    private MessageRule holdQueries() {
        return cluster.getNetwork().holdMessages(matchMessage(PipelineRequest.class, PipelineRequest::hasQuery));
    }

    @Test
    void locatingLaterChunksDoesNotExtendReader() throws IOException {
        int length = 300 * SimulatedClientFixture.CHUNK_BYTES;
        writerClient.writeFile(PATH, cluster.generateBytes(length));
        AsyncReader reader = cluster.waitForResult(readerClient.getAsyncClient().openFile(PATH));
        writerClient.appendFile(PATH).writeAndFlush(cluster.generateBytes(5));

        assertThat(cluster.waitForResult(reader.read(length - 1, ByteBuffer.allocate(100))))
                .isEqualTo(1);
        assertThat(reader.getLength()).isEqualTo(length);
        assertThat(cluster.waitForResult(reader.refreshLength())).isEqualTo(length + 5);
    }

    @Test
    void followerDoesNotEndAtCloseThatPrecededAVisibleAppend() throws IOException {
        writerClient.writeFile(PATH, cluster.generateBytes(10));
        AsyncReader reader = cluster.waitForResult(readerClient.getAsyncClient().openFile(PATH));
        MessageRule heldList =
                cluster.getNetwork().holdMessages(matchMessage(MetadataResponse.class, MetadataResponse::hasChunkList));
        CompletableFuture<Long> earlyWait = reader.waitForData(10);
        cluster.waitUntil(() -> heldList.getMatchCount() > 0);
        BlockingWriter writer = writerClient.appendFile(PATH);
        writer.writeAndFlush(cluster.generateBytes(5));

        CompletableFuture<Long> lateWait = reader.waitForData(10);
        cluster.runFor(Duration.ofMillis(1));
        heldList.removeRule();

        assertThat(cluster.waitForResult(earlyWait)).isEqualTo(10);
        assertThat(cluster.waitForResult(lateWait)).isEqualTo(15);
    }
}
