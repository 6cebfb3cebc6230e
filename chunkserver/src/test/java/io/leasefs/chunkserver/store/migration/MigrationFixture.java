package io.leasefs.chunkserver.store.migration;

import static io.leasefs.chunkserver.store.StoreFixture.verifyRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A log whose replicas interleave in all segments and have every state, and a model of what each must be after any restart. */
final class MigrationFixture {
    static final int REPLICA_COUNT = 12;
    static final int FLUSH_BYTES = 10_000;

    /** What a replica is. A deleted one has none. */
    record State(boolean isSealed, long version, boolean isCorrupt) {}

    final StoreFixture stores;
    final SimulatedDisk disk;
    final int replicaBytes;
    final Map<Integer, StoredReplica> replicas = new TreeMap<>();

    /** By chunk index. A change that was started and not confirmed allows two states. */
    private final Map<Integer, Set<Optional<State>>> allowedStates = new TreeMap<>();

    private final Set<Integer> interruptedSeals = new HashSet<>();

    MigrationFixture(long seed, int flushCount, Path directory) throws IOException {
        stores = new StoreFixture(new LogStoreType(), seed, directory);
        disk = stores.simulatedDisk;
        replicaBytes = flushCount * FLUSH_BYTES;
        var log = (LogWriter) stores.store;
        List<UnsealedReplica> written = IntStream.range(0, REPLICA_COUNT)
                .mapToObj(index -> stores.waitFor(log.createReplica(StoreFixture.createHeader(index))))
                .toList();
        for (int offset = 0; offset < replicaBytes; offset += FLUSH_BYTES) {
            for (UnsealedReplica replica : written) {
                int endOffset = offset + FLUSH_BYTES;
                stores.appendPacket(replica, offset, FLUSH_BYTES, true);
                stores.waitUntil(() -> replica.getDurable().getEndOffset() == endOffset);
            }
        }
        for (int index = 0; index < REPLICA_COUNT; index++) {
            UnsealedReplica replica = written.get(index);
            if (index == REPLICA_COUNT / 2) {
                log.writeCheckpoint();
            }
            if (index % 3 == 0) {
                stores.waitFor(replica.fenceReplica(4));
            }
            if (index % 2 == 0) {
                stores.waitFor(replica.sealReplica(0, replicaBytes));
            }
            if (index % 6 == 2) {
                log.moveToDedicatedFile(replica);
            } else if (index % 6 < 2) {
                log.moveFirstExtent(replica);
            }
            allowedStates.put(index, Set.of(Optional.of(new State(index % 2 == 0, replica.getVersion(), false))));
        }
    }

    /** Cuts the power if the process runs, loads the disk, and checks every replica against the model. */
    void restartAndVerify() throws IOException {
        replicas.clear();
        for (StoredReplica replica : stores.restartStore()) {
            assertThat(replicas.put(replica.getChunkId().chunkIndex(), replica))
                    .as("a second replica")
                    .isNull();
        }
        verifyReplicas();
    }

    void verifyReplicas() throws IOException {
        for (int index = 0; index < REPLICA_COUNT; index++) {
            StoredReplica replica = replicas.get(index);
            Optional<State> state = Optional.ofNullable(replica).map(MigrationFixture::describeReplica);
            assertThat(state).as("chunk %d", index).isIn(allowedStates.get(index));
            allowedStates.put(index, Set.of(state));
            if (replica instanceof UnsealedReplica unsealed) {
                if (unsealed.getDamage() != null) {
                    // As in any replica file, an interrupted seal may leave its footer.
                    assertThat(interruptedSeals).contains(index);
                    assertThat(unsealed.getDamage())
                            .isEqualTo(ReplicaDamage.newBuilder()
                                    .setTail(ReplicaDamage.Tail.INVALID)
                                    .build());
                }
                assertThat(unsealed.getDurable().getFlushPoint()).isEqualTo(replicaBytes);
                assertThat(unsealed.getHeader().pipelineId()).isEqualTo(StoreFixture.HEADER.pipelineId());
                assertThat(unsealed.getHeader().isFenced())
                        .isEqualTo(replica.getVersion() != StoreFixture.HEADER.version());
            }
            if (replica != null) {
                assertThat(stores.store.holdsReplica(replica)).isTrue();
                assertThat(replica.readExtent().getEndOffset()).isEqualTo(replicaBytes);
                assertThat(verifyRange(replica, 0, replicaBytes)).isEqualTo(replicaBytes);
            }
        }
    }

    /** Fences, seals, marks or deletes one replica, and returns when that is confirmed or the process has ended. */
    void changeRandomReplica() {
        RandomGenerator random = stores.scheduler.getRandom();
        int index = random.nextInt(REPLICA_COUNT);
        StoredReplica replica = replicas.get(index);
        if (replica == null) {
            return;
        }
        State state = describeReplica(replica);
        if (random.nextInt(4) == 0) {
            runChange(index, null, replica.deleteReplica().thenRun(() -> replicas.remove(index)));
        } else if (replica instanceof SealedReplica sealed) {
            runChange(index, new State(true, state.version(), true), sealed.markCorrupt());
        } else if (random.nextBoolean()) {
            runChange(
                    index,
                    new State(false, state.version() + 1, false),
                    ((UnsealedReplica) replica).fenceReplica(state.version() + 1));
        } else {
            runChange(
                    index,
                    new State(true, state.version(), false),
                    ((UnsealedReplica) replica)
                            .sealReplica(0, replicaBytes)
                            .thenAccept(result -> replicas.put(index, result)));
        }
    }

    void runChange(int index, State newState, CompletableFuture<?> change) {
        stores.waitUntil(() -> change.isDone() || !stores.host.isRunning());
        Set<Optional<State>> states =
                new HashSet<>(change.state() == Future.State.SUCCESS ? Set.of() : allowedStates.get(index));
        if (!change.isDone() && newState != null && newState.isSealed()) {
            interruptedSeals.add(index);
        }
        states.add(Optional.ofNullable(newState));
        allowedStates.put(index, states);
    }

    /** Checks that only the marker of the completion and the files of the replicas remain. */
    void finishMigration() {
        waitForMigration(stores, Duration.ofMinutes(5));
        assertThat(listPaths("log/")).containsExactly("log/migrated");
        assertThat(listPaths("replicas/"))
                .hasSameSizeAs(replicas.keySet())
                .noneMatch(path -> path.endsWith(".migrating"));
    }

    List<String> listPaths(String prefix) {
        return disk.listFileSizes().keySet().stream()
                .filter(path -> path.startsWith(prefix))
                .toList();
    }

    long sumFileBytes() {
        return disk.listFileSizes().values().stream()
                .mapToLong(Integer::longValue)
                .sum();
    }

    static void waitForMigration(StoreFixture stores, Duration timeout) {
        assertThat(stores.scheduler.runUntil(() -> stores.store.getUnmigratedBytes() == 0, timeout))
                .as("the migration has ended")
                .isTrue();
        stores.scheduler.runFor(Duration.ofMinutes(2));
    }

    private static State describeReplica(StoredReplica replica) {
        return new State(
                replica instanceof SealedReplica,
                replica.getVersion(),
                replica instanceof SealedReplica sealed && sealed.isCorrupt());
    }
}
