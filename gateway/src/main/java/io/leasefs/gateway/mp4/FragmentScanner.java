package io.leasefs.gateway.mp4;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.gateway.mp4.Mp4Index.Fragment;
import io.leasefs.gateway.mp4.Mp4Index.Samples;
import io.leasefs.media.mp4.MalformedMp4Exception;
import io.leasefs.media.mp4.Mp4Box;
import io.leasefs.media.mp4.Mp4Fragment;
import io.leasefs.media.mp4.Mp4Movie;
import io.leasefs.media.mp4.Mp4Track;
import io.leasefs.media.mp4.Sample;
import io.leasefs.media.mp4.TrackFragment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Finds the fragments in the first {@code length} bytes of a file, with one small read for each.
 *
 * <p>A box's offset is known only from the previous box, so the reads would be sequential. Therefore several threads
 * search parts of the file for the signature of a fragment, and follow the boxes from there. The sequential pass uses
 * their results only as a cache of its own reads, so a false signature cannot change the index.
 */
final class FragmentScanner {
    private static final int MAX_THREAD_COUNT = 16;
    private static final int MIN_PART_BYTES = 2 << 20;
    private static final int SEARCH_BLOCK_BYTES = 256 << 10;
    private static final int MAX_SEARCH_BYTES = 16 << 20;
    private static final int FIRST_READ_BYTES = 4096;
    private static final int MAX_PARSED_BOX_BYTES = 4 << 20;
    private static final int MAX_HEADER_BOX_COUNT = 16;
    private static final int MAX_TRACK_COUNT = 16;

    /** Bounds the work for a file of tiny boxes. A recording has one step per fragment. */
    private static final int MAX_STEP_COUNT = 250_000;

    /** The type of a moof box, and the header of the mfhd box with which it starts. */
    private static final byte[] FRAGMENT_SIGNATURE = "moof\0\0\0\20mfhd".getBytes(ISO_8859_1);

    /** A fragment with its media data, or any other top-level box. It may end after the scanned length. */
    private record Step(long endOffset, List<Samples> samples) {}

    private final Mp4Indexer.FileReader file;
    private final long length;
    private final Map<Long, Step> stepsByOffset = new ConcurrentHashMap<>();

    FragmentScanner(Mp4Indexer.FileReader file, long length) {
        this.file = file;
        this.length = length;
    }

    /** Returns an index without fragments. */
    Mp4Index scanHeader() throws IOException, MalformedMp4Exception {
        long offset = 0;
        for (int boxCount = 0; boxCount < MAX_HEADER_BOX_COUNT; boxCount++) {
            Mp4Box header = Mp4Box.parseHeader(readBytes(offset, Mp4Box.MAX_HEADER_BYTES));
            if (header.getType().equals("mdat") || header.getSize() > length - offset) {
                break;
            }
            if (header.getType().equals("moov")) {
                Mp4Box box = readBox(offset, header);
                Mp4Movie movie = Mp4Movie.parseMovie(box);
                if (movie.tracks().isEmpty() || movie.tracks().size() > MAX_TRACK_COUNT) {
                    throw new MalformedMp4Exception(
                            "the file has " + movie.tracks().size() + " tracks");
                }
                ByteString emptiedMovie = movie.hasSamples() ? ByteString.copyFrom(box.bytes()) : ByteString.EMPTY;
                return new Mp4Index(movie, offset + header.getSize(), emptiedMovie, ImmutableList.of());
            }
            offset += header.getSize();
        }
        throw new MalformedMp4Exception("the file does not start with a complete moov box");
    }

    /** Adds the fragments from {@code startOffset} on, which is the start of a box. */
    Mp4Index extendIndex(Mp4Index index, long startOffset) throws IOException, MalformedMp4Exception {
        long offset = startOffset;
        scanPartsInParallel(index.getMovie(), offset);
        var fragments = ImmutableList.<Fragment>builder().addAll(index.getFragments());
        while (length - offset >= Mp4Box.MAX_HEADER_BYTES) {
            Step step = getStep(index.getMovie(), offset);
            if (step.endOffset() > length) {
                break;
            }
            if (!step.samples().isEmpty()) {
                fragments.add(new Fragment(step.endOffset(), step.samples()));
            }
            offset = step.endOffset();
        }
        return new Mp4Index(index.getMovie(), index.getHeaderLength(), index.getEmptiedMovie(), fragments.build());
    }

