package io.leasefs.media;

import static io.leasefs.media.TransportPacket.PAT_PID;
import static io.leasefs.media.TransportPacket.PID_MASK;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32;

/** Reads the program association table and the program map tables of MPEG-TS, and keeps their latest packets. */
final class ProgramTables {
    private static final int MAX_TABLE_COUNT = 256;
    private static final int MAX_TABLE_PACKET_BYTES = 16 * 204;
    private static final int LENGTH_MASK = 0xFFF;
    private static final int SECTION_PREFIX_BYTES = 3;
    private static final int PROGRAM_NUMBER_INDEX = 3;
    private static final int CURRENT_FLAG_INDEX = 5;
    private static final int SECTION_NUMBER_INDEX = 6;
    private static final int SECTION_HEADER_BYTES = 8;
    private static final int CRC_BYTES = 4;
    private static final int PAT_ID = 0;
    private static final int PMT_ID = 2;
    private static final int STREAM_ENTRY_BYTES = 5;
    private static final int PRIVATE_STREAM_TYPE = 6;
    private static final Set<Byte> AC3_DESCRIPTOR_TAGS = Set.of((byte) 0x6A, (byte) 0x7A);

    private static final class Table {
        /** The start of a section that is not complete, and the packets that carried it. */
        ByteString pendingSection = ByteString.EMPTY;

        ByteString pendingPackets = ByteString.EMPTY;
        ByteString latestPackets = ByteString.EMPTY;
        ByteString lastPayload = ByteString.EMPTY;
        long lastFingerprint;
        final int pid;

        Table(int pid) {
            this.pid = pid;
        }
    }

    private final Map<Integer, Table> tablesByPid = new LinkedHashMap<>(Map.of(PAT_PID, new Table(PAT_PID)));
    private final Map<Integer, Codec> codecsByPid = new HashMap<>();
    private final ListedStreams listedStreams = new ListedStreams();
    private boolean hasVideo;

    /** Returns whether the packet belongs to one of the tables. */
    boolean addPacket(TransportPacket packet, PacketLayout layout) {
        Table table = tablesByPid.get(packet.getPid());
        if (table == null) {
            return false;
        }
        // A table ends with stuffing, so the first one of a restarted encoder can have the fingerprint of the last one.
        ByteString payload = ByteString.copyFrom(packet.getPayload());
        if (packet.getFingerprint() == table.lastFingerprint && payload.equals(table.lastPayload)) {
            return true;
        }
        table.lastFingerprint = packet.getFingerprint();
        table.lastPayload = payload;
        ByteString wholePacket =
                ByteString.copyFrom(packet.bytes().slice(packet.startIndex() - layout.prefixBytes, layout.totalBytes));
        int sectionIndex = Math.min(payload.size(), 1 + Byte.toUnsignedInt(payload.byteAt(0)));
        if (!table.pendingSection.isEmpty()) {
            addSectionBytes(table, packet.isUnitStart() ? payload.substring(1, sectionIndex) : payload, wholePacket);
        }
        if (packet.isUnitStart()) {
            table.pendingSection = ByteString.EMPTY;
            table.pendingPackets = ByteString.EMPTY;
            addSectionBytes(table, payload.substring(sectionIndex), wholePacket);
        }
        return true;
    }

    Codec getCodec(int pid) {
        return codecsByPid.getOrDefault(pid, Codec.UNKNOWN);
    }

    /** Returns whether an earlier table listed {@code pid} with {@code codec}, and no current one does. */
    boolean isRemoved(int pid, Codec codec) {
        return listedStreams.isRemoved(pid, codec);
    }

    /** Returns false while the first tables may still be arriving, so that a further stream is no change. */
    boolean areStreamsKnown() {
        return listedStreams.isKnown();
    }

    boolean hasVideo() {
        return hasVideo;
    }

    /** Returns the packets that a player needs to find the streams. */
    ByteString getPackets() {
        return ByteString.copyFrom(
                tablesByPid.values().stream().map(table -> table.latestPackets).toList());
    }

    private void addSectionBytes(Table table, ByteString sectionBytes, ByteString wholePacket) {
        table.pendingPackets = table.pendingPackets.concat(wholePacket);
        ByteBuffer sections =
                table.pendingSection.concat(sectionBytes).asReadOnlyByteBuffer().slice();
        while (sections.remaining() >= SECTION_PREFIX_BYTES) {
            int byteCount = SECTION_PREFIX_BYTES + (sections.getShort(sections.position() + 1) & LENGTH_MASK);
            if (byteCount > sections.remaining()) {
                break;
            }
            if (byteCount >= SECTION_HEADER_BYTES + CRC_BYTES) {
                parseSection(sections.slice(sections.position(), byteCount), table);
            }
            sections.position(sections.position() + byteCount);
        }
        boolean isStuffing = sections.hasRemaining() && sections.get(sections.position()) == (byte) 0xFF;
        table.pendingSection = isStuffing || table.pendingPackets.size() > MAX_TABLE_PACKET_BYTES
                ? ByteString.EMPTY
                : ByteString.copyFrom(sections);
    }

