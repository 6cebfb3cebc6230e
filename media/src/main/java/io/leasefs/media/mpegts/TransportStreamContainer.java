package io.leasefs.media.mpegts;

import static io.leasefs.media.mpegts.ElementaryStream.VIDEO_STREAM_ID;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.Codec;
import io.leasefs.media.parser.Match;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.splice.Container;
import io.leasefs.media.splice.FrameDigest;
import io.leasefs.media.splice.FrameScanner;
import io.leasefs.media.splice.Remuxer;
import io.leasefs.media.time.CaptureTimer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The start of a file of MPEG-TS. */
public final class TransportStreamContainer implements Container {
    static final int TICKS_PER_MILLI = 90;
    private static final long WRAP_MILLIS = (1L << 33) / TICKS_PER_MILLI;
    private static final int STREAM_ID_INDEX = 3;

    final PacketLayout layout;

    /** The program tables and the parameter sets. */
    final ByteString header;

    final KeyFrameSearch search;

    final Map<Integer, Codec> videoCodecsByPid = new HashMap<>();

    private final Set<String> videoStreams;

    /** Finds the first key frame of a range. */
    public interface KeyFrameSearch {
        /** Reads past that key frame, and returns its header and the bytes that were read from it on. They are empty without one. */
        ByteString readFirstKeyFrame(ByteString header, InputStream input, long offset) throws IOException;
    }

    private TransportStreamContainer(PacketLayout layout, ByteString header, KeyFrameSearch search) {
        this.layout = layout;
        this.header = header;
        this.search = search;
        var tables = new ProgramTables(layout);
        ByteBuffer packets = ByteBuffer.wrap(header.toByteArray());
        for (int index = layout.prefixBytes; index < packets.limit(); index += layout.totalBytes) {
            var packet = new TransportPacket(packets, index);
            if (packet.getPayloadBytes() > 0) {
                tables.addPacket(packet);
            }
        }
        videoStreams = tables.describeVideoStreams();
        for (long pid : tables.getVideoPids()) {
            videoCodecsByPid.put((int) pid, tables.getCodec((int) pid));
        }
    }

    /** Returns null unless {@code header}, the result of a scan, consists of transport packets. */
    public static @Nullable Container parseHeader(ByteString header, KeyFrameSearch search) {
        PacketLayout layout =
                header.isEmpty() ? null : PacketLayout.findHeaderLayout(ByteBuffer.wrap(header.toByteArray()));
        return layout == null ? null : new TransportStreamContainer(layout, header, search);
    }

    @Override
    public ContainerFormat getFormat() {
        return ContainerFormat.MPEG_TS;
    }

    @Override
    public int getHeaderBytes() {
        return 0;
    }

    @Override
    public List<Timestamp> listTimestamps(ByteBuffer bytes) {
        int index = 0;
        while (index < bytes.limit() && layout.matchPackets(bytes, index) != Match.YES) {
            index++;
        }
        var timestamps = new ArrayList<Timestamp>();
        for (; index + layout.totalBytes <= bytes.limit(); index += layout.totalBytes) {
            var packet = new TransportPacket(bytes, index + layout.prefixBytes);
            if (packet.isWellFormed()
                    && packet.getDecodingTime() >= 0
                    && (videoCodecsByPid.isEmpty() || videoCodecsByPid.containsKey(packet.getPid()))) {
                timestamps.add(new Timestamp(index, packet.getDecodingTime() / TICKS_PER_MILLI));
            }
        }
        return timestamps;
    }

    @Override
    public List<FrameDigest> listFrameDigests(ByteBuffer bytes, long offset) {
        return digestFrames(bytes, layout);
    }

    /** Digests all frames of the first video stream. A PES packet without a timestamp starts none. */
    public static List<FrameDigest> digestFrames(ByteBuffer bytes, PacketLayout layout) {
        var digests = new ArrayList<FrameDigest>();
        FrameDigest.Builder frame = null;
        int videoPid = -1;
        for (int index = 0; index + layout.totalBytes <= bytes.limit(); index += layout.totalBytes) {
            var packet = new TransportPacket(bytes, index + layout.prefixBytes);
            if (!packet.isWellFormed() || (frame != null && packet.getPid() != videoPid)) {
                continue;
            }
            if (packet.getPresentationTime() >= 0
                    && (packet.getPayload().get(STREAM_ID_INDEX) & 0xF0) == VIDEO_STREAM_ID) {
                if (frame != null) {
                    digests.add(frame.build(true));
                }
                frame = new FrameDigest.Builder(index);
                videoPid = packet.getPid();
            }
            if (frame != null) {
                frame.addPayload(packet.getFramePayload(), 0, TransportPacket.PACKET_BYTES);
            }
        }
        if (frame != null) {
            digests.add(frame.build(false));
        }
        return digests;
    }

    @Override
    public FrameScanner createFrameScanner() {
        return new TransportFrameScanner(this);
    }

    @Override
    public boolean hasOtherParameterSets(Container next) {
        return false;
    }

    @Override
    public long subtractTimestamps(long timeMillis, long earlierMillis) {
        // Audio and video interleave, so a later timestamp can be slightly lower.
        return Math.floorMod(timeMillis - earlierMillis + CaptureTimer.MAX_PAUSE_MILLIS, WRAP_MILLIS)
                - CaptureTimer.MAX_PAUSE_MILLIS;
    }

    @Override
    public @Nullable String findConflict(Container next) {
        var other = (TransportStreamContainer) next;
        if (other.layout != layout) {
            return "the size of the transport packets changes";
        }
        // Players keep the decoders of the first tables.
        return videoStreams.containsAll(other.videoStreams)
                ? null
                : "the video changes from %s to %s".formatted(videoStreams, other.videoStreams);
    }

    @Override
    public Remuxer createRemuxer(OutputStream output) {
        return new TransportStreamRemuxer(output);
    }
}
