package io.leasefs.cli.record;

import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** What a recorder publishes of a {@link FrameGroup}: the sample of its key frame, and the sizes of its frames. */
record GroupSample(ByteString pieces, ByteString frameSizes) {
    /** The cluster's limit for a list of samples. */
    static final int MAX_LIST_BYTES = 4096;

    private static final int PREFIX_BYTES = FrameGroup.SAMPLE_BYTES + Short.BYTES;

    GroupSample {
        frameSizes = frameSizes.substring(0, Math.min(frameSizes.size(), MAX_LIST_BYTES - PREFIX_BYTES));
    }

    static ByteString encodeSamples(Collection<GroupSample> samples) {
        return ByteString.copyFrom(samples.stream()
                .map(sample -> sample.pieces
                        .concat(ByteString.copyFrom(Shorts.toByteArray((short) sample.frameSizes.size())))
                        .concat(sample.frameSizes))
                .toList());
    }

    static List<GroupSample> decodeSamples(ByteString encodedSamples) {
        var samples = new ArrayList<GroupSample>();
        for (ByteBuffer bytes = encodedSamples.asReadOnlyByteBuffer(); bytes.remaining() >= PREFIX_BYTES; ) {
            ByteString pieces = ByteString.copyFrom(bytes, FrameGroup.SAMPLE_BYTES);
            int sizeBytes = Short.toUnsignedInt(bytes.getShort());
            samples.add(new GroupSample(pieces, ByteString.copyFrom(bytes, Math.min(sizeBytes, bytes.remaining()))));
        }
        return samples;
    }
}
