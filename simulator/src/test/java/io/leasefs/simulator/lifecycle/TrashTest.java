package io.leasefs.simulator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.client.CreateOptions;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.error.AlreadyExistsException;
import io.leasefs.protocol.error.LeaseLostException;
import io.leasefs.protocol.error.NotFoundException;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.ChunkServerStatus;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.Maintenance;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.TrashEntryStatus;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRewriter;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The trash, through the client of a simulated cluster. */
final class TrashTest extends LifecycleFixture {
    private static final int CHUNK_SIZE_BYTES = 64 << 10;

    @Test
    void restoresDeletedTreeAfterPowerLossOfAllServers() throws IOException {
        byte[] bytes = writeFile("/cameras/door/1.ts");
        deletePath("/cameras/door");
        deletePath("/cameras");
        cluster.getServers().forEach(SimulatedNode::cutPower);
        cluster.getServers().forEach(SimulatedNode::startProcess);

        assertThat(listTrash("/")).singleElement().satisfies(entry -> {
            assertThat(entry.getPath()).isEqualTo("/cameras/door");
            assertThat(entry.getIsDirectory()).isTrue();
            assertThat(entry.getByteCount()).isEqualTo(bytes.length);
        });
        restorePath("/cameras/door");

        assertThat(client.readFile("/cameras/door/1.ts")).isEqualTo(bytes);
        assertThat(listTrash("/")).isEmpty();
    }

