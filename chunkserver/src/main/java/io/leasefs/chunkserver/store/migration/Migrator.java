package io.leasefs.chunkserver.store.migration;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Ints;
import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.store.DiskReserve;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Empties the log in rounds, in the order of its files' {@linkplain Addresses#getRank ranks}. A round copies the live bytes of the next
 * files to the pending files of their replicas, marks those ranks as copied, installs the replicas that are complete, and deletes the files.
 * It needs space for its own files only, however the replicas interleave. A crash repeats at most one round. Confined to the store's loop.
 */
final class Migrator {
    private static final Logger LOG = LoggerFactory.getLogger(Migrator.class);

    /** A larger round saves seeks, because it writes longer pieces of each replica. */
    private static final long MAX_ROUND_BYTES = 4L << 30;

    /** A round takes this share of the space that packets may use, or else one file. */
    private static final int SPACE_DIVISOR = 4;

    private record Space(long availableBytes, long reserveBytes) {}

    private final MigratingStore store;
    private final EventLoop loop;
    private final Disk disk;
    private final LogSpace space;

    /** The serial numbers of the replicas in the order of their first ranks, from {@link #nextIndex} on not started. */
    private final LongList serialNumbers;

    /** The replicas that have a pending file, or get one in this round. */
    private final LongSet startedSerialNumbers = new LongLinkedOpenHashSet();

    private int nextIndex;

    Migrator(MigratingStore store, EventLoop loop, LogSpace space, LongList serialNumbers) {
        this.store = store;
        this.loop = loop;
        this.disk = store.attachedDisk.disk();
        this.space = space;
        this.serialNumbers = serialNumbers;
    }

    /** First completes the round that an earlier process may have left after its copies. */
    void start() {
        startReplicasUpTo(store.markers.getCopiedRank());
        installReplicas();
    }

    private void planRound() {
        if (store.replicas.getSize() == 0) {
            runWithRetries(store::finishMigration, _ -> {});
        } else if (space.isDeleting()) {
            loop.schedule(Duration.ofMillis(10).toNanos(), this::planRound);
        } else {
            runWithRetries(
                    () -> DiskTasks.submitTask(
                            store.attachedDisk.backgroundExecutor(),
                            loop,
                            () -> new Space(
                                    disk.getAvailableBytes(),
                                    DiskReserve.computeReserveBytes(disk.getCapacityBytes()))),
                    this::startRound);
        }
    }

    private void startRound(Space diskSpace) {
        long limitRank = selectLimitRank(diskSpace);
        if (store.markers.isCopied(limitRank)) {
            // The round lacks space, or the remaining replicas wait for a recovery.
            loop.schedule(ReplicaTasks.RETRY_NANOS, this::installReplicas);
            return;
        }
        startReplicasUpTo(limitRank);
        ByteBuffer buffer = ByteBuffer.allocate(ReplicaCopy.SLICE_BYTES);
        var copies = new ReplicaTasks(store, loop);
        for (LogReplica replica : listStartedReplicas()) {
            var copy = new ReplicaCopy(store, replica, limitRank);
            copies.addTask(replica, (_, skipsErrors) -> copy.runStep(buffer, skipsErrors));
        }
        copies.runTasks(() -> runWithRetries(
                () -> store.fileImport.syncDirectory().thenCompose(_ -> store.markers.markCopied(limitRank)),
                replacedPath -> {
                    space.deleteFile(replacedPath);
                    installReplicas();
                }));
    }

    private long selectLimitRank(Space diskSpace) {
        long budgetBytes =
                Math.min(MAX_ROUND_BYTES, (diskSpace.availableBytes() - diskSpace.reserveBytes()) / SPACE_DIVISOR);
        // The first file may use the reserve, except for a part that remains for seals and markers.
        long firstFileBytes = diskSpace.availableBytes() - diskSpace.reserveBytes() / 8;
        long rank = store.markers.getCopiedRank();
        long roundBytes = 0;
        for (Int2LongMap.Entry segment :
                space.listSegments(Ints.saturatedCast(rank + 1)).int2LongEntrySet()) {
            if (roundBytes + segment.getLongValue() > (roundBytes == 0 ? firstFileBytes : budgetBytes)) {
                return rank;
            }
            roundBytes += segment.getLongValue();
            rank = segment.getIntKey();
        }
        rank = Math.max(rank, Addresses.NO_FILE_RANK);
        for (int index = nextIndex; index < serialNumbers.size(); index++) {
            LogReplica replica = store.replicas.findValue(serialNumbers.getLong(index));
            Footprint footprint = replica == null ? null : Footprint.fromReplica(replica);
            if (footprint != null && footprint.lastRank() > rank) {
                if (roundBytes + footprint.sizeBytes() > (roundBytes == 0 ? firstFileBytes : budgetBytes)) {
                    return rank;
                }
                roundBytes += footprint.sizeBytes();
                rank = footprint.lastRank();
            }
        }
        return rank;
    }

    private void startReplicasUpTo(long limitRank) {
        for (; nextIndex < serialNumbers.size(); nextIndex++) {
            LogReplica replica = store.replicas.findValue(serialNumbers.getLong(nextIndex));
            if (replica != null) {
                if (Footprint.fromReplica(replica).firstRank() > limitRank) {
                    return;
                }
                startedSerialNumbers.add(replica.getSerialNumber());
            }
        }
    }

    private List<LogReplica> listStartedReplicas() {
        startedSerialNumbers.removeIf((long serialNumber) -> store.replicas.findValue(serialNumber) == null);
        return startedSerialNumbers
                .longStream()
                .mapToObj(store.replicas::findValue)
                .toList();
    }

    private void installReplicas() {
        var installations = new ReplicaTasks(store, loop);
        for (LogReplica replica : listStartedReplicas()) {
            if (replica.isInstallable()
                    && store.markers.isCopied(Footprint.fromReplica(replica).lastRank())) {
                long fileSerialNumber = loop.getSecretRandom().nextLong(1, Long.MAX_VALUE);
                installations.addTask(replica, (currentReplica, skipsErrors) -> {
                    currentReplica.installFile(fileSerialNumber, skipsErrors);
                    return true;
                });
            }
        }
        installations.runTasks(() -> {
            List<LogReplica> installedReplicas = listStartedReplicas().stream()
                    .filter(LogReplica::isInstalled)
                    .toList();
            runWithRetries(
                    () -> installedReplicas.isEmpty() ? completedFuture(null) : store.fileImport.syncDirectory(), _ -> {
                        installedReplicas.forEach(store::releaseReplica);
                        space.releaseSegmentsUpTo(store.markers.getCopiedRank());
                        planRound();
                    });
        });
    }

    private <T extends @Nullable Object> void runWithRetries(
            Supplier<CompletableFuture<T>> operation, Consumer<T> onSuccess) {
        DiskTasks.handleResult(loop, operation.get(), onSuccess, error -> {
            LOG.warn("The migration of disk {} waits: {}", disk.getName(), error.toString());
            loop.schedule(ReplicaTasks.RETRY_NANOS, () -> runWithRetries(operation, onSuccess));
        });
    }
}
