package io.leasefs.chunkserver.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.TestPackets;
import io.leasefs.chunkserver.store.CompactionMode;
import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.runtime.EventLoop;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A whole group of replicas with large extents moves within the heap that one disk may use. */
final class CompactionHeapTest {
    private static final int PACKET_BYTES = 64 << 10;
    private static final int REPLICA_BYTES = 2 << 20;

    @Test
    void movesGroupOfLargeOpenReplicasInHeapOfOneDisk(@TempDir Path directory) throws Exception {
        Path outputPath = directory.resolve("output");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx48m",
                        "-XX:+UseG1GC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        CompactionHeapTest.class.getName(),
                        Files.createDirectory(directory.resolve("data")).toString())
                .redirectErrorStream(true)
                .redirectOutput(outputPath.toFile())
                .start();

        int exitStatus = process.waitFor();

        assertThat(exitStatus).as(Files.readString(outputPath)).isZero();
    }

    /** Runs the compaction on the real directory that {@code arguments} names. */
    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        var fixture = new StoreFixture(new LargeSegmentStoreType(), 1, directory);
        List<UnsealedReplica> replicas = new ArrayList<>();
        for (int chunkIndex = 0; chunkIndex < 2 * GroupMover.MAX_REPLICA_COUNT; chunkIndex++) {
            UnsealedReplica replica =
                    fixture.waitFor(fixture.store.createReplica(StoreFixture.createHeader(chunkIndex)));
            for (int offset = 0; offset < REPLICA_BYTES; offset += PACKET_BYTES) {
                replica.deferPackets(
                        TestPackets.createPacket(fixture.process.getAllocator(), offset, PACKET_BYTES, false), fixture);
            }
            fixture.waitUntil(() -> replica.getDurable().getEndOffset() == REPLICA_BYTES);
            replicas.add(replica);
        }
        for (int index = 0; index < replicas.size(); index += 2) {
            fixture.waitFor(replicas.get(index).deleteReplica());
        }

        fixture.scheduler.runFor(Duration.ofMinutes(5));

        assertThat(directory.resolve(Addresses.getSegmentPath(1))).doesNotExist();
        for (StoredReplica replica : fixture.restartStore()) {
            assertThat(StoreFixture.verifyRange(replica, 0, REPLICA_BYTES)).isEqualTo(REPLICA_BYTES);
        }
    }

    private static final class LargeSegmentStoreType implements StoreFixture.StoreType {
        @Override
        public void formatStore(Disk disk) throws IOException {
            LogReplicaStore.formatStore(disk, new SplittableRandom(1));
        }

        @Override
        public ReplicaStore createStore(EventLoop loop, ByteBufAllocator allocator, AttachedDisk disk) {
            return new LogReplicaStore(loop, allocator, disk, 16 << 20, CompactionMode.LAZY);
        }
    }
}
