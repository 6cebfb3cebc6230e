package io.leasefs.chunkserver.store.journal;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.StoredReplica;
import io.leasefs.chunkserver.store.UnsealedReplica;
import io.leasefs.chunkserver.wire.JournalBatch;
import io.leasefs.chunkserver.wire.JournalDescriptor;
import io.leasefs.chunkserver.wire.JournalState;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.verification.fuzz.Checksums;
import io.leasefs.verification.fuzz.ChunkStorageFuzzer;
import io.leasefs.verification.fuzz.FuzzInput;
import io.leasefs.verification.fuzz.MessageMutator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Mutates a journal or its state, restarts the store on it, and uses what was loaded. */
public final class JournalFuzzer {
    private static final int REPLICA_COUNT = 3;
    private static final int MAX_ZEROED_BYTES = 3 * Disk.BLOCK_BYTES;

    /** A batch of which the file holds every byte without a wrap. */
    private record StoredBatch(int position, long address, int encodedBytes, JournalBatch table) {}

    private JournalFuzzer() {}

    public static void runInput(FuzzInput input) throws IOException {
        var journal = new JournalFixture(1, input.readChance(2), JournalFixture.SMALL_BYTES);
        List<UnsealedReplica> replicas = writeReplicas(journal, input.readChance(2) ? 30_000 : 3000);
        boolean isDamage = input.readChance(3);
        if (isDamage) {
            // The data disk then states the end of the journal, so any loss can be detected.
            journal.fixture.scheduler.runFor(Duration.ofSeconds(12));
        }
        journal.fixture.host.cutPower();
        if (isDamage) {
            damageJournal(journal.getDevice(), journal.getJournalPath(), input);
            checkLossesAreReported(journal, replicas);
        } else if (input.readChance(3)) {
            mutateState(journal.fixture.simulatedDisk.mountDisk(), input);
        } else {
            mutateBatch(journal, input);
        }
        ChunkStorageFuzzer.useStore(journal.fixture, input);
    }

    /** Leaves open replicas, of which the first is fenced, and the records of a deleted one. Large flushes wrap the ring. */
    private static List<UnsealedReplica> writeReplicas(JournalFixture journal, int flushBytes) {
        List<UnsealedReplica> replicas = new ArrayList<>();
        for (int chunkIndex = 0; chunkIndex <= REPLICA_COUNT; chunkIndex++) {
            replicas.add(journal.createReplica(chunkIndex));
        }
        for (int round = 0; round < 3; round++) {
            replicas.forEach(replica -> journal.appendFlush(replica, flushBytes));
        }
        journal.fixture.waitFor(replicas.getFirst().fenceReplica(4));
        journal.fixture.waitFor(replicas.removeLast().deleteReplica());
        return replicas;
    }

    /** Damages the file as a device would, without valid checksums. */
    private static void damageJournal(SimulatedDisk disk, String path, FuzzInput input) throws IOException {
        byte[] bytes = disk.readFile(path);
        int start = input.readIndex(bytes.length);
        switch (input.readIndex(4)) {
            case 0 -> bytes = Arrays.copyOf(bytes, start);
            case 1 -> input.mutateBytes(bytes, 0, bytes.length);
            case 2 ->
                Arrays.fill(bytes, start, Math.min(bytes.length, start + input.readIndex(MAX_ZEROED_BYTES)), (byte) 0);
            default -> {
                int blockCount = bytes.length / Disk.BLOCK_BYTES;
                System.arraycopy(
                        bytes,
                        Disk.BLOCK_BYTES * input.readIndex(blockCount),
                        bytes,
                        Disk.BLOCK_BYTES * input.readIndex(blockCount),
                        Disk.BLOCK_BYTES);
            }
        }
        ChunkStorageFuzzer.writeFile(disk.mountDisk(), path, bytes);
    }

    private static void checkLossesAreReported(JournalFixture journal, List<UnsealedReplica> writtenReplicas) {
        Map<Integer, StoredReplica> inventory = journal.restartStore();
        for (UnsealedReplica written : writtenReplicas) {
            if (inventory.get(written.getChunkId().chunkIndex()) instanceof UnsealedReplica loaded) {
                journal.fixture.waitFor(loaded.verifyPackets());
                if (loaded.getDamage() == null) {
                    assertThat(loaded.getDurable()).isEqualTo(written.getDurable());
                    assertThat(loaded.getHeader()).isEqualTo(written.getHeader());
                }
            } else {
                assertThat(journal.fixture.store.hasLostRecords())
                        .as("hasLostRecords without replica %s", written.getChunkId())
                        .isTrue();
            }
        }
    }

    private static void mutateState(Disk disk, FuzzInput input) throws IOException {
        JournalState state = MessageMutator.mutateMessage(JournalStateFile.readState(disk), input);
        if (state.getSerializedSize() < Disk.BLOCK_BYTES / 2) {
            disk.deleteFile("journal-state");
            JournalStateFile.writeState(disk, state);
        }
    }

    private static void mutateBatch(JournalFixture journal, FuzzInput input) throws IOException {
        JournalDescriptor descriptor = JournalStateFile.readState(journal.fixture.simulatedDisk.mountDisk())
                .getJournalsList()
                .getLast();
        byte[] bytes = journal.getDevice().readFile(journal.getJournalPath());
        StoredBatch batch = input.readElement(listBatches(bytes, descriptor.getSalt()));
        int payloadPosition = batch.position() + batch.encodedBytes();
        byte[] payload = Arrays.copyOfRange(
                bytes,
                payloadPosition,
                payloadPosition
                        + (int) JournalFormat.sumPayloadBytes(batch.table().getRecordsList()));
        JournalBatch table = batch.table();
        long address = batch.address();
        switch (input.readIndex(8)) {
            case 6 -> Checksums.mutatePacket(payload, payload.length, input);
            case 7 -> address = input.mutateNumber(address);
            default -> table = MessageMutator.mutateMessage(table, input);
        }
        ByteBuffer encoded = JournalFormat.encodeTable(descriptor.getSalt(), address, table);
        long endPosition = batch.position() + JournalFormat.computeBatchBytes(encoded.limit(), payload.length);
        try (DiskFile file = journal.getDevice().mountDisk().openFile(journal.getJournalPath())) {
            file.writeBytes(endPosition - encoded.limit(), JournalFormat.encodeTrailer(encoded));
            file.writeBytes(batch.position(), encoded, ByteBuffer.wrap(payload));
            file.sync();
        }
    }

    private static List<StoredBatch> listBatches(byte[] bytes, long salt) {
        List<StoredBatch> batches = new ArrayList<>();
        for (int position = 0; position < bytes.length; position += Disk.BLOCK_BYTES) {
            ByteBuffer block = ByteBuffer.wrap(bytes).slice(position, bytes.length - position);
            int encodedBytes = JournalFormat.getEncodedBytes(block);
            JournalBatch table = encodedBytes < 0 || encodedBytes > block.limit()
                    ? null
                    : JournalFormat.decodeTable(salt, block.slice(0, encodedBytes));
            if (table != null
                    && JournalFormat.computeBatchBytes(
                                    encodedBytes, JournalFormat.sumPayloadBytes(table.getRecordsList()))
                            <= block.limit()) {
                batches.add(new StoredBatch(position, JournalFormat.getAddress(block), encodedBytes, table));
            }
        }
        return batches;
    }
}
