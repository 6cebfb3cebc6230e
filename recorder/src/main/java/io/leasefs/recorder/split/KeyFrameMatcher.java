package io.leasefs.recorder.split;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import io.leasefs.media.matroska.MatroskaContainer;
import io.leasefs.media.matroska.MatroskaFrameSum;
import io.leasefs.media.mpegts.PacketLayout;
import io.leasefs.media.mpegts.TransportFrameSum;
import io.leasefs.media.mpegts.TransportStreamContainer;
import io.leasefs.media.splice.FrameDigest;
import io.leasefs.media.splice.FrameSum;
import io.leasefs.protocol.wire.StoredKeyFrame;
import io.leasefs.recorder.split.AudioMatcher.Mark;
import io.leasefs.recorder.spool.Spool;
import io.leasefs.recorder.wire.Checkpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Relates the spools of two receivers of one camera by the content of their frames. Arrival times cannot do that: a receiver that
 * was paused gets old frames late.
 *
 * <p>Invariant: a standby discards the input between two key frames only if the writer has stored both, and the {@link FrameSum}
 * between them is equal for the two. Equal key frames alone do not show a hole in the writer's input. The {@link AudioMatcher}
 * must also have proven the audio.
 */
public final class KeyFrameMatcher {
    /** What a standby learns from a report of the writer. */
    public enum Match {
        /** The spool does not have the reported key frame. */
        NONE,
        /** The cluster has all frames before that key frame. */
        PROVEN,
        /** The cluster has the video before that key frame, and a later report may prove the audio. */
        PENDING,
        /** The cluster may lack frames before that key frame. */
        UNPROVEN
    }

    private static final int MAX_REPORTED_KEY_FRAME_COUNT = 32;
    private static final int MAX_WRITER_KEY_FRAME_COUNT = 256;

    /** A report covers the key frames of this many flushes, because a later report can overtake it. */
    private static final int REPORTED_CHECKPOINT_COUNT = 3;

    /** The proof of the audio can lag by a report or two, because a muxer delays the audio. */
    private static final int MAX_STALLED_REPORT_COUNT = 3;

    private static final int READ_BYTES = 64 << 10;
    private static final int SYNC_BYTE = 0x47;

    private final Spool spool;
    private final StreamSplitter splitter;
    private final TreeMap<Long, OptionalLong> digestsByOffset = new TreeMap<>();

    /** For each key frame, the sum of the frames before it. */
    private final TreeMap<Long, Long> sumsByOffset = new TreeMap<>();

    private final TreeMap<Long, Mark> audioMarksByOffset = new TreeMap<>();
    private final LinkedHashMap<Long, Mark> writerMarksByDigest = new LinkedHashMap<>();
    private final AudioMatcher audio = new AudioMatcher();
    private final ArrayDeque<Long> checkpointOffsets = new ArrayDeque<>();
    private final LinkedHashMap<Long, Long> writerSumsByDigest = new LinkedHashMap<>();

    /** The writer's sum minus the own one, at the first key frame from {@link #anchorOffset} on. */
    private long sumDifference;

    private long anchorOffset = -1;
    private long unprovenEndOffset;

    /** The consecutive reports that have proven video, but no further audio. */
    private int stalledReportCount;

    public KeyFrameMatcher(Spool spool, StreamSplitter splitter) {
        this.spool = spool;
        this.splitter = splitter;
    }

