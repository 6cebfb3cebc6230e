package io.leasefs.chunkserver.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.chunkserver.store.AbstractReplicaStoreTest;
import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.journal.JournalOptions;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.protocol.wire.ReplicaDamage;
import io.leasefs.testkit.SimulatedDisk.Operation;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

public final class FileReplicaStoreTest extends AbstractReplicaStoreTest {
    /** Bypasses the journal, and keeps few files open, so that the suite also covers replicas beyond that limit. */
    public static final class FileStoreType implements StoreFixture.StoreType {
        @Override
        public void formatStore(Disk disk) throws IOException {
            FileReplicaStore.formatStore(disk);
        }

        @Override
        public ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk disk) {
            return new FileReplicaStore(loop, allocator, disk, 2, new JournalOptions(null, 0, 1), _ -> false);
        }
    }

    @Override
    public StoreFixture.StoreType getStoreType() {
        return new FileStoreType();
    }

    @Test
    void keepsEmptyReplicaWithoutFileSystemJournal() {
        var fixture = new StoreFixture(getStoreType(), 1, null);
        fixture.simulatedDisk.disableJournal();
        fixture.createReplica();

        assertThat(fixture.restartWithOneReplica(UnsealedReplica.class).getHeader())
                .isEqualTo(StoreFixture.HEADER);
    }

    @ParameterizedTest
    @EnumSource(names = {"SYNC_FILE", "SYNC_DIRECTORY"})
    void leavesNoFileAfterFailedCreation(Operation.Type failedType) {
        var fixture = new StoreFixture(getStoreType(), 1, null);
        fixture.simulatedDisk.observeOperations(operation -> {
            if (operation.type() == failedType) {
                fixture.simulatedDisk.setFailed(true);
            }
        });
        CompletableFuture<UnsealedReplica> creation = fixture.store.createReplica(StoreFixture.HEADER);
        fixture.waitUntil(creation::isDone);
        fixture.scheduler.runFor(Duration.ofSeconds(5));
        fixture.simulatedDisk.setFailed(false);
        fixture.scheduler.runFor(Duration.ofSeconds(30));

        assertThat(creation).isCompletedExceptionally();
        assertThat(fixture.listReplicaPaths()).isEmpty();
    }

    @Test
    void reportsLostTailThroughFencesAndRestarts() throws IOException {
        var fixture = new StoreFixture(getStoreType(), 1, null);
        fixture.host.cutPower();
        var name = new ReplicaFileName(ReplicaFileName.Kind.OPEN, 7, StoreFixture.HEADER).withLostTail();
        fixture.simulatedDisk.mountDisk().createFile(name.getPath()).close();

        for (long version = 9; version < 11; version++) {
            UnsealedReplica replica = fixture.restartWithOneReplica(UnsealedReplica.class);
            assertThat(replica.getDamage().getTail()).isEqualTo(ReplicaDamage.Tail.DAMAGED);
            fixture.waitFor(replica.fenceReplica(version));
        }
    }

    @Test
    void sealsOnCompletelyFullDisk() {
        var fullFixture = new StoreFixture(new FileStoreType(), 1, null);
        UnsealedReplica replica = fullFixture.createReplica();
        fullFixture.appendRange(replica, 0, 70_000);
        fullFixture.simulatedDisk.setFull(true);

        CompletableFuture<?> seal = replica.sealReplica(0, 70_000);
        fullFixture.waitUntil(seal::isDone);

        assertThat(seal).isCompleted();
    }

    @Test
    void loadsVerifiesAndDeletesReplicaThatWasSealedOnFullDisk() throws IOException {
        var fullFixture = new StoreFixture(new FileStoreType(), 1, null);
        UnsealedReplica open = fullFixture.createReplica();
        fullFixture.appendRange(open, 0, 200_000);
        fullFixture.simulatedDisk.setFull(true);
        fullFixture.waitFor(open.sealReplica(1000, 150_000));

        SealedReplica replica = fullFixture.restartWithOneReplica(SealedReplica.class);
        assertThat(replica.readExtent())
                .isEqualTo(Progress.newBuilder()
                        .setStartOffset(1000)
                        .setEndOffset(150_000)
                        .build());
        StoreFixture.verifyRange(replica, 1000, 150_000);

        fullFixture.listReplicaPaths().forEach(path -> fullFixture.simulatedDisk.flipBit(path, 0));
        assertThatThrownBy(replica::readExtent).isInstanceOf(DamagedReplicaException.class);
        fullFixture.waitFor(replica.markCorrupt());
        SealedReplica corruptReplica = fullFixture.restartWithOneReplica(SealedReplica.class);
        StoreFixture.verifyRange(corruptReplica, 70_000, 150_000);

        fullFixture.waitFor(corruptReplica.deleteReplica());
        assertThat(fullFixture.listReplicaPaths()).isEmpty();
    }
}
