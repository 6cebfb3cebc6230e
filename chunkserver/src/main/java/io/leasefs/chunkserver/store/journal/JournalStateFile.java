package io.leasefs.chunkserver.store.journal;

import com.google.protobuf.InvalidProtocolBufferException;
import io.leasefs.chunkserver.wire.JournalDescriptor;
import io.leasefs.chunkserver.wire.JournalState;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.DiskFullException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Stores a {@link JournalState} in two slots that updates overwrite in turn, so they need no free space. Methods block. */
final class JournalStateFile {
    private static final String PATH = "journal-state";
    private static final String TEMPORARY_PATH = "journal-state.temporary";
    private static final String REPLICA_DIRECTORY = "replicas";
    private static final int SLOT_BYTES = Disk.BLOCK_BYTES;
    private static final int PREFIX_BYTES = 2 * Integer.BYTES;

    private JournalStateFile() {}

    /** Returns the newer intact slot. The sequence number is 0 if there is none, and {@link #writeState} then replaces the file. */
    static JournalState readState(Disk disk) throws IOException {
        JournalState state = JournalState.getDefaultInstance();
        IOException readError = null;
        disk.dropCleanPages(PATH);
        try (DiskFile file = disk.openFile(PATH)) {
            for (int slotIndex = 0; slotIndex < 2; slotIndex++) {
                try {
                    JournalState slot = readSlot(file, slotIndex);
                    state = slot != null && slot.getSequenceNumber() > state.getSequenceNumber() ? slot : state;
                } catch (IOException e) {
                    readError = e;
                }
            }
        } catch (NoSuchFileException _) {
            return state.toBuilder().setHasLostRecords(hasLocalJournal(disk)).build();
        }
        if (state.getSequenceNumber() > 0) {
            return state;
        }
        if (readError != null) {
            throw readError;
        }
        return state.toBuilder().setHasLostRecords(true).build();
    }

    /** Stores the state that follows the last stored one. After a failure the same sequence number is used again. */
    static void writeState(Disk disk, JournalState state) throws IOException {
        if (state.getSequenceNumber() > 1) {
            try (DiskFile file = disk.openFile(PATH)) {
                file.writeBytes(state.getSequenceNumber() % 2 * SLOT_BYTES, encodeSlot(state));
                file.sync();
                return;
            } catch (NoSuchFileException _) {
                // Somebody has deleted the file.
            }
        }
        checkMounted(disk);
        try (DiskFile file = disk.createFile(TEMPORARY_PATH)) {
            file.writeBytes(0, encodeSlot(state), encodeSlot(state));
            file.sync();
        } catch (DiskFullException e) {
            disk.deleteFile(TEMPORARY_PATH);
            throw e;
        }
        disk.renameFile(TEMPORARY_PATH, PATH);
        disk.syncDirectory("");
    }

    /** Precedes a creation in the data directory, which must stay blank while its disk is unmounted. */
    static void checkMounted(Disk disk) throws IOException {
        if (!disk.listDirectory("").contains(REPLICA_DIRECTORY)) {
            throw new NoSuchFileException(disk.getName() + "/" + REPLICA_DIRECTORY);
        }
    }

    /** The state precedes the first journal. */
    private static boolean hasLocalJournal(Disk disk) throws IOException {
        try {
            return disk.listDirectory(RingFile.DIRECTORY).stream().anyMatch(JournalSet::isJournalFile);
        } catch (NoSuchFileException | NotDirectoryException _) {
            return false;
        }
    }

    private static ByteBuffer encodeSlot(JournalState state) {
        ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
        slot.putInt(0).putInt(state.getSerializedSize()).put(state.toByteArray());
        return slot.putInt(0, computeChecksum(slot)).clear();
    }

    private static @Nullable JournalState readSlot(DiskFile file, int slotIndex) throws IOException {
        ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
        file.readBytes(slot, (long) slotIndex * SLOT_BYTES);
        int lengthBytes = slot.clear().getInt(Integer.BYTES);
        if (slot.getInt(0) != computeChecksum(slot) || lengthBytes < 0 || lengthBytes > SLOT_BYTES - PREFIX_BYTES) {
            return null;
        }
        try {
            JournalState state = JournalState.parseFrom(slot.slice(PREFIX_BYTES, lengthBytes));
            return state.getJournalsList().stream().allMatch(JournalStateFile::isValid) ? state : null;
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }

    private static boolean isValid(JournalDescriptor journal) {
        return journal.getSizeBytes() >= Journal.MIN_SIZE_BYTES
                && LongStream.of(journal.getSizeBytes(), journal.getTrimAddress(), journal.getSyncedAddress())
                        .allMatch(value -> JournalFormat.isValidPosition(value) && value % Disk.BLOCK_BYTES == 0);
    }

    private static int computeChecksum(ByteBuffer slot) {
        return Crc32c.computeChecksum(slot.slice(Integer.BYTES, SLOT_BYTES - Integer.BYTES));
    }
}
