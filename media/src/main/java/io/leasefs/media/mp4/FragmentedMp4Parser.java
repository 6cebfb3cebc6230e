package io.leasefs.media.mp4;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.leasefs.media.codec.FrameHeaders;
import io.leasefs.media.codec.KeyFrameType;
import io.leasefs.media.parser.ElementParser;
import io.leasefs.media.parser.KeyFrame;
import io.leasefs.media.parser.Match;
import io.leasefs.media.parser.ParserListener;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.scan.EntryPoint;
import io.leasefs.media.scan.Problem;
import io.leasefs.media.scan.Replacement;
import io.leasefs.media.scan.ScanPosition;
import io.leasefs.media.time.CaptureTimer;
import io.leasefs.media.time.Continuity;
import io.leasefs.media.time.PrimaryFrame;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ends of the fragments of an ISO base media file: the ends of the top-level boxes with which all samples that a {@code moof}
 * box lists have arrived. The samples of an MP4 without fragments are invalid.
 */
public final class FragmentedMp4Parser extends ElementParser {
    /**
     * The key frame of the current fragment, which is reported once its sample has arrived.
     *
     * @param split null if the fragment starts with the key frame
     * @param fragmentBodyOffset the start of the body of the {@code moof} box
     * @param fragmentEndOffset the end of the {@code moof} box
     */
    private record KeySample(
            long sampleOffset,
            long sampleBytes,
            long fragmentBodyOffset,
            long fragmentEndOffset,
            @Nullable Mp4FragmentSplit split) {}

    private static final Set<String> PARSED_TYPES = Set.of("ftyp", "moov", "moof");

    /** Applies to all boxes except {@code mdat}. */
    private static final int MAX_BOX_BYTES = 16 << 20;

    /** If this many {@code moof} boxes follow one whose samples are still missing, the sample sizes of that box are corrupt. */
    private static final int MAX_INTERLEAVED_FRAGMENT_COUNT = 16;

    private static final int MAX_FRAGMENT_COUNT_BEFORE_VIDEO = 8;
    private static final long MAX_BUFFERED_MILLIS = 600_000;
    private static final long ASSUMED_FRAME_MILLIS = 40;

    private Mp4Movie movie = Mp4Movie.UNKNOWN;
    private ByteString fileType = ByteString.EMPTY;

    /** The {@code moov} box without the samples that it lists itself. */
    private ByteString emptyMovie = ByteString.EMPTY;

    /** The first video track, or 0. */
    private long videoTrackId;

    private String boxType = "";
    private long boxOffset;
    private long streamStartOffset = -1;

    /** The end of the last fragment or header. The next fragment includes the boxes from here to its {@code moof} box. */
    private long unitOffset;

    /** The end of the samples that the {@code moof} boxes so far have listed. */
    private long dataEndOffset;

    private long timedUnitOffset = -1;
    private long primaryEndTime;
    private int incompleteFragmentCount;
    private boolean hasMovie;
    private boolean isFragmented;
    private boolean isMediaDataExpected;

    /** A {@code mdat} box that precedes its {@code moof} box is not a boundary. */
    private boolean hasFragment;

    private @Nullable KeySample keySample;

    public FragmentedMp4Parser(ParserListener listener) {
        super(listener, MAX_FRAGMENT_COUNT_BEFORE_VIDEO);
    }

    @Override
    public ContainerFormat getFormat() {
        return ContainerFormat.FRAGMENTED_MP4;
    }

    @Override
    public void startParsing(long offset, boolean isStreamStart) {
        super.startParsing(offset, isStreamStart);
        isMediaDataExpected = false;
        startUnit(offset, isStreamStart ? offset : -1);
    }

    @Override
    public void resumeAtBoundary(long offset, long startOffset) {
        // A header that ends with a moof box still expects its mdat box.
        super.resumeAtBoundary(offset, startOffset);
        hasFragment = true;
        startUnit(offset, startOffset);
    }

    @Override
    public void endParsing(boolean isComplete) {
        // Boxes without samples can follow the last fragment.
        if (hasFragment && !isMediaDataExpected && !isInsideElement() && !isBeforeFirstFrame()) {
            listener.addBoundary(getOffset());
        }
    }

    @Override
    public Match containsSignature(ContainerFormat signatureFormat, ByteBuffer bytes, int index, long offset) {
        return Match.NO;
    }

