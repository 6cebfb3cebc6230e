package io.leasefs.media;

import static io.leasefs.media.BoundaryScanner.MAX_LOOKAHEAD_BYTES;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the offsets between transport packets at which no elementary stream has a partial frame.
 *
 * <p>The end of a video frame is known only when the next one starts, so such a stream is <i>open</i> after each of its
 * packets. The end of every packet is a candidate. The next packet of an open stream either starts a frame, or refutes
 * all candidates since that stream's previous packet. A candidate that no open stream can refute is a boundary.
 *
 * <p>The next frame of a slow or interrupted stream can be seconds away, so a pause also closes a stream whose last
 * packet marks the end of a frame. A pause alone does not, because the frame may continue after it.
 */
final class Multiplex {
    /**
     * About 5 s of video. A stream that is silent for this many frames of another has stopped. If the primary stream
     * has this many frames without a boundary common to all streams, its own frame starts count as boundaries until a
     * common one occurs.
     */
    private static final int MAX_FRAME_COUNT_PER_BOUNDARY = 128;

    /** A shorter stream may hold only tables, and players do not detect its format. */
    static final int MIN_STREAM_BYTES = 12 * TransportPacket.PACKET_BYTES;

    /** Bounds the bytes that stay unflushed because of a frame that never ends. */
    private static final int MAX_BOUNDARY_DISTANCE_BYTES = 32 << 20;

    /** Leaves room for the bytes that the parser has not passed on yet. */
    private static final int MAX_CANDIDATE_AGE_BYTES = MAX_LOOKAHEAD_BYTES - (128 << 10);

    /** A stream has a short pause if it has no packet while another video stream starts this many frames. */
    private static final int SHORT_PAUSE_VIDEO_FRAME_COUNT = 2;

    /** The same for the PES packets of other streams, which are small and can arrive in bursts. */
    private static final int SHORT_PAUSE_AUDIO_FRAME_COUNT = 4;

    private static final int SHORT_PAUSE_BYTES = 64 << 10;

    /** In {@link #forceBoundary}, a stream also pauses if it has no packet in this fraction of the unflushed bytes. */
    private static final int FORCED_PAUSE_DIVISOR = 8;

    private final ScanResults results;
    private final ProgramTables tables = new ProgramTables();
    private final KeyFrameFinder keyFrameFinder;
    private final Map<Integer, ElementaryStream> streams = new HashMap<>();

    /** In ascending order of {@code refutableOffset}. */
    private final Set<ElementaryStream> openStreams = new LinkedHashSet<>();

    private final ArrayDeque<Long> candidates = new ArrayDeque<>();

    /** The first video stream, or without one the first stream. One that the tables have removed yields to any other. */
    private @Nullable ElementaryStream primaryStream;

    private int primaryFrameCountSinceBoundary;
    private long lastPacketEndOffset;

    /** The end of the last packet of video, of the primary stream, or of a frame that began before the scanned bytes. */
    private long videoEndOffset = -1;

    /** The value of {@code videoEndOffset} when the latest such frame started. */
    private long previousVideoEndOffset = -1;

    /** The start of the primary stream's current frame, or -1 if that can no longer become a boundary. */
    private long primaryFrameOffset = -1;

    Multiplex(ScanResults results) {
        this.results = results;
        this.keyFrameFinder = new KeyFrameFinder(results, tables);
    }

