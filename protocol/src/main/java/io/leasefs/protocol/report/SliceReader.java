package io.leasefs.protocol.report;

import com.google.protobuf.CodedInputStream;
import io.leasefs.protocol.wire.SealedSlice;
import java.io.IOException;

/** Decodes one {@link SealedSlice}, without an allocation per replica. */
public final class SliceReader {
    private static final int MIN_REPLICA_BYTES = 2;

    private final byte[] bytes;
    private final CodedInputStream input;
    private final int length;
    private int offset;
    private long fileId;
    private int chunkIndex;
    private long version;
    private boolean isMalformed;

    public SliceReader(SealedSlice slice) {
        this(slice.getReplicas().toByteArray(), slice.getReplicas().size());
    }

    /** Decodes the first {@code length} bytes of {@code bytes}, which are a copy of {@link SealedSlice#getReplicas}. */
    public SliceReader(byte[] bytes, int length) {
        this.bytes = bytes;
        this.length = length;
        input = CodedInputStream.newInstance(bytes, 0, length);
    }

    /** Advances to the next replica. Returns false at the end of the slice, and from its first malformed replica on. */
    public boolean readReplica() {
        if (length - offset < MIN_REPLICA_BYTES || !isShortReplica(bytes[offset], bytes[offset + 1])) {
            return offset < length && readLongReplica();
        }
        fileId += bytes[offset];
        chunkIndex = bytes[offset + 1] >> 1;
        offset += MIN_REPLICA_BYTES;
        return !isMalformed;
    }

    /**
     * Copies the current replica and the following ones that have two bytes, and so its version, up to file id {@code
     * maxFileId} and the length of the arrays. The last one becomes current. Returns their number, which is at least 1.
     */
    public int copyReplicas(long maxFileId, long[] fileIds, int[] chunkIndexes) {
        // Locals, because each store to a field would delay the loads of the next replica.
        byte[] source = bytes;
        int nextOffset = offset;
        long lastFileId = fileId;
        fileIds[0] = lastFileId;
        chunkIndexes[0] = chunkIndex;
        int count = 1;
        for (int maxCount = Math.min(fileIds.length, 1 + (length - offset) / MIN_REPLICA_BYTES);
                count < maxCount;
                count++, nextOffset += MIN_REPLICA_BYTES) {
            int fileIdDelta = source[nextOffset];
            int indexAndFlag = source[nextOffset + 1];
            if (!isShortReplica(fileIdDelta, indexAndFlag) || fileIdDelta > maxFileId - lastFileId) {
                break;
            }
            lastFileId += fileIdDelta;
            fileIds[count] = lastFileId;
            chunkIndexes[count] = indexAndFlag >> 1;
        }
        offset = nextOffset;
        fileId = lastFileId;
        chunkIndex = chunkIndexes[count - 1];
        return count;
    }

    private static boolean isShortReplica(int firstByte, int secondByte) {
        return (firstByte | secondByte) >= 0 && (secondByte & 1) == 0;
    }

    /** Reads a replica that is truncated, or has a version or a varint of several bytes. */
    private boolean readLongReplica() {
        try {
            input.skipRawBytes(offset - input.getTotalBytesRead());
            fileId += input.readUInt64();
            long indexAndFlag = input.readUInt64();
            chunkIndex = (int) (indexAndFlag >>> 1);
            if ((indexAndFlag & 1) != 0) {
                version = input.readUInt64();
            }
            offset = input.getTotalBytesRead();
            isMalformed |= indexAndFlag >>> 1 > Integer.MAX_VALUE;
        } catch (IOException error) {
            isMalformed = true;
        }
        return !isMalformed;
    }

    public boolean isMalformed() {
        return isMalformed;
    }

    public long getFileId() {
        return fileId;
    }

    public int getChunkIndex() {
        return chunkIndex;
    }

    public long getVersion() {
        return version;
    }
}
