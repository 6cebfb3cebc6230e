package io.leasefs.protocol.report;

import com.google.protobuf.CodedInputStream;
import io.leasefs.protocol.wire.SealedSlice;
import java.io.IOException;

/** Decodes one {@link SealedSlice}, without an allocation per replica. */
public final class SliceReader {
    private final CodedInputStream input;
    private long fileId;
    private int chunkIndex;
    private long version;
    private boolean isMalformed;

    public SliceReader(SealedSlice slice) {
        input = slice.getReplicas().newCodedInput();
    }

    /** Advances to the next replica. Returns false at the end of the slice, and from its first malformed replica on. */
    public boolean readReplica() {
        try {
            if (input.isAtEnd()) {
                return false;
            }
            fileId += input.readUInt64();
            chunkIndex = input.readUInt32();
            version = input.readUInt64();
            isMalformed |= chunkIndex < 0;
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