    void addPacket(TransportPacket packet, PacketLayout layout, long startOffset) {
        long endOffset = startOffset + layout.totalBytes;
        boolean hasPayload =
                packet.getPayloadBytes() > 0 && packet.getPid() != TransportPacket.NULL_PID && !packet.hasError();
        if (hasPayload && !tables.addPacket(packet, layout)) {
            addStreamPacket(packet, layout, startOffset);
        } else if (!candidates.isEmpty() && candidates.getLast() == startOffset) {
            candidates.removeLast();
        }
        candidates.addLast(endOffset);
        lastPacketEndOffset = endOffset;
        if (endOffset - primaryFrameOffset > BoundaryScanner.MAX_TAIL_BYTES) {
            primaryFrameOffset = -1;
        }
        if (endOffset - results.getBoundary() >= SHORT_PAUSE_BYTES) {
            closePausedStreams(endOffset - SHORT_PAUSE_BYTES);
        }
        confirmCandidates();
        while (!candidates.isEmpty() && endOffset - candidates.getFirst() > MAX_CANDIDATE_AGE_BYTES) {
            candidates.removeFirst();
        }
        if (endOffset - results.getBoundary() >= MAX_BOUNDARY_DISTANCE_BYTES) {
            results.addBoundary(endOffset);
        }
    }

    /** See {@link BoundaryScanner#forceBoundary}. */
    void forceBoundary() {
        long boundary = results.getBoundary();
        long pauseOffset = lastPacketEndOffset
                - Math.min(SHORT_PAUSE_BYTES, (lastPacketEndOffset - boundary) / FORCED_PAUSE_DIVISOR);
        openStreams.removeIf(stream -> stream.refutableOffset < pauseOffset);
        confirmCandidates();
        if (results.getBoundary() == boundary && previousVideoEndOffset > boundary) {
            primaryFrameCountSinceBoundary = MAX_FRAME_COUNT_PER_BOUNDARY;
            results.addBoundary(primaryFrameOffset > boundary ? primaryFrameOffset : lastPacketEndOffset);
        }
    }

    boolean mayEndInsideFrame() {
        return openStreams.stream().anyMatch(stream -> stream.hasPartialUnit() || !stream.hasUnitEndHint());
    }

    /** Handles a gap in the stream. */
    void endAllFrames() {
        if (!streams.isEmpty()) {
            streams.values().forEach(ElementaryStream::endFrame);
            openStreams.clear();
            keyFrameFinder.endFrame();
        }
        candidates.clear();
        primaryFrameOffset = -1;
    }

    ByteString getTablePackets() {
        return tables.getPackets();
    }

    long getSettledOffset() {
        return Math.min(
                candidates.isEmpty() ? Long.MAX_VALUE : candidates.getFirst(),
                primaryFrameOffset > results.getBoundary() ? primaryFrameOffset : Long.MAX_VALUE);
    }

    private void addStreamPacket(TransportPacket packet, PacketLayout layout, long startOffset) {
        long endOffset = startOffset + layout.totalBytes;
        ElementaryStream stream = streams.computeIfAbsent(packet.getPid(), ElementaryStream::new);
        if (packet.isUnitStart()) {
            stream.setCodec(tables.getCodec(packet.getPid()));
        }
        ElementaryStream.Event event = stream.addPacket(packet, startOffset);
        switch (event) {
            case NONE -> {}
            case PARTIAL_HEADER -> {
                if (openStreams.add(stream)) {
                    stream.refutableOffset = endOffset;
                }
            }
            case CONTINUATION -> refuteCandidates(stream.refutableOffset);
            case FRAME_START -> startFrame(stream, packet, layout);
        }
        boolean isPrimary = stream.equals(primaryStream);
        if (isPrimary && event != ElementaryStream.Event.NONE) {
            keyFrameFinder.addPayload(packet);
        }
        if (event == ElementaryStream.Event.CONTINUATION || event == ElementaryStream.Event.FRAME_START) {
            if (stream.isVideo() || isPrimary || !stream.hasUnitStart()) {
                videoEndOffset = endOffset;
            }
            stream.refutableOffset = endOffset;
            openStreams.remove(stream);
            if (stream.isOpen()) {
                openStreams.add(stream);
            } else if (isPrimary) {
                keyFrameFinder.endFrame();
            }
        }
    }