    private void scanPartsInParallel(Mp4Movie movie, long startOffset) {
        long partBytes = Math.max(MIN_PART_BYTES, Math.ceilDiv(length - startOffset, MAX_THREAD_COUNT));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long offset = startOffset; offset < length; offset += partBytes) {
                long partOffset = offset;
                threads.execute(() -> scanPart(movie, partOffset, Math.min(length, partOffset + partBytes)));
            }
        }
    }

    private void scanPart(Mp4Movie movie, long startOffset, long endOffset) {
        try {
            long offset = findFragment(startOffset, Math.min(endOffset, startOffset + MAX_SEARCH_BYTES));
            while (offset >= 0 && offset < endOffset) {
                offset = getStep(movie, offset).endOffset();
            }
        } catch (IOException | MalformedMp4Exception _) {
            // The error can be ignored here. If the signature was a real fragment, the sequential pass reports the same
            // error.
        }
    }

    /** Returns -1 if it finds none. It misses a signature that spans two blocks, and finds the next one. */
    private long findFragment(long startOffset, long endOffset) throws IOException {
        for (long offset = startOffset; offset < endOffset; offset += SEARCH_BLOCK_BYTES) {
            int index = Bytes.indexOf(readBytes(offset, SEARCH_BLOCK_BYTES).array(), FRAGMENT_SIGNATURE);
            if (index >= 0) {
                return offset + index - 4;
            }
        }
        return -1;
    }

    private Step getStep(Mp4Movie movie, long offset) throws IOException, MalformedMp4Exception {
        Step step = stepsByOffset.get(offset);
        if (step == null) {
            if (stepsByOffset.size() > MAX_STEP_COUNT) {
                throw new MalformedMp4Exception("the file has more than " + MAX_STEP_COUNT + " fragments or boxes");
            }
            step = readStep(movie, offset);
            stepsByOffset.put(offset, step);
        }
        return step;
    }

    private Step readStep(Mp4Movie movie, long offset) throws IOException, MalformedMp4Exception {
        ByteBuffer bytes = readBytes(offset, FIRST_READ_BYTES);
        Mp4Box header = Mp4Box.parseHeader(bytes);
        if (header.getSize() > length - offset - Mp4Box.MAX_HEADER_BYTES) {
            return new Step(Long.MAX_VALUE, List.of());
        }
        long endOffset = offset + header.getSize();
        if (header.getType().equals("moov")) {
            // Its fragments have other tracks and times than those before it.
            throw new MalformedMp4Exception("a second stream starts at offset " + offset);
        }
        if (!header.getType().equals("moof")) {
            return new Step(endOffset, List.of());
        }
        Mp4Box mediaData = Mp4Box.parseHeader(
                header.getSize() + Mp4Box.MAX_HEADER_BYTES <= bytes.limit()
                        ? bytes.slice((int) header.getSize(), Mp4Box.MAX_HEADER_BYTES)
                        : readBytes(endOffset, Mp4Box.MAX_HEADER_BYTES));
        if (!mediaData.getType().equals("mdat")) {
            throw new MalformedMp4Exception("no mdat box follows the moof box at offset " + offset);
        }
        var fragment = new Mp4Fragment(readBox(offset, header), offset, movie);
        return new Step(endOffset + Math.min(mediaData.getSize(), length), summarizeTracks(movie, fragment, offset));
    }

    private static List<Samples> summarizeTracks(Mp4Movie movie, Mp4Fragment fragment, long offset)
            throws MalformedMp4Exception {
        if (fragment.getTracks().stream().anyMatch(track -> track.hasAbsoluteOffsets() || !track.hasStartTime())) {
            throw new MalformedMp4Exception(
                    "the fragment at offset " + offset + " has absolute offsets, or no decoding time");
        }
        var allSamples = new ArrayList<Samples>();
        for (Mp4Track track : movie.tracks()) {
            List<TrackFragment> parts = fragment.findTracks(track.id());
            if (!parts.isEmpty()) {
                TrackFragment part = parts.getFirst();
                Sample keyFrame = part.findFirstKeyFrame();
                allSamples.add(new Samples(
                        track.id(),
                        offset,
                        part.getStartTime(),
                        part.getEndTime(),
                        part.startsWithKeyFrame(),
                        keyFrame == null ? Mp4Index.NO_KEY_FRAME : keyFrame.getPresentationTime()));
            }
        }
        return List.copyOf(allSamples);
    }

    /** Reads the rest of the box, unless {@code start} has it. */
    private Mp4Box readBox(long offset, Mp4Box start) throws IOException, MalformedMp4Exception {
        if (start.getSize() > MAX_PARSED_BOX_BYTES) {
            throw new MalformedMp4Exception("a %s box has %d bytes".formatted(start.getType(), start.getSize()));
        }
        int boxBytes = (int) start.getSize();
        return new Mp4Box(
                boxBytes <= start.bytes().limit() ? start.bytes().slice(0, boxBytes) : readBytes(offset, boxBytes));
    }

    private ByteBuffer readBytes(long offset, int maxBytes) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(length - offset, 0, maxBytes));
        file.readBytes(offset, bytes);
        return bytes.flip();
    }
}
