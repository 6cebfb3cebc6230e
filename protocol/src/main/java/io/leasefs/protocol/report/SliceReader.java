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
        if (length - offset < MIN_REPLICA_BYTES
                || (bytes[offset] | bytes[offset + 1]) < 0
                || (bytes[offset + 1] & 1) != 0) {
            return offset < length && readLongReplica();
        }
        fileId += bytes[offset];
        chunkIndex = bytes[offset + 1] >> 1;
        offset += MIN_REPLICA_BYTES;
        return !isMalformed;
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