    @Override
    public ByteString createHeader() {
        return fileType.concat(emptyMovie);
    }

    @Override
    public long getStreamStartOffset() {
        return streamStartOffset;
    }

    @Override
    public boolean isTruncated(int unconsumedBytes) {
        return isFragmented
                ? unconsumedBytes > 0 || isInsideElement() || isMediaDataExpected
                : isBeforeFirstFrame() && !hasMovie && (boxType.equals("ftyp") || boxType.equals("moov"));
    }

    @Override
    protected Match parseHeader(ByteBuffer bytes) {
        var box = new Mp4Box(bytes);
        if (!box.hasHeader()) {
            return Match.NEEDS_MORE_BYTES;
        }
        String type = box.getType();
        boolean isMediaData = type.equals("mdat");
        if (isMediaData && !isFragmented) {
            listener.addProblem(new Problem(
                    Problem.Kind.UNSUPPORTED_FORMAT,
                    getOffset(),
                    "the input is MP4 or MOV without fragments, which cannot be cut; use ffmpeg's"
                            + " -f mp4 -movflags frag_keyframe+empty_moov+default_base_moof, or -f matroska"));
            return Match.NO;
        }
        // The size 0 extends a box to the end of the stream, which is the end of its samples.
        long boxBytes = isMediaData && box.getSize() == 0 ? dataEndOffset - getOffset() : box.getSize();
        long maxBoxBytes = MAX_UNCONFIRMED_BYTES + Math.max(unitOffset, dataEndOffset) - getOffset();
        boolean startsOtherStream = (type.equals("ftyp") && !boxType.isEmpty()) || (type.equals("moov") && hasMovie);
        if (boxBytes < box.getHeaderBytes()
                || boxBytes > maxBoxBytes
                || (!isMediaData && boxBytes > MAX_BOX_BYTES)
                || startsOtherStream
                || type.chars().anyMatch(character -> character < ' ' || character > '~')) {
            return Match.NO;
        }
        boxType = type;
        boxOffset = getOffset();
        isFragmented |= type.equals("moof");
        if (isMediaData && keySample != null && keySample.sampleOffset >= boxOffset) {
            readElement(
                    boxBytes,
                    keySample.sampleOffset - boxOffset,
                    Math.min(keySample.sampleBytes, FrameHeaders.PREFIX_BYTES));
        } else {
            boolean isParsed = PARSED_TYPES.contains(type) && boxBytes <= listener.getMaxHeaderBytes();
            readElement(boxBytes, 0, isParsed ? boxBytes : box.getHeaderBytes());
        }
        return Match.YES;
    }

    @Override
    protected void endElement(ByteString collectedPart) {
        switch (boxType) {
            case "ftyp" -> fileType = listener.needsKeyFrames() ? collectedPart : ByteString.EMPTY;
            case "moov" -> parseMovie(new Mp4Box(ByteBuffer.wrap(collectedPart.toByteArray())));
            case "moof" -> parseFragment(new Mp4Box(ByteBuffer.wrap(collectedPart.toByteArray())));
            case "mdat" -> endMediaData(collectedPart);
            case "mfra" -> {
                // This index has the offsets of the whole stream.
                listener.addReplacement(
                        new Replacement(boxOffset + Integer.BYTES, ByteString.copyFromUtf8("free"), true));
                endFragmentIfComplete();
            }
            default -> {}
        }
    }

    /** Returns whether a {@code moov} box would start another stream. */
    public boolean hasMovie() {
        return hasMovie;
    }

    private void startUnit(long offset, long startOffset) {
        streamStartOffset = startOffset;
        unitOffset = offset;
        dataEndOffset = 0;
        keySample = null;
    }

    private void parseMovie(Mp4Box box) {
        hasMovie = true;
        unitOffset = getOffset();
        isFragmented = !box.findBoxes("mvex").isEmpty();
        try {
            movie = Mp4Movie.parseMovie(box);
            emptyMovie = listener.needsKeyFrames() ? ByteString.copyFrom(box.bytes()) : ByteString.EMPTY;
        } catch (MalformedMp4Exception error) {
            // The next mdat or moof box reports that the header is unusable.
        }
        List<Mp4Track> videoTracks =
                movie.tracks().stream().filter(track -> track.codec().isVideo()).toList();
        videoTrackId = videoTracks.isEmpty() ? 0 : videoTracks.get(0).id();
        listener.endHeader(getOffset());
        listener.setVideoTracks(videoTracks.stream().map(Mp4Track::id).toList(), Set.of("MP4"));
    }

