package io.leasefs.media.splice;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the hashes of all video frames in a range of a stream. Like a {@link FrameDigest} it does not depend on the muxer, and
 * the sums of adjacent ranges add up. It also lists the hashes of the frames of the second stream, which is the audio.
 */
public abstract class FrameSum {
    private final List<Long> audioHashes = new ArrayList<>();
    private @Nullable Hasher frame;
    private @Nullable Hasher audioFrame;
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

    /** Ends the current audio frame, and returns the hashes so far. */
    public final List<Long> finishAudioFrame() {
        if (audioFrame != null) {
            audioHashes.add(audioFrame.hash().asLong());
            audioFrame = null;
        }
        return audioHashes;
    }

    /** Returns the hasher of the current audio frame, which it starts if there is none. */
    protected final Hasher getAudioFrame() {
        if (audioFrame == null) {
            audioFrame = Hashing.murmur3_128().newHasher();
        }
        return audioFrame;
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
