package io.leasefs.media;

import com.google.protobuf.ByteString;
import io.leasefs.media.EntryPoint.Replacement;
import io.leasefs.media.Mp4Fragment.Sample;
import io.leasefs.media.Mp4Fragment.TimeRange;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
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

    /** Read as a box size, text is at least this large, even if it starts with a tab or a line break. */
    private static final long MIN_TEXT_BOX_BYTES = 0x08000000;

    /** Text in a stream's header has no boundary within this distance, so that none falls inside the next box header. */
    private static final int MAX_HEADER_TEXT_BYTES = 64 << 10;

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

    /** The last {@code ftyp} box is followed by no {@code moof} or {@code mdat} box yet, and by no missing bytes. */
    private boolean isBeforeMediaData;

    /** The offset of the last text between {@code ftyp} and the first fragment, or -1. It is reset at that fragment. */
    private long headerTextOffset = -1;

    private long movieEndOffset;

    /** Of the last box, if that is a {@code moof} box with a key frame inside its fragment, or with leading frames. */
    private @Nullable Mp4FragmentSplit split;

    private long splitBodyOffset;

    /** The sum of the durations of the video samples so far. */
    private long videoEndTime;

    /** The offset of the last fragment's key frame from the end of its {@code moof} box, or -1. */
    private long keySampleOffset = -1;

    /** A key frame's entry point precedes its sample, so the earlier key frames predict this count. */
    private int recoveryFrameCount;

    private long lastSequenceNumber;
    private final Map<Integer, Long> endTimesByTrackId = new HashMap<>();

    FragmentedMp4Parser(ScanResults results, long startOffset) {
        super(results, startOffset);
    }

    @Override
    public void resumeAtBoundary(long boundary) {
        // A header that ends with a moof box still expects its mdat box.
        super.resumeAtBoundary(boundary);
        isBeforeMediaData = false;
        dataEndOffset = 0;
    }

    @Override
    public ByteString createHeader(ByteString lastHeader) {
        return movie.emptyMovie().isEmpty() ? lastHeader : fileType.concat(movie.emptyMovie());
    }

    @Override
    public ContainerFormat getFormat() {
        boolean isInHeaderText = headerTextOffset >= 0 && getOffset() - headerTextOffset <= MAX_HEADER_TEXT_BYTES;
        return isSearching() && !isInHeaderText ? ContainerFormat.UNSTRUCTURED : ContainerFormat.FRAGMENTED_MP4;
    }

    @Override
    public boolean isTruncated() {
        return !isSearching() && (isFragmented ? isInsideElement() || isMediaDataExpected : isInsideStreamHeader());
    }

    /** Returns whether the stream has no boundary, and ends before the box after {@code ftyp} or inside its first {@code moov}. */
    private boolean isInsideStreamHeader() {
        return !hasMovie && results.getBoundary() <= startOffset && (boxType.equals("ftyp") || boxType.equals("moov"));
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
        isBeforeMediaData &= !isMediaData && !boxType.equals("moof");
        boolean isText =
                !isMediaData && headerBytes.limit() == Mp4Box.HEADER_BYTES && box.getSize() >= MIN_TEXT_BOX_BYTES;
        if (isBeforeMediaData && isText) {
            headerTextOffset = boxOffset;
            skipInvalidElement();
            // Short text is followed by the first bytes of the next box.
            setSearchedBytes(headerBytes.getLong(0));
            return;
        }
        isLastBox = isMediaData && box.getSize() == 0 && isMediaDataExpected && dataEndOffset > getOffset();
        long boxBytes = isLastBox ? dataEndOffset - boxOffset : box.getSize();
        long confirmedOffset = Math.max(results.getBoundary(), isMediaData ? dataEndOffset : 0);
        if (boxBytes < box.getHeaderBytes()
                || (isText && !results.isVerifying())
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
        long collectedByteCount = isMediaData && keySampleOffset >= 0
                ? Math.min(bodyBytes, keySampleOffset + RecoveryPoints.SAMPLE_PREFIX_BYTES)
                : PARSED_TYPES.contains(boxType) ? bodyBytes : 0;
        readBody(bodyBytes, collectedByteCount <= results.getMaxHeaderBytes() ? collectedByteCount : 0);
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
                int frameCount = parseRecoveryFrameCount(element);
                if (frameCount > recoveryFrameCount) {
                    recoveryFrameCount = frameCount;
                    if (lastSplit == null) {
                        results.addWarning(SplitListener.Warning.DEPENDENT_KEY_FRAME, results.getBoundary());
                    }
                } else if (lastSplit != null && getOffset() >= dataEndOffset) {
                    addInnerKeyFrame(lastSplit);
                }
                keySampleOffset = -1;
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
        isBeforeMediaData = true;
        headerTextOffset = -1;
        endTimesByTrackId.clear();
        recoveryFrameCount = 0;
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

    /** A player stops at text in a header, so the first fragment starts another file, whose header lacks it. */
    private void splitAfterHeaderText() {
        if (headerTextOffset >= 0 && !movie.emptyMovie().isEmpty() && results.getBoundary() <= boxOffset) {
            results.addRequiredEntryPoint(new EntryPoint(boxOffset, createHeader(ByteString.EMPTY), false));
            movieEndOffset = boxOffset;
        }
        headerTextOffset = -1;
    }

    private void parseFragment(Mp4Box box) {
        splitAfterHeaderText();
        boolean isFirstOfFragment = !isMediaDataExpected;
        hasFragment = true;
        keySampleOffset = -1;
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
        findEntryPoint(box, fragment, isFirstOfFragment && !movie.emptyMovie().isEmpty());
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

    private void findEntryPoint(Mp4Box box, Mp4Fragment fragment, boolean mayStartFile) {
        long startOffset = results.getBoundary();
        // The first fragment follows the stream's own header, and not a boundary.
        boolean isKeyFragment = mayStartFile && fragment.startsWithKeyFrame() && startOffset > movieEndOffset;
        splitBodyOffset = boxOffset + box.getHeaderBytes();
        try {
            if (mayStartFile && !fragment.startsWithKeyFrame()) {
                split = Mp4FragmentSplit.splitFragment(box, fragment, results.allowsOverlap());
            } else if (isKeyFragment && results.allowsOverlap() && recoveryFrameCount == 0) {
                split = Mp4FragmentSplit.splitAfterLeadingFrames(box, fragment);
            }
        } catch (BufferUnderflowException | IndexOutOfBoundsException error) {
            // A damaged fragment is not divided.
        }
        boolean isEntryPoint = isKeyFragment && split == null;
        List<Sample> samples = fragment.getVideoSamples();
        long videoStartTime = videoEndTime;
        for (int index = 0; index < samples.size(); index++) {
            Sample sample = samples.get(index);
            results.addVideoFrame(
                    index == 0 && mayStartFile ? startOffset : boxOffset + sample.offset(),
                    videoStartTime + sample.presentationTime());
            if (index == 0 && isEntryPoint) {
                results.expectOverlap(startOffset, recoveryFrameCount);
            } else if (split != null
                    && sample.equals(split.keyFrame())
                    && (recoveryFrameCount > 0
                            || samples.stream()
                                    .skip(index)
                                    .allMatch(later -> later.presentationTime() <= sample.presentationTime()))) {
                // The overlap may end in a later fragment.
                results.expectOverlap(getOffset(), recoveryFrameCount);
            }
            videoEndTime += sample.duration();
        }
        if (isEntryPoint) {
            results.addKeyFrame(startOffset, createHeader(ByteString.EMPTY));
        }
        if (results.allowsOverlap() && !samples.isEmpty() && (split != null || fragment.startsWithKeyFrame())) {
            keySampleOffset = (split == null ? samples.get(0) : split.keyFrame()).offset()
                    - box.bytes().limit();
        }
    }

    private int parseRecoveryFrameCount(ByteString mediaData) {
        return keySampleOffset < 0 || keySampleOffset >= mediaData.size()
                ? 0
                : RecoveryPoints.parseSample(mediaData
                        .substring((int) keySampleOffset)
                        .asReadOnlyByteBuffer()
                        .slice());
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
