package io.leasefs.chunkserver.store.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.AbstractReplicaStoreTest;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.testkit.ExpectedFailure;
import io.leasefs.testkit.SimulatedDisk.Operation;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

public final class FileReplicaStoreTest extends AbstractReplicaStoreTest {
    /** Keeps few files open, so that the suite also covers replicas beyond that limit. */
    public static final class FileStoreType implements StoreFixture.StoreType {
        @Override
        public void formatStore(Disk disk) throws IOException {
            FileReplicaStore.formatStore(disk);
        }

        @Override
        public ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk disk) {
            return new FileReplicaStore(loop, allocator, disk, 2);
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
        assertThat(fixture.simulatedDisk.listFileSizes()).isEmpty();
    }

    @Test
    @ExpectedFailure("the file store needs free space for the index of a seal")
    void sealsOnCompletelyFullDisk() {
        var fullFixture = new StoreFixture(new FileStoreType(), 1, null);
        UnsealedReplica replica = fullFixture.createReplica();
        fullFixture.appendRange(replica, 0, 70_000);
        fullFixture.simulatedDisk.setFull(true);

        CompletableFuture<?> seal = replica.sealReplica(0, 70_000);
        fullFixture.waitUntil(seal::isDone);

        assertThat(seal).isCompleted();
    }
}
