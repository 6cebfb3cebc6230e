package io.leasefs.media.mpegts;

import io.leasefs.media.codec.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Finds the frame starts in the packets of one PID. A frame may span several PES packets, so a PES packet starts a frame
 * only if its payload has the highest {@linkplain Codec#rankFrameStart rank} that the stream has shown.
 */
final class ElementaryStream {
    enum Event {
        /** The packet cannot be part of a frame. */
        NONE,
        /** A unit has started, and later packets will tell whether it starts a frame. */
        PARTIAL_HEADER,
        FRAME_START,
        CONTINUATION
    }

    /** The start code, stream id and length field of a PES packet. The length counts the bytes after these. */
    private static final int PES_PREFIX_BYTES = 6;

    private static final int PES_FLAGS_INDEX = 7;
    private static final int PES_HEADER_BYTES = 9;
    private static final int MAX_PREFIX_BYTES = PES_HEADER_BYTES + 255 + Codec.RANKED_BYTES;
    static final int VIDEO_STREAM_ID = 0xE0;
    private static final long UNDECLARED_LENGTH = Long.MAX_VALUE;

    /**
     * After this many PES packets of a lower rank, the encoder is assumed to have changed, and the lower rank is
     * accepted.
     */
    private static final int MAX_UNIT_COUNT_PER_FRAME = 1024;

    final int pid;

    /** The candidates from this offset on depend on the next packet of this stream. */
    long refutableOffset;

    /** The stream's frames are counted in windows, to find other streams that have stopped. */
    int frameCountInWindow;

    long windowOffset;

    /** The offsets of the latest frames, to find other streams that pause. */
    final ArrayDeque<Long> recentFrameOffsets = new ArrayDeque<>(4);

    private Codec codec = Codec.UNKNOWN;
    private @Nullable ByteBuffer unitPrefix;
    private long unitOffset;
    private long unitBytes;
    private long declaredUnitBytes = UNDECLARED_LENGTH;
    private long lastPacketOffset = -1;
    private long lastFingerprint;
    private long lastDecodingTime = -1;
    private int highestRank;
    private int unitCountInFrame;
    private boolean hasVideoStreamId;
    private boolean hasSplitFrames;
    private boolean isLastPacketStuffed;
    private boolean hasStuffingInsideUnits;
    private boolean isSection;
    private boolean hasUnitStart;
    private boolean isRandomAccessPoint;

    ElementaryStream(int pid) {
        this.pid = pid;
    }

    Event addPacket(TransportPacket packet, long offset) {
        boolean isFirstPacket = lastPacketOffset < 0;
        boolean isDuplicate = !isFirstPacket && packet.getFingerprint() == lastFingerprint;
        lastFingerprint = packet.getFingerprint();
        lastPacketOffset = offset;
        if (isDuplicate) {
            return unitPrefix != null ? Event.PARTIAL_HEADER : isOpen() ? Event.CONTINUATION : Event.NONE;
        }
        hasStuffingInsideUnits |= isLastPacketStuffed && !packet.isUnitStart();
        isLastPacketStuffed = packet.hasStuffing();
        if (packet.isUnitStart()) {
            startUnit(packet, offset);
            if (packet.isScrambled()) {
                return Event.FRAME_START;
            }
            unitPrefix = ByteBuffer.allocate(MAX_PREFIX_BYTES);
        } else if (isSection || isFirstPacket) {
            // A single packet of an unknown PID is more likely damage than the rest of a frame.
            return Event.NONE;
        }
        unitBytes += packet.getPayloadBytes();
        if (unitPrefix == null) {
            return Event.CONTINUATION;
        }
        ByteBuffer payload = packet.getPayload();
        unitPrefix.put(payload.limit(Math.min(payload.limit(), unitPrefix.remaining())));
        Event event = classifyUnit(unitPrefix.duplicate().flip());
        if (event != Event.PARTIAL_HEADER) {
            unitPrefix = null;
        }
        return event;
    }

    /** Like {@link #addPacket}, for the next packet of a video frame if it has only payload. Returns false for any other. */
    boolean tryAddFullPacket(TransportPacket packet, long offset) {
        long fingerprint = packet.getFingerprint();
        int expectedHeader = TransportPacket.createPlainHeader(pid, (int) (lastFingerprint >>> Integer.SIZE) + 1);
        if ((int) (fingerprint >>> Integer.SIZE) != expectedHeader
                || unitPrefix != null
                || isSection
                || isLastPacketStuffed
                || !codec.isVideo()) {
            return false;
        }
        lastFingerprint = fingerprint;
        lastPacketOffset = offset;
        unitBytes += TransportPacket.PACKET_BYTES - TransportPacket.HEADER_BYTES;
        return true;
    }

    /** Returns whether the current frame can have further packets. */
    boolean isOpen() {
        return !isSection && (unitBytes != declaredUnitBytes || codec.isVideo() || hasSplitFrames);
    }

    /** Returns whether the current PES packet lacks a part of its header or of its declared length. */
    boolean hasPartialUnit() {
        return unitPrefix != null || (declaredUnitBytes != UNDECLARED_LENGTH && unitBytes < declaredUnitBytes);
    }

    /** Returns whether the last packet ends in a way in which, so far, only the last packets of frames have ended. */
    boolean hasFrameEndHint() {
        return !hasSplitFrames && (unitBytes == declaredUnitBytes || (isLastPacketStuffed && !hasStuffingInsideUnits));
    }

    /** Returns whether the current PES packet has its declared length, or ends with stuffing. */
    boolean hasUnitEndHint() {
        return !hasPartialUnit() && (unitBytes == declaredUnitBytes || isLastPacketStuffed);
    }

    /** Returns whether {@code packet} is a random access point whose continuity counter or decoding time does not continue this stream. */
    boolean isRestartedBy(TransportPacket packet) {
        int counterStep = (packet.getContinuityCounter() - (int) (lastFingerprint >>> Integer.SIZE))
                & TransportPacket.COUNTER_MASK;
        long decodingTime = packet.getDecodingTime();
        return packet.isUnitStart()
                && packet.isRandomAccessPoint()
                && (counterStep != 1
                        || (decodingTime >= 0
                                && lastDecodingTime >= 0
                                && TransportPacket.subtractTimes(decodingTime, lastDecodingTime) <= 0));
    }

    void setCodec(Codec newCodec) {
        if (newCodec != codec) {
            codec = newCodec;
            highestRank = 0;
        }
    }

    Codec getCodec() {
        return codec;
    }

    boolean isVideo() {
        return codec.isVideo() || hasVideoStreamId;
    }

    /** Returns whether the current unit is a table section instead of a PES packet. */
    boolean isSection() {
        return isSection;
    }

    boolean hasUnitStart() {
        return hasUnitStart;
    }

    boolean isRandomAccessPoint() {
        return isRandomAccessPoint;
    }

    long getUnitOffset() {
        return unitOffset;
    }

    long getLastPacketOffset() {
        return lastPacketOffset;
    }

    private void startUnit(TransportPacket packet, long offset) {
        unitPrefix = null;
        hasUnitStart = true;
        unitOffset = offset;
        unitBytes = 0;
        declaredUnitBytes = UNDECLARED_LENGTH;
        isSection = false;
        lastDecodingTime = packet.getDecodingTime();
        isRandomAccessPoint = packet.isRandomAccessPoint();
    }

    private Event classifyUnit(ByteBuffer prefix) {
        if (prefix.limit() < PES_PREFIX_BYTES) {
            return Event.PARTIAL_HEADER;
        }
        isSection = prefix.getInt(0) >>> Byte.SIZE != 1;
        if (isSection) {
            return Event.FRAME_START;
        }
        hasVideoStreamId = (prefix.get(3) & 0xF0) == VIDEO_STREAM_ID;
        int pesLength = Short.toUnsignedInt(prefix.getShort(4));
        declaredUnitBytes = pesLength == 0 ? UNDECLARED_LENGTH : PES_PREFIX_BYTES + pesLength;
        if (codec == Codec.UNKNOWN) {
            return Event.FRAME_START;
        }
        int payloadIndex = PES_HEADER_BYTES
                + (prefix.limit() < PES_HEADER_BYTES ? 0 : Byte.toUnsignedInt(prefix.get(PES_HEADER_BYTES - 1)));
        boolean isRankable = prefix.limit() >= payloadIndex + Codec.RANKED_BYTES;
        if (!isRankable && unitBytes < declaredUnitBytes) {
            return Event.PARTIAL_HEADER;
        }
        int rank = isRankable ? codec.rankFrameStart(prefix.getLong(payloadIndex), prefix.get(PES_FLAGS_INDEX) < 0) : 0;
        if (rank < highestRank && ++unitCountInFrame < MAX_UNIT_COUNT_PER_FRAME) {
            hasSplitFrames = true;
            return Event.CONTINUATION;
        }
        highestRank = rank;
        unitCountInFrame = 0;
        return Event.FRAME_START;
    }
}
