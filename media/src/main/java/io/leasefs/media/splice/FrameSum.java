package io.leasefs.media.splice;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the hashes of all video frames in a range of a stream. Like a {@link FrameDigest} it does not depend on the muxer, and
 * the sums of adjacent ranges add up.
 */
public abstract class FrameSum {
    private @Nullable Hasher frame;
    private long sum;

    /** Consumes a prefix of {@code bytes}. The next call must start with the rest, which is shorter than 256 bytes. */
    public abstract void addBytes(ByteBuffer bytes);

    /** Ends the current frame, and returns the sum so far. */
    public final long finishFrame() {
        if (frame != null) {
            sum += frame.hash().asLong();
            frame = null;
        }
        return sum;
    }

    protected final void startFrame() {
        var unused = finishFrame();
        frame = Hashing.murmur3_128().newHasher();
    }

    protected final void addPayload(ByteBuffer payload) {
        if (frame != null) {
            frame.putBytes(payload);
        }
    }
}
