package io.leasefs.media;

import static io.leasefs.media.PacketLayout.MAX_PREFIX_BYTES;
import static io.leasefs.media.TransportPacket.COUNTER_MASK;
import static io.leasefs.media.TransportPacket.HEADER_BYTES;
import static io.leasefs.media.TransportPacket.SYNC_BYTE;

import com.google.protobuf.ByteString;
import io.leasefs.media.PacketLayout.Match;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Splits MPEG-TS into packets for a {@link Multiplex}. Whenever it is not synchronized, it searches for packets in every
 * {@link PacketLayout}, and then parses them from the first. So it also scans all data that has no other format.
 */
final class TransportStreamParser implements ContainerParser {
    private enum Continuity {
        CONTINUOUS,
        GAP,
        OTHER_STREAM
    }

    private static final PacketLayout[] LAYOUTS = PacketLayout.values();
    private static final int WINDOW_BYTES = 8 << 10;

    /** The minimum for recognizing MPEG-TS. Fewer packets can occur in other data by chance. */
    private static final int CONFIRMATION_PACKET_COUNT = 12;

    /** A damaged range that is shorter than this counts as part of a frame, and contains no boundary. */
    private static final int MAX_DAMAGE_BYTES = 64 << 10;

    /** One second. A stream that advances by at most this much is continued, even if some packets were lost. */
    private static final long MAX_CONTINUOUS_TIME_STEP = 90_000;

    private final ScanResults results;
    private final Multiplex multiplex;

    /** Holds the bytes from {@code offset} on that are not yet a whole packet, or that can start the next packets. */
    private final ByteBuffer window = ByteBuffer.allocate(WINDOW_BYTES);

    /** By PID, except that of null packets: one more than the last continuity counter, or 0. */
    private final byte[] nextCounters;

    private final Map<Integer, Long> decodingTimesByPid = new HashMap<>();

    private @Nullable PacketLayout layout;
    private long offset;
    private long lastPacketEndOffset;
    private int consecutivePacketCount;
    private boolean isConfirmed;

    /** The stream begins with a packet header, and the bytes so far do not contradict it. */
    private boolean hasSignature;

    TransportStreamParser(ScanResults results) {
        this.results = results;
        this.offset = results.getLastStreamStartOffset();
        this.multiplex = new Multiplex(results);
        this.nextCounters = new byte[results.hasListener() ? TransportPacket.NULL_PID : 0];
    }

