package io.leasefs.media;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reports the key frames of a transport stream's primary stream. The header of a file that starts at one consists of the
 * program tables, and of the latest parameter sets if the key frame does not repeat them.
 */
final class KeyFrameFinder {
    /** Covers the parameter sets and messages before a frame's first slice. */
    private static final int FRAME_PREFIX_BYTES = 8 << 10;

    /** About 1 s. A stream that has no tables by then has none at all. */
    private static final int MAX_FRAME_COUNT_BEFORE_TABLES = 32;

    /** A video PES packet of undeclared length without a timestamp. */
    private static final ByteString PES_HEADER = ByteString.fromHex("000001e00000800000");

    private record Frame(
            long offset,
            Codec codec,
            boolean isKeyFrame,
            boolean hasTime,
            ByteString tablePackets,
            boolean areStreamsKnown,
            int pid,
            int continuityCounter,
            PacketLayout layout) {}

    private final ScanResults results;
    private final ProgramTables tables;
    private final ByteBuffer framePrefix;
    private final Map<Codec, Map<Integer, ByteString>> parameterSetsByCodec = new EnumMap<>(Codec.class);
    private @Nullable Frame frame;
    private @Nullable Frame lastKeyFrame;
    private boolean isFrameStartRefuted;
    private boolean hasMarkedKeyFrames;

    /** The presentation time of the last video frame. It does not wrap around. */
    private long presentationTime;

    KeyFrameFinder(ScanResults results, ProgramTables tables) {
        this.results = results;
        this.tables = tables;
        this.framePrefix = ByteBuffer.allocate(results.hasListener() ? FRAME_PREFIX_BYTES : 0);
    }

    void startFrame(ElementaryStream stream, TransportPacket packet, PacketLayout layout) {
        if (!results.hasListener()) {
            return;
        }
        // In a stream that is joined before its program tables, every frame would look like a key frame.
        if (results.getFrameCount() <= MAX_FRAME_COUNT_BEFORE_TABLES
                && tables.getPackets().isEmpty()) {
            frame = null;
            return;
        }
        Codec codec = stream.getCodec();
        hasMarkedKeyFrames |= stream.isVideo() && stream.isRandomAccessPoint();
        boolean isMarkingUnknown = !hasMarkedKeyFrames && codec.needsRandomAccessIndicator();
        boolean isKeyFrame = stream.isVideo() ? stream.isRandomAccessPoint() || isMarkingUnknown : !tables.hasVideo();
        long time = stream.isVideo() ? packet.getPresentationTime() : -1;
        if (time >= 0) {
            presentationTime += TransportPacket.subtractTimes(time, presentationTime);
        }
        if (stream.isVideo()) {
            results.addVideoFrame(stream.getUnitOffset(), presentationTime);
        }
        frame = new Frame(
                stream.getUnitOffset(),
                codec,
                isKeyFrame,
                time >= 0,
                tables.getPackets(),
                tables.areStreamsKnown(),
                packet.getPid(),
                packet.getContinuityCounter(),
                layout);
        framePrefix.clear();
        isFrameStartRefuted = stream.getUnitOffset() - results.getLastStreamStartOffset() < Multiplex.MIN_STREAM_BYTES;
    }

    void addPayload(TransportPacket packet) {
        if (frame != null && framePrefix.remaining() >= packet.getPayloadBytes()) {
            framePrefix.put(packet.getPayload());
        } else {
            framePrefix.limit(framePrefix.position());
        }
    }

