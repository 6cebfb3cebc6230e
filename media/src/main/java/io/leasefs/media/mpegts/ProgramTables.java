package io.leasefs.media.mpegts;

import static io.leasefs.media.mpegts.TransportPacket.PAT_PID;
import static io.leasefs.media.mpegts.TransportPacket.PID_MASK;

import com.google.protobuf.ByteString;
import io.leasefs.media.codec.Codec;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the program association table and the program map tables of MPEG-TS, and keeps their latest packets. */
final class ProgramTables {
    /** @param isUnidentified whether the stream is private data without a descriptor that could name its codec */
    record ListedStream(int streamType, Codec codec, boolean isUnidentified) {}

    private record Association(Map<Integer, Integer> mapPidsByProgram, ByteString packets) {}

    private record ProgramMap(Map<Integer, ListedStream> streamsByPid, ByteString packets) {}

    private static final int MAX_PROGRAM_COUNT = 256;

    /** The PIDs below this one are reserved for tables. */
    private static final int MIN_STREAM_PID = 0x20;

    private static final int LENGTH_MASK = 0xFFF;
    private static final int PROGRAM_NUMBER_INDEX = 3;
    private static final int SECTION_NUMBER_INDEX = 6;
    private static final int LAST_SECTION_NUMBER_INDEX = 7;
    private static final int SECTION_HEADER_BYTES = 8;
    private static final int PAT_ID = 0;
    private static final int PMT_ID = 2;
    private static final int STREAM_ENTRY_BYTES = 5;
    private static final int PRIVATE_STREAM_TYPE = 6;
    private static final byte LANGUAGE_DESCRIPTOR_TAG = 0x0A;
    private static final Set<Byte> AC3_DESCRIPTOR_TAGS = Set.of((byte) 0x6A, (byte) 0x7A);

    private final PacketLayout layout;
    private final Map<Integer, SectionReader> readersByPid = new HashMap<>(Map.of(PAT_PID, new SectionReader()));
    private final TreeMap<Integer, Association> associationsBySection = new TreeMap<>();
    private final Map<Integer, Integer> mapPidsByProgram = new HashMap<>();
    private final Map<Integer, ProgramMap> mapsByProgram = new TreeMap<>();
    private final Map<Integer, ListedStream> streamsByPid = new LinkedHashMap<>();
    private boolean isComplete;
    private boolean hasVideo;
    private boolean hasChanged;

    ProgramTables(PacketLayout layout) {
        this.layout = layout;
    }

    boolean isTablePid(int pid) {
        return readersByPid.containsKey(pid) || (pid < MIN_STREAM_PID && !streamsByPid.containsKey(pid));
    }

    /** Returns whether the packet has changed the programs or their streams. The arrival of the first tables is a change too. */
    boolean addPacket(TransportPacket packet) {
        hasChanged = false;
        SectionReader reader = readersByPid.get(packet.getPid());
        if (reader != null) {
            reader.addPacket(packet, layout, (section, packets) -> addSection(packet.getPid(), section, packets));
        }
        if (hasChanged) {
            streamsByPid.clear();
            mapsByProgram.values().forEach(map -> streamsByPid.putAll(map.streamsByPid));
            hasVideo = !getVideoPids().isEmpty();
        }
        return hasChanged;
    }

    @Nullable
    ListedStream findStream(int pid) {
        return streamsByPid.get(pid);
    }

    Codec getCodec(int pid) {
        ListedStream stream = streamsByPid.get(pid);
        return stream == null ? Codec.UNKNOWN : stream.codec;
    }

    /** Returns whether the map of each program has arrived, or else two of one program. */
    boolean isComplete() {
        return isComplete;
    }

    boolean hasVideo() {
        return hasVideo;
    }

    List<Long> getVideoPids() {
        return streamsByPid.entrySet().stream()
                .filter(entry -> entry.getValue().codec.isVideo())
                .map(entry -> (long) entry.getKey())
                .toList();
    }

