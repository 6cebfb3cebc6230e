package io.leasefs.client.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.FileStatus;
import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReadResponse;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReaderTest extends SimulatedClientFixture {
    private final AsyncClient client = readerClient.getAsyncClient();

    @Test
    void readsRandomRangesOfFileWithSeveralChunkPages() throws IOException {
        int length = 300 * CHUNK_BYTES + 17;
        writerClient.writeFile(PATH, generateBytes(0, length));
        AsyncReader reader = cluster.waitForResult(client.openFile(PATH));
        var random = new Random(1);

        assertRange(reader, length - 100, 100);
        for (int index = 0; index < 50; index++) {
            assertRange(reader, random.nextInt(length - 200_000), 1 + random.nextInt(200_000));
        }
        assertThat(cluster.waitForResult(reader.read(length - 3, ByteBuffer.allocate(10))))
                .isEqualTo(3);
        assertThat(cluster.waitForResult(reader.read(length, ByteBuffer.allocate(10))))
                .isEqualTo(-1);
    }

    @Test
    void usesOtherLoopsOnlyForBacklogOfReads() throws IOException {
        int length = 64 * CHUNK_BYTES;
        writerClient.writeFile(PATH, generateBytes(0, length));
        Set<Long> connectionIds = new HashSet<>();
        Set<SimulatedHost> servers = new HashSet<>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof ReadRequest) {
                connectionIds.add(envelope.connectionId());
                servers.add(envelope.destination());
            }
        });
        AsyncReader reader = cluster.waitForResult(client.openFile(PATH));

        for (int offset = 0; offset < length; offset += CHUNK_BYTES) {
            assertRange(reader, offset, 5000);
        }
        assertThat(connectionIds).hasSameSizeAs(servers);

        List<ByteBuffer> targets = new ArrayList<>();
        List<CompletableFuture<Integer>> reads = new ArrayList<>();
        for (int offset = 0; offset < length; offset += CHUNK_BYTES) {
            targets.add(ByteBuffer.allocate(CHUNK_BYTES));
            reads.add(reader.read(offset, targets.getLast()));
        }
        for (int index = 0; index < reads.size(); index++) {
            cluster.waitForResult(reads.get(index));
            assertThat(targets.get(index).array()).isEqualTo(generateBytes((long) index * CHUNK_BYTES, CHUNK_BYTES));
        }
        assertThat(connectionIds).hasSizeGreaterThan(servers.size());
    }

    @Test
    void waitAfterRestoreIgnoresListThatSawTheDeletion() throws IOException {
        writerClient.writeFile(PATH, generateBytes(0, 1000));
        AsyncReader reader = cluster.waitForResult(client.openFile(PATH));
        cluster.waitForResult(writerClient.getAsyncClient().deletePath(PATH, false));
        MessageRule heldFailure = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(
                        MetadataResponse.class,
                        response -> response.getFailure().getCode() == ErrorCode.NOT_FOUND));
        CompletableFuture<Long> earlierWait = reader.waitForData(1000);
        cluster.waitUntil(() -> heldFailure.getMatchCount() > 0);
        cluster.waitForResult(writerClient.getAsyncClient().restorePath(PATH, 0, PATH));

        CompletableFuture<Long> laterWait = reader.waitForData(1000);
        cluster.runFor(Duration.ofMillis(1));
        heldFailure.removeRule();

        assertFailure(earlierWait, ErrorCode.NOT_FOUND);
        assertThat(cluster.waitForResult(laterWait)).isEqualTo(1000);
    }

    @Test
    void openTimesOutIfFirstListArrivesAfterDeadline() throws IOException {
        startRecording(writerClient, PATH);
        var pausedClient = cluster.createClient(config -> config.withOperationTimeout(Duration.ofSeconds(2)));
        writerClient.crashProcess();
        cluster.getChunkServers().forEach(SimulatedNode::pauseProcess);
        MessageRule heldList = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(MetadataResponse.class, MetadataResponse::hasChunkList));
        CompletableFuture<AsyncReader> open = pausedClient.getAsyncClient().openFile(PATH);
        cluster.waitUntil(() -> heldList.getMatchCount() > 0);

        // A pause advances the reader's deadline more than the timeout of its metadata call.
        for (int pauseIndex = 0; pauseIndex < 10; pauseIndex++) {
            pausedClient.pauseProcess();
            cluster.runFor(Duration.ofMillis(300));
            pausedClient.resumeProcess();
            cluster.runFor(Duration.ofMillis(10));
        }
        heldList.removeRule();
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(open).isDone();
        assertFailure(open, ErrorCode.TIMEOUT);
    }

    @Test
    void readsAheadOnlyDuringSequentialRun() throws IOException {
        writerClient.writeFile(PATH, generateBytes(0, 40 * CHUNK_BYTES));
        AsyncReader reader = cluster.waitForResult(client.openFile(PATH));

        try (ReadCursor cursor = reader.createCursor(0, true)) {
            for (int offset : List.of(900_000, 50_000, 2_000_000, 0)) {
                cursor.seek(offset);
                assertNextBytes(cursor, 5000);
                assertThat(client.getBufferedBytes()).isZero();
            }
            while (cursor.getPosition() < 500_000) {
                assertNextBytes(cursor, 5000);
            }
            assertThat(client.getBufferedBytes()).isGreaterThan(500_000);
            cursor.seek(800_000);
            assertNextBytes(cursor, 5000);
        }
    }

    @Test
    void fetchesExactlyTheExpectedRangeAtOnceAndCanReadBeyondIt() throws IOException {
        writerClient.writeFile(PATH, generateBytes(0, 40 * CHUNK_BYTES));
        AsyncReader reader = cluster.waitForResult(client.openFile(PATH));
        var requestedBytes = new AtomicInteger();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof ReadRequest request) {
                requestedBytes.addAndGet(request.getLength());
            }
        });

        try (ReadCursor cursor = reader.createCursor(100_000, true)) {
            cursor.setExpectedEndOffset(700_000);
            assertNextBytes(cursor, 5000);
            cluster.runFor(Duration.ofSeconds(1));
            assertThat(requestedBytes).hasValue(600_000);
            while (cursor.getPosition() < 700_000) {
                assertNextBytes(cursor, 5000);
            }
            assertThat(requestedBytes).hasValue(600_000);
            assertNextBytes(cursor, 300_000);
        }
    }

    @Test
    void fetchesAtMostOnePacketBeyondDemandWhileReadAheadBudgetIsExhausted() throws IOException {
        int length = 100 * CHUNK_BYTES;
        writerClient.writeFile(PATH, generateBytes(0, length));
        AsyncClient smallClient = cluster.createClient(
                        config -> config.withStreamBufferBytes(1 << 20).withClientBufferBytes(1 << 20))
                .getAsyncClient();
        AsyncReader reader = cluster.waitForResult(smallClient.openFile(PATH));

        try (ReadCursor stalledCursor = reader.createCursor(0, true);
                ReadCursor cursor = reader.createCursor(0, true)) {
            stalledCursor.setExpectedEndOffset(length);
            assertNextBytes(stalledCursor, 5000);
            cluster.runFor(Duration.ofSeconds(1));
            var requestedOffset = new AtomicLong();
            cluster.getNetwork().observeSends(envelope -> {
                if (envelope.message() instanceof ReadRequest request) {
                    requestedOffset.accumulateAndGet(request.getOffset() + request.getLength(), Math::max);
                }
            });
            while (cursor.getPosition() < 1_000_000) {
                assertNextBytes(cursor, 5000);
                assertThat(requestedOffset).hasValueLessThan(cursor.getPosition() + Packets.MAX_PAYLOAD_BYTES);
            }
        }
    }

    @Test
    void statusAndListingShowFlushedLengthOnly() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        writeNext(writer, 2 * CHUNK_BYTES);
        writeNext(writer, 2 * CHUNK_BYTES);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(readerClient.getStatus(PATH).length()).isEqualTo(1000);
        assertThat(cluster.waitForResult(client.listDirectory("/")))
                .extracting(FileStatus::path, FileStatus::length, FileStatus::isLengthLowerBound)
                .containsExactly(tuple(PATH, 1000L, false));
    }

    @Test
    void waitsRatherThanGuessesWhileHeadIsSilentAndListingFlagsLowerBound() throws IOException {
        startRecording(writerClient, PATH);
        writerClient.pauseProcess();
        cluster.getPipeline(PATH).get(0).pauseProcess();

        CompletableFuture<FileStatus> status = client.getStatus(PATH);
        FileStatus entry = cluster.waitForResult(client.listDirectory("/")).get(0);

        assertThat(entry.isLengthLowerBound()).isTrue();
        assertThat(entry.length()).isZero();
        assertThat(status).isNotDone();
        assertThat(cluster.waitForResult(status).length()).isEqualTo(1000);
    }

    @Test
    void readsOpenFileAfterRestartOfAllMetadataServersWithReportsHeld() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        flushNext(writer, 2 * CHUNK_BYTES);
        cluster.runFor(Duration.ofSeconds(1));
        MessageRule hold = cluster.getNetwork()
                .holdMessages(envelope -> envelope.protocol().equals(Protocols.REPORT));
        cluster.getMetadataServers().forEach(SimulatedNode::restartProcess);
        cluster.getScheduler().schedule(Duration.ofSeconds(10).toNanos(), hold::removeRule);

        assertContent(PATH, 1000 + 2 * CHUNK_BYTES);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void pausedReplicasDoNotStallRead(int runningIndex) throws IOException {
        writerClient.writeFile(PATH, generateBytes(0, 5000));
        cluster.waitUntil(() -> cluster.isFullyReplicated(PATH));
        AsyncReader reader = cluster.waitForResult(client.openFile(PATH));
        var holders = new ArrayList<>(cluster.listSealedReplicaHolders(new ChunkId(reader.getFileId(), 0)));
        holders.remove(runningIndex);
        holders.forEach(SimulatedNode::pauseProcess);
        Duration startTime = getSimulatedTime();

        assertRange(reader, 0, 5000);

        assertThat(getSimulatedTime().minus(startTime)).isLessThan(Duration.ofMillis(500));
    }

    /** The file is open, so that no page cache serves it. */
    @Test
    void spreadsTheReadsOfOneChunkOverItsBusyDisks() throws IOException {
        startRecording(writerClient, PATH);
        AsyncReader reader = cluster.waitForResult(client.openFile(PATH));
        cluster.getChunkServers()
                .forEach(server -> server.getDisks().forEach(disk -> disk.setServiceTime(Duration.ofMillis(15))));
        Multiset<SimulatedHost> servingHosts = HashMultiset.create();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof ReadResponse response && !response.hasFailure()) {
                servingHosts.add(envelope.source());
            }
        });

        List<CompletableFuture<Integer>> reads = new ArrayList<>();
        for (int count = 0; count < 200; count++) {
            reads.add(reader.read(0, ByteBuffer.allocate(1)));
            cluster.runFor(Duration.ofMillis(6));
        }

        reads.forEach(read -> cluster.waitUntil(read::isDone));
        assertThat(reads).allSatisfy(read -> assertThat(read).isCompletedWithValue(1));
        assertThat(servingHosts).as("few hedges").hasSizeLessThan(215);
        assertThat(servingHosts.entrySet()).hasSize(3).allMatch(entry -> entry.getCount() > 30);
    }

    @Test
    void reportsDamagedResponseAndReadsAnotherReplica() throws IOException {
        writerClient.writeFile(PATH, generateBytes(0, 5000));
        Predicate<Envelope> isResponse = envelope -> envelope.message() instanceof ReadResponse;
        cluster.getNetwork().corruptMessages(isResponse).limitMatches(2);
        var reportCount = new AtomicInteger();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.message() instanceof MetadataRequest request && request.hasReportBadReplica()) {
                reportCount.incrementAndGet();
            }
        });

        assertContent(PATH, 5000);
        assertThat(reportCount).hasValue(2);

        cluster.getNetwork().corruptMessages(isResponse);
        assertFailure(
                cluster.waitForResult(client.openFile(PATH)).read(0, ByteBuffer.allocate(1)),
                ErrorCode.CHECKSUM_MISMATCH);
    }

    @Test
    void renameDoesNotDisturbReaderAndDeleteEndsIt() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        AsyncReader reader = cluster.waitForResult(client.openFile(PATH));
        cluster.waitForResult(client.renamePath(PATH, "/renamed", false));
        flushNext(writer, CHUNK_BYTES);

        assertThat(cluster.waitForResult(reader.refreshLength())).isEqualTo(1000 + CHUNK_BYTES);
        assertRange(reader, 0, 1000 + CHUNK_BYTES);

        CompletableFuture<Long> wait = reader.waitForData(reader.getLength());
        cluster.waitForResult(client.deletePathPermanently("/renamed", false));
        assertFailure(wait, ErrorCode.NOT_FOUND);
        cluster.runFor(Duration.ofSeconds(30));
        assertFailure(reader.read(0, ByteBuffer.allocate(1)), ErrorCode.NOT_FOUND);
    }

    @Test
    void cachedExtentsDoNotServeTailThatRecoveryCut() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        for (int index = 0; index < 20; index++) {
            writer.write(ByteBuffer.allocate(20_000));
        }
        cluster.runFor(Duration.ofSeconds(1));
        AsyncReader reader = cluster.waitForResult(client.openFile(PATH));
        writerClient.crashProcess();
        assertThat(readerClient.recoverLease(PATH)).isEqualTo(1000);

        flushNext(readerClient.appendFile(PATH).getAsyncWriter(), 2 * CHUNK_BYTES);

        cluster.waitForResult(reader.refreshLength());
        assertRange(reader, 0, 1000 + 2 * CHUNK_BYTES);
    }

    @Test
    void followsAcrossSwitchesCrashesAndRecovery() throws IOException {
        AsyncWriter writer = writerClient.createFile(PATH).getAsyncWriter();
        AsyncReader reader = cluster.waitForResult(client.openFile(PATH));

        for (int flushIndex = 0; flushIndex < 40; flushIndex++) {
            long offset = reader.getLength();
            CompletableFuture<Long> wait = reader.waitForData(offset);
            if (flushIndex == 10) {
                cluster.getPipeline(PATH).get(0).crashProcess();
            } else if (flushIndex == 20) {
                cluster.crashLeader();
            }
            long flushedLength = flushNext(writer, 9000);
            assertThat(cluster.waitForResult(wait)).isEqualTo(flushedLength);
            assertRange(reader, offset, 9000);
        }
        writerClient.crashProcess();

        assertThat(cluster.waitForResult(reader.waitForData(360_000))).isEqualTo(360_000);
        assertThat(reader.isFileOpen()).isFalse();
    }

    @Test
    void followerGetsPushedFlushPointsWithoutAnyLeader() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        AsyncReader reader = cluster.waitForResult(client.openFile(PATH));
        CompletableFuture<Long> wait = reader.waitForData(1000);
        cluster.runFor(Duration.ofMillis(100));
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);

        for (long offset = 1000; offset < 2 * CHUNK_BYTES; offset += 20_000) {
            flushNext(writer, 20_000);
            assertThat(cluster.waitForResult(wait)).isEqualTo(offset + 20_000);
            assertRange(reader, offset, 20_000);
            wait = reader.waitForData(offset + 20_000);
        }
    }

    private void assertRange(AsyncReader reader, long offset, int length) throws LeaseFsException {
        ByteBuffer target = ByteBuffer.allocate(length);
        assertThat(cluster.waitForResult(reader.read(offset, target))).isEqualTo(length);
        assertThat(target.array()).isEqualTo(generateBytes(offset, length));
    }

    private void assertNextBytes(ReadCursor cursor, int length) throws LeaseFsException {
        byte[] expectedBytes = generateBytes(cursor.getPosition(), length);
        ByteBuffer target = ByteBuffer.allocate(length);
        while (target.hasRemaining()) {
            cluster.waitForResult(cursor.requestBytes(target.remaining()));
            cursor.copyBytes(target);
        }
        assertThat(target.array()).isEqualTo(expectedBytes);
    }
}
