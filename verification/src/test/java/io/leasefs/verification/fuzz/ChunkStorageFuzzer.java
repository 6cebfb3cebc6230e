package io.leasefs.verification.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.ReplicaHeader;
import io.leasefs.chunkserver.store.StoreFixture;
import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.store.file.FileReplicaStoreTest;
import io.leasefs.chunkserver.store.migration.LogStoreMutator;
import io.leasefs.chunkserver.store.migration.LogStoreType;
import io.leasefs.chunkserver.store.migration.LogWriter;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.protocol.Packets;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.read.VerifiedPackets;
import io.leasefs.protocol.wire.Progress;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Mutates a chunk server's files, restarts on them, and uses what was loaded. Only an IOException may result. */
public final class ChunkStorageFuzzer {
    private static final int SLOT_BYTES = 4096;
    private static final int SLOT_FIELD_BYTES = 64;

    private ChunkStorageFuzzer() {}

    public static void runFileStore(FuzzInput input) throws IOException {
        StoreFixture fixture = createPopulatedStore(new FileReplicaStoreTest.FileStoreType());
        fixture.host.crashProcess();
        for (int count = input.readIndex(3); count >= 0; count--) {
            mutateReplicaFile(fixture.simulatedDisk, input);
        }
        useStore(fixture, input);
    }

    public static void runLogStore(FuzzInput input) throws IOException {
        StoreFixture fixture = createPopulatedStore(new LogStoreType());
        int structure = input.readIndex(3);
        if (structure > 0) {
            ((LogWriter) fixture.store).writeCheckpoint();
        }
        fixture.host.crashProcess();
        Disk disk = fixture.simulatedDisk.mountDisk();
        switch (structure) {
            case 0 -> LogStoreMutator.mutateBatch(disk, input);
            case 1 -> LogStoreMutator.mutateCheckpoint(disk, input);
            default -> LogStoreMutator.mutateSealedIndexes(disk, input);
        }
        useStore(fixture, input);
    }

    /** The server starts, runs without the disk, or refuses to start. */
    public static void runStateFile(FuzzInput input) throws IOException {
        SimulatedCluster cluster = SimulatedCluster.startCluster(
                1, ClusterOptions.DEFAULT.withServerCounts(1, 1).withLayout(2, 1));
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        server.crashProcess();
        for (int count = input.readIndex(4); count >= 0; count--) {
            SimulatedDisk disk = input.readElement(server.getDisks());
            byte[] bytes = disk.readFile("state");
            int slotStart = SLOT_BYTES * input.readIndex(2);
            input.mutateBytes(bytes, slotStart, slotStart + SLOT_FIELD_BYTES);
            if (!input.readChance(8)) {
                Checksums.setChecksum(bytes, slotStart, slotStart + Integer.BYTES, slotStart + SLOT_BYTES);
            }
            writeFile(disk.mountDisk(), "state", bytes);
        }
        server.startProcess();
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(cluster.findLeader()).isPresent();
    }

    /** Leaves an empty, an open, a fenced and a sealed replica in a store. The fenced one has packets of version 1. */
    private static StoreFixture createPopulatedStore(StoreFixture.StoreType storeType) {
        var fixture = new StoreFixture(storeType, 1, null);
        for (int chunkIndex = 0; chunkIndex < 4; chunkIndex++) {
            ReplicaHeader header = StoreFixture.createHeader(chunkIndex);
            long packetEpoch = chunkIndex == 2 ? Packets.NO_EPOCH : header.packetEpoch();
            UnsealedReplica replica = fixture.waitFor(fixture.store.createReplica(new ReplicaHeader(
                    header.chunkId(), header.version(), packetEpoch, header.attempt(), header.pipelineId(), false)));
            if (chunkIndex > 0) {
                fixture.appendRange(replica, 100, chunkIndex == 3 ? 140_000 : 400);
            }
            if (chunkIndex == 2) {
                fixture.waitFor(replica.fenceReplica(4));
            } else if (chunkIndex == 3) {
                fixture.waitFor(replica.sealReplica(100, 139_000));
            }
        }
        return fixture;
    }