    @Override
    public void parseBytes(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            if (window.position() == 0) {
                parsePackets(bytes);
            }
            int capacity = layout == null ? window.remaining() : layout.totalBytes - window.position();
            int byteCount = Math.min(bytes.remaining(), capacity);
            window.put(bytes.slice(bytes.position(), byteCount)).flip();
            bytes.position(bytes.position() + byteCount);
            parsePackets(window);
            while (layout == null && findPackets()) {
                parsePackets(window);
            }
            window.compact();
        }
    }

    @Override
    public void resumeAtBoundary(long boundary) {
        if (hasSignature) {
            // The header of an entry point has too few packets to establish synchronization.
            for (PacketLayout candidate : LAYOUTS) {
                if (layout == null && window.position() % candidate.totalBytes == 0) {
                    layout = candidate;
                    parsePackets(window.flip());
                }
            }
        }
        isConfirmed |= layout != null;
        hasSignature = false;
        window.clear();
        offset = boundary;
        lastPacketEndOffset = boundary;
        Arrays.fill(nextCounters, (byte) 0);
        multiplex.endAllFrames();
    }

    @Override
    public ContainerFormat getFormat() {
        return layout != null || isConfirmed || hasSignature ? ContainerFormat.MPEG_TS : ContainerFormat.UNSTRUCTURED;
    }

    @Override
    public boolean isContinuedBy(ByteBuffer bytes) {
        return checkContinuity(bytes) != Continuity.OTHER_STREAM;
    }

    boolean hasGapBefore(ByteBuffer bytes) {
        return checkContinuity(bytes) == Continuity.GAP;
    }

    private Continuity checkContinuity(ByteBuffer bytes) {
        if (layout == null) {
            return Continuity.CONTINUOUS;
        }
        var comparedPids = new HashSet<Integer>();
        boolean areCountersContinued = true;
        boolean isTimeContinued = false;
        boolean isTimeCompared = false;
        int firstIndex = Math.floorMod(layout.prefixBytes - window.position(), layout.totalBytes);
        for (int index = firstIndex; index + HEADER_BYTES < bytes.limit(); index += layout.totalBytes) {
            var packet = new TransportPacket(bytes, index);
            if (bytes.get(index) != SYNC_BYTE) {
                return isTimeContinued ? Continuity.GAP : Continuity.OTHER_STREAM;
            }
            // The partial packet in the window has not been counted, so then the position of the sync bytes decides.
            int expectedCounter = window.position() == 0 ? getExpectedCounter(packet) : -1;
            if (expectedCounter >= 0 && comparedPids.add(packet.getPid())) {
                areCountersContinued &= packet.getContinuityCounter() == (expectedCounter & COUNTER_MASK);
            }
            // One counter of another stream matches in one case of 16.
            Long lastTime = decodingTimesByPid.get(packet.getPid());
            if (!isTimeCompared
                    && lastTime != null
                    && index + TransportPacket.PACKET_BYTES <= bytes.limit()
                    && packet.getDecodingTime() >= 0) {
                long step = TransportPacket.subtractTimes(packet.getDecodingTime(), lastTime);
                if (step < 0) {
                    return Continuity.OTHER_STREAM;
                }
                isTimeCompared = true;
                isTimeContinued = step > 0 && step <= MAX_CONTINUOUS_TIME_STEP;
            }
        }
        if (areCountersContinued && (isTimeContinued || !isTimeCompared)) {
            return Continuity.CONTINUOUS;
        }
        return areCountersContinued || isTimeContinued ? Continuity.GAP : Continuity.OTHER_STREAM;
    }

    @Override
    public ByteString createHeader(ByteString lastHeader) {
        return lastHeader.isEmpty() ? multiplex.getTablePackets() : lastHeader;
    }

    /** Returns -1 if the counter is unknown, or if it does not advance in such a packet. */
    private int getExpectedCounter(TransportPacket packet) {
        return packet.getPid() < nextCounters.length
                        && packet.getPayloadBytes() > 0
                        && nextCounters[packet.getPid()] > 0
                ? nextCounters[packet.getPid()]
                : -1;
    }

    @Override
    public long getSettledOffset() {
        return Math.min(offset, multiplex.getSettledOffset());
    }

    @Override
    public boolean isTruncated() {
        return layout != null && window.position() > 0;
    }

    boolean mayEndInsideFrame() {
        return layout != null && multiplex.mayEndInsideFrame();
    }

    void forceBoundary() {
        // Without synchronization, the bytes after the last packet may be settled.
        if (layout != null) {
            multiplex.forceBoundary();
        }
    }

    boolean isSynchronized() {
        return layout != null;
    }

    long getLastPacketEndOffset() {
        return lastPacketEndOffset;
    }

    /** Consumes whole packets, until one lacks its sync byte. */
    private void parsePackets(ByteBuffer bytes) {
        while (layout != null && bytes.remaining() >= layout.totalBytes) {
            var packet = new TransportPacket(bytes, bytes.position() + layout.prefixBytes);
            if (bytes.get(packet.startIndex()) != SYNC_BYTE) {
                layout = null;
                consecutivePacketCount = 0;
                return;
            }
            multiplex.addPacket(packet, layout, offset);
            if (packet.getPid() < nextCounters.length && packet.getPayloadBytes() > 0) {
                nextCounters[packet.getPid()] = (byte) (packet.getContinuityCounter() + 1);
                long decodingTime = packet.getDecodingTime();
                if (decodingTime >= 0) {
                    decodingTimesByPid.put(packet.getPid(), decodingTime);
                }
            }
            bytes.position(bytes.position() + layout.totalBytes);
            offset += layout.totalBytes;
            lastPacketEndOffset = offset;
            isConfirmed = isConfirmed || ++consecutivePacketCount >= CONFIRMATION_PACKET_COUNT;
        }
    }

    /** Consumes the bytes of {@code window} that cannot start packets, and returns whether it has synchronized. */
    private boolean findPackets() {
        hasSignature = false;
        for (PacketLayout candidate : LAYOUTS) {
            if (offset == results.getLastStreamStartOffset() && candidate.startsWithTable(window.slice())) {
                layout = candidate;
                // A short stream must not count as binary data, after which no header starts a stream.
                isConfirmed |= results.hasListener();
                return true;
            }
        }
        byte[] array = window.array();
        int limit = window.limit();
        for (int index = window.position(); index < limit; index++) {
            if (array[index] != SYNC_BYTE) {
                continue;
            }
            for (PacketLayout candidate : LAYOUTS) {
                Match match = candidate.matchPackets(window, index);
                if (match == Match.NO) {
                    continue;
                }
                skipGarbage(index - MAX_PREFIX_BYTES);
                if (match == Match.YES) {
                    skipGarbage(index - candidate.prefixBytes);
                    layout = candidate;
                    return true;
                }
                hasSignature = offset == results.getLastStreamStartOffset()
                        && (isSignature(0) || isSignature(MAX_PREFIX_BYTES));
                return false;
            }
        }
        skipGarbage(limit - MAX_PREFIX_BYTES);
        return false;
    }

    private boolean isSignature(int index) {
        var packet = new TransportPacket(window, index);
        return index + HEADER_BYTES + 1 < window.limit()
                && packet.isWellFormed()
                && !packet.hasError()
                && !packet.isScrambled()
                && packet.hasBinaryHeader();
    }

    private void skipGarbage(int endIndex) {
        if (endIndex > window.position()) {
            offset += endIndex - window.position();
            window.position(endIndex);
            if (!isConfirmed || offset - lastPacketEndOffset > MAX_DAMAGE_BYTES) {
                multiplex.endAllFrames();
                results.addBoundary(offset);
            }
        }
    }
}
