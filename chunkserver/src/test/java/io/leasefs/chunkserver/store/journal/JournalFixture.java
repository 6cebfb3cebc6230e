package io.leasefs.chunkserver.store.journal;

import static io.leasefs.chunkserver.store.StoreFixture.createHeader;

import com.google.common.collect.Iterables;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.file.FileReplicaStore;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.testkit.SimulatedDisk;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A store whose settings {@code journal.directory} and {@code journal.size} can change between starts. */
final class JournalFixture implements StoreFixture.StoreType {
    static final int SMALL_BYTES = 256 << 10;

    final StoreFixture fixture;
    final SimulatedDisk journalDisk;
    final List<IOException> reloadCauses = new ArrayList<>();
    boolean isExternal;
    long sizeBytes;

    JournalFixture(long seed, boolean isExternal, long sizeBytes) {
        this.sizeBytes = sizeBytes;
        fixture = new StoreFixture(this, seed, null);
        journalDisk = new SimulatedDisk(fixture.scheduler, "ssd");
        formatJournalDisk();
        this.isExternal = isExternal;
        fixture.restartStore();
    }

    @Override
    public void formatStore(Disk disk) throws IOException {
        FileReplicaStore.formatStore(disk);
    }

    @Override
    public ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk disk) {
        JournalDevice device = isExternal ? new JournalDevice(journalDisk.attachDisk(fixture.process)) : null;
        var store = new FileReplicaStore(loop, allocator, disk, 2, new JournalOptions(device, sizeBytes, 1), _ -> true);
        store.setReloadListener(reloadCauses::add);
        return store;
    }

    void formatJournalDisk() {
        try {
            DirectoryMarker.createMarker(journalDisk.mountDisk());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the device that holds the configured journal. */
    SimulatedDisk getDevice() {
        return isExternal ? journalDisk : fixture.simulatedDisk;
    }

    String getJournalPath() {
        return Iterables.getOnlyElement(listJournalPaths(getDevice()));
    }

    static List<String> listJournalPaths(SimulatedDisk disk) {
        return disk.listFileSizes().keySet().stream()
                .filter(JournalSet::isJournalFile)
                .toList();
    }

    UnsealedReplica createReplica(int chunkIndex) {
        return fixture.waitFor(fixture.store.createReplica(createHeader(chunkIndex)));
    }

    /** Appends one packet with a flush point, and waits until it is durable. */
    void appendFlush(UnsealedReplica replica, int lengthBytes) {
        long offset = replica.getDurable().getEndOffset();
        fixture.appendPacket(replica, offset, lengthBytes, true);
        fixture.waitUntil(() -> replica.getDurable().getEndOffset() == offset + lengthBytes);
    }

    /** Cuts the power, and returns the new inventory by chunk index. */
    Map<Integer, StoredReplica> restartStore() {
        Map<Integer, StoredReplica> replicas = new TreeMap<>();
        fixture.restartStore()
                .forEach(replica -> replicas.put(replica.getChunkId().chunkIndex(), replica));
        return replicas;
    }
}
