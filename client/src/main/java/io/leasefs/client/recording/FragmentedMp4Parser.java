package io.leasefs.client.recording;

import com.google.protobuf.ByteString;
import io.leasefs.client.recording.EntryPoint.Replacement;
import io.leasefs.client.recording.Mp4Fragment.TimeRange;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ends of the fragments of an ISO base media file: the ends of the top-level boxes with which all samples that
 * a {@code moof} box lists have arrived. An MP4 without fragments is unstructured.
 */
final class FragmentedMp4Parser extends ElementParser {
    private static final Set<String> PARSED_TYPES = Set.of("ftyp", "moov", "moof");
    static final int FTYP = 0x66747970;
    static final int MOOV = 0x6D6F6F76;
    private static final int MOOF = 0x6D6F6F66;

    /**
     * If this many {@code moof} boxes follow one whose samples are still missing, the sample sizes of that box are
     * taken to be corrupt.
     */
    private static final int MAX_INTERLEAVED_FRAGMENT_COUNT = 16;

    /** Players reject a file that ends before its first video frame, so the first boundary waits for it this long. */
    private static final int MAX_FRAGMENT_COUNT_BEFORE_VIDEO = 8;

    private Mp4Movie movie = Mp4Movie.UNKNOWN;
    private ByteString fileType = ByteString.EMPTY;
    private String boxType = "";
    private long boxOffset;

    /** The stream offset that absolute offsets are relative to, or -1 if bytes are missing since then. */
    private long fileStartOffset = -1;

    /** The end of the samples that the {@code moof} boxes so far have listed. */
    private long dataEndOffset;

    private int incompleteFragmentCount;
    private int awaitedFragmentCount;
    private boolean hasMovie;
    private boolean isFragmented;
    private boolean isMediaDataExpected;

    /** A {@code mdat} box that precedes its {@code moof} box is not a boundary. */
    private boolean hasFragment;

    /** The last box has the size 0, which extends it to the end of the stream. */
    private boolean isLastBox;

    private long movieEndOffset;

    /** Of the last box, if that is a {@code moof} box with a key frame inside its fragment. */
    private @Nullable Mp4FragmentSplit split;

    private long splitBodyOffset;
    private long lastSequenceNumber;
    private final Map<Integer, Long> endTimesByTrackId = new HashMap<>();

    FragmentedMp4Parser(ScanResults results, long startOffset) {
        super(results, startOffset);
    }

    @Override
    public void resumeAtBoundary(long boundary) {
        // A header that ends with a moof box still expects its mdat box.
        super.resumeAtBoundary(boundary);
        dataEndOffset = 0;
    }

    @Override
    public ByteString createHeader(ByteString lastHeader) {
        return movie.emptyMovie().isEmpty() ? lastHeader : fileType.concat(movie.emptyMovie());
    }

    @Override
    public ContainerFormat getFormat() {
        return isSearching() ? ContainerFormat.UNSTRUCTURED : ContainerFormat.FRAGMENTED_MP4;
    }

    @Override
    public boolean isTruncated() {
        return isFragmented && !isSearching() && (isInsideElement() || isMediaDataExpected);
    }

    @Override
    void parseHeader(ByteBuffer headerBytes) {
        var box = new Mp4Box(headerBytes);
        if (headerBytes.limit() < Mp4Box.HEADER_BYTES || headerBytes.limit() < box.getHeaderBytes()) {
            return;
        }
        boxType = box.getType();
        boxOffset = getOffset() - box.getHeaderBytes();
        isFragmented |= boxType.equals("moof");
        boolean isMediaData = boxType.equals("mdat");
        isLastBox = isMediaData && box.getSize() == 0 && isMediaDataExpected && dataEndOffset > getOffset();
        long boxBytes = isLastBox ? dataEndOffset - boxOffset : box.getSize();
        long confirmedOffset = Math.max(results.getBoundary(), isMediaData ? dataEndOffset : 0);
        if (boxBytes < box.getHeaderBytes()
                || boxBytes > MAX_UNCONFIRMED_BYTES + confirmedOffset - boxOffset
                || boxType.chars().anyMatch(character -> character < ' ')
                || (isMediaData && !isFragmented)) {
            skipInvalidElement();
            return;
        }
        if (isMediaData) {
            results.addMediaElement(boxOffset, Integer.BYTES);
        }
        long bodyBytes = boxBytes - box.getHeaderBytes();
        readBody(bodyBytes, PARSED_TYPES.contains(boxType) && bodyBytes <= results.getMaxHeaderBytes() ? bodyBytes : 0);
    }

    @Override
    void endElement(ByteString element) {
        Mp4FragmentSplit lastSplit = split;
        split = null;
        switch (boxType) {
            case "ftyp" -> startFile(element);
            case "moov" -> parseMovie(new Mp4Box(ByteBuffer.wrap(element.toByteArray())));
            case "moof" -> parseFragment(new Mp4Box(ByteBuffer.wrap(element.toByteArray())));
            case "mdat" -> {
                if (lastSplit != null && getOffset() >= dataEndOffset) {
                    addInnerKeyFrame(lastSplit);
                }
                if (isMediaDataExpected || !hasFragment) {
                    endFragmentIfComplete();
                }
                if (isLastBox) {
                    skipDamage();
                }
            }
            case "mfra" -> {
                // This index has the offsets of the whole stream.
                results.replaceBytesAfterSplit(boxOffset + Integer.BYTES, ByteString.copyFromUtf8("free"));
                endFragmentIfComplete();
            }
            default -> {}
        }
    }