    /** Adds the frames up to the last scanned key frame to the sums. It must precede each upload, which deletes input. */
    public void updateSums() throws IOException {
        long checkpointOffset = getCheckpointOffset();
        if (checkpointOffsets.isEmpty() || checkpointOffsets.getLast() != checkpointOffset) {
            checkpointOffsets.add(checkpointOffset);
            if (checkpointOffsets.size() > REPORTED_CHECKPOINT_COUNT + 1) {
                checkpointOffsets.removeFirst();
            }
            sumsByOffset.headMap(checkpointOffsets.getFirst()).clear();
            digestsByOffset.headMap(checkpointOffsets.getFirst()).clear();
            audioMarksByOffset.headMap(checkpointOffsets.getFirst()).clear();
            audio.removeFramesBefore(checkpointOffsets.getFirst());
        }
        for (Checkpoint entryPoint : splitter.getEntryPoints()) {
            long offset = entryPoint.getOffset();
            Map.Entry<Long, Long> last = sumsByOffset.lastEntry();
            if (last != null && offset <= last.getKey()) {
                continue;
            }
            if (last == null || last.getKey() < checkpointOffset) {
                putSum(offset, hashPosition(offset));
                continue;
            }
            var _ = findDigest(last.getKey());
            Spool.Gap gap = spool.findGap(last.getKey() + 1);
            boolean hasGap = gap != null && gap.startOffset() <= offset;
            putSum(offset, hasGap ? hashPosition(offset) : last.getValue() + sumFrames(last.getKey(), offset));
        }
    }

    private void putSum(long offset, long sum) {
        sumsByOffset.put(offset, sum);
        audioMarksByOffset.put(offset, audio.getMark());
    }

    /** Returns whether the spool holds input that a report has shown to be {@link Match#UNPROVEN}. */
    public boolean hasUnprovenInput() {
        return getCheckpointOffset() < unprovenEndOffset;
    }

    /** Returns the key frame at the checkpoint, before which the cluster has the input. */
    public Optional<StoredKeyFrame> findStoredKeyFrame() throws IOException {
        Checkpoint checkpoint = spool.getProgress().getCheckpoint();
        long offset = checkpoint.getOffset();
        if (checkpoint.getState() != Checkpoint.State.IN_FILE
                || !sumsByOffset.containsKey(offset)
                || findDigest(offset).isEmpty()) {
            return Optional.empty();
        }
        StoredKeyFrame.Builder report = StoredKeyFrame.newBuilder()
                .setStreamId(hashPosition(spool.getStreamStartOffset(offset)))
                .setDigest(findDigest(offset).getAsLong());
        NavigableMap<Long, Long> storedSums = sumsByOffset.headMap(offset, true);
        for (Map.Entry<Long, Long> sum :
                Iterables.skip(storedSums.entrySet(), Math.max(0, storedSums.size() - MAX_REPORTED_KEY_FRAME_COUNT))) {
            Mark mark = requireNonNull(audioMarksByOffset.get(sum.getKey()));
            digestsByOffset
                    .getOrDefault(sum.getKey(), OptionalLong.empty())
                    .ifPresent(digest -> report.addRecentDigests(digest)
                            .addFrameSums(sum.getValue())
                            .addAudioDigests(mark.digest())
                            .addAudioSums(mark.sum()));
        }
        return Optional.of(report.build());
    }

    /** Keeps the sums of {@code report} for later calls of {@link #discardStoredInput}. */
    public void recordReport(StoredKeyFrame report) {
        for (int index = 0; index < Math.min(report.getRecentDigestsCount(), report.getFrameSumsCount()); index++) {
            writerSumsByDigest.putLast(report.getRecentDigests(index), report.getFrameSums(index));
            if (index < Math.min(report.getAudioDigestsCount(), report.getAudioSumsCount())) {
                writerMarksByDigest.putLast(
                        report.getRecentDigests(index),
                        new Mark(report.getAudioDigests(index), report.getAudioSums(index)));
            }
            if (writerSumsByDigest.size() > MAX_WRITER_KEY_FRAME_COUNT) {
                writerMarksByDigest.remove(writerSumsByDigest.pollFirstEntry().getKey());
            }
        }
    }

