package io.leasefs.media.mpegts;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.Codec;
import io.leasefs.media.codec.FrameHeaders;
import io.leasefs.media.codec.KeyFrameType;
import io.leasefs.media.mpegts.ProgramTables.ListedStream;
import io.leasefs.media.parser.KeyFrame;
import io.leasefs.media.parser.ParserListener;
import io.leasefs.media.scan.EntryPoint;
import io.leasefs.media.scan.Problem;
import io.leasefs.media.time.CaptureTimer;
import io.leasefs.media.time.Continuity;
import io.leasefs.media.time.PrimaryFrame;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Inspects the frames of a transport stream. The key frames of its primary stream are entry points. The header of a file that starts at
 * one consists of the program tables, and of the latest parameter sets if the key frame does not repeat them.
 *
 * <p>After the start of a stream or a change of the tables, a file starts before those tables if the next frame is a key frame. Until that
 * frame has been inspected, {@link #getPendingStartOffset} limits the boundaries.
 */
final class KeyFrameFinder {
    /** A key frame at which another stream has a partial frame becomes an entry point after this many in a row were skipped. */
    private static final int MAX_SKIPPED_KEY_FRAME_COUNT = 4;

    /** After this many other frames, the video or the tables count as missing. */
    private static final int MAX_AWAITED_FRAME_COUNT = 128;

    /** A video PES packet of undeclared length without a timestamp. */
    private static final ByteString PES_HEADER = ByteString.fromHex("000001e00000800000");

    /** Some muxers write presentation times in place of decoding times, which then go back by a few frames. */
    private static final long MAX_REORDERING_TICKS = 90 * 400;

    private static final long MAX_PAUSE_TICKS = 90 * CaptureTimer.MAX_PAUSE_MILLIS;

    /** A frame that reaches this many packets is inspected before its end too, while a writer still withholds its start. */
    private static final int EARLY_INSPECTION_PACKET_COUNT = 256;

    private record Frame(
            long offset,
            boolean isPrimary,
            boolean isVideo,
            boolean isMarkedKeyFrame,
            ByteString tablePackets,
            int continuityCounter) {}

    /** The state of one PID with one codec. It outlasts an interruption. */
    private static final class Track {
        final int pid;
        final Codec codec;
        final Map<Integer, ByteString> parameterSetsByType = new TreeMap<>();
        ByteBuffer framePrefix = ByteBuffer.allocate(0);
        boolean hasMarkedKeyFrames;
        boolean isProblemReported;
        int framePacketCount;

        @Nullable
        Frame frame;

        Track(int pid, Codec codec) {
            this.pid = pid;
            this.codec = codec;
        }
    }

    private final ParserListener listener;
    private final ProgramTables tables;
    private final PacketLayout layout;
    private final Map<Integer, Track> tracksByPid = new HashMap<>();
    private @Nullable Track primaryTrack;
    private long pendingStartOffset = Long.MAX_VALUE;
    private long lastDecodingTime = -1;
    private boolean hasOwnHeader;
    private boolean isSplitRequired;
    private boolean isPrimaryFrameStartRefuted;
    private int skippedKeyFrameCount;
    private long frameCountWithoutVideo;
    private long frameCountWithoutTables;

    KeyFrameFinder(ParserListener listener, ProgramTables tables, PacketLayout layout) {
        this.listener = listener;
        this.tables = tables;
        this.layout = layout;
    }

    /** Forgets the current frames. */
    void startStreams() {
        tracksByPid.values().forEach(track -> track.frame = null);
        pendingStartOffset = Long.MAX_VALUE;
        isSplitRequired = false;
        frameCountWithoutVideo = 0;
    }

    /** @param isOwnHeader whether all tables follow {@code offset}, so that a file needs no copy of them */
    void requireSplit(long offset, boolean isOwnHeader) {
        if (listener.needsKeyFrames() && pendingStartOffset == Long.MAX_VALUE) {
            isSplitRequired = true;
            pendingStartOffset = offset >= listener.getBoundary() ? offset : Long.MAX_VALUE;
            hasOwnHeader = isOwnHeader;
        }
    }

    long getPendingStartOffset() {
        return pendingStartOffset;
    }

    void cancelPendingStart() {
        pendingStartOffset = Long.MAX_VALUE;
    }

    /** {@code tablesOffset} is the start of the table packets directly before the frame, or -1. */
    void startFrame(ElementaryStream stream, TransportPacket packet, boolean isPrimary, long tablesOffset) {
        if (isPrimary && isTimed(stream.isVideo())) {
            reportPrimaryFrame(stream, packet, tablesOffset);
        } else {
            listener.addUntimedFrame();
        }
        if (stream.isVideo()) {
            listener.addVideoFrames(stream.pid, isPrimary, 1);
        }
        frameCountWithoutVideo = stream.isVideo() ? 0 : frameCountWithoutVideo + 1;
        frameCountWithoutTables = tables.isComplete() ? 0 : frameCountWithoutTables + 1;
        if (frameCountWithoutTables == MAX_AWAITED_FRAME_COUNT) {
            listener.addProblem(new Problem(
                    Problem.Kind.MISSING_HEADER,
                    stream.getUnitOffset(),
                    "the MPEG-TS has no valid program tables (PAT and PMT); remux it with ffmpeg's -c copy -f mpegts"));
        }
        ListedStream listedStream = tables.findStream(stream.pid);
        if (listedStream == null) {
            if (stream.isVideo() ? isPrimary : frameCountWithoutVideo >= MAX_AWAITED_FRAME_COUNT) {
                cancelPendingStart();
            }
            return;
        }
        Track track = tracksByPid.compute(
                stream.pid,
                (pid, known) ->
                        known != null && known.codec == stream.getCodec() ? known : new Track(pid, stream.getCodec()));
        if (listedStream.isUnidentified()) {
            reportUnidentifiedStream(track, stream);
        }
        if (isPrimary || stream.isVideo()) {
            startInspection(track, stream, packet, isPrimary);
        }
    }

    void addPayload(int pid, TransportPacket packet) {
        Track track = primaryTrack != null && primaryTrack.pid == pid && primaryTrack.frame != null
                ? primaryTrack
                : tracksByPid.get(pid);
        if (track != null && track.frame != null) {
            if (track.framePrefix.hasRemaining() && track.framePrefix.remaining() >= packet.getPayloadBytes()) {
                track.framePrefix.put(packet.getPayload());
            } else {
                track.framePrefix.limit(track.framePrefix.position());
            }
            if (++track.framePacketCount == EARLY_INSPECTION_PACKET_COUNT
                    && track.frame.isPrimary
                    && isTimed(track.frame.isVideo)
                    && (track.frame.isMarkedKeyFrame
                            || FrameHeaders.parseByteStream(
                                            track.codec,
                                            track.framePrefix.duplicate().flip())
                                    .isKeyFrame())) {
                listener.markKeyFrame(0);
            }
        }
    }

    void endFrame(int pid) {
        Track track = tracksByPid.get(pid);
        Frame frame = track == null ? null : track.frame;
        if (track == null || frame == null) {
            return;
        }
        track.frame = null;
        FrameHeaders headers = FrameHeaders.parseByteStream(track.codec, track.framePrefix.flip());
        Map<Integer, ByteString> ownParameterSets = headers.getParameterSetsByType();
        if (track.codec == Codec.MPEG2_VIDEO && !ownParameterSets.isEmpty()) {
            // Extensions belong to one sequence header, and that of MPEG-1 has none.
            track.parameterSetsByType.clear();
        }
        track.parameterSetsByType.putAll(ownParameterSets);
        boolean isKeyFrame = frame.isMarkedKeyFrame || headers.isKeyFrame();
        if (headers.isKeyFrame() && track.codec.needsParameterSets() && track.parameterSetsByType.isEmpty()) {
            isKeyFrame = false;
            reportProblem(
                    track,
                    new Problem(
                            Problem.Kind.UNPLAYABLE_VIDEO,
                            frame.offset,
                            "the video with PID %d has a key frame without parameter sets, so it cannot be decoded; use ffmpeg's -bsf:v dump_extra"
                                    .formatted(pid)));
        }
        if (isKeyFrame && frame.isPrimary && isTimed(frame.isVideo)) {
            listener.markKeyFrame(0);
        }
        if (isKeyFrame && frame.isPrimary && !frame.tablePackets.isEmpty()) {
            boolean needsCopy = !ownParameterSets.keySet().containsAll(track.parameterSetsByType.keySet());
            addPrimaryKeyFrame(
                    track,
                    frame,
                    !frame.isVideo && tables.hasVideo() ? KeyFrameType.SUBSTITUTE : headers.getKeyFrameType(),
                    needsCopy ? createParameterSetPackets(track, frame.continuityCounter) : ByteString.EMPTY);
        } else if (isKeyFrame && frame.isVideo) {
            listener.addKeyFrame(new KeyFrame(pid, headers.getKeyFrameType(), frame.offset, null));
        }
        if (frame.isPrimary
                && frame.offset >= pendingStartOffset
                && (frame.isVideo || frameCountWithoutVideo >= MAX_AWAITED_FRAME_COUNT)) {
            cancelPendingStart();
        }
    }

    /** A stream has a partial frame at all offsets from {@code firstOffset} on. */
    void refuteKeyFrames(long firstOffset) {
        if (firstOffset <= pendingStartOffset) {
            cancelPendingStart();
        }
        isPrimaryFrameStartRefuted |=
                primaryTrack != null && primaryTrack.frame != null && primaryTrack.frame.offset >= firstOffset;
        if (skippedKeyFrameCount < MAX_SKIPPED_KEY_FRAME_COUNT) {
            skippedKeyFrameCount += listener.withdrawEntryPoints(firstOffset);
        }
    }

    /** Returns the header of a file that starts between key frames. */
    ByteString createHeader() {
        return primaryTrack == null || tables.getCodec(primaryTrack.pid) != primaryTrack.codec
                ? tables.getPackets()
                : tables.getPackets().concat(createParameterSetPackets(primaryTrack, 0));
    }

    /** Audio is the primary stream while the video is missing, so that it is stored. It gets no capture times, which stand for pictures. */
    private boolean isTimed(boolean isVideo) {
        return isVideo || (tables.isComplete() && !tables.hasVideo());
    }

    /** The mark of a flagged key frame includes the tables before it, so that a segment of a playlist plays by itself. */
    private void reportPrimaryFrame(ElementaryStream stream, TransportPacket packet, long tablesOffset) {
        long time = packet.getDecodingTime();
        long step = time < 0 || lastDecodingTime < 0 ? 0 : TransportPacket.subtractTimes(time, lastDecodingTime);
        lastDecodingTime = time < 0 ? lastDecodingTime : time;
        boolean startsAtTables = stream.isRandomAccessPoint()
                && tablesOffset >= listener.getBoundary()
                && tablesOffset < stream.getUnitOffset();
        listener.startPrimaryFrame(new PrimaryFrame(
                startsAtTables ? tablesOffset : stream.getUnitOffset(),
                startsAtTables ? stream.getUnitOffset() - tablesOffset : 0,
                Math.max(0, Math.round(step / 90.0)),
                false,
                step < -MAX_REORDERING_TICKS || step > MAX_PAUSE_TICKS ? Continuity.JUMP : Continuity.CONTINUOUS,
                lastDecodingTime < 0 ? -1 : lastDecodingTime / 90));
        if (startsAtTables) {
            listener.markKeyFrame(0);
        }
    }

    private void startInspection(Track track, ElementaryStream stream, TransportPacket packet, boolean isPrimary) {
        boolean isMarkedKeyFrame;
        if (stream.isVideo()) {
            track.hasMarkedKeyFrames |= stream.isRandomAccessPoint();
            isMarkedKeyFrame = stream.isRandomAccessPoint()
                    || (!track.hasMarkedKeyFrames && track.codec.needsRandomAccessIndicator());
            if (track.framePrefix.capacity() == 0) {
                track.framePrefix = ByteBuffer.allocate(FrameHeaders.PREFIX_BYTES);
            }
        } else {
            isMarkedKeyFrame = !tables.hasVideo()
                    || (frameCountWithoutVideo >= MAX_AWAITED_FRAME_COUNT && listener.isAwaitingKeyFrame());
        }
        track.framePrefix.clear();
        track.framePacketCount = 0;
        track.frame = new Frame(
                stream.getUnitOffset(),
                isPrimary,
                stream.isVideo(),
                isMarkedKeyFrame,
                isPrimary && tables.isComplete() ? tables.getPackets() : ByteString.EMPTY,
                packet.getContinuityCounter());
        if (isPrimary) {
            primaryTrack = track;
            isPrimaryFrameStartRefuted = false;
        }
    }

    private void addPrimaryKeyFrame(Track track, Frame frame, KeyFrameType type, ByteString parameterSetPackets) {
        boolean startsAtTables = frame.offset >= pendingStartOffset;
        long offset = startsAtTables ? pendingStartOffset : frame.offset;
        EntryPoint entryPoint = null;
        if (startsAtTables
                || !isPrimaryFrameStartRefuted
                || skippedKeyFrameCount >= MAX_SKIPPED_KEY_FRAME_COUNT
                || isSplitRequired
                || listener.isAwaitingKeyFrame()) {
            boolean isOwnHeader = startsAtTables && hasOwnHeader && parameterSetPackets.isEmpty();
            boolean isRequired = isSplitRequired && (startsAtTables || pendingStartOffset == Long.MAX_VALUE);
            entryPoint = KeyFrame.createEntryPoint(
                    offset,
                    isOwnHeader ? ByteString.EMPTY : frame.tablePackets.concat(parameterSetPackets),
                    -1,
                    isRequired);
            isSplitRequired &= !isRequired;
            skippedKeyFrameCount = isPrimaryFrameStartRefuted ? 0 : skippedKeyFrameCount;
        } else {
            skippedKeyFrameCount++;
        }
        listener.addKeyFrame(new KeyFrame(track.pid, type, offset, entryPoint));
        if (startsAtTables) {
            cancelPendingStart();
        }
    }

    private void reportUnidentifiedStream(Track track, ElementaryStream stream) {
        if (track.isProblemReported) {
            return;
        }
        reportProblem(
                track,
                stream.isVideo()
                        ? new Problem(
                                Problem.Kind.UNPLAYABLE_VIDEO,
                                stream.getUnitOffset(),
                                ("the MPEG-TS carries the video with PID %d as private data, as ffmpeg does with MJPEG, VP8, VP9 and AV1,"
                                                + " so no player finds it; use ffmpeg's -f matroska instead of -f mpegts")
                                        .formatted(track.pid))
                        : new Problem(
                                Problem.Kind.UNIDENTIFIED_STREAM,
                                stream.getUnitOffset(),
                                ("the MPEG-TS does not state the codec of the stream with PID %d, so no player finds it; if it is audio"
                                                + " such as G.711, use ffmpeg's -c:a aac, or -f matroska")
                                        .formatted(track.pid)));
    }

    private void reportProblem(Track track, Problem problem) {
        if (!track.isProblemReported) {
            track.isProblemReported = true;
            listener.addProblem(problem);
        }
    }

    /** Returns a PES packet with the track's parameter sets, in transport packets that one with {@code nextCounter} continues. */
    private ByteString createParameterSetPackets(Track track, int nextCounter) {
        if (track.parameterSetsByType.isEmpty()) {
            return ByteString.EMPTY;
        }
        ByteBuffer pes = ByteBuffer.wrap(PES_HEADER
                .concat(ByteString.copyFrom(track.parameterSetsByType.values()))
                .toByteArray());
        int payloadBytes = TransportPacket.PACKET_BYTES - TransportPacket.HEADER_BYTES;
        int packetCount = (pes.limit() + payloadBytes - 1) / payloadBytes;
        ByteBuffer packets = ByteBuffer.allocate(packetCount * layout.totalBytes);
        for (int index = 0; index < packetCount; index++) {
            packets.position(index * layout.totalBytes + layout.prefixBytes);
            TransportPacket.writePacket(packets, track.pid, nextCounter - packetCount + index, pes);
        }
        return ByteString.copyFrom(packets.array());
    }
}
