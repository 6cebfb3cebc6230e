package io.leasefs.client.recording;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which elementary streams of a transport stream are inside a PES packet.
 *
 * <p>A PES packet ends at its declared length, or else when the next one of its stream starts. Video usually declares
 * no length, so of two video streams one would always be incomplete. Stuffing therefore also ends a PES packet, in a
 * stream where it has so far occurred only at such ends.
 */
final class ElementaryStreams {
    /** Further streams are not tracked. */
    private static final int MAX_STREAM_COUNT = 64;

    /**
     * A multiplex whose PES packets always overlap has no offset at which all are complete. It gets a boundary after
     * this many PES packets of one stream, or about 5 s of video, so that it is still flushed.
     */
    private static final int MAX_PES_COUNT_PER_BOUNDARY = 128;

    private static final long UNDECLARED_LENGTH = Long.MAX_VALUE;

    private enum StuffingPosition {
        UNKNOWN,
        AT_END_ONLY,
        ANYWHERE
    }

    private static final class Stream {
        final int pid;
        long remainingBytes;
        int pesCountSinceBoundary;
        boolean hasPayloadSinceBoundary;
        boolean isLastPacketStuffed;
        StuffingPosition stuffingPosition = StuffingPosition.UNKNOWN;

        Stream(int pid) {
            this.pid = pid;
        }

        boolean isComplete() {
            return remainingBytes == UNDECLARED_LENGTH
                    ? isLastPacketStuffed && stuffingPosition == StuffingPosition.AT_END_ONLY
                    : remainingBytes <= 0;
        }
    }

    private final List<Stream> streams = new ArrayList<>();

    /** Ends the current PES packet of {@code pid}, and returns whether that makes a boundary. */
    boolean endPesPacket(int pid) {
        Stream stream = findStream(pid);
        if (stream == null) {
            return false;
        }
        if (stream.isLastPacketStuffed && stream.stuffingPosition == StuffingPosition.UNKNOWN) {
            stream.stuffingPosition = StuffingPosition.AT_END_ONLY;
        }
        stream.isLastPacketStuffed = false;
        stream.remainingBytes = 0;
        if (++stream.pesCountSinceBoundary < MAX_PES_COUNT_PER_BOUNDARY) {
            return areAllComplete();
        }
        // A stream that stopped inside a PES packet would otherwise prevent every later boundary.
        streams.removeIf(candidate -> !candidate.hasPayloadSinceBoundary);
        return true;
    }

    void addPacket(TransportPacket packet) {
        Stream stream = findStream(packet.getPid());
        boolean startsPesPacket = packet.startsPesPacket();
        if (stream == null && startsPesPacket && streams.size() < MAX_STREAM_COUNT) {
            stream = new Stream(packet.getPid());
            streams.add(stream);
        }
        if (stream == null || packet.getPayloadBytes() == 0) {
            return;
        }
        if (startsPesPacket) {
            int pesLength = packet.getPesLength();
            stream.remainingBytes = pesLength == 0 ? UNDECLARED_LENGTH : TransportPacket.PES_PREFIX_BYTES + pesLength;
        } else if (stream.isLastPacketStuffed) {
            stream.stuffingPosition = StuffingPosition.ANYWHERE;
        }
        if (stream.remainingBytes != UNDECLARED_LENGTH) {
            stream.remainingBytes -= packet.getPayloadBytes();
        }
        stream.isLastPacketStuffed = packet.hasStuffing();
        stream.hasPayloadSinceBoundary = true;
    }

    boolean areAllComplete() {
        for (Stream stream : streams) {
            if (!stream.isComplete()) {
                return false;
            }
        }
        return true;
    }

    void recordBoundary() {
        for (Stream stream : streams) {
            stream.pesCountSinceBoundary = 0;
            stream.hasPayloadSinceBoundary = false;
        }
    }

    private @Nullable Stream findStream(int pid) {
        for (Stream stream : streams) {
            if (stream.pid == pid) {
                return stream;
            }
        }
        return null;
    }
}
