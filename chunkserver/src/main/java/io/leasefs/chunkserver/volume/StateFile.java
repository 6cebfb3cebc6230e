package io.leasefs.chunkserver.volume;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.LogOrders;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stores a {@link ServerState} in two checksummed slots of one file. An update overwrites one slot at a time, so it
 * needs no free space, and a torn write or a damaged block leaves the other slot. Methods block.
 */
final class StateFile {
    private static final String PATH = "state";
    private static final String TEMPORARY_PATH = "state.temporary";

    /** Written until the upgrade is finalized, so that release 0.3.0 can still open the directory. */
    private static final int PREVIOUS_FORMAT_VERSION = 2;

    /** The directory may hold packets of version 2. */
    private static final int FORMAT_VERSION = 3;

    private static final int SLOT_BYTES = 4096;
    private static final int MAX_CLUSTER_ID_BYTES = 255;

    private StateFile() {}

    static void createFile(Disk disk, ServerState state) throws IOException {
        try (DiskFile file = disk.createFile(TEMPORARY_PATH)) {
            file.writeBytes(0, encodeSlot(state), encodeSlot(state));
            file.sync();
        }
        disk.renameFile(TEMPORARY_PATH, PATH);
        disk.syncDirectory("");
    }

    static boolean exists(Disk disk) throws IOException {
        return disk.listDirectory("").contains(PATH);
    }

    /** @throws NoSuchFileException if the disk is not formatted */
    static ServerState readState(Disk disk) throws IOException {
        try (DiskFile file = disk.openFile(PATH)) {
            ServerState first = readSlot(file, 0);
            ServerState second = readSlot(file, 1);
            if (first != null && second != null) {
                return first.advanceTo(second);
            }
            if (first == null && second == null) {
                throw new IOException("the state file on disk " + disk.getName() + " is damaged or unreadable");
            }
            return Objects.requireNonNullElse(first, second);
        }
    }

    static void writeState(Disk disk, ServerState state) throws IOException {
        try (DiskFile file = disk.openFile(PATH)) {
            // The only intact slot must be written last.
            int firstSlotIndex = readSlot(file, 1) == null ? 1 : 0;
            for (int slotIndex : new int[] {firstSlotIndex, 1 - firstSlotIndex}) {
                file.writeBytes((long) slotIndex * SLOT_BYTES, encodeSlot(state));
                file.sync();
            }
        }
    }

    /** Stores a state that differs only in its position or cluster version with one sync, in the slot that is damaged or else older. */
    static void writePosition(Disk disk, ServerState state) throws IOException {
        try (DiskFile file = disk.openFile(PATH)) {
            ServerState first = readSlot(file, 0);
            ServerState second = readSlot(file, 1);
            ServerState intactState = first != null ? first : second;
            if (intactState == null || intactState.storageId() != state.storageId()) {
                throw new IOException("the state file on disk " + disk.getName() + " is damaged or was replaced");
            }
            boolean isFirstOlder = first == null
                    || (second != null
                            && LogOrders.POSITION_ORDER.compare(first.seenPosition(), second.seenPosition()) <= 0);
            file.writeBytes(isFirstOlder ? 0 : SLOT_BYTES, encodeSlot(state));
            file.sync();
        }
    }

    private static ByteBuffer encodeSlot(ServerState state) throws IOException {
        byte[] clusterId = state.clusterId().getBytes(UTF_8);
        if (clusterId.length > MAX_CLUSTER_ID_BYTES) {
            throw new IOException("the cluster id is longer than " + MAX_CLUSTER_ID_BYTES + " bytes");
        }
        ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES).position(Integer.BYTES);
        slot.putInt(state.clusterVersion() == ClusterVersions.VERSION_0 ? PREVIOUS_FORMAT_VERSION : FORMAT_VERSION)
                .putLong(state.storageId());
        slot.putInt(state.acceptedTerm().getGeneration())
                .putLong(state.acceptedTerm().getTerm());
        slot.putInt(state.seenPosition().getGeneration())
                .putLong(state.seenPosition().getIndex());
        slot.put((byte) clusterId.length).put(clusterId);
        return slot.putInt(0, computeChecksum(slot)).clear();
    }

    /** Returns null if the slot is damaged or unreadable. */
    private static @Nullable ServerState readSlot(DiskFile file, int slotIndex) throws IOException {
        ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
        try {
            file.readBytes(slot, (long) slotIndex * SLOT_BYTES);
        } catch (IOException _) {
            return null;
        }
        if (slot.clear().getInt() != computeChecksum(slot)) {
            return null;
        }
        int formatVersion = slot.getInt();
        if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
            throw new IOException(
                    "the state file has format version %d, expected 1 to %d".formatted(formatVersion, FORMAT_VERSION));
        }
        long storageId = slot.getLong();
        LeaderTerm term = LeaderTerm.newBuilder()
                .setGeneration(slot.getInt())
                .setTerm(slot.getLong())
                .build();
        LogPosition position = LogPosition.newBuilder()
                .setGeneration(slot.getInt())
                .setIndex(slot.getLong())
                .build();
        byte[] clusterId = new byte[Byte.toUnsignedInt(slot.get())];
        slot.get(clusterId);
        return new ServerState(
                new String(clusterId, UTF_8),
                storageId,
                term,
                position,
                formatVersion == FORMAT_VERSION ? ClusterVersions.VERSION_1 : ClusterVersions.VERSION_0);
    }

    private static int computeChecksum(ByteBuffer slot) {
        return Crc32c.computeChecksum(slot.slice(Integer.BYTES, SLOT_BYTES - Integer.BYTES));
    }
}
