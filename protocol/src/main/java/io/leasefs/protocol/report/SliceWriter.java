package io.leasefs.protocol.report;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.leasefs.protocol.wire.SealedSlice;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Encodes one {@link SealedSlice}. */
public final class SliceWriter {
    private final ByteString.Output bytes = ByteString.newOutput();
    private final CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    private long previousFileId;
    private long previousVersion;

    /** Appends a replica whose chunk id is above that of the previous one. */
    public void addReplica(long fileId, int chunkIndex, long version) {
        try {
            output.writeUInt64NoTag(fileId - previousFileId);
            output.writeUInt64NoTag((Integer.toUnsignedLong(chunkIndex) << 1) | (version == previousVersion ? 0 : 1));
            if (version != previousVersion) {
                output.writeUInt64NoTag(version);
            }
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        previousFileId = fileId;
        previousVersion = version;
    }

    public SealedSlice buildSlice(boolean isLast) {
        try {
            output.flush();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return SealedSlice.newBuilder()
                .setReplicas(bytes.toByteString())
                .setIsLast(isLast)
                .build();
    }
}