    @Test
    void keepsEveryOverwrittenVersionAndReplacesNothingOnRestore() throws IOException {
        byte[] firstBytes = writeFile("/a");
        byte[] secondBytes = writeFile("/b");
        cluster.waitForResult(asyncClient.renamePath("/b", "/a", true));
        cluster.waitForResult(asyncClient.createFile("/a", CreateOptions.DEFAULT.withOverwrite(true)));

        List<TrashEntryStatus> entries = listTrash("/a");
        assertThat(entries).hasSize(2).allMatch(entry -> entry.getCause() == DeletionCause.OVERWRITTEN);
        assertThatThrownBy(() -> restorePath("/a")).isInstanceOf(AlreadyExistsException.class);
        long firstEntryId = entries.getFirst().getEntryId();
        assertThatThrownBy(() -> cluster.waitForResult(asyncClient.restorePath("/other", firstEntryId, "/other")))
                .isInstanceOf(NotFoundException.class);
        cluster.waitForResult(asyncClient.restorePath("/a", 0, "/second"));
        cluster.waitForResult(asyncClient.restorePath("/a", firstEntryId, "/first"));

        assertThat(client.readFile("/first")).isEqualTo(firstBytes);
        assertThat(client.readFile("/second")).isEqualTo(secondBytes);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1500})
    void deletedRecordingLosesItsLeaseAndKeepsItsFlushedBytes(int siblingCount) throws IOException {
        createEmptyFiles("/tree/a", siblingCount);
        byte[] bytes = cluster.generateBytes(100_000);
        SimulatedClient.BlockingWriter writer = client.createFile("/tree/z/live.ts");
        writer.writeAndFlush(bytes);

        deletePath("/tree");
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(listTrash("/")).singleElement().satisfies(entry -> {
            assertThat(entry.getIsSizeLowerBound()).isFalse();
            assertThat(entry.getFileCount()).isEqualTo(siblingCount + 1);
            assertThat(entry.getByteCount()).isEqualTo(bytes.length);
        });
        restorePath("/tree");
        assertThatThrownBy(() -> writer.writeAndFlush(bytes)).isInstanceOf(LeaseLostException.class);
        assertThat(client.readFile("/tree/z/live.ts")).isEqualTo(bytes);
    }

    /** Only a chunk server can show that the leader has started from an old directory. */
    @Test
    void newLeaderDiscardsNothingBeforeAChunkServerHasConfirmedItsLog() throws IOException {
        writeFile("/a");
        deletePath("/a");
        SimulatedClient uploader = cluster.createClient();
        cluster.waitForResult(
                uploader.getAsyncClient().createFile("/b", CreateOptions.DEFAULT.withPublishOnClose(true)));
        uploader.crashProcess();
        cluster.getServers().forEach(SimulatedNode::crashProcess);

        cluster.getMetadataServers().forEach(SimulatedNode::startProcess);
        cluster.runFor(TRASH_PERIOD.multipliedBy(2));

        assertThat(listTrash("/")).hasSize(1);
        assertThat(cluster.getCommittedState().getOpenFiles().getOpenFileCount())
                .isOne();
        cluster.getChunkServers().forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofMinutes(1));
        assertThat(listTrash("/")).extracting(entry -> entry.getPath()).containsExactly("/b");
        assertThat(cluster.getCommittedState().getOpenFiles().getOpenFileCount())
                .isZero();
        cluster.runFor(TRASH_PERIOD);
        assertThat(listTrash("/")).isEmpty();
    }

    /** The one connected server may have been down during the lost edits. */
    @Test
    void newLeaderPurgesNothingWhileMostChunkServersAreAwaited() throws IOException {
        writeFile("/a");
        deletePath("/a");
        cluster.runFor(TRASH_PERIOD.minusSeconds(5));
        cluster.getServers().forEach(SimulatedNode::crashProcess);

        cluster.getMetadataServers().forEach(SimulatedNode::startProcess);
        cluster.getChunkServers().getFirst().startProcess();
        cluster.runFor(
                ClusterOptions.DEFAULT.metadataSettings().partitionHoldTimeout().minusSeconds(10));

        assertThat(listTrash("/")).hasSize(1);
        cluster.waitForResult(asyncClient.runAdminCommand(AdminRequest.newBuilder()
                .setDeclareSilentServersDead(Empty.getDefaultInstance())
                .build()));
        cluster.runFor(Duration.ofSeconds(5));
        assertThat(listTrash("/")).isEmpty();
    }

    @Test
    void newLeaderDiscardsNoUploadWhileMostChunkServersAreAwaited() throws IOException {
        SimulatedClient uploader = cluster.createClient();
        cluster.waitForResult(
                uploader.getAsyncClient().createFile("//a", CreateOptions.DEFAULT.withPublishOnClose(true)));
        uploader.crashProcess();
        cluster.getServers().forEach(SimulatedNode::crashProcess);

        cluster.getMetadataServers().forEach(SimulatedNode::startProcess);
        cluster.getChunkServers().getFirst().startProcess();
        cluster.runFor(
                ClusterOptions.DEFAULT.metadataSettings().partitionHoldTimeout().minusSeconds(10));

        assertThat(listTrash("/")).singleElement().satisfies(entry -> {
            assertThat(entry.getPath()).isEqualTo("/a");
            assertThat(entry.getCause()).isEqualTo(DeletionCause.INCOMPLETE);
        });
        cluster.getChunkServers().forEach(SimulatedNode::startProcess);
        cluster.runFor(Duration.ofMinutes(1));
        assertThat(cluster.getCommittedState().getOpenFiles().getOpenFileCount())
                .isZero();
    }

    @Test
    void newLeaderEndsSessionWithoutUploadWhileMostChunkServersAreAwaited() throws IOException {
        SimulatedClient writerClient = cluster.createClient();
        writerClient.createFile("/a");
        writerClient.crashProcess();
        cluster.getServers().forEach(SimulatedNode::crashProcess);

        cluster.getMetadataServers().forEach(SimulatedNode::startProcess);
        cluster.getChunkServers().getFirst().startProcess();
        cluster.runFor(
                ClusterOptions.DEFAULT.metadataSettings().partitionHoldTimeout().minusSeconds(10));

        assertThat(cluster.isFileClosed("/a")).isTrue();
    }

    @Test
    void newLeaderClosesOtherFileOfSessionWithUploadWhileMostChunkServersAreAwaited() throws IOException {
        SimulatedClient writerClient = cluster.createClient();
        writerClient.createFile("/a");
        cluster.waitForResult(
                writerClient.getAsyncClient().createFile("/b", CreateOptions.DEFAULT.withPublishOnClose(true)));
        writerClient.crashProcess();
        cluster.getServers().forEach(SimulatedNode::crashProcess);

        cluster.getMetadataServers().forEach(SimulatedNode::startProcess);
        cluster.getChunkServers().getFirst().startProcess();
        cluster.runFor(
                ClusterOptions.DEFAULT.metadataSettings().partitionHoldTimeout().minusSeconds(10));

        assertThat(cluster.isFileClosed("/a")).as("/a is closed").isTrue();
    }

    @Test
    void permanentDeleteOfLargeTreeFencesItsWriterBeforeItReturns() throws IOException {
        createEmptyFiles("/tree/a", 5000);
        SimulatedClient.BlockingWriter writer = client.createFile("/tree/z/live.ts");
        writer.writeAndFlush(cluster.generateBytes(1000));

        MessageRule heldFences = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(ReportCommand.class, command -> command.getFencesCount() > 0));
        CompletableFuture<Void> delete = asyncClient.deletePathPermanently("/tree", true);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(delete).isNotDone();
        heldFences.removeRule();
        cluster.waitForResult(delete);
        assertThatThrownBy(() -> writer.writeAndFlush(cluster.generateBytes(1))).isInstanceOf(LeaseLostException.class);
    }

    @Test
    void repairsChunksInTheTrash() throws IOException {
        byte[] bytes = writeFile("/a");
        var chunkId = new ChunkId(cluster.getFile("/a").id(), 0);
        deletePath("/a");

        cluster.listSealedReplicaHolders(chunkId).getFirst().crashProcess();
        cluster.runFor(Duration.ofSeconds(45));

        assertThat(cluster.listSealedReplicaHolders(chunkId)).hasSize(3).allMatch(SimulatedNode::isAlive);
        restorePath("/a");
        assertThat(client.readFile("/a")).isEqualTo(bytes);
    }

    @Test
    void purgesAfterThePeriodAndNotAfterAClockJump() throws IOException {
        writeFile("/a");
        var chunkId = new ChunkId(cluster.getFile("/a").id(), 0);
        deletePath("/a");

        shiftWallClocks(Duration.ofDays(400));
        cluster.crashLeader().startProcess();
        cluster.runFor(TRASH_PERIOD.minusSeconds(2));
        assertThat(listTrash("/")).hasSize(1);

        cluster.runFor(Duration.ofSeconds(30));
        assertThatThrownBy(() -> restorePath("/a")).isInstanceOf(NotFoundException.class);
        assertThat(cluster.listSealedReplicaHolders(chunkId)).isEmpty();
    }

    @Test
    void listsAndEmptiesOnlyEntriesAtOrBelowThePath() throws IOException {
        for (String path : List.of("/door", "/door/1.ts", "/door.ts", "/door0", "/doorbell/1.ts")) {
            writeFile(path);
            deletePath(path);
        }
        String longDirectory = "/door/" + "d".repeat(200);
        for (String path : createEmptyFiles(longDirectory, 600)) {
            deletePath(path);
        }

        assertThat(listTrash("/door")).hasSize(602).doesNotHaveDuplicates();
        assertThat(cluster.waitForResult(asyncClient.emptyTrash("/door"))).isEqualTo(602);
        assertThat(listTrash("/"))
                .extracting(TrashEntryStatus::getPath)
                .containsExactly("/door.ts", "/door0", "/doorbell/1.ts");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void evictsOnlyTheOldestEntriesOfTheDirectoryThatFillsTheTrash(boolean hasDirectoryPerFile) throws IOException {
        for (String path : createEmptyFiles("/cameras/quiet", 50)) {
            deletePath(path);
        }
        createEmptyFiles("/tree", MAX_TRASH_FILES + 1);
        deletePath("/tree");
        IntFunction<String> pathFactory = index -> "/cameras/live/" + index + (hasDirectoryPerFile ? "/a" : "");
        for (int index = 0; index < MAX_TRASH_FILES + 100; index++) {
            client.writeFile(pathFactory.apply(index), new byte[0]);
            deletePath(pathFactory.apply(index));
        }
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(listTrash("/cameras/quiet")).hasSize(50);
        assertThat(listTrash("/tree")).hasSize(1);
        assertThat(listTrash("/cameras/live")).hasSize(MAX_TRASH_FILES - 50);
        if (!hasDirectoryPerFile) {
            assertThat(listTrash(pathFactory.apply(149))).isEmpty();
            assertThat(listTrash(pathFactory.apply(150))).hasSize(1);
        }
        assertThat(cluster.waitForResult(asyncClient.getClusterStatus())
                        .getTrash()
                        .getEvictedEntryCount())
                .isEqualTo(150);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 400})
    void evictsOldestEntriesSoThatARecordingContinues(int flushIntervalMillis) throws IOException {
        limitDiskCapacity(cluster.getChunkServers(), 32 << 20);
        writeFile("/quiet/a");
        deletePath("/quiet/a");
        for (int index = 10; index < 40; index++) {
            client.writeFile("/old/" + index, cluster.generateBytes(1 << 20));
            deletePath("/old/" + index);
            cluster.runFor(Duration.ofSeconds(1));
        }
        assertThat(listTrash("/")).hasSize(31);

        SimulatedClient.BlockingWriter writer = client.createFile("/live");
        for (int index = 0; index < 550; index++) {
            writer.writeAndFlush(cluster.generateBytes(64 << 10));
            cluster.runFor(Duration.ofMillis(flushIntervalMillis));
        }

        assertThat(listTrash("/"))
                .extracting(TrashEntryStatus::getPath)
                .doesNotContain("/old/10")
                .contains("/old/39", "/quiet/a");
    }

    @Test
    void evictsNothingWhileTheServersWithSpaceAreSilent() throws IOException {
        writeFile("/a");
        deletePath("/a");
        limitDiskCapacity(cluster.getChunkServers().subList(0, 3), 400_000);

        cluster.getChunkServers().subList(3, 6).forEach(cluster::isolateNode);
        cluster.runFor(Duration.ofSeconds(100));

        assertThat(listTrash("/")).hasSize(1);
    }

    @Test
    void evictsNothingWhenTheDisksOfOneOfThreeServersFail() throws IOException {
        for (SimulatedChunkServer server : cluster.getChunkServers().subList(3, 6)) {
            server.crashProcess();
            cluster.runFor(Duration.ofSeconds(45));
        }
        byte[] bytes = writeFile("/a");
        deletePath("/a");

        cluster.getChunkServers().getFirst().getDisks().forEach(disk -> disk.setFailed(true));
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(listTrash("/")).hasSize(1);
        restorePath("/a");
        assertThat(client.readFile("/a")).isEqualTo(bytes);
    }

    @Test
    void keepsLargestTreeBeforeItIsMeasured() throws IOException {
        createEmptyFiles("/earlier", 1100);
        deletePath("/earlier");
        for (int camera = 0; camera < 20; camera++) {
            for (String path : createEmptyFiles("/cameras/" + camera, MAX_TRASH_FILES / 20)) {
                deletePath(path);
            }
        }
        createEmptyFiles("/cameras/archive", 3000);

        deletePath("/cameras/archive");
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(listTrash("/cameras/archive")).hasSize(1);
    }

    @Test
    void evictsNothingWhileNewLeaderDeletesNoReplica() throws IOException {
        for (int index = 0; index < 10; index++) {
            writeFile("/old/" + index);
            deletePath("/old/" + index);
        }
        limitDiskCapacity(cluster.getChunkServers().subList(5, 6), 400_000);
        cluster.getChunkServers().getLast().crashProcess();
        cluster.crashLeader();
        cluster.waitForLeader();

        limitDiskCapacity(cluster.getChunkServers().subList(0, 5), 400_000);
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(listTrash("/")).hasSize(10);

        cluster.getChunkServers().getLast().startProcess();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(listTrash("/")).isEmpty();
    }

    @Test
    void stopsEvictingWhileTheOnlyFullServerOfThreeIsSilent() throws IOException {
        for (SimulatedChunkServer server : cluster.getChunkServers().subList(3, 6)) {
            server.crashProcess();
            cluster.runFor(Duration.ofSeconds(45));
        }
        writeOldFiles();
        limitDiskCapacity(cluster.getChunkServers().subList(0, 1), 30 << 20);
        cluster.isolateNode(cluster.getChunkServers().getFirst());

        deleteOldFiles();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(listTrash("/")).hasSize(29);
    }

    @Test
    void stopsEvictingWhileAllServersAreSilent() throws IOException {
        fillClusterToEvictionThreshold();
        cluster.getChunkServers().forEach(cluster::isolateNode);
        cluster.runFor(Duration.ofSeconds(5));

        deleteOldFiles();
        cluster.runFor(Duration.ofSeconds(20));

        assertThat(listTrash("/")).hasSize(29);
    }

    @Test
    void stopsEvictingWhileAllDisksAreHung() throws IOException {
        fillClusterToEvictionThreshold();
        for (SimulatedChunkServer server : cluster.getChunkServers()) {
            server.getDisks().forEach(disk -> disk.stallFor(Duration.ofSeconds(40)));
        }
        cluster.runFor(Duration.ofSeconds(5));

        deleteOldFiles();
        cluster.runFor(Duration.ofSeconds(30));

        assertThat(listTrash("/")).hasSize(29);
    }

    @Test
    void evictsForARecordingWhileOneServerIsSilent() throws IOException {
        fillClusterToEvictionThreshold();
        cluster.isolateNode(cluster.getChunkServers().getFirst());
        deleteOldFiles();

        SimulatedClient.BlockingWriter writer = client.createFile("/live");
        for (int index = 0; index < 128; index++) {
            writer.writeAndFlush(cluster.generateBytes(64 << 10));
        }

        assertThat(listTrash("/")).hasSizeBetween(1, 24);
    }

    @Test
    void spaceOfADomainInMaintenanceDoesNotPreventEviction() throws IOException {
        fillClusterToEvictionThreshold();
        SimulatedChunkServer enlargedServer = cluster.getChunkServers().getFirst();
        limitDiskCapacity(List.of(enlargedServer), 64 << 20);
        deleteOldFiles();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(listTrash("/")).hasSize(30);

        cluster.waitForResult(asyncClient.runAdminCommand(AdminRequest.newBuilder()
                .setStartMaintenance(Maintenance.newBuilder()
                        .setFailureDomain(enlargedServer.getFailureDomain())
                        .setDurationSeconds(600))
                .build()));
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(listTrash("/")).hasSizeBetween(20, 29);
    }

    /**
     * An outage of 3 s only fails the checks of the disk. One of 8 s takes it out of service. The second ends before the
     * dead-server timeout, after which repair would fill the other servers.
     */
    @ParameterizedTest
    @ValueSource(ints = {3, 8})
    void evictsNothingDuringShortOutagesOfTheDiskWithTheFreeSpace(int outageSeconds) throws IOException {
        SimulatedChunkServer enlargedServer = fillTrashWithSpaceOnOneServer();

        for (int count = 0; count < 2; count++) {
            enlargedServer.getDisks().forEach(disk -> disk.setFailed(true));
            cluster.runFor(Duration.ofSeconds(outageSeconds));
            enlargedServer.getDisks().forEach(disk -> disk.setFailed(false));
            cluster.runFor(Duration.ofSeconds(14));
        }

        assertThat(listTrash("/")).hasSize(30);
    }

    /** Each outage doubles the delay before the disk is loaded again. The other servers take no copy, so that they stay below the threshold. */
    @Test
    void evictsNothingDuringManyShortOutagesOfTheDiskWithTheFreeSpace() throws IOException {
        SimulatedChunkServer enlargedServer = fillTrashWithSpaceOnOneServer();
        cluster.getNetwork()
                .rewriteMessages(delivery -> List.of(
                        delivery.message() instanceof ReportCommand command
                                ? new MessageRewriter.Delivery(
                                        command.toBuilder().clearCopies().build(), delivery.payload())
                                : delivery));

        for (int count = 0; count < 8; count++) {
            enlargedServer.getDisks().forEach(disk -> disk.setFailed(true));
            cluster.runFor(Duration.ofSeconds(8));
            enlargedServer.getDisks().forEach(disk -> disk.setFailed(false));
            cluster.runFor(Duration.ofSeconds(14));
        }

        assertThat(listTrash("/")).hasSize(30);
    }

    @Test
    void evictsDuringLongOutageOfTheDiskWithTheFreeSpace() throws IOException {
        fillTrashWithSpaceOnOneServer().getDisks().forEach(disk -> disk.setFailed(true));

        cluster.runFor(Duration.ofSeconds(28));

        assertThat(listTrash("/")).hasSizeLessThan(30);
    }

    private SimulatedChunkServer fillTrashWithSpaceOnOneServer() throws IOException {
        fillClusterToEvictionThreshold();
        SimulatedChunkServer enlargedServer = cluster.getChunkServers().getFirst();
        limitDiskCapacity(List.of(enlargedServer), 64 << 20);
        deleteOldFiles();
        cluster.runFor(Duration.ofSeconds(10));
        assertThat(listTrash("/")).hasSize(30);
        return enlargedServer;
    }

    /** The other servers need about 5 MiB each for the replicas of the decommissioned one. */
    @Test
    void decommissionWaitsForSpaceInsteadOfCausingEvictions() throws IOException {
        limitDiskCapacity(cluster.getChunkServers(), 24 << 20);
        writeOldFiles();
        for (int index = 0; getAvailableBytes() >= 6 * 40 * CHUNK_SIZE_BYTES; index++) {
            client.writeFile("/kept/" + index, cluster.generateBytes(4 * CHUNK_SIZE_BYTES));
            cluster.runFor(Duration.ofSeconds(1));
        }
        deleteOldFiles();

        cluster.waitForResult(asyncClient.runAdminCommand(AdminRequest.newBuilder()
                .setDecommissionServerName(cluster.getChunkServers().getFirst().toString())
                .build()));
        cluster.runFor(Duration.ofSeconds(60));

        assertThat(listTrash("/")).hasSize(30);
        assertThat(cluster.getChunkServers().getFirst().getReportedReplicas()).isNotEmpty();
        for (TrashEntryStatus entry : listTrash("/")) {
            restorePath(entry.getPath());
        }
        cluster.waitForResult(asyncClient.deletePathPermanently("/old", true));
        cluster.waitUntil(
                () -> cluster.getChunkServers().getFirst().getReportedReplicas().isEmpty(), Duration.ofMinutes(2));
    }

    private void fillClusterToEvictionThreshold() throws IOException {
        limitDiskCapacity(cluster.getChunkServers(), 24 << 20);
        writeOldFiles();
        for (int index = 0; getAvailableBytes() >= 6 * 7 * CHUNK_SIZE_BYTES; index++) {
            client.writeFile("/kept/" + index, cluster.generateBytes(CHUNK_SIZE_BYTES));
            cluster.runFor(Duration.ofSeconds(1));
        }
        // The rate of consumption decays, so that a round of evictions has its minimum size.
        cluster.runFor(Duration.ofMinutes(1));
    }

    private void writeOldFiles() throws IOException {
        for (int index = 0; index < 30; index++) {
            client.writeFile("/old/" + index, cluster.generateBytes(1 << 20));
        }
    }

    private void deleteOldFiles() throws IOException {
        for (int index = 0; index < 30; index++) {
            deletePath("/old/" + index);
        }
    }

    private long getAvailableBytes() throws IOException {
        return cluster.waitForResult(asyncClient.getClusterStatus()).getStorage().getServersList().stream()
                .mapToLong(ChunkServerStatus::getAvailableBytes)
                .sum();
    }

    private void limitDiskCapacity(List<SimulatedChunkServer> servers, int capacityBytes) {
        for (SimulatedChunkServer server : servers) {
            server.getDisks().forEach(disk -> disk.setCapacityBytes(capacityBytes));
            server.restartProcess();
        }
        cluster.runFor(Duration.ofSeconds(3));
    }
}