    /** Returns an empty header without a usable {@code moov} box. */
    private ByteString createFileHeader() {
        return emptyMovie.isEmpty() ? ByteString.EMPTY : createHeader();
    }

    private void parseFragment(Mp4Box box) {
        boolean isFirstOfUnit = !isMediaDataExpected;
        hasFragment = true;
        isMediaDataExpected = true;
        incompleteFragmentCount = isFirstOfUnit ? 0 : incompleteFragmentCount + 1;
        if (incompleteFragmentCount >= MAX_INTERLEAVED_FRAGMENT_COUNT) {
            dataEndOffset = 0;
        }
        if (emptyMovie.isEmpty()) {
            reportMissingHeader(
                    boxOffset,
                    "the MP4 fragments lack a valid moov box, so they cannot be played; restart the encoder");
        }
        try {
            var fragment = new Mp4Fragment(box, streamStartOffset < 0 ? -1 : boxOffset - streamStartOffset, movie);
            if (fragment.removeAbsoluteOffsets()) {
                listener.addReplacement(
                        new Replacement(boxOffset + box.getHeaderBytes(), ByteString.copyFrom(box.getBody())));
            }
            reportPrimaryFrames(fragment);
            findKeyFrames(box, fragment, isFirstOfUnit);
            fragment.getDataEndOffset().ifPresent(endOffset -> {
                dataEndOffset = Math.max(dataEndOffset, boxOffset + endOffset);
                if (endOffset <= 0) {
                    endFragmentIfComplete();
                }
            });
        } catch (MalformedMp4Exception error) {
            // The next mdat box ends a fragment whose samples are unknown.
            endVideoUnit();
        }
    }

    private void reportPrimaryFrames(Mp4Fragment fragment) {
        if (movie.tracks().isEmpty()) {
            reportFramesWithoutMovie(fragment);
            return;
        }
        List<TrackFragment> tracks = fragment.findTracks(movie.tracks().get(0).id());
        long timescale = tracks.isEmpty() ? 0 : tracks.get(0).getTrack().timescale();
        if (timescale == 0 || timedUnitOffset == unitOffset) {
            return;
        }
        timedUnitOffset = unitOffset;
        // A muxer extends the last frame before a pause up to the next frame.
        long maxTicks = timescale * CaptureTimer.MAX_PAUSE_MILLIS / 1000;
        double ticks = 0;
        boolean hasPause = false;
        for (TrackRun run : Iterables.concat(Lists.transform(tracks, TrackFragment::getRuns))) {
            long sampleCount = hasPause ? 0 : run.countSamplesUpTo(maxTicks);
            ticks += run.sumDurations(sampleCount);
            hasPause |= sampleCount < run.getSampleCount();
        }
        long step = tracks.get(0).getStartTime() - primaryEndTime;
        primaryEndTime = tracks.get(tracks.size() - 1).getEndTime();
        listener.startPrimaryFrame(new PrimaryFrame(
                unitOffset,
                0,
                (long) Math.min(MAX_BUFFERED_MILLIS, ticks * 1000 / timescale),
                true,
                tracks.get(0).hasStartTime() && Math.abs(step) > maxTicks
                        ? Continuity.JUMP
                        : hasPause ? Continuity.INNER_PAUSE : Continuity.CONTINUOUS));
        tracks.stream()
                .map(TrackFragment::findFirstKeyFrame)
                .filter(Objects::nonNull)
                .findFirst()
                .ifPresent(sample -> listener.markKeyFrame((long) Math.min(
                        MAX_BUFFERED_MILLIS,
                        Math.max(0, (sample.time() - tracks.get(0).getStartTime()) * 1000.0 / timescale))));
    }

    /** A resumed upload continues a stream whose header is unknown. Muxers give the video the first track. */
    private void reportFramesWithoutMovie(Mp4Fragment fragment) {
        for (TrackFragment track : fragment.findTracks(1)) {
            if (timedUnitOffset != unitOffset) {
                timedUnitOffset = unitOffset;
                listener.startPrimaryFrame(new PrimaryFrame(
                        unitOffset,
                        0,
                        Math.min(MAX_BUFFERED_MILLIS, track.getSampleCount() * ASSUMED_FRAME_MILLIS),
                        true,
                        Continuity.CONTINUOUS));
            }
            Sample keyFrame = track.findFirstKeyFrame();
            if (keyFrame != null) {
                listener.markKeyFrame(keyFrame.sampleIndex() * ASSUMED_FRAME_MILLIS);
            }
        }
    }

