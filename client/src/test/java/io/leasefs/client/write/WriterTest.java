package io.leasefs.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.ChunkLocation;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.PipelineRequest;
import io.leasefs.protocol.wire.PipelineResponse;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRewriter;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WriterTest extends SimulatedClientFixture {
    @Test
    void fileThatIsWrittenAndClosedUsesOnlyChunksThatItFills() throws IOException {
        writerClient.writeFile("/empty", new byte[0]);
        writerClient.writeFile("/small", generateBytes(0, 100));
        writerClient.writeFile("/large", generateBytes(0, 5 * CHUNK_BYTES));

        assertThat(readerClient.getStatus("/empty").chunkCount()).isZero();
        assertThat(readerClient.getStatus("/small").chunkCount()).isEqualTo(1);
        assertThat(readerClient.getStatus("/large").chunkCount()).isEqualTo(5);
        assertContent("/large", 5 * CHUNK_BYTES);
    }

    @Test
    void smallFlushIsOnePacketInOneMessageAndIdleStreamHoldsNoBuffer() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        var payloadLengths = new ArrayList<Integer>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.source().equals(writerClient.getHost()) && envelope.payloadLength() > 0) {
                payloadLengths.add(envelope.payloadLength());
            }
        });

        writeNext(writer, 16 << 10);
        flushNext(writer, 16 << 10);

        assertThat(payloadLengths).containsExactly((32 << 10) + Packets.HEADER_BYTES);
        assertThat(writerClient.getAsyncClient().getBufferedBytes()).isZero();
    }

    @Test
    void flushesCrossChunksAndSurviveChunkServerCrashWithoutAnyLeader() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        cluster.getPipeline(PATH).get(1).crashProcess();

        assertThat(flushNext(writer, 40_000)).isEqualTo(41_000);

        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
        assertThat(cluster.waitForResult(writer.close())).isEqualTo(41_000);
        assertContent(PATH, 41_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void leavesPausedMemberWithOneSwitch(int memberIndex) throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.getPipeline(PATH).get(memberIndex).pauseProcess();

        writeNext(writer, 1000);
        cluster.waitUntil(writer.flush()::isDone, Duration.ofMillis(500));

        assertContent(PATH, 2000);
        cluster.waitForResult(writer.close());
        assertThat(cluster.waitForResult(readerClient.getAsyncClient().getChunkLocations(PATH, 0, Long.MAX_VALUE)))
                .extracting(ChunkLocation::chunkIndex)
                .containsExactly(0, 1);
    }

    @Test
    void leavesMemberWhoseDiskStallsAndDoesNotReturnToIt() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.getPipeline(PATH).get(0).getDisks().forEach(disk -> disk.stallFor(Duration.ofHours(1)));

        for (int flushIndex = 0; flushIndex < 40; flushIndex++) {
            writeNext(writer, 10_000);
            cluster.waitUntil(writer.flush()::isDone, Duration.ofMillis(500));
            cluster.runFor(Duration.ofSeconds(1));
        }

        assertContent(PATH, 401_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void findsPausedMemberInClusterWhereAllPipelinesOverlap(int memberIndex) throws IOException {
        cluster.getChunkServers().subList(0, 2).forEach(SimulatedNode::crashProcess);
        cluster.runFor(Duration.ofSeconds(5));
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.getPipeline(PATH).get(memberIndex).pauseProcess();

        writeNext(writer, 1000);
        cluster.waitUntil(writer.flush()::isDone, Duration.ofMillis(500));

        assertContent(PATH, 2000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void leavesPausedMemberThatIsInEveryOneOfManyReserves(int pauseDelaySeconds) throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        breakEverySecondOfManyReserves(writer);
        cluster.runFor(Duration.ofSeconds(pauseDelaySeconds));

        cluster.getPipeline(PATH).get(1).pauseProcess();
        writeNext(writer, 10);
        var flush = writer.flush();

        cluster.waitUntil(flush::isDone, Duration.ofMillis(500));
        assertThat(flush).isCompleted();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void survivesSecondServerFailureWithoutAnyLeader(int memberIndex) throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        breakEverySecondOfManyReserves(writer);
        cluster.runFor(Duration.ofSeconds(5));

        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        cluster.getPipeline(PATH).get(memberIndex).pauseProcess();
        writeNext(writer, 10);
        var flush = writer.flush();

        cluster.waitUntil(flush::isDone, Duration.ofMillis(500));
        assertThat(flush).isCompleted();
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
    }

    private void breakEverySecondOfManyReserves(AsyncWriter writer) throws IOException {
        for (int index = 0; index < 3; index++) {
            cluster.runFor(Duration.ofSeconds(1));
            writeNext(writer, 60_000);
            cluster.waitForResult(writer.flush());
        }
        for (int index = 0; index < 20; index++) {
            cluster.runFor(Duration.ofSeconds(1));
            writeNext(writer, 10);
            cluster.waitForResult(writer.flush());
        }
        // Consecutive pipelines are disjoint, so the reserves that survive this crash all have the active members.
        var members = cluster.getPipeline(PATH);
        cluster.getChunkServers().stream()
                .filter(server -> !members.contains(server))
                .findFirst()
                .orElseThrow()
                .crashProcess();
    }

    @Test
    void endsChunkAtFlushPointIfNextFlushWouldNotFit() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);

        for (int flushIndex = 0; flushIndex < 7; flushIndex++) {
            flushNext(writer, 10_000);
        }
        cluster.waitForResult(writer.close());

        assertThat(cluster.getFile(PATH).extents().getEndOffset(0)).isEqualTo(61_000);
        assertContent(PATH, 71_000);
    }

    @Test
    void usesFormerSuspectIfNoOtherPipelineAvoidsStalledDisk() throws IOException {
        cluster.getChunkServers().subList(0, 2).forEach(SimulatedNode::crashProcess);
        cluster.runFor(Duration.ofSeconds(5));
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.runFor(Duration.ofSeconds(5));
        var firstDisk = cluster.getPipeline(PATH).get(0).getDisks().getFirst();
        firstDisk.stallFor(Duration.ofMillis(120));
        flushNext(writer, 1000);
        cluster.runFor(Duration.ofSeconds(1));

        cluster.getPipeline(PATH).get(0).getDisks().getFirst().stallFor(Duration.ofHours(1));
        writeNext(writer, 1000);
        cluster.waitUntil(writer.flush()::isDone, Duration.ofSeconds(1));

        assertContent(PATH, 3000);
    }

    @Test
    void slowClusterCausesFewSwitches() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.getChunkServers()
                .forEach(server -> server.getDisks()
                        .forEach(disk -> disk.setLatency(Duration.ofMillis(200), Duration.ofMillis(400))));

        for (int flushIndex = 0; flushIndex < 100; flushIndex++) {
            flushNext(writer, 100);
        }

        assertThat(readerClient.getStatus(PATH).chunkCount()).isLessThan(12);
        assertContent(PATH, 11_000);
    }

    @Test
    void ownPauseCausesNoSwitch() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        MessageRule hold = cluster.getNetwork().holdMessages(matchAcknowledgementTo(writerClient));
        writeNext(writer, 1000);
        CompletableFuture<Long> flush = writer.flush();
        cluster.waitUntil(() -> hold.getMatchCount() > 0);

        writerClient.pauseProcess();
        cluster.runFor(Duration.ofSeconds(2));
        writerClient.resumeProcess();
        cluster.runFor(Duration.ofMillis(10));
        hold.removeRule();

        assertThat(cluster.waitForResult(flush)).isEqualTo(2000);
        cluster.runFor(Duration.ofSeconds(1));
        assertThat(readerClient.getStatus(PATH).chunkCount()).isEqualTo(3);
    }

    @Test
    void resendAfterLostAcknowledgementDuplicatesAndSkipsNothing() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.getNetwork().dropMessages(matchAcknowledgementTo(writerClient)).limitMatches(3);

        for (int flushIndex = 0; flushIndex < 10; flushIndex++) {
            writeNext(writer, 7_777);
            writer.flush();
        }

        assertThat(cluster.waitForResult(writer.close())).isEqualTo(78_770);
        assertContent(PATH, 78_770);
    }

    @Test
    void closesAfterPipelineBreaksBehindLastAcknowledgement() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.getNetwork()
                .resetConnections(
                        writerClient.getHost(), cluster.getPipeline(PATH).get(0).getHost());

        assertThat(cluster.waitForResult(writer.close())).isEqualTo(1000);
        assertContent(PATH, 1000);
    }

    @Test
    void persistentDamageInTransitEndsInErrorAndIsNeverVisible() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.getNetwork().rewriteMessages(delivery -> {
            byte[] payload = delivery.payload().clone();
            if (delivery.message() instanceof PipelineRequest && payload.length > 0) {
                // Any bit except those of the tag, which receivers ignore.
                int index = cluster.getScheduler().getRandom().nextInt(payload.length - Integer.BYTES);
                payload[index < Packets.TAG_INDEX ? index : index + Integer.BYTES] ^= (byte) (1 << (index % 8));
            }
            return List.of(new MessageRewriter.Delivery(delivery.message(), payload));
        });

        writeNext(writer, 1000);

        assertFailure(writer.flush(), ErrorCode.CHECKSUM_MISMATCH);
        cluster.waitUntil(() -> cluster.isFileClosed(PATH));
        assertContent(PATH, 1000);
    }

    @Test
    void timeoutAfterRefusedChunksDoesNotSayThatTheFileExists() throws IOException {
        AsyncWriter writer = cluster.waitForResult(writerClient.getAsyncClient().createFile(PATH));
        Failure refusal = LeaseFsException.createFailure(ErrorCode.ALREADY_EXISTS, "the server already has a replica");
        cluster.getNetwork()
                .rewriteMessages(delivery -> List.of(
                        delivery.message() instanceof PipelineResponse response && response.hasCreated()
                                ? new MessageRewriter.Delivery(
                                        response.toBuilder().setFailure(refusal).build(), delivery.payload())
                                : delivery));

        writeNext(writer, 1000);

        assertFailure(writer.flush(), ErrorCode.TIMEOUT);
    }

    @Test
    void tooFewServersFailStreamAfterTimeoutAndFileClosesAtFlushPoint() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        List<SimulatedChunkServer> crashedServers = new ArrayList<>(cluster.getChunkServers());
        crashedServers.removeAll(cluster.getPipeline(PATH).subList(0, 2));
        crashedServers.forEach(SimulatedNode::crashProcess);
        cluster.runFor(Duration.ofSeconds(1));
        Duration startTime = getSimulatedTime();

        writeNext(writer, 1000);

        assertFailure(writer.flush(), ErrorCode.NOT_ENOUGH_SERVERS);
        assertThat(getSimulatedTime().minus(startTime)).isGreaterThanOrEqualTo(Duration.ofSeconds(60));
        assertFailure(writer.close(), ErrorCode.NOT_ENOUGH_SERVERS);
        cluster.waitUntil(() -> cluster.isFileClosed(PATH));
        assertContent(PATH, 1000);
    }

    @Test
    void waitsForColdServersAfterRestartOfAll() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.getChunkServers().forEach(SimulatedNode::crashProcess);
        writeNext(writer, 1000);
        CompletableFuture<Long> flush = writer.flush();
        cluster.runFor(Duration.ofSeconds(10));
        MessageRule handshakes = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(PipelineRequest.class, PipelineRequest::hasCreate));

        cluster.getChunkServers().forEach(SimulatedNode::startProcess);
        cluster.waitUntil(() -> handshakes.getMatchCount() > 0, Duration.ofSeconds(1));
        cluster.runFor(Duration.ofMillis(700));
        assertThat(handshakes.getMatchCount()).isEqualTo(1);
        handshakes.removeRule();

        cluster.waitUntil(flush::isDone, Duration.ofMillis(50));
        assertContent(PATH, 2000);
    }

    @Test
    void recordingResumesInSameClientOnceSpaceIsFree() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        cluster.getChunkServers().forEach(server -> server.getDisks().forEach(disk -> disk.setFull(true)));

        writeNext(writer, 5 * CHUNK_BYTES);
        assertFailure(writer.flush(), ErrorCode.NO_SPACE);

        cluster.getChunkServers().forEach(server -> server.getDisks().forEach(disk -> disk.setFull(false)));
        assertThat(writerClient.recoverLease(PATH)).isEqualTo(1000);
        assertThat(flushNext(writerClient.appendFile(PATH).getAsyncWriter(), 1000))
                .isEqualTo(2000);
        assertContent(PATH, 2000);
    }

    @Test
    void fullStreamBufferPushesBackAndKeepsCallOrder() throws IOException {
        SimulatedClient client = cluster.createClient(config -> config.withStreamBufferBytes(100_000));
        AsyncWriter writer = startRecording(client, PATH);
        var flushes = new ArrayList<CompletableFuture<Long>>();
        var writes = new ArrayList<CompletableFuture<Void>>();

        for (int index = 0; index < 20; index++) {
            writes.add(writer.write(ByteBuffer.wrap(generateBytes(1000 + index * 30_000, 30_000))));
            flushes.add(writer.flush());
        }

        assertThat(writes.get(2)).isNotDone();
        assertThat(client.getAsyncClient().getBufferedBytes()).isLessThan(200_000);
        for (int index = 0; index < 20; index++) {
            assertThat(cluster.waitForResult(flushes.get(index))).isEqualTo(31_000 + index * 30_000);
        }
        assertContent(PATH, 601_000);
    }

    @Test
    void cancelledWriteAddsNothing() throws IOException {
        AsyncWriter writer = startRecording(cluster.createClient(config -> config.withStreamBufferBytes(1)), PATH);
        writeNext(writer, 1000);
        CompletableFuture<Void> blockedWrite = writer.write(ByteBuffer.allocate(CHUNK_BYTES));
        CompletableFuture<Long> flush = writer.flush();

        assertThat(blockedWrite.cancel(false)).isTrue();

        // The first write has left without a flush point, so this flush travels in an empty packet.
        assertThat(cluster.waitForResult(flush)).isEqualTo(2000);
        assertContent(PATH, 2000);
        flushNext(writer, 1000);
        assertContent(PATH, 3000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"completeExceptionally", "complete", "completeAsync", "obtrudeValue", "obtrudeException"})
    void doesNotReadBufferAfterCallerCompletesWrite(String methodName) throws IOException {
        AsyncWriter writer = startRecording(cluster.createClient(config -> config.withStreamBufferBytes(1)), PATH);
        writeNext(writer, 1000);
        ByteBuffer source = ByteBuffer.allocate(CHUNK_BYTES);
        CompletableFuture<Void> blockedWrite = writer.write(source);
        assertThat(blockedWrite).isNotDone();

        switch (methodName) {
            case "completeExceptionally" -> blockedWrite.completeExceptionally(new TimeoutException());
            case "complete" -> blockedWrite.complete(null);
            case "completeAsync" -> blockedWrite.completeAsync(() -> null, Runnable::run);
            case "obtrudeValue" -> blockedWrite.obtrudeValue(null);
            default -> blockedWrite.obtrudeException(new TimeoutException());
        }

        assertThat(blockedWrite).isDone();
        assertThat(cluster.waitForResult(writer.close())).isEqualTo(2000);
        assertThat(source.position()).isZero();
        assertContent(PATH, 2000);
    }

    @Test
    void unflushedStreamsCannotExhaustClientBufferForGood() throws IOException {
        SimulatedClient client = cluster.createClient(config -> config.withClientBufferBytes(2 * CHUNK_BYTES));
        var writers = new ArrayList<AsyncWriter>();

        for (int index = 0; index < 8; index++) {
            writers.add(client.createFile("/" + index).getAsyncWriter());
            cluster.waitForResult(writeNext(writers.get(index), 500));
            assertThat(client.getAsyncClient().getBufferedBytes()).isLessThanOrEqualTo(3 * CHUNK_BYTES);
        }

        for (int index = 0; index < 8; index++) {
            assertContent("/" + index, 0);
            cluster.waitForResult(writers.get(index).close());
            assertContent("/" + index, 500);
        }
    }

    @Test
    void closingClientPublishesNoUnflushedBytes() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        writeNext(writer, 3 * CHUNK_BYTES);
        writeNext(writer, 3 * CHUNK_BYTES);
        AsyncWriter closingWriter = startRecording(writerClient, "/closing");
        writeNext(closingWriter, 1000);
        CompletableFuture<Long> closed = closingWriter.close();

        cluster.waitForResult(writerClient.getAsyncClient().close());

        assertThat(closed).isCompletedWithValue(2000L);
        assertFailure(writer.close(), ErrorCode.UNAVAILABLE);
        cluster.waitUntil(() -> cluster.isFileClosed(PATH), Duration.ofSeconds(5));
        assertContent(PATH, 1000);
    }

    @Test
    void leaseFollowsFileThroughRenameAndFailover() throws IOException {
        AsyncWriter renamedWriter = startRecording(writerClient, PATH);
        cluster.waitForResult(readerClient.getAsyncClient().renamePath(PATH, "/renamed", false));
        AsyncWriter newWriter = startRecording(writerClient, PATH);
        flushNext(renamedWriter, 4 * CHUNK_BYTES);
        flushNext(newWriter, 5 * CHUNK_BYTES);

        cluster.crashLeader().startProcess();
        cluster.waitForResult(renamedWriter.close());
        cluster.waitForResult(newWriter.close());

        assertContent("/renamed", 1000 + 4 * CHUNK_BYTES);
        assertContent(PATH, 1000 + 5 * CHUNK_BYTES);
    }
}