    /**
     * If the input up to the key frame with {@code digest} is proven, discards it up to the key frame before that one. The extra
     * group of pictures holds the audio that the other muxer may have placed after its key frame. No upload may run.
     */
    public Match discardStoredInput(long digest) throws IOException {
        updateSums();
        long startOffset = getCheckpointOffset();
        if (anchorOffset != startOffset) {
            findAnchor(startOffset);
        }
        Long writerSum = anchorOffset == startOffset ? writerSumsByDigest.get(digest) : null;
        long audioEndOffset = writerSum == null ? startOffset : findAudioEndOffset(startOffset);
        Checkpoint previous = null;
        boolean isAudioLagging = false;
        long matchOffset = -1;
        for (Checkpoint entryPoint : splitter.getEntryPoints()) {
            long offset = entryPoint.getOffset();
            if (findDigest(offset).equals(OptionalLong.of(digest))) {
                if (writerSum != null && Long.valueOf(writerSum - sumDifference).equals(sumsByOffset.get(offset))) {
                    if (previous != null && previous.getOffset() > startOffset) {
                        splitter.discardInputBefore(previous);
                        anchorOffset = previous.getOffset();
                        isAudioLagging = false;
                    }
                    stalledReportCount = isAudioLagging ? stalledReportCount + 1 : 0;
                    if (stalledReportCount < MAX_STALLED_REPORT_COUNT) {
                        return isAudioLagging ? Match.PENDING : Match.PROVEN;
                    }
                }
                matchOffset = offset;
            }
            isAudioLagging = offset > audioEndOffset;
            previous = isAudioLagging ? previous : entryPoint;
        }
        unprovenEndOffset = Math.max(unprovenEndOffset, matchOffset);
        return matchOffset < 0 ? Match.NONE : Match.UNPROVEN;
    }

    /** Returns the offset up to which the writer has the audio. The proof of the video must have its anchor at {@code startOffset}. */
    private long findAudioEndOffset(long startOffset) {
        // At the start of the input, the audio before the first key frame is unknown, so the mark of the second one
        // also counts.
        Long firstOffset = sumsByOffset.ceilingKey(startOffset);
        Long lastOffset = startOffset == 0 && firstOffset != null ? sumsByOffset.higherKey(firstOffset) : firstOffset;
        var anchorMarks = new ArrayList<Mark>();
        for (long offset :
                sumsByOffset.headMap(lastOffset == null ? 0 : lastOffset, true).keySet()) {
            OptionalLong digest = digestsByOffset.getOrDefault(offset, OptionalLong.empty());
            Mark mark = digest.isEmpty() ? null : writerMarksByDigest.get(digest.getAsLong());
            if (mark != null) {
                anchorMarks.add(mark);
            }
        }
        audio.findAnchor(startOffset, anchorMarks);
        return audio.findProvenEndOffset(startOffset, writerMarksByDigest.values());
    }

    /** A proof starts at the spool's first frame, which the writer must have reported as a key frame. */
    private void findAnchor(long startOffset) throws IOException {
        // At the start of the input, only the header precedes the first key frame.
        Map.Entry<Long, Long> first = sumsByOffset.ceilingEntry(startOffset);
        if (first == null || (startOffset > 0 && first.getKey() > startOffset)) {
            return;
        }
        OptionalLong digest = findDigest(first.getKey());
        Long writerSum = digest.isEmpty() ? null : writerSumsByDigest.get(digest.getAsLong());
        if (writerSum != null) {
            anchorOffset = startOffset;
            sumDifference = writerSum - first.getValue();
            stalledReportCount = 0;
            audio.clearAnchor();
        }
    }

    private long getCheckpointOffset() {
        return spool.getProgress().getCheckpoint().getOffset();
    }

    /** It also adds the audio to {@link #audio}. */
    private long sumFrames(long startOffset, long endOffset) throws IOException {
        var block = ByteBuffer.allocate((int) Math.min(READ_BYTES, endOffset - startOffset));
        FrameSum sum = null;
        for (long offset = startOffset; offset < endOffset; block.compact()) {
            int startIndex = block.position();
            spool.readBytes(offset, block.limit((int) Math.min(block.capacity(), startIndex + endOffset - offset)));
            offset += block.position() - startIndex;
            if (sum == null) {
                sum = block.get(0) == SYNC_BYTE ? new TransportFrameSum() : new MatroskaFrameSum();
            }
            sum.addBytes(block.flip());
        }
        audio.addFrames(startOffset, requireNonNull(sum).finishAudioFrame());
        return sum.finishFrame();
    }

    /** Returns a value that no other spool or offset has. As a sum it prevents any proof across {@code offset}. */
    private long hashPosition(long offset) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(spool.getRecorderId())
                .putLong(offset)
                .hash()
                .asLong();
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