    @Override
    int matchSignature(long lastBytes) {
        int type = (int) lastBytes;
        return (type == MOOF || type == MOOV || type == FTYP) && lastBytes >>> 52 == 0 ? Mp4Box.HEADER_BYTES : 0;
    }

    @Override
    void skipDamage() {
        startSearch();
        split = null;
        fileStartOffset = isFragmented ? -1 : fileStartOffset;
        isMediaDataExpected = false;
        dataEndOffset = 0;
    }

    private void startFile(ByteString fileTypeBox) {
        if (hasMovie || hasFragment) {
            results.addStreamStart(boxOffset, boxOffset);
        }
        fileStartOffset = hasMovie || hasFragment ? boxOffset : startOffset;
        fileType = results.hasListener() ? fileTypeBox : ByteString.EMPTY;
        hasFragment = false;
        endTimesByTrackId.clear();
        isMediaDataExpected = false;
        dataEndOffset = 0;
    }

    private void parseMovie(Mp4Box box) {
        hasMovie = true;
        movieEndOffset = getOffset();
        isFragmented = !box.findBoxes("mvex").isEmpty();
        try {
            movie = isFragmented ? Mp4Movie.parseMovie(box, results.hasListener()) : Mp4Movie.UNKNOWN;
        } catch (IndexOutOfBoundsException error) {
            movie = Mp4Movie.UNKNOWN;
        }
        awaitedFragmentCount = movie.videoTrackId() == 0 ? 0 : MAX_FRAGMENT_COUNT_BEFORE_VIDEO;
    }

    private void parseFragment(Mp4Box box) {
        boolean isFirstOfFragment = !isMediaDataExpected;
        hasFragment = true;
        isMediaDataExpected = true;
        incompleteFragmentCount = isFirstOfFragment ? 0 : incompleteFragmentCount + 1;
        if (incompleteFragmentCount >= MAX_INTERLEAVED_FRAGMENT_COUNT) {
            dataEndOffset = 0;
        }
        awaitedFragmentCount = results.getBoundary() > movieEndOffset ? 0 : Math.max(0, awaitedFragmentCount - 1);
        Mp4Fragment fragment;
        try {
            fragment = new Mp4Fragment(
                    box, fileStartOffset < 0 ? -1 : boxOffset - fileStartOffset, movie, results.hasListener());
        } catch (BufferUnderflowException error) {
            // The next mdat box ends a fragment whose samples are unknown.
            results.addMediaElement(boxOffset, Integer.BYTES);
            return;
        }
        if (results.hasListener()) {
            checkContinuity(fragment);
        }
        results.addMediaElement(boxOffset, Integer.BYTES);
        if (fragment.hasVideoSample()) {
            awaitedFragmentCount = 0;
        }
        if (fragment.isRewritten()) {
            results.replaceBytes(boxOffset + box.getHeaderBytes(), ByteString.copyFrom(box.getBody()));
        }
        // The first fragment follows the stream's own header, and not a boundary.
        if (isFirstOfFragment
                && fragment.startsWithKeyFrame()
                && !movie.emptyMovie().isEmpty()
                && results.getBoundary() > movieEndOffset) {
            results.addKeyFrame(results.getBoundary(), createHeader(ByteString.EMPTY));
        }
        if (isFirstOfFragment
                && !fragment.startsWithKeyFrame()
                && !movie.emptyMovie().isEmpty()) {
            prepareSplit(box, fragment);
        }
        if (fragment.hasSamples()) {
            dataEndOffset = Math.max(dataEndOffset, boxOffset + fragment.getDataEnd());
            if (fragment.getDataEnd() <= 0) {
                endFragmentIfComplete();
            }
        }
    }

    /** Sequence numbers may advance by any step, and a variable frame rate skips time, so a gap must show in both. */
    private void checkContinuity(Mp4Fragment fragment) {
        boolean skipsTime = false;
        for (Map.Entry<Integer, TimeRange> entry :
                fragment.getTimeRangesByTrackId().entrySet()) {
            Long endTime =
                    endTimesByTrackId.put(entry.getKey(), entry.getValue().endTime());
            // Durations are rounded, and some muxers estimate that of a fragment's last sample.
            long duration = entry.getValue().endTime() - entry.getValue().startTime();
            skipsTime |= endTime != null && entry.getValue().startTime() - endTime > duration / 2;
        }
        if (skipsTime && fragment.getSequenceNumber() > lastSequenceNumber + 1) {
            results.addInvalidElement();
        }
        lastSequenceNumber = fragment.getSequenceNumber();
    }

    private void prepareSplit(Mp4Box box, Mp4Fragment fragment) {
        try {
            split = Mp4FragmentSplit.splitFragment(box, fragment);
            splitBodyOffset = boxOffset + box.getHeaderBytes();
        } catch (BufferUnderflowException error) {
            // A fragment with a damaged decode time has no entry point.
        }
    }

    /** The next file starts with the {@code mdat} box that has just ended. */
    private void addInnerKeyFrame(Mp4FragmentSplit fragmentSplit) {
        results.addEntryPoint(new EntryPoint(
                boxOffset,
                createHeader(ByteString.EMPTY).concat(fragmentSplit.secondBox()),
                false,
                getOffset(),
                fragmentSplit.firstBody().isEmpty()
                        ? null
                        : new Replacement(splitBodyOffset, fragmentSplit.firstBody())));
    }

    private void endFragmentIfComplete() {
        if (getOffset() >= dataEndOffset) {
            isMediaDataExpected = false;
            if (!hasFragment || awaitedFragmentCount == 0) {
                results.addBoundary(getOffset());
            }
        }
    }
}