    private void findKeyFrames(Mp4Box box, Mp4Fragment fragment, boolean isFirstOfUnit) throws MalformedMp4Exception {
        for (TrackFragment track : fragment.getTracks()) {
            long trackId = track.getTrack().id();
            if (track.getTrack().codec().isVideo()) {
                listener.addVideoFrames(trackId, trackId == videoTrackId, track.getSampleCount());
                if (trackId != videoTrackId && track.findFirstKeyFrame() != null) {
                    listener.addKeyFrame(new KeyFrame(trackId, KeyFrameType.UNKNOWN, boxOffset, null));
                }
            }
        }
        List<TrackFragment> videoTracks = fragment.findTracks(videoTrackId);
        Sample keyFrame = videoTracks.isEmpty() ? null : videoTracks.get(0).findFirstKeyFrame();
        if (videoTracks.isEmpty()) {
            if ((videoTrackId == 0 || addUnitWithoutVideo()) && isFirstOfUnit) {
                addKeyFrame(
                        videoTrackId,
                        videoTrackId == 0 ? KeyFrameType.CLOSED : KeyFrameType.SUBSTITUTE,
                        unitOffset,
                        createFileHeader());
            }
        } else if (keyFrame != null
                && videoTracks.get(0).startsWithKeyFrame()
                && (isFirstOfUnit || isBeforeFirstFrame())) {
            setKeySample(box, keyFrame, null);
        } else if (keySample == null) {
            endVideoUnit();
            Mp4FragmentSplit split = keyFrame != null && isFirstOfUnit && listener.needsKeyFrames()
                    ? Mp4FragmentSplit.splitFragment(box, fragment, videoTrackId)
                    : null;
            if (split != null) {
                setKeySample(box, split.keyFrame(), split);
            }
        }
    }

    private void setKeySample(Mp4Box box, Sample sample, @Nullable Mp4FragmentSplit split) {
        keySample = new KeySample(
                boxOffset + sample.offset(), sample.size(), boxOffset + box.getHeaderBytes(), getOffset(), split);
    }

    private void endMediaData(ByteString collectedPart) {
        if (keySample != null && keySample.sampleOffset < getOffset()) {
            addKeySample(
                    keySample,
                    keySample.sampleOffset < boxOffset
                            ? KeyFrameType.UNKNOWN
                            : FrameHeaders.classifyKeySample(
                                    movie.getTrack(videoTrackId).codec(),
                                    ByteBuffer.wrap(collectedPart.toByteArray())));
        } else if (!hasFragment && isBeforeFirstFrame()) {
            // The moov box lists these samples.
            addKeyFrame(videoTrackId, KeyFrameType.CLOSED, unitOffset, createFileHeader());
        }
        if (isMediaDataExpected || !hasFragment) {
            endFragmentIfComplete();
        }
    }

    private void addKeySample(KeySample sample, KeyFrameType type) {
        keySample = null;
        Mp4FragmentSplit split = sample.split;
        if (split == null) {
            addKeyFrame(videoTrackId, type, unitOffset, createFileHeader());
        } else if (getOffset() >= dataEndOffset && boxOffset == sample.fragmentEndOffset) {
            // The next file starts with the mdat box that has just ended.
            var position = new ScanPosition(
                    boxOffset, ScanPosition.State.IN_FILE, createHeader().concat(split.secondBox()), streamStartOffset);
            Replacement firstBody =
                    split.firstBody().isEmpty() ? null : new Replacement(sample.fragmentBodyOffset, split.firstBody());
            listener.addKeyFrame(new KeyFrame(
                    videoTrackId, type, boxOffset, new EntryPoint(position, false, getOffset(), firstBody)));
        }
    }

    private void endFragmentIfComplete() {
        if (getOffset() < dataEndOffset) {
            return;
        }
        if (keySample != null) {
            addKeySample(keySample, KeyFrameType.UNKNOWN);
        }
        isMediaDataExpected = false;
        unitOffset = getOffset();
        if (!isBeforeFirstFrame()) {
            listener.addBoundary(getOffset());
        }
    }
}
