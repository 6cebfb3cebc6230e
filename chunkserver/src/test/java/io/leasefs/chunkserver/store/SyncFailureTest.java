package io.leasefs.chunkserver.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.leasefs.chunkserver.store.file.FileReplicaStoreTest.FileStoreType;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.ResourceLimitException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.testkit.SimulatedDisk.Operation;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Syncs that fail, because of the device or for lack of a file descriptor. */
final class SyncFailureTest {
    private static final int FLUSH_BYTES = 3000;

    private boolean lacksDescriptors;

    @Test
    void claimsNoByteOfFailedSyncAfterCrashBeforeItsTruncation() {
        for (int seed = 0; seed < 40; seed++) {
            var fixture = new StoreFixture(new LimitedStoreType(), seed, null);
            UnsealedReplica replica = fixture.createReplica();
            fixture.appendRange(replica, 0, FLUSH_BYTES);
            var firstProcess = fixture.process;
            fixture.simulatedDisk.observeOperations(operation -> {
                if (operation.type() == Operation.Type.TRUNCATE && firstProcess.isAlive()) {
                    fixture.host.crashProcess();
                }
            });
            fixture.simulatedDisk.failNextSyncs(1);
            fixture.appendPacket(replica, FLUSH_BYTES, FLUSH_BYTES, true);
            fixture.waitUntil(() -> !firstProcess.isAlive());

            long claimedBytes = restartAndGetLength(fixture);

            assertThat(restartAndGetLength(fixture))
                    .as("seed %d, after a power loss", seed)
                    .isEqualTo(claimedBytes);
        }
    }

    @Test
    void fencesOnceDirectorySyncGetsItsDescriptor() {
        var fixture = new StoreFixture(new LimitedStoreType(), 1, null);
        fixture.createReplica();
        UnsealedReplica replica = fixture.restartWithOneReplica(UnsealedReplica.class);
        lacksDescriptors = true;

        CompletableFuture<Void> fence = replica.fenceReplica(4);
        fixture.scheduler.runFor(Duration.ofSeconds(2));
        lacksDescriptors = false;
        fixture.waitUntil(fence::isDone);

        assertThat(fence).isCompleted();
        assertThat(fixture.restartWithOneReplica(UnsealedReplica.class).getVersion())
                .isEqualTo(4);
    }

    private static long restartAndGetLength(StoreFixture fixture) {
        return fixture.restartWithOneReplica(UnsealedReplica.class).getDurable().getEndOffset();
    }

    /** A store whose directory syncs fail while {@code lacksDescriptors} is set. */
    private final class LimitedStoreType implements StoreFixture.StoreType {
        private final StoreFixture.StoreType delegate = new FileStoreType();

        @Override
        public void formatStore(Disk disk) throws IOException {
            delegate.formatStore(disk);
        }

        @Override
        public ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk attachedDisk) {
            Disk disk = Reflection.newProxy(Disk.class, (_, method, arguments) -> {
                if (lacksDescriptors && method.getName().equals("syncDirectory")) {
                    throw new ResourceLimitException("Too many open files");
                }
                try {
                    return method.invoke(attachedDisk.disk(), arguments);
                } catch (InvocationTargetException error) {
                    throw error.getCause();
                }
            });
            return delegate.createStore(loop, allocator, new AttachedDisk(disk, attachedDisk.writeExecutor()));
        }
    }
}