    private void startFrame(ElementaryStream stream, TransportPacket packet, PacketLayout layout) {
        long frameOffset = stream.getUnitOffset();
        refuteCandidates(frameOffset + 1);
        if (stream.equals(primaryStream)) {
            keyFrameFinder.endFrame();
        }
        if (stream.isSection()) {
            return;
        }
        if (stream.isVideo() || stream.equals(primaryStream)) {
            previousVideoEndOffset = videoEndOffset;
        }
        stream.recentFrameOffsets.addLast(frameOffset);
        int pauseFrameCount = stream.isVideo() ? SHORT_PAUSE_VIDEO_FRAME_COUNT : SHORT_PAUSE_AUDIO_FRAME_COUNT;
        while (stream.recentFrameOffsets.size() >= pauseFrameCount) {
            closePausedStreams(stream.recentFrameOffsets.removeFirst());
        }
        if (++stream.frameCountInWindow >= MAX_FRAME_COUNT_PER_BOUNDARY) {
            closeStoppedStreams(stream.windowOffset);
            stream.frameCountInWindow = 0;
            stream.windowOffset = frameOffset;
        }
        if (primaryStream != null && isRemoved(primaryStream) && !isRemoved(stream)) {
            primaryStream = null;
            keyFrameFinder.endFrame();
        }
        if (primaryStream == null || (stream.isVideo() && !primaryStream.isVideo() && !isRemoved(stream))) {
            primaryStream = stream;
        }
        if (stream.equals(primaryStream)) {
            results.addFrame();
            keyFrameFinder.startFrame(stream, packet, layout);
            primaryFrameCountSinceBoundary = Math.min(primaryFrameCountSinceBoundary + 1, MAX_FRAME_COUNT_PER_BOUNDARY);
            primaryFrameOffset =
                    frameOffset >= Math.min(getSettledOffset(), stream.getLastPacketOffset()) ? frameOffset : -1;
            if (primaryFrameCountSinceBoundary == MAX_FRAME_COUNT_PER_BOUNDARY && primaryFrameOffset >= 0) {
                results.addBoundary(frameOffset);
            }
        }
    }

    /** A stream without a packet from {@code pauseOffset} on has a pause. */
    private void closePausedStreams(long pauseOffset) {
        for (Iterator<ElementaryStream> iterator = openStreams.iterator(); iterator.hasNext(); ) {
            ElementaryStream stream = iterator.next();
            boolean mayHaveEnded = (!stream.hasPartialUnit() && stream.hasFrameEndHint()) || isRemoved(stream);
            // A stream that stays open can refute all later candidates, so the streams after it do not matter.
            if (stream.refutableOffset > pauseOffset || !mayHaveEnded) {
                return;
            }
            iterator.remove();
            if (stream.equals(primaryStream)) {
                keyFrameFinder.endFrame();
            }
        }
    }

    private boolean isRemoved(ElementaryStream stream) {
        return tables.isRemoved(stream.pid, stream.getCodec());
    }

    private void closeStoppedStreams(long windowOffset) {
        openStreams.removeIf(stream -> stream.refutableOffset < windowOffset);
        if (primaryStream != null && primaryStream.refutableOffset < windowOffset) {
            primaryStream = null;
            keyFrameFinder.endFrame();
        }
    }

    private void refuteCandidates(long firstOffset) {
        keyFrameFinder.refuteKeyFrames(firstOffset);
        while (!candidates.isEmpty() && candidates.getLast() >= firstOffset) {
            candidates.removeLast();
        }
    }

    private void confirmCandidates() {
        long refutableOffset =
                openStreams.isEmpty() ? Long.MAX_VALUE : openStreams.iterator().next().refutableOffset;
        while (!candidates.isEmpty() && candidates.getFirst() < refutableOffset) {
            long boundary = candidates.removeFirst();
            primaryFrameCountSinceBoundary = 0;
            if (boundary - results.getLastStreamStartOffset() >= MIN_STREAM_BYTES) {
                results.addBoundary(boundary);
            }
        }
    }
}