    Set<String> describeVideoStreams() {
        return getVideoPids().stream()
                .map(pid -> getCodec(pid.intValue()) + " in MPEG-TS with PID " + pid)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Returns the packets that a player needs to find the streams. */
    ByteString getPackets() {
        return ByteString.copyFrom(Stream.concat(
                        associationsBySection.values().stream().map(Association::packets),
                        mapsByProgram.values().stream().map(ProgramMap::packets))
                .distinct()
                .toList());
    }

    private void addSection(int pid, ByteBuffer section, ByteString packets) {
        if (pid == PAT_PID && section.get(0) == PAT_ID) {
            parseAssociation(section, packets);
        } else if (section.get(0) == PMT_ID && section.limit() >= SECTION_HEADER_BYTES + Integer.BYTES) {
            int program = Short.toUnsignedInt(section.getShort(PROGRAM_NUMBER_INDEX));
            if (mapPidsByProgram.getOrDefault(program, -1) == pid) {
                var map = new ProgramMap(parseStreams(section), packets);
                ProgramMap previousMap = mapsByProgram.put(program, map);
                hasChanged |= previousMap == null || !previousMap.streamsByPid.equals(map.streamsByPid);
                isComplete |= previousMap != null || mapsByProgram.size() == mapPidsByProgram.size();
            }
        }
    }

    private void parseAssociation(ByteBuffer section, ByteString packets) {
        var sectionPids = new HashMap<Integer, Integer>();
        for (int index = SECTION_HEADER_BYTES; index + Integer.BYTES <= section.limit(); index += Integer.BYTES) {
            // Program 0 names the network information table.
            if (section.getShort(index) != 0) {
                sectionPids.put(
                        Short.toUnsignedInt(section.getShort(index)), section.getShort(index + Short.BYTES) & PID_MASK);
            }
        }
        associationsBySection.put(
                Byte.toUnsignedInt(section.get(SECTION_NUMBER_INDEX)), new Association(sectionPids, packets));
        associationsBySection
                .tailMap(Byte.toUnsignedInt(section.get(LAST_SECTION_NUMBER_INDEX)), false)
                .clear();
        var allPids = new HashMap<Integer, Integer>();
        associationsBySection.values().stream()
                .flatMap(association -> association.mapPidsByProgram.entrySet().stream())
                .limit(MAX_PROGRAM_COUNT)
                .forEach(entry -> allPids.put(entry.getKey(), entry.getValue()));
        if (allPids.equals(mapPidsByProgram)) {
            return;
        }
        hasChanged = true;
        mapsByProgram
                .keySet()
                .removeIf(program -> !allPids.getOrDefault(program, -1).equals(mapPidsByProgram.get(program)));
        mapPidsByProgram.clear();
        mapPidsByProgram.putAll(allPids);
        isComplete = !allPids.isEmpty() && mapsByProgram.size() == allPids.size();
        readersByPid.keySet().removeIf(pid -> pid != PAT_PID && !allPids.containsValue(pid));
        allPids.values().forEach(pid -> readersByPid.computeIfAbsent(pid, unused -> new SectionReader()));
    }

    private static Map<Integer, ListedStream> parseStreams(ByteBuffer section) {
        var streams = new LinkedHashMap<Integer, ListedStream>();
        int index = SECTION_HEADER_BYTES
                + Integer.BYTES
                + (section.getShort(SECTION_HEADER_BYTES + Short.BYTES) & LENGTH_MASK);
        while (index + STREAM_ENTRY_BYTES <= section.limit()) {
            int streamType = Byte.toUnsignedInt(section.get(index));
            int endIndex = index + STREAM_ENTRY_BYTES + (section.getShort(index + 3) & LENGTH_MASK);
            Codec codec = Codec.fromStreamType(streamType);
            boolean isUnidentified = streamType == PRIVATE_STREAM_TYPE;
            for (int tagIndex = index + STREAM_ENTRY_BYTES;
                    tagIndex + 1 < Math.min(endIndex, section.limit());
                    tagIndex += 2 + Byte.toUnsignedInt(section.get(tagIndex + 1))) {
                isUnidentified &= section.get(tagIndex) == LANGUAGE_DESCRIPTOR_TAG;
                if (streamType == PRIVATE_STREAM_TYPE && AC3_DESCRIPTOR_TAGS.contains(section.get(tagIndex))) {
                    codec = Codec.AC3;
                }
            }
            streams.put(section.getShort(index + 1) & PID_MASK, new ListedStream(streamType, codec, isUnidentified));
            index = endIndex;
        }
        return streams;
    }
}
