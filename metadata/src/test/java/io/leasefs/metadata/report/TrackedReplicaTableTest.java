package io.leasefs.metadata.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.leasefs.metadata.namespace.StateDriver;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaChanges;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReplicaState;
import io.leasefs.protocol.wire.ServerHello;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrackedReplicaTableTest {
    private final StateDriver driver = new StateDriver();
    private final TrackedReplicaTable table =
            new TrackedReplicaTable(driver.getState().getNamespace());
    private final List<ReportStream> streams = Stream.generate(() -> new ReportStream(
                    new DiscardingConnection(new InlineLoop()),
                    new ServerState(ServerHello.getDefaultInstance(), () -> 0)))
            .limit(4)
            .toList();

    TrackedReplicaTableTest() throws IOException {}

    @Test
    void returnsEveryReportAsItWasAdded() {
        var random = new SplittableRandom(1);
        ListMultimap<ChunkId, TrackedReplica> expectedReplicas = ArrayListMultimap.create();
        for (int step = 0; step < 50_000; step++) {
            // The larger file exceeds the entries of one array, and the smaller one is often empty.
            long fileId = 100L + random.nextInt(2);
            var chunkId = new ChunkId(fileId, Integer.MAX_VALUE - random.nextInt(fileId == 100 ? 1000 : 1));
            ReportStream stream = streams.get(random.nextInt(streams.size()));
            if (random.nextBoolean()) {
                table.removeReplicas(chunkId, replica -> replica.stream().equals(stream));
                expectedReplicas
                        .get(chunkId)
                        .removeIf(replica -> replica.stream().equals(stream));
            } else {
                var replica = new TrackedReplica(stream, createRandomReport(chunkId, random));
                assertThat(table.tryAddReplica(chunkId, replica, Integer.MAX_VALUE))
                        .isTrue();
                expectedReplicas.put(chunkId, replica);
            }
            assertThat(table.listReplicas(chunkId)).containsExactlyInAnyOrderElementsOf(expectedReplicas.get(chunkId));
        }
        assertThat(table.iterateChunks(_ -> true))
                .toIterable()
                .containsExactlyInAnyOrderElementsOf(expectedReplicas.keySet());
    }

    @Test
    void passOmitsOnlyTheSettledReplicasOfOpenChunks() throws IOException {
        FileLease lease = driver.createFile("/feed", 0);
        for (int chunkIndex = 0; chunkIndex < 6; chunkIndex++) {
            driver.addChunk(lease, chunkIndex);
        }
        addReplica(lease, 0, streams.getFirst(), report -> report);
        addReplica(lease, 1, streams.getFirst(), report -> report.setPipelineId(report.getPipelineId() + 1));
        addReplica(lease, 2, streams.getFirst(), report -> report.setVersion(lease.getEpoch() + 1));
        addReplica(lease, 3, streams.getFirst(), report -> report.setState(ReplicaState.STALE));
        addReplica(lease, 4, streams.getFirst(), report -> report.setIsDamaged(true));
        addReplica(lease, 5, streams.getLast(), report -> report);
        streams.getLast().isRetired = true;

        assertThat(runPass()).containsExactlyInAnyOrder(1, 2, 3, 4, 5);
        assertThat(runPass()).containsExactlyInAnyOrder(1, 2, 3, 4, 5);
    }

    @Test
    void passFindsSettledReplicaOnceItsChunkIsSealed() throws IOException {
        FileLease lease = driver.createFile("/feed", 0);
        driver.addChunk(lease, 0);
        addReplica(lease, 0, streams.getFirst(), report -> report);
        assertThat(runPass()).isEmpty();

        driver.closeFile(lease, 0);
        table.markUnsettled(lease.getFileId());

        assertThat(runPass()).containsExactly(0);
    }

    @Test
    void limitOfObjectsSparesEmptyReplicas() {
        var chunkId = new ChunkId(100, 0);
        ReplicaReport.Builder report = ReplicaReport.newBuilder().setFileId(100).setState(ReplicaState.UNSEALED);

        assertThat(table.tryAddReplica(chunkId, new TrackedReplica(streams.getFirst(), report.build()), 0))
                .isTrue();
        report.getDurableBuilder().setEndOffset(1);
        assertThat(table.tryAddReplica(chunkId, new TrackedReplica(streams.getLast(), report.build()), 0))
                .isFalse();
    }

    private void addReplica(
            FileLease lease, int chunkIndex, ReportStream stream, UnaryOperator<ReplicaReport.Builder> change)
            throws IOException {
        ReplicaReport.Builder report = ReplicaReport.newBuilder()
                .setFileId(lease.getFileId())
                .setChunkIndex(chunkIndex)
                .setState(ReplicaState.UNSEALED)
                .setVersion(lease.getEpoch())
                .setPipelineId(driver.getFile("/feed").findOpenChunk(chunkIndex).getPipelineId());
        table.tryAddReplica(
                new ChunkId(lease.getFileId(), chunkIndex),
                new TrackedReplica(stream, change.apply(report).build()),
                10);
    }

    private List<Integer> runPass() {
        List<Integer> chunkIndexes = new ArrayList<>();
        table.startPass();
        while (table.isPassRunning()) {
            table.continuePass(1, chunkId -> chunkIndexes.add(chunkId.chunkIndex()));
        }
        return chunkIndexes;
    }

    private static ReplicaReport createRandomReport(ChunkId chunkId, SplittableRandom random) {
        ReplicaReport.Builder report = ReplicaReport.newBuilder()
                .setFileId(chunkId.fileId())
                .setChunkIndex(chunkId.chunkIndex())
                .setState(List.of(ReplicaState.UNSEALED, ReplicaState.UNSEALED, ReplicaState.STALE, ReplicaState.SEALED)
                        .get(random.nextInt(4)))
                .setVersion(random.nextLong())
                .setPipelineId(random.nextLong())
                .setHasWriterVersion(random.nextBoolean())
                .setIsDamaged(random.nextInt(10) == 0)
                .setIsDuplicate(random.nextInt(10) == 0);
        if (random.nextBoolean()) {
            report.setDurable(Progress.newBuilder().setFlushPoint(random.nextInt(4) / 3));
        }
        if (random.nextBoolean()) {
            report.setDuplicates(ReplicaChanges.getDefaultInstance());
        }
        return report.build();
    }
}
