package io.leasefs.chunkserver.store.migration;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.leasefs.chunkserver.wire.Checkpoint;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ReadableFile;
import io.leasefs.protocol.disk.ResourceLimitException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that store the catalog, each a sequence of frames: {@code u32 checksum, u32 length, Checkpoint}, padded to
 * whole blocks. They are the inventory of a whole disk, so there are two copies, and one damaged block loses nothing. A
 * file of format version 1 is {@code u32 checksum, Checkpoint}. Methods block.
 */
final class CheckpointFiles {
    private static final int FORMAT_VERSION = 3;
    private static final int COPY_COUNT = 2;
    private static final String ORIGINAL_PREFIX = "checkpoint.";
    private static final String RENAMED_PREFIX = "inventory.";

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointFiles.class);
    private static final int PREFIX_BYTES = 8;
    private static final int MAX_FRAME_BYTES = 1 << 30;

    /** Follows the checksum in format version 1, where it is the tag of the first field. No frame is that long. */
    private static final byte VERSION_1_TAG = 8;

    /**
     * The intact part of one file, which ends with the frame that has {@code replayAddress}.
     *
     * @param isDamaged whether no interrupted write explains the rest of the file, which may then hold later checkpoints
     */
    record Copy(String path, long sizeBytes, int formatVersion, long salt, long replayAddress, boolean isDamaged) {
        Copy withDamage() {
            return new Copy(path, sizeBytes, formatVersion, salt, replayAddress, true);
        }
    }

    /** The bytes at a position were read, and are no intact frame. */
    private static final class InvalidFrameException extends IOException {
        InvalidFrameException(String message) {
            super(message);
        }
    }

    private record Frame(ByteBuffer message, long endPosition) {}

    private CheckpointFiles() {}

    /** Renames the files, so that an earlier release refuses the disk. It would miss every change outside the log. */
    static void hideFromEarlierReleases(Disk disk, List<String> names) throws IOException {
        for (int copyIndex = 0; copyIndex < COPY_COUNT; copyIndex++) {
            if (names.contains(ORIGINAL_PREFIX + copyIndex)) {
                disk.renameFile(getPath(ORIGINAL_PREFIX, copyIndex), getPath(RENAMED_PREFIX, copyIndex));
            }
        }
        disk.syncDirectory(Addresses.DIRECTORY);
    }

    private static String getPath(String prefix, int copyIndex) {
        return Addresses.DIRECTORY + "/" + prefix + copyIndex;
    }

    /** Returns the usable copies, of which there is at least one, in the order of their replay addresses. */
    static List<Copy> findCopies(Disk disk, List<String> names) throws IOException {
        List<Copy> copies = new ArrayList<>();
        for (int copyIndex = 0; copyIndex < COPY_COUNT; copyIndex++) {
            Copy copy = scanCopy(
                    disk,
                    getPath(names.contains(ORIGINAL_PREFIX + copyIndex) ? ORIGINAL_PREFIX : RENAMED_PREFIX, copyIndex));
            if (copy == null) {
                continue;
            }
            if (copy.formatVersion() < 1 || copy.formatVersion() > FORMAT_VERSION) {
                throw new IOException("the checkpoint on disk %s has format version %d, expected 1 to %d"
                        .formatted(disk.getName(), copy.formatVersion(), FORMAT_VERSION));
            }
            copies.add(copy);
        }
        if (copies.isEmpty()) {
            throw new IOException("disk " + disk.getName() + " has no intact checkpoint");
        }
        copies.sort(Comparator.comparingLong(Copy::replayAddress).thenComparing(copy -> !copy.isDamaged()));
        if (copies.getLast().isDamaged()) {
            throw new IOException("disk %s has no intact checkpoint: %s is damaged after position %d"
                    .formatted(
                            disk.getName(),
                            copies.getLast().path(),
                            copies.getLast().sizeBytes()));
        }
        return copies;
    }

    static void readFrames(Disk disk, Copy copy, Consumer<Checkpoint> consumer) throws IOException {
        try (DiskFile file = disk.openFile(copy.path())) {
            var bufferedFile = new ReadAheadFile(file, LogLoader.READ_BYTES);
            for (long position = 0; position < copy.sizeBytes(); ) {
                Frame frame = readFrame(bufferedFile, position);
                consumer.accept(Checkpoint.parseFrom(frame.message()));
                position = frame.endPosition();
            }
        }
    }

    private static @Nullable Copy scanCopy(Disk disk, String path) throws ResourceLimitException {
        Copy copy = null;
        try (DiskFile file = disk.openFile(path)) {
            syncFile(disk, file, path);
            disk.dropCleanPages(path);
            var bufferedFile = new ReadAheadFile(file, LogLoader.READ_BYTES);
            long position = 0;
            try {
                while (position < bufferedFile.getSize()) {
                    Frame frame = readFrame(bufferedFile, position);
                    Checkpoint content = parseScalarFields(frame.message());
                    position = frame.endPosition();
                    if (!content.getIsPartial()) {
                        copy = new Copy(
                                path,
                                position,
                                content.getFormatVersion(),
                                content.getSalt(),
                                content.getReplayAddress(),
                                false);
                    }
                }
            } catch (InvalidFrameException error) {
                // An interrupted write leaves at most the last frame of its own checkpoint.
                if (copy == null || countCheckpoints(bufferedFile, position) > 1) {
                    throw error;
                }
                LOG.warn("Ignoring the end of {} on disk {}: {}", path, disk.getName(), error.getMessage());
            }
            return copy;
        } catch (ResourceLimitException error) {
            throw error;
        } catch (IOException error) {
            LOG.warn("Cannot read all of {} on disk {}: {}", path, disk.getName(), error.toString());
            return copy == null ? null : copy.withDamage();
        }
    }

    /** Counts the intact frames without {@code is_partial} from {@code startPosition} on. */
    private static int countCheckpoints(ReadableFile file, long startPosition) throws IOException {
        int checkpointCount = 0;
        for (long position = startPosition; position < file.getSize(); ) {
            try {
                Frame frame = readFrame(file, position);
                checkpointCount += parseScalarFields(frame.message()).getIsPartial() ? 0 : 1;
                position = frame.endPosition();
            } catch (InvalidFrameException _) {
                position += Disk.BLOCK_BYTES;
            }
        }
        return checkpointCount;
    }

    /** Skips the segments and the records, whose parsing would take most of the processor time of a start. */
    private static Checkpoint parseScalarFields(ByteBuffer message) throws IOException {
        CodedInputStream input = CodedInputStream.newInstance(message);
        Checkpoint.Builder content = Checkpoint.newBuilder();
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Checkpoint.FORMAT_VERSION_FIELD_NUMBER -> content.setFormatVersion(input.readUInt32());
                case Checkpoint.SALT_FIELD_NUMBER -> content.setSalt(input.readFixed64());
                case Checkpoint.REPLAY_ADDRESS_FIELD_NUMBER -> content.setReplayAddress(input.readUInt64());
                case Checkpoint.IS_PARTIAL_FIELD_NUMBER -> content.setIsPartial(input.readBool());
                default -> input.skipField(tag);
            }
        }
        return content.build();
    }

    /** After a process crash the last frame may be readable but not durable. The other copy covers a failure. */
    private static void syncFile(Disk disk, DiskFile file, String path) {
        try {
            file.sync();
        } catch (IOException error) {
            LOG.warn("Cannot sync {} on disk {}: {}", path, disk.getName(), error.toString());
        }
    }

    private static Frame readFrame(ReadableFile file, long position) throws IOException {
        ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
        file.readBytes(prefix, position);
        boolean isVersion1 = position == 0 && prefix.get(Integer.BYTES) == VERSION_1_TAG;
        long frameBytes =
                isVersion1 ? file.getSize() : PREFIX_BYTES + Integer.toUnsignedLong(prefix.getInt(Integer.BYTES));
        if (frameBytes > Math.min(file.getSize() - position, MAX_FRAME_BYTES)) {
            throw new InvalidFrameException(
                    "the frame at position %d has the invalid size %d".formatted(position, frameBytes));
        }
        ByteBuffer bytes = ByteBuffer.allocate((int) frameBytes);
        file.readBytes(bytes, position);
        if (bytes.clear().getInt() != Crc32c.computeChecksum(bytes)) {
            throw new InvalidFrameException("the frame at position %d fails its CRC32C".formatted(position));
        }
        return new Frame(
                bytes.position(isVersion1 ? Integer.BYTES : PREFIX_BYTES),
                Addresses.alignToBlock(position + frameBytes));
    }
}
