package io.leasefs.recorder.split;

import com.google.common.hash.Hashing;
import io.leasefs.media.matroska.MatroskaContainer;
import io.leasefs.media.mpegts.PacketLayout;
import io.leasefs.media.mpegts.TransportStreamContainer;
import io.leasefs.media.splice.FrameDigest;
import io.leasefs.protocol.wire.StoredKeyFrame;
import io.leasefs.recorder.spool.Spool;
import io.leasefs.recorder.wire.Checkpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Relates the spools of two receivers of one camera by the content of their key frames. Arrival times cannot do that: a receiver
 * that was paused gets old frames late.
 */
public final class KeyFrameMatcher {
    /** Bounds the reads of one search in a backlog. */
    private static final int MAX_NEW_DIGEST_COUNT = 64;

    private static final int SYNC_BYTE = 0x47;

    private final Spool spool;
    private final StreamSplitter splitter;
    private final TreeMap<Long, OptionalLong> digestsByOffset = new TreeMap<>();

    public KeyFrameMatcher(Spool spool, StreamSplitter splitter) {
        this.spool = spool;
        this.splitter = splitter;
    }

    /** Returns the key frame at the checkpoint, before which the cluster has the input. */
    public Optional<StoredKeyFrame> findStoredKeyFrame() throws IOException {
        Checkpoint checkpoint = spool.getProgress().getCheckpoint();
        long offset = checkpoint.getOffset();
        digestsByOffset.headMap(offset).clear();
        OptionalLong digest =
                checkpoint.getState() == Checkpoint.State.IN_FILE ? findDigest(offset) : OptionalLong.empty();
        if (digest.isEmpty()) {
            return Optional.empty();
        }
        long streamId = Hashing.murmur3_128()
                .newHasher()
                .putLong(spool.getRecorderId())
                .putLong(spool.getStreamStartOffset(offset))
                .hash()
                .asLong();
        return Optional.of(StoredKeyFrame.newBuilder()
                .setStreamId(streamId)
                .setDigest(digest.getAsLong())
                .build());
    }

    /**
     * Discards the input before the key frame that precedes the first one with {@code digest}, and returns whether there is one.
     * The extra group of pictures holds the audio that the other muxer may have placed after its key frame. No upload may run.
     */
    public boolean discardStoredInput(long digest) throws IOException {
        Checkpoint start = spool.getProgress().getCheckpoint();
        digestsByOffset.headMap(start.getOffset()).clear();
        int maxDigestCount = digestsByOffset.size() + MAX_NEW_DIGEST_COUNT;
        Checkpoint previous = start;
        for (Checkpoint entryPoint : splitter.getEntryPoints()) {
            if (findDigest(entryPoint.getOffset()).equals(OptionalLong.of(digest))) {
                if (previous.getOffset() > start.getOffset()) {
                    splitter.discardInputBefore(previous);
                }
                return true;
            }
            if (digestsByOffset.size() > maxDigestCount) {
                break;
            }
            previous = entryPoint;
        }
        return false;
    }

    private OptionalLong findDigest(long offset) throws IOException {
        OptionalLong digest = digestsByOffset.get(offset);
        if (digest != null) {
            return digest;
        }
        Spool.Gap gap = spool.findGap(offset + 1);
        long endOffset = gap == null ? spool.getEndOffset() : gap.startOffset();
        var input = ByteBuffer.allocate(Math.clamp(endOffset - offset, 0, FrameDigest.MAX_INPUT_BYTES));
        while (input.hasRemaining()) {
            spool.readBytes(offset + input.position(), input);
        }
        digest = digestFirstFrame(input.flip());
        if (digest.isPresent() || gap != null || input.capacity() == FrameDigest.MAX_INPUT_BYTES) {
            digestsByOffset.put(offset, digest);
        }
        return digest;
    }

    /** {@code input} is ffmpeg's MPEG-TS, or its Matroska with the video in track 1. */
    private static OptionalLong digestFirstFrame(ByteBuffer input) {
        List<FrameDigest> frames = input.hasRemaining() && input.get(0) == SYNC_BYTE
                ? TransportStreamContainer.digestFrames(input, PacketLayout.PLAIN)
                : MatroskaContainer.digestKeyFrames(input, 1);
        return frames.stream()
                .limit(1)
                .filter(FrameDigest::isComplete)
                .mapToLong(FrameDigest::digest)
                .findFirst();
    }
}