    void endFrame() {
        if (frame == null) {
            return;
        }
        boolean isKeyFrame = frame.isKeyFrame;
        boolean isGroupClosed = false;
        int recoveryFrameCount = 0;
        var newParameterSets = new TreeMap<Integer, ByteString>();
        int index = findStartCode(0);
        while (index < framePrefix.position()) {
            int code = Byte.toUnsignedInt(framePrefix.get(index + 3));
            int nextIndex = findStartCode(index + 3);
            // The start code of a PES header is the only one with the high bit set in H.264 and HEVC.
            if (code < 0xBD) {
                ByteBuffer unitBytes = framePrefix.slice(index + 3, Math.max(1, nextIndex - index - 3));
                isGroupClosed |= frame.codec.marksClosedGroup(unitBytes);
                if (frame.codec == Codec.H264) {
                    recoveryFrameCount = Math.max(recoveryFrameCount, RecoveryPoints.parseUnit(unitBytes));
                }
                isKeyFrame |= frame.codec.marksKeyFrame(code);
                int nextByte = index + 4 < nextIndex ? Byte.toUnsignedInt(framePrefix.get(index + 4)) : 0;
                if (frame.codec.marksParameterSet(code, nextByte)) {
                    ByteString unit = ByteString.copyFrom(framePrefix.array(), index, nextIndex - index);
                    newParameterSets.merge(frame.codec.getParameterSetType(code, nextByte), unit, ByteString::concat);
                }
            }
            index = nextIndex;
        }
        Map<Integer, ByteString> parameterSetsByType =
                parameterSetsByCodec.computeIfAbsent(frame.codec, codec -> new TreeMap<>());
        if (frame.codec == Codec.MPEG2_VIDEO && !newParameterSets.isEmpty()) {
            // Extensions belong to one sequence header, and that of MPEG-1 has none.
            parameterSetsByType.clear();
        }
        var missingParameterSets = new TreeMap<>(parameterSetsByType);
        missingParameterSets.keySet().removeAll(newParameterSets.keySet());
        parameterSetsByType.putAll(newParameterSets);
        if (isKeyFrame) {
            ByteString header = frame.tablePackets;
            if (!missingParameterSets.isEmpty()) {
                header = header.concat(createPackets(frame, ByteString.copyFrom(parameterSetsByType.values())));
            }
            if (frame.hasTime && !isGroupClosed) {
                results.expectOverlap(frame.offset, recoveryFrameCount);
            }
            if (lastKeyFrame != null && isOfOtherProgram(frame, lastKeyFrame)) {
                // A player selects its streams and decoders from the first tables of a file.
                results.requireSplitFrom(frame.offset);
            }
            lastKeyFrame = frame;
            results.addKeyFrame(frame.offset, header, !isFrameStartRefuted);
        }
        frame = null;
    }

    /** Returns whether the stream of {@code previousKeyFrame} has been removed, or video has joined tables that had none. */
    private boolean isOfOtherProgram(Frame keyFrame, Frame previousKeyFrame) {
        boolean hasOtherPid = previousKeyFrame.pid != keyFrame.pid;
        if (hasOtherPid && keyFrame.codec.isVideo && !previousKeyFrame.codec.isVideo) {
            return previousKeyFrame.areStreamsKnown;
        }
        return (hasOtherPid || previousKeyFrame.codec != keyFrame.codec)
                && tables.isRemoved(previousKeyFrame.pid, previousKeyFrame.codec);
    }

    /** Another stream has a partial frame at all offsets from {@code firstOffset} on. */
    void refuteKeyFrames(long firstOffset) {
        isFrameStartRefuted |= frame != null && frame.offset >= firstOffset;
        results.refuteKeyFrames(firstOffset);
    }

    /** Returns the index of the next start code that is followed by a byte, or the size of the prefix. */
    private int findStartCode(int firstIndex) {
        for (int index = firstIndex; index + Integer.BYTES <= framePrefix.position(); index++) {
            if (framePrefix.getInt(index) >>> Byte.SIZE == 1) {
                return index;
            }
        }
        return framePrefix.position();
    }

    /** Returns a PES packet with {@code units}, in transport packets that the first one of {@code frame} continues. */
    private static ByteString createPackets(Frame frame, ByteString units) {
        ByteBuffer pes = ByteBuffer.wrap(PES_HEADER.concat(units).toByteArray());
        int payloadBytes = TransportPacket.PACKET_BYTES - TransportPacket.HEADER_BYTES;
        int packetCount = (pes.limit() + payloadBytes - 1) / payloadBytes;
        ByteBuffer packets = ByteBuffer.allocate(packetCount * frame.layout.totalBytes);
        for (int index = 0; index < packetCount; index++) {
            packets.position(index * frame.layout.totalBytes + frame.layout.prefixBytes);
            TransportPacket.writePacket(packets, frame.pid, frame.continuityCounter - packetCount + index, pes);
        }
        return ByteString.copyFrom(packets.array());
    }
}
