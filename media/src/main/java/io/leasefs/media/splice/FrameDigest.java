package io.leasefs.media.splice;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;

/**
 * Identifies a video frame by the start of its payload. Two muxers of one camera's stream differ in their timestamps, counters and
 * interleaving, but not in that.
 *
 * @param index where the frame starts in the examined bytes, so that a range can end before it
 * @param isComplete false if more bytes could change the digest
 * @param innerOffset for a key frame after other frames of its MP4 fragment, the distance from that fragment at {@code index}. Otherwise 0.
 */
public record FrameDigest(int index, long digest, boolean isComplete, long innerOffset) {
    public static final int MAX_PAYLOAD_BYTES = 128 << 10;

    /** Holds {@link #MAX_PAYLOAD_BYTES} with the container's overhead and any audio before the frame. */
    public static final int MAX_INPUT_BYTES = 192 << 10;

    /** Digests a payload that has several parts. */
    public static final class Builder {
        private final Hasher hasher = Hashing.murmur3_128().newHasher();
        private final int index;
        private int remainingBytes = MAX_PAYLOAD_BYTES;

        public Builder(int index) {
            this.index = index;
        }

        public void addPayload(ByteBuffer bytes, long payloadIndex, long payloadBytes) {
            int byteCount = (int) Math.min(Math.min(remainingBytes, payloadBytes), bytes.limit() - payloadIndex);
            if (payloadIndex >= 0 && byteCount > 0) {
                hasher.putBytes(bytes.slice((int) payloadIndex, byteCount));
                remainingBytes -= byteCount;
            }
        }

        public FrameDigest build(boolean hasFrameEnded) {
            return new FrameDigest(index, hasher.hash().asLong(), hasFrameEnded || remainingBytes == 0, 0);
        }
    }

    public FrameDigest withInnerOffset(long newOffset) {
        return new FrameDigest(index, digest, isComplete, newOffset);
    }

    /** The payload may extend beyond the limit of {@code bytes}. */
    public static FrameDigest digestPayload(int index, ByteBuffer bytes, long payloadIndex, long payloadBytes) {
        var builder = new Builder(index);
        builder.addPayload(bytes, payloadIndex, payloadBytes);
        return builder.build(payloadBytes <= bytes.limit() - payloadIndex);
    }
}
