package io.leasefs.media.mpegts;

import com.google.protobuf.ByteString;
import io.leasefs.media.parser.ParserListener;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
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
    private static final int MIN_STREAM_BYTES = 12 * TransportPacket.PACKET_BYTES;

    /** Bounds the bytes that stay unflushed because of a frame that never ends. */
    private static final int MAX_BOUNDARY_DISTANCE_BYTES = 32 << 20;

    /** An older candidate is dropped, so that a writer withholds at most this many bytes for it. */
    private static final int MAX_CANDIDATE_AGE_BYTES = 896 << 10;

    /** The same for the start of the primary stream's frame, if that is no candidate. */
    private static final int MAX_FRAME_START_AGE_BYTES = 128 << 10;

    /** A stream has a short pause if it has no packet while another video stream starts this many frames. */
    private static final int SHORT_PAUSE_VIDEO_FRAME_COUNT = 2;

    /** The same for the PES packets of other streams, which are small and can arrive in bursts. */
    private static final int SHORT_PAUSE_AUDIO_FRAME_COUNT = 4;

    private static final int SHORT_PAUSE_BYTES = 64 << 10;

    /** In {@link #forceBoundary}, a stream also pauses if it has no packet in this fraction of the unflushed bytes. */
    private static final int FORCED_PAUSE_DIVISOR = 8;

    private final ParserListener listener;
    private final PacketLayout layout;
    private final ProgramTables tables;
    private final KeyFrameFinder keyFrameFinder;
    private final Map<Integer, ElementaryStream> streams = new HashMap<>();

    /** In ascending order of {@code refutableOffset}. */
    private final Set<ElementaryStream> openStreams = new LinkedHashSet<>();

    private final ArrayDeque<Long> candidates = new ArrayDeque<>();

    /** The first video stream, or without one the first stream. */
    private @Nullable ElementaryStream primaryStream;

    /** The only open stream, if the last packet is one of its own and the end of that packet is the only candidate. */
    private @Nullable ElementaryStream extensibleStream;

    private int primaryFrameCountSinceBoundary;
    private long lastPacketEndOffset;

    /** The end of the last packet of video, of the primary stream, or of a frame that began before the scanned bytes. */
    private long videoEndOffset = -1;

    /** The value of {@code videoEndOffset} when the latest such frame started. */
    private long previousVideoEndOffset = -1;

    /** The start of the primary stream's current frame, or -1 if that can no longer become a boundary. */
    private long primaryFrameOffset = -1;

    /** The lowest offset of a boundary. */
    private long minBoundary;

    /** The start of the table packets since the last packet of a stream, or -1. */
    private long tablesOffset = -1;

    /** The start of the consecutive table packets that end with the last packet, or -1. They belong to the next unit. */
    private long tableRunOffset = -1;

    private boolean haveTablesChanged;

    /** Whether a stream's packet has arrived since the start or the last interruption. */
    private boolean hasStreamPacket;

    Multiplex(ParserListener listener, PacketLayout layout) {
        this.listener = listener;
        this.layout = layout;
        this.tables = new ProgramTables(layout);
        this.keyFrameFinder = new KeyFrameFinder(listener, tables, layout);
    }

    /** Forgets all frames, and keeps the tables and parameter sets. */
    void startStreams(long offset, boolean isStreamStart) {
        streams.clear();
        extensibleStream = null;
        openStreams.clear();
        candidates.clear();
        primaryStream = null;
        primaryFrameOffset = -1;
        primaryFrameCountSinceBoundary = 0;
        tablesOffset = -1;
        tableRunOffset = -1;
        haveTablesChanged = false;
        hasStreamPacket = false;
        lastPacketEndOffset = offset;
        minBoundary = isStreamStart ? offset + MIN_STREAM_BYTES : 0;
        keyFrameFinder.startStreams();
        if (isStreamStart) {
            keyFrameFinder.requireSplit(offset, true);
        }
    }

    /** Reports the last boundary before an interruption. Unless {@code isComplete}, a frame needs a sign of its end. */
    void endStreams(boolean isComplete) {
        endStreams(lastPacketEndOffset, isComplete);
    }

    /**
     * Has the effect of {@link #addPacket} on a packet that only extends the video frame of the previous one, as nine in ten do. Returns
     * false for any other.
     */
    boolean tryExtendFrame(TransportPacket packet, long startOffset) {
        ElementaryStream stream = extensibleStream;
        long endOffset = startOffset + layout.totalBytes;
        if (stream == null
                || endOffset - listener.getBoundary() >= MAX_BOUNDARY_DISTANCE_BYTES
                || !stream.tryAddFullPacket(packet, startOffset)) {
            return false;
        }
        keyFrameFinder.refuteKeyFrames(startOffset);
        keyFrameFinder.addPayload(stream.pid, packet);
        candidates.clear();
        candidates.addLast(endOffset);
        stream.refutableOffset = endOffset;
        videoEndOffset = endOffset;
        endPacket(endOffset);
        return true;
    }

    void addPacket(TransportPacket packet, long startOffset) {
        long endOffset = startOffset + layout.totalBytes;
        boolean hasPayload =
                packet.getPayloadBytes() > 0 && packet.getPid() != TransportPacket.NULL_PID && !packet.hasError();
        if (tables.isTablePid(packet.getPid())) {
            addTablePacket(packet, hasPayload, startOffset);
        } else {
            long precedingTablesOffset = tableRunOffset;
            tableRunOffset = -1;
            if (hasPayload && tablesOffset >= 0) {
                checkForRestart(packet, startOffset);
            }
            if (hasPayload) {
                if (precedingTablesOffset >= 0) {
                    candidates.addLast(startOffset);
                }
                addStreamPacket(packet, startOffset, precedingTablesOffset);
            } else if (!candidates.isEmpty() && candidates.getLast() == startOffset && tablesOffset < 0) {
                candidates.removeLast();
            }
            candidates.addLast(endOffset);
        }
        endPacket(endOffset);
        if (endOffset - listener.getBoundary() >= SHORT_PAUSE_BYTES) {
            closePausedStreams(endOffset - SHORT_PAUSE_BYTES);
        }
        confirmCandidates();
        while (!candidates.isEmpty() && endOffset - candidates.getFirst() > MAX_CANDIDATE_AGE_BYTES) {
            candidates.removeFirst();
        }
        if (endOffset - listener.getBoundary() >= MAX_BOUNDARY_DISTANCE_BYTES) {
            forceBoundaryAt(endOffset);
        }
        ElementaryStream stream =
                openStreams.size() == 1 ? openStreams.iterator().next() : null;
        extensibleStream =
                stream != null && stream.refutableOffset == endOffset && candidates.size() == 1 ? stream : null;
    }

    /** Takes a pause for the end of a frame, or else accepts a partial frame, if more than one video frame follows the last boundary. */
    void forceBoundary() {
        long boundary = listener.getBoundary();
        long pauseOffset = lastPacketEndOffset
                - Math.min(SHORT_PAUSE_BYTES, (lastPacketEndOffset - boundary) / FORCED_PAUSE_DIVISOR);
        closeStreams(stream -> stream.refutableOffset < pauseOffset);
        confirmCandidates();
        if (listener.getBoundary() == boundary && previousVideoEndOffset > boundary) {
            primaryFrameCountSinceBoundary = MAX_FRAME_COUNT_PER_BOUNDARY;
            forceBoundaryAt(primaryFrameOffset > boundary ? primaryFrameOffset : lastPacketEndOffset);
        }
    }

    boolean mayEndInsideFrame() {
        return openStreams.stream().anyMatch(stream -> !stream.hasUnitEndHint());
    }

    ByteString createHeader() {
        return keyFrameFinder.createHeader();
    }

    long getSettledOffset() {
        return Math.min(
                candidates.isEmpty() ? Long.MAX_VALUE : candidates.getFirst(),
                primaryFrameOffset > listener.getBoundary() ? primaryFrameOffset : Long.MAX_VALUE);
    }

    private void endPacket(long endOffset) {
        lastPacketEndOffset = endOffset;
        if (endOffset - primaryFrameOffset > MAX_FRAME_START_AGE_BYTES) {
            primaryFrameOffset = -1;
        }
    }

    private void addTablePacket(TransportPacket packet, boolean hasPayload, long startOffset) {
        tableRunOffset = tableRunOffset < 0 ? startOffset : tableRunOffset;
        tablesOffset = tablesOffset < 0 ? startOffset : tablesOffset;
        boolean wereTablesComplete = tables.isComplete();
        if (hasPayload && tables.addPacket(packet)) {
            listener.setVideoTracks(tables.getVideoPids(), tables.describeVideoStreams());
            haveTablesChanged |= wereTablesComplete;
            if (wereTablesComplete) {
                keyFrameFinder.requireSplit(tableRunOffset, false);
            }
        }
    }

    /** Starts another stream before the last tables if they have removed the primary stream, or if an encoder has died inside a frame. */
    private void checkForRestart(TransportPacket packet, long startOffset) {
        ElementaryStream stream = streams.get(packet.getPid());
        boolean isPrimaryRemoved = haveTablesChanged && primaryStream != null && isRemoved(primaryStream);
        if (isPrimaryRemoved || (stream != null && stream.isRestartedBy(packet) && mayEndInsideFrame())) {
            // Null packets after unchanged tables can have advanced the boundary.
            long offset = Math.max(tablesOffset, listener.getBoundary());
            endStreams(offset, false);
            listener.interruptStream(offset);
            startStreams(offset, false);
            minBoundary = offset + MIN_STREAM_BYTES;
            keyFrameFinder.requireSplit(offset, false);
        } else if (haveTablesChanged) {
            closeStreams(this::isRemoved);
        }
        if (!hasStreamPacket) {
            listener.endHeader(startOffset);
        }
        haveTablesChanged = false;
        tablesOffset = -1;
    }

    private void endStreams(long endOffset, boolean isComplete) {
        closeStreams(stream -> stream.hasUnitEndHint() || (isComplete && !stream.hasPartialUnit()));
        candidates.removeIf(candidate -> candidate >= endOffset);
        candidates.addLast(endOffset);
        minBoundary = 0;
        confirmCandidates();
    }

    private void addStreamPacket(TransportPacket packet, long startOffset, long precedingTablesOffset) {
        hasStreamPacket = true;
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
            case FRAME_START -> startFrame(stream, packet, precedingTablesOffset);
        }
        boolean isPrimary = stream.equals(primaryStream);
        if (event != ElementaryStream.Event.NONE) {
            keyFrameFinder.addPayload(stream.pid, packet);
        }
        if (event == ElementaryStream.Event.CONTINUATION || event == ElementaryStream.Event.FRAME_START) {
            if (stream.isVideo() || isPrimary || !stream.hasUnitStart()) {
                videoEndOffset = endOffset;
            }
            stream.refutableOffset = endOffset;
            openStreams.remove(stream);
            if (stream.isOpen()) {
                openStreams.add(stream);
            } else {
                keyFrameFinder.endFrame(stream.pid);
            }
        }
    }

    private void startFrame(ElementaryStream stream, TransportPacket packet, long precedingTablesOffset) {
        long frameOffset = stream.getUnitOffset();
        refuteCandidates(frameOffset + 1);
        keyFrameFinder.endFrame(stream.pid);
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
        if (primaryStream == null || getRank(stream) > getRank(primaryStream)) {
            primaryStream = stream;
        }
        keyFrameFinder.startFrame(stream, packet, stream.equals(primaryStream), precedingTablesOffset);
        if (stream.equals(primaryStream)) {
            primaryFrameCountSinceBoundary = Math.min(primaryFrameCountSinceBoundary + 1, MAX_FRAME_COUNT_PER_BOUNDARY);
            primaryFrameOffset =
                    frameOffset >= Math.min(getSettledOffset(), stream.getLastPacketOffset()) ? frameOffset : -1;
            if (primaryFrameCountSinceBoundary == MAX_FRAME_COUNT_PER_BOUNDARY && primaryFrameOffset >= 0) {
                listener.addBoundary(Math.min(frameOffset, keyFrameFinder.getPendingStartOffset()));
            }
        }
    }

    /** A stream without a packet from {@code pauseOffset} on has a pause. */
    private void closePausedStreams(long pauseOffset) {
        for (Iterator<ElementaryStream> iterator = openStreams.iterator(); iterator.hasNext(); ) {
            ElementaryStream stream = iterator.next();
            boolean mayHaveEnded = !stream.hasPartialUnit() && stream.hasFrameEndHint();
            // A stream that stays open can refute all later candidates, so the streams after it do not matter.
            if (stream.refutableOffset > pauseOffset || !mayHaveEnded) {
                return;
            }
            iterator.remove();
            keyFrameFinder.endFrame(stream.pid);
        }
    }

    /** The primary stream is the first one of the highest rank. */
    private int getRank(ElementaryStream stream) {
        return (tables.findStream(stream.pid) == null ? 0 : 2) + (stream.isVideo() ? 1 : 0);
    }

    /** Returns whether the tables no longer list the stream with its codec. */
    private boolean isRemoved(ElementaryStream stream) {
        return tables.findStream(stream.pid) == null || tables.getCodec(stream.pid) != stream.getCodec();
    }

    private void closeStoppedStreams(long windowOffset) {
        closeStreams(stream -> stream.refutableOffset < windowOffset);
        if (primaryStream != null && primaryStream.refutableOffset < windowOffset) {
            primaryStream = null;
        }
    }

    private void closeStreams(Predicate<ElementaryStream> hasEnded) {
        extensibleStream = null;
        for (ElementaryStream stream : openStreams.stream().filter(hasEnded).toList()) {
            openStreams.remove(stream);
            keyFrameFinder.endFrame(stream.pid);
        }
    }

    private void forceBoundaryAt(long offset) {
        if (primaryStream != null && primaryStream.getUnitOffset() < offset) {
            keyFrameFinder.endFrame(primaryStream.pid);
        }
        keyFrameFinder.cancelPendingStart();
        listener.addBoundary(offset);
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
        while (!candidates.isEmpty()
                && candidates.getFirst() < refutableOffset
                && candidates.getFirst() <= keyFrameFinder.getPendingStartOffset()) {
            long boundary = candidates.removeFirst();
            primaryFrameCountSinceBoundary = 0;
            if (boundary >= minBoundary) {
                listener.addBoundary(boundary);
            }
        }
    }
}
