package io.leasefs.gateway.mp4;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.leasefs.gateway.mp4.Mp4Boxes.Header;
import io.leasefs.gateway.mp4.Mp4Boxes.UnindexableException;
import io.leasefs.gateway.mp4.Mp4Index.Fragment;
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

    /** Bounds the work for a file of tiny boxes. A recording has one step per fragment. */
    private static final int MAX_STEP_COUNT = 250_000;

    /** The type of a moof box, and the header of the mfhd box with which it starts. */
    private static final byte[] FRAGMENT_SIGNATURE = "moof\0\0\0\20mfhd".getBytes(ISO_8859_1);

    /** A fragment with its media data, or any other top-level box. It may end after the scanned length. */
    private record Step(long endOffset, List<Mp4Track.Samples> samples) {}

    private final Mp4Indexer.FileReader file;
    private final long length;
    private final Map<Long, Step> stepsByOffset = new ConcurrentHashMap<>();

    FragmentScanner(Mp4Indexer.FileReader file, long length) {
        this.file = file;
        this.length = length;
    }

    /** Returns an index without fragments. */
    Mp4Index scanHeader() throws IOException, UnindexableException {
        long offset = 0;
        for (int boxCount = 0; boxCount < MAX_HEADER_BOX_COUNT; boxCount++) {
            Header header = Mp4Boxes.parseHeader(readBytes(offset, Mp4Boxes.MAX_HEADER_BYTES));
            if (header.type().equals("mdat") || header.boxBytes() > length - offset) {
                break;
            }
            if (header.type().equals("moov")) {
                ByteBuffer moov = getPayload(offset, header, ByteBuffer.allocate(0));
                List<Mp4Track> tracks = Mp4Track.parseMovie(moov);
                ByteString emptiedMovie = Mp4Track.removeSamples(moov) ? ByteString.copyFrom(moov) : ByteString.EMPTY;
                return new Mp4Index(tracks, offset + header.boxBytes(), emptiedMovie, ImmutableList.of());
            }
            offset += header.boxBytes();
        }
        throw new UnindexableException("the file does not start with a complete moov box");
    }

    Mp4Index extendIndex(Mp4Index index) throws IOException, UnindexableException {
        long offset = index.getEndOffset();
        scanPartsInParallel(index.getTracks(), offset);
        var fragments = ImmutableList.<Fragment>builder().addAll(index.getFragments());
        while (length - offset >= Mp4Boxes.MAX_HEADER_BYTES) {
            Step step = getStep(index.getTracks(), offset);
            if (step.endOffset() > length) {
                break;
            }
            if (!step.samples().isEmpty()) {
                fragments.add(new Fragment(step.endOffset(), step.samples()));
            }
            offset = step.endOffset();
        }
        return new Mp4Index(index.getTracks(), index.getHeaderLength(), index.getEmptiedMovie(), fragments.build());
    }

    private void scanPartsInParallel(List<Mp4Track> tracks, long startOffset) {
        long partBytes = Math.max(MIN_PART_BYTES, Math.ceilDiv(length - startOffset, MAX_THREAD_COUNT));
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (long offset = startOffset; offset < length; offset += partBytes) {
                long partOffset = offset;
                threads.execute(() -> scanPart(tracks, partOffset, Math.min(length, partOffset + partBytes)));
            }
        }
    }

    private void scanPart(List<Mp4Track> tracks, long startOffset, long endOffset) {
        try {
            long offset = findFragment(startOffset, Math.min(endOffset, startOffset + MAX_SEARCH_BYTES));
            while (offset >= 0 && offset < endOffset) {
                offset = getStep(tracks, offset).endOffset();
            }
        } catch (IOException | UnindexableException _) {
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

    private Step getStep(List<Mp4Track> tracks, long offset) throws IOException, UnindexableException {
        Step step = stepsByOffset.get(offset);
        if (step == null) {
            if (stepsByOffset.size() > MAX_STEP_COUNT) {
                throw new UnindexableException("the file has more than " + MAX_STEP_COUNT + " fragments or boxes");
            }
            step = readStep(tracks, offset);
            stepsByOffset.put(offset, step);
        }
        return step;
    }

    private Step readStep(List<Mp4Track> tracks, long offset) throws IOException, UnindexableException {
        ByteBuffer bytes = readBytes(offset, FIRST_READ_BYTES);
        Header header = Mp4Boxes.parseHeader(bytes);
        if (header.boxBytes() > length - offset - Mp4Boxes.MAX_HEADER_BYTES) {
            return new Step(Long.MAX_VALUE, List.of());
        }
        long endOffset = offset + header.boxBytes();
        if (header.type().equals("moov")) {
            // Its fragments have other tracks and times than those before it.
            throw new UnindexableException("a second stream starts at offset " + offset);
        }
        if (!header.type().equals("moof")) {
            return new Step(endOffset, List.of());
        }
        Header mediaData = Mp4Boxes.parseHeader(
                header.boxBytes() + Mp4Boxes.MAX_HEADER_BYTES <= bytes.limit()
                        ? bytes.slice((int) header.boxBytes(), Mp4Boxes.MAX_HEADER_BYTES)
                        : readBytes(endOffset, Mp4Boxes.MAX_HEADER_BYTES));
        if (!mediaData.type().equals("mdat")) {
            throw new UnindexableException("no mdat box follows the moof box at offset " + offset);
        }
        ByteBuffer moof = getPayload(offset, header, bytes);
        var allSamples = new ArrayList<Mp4Track.Samples>();
        for (Mp4Track track : tracks) {
            Mp4Track.Samples samples = track.parseFragment(offset, moof);
            if (samples != null) {
                allSamples.add(samples);
            }
        }
        return new Step(endOffset + Math.min(mediaData.boxBytes(), length), List.copyOf(allSamples));
    }

    private ByteBuffer getPayload(long offset, Header header, ByteBuffer knownBytes)
            throws IOException, UnindexableException {
        if (header.boxBytes() > MAX_PARSED_BOX_BYTES) {
            throw new UnindexableException("a %s box has %d bytes".formatted(header.type(), header.boxBytes()));
        }
        int boxBytes = (int) header.boxBytes();
        ByteBuffer box = boxBytes <= knownBytes.limit() ? knownBytes : readBytes(offset, boxBytes);
        return box.slice(header.headerBytes(), boxBytes - header.headerBytes());
    }

    private ByteBuffer readBytes(long offset, int maxBytes) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(length - offset, 0, maxBytes));
        file.readBytes(offset, bytes);
        return bytes.flip();
    }
}
