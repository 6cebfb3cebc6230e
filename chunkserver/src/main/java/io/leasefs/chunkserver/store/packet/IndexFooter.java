package io.leasefs.chunkserver.store.packet;

import io.leasefs.chunkserver.store.DamagedReplicaException;
import io.leasefs.protocol.CaptureMarks;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Crc32c;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.disk.ReadableFile;
import io.leasefs.protocol.wire.Progress;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Encodes the index at the end of a sealed replica file. The layout is in docs/design/formats/chunk-server-directory.md. */
public final class IndexFooter {
    private static final int VERSION_1 = 1;

    /** Adds capture marks. Only packets of version 2 have any, so release 0.3.0 never meets it. */
    private static final int VERSION_2 = 2;

    private static final int VERSION_DISTANCE = 8;
    private static final int ENTRY_BYTES = 16;
    private static final int TRAILER_BYTES = 48;

    /** The distance of the entry count from the end of the file. */
    private static final int ENTRY_COUNT_DISTANCE = 12;

    /** Holds the footer of a 64 MiB chunk at 1 Mbit/s or more, so that one read fetches it. */
    private static final int FIRST_READ_BYTES = 56 << 10;

    private IndexFooter() {}

    public static int getFooterBytes(PacketIndex index) {
        return getFooterBytes(index.entryCount(), index.marks().getCount());
    }

    public static ByteBuffer encodeFooter(ChunkId chunkId, long version, PacketIndex index) {
        ByteBuffer footer = ByteBuffer.allocate(getFooterBytes(index));
        for (int entryIndex = 0; entryIndex < index.entryCount(); entryIndex++) {
            footer.putLong(index.offsets()[entryIndex]).putLong(index.positions()[entryIndex]);
        }
        int markCount = index.marks().getCount();
        if (markCount > 0) {
            footer.put(index.marks().encodeMarks()).putInt(markCount);
        }
        footer.putLong(chunkId.fileId()).putInt(chunkId.chunkIndex()).putLong(version);
        footer.putLong(index.extent().getStartOffset()).putLong(index.extent().getEndOffset());
        footer.putInt(index.entryCount()).putInt(markCount > 0 ? VERSION_2 : VERSION_1);
        return footer.putInt(Crc32c.computeChecksum(footer.duplicate().flip())).flip();
    }

    /** Reads and validates the footer. Every failure is a {@link DamagedReplicaException}. */
    public static PacketIndex readFooter(ReadableFile file, ChunkId chunkId, long version)
            throws DamagedReplicaException {
        try {
            long fileBytes = file.getSize();
            checkFooter(fileBytes >= getFooterBytes(1, 0), "is truncated");
            ByteBuffer footer = readTrailer(file, fileBytes);
            int entryCount = footer.getInt(footer.limit() - ENTRY_COUNT_DISTANCE);
            checkFooter(
                    entryCount > 0 && entryCount <= fileBytes / PacketIndex.ENTRY_SPACING_BYTES + 1,
                    "has an invalid entryCount");
            int footerBytes = getFooterBytes(entryCount, readMarkCount(footer));
            checkFooter(footerBytes < fileBytes, "is longer than the file");
            footer = footerBytes <= footer.limit()
                    ? footer.slice(footer.limit() - footerBytes, footerBytes)
                    : readTail(file, fileBytes, footerBytes);
            return decodeFooter(footer, fileBytes - footerBytes, chunkId, version);
        } catch (IOException e) {
            throw new DamagedReplicaException("replica of chunk " + chunkId + ": " + e.getMessage(), e);
        }
    }

    /** Validates a footer that fills {@code footer} from index 0 and describes {@code packetBytes} of packets. */
    public static PacketIndex decodeFooter(ByteBuffer footer, long packetBytes, ChunkId chunkId, long version)
            throws IOException {
        checkFooter(footer.limit() >= getFooterBytes(1, 0), "is truncated");
        int markCount = readMarkCount(footer);
        int entryCount = (footer.limit() - getFooterBytes(0, markCount)) / ENTRY_BYTES;
        checkFooter(entryCount > 0, "is truncated");
        int checksumIndex = footer.limit() - Integer.BYTES;
        checkFooter(
                footer.getInt(checksumIndex) == Crc32c.computeChecksum(footer.slice(0, checksumIndex)),
                "fails its CRC32C");
        checkFooter(
                footer.getInt(checksumIndex - Integer.BYTES) == (markCount > 0 ? VERSION_2 : VERSION_1),
                "has an unknown format version");
        long[] offsets = new long[entryCount];
        long[] positions = new long[entryCount];
        for (int index = 0; index < entryCount; index++) {
            offsets[index] = footer.getLong();
            positions[index] = footer.getLong();
            boolean isOrdered = index == 0
                    ? offsets[0] >= 0 && positions[0] == 0
                    : offsets[index] >= offsets[index - 1] && positions[index] > positions[index - 1];
            checkFooter(isOrdered && positions[index] < packetBytes, "has an invalid entry");
        }
        CaptureMarks marks =
                CaptureMarks.decodeFrom(footer.slice(footer.position(), markCount * CaptureMarks.MARK_BYTES));
        footer.position(footer.limit() - TRAILER_BYTES);
        checkFooter(
                footer.getLong() == chunkId.fileId()
                        && footer.getInt() == chunkId.chunkIndex()
                        && footer.getLong() == version,
                "belongs to another chunk or version");
        Progress extent = Progress.newBuilder()
                .setStartOffset(footer.getLong())
                .setEndOffset(footer.getLong())
                .build();
        checkFooter(
                offsets[0] <= extent.getStartOffset() && extent.getStartOffset() < extent.getEndOffset(),
                "has an invalid extent");
        return new PacketIndex(extent, packetBytes, entryCount, offsets, positions, marks);
    }

    private static int getFooterBytes(int entryCount, int markCount) {
        return entryCount * ENTRY_BYTES
                + (markCount > 0 ? markCount * CaptureMarks.MARK_BYTES + Integer.BYTES : 0)
                + TRAILER_BYTES;
    }

    /** {@code tail} ends with the trailer, and has the four bytes before it. */
    private static int readMarkCount(ByteBuffer tail) throws IOException {
        int markCount = tail.getInt(tail.limit() - VERSION_DISTANCE) == VERSION_2
                ? tail.getInt(tail.limit() - TRAILER_BYTES - Integer.BYTES)
                : 0;
        checkFooter(
                markCount >= 0 && markCount <= Protocols.MAX_MESSAGE_PAYLOAD_BYTES / CaptureMarks.MARK_BYTES,
                "has an invalid markCount");
        return markCount;
    }

    /** Returns bytes that end with the trailer. Those before it may belong to an unreadable packet, and are then omitted. */
    private static ByteBuffer readTrailer(ReadableFile file, long fileBytes) throws IOException {
        try {
            return readTail(file, fileBytes, (int) Math.min(fileBytes, FIRST_READ_BYTES));
        } catch (IOException _) {
            return readTail(file, fileBytes, TRAILER_BYTES + Integer.BYTES);
        }
    }

    private static ByteBuffer readTail(ReadableFile file, long fileBytes, int tailBytes) throws IOException {
        ByteBuffer tail = ByteBuffer.allocate(tailBytes);
        file.readBytes(tail, fileBytes - tailBytes);
        return tail.clear();
    }

    private static void checkFooter(boolean isValid, String problem) throws IOException {
        if (!isValid) {
            throw new IOException("the index " + problem);
        }
    }
}
