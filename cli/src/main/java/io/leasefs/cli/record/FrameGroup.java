package io.leasefs.cli.record;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.leasefs.cli.wire.SegmentRecord;
import io.leasefs.cli.wire.SpoolPosition;
import io.leasefs.client.recording.EntryPoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The spooled input from one key frame to the next.
 *
 * <p>Two recorders of one camera have different offsets, timestamps and container bytes, but the same compressed video.
 * So a group is identified by a <i>sample</i>: 8-byte pieces from its first bytes, most of which the other recorder's
 * group contains too. That needs no knowledge of the container or codec.
 *
 * @param start where a file can start whose first key frame is this group's
 * @param frameSizes the low two bytes of the size of each video frame. They prove that the other recorder has the frames.
 */
record FrameGroup(SpoolPosition start, long keyFrameOffset, long endOffset, ByteString frameSizes) {
    static final int SAMPLED_BYTES = 16 << 10;

    /** In fewer bytes, the headers that all groups share could make up most of a sample. */
    private static final int MIN_SAMPLED_BYTES = 4 << 10;

    private static final int SEARCHED_BYTES = 4 * SAMPLED_BYTES;
    private static final int PIECE_COUNT = 16;
    static final int SAMPLE_BYTES = PIECE_COUNT * Long.BYTES;

    /** Padding and tables repeat their bytes, and compressed video rarely does. */
    private static final int MIN_DISTINCT_BYTES_PER_PIECE = Long.BYTES - 1;

    /** Returns the groups of {@code segments} from their checkpoints on. It stops at {@code maxOffset}. */
    static List<FrameGroup> listGroups(SpoolLog log, List<Segment> segments, long maxOffset) throws IOException {
        var groups = new ArrayList<FrameGroup>();
        for (Segment segment : segments) {
            SegmentRecord record = segment.record;
            long endOffset = Math.min(maxOffset, record.hasEndOffset() ? record.getEndOffset() : log.getEndOffset());
            var scanner = new SegmentScanner(record);
            var sizesByOffset = new TreeMap<Long, Long>();
            scanner.collectFrameSizes(sizesByOffset);
            var entryPoints = new ArrayList<EntryPoint>();
            while (scanner.getOffset() < endOffset && scanner.scanStoredBytes(log)) {
                entryPoints.addAll(scanner.drainEntryPoints());
            }
            SpoolPosition start = record.getCheckpoint();
            long keyFrameOffset = start.getHeader().isEmpty() ? scanner.getFirstKeyFrameOffset() : start.getOffset();
            for (EntryPoint entryPoint : entryPoints) {
                if (entryPoint.offset() < endOffset
                        && !entryPoint.isStreamStart()
                        && entryPoint.previousEndOffset() == entryPoint.offset()) {
                    addGroup(groups, start, keyFrameOffset, entryPoint.offset(), sizesByOffset);
                    start = SegmentScanner.convertToPosition(entryPoint);
                    keyFrameOffset = entryPoint.offset();
                }
            }
            addGroup(groups, start, keyFrameOffset, endOffset, sizesByOffset);
        }
        return groups;
    }

    /** Returns the group that {@code sample} identifies. Several matches, as in a still test picture, identify none. */
    static Optional<FrameGroup> findGroup(SpoolLog log, List<FrameGroup> groups, ByteString sample) throws IOException {
        var matches = new ArrayList<FrameGroup>();
        for (FrameGroup group : groups) {
            if (group.containsSample(log, sample, false)) {
                matches.add(group);
            }
        }
        return matches.size() == 1 ? Optional.of(matches.getFirst()) : Optional.empty();
    }

    /** Returns {@link #SAMPLE_BYTES} bytes. Unused pieces are 0, and all are if the group is too small to be identified. */
    ByteString takeSample(SpoolLog log) throws IOException {
        ByteBuffer bytes = readFirstBytes(log, SAMPLED_BYTES);
        if (bytes.limit() < MIN_SAMPLED_BYTES) {
            return ByteString.copyFrom(new byte[SAMPLE_BYTES]);
        }
        var pieces = new LinkedHashSet<ByteString>();
        for (int index = 0; index < PIECE_COUNT; index++) {
            byte[] piece = Longs.toByteArray(bytes.getLong(bytes.limit() * (2 * index + 1) / (2 * PIECE_COUNT)));
            if (Bytes.asList(piece).stream().distinct().count() >= MIN_DISTINCT_BYTES_PER_PIECE) {
                pieces.add(ByteString.copyFrom(piece));
            }
        }
        ByteString sample = pieces.size() < PIECE_COUNT / 2 ? ByteString.EMPTY : ByteString.copyFrom(pieces);
        return ByteString.copyFrom(Arrays.copyOf(sample.toByteArray(), SAMPLE_BYTES));
    }

    /** Returns whether a group with the same key frame and {@code otherFrameSizes} has every frame of this one. */
    boolean isCoveredBy(ByteString otherFrameSizes) {
        return !frameSizes.isEmpty() && otherFrameSizes.startsWith(frameSizes);
    }

    /** @param mayBeCut whether the input ends inside this group, which may therefore lack the later pieces */
    boolean containsSample(SpoolLog log, ByteString sample, boolean mayBeCut) throws IOException {
        byte[] bytes = readFirstBytes(log, SEARCHED_BYTES).array();
        int pieceCount = 0;
        int foundCount = 0;
        for (int index = 0; index < sample.size(); index += Long.BYTES) {
            byte[] piece = sample.substring(index, index + Long.BYTES).toByteArray();
            if (Longs.fromByteArray(piece) != 0) {
                pieceCount++;
                foundCount += Bytes.indexOf(bytes, piece) >= 0 ? 1 : 0;
            }
        }
        int expectedCount = mayBeCut ? pieceCount * Math.min(bytes.length, SAMPLED_BYTES) / SAMPLED_BYTES : pieceCount;
        return foundCount > Math.max(1, expectedCount / 2);
    }

    private ByteBuffer readFirstBytes(SpoolLog log, int maxByteCount) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(maxByteCount, endOffset - keyFrameOffset));
        log.readBytes(keyFrameOffset, bytes);
        return bytes.flip();
    }

    private static void addGroup(
            List<FrameGroup> groups,
            SpoolPosition start,
            long keyFrameOffset,
            long endOffset,
            NavigableMap<Long, Long> sizesByOffset) {
        if (keyFrameOffset >= start.getOffset() && keyFrameOffset < endOffset) {
            Collection<Long> sizes =
                    sizesByOffset.subMap(keyFrameOffset, endOffset).values();
            ByteBuffer frameSizes = ByteBuffer.allocate(sizes.size() * Short.BYTES);
            sizes.forEach(size -> frameSizes.putShort(size.shortValue()));
            groups.add(new FrameGroup(start, keyFrameOffset, endOffset, ByteString.copyFrom(frameSizes.array())));
        }
    }
}