    private static void mutateReplicaFile(SimulatedDisk disk, FuzzInput input) throws IOException {
        String path = input.readElement(disk.listFileSizes().keySet().stream()
                .filter(name -> name.startsWith("replicas/"))
                .toList());
        byte[] bytes = disk.readFile(path);
        switch (bytes.length < Checksums.FOOTER_TRAILER_BYTES ? 0 : input.readIndex(8)) {
            case 0 -> {
                String[] fields = path.split("(?=[_.@])|(?<=[_./@])", -1);
                int fieldIndex = 1 + input.readIndex(fields.length - 1);
                fields[fieldIndex] = fieldIndex == fields.length - 1
                        ? input.readElement(List.of("open", "fenced", "sealed", "corrupt", "temporary"))
                        : Long.toUnsignedString(input.mutateNumber(3));
                disk.mountDisk().deleteFile(path);
                path = String.join("", fields);
            }
            case 1 -> bytes = Arrays.copyOf(bytes, input.readIndex(bytes.length + 100));
            case 2 -> input.mutateBytes(bytes, 0, bytes.length);
            case 3, 4 -> Checksums.mutatePacket(bytes, bytes.length, input);
            default -> Checksums.mutateFooter(bytes, input);
        }
        writeFile(disk.mountDisk(), path, bytes);
    }

    public static void useStore(StoreFixture fixture, FuzzInput input) {
        List<StoredReplica> inventory;
        try {
            inventory = fixture.restartStore();
        } catch (CompletionException error) {
            assertThat(error).hasCauseInstanceOf(IOException.class);
            return;
        }
        for (StoredReplica replica : inventory) {
            readReplica(replica, input);
            if (replica instanceof UnsealedReplica unsealed) {
                waitForOutcome(fixture, unsealed.verifyPackets());
                waitForOutcome(fixture, unsealed.fenceReplica(9));
                Progress durable = unsealed.getDurable();
                if (durable.getEndOffset() > durable.getStartOffset()) {
                    waitForOutcome(fixture, unsealed.sealReplica(durable.getStartOffset(), durable.getEndOffset()));
                }
            }
        }
        waitForOutcome(fixture, fixture.store.createReplica(StoreFixture.createHeader(9)));
        fixture.scheduler.runFor(Duration.ofMillis(input.readIndex(100)));
        for (StoredReplica replica : fixture.restartStore()) {
            readReplica(replica, input);
            waitForOutcome(fixture, replica.deleteReplica());
        }
        fixture.scheduler.runFor(Duration.ofSeconds(5));
    }

    /** Whatever is served must be intact packets, of which the first contains the offset. */
    private static void readReplica(StoredReplica replica, FuzzInput input) {
        for (long offset : new long[] {100, 399, 70_000, 138_999, input.mutateNumber(100)}) {
            ByteBuf packets;
            try {
                replica.readExtent();
                packets = replica.readPackets(offset, offset == 100 ? Protocols.MAX_READ_BYTES : 10);
            } catch (IOException _) {
                continue;
            }
            assertThat(packets.readableBytes())
                    .isBetween(Packets.VERSION_1_HEADER_BYTES, Protocols.MAX_MESSAGE_PAYLOAD_BYTES);
            assertThat(Packets.getEpoch(packets, packets.readerIndex())).isEqualTo(replica.getPacketEpoch());
            try {
                VerifiedPackets.verifyPackets(packets, replica.getChunkId().fileId(), offset);
            } catch (IOException error) {
                throw new AssertionError("invalid packets were served at offset " + offset, error);
            }
            packets.release();
        }
    }

    private static void waitForOutcome(StoreFixture fixture, CompletableFuture<?> operation) {
        fixture.waitUntil(operation::isDone);
        if (operation.isCompletedExceptionally()) {
            assertThat(operation.exceptionNow()).isInstanceOf(IOException.class);
        }
    }

    public static void writeFile(Disk disk, String path, byte[] bytes) throws IOException {
        try (DiskFile file = disk.createFile(path)) {
            file.writeBytes(0, ByteBuffer.wrap(bytes));
            file.sync();
        }
        disk.syncDirectory(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
    }
}