    private void parseSection(ByteBuffer sectionWithCrc, Table table) {
        ByteBuffer section = sectionWithCrc.slice(0, sectionWithCrc.limit() - CRC_BYTES);
        if (section.get(0) == PAT_ID && table.equals(tablesByPid.get(PAT_PID))) {
            table.latestPackets = table.pendingPackets;
            parseProgramAssociation(section, isWholeCurrentTable(sectionWithCrc));
        } else if (section.get(0) == PMT_ID && section.limit() >= SECTION_HEADER_BYTES + Integer.BYTES) {
            table.latestPackets = table.pendingPackets;
            parseProgramMap(section, table.pid, isWholeCurrentTable(sectionWithCrc));
        }
    }

    /** Returns whether a section is undamaged, in effect, and the only one of its table. Only such a section can remove streams. */
    private static boolean isWholeCurrentTable(ByteBuffer sectionWithCrc) {
        // The CRC of MPEG-2 is that of zip with the opposite bit order and without the final inversion.
        var crc = new CRC32();
        for (int index = 0; index < sectionWithCrc.limit(); index++) {
            crc.update(Integer.reverse(sectionWithCrc.get(index)) >>> (Integer.SIZE - Byte.SIZE));
        }
        return crc.getValue() == 0xFFFFFFFFL
                && (sectionWithCrc.get(CURRENT_FLAG_INDEX) & 1) != 0
                && sectionWithCrc.getShort(SECTION_NUMBER_INDEX) == 0;
    }

    private static int createProgramKey(short programNumber, int tablePid) {
        return programNumber << Short.SIZE | tablePid;
    }

    private void parseProgramAssociation(ByteBuffer section, boolean isWholeCurrentTable) {
        var programs = new HashSet<Integer>();
        var pids = new HashSet<>(Set.of(PAT_PID));
        for (int index = SECTION_HEADER_BYTES; index + Integer.BYTES <= section.limit(); index += Integer.BYTES) {
            // Program 0 names the network information table.
            if (section.getShort(index) != 0) {
                int pid = section.getShort(index + Short.BYTES) & PID_MASK;
                pids.add(pid);
                programs.add(createProgramKey(section.getShort(index), pid));
            }
        }
        if (isWholeCurrentTable) {
            listedStreams.setPrograms(programs);
        }
        boolean isOnlySection = section.getShort(SECTION_NUMBER_INDEX) == 0;
        if (isOnlySection) {
            tablesByPid.keySet().retainAll(pids);
        }
        pids.stream()
                .takeWhile(pid -> tablesByPid.size() < MAX_TABLE_COUNT)
                .forEach(pid -> tablesByPid.putIfAbsent(pid, new Table(pid)));
    }

    private void parseProgramMap(ByteBuffer section, int tablePid, boolean isWholeCurrentTable) {
        var entries = new HashSet<ListedStreams.Entry>();
        int index = SECTION_HEADER_BYTES
                + Integer.BYTES
                + (section.getShort(SECTION_HEADER_BYTES + Short.BYTES) & LENGTH_MASK);
        while (index + STREAM_ENTRY_BYTES <= section.limit()) {
            int streamType = Byte.toUnsignedInt(section.get(index));
            int pid = section.getShort(index + 1) & PID_MASK;
            int endIndex = index + STREAM_ENTRY_BYTES + (section.getShort(index + 3) & LENGTH_MASK);
            Codec codec = Codec.fromStreamType(streamType);
            for (int tagIndex = index + STREAM_ENTRY_BYTES;
                    tagIndex + 1 < Math.min(endIndex, section.limit());
                    tagIndex += 2 + Byte.toUnsignedInt(section.get(tagIndex + 1))) {
                if (streamType == PRIVATE_STREAM_TYPE && AC3_DESCRIPTOR_TAGS.contains(section.get(tagIndex))) {
                    codec = Codec.AC3;
                }
            }
            codecsByPid.put(pid, codec);
            hasVideo |= codec.isVideo;
            entries.add(new ListedStreams.Entry(pid, codec));
            index = endIndex;
        }
        int program = createProgramKey(section.getShort(PROGRAM_NUMBER_INDEX), tablePid);
        if (isWholeCurrentTable && listedStreams.setEntries(program, entries)) {
            hasVideo = listedStreams.hasVideo();
        }
    }
}
