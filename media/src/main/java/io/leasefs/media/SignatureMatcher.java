package io.leasefs.media;

import io.leasefs.media.matroska.MatroskaParser;
import io.leasefs.media.matroska.MatroskaSignatures;
import io.leasefs.media.mp4.FragmentedMp4Parser;
import io.leasefs.media.mp4.Mp4Signatures;
import io.leasefs.media.mpegts.PacketLayout;
import io.leasefs.media.mpegts.TransportStreamParser;
import io.leasefs.media.parser.ContainerParser;
import io.leasefs.media.parser.Match;
import io.leasefs.media.parser.ParserListener;
import io.leasefs.media.scan.ContainerFormat;
import io.leasefs.media.scan.InputFormat;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Recognizes the offsets at which a parser can start. The shorter a signature is, the fewer offsets it applies to. */
final class SignatureMatcher {
    /**
     * @param needsNewParser whether the header of the previous stream is void
     * @param layout that of MPEG-TS
     */
    record Signature(ContainerFormat format, boolean isStreamStart, boolean needsNewParser, PacketLayout layout) {
        /** The bytes so far may begin a signature. */
        static final Signature INCOMPLETE =
                new Signature(ContainerFormat.UNSTRUCTURED, false, false, PacketLayout.PLAIN);

        ContainerParser selectParser(@Nullable ContainerParser lastParser, ParserListener listener) {
            if (lastParser != null
                    && lastParser.getFormat() == format
                    && !needsNewParser
                    && !(lastParser instanceof TransportStreamParser packets && packets.getLayout() != layout)) {
                return lastParser;
            }
            return switch (format) {
                case FRAGMENTED_MP4 -> new FragmentedMp4Parser(listener);
                case MATROSKA -> new MatroskaParser(listener);
                case MPEG_TS, UNSTRUCTURED -> new TransportStreamParser(listener, layout);
            };
        }
    }

    private interface Test {
        Match matchBytes(ByteBuffer bytes, int index);
    }

    private record Rule(Test test, Signature signature) {
        Rule(Test test, ContainerFormat format, boolean isStreamStart, boolean needsNewParser) {
            this(test, new Signature(format, isStreamStart, needsNewParser, PacketLayout.PLAIN));
        }
    }

    private static final ContainerFormat MP4 = ContainerFormat.FRAGMENTED_MP4;
    private static final ContainerFormat MATROSKA = ContainerFormat.MATROSKA;
    private static final byte SYNC_BYTE = 0x47;

    /** The distance from the start of an M2TS packet to its sync byte. */
    private static final int MAX_SYNC_DISTANCE = 4;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101_0101_0101_0101L;

    private static final int BOX_KIND = 1;
    private static final int ELEMENT_KIND = 2;
    private static final int PACKET_KIND = 4;
    private static final int PREFIXED_PACKET_KIND = 8;

    /** The kinds of signatures that can have a byte. Two look-ups rule out most offsets, so a search need not try each rule. */
    private static final byte[] KINDS_BY_FIRST_BYTE = createKindTable(value -> PREFIXED_PACKET_KIND
            | switch (value) {
                case 0 -> BOX_KIND;
                case 0x15, 0x16, 0x1A, 0x1F -> ELEMENT_KIND;
                case SYNC_BYTE -> PACKET_KIND;
                default -> 0;
            });

    private static final byte[] KINDS_BY_FIFTH_BYTE = createKindTable(value -> ELEMENT_KIND
            | PACKET_KIND
            | switch (value) {
                case 'f', 'm' -> BOX_KIND;
                case SYNC_BYTE -> PREFIXED_PACKET_KIND;
                default -> 0;
            });

    /** These are too long to occur in frames by chance, so they apply at any offset. */
    private static final List<Rule> STREAM_STARTS = List.of(
            new Rule(Mp4Signatures::matchFileType, MP4, true, true),
            new Rule(MatroskaSignatures::matchStreamStart, MATROSKA, true, true),
            createPacketRule(PacketLayout.PLAIN, true),
            createPacketRule(PacketLayout.DVB, true));

    /** These apply outside a container. */
    private static final List<Rule> RESUMPTIONS = List.of(
            new Rule(Mp4Signatures::matchMovie, MP4, false, true),
            createPacketRule(PacketLayout.M2TS, true),
            createPacketRule(PacketLayout.PLAIN, false),
            createPacketRule(PacketLayout.DVB, false),
            createPacketRule(PacketLayout.M2TS, false));

    private static final Rule FRAGMENT =
            new Rule((bytes, index) -> Mp4Signatures.matchBox(bytes, index, "moof"), MP4, false, false);
    private static final Rule CLUSTER = new Rule(MatroskaSignatures::matchCluster, MATROSKA, false, false);

    /** These apply after invalid bytes in the same container, depending on whether its header is complete. */
    private static final List<Rule> AFTER_MOVIE = List.of(FRAGMENT);

    private static final List<Rule> BEFORE_MOVIE =
            List.of(FRAGMENT, new Rule(Mp4Signatures::matchMovie, MP4, false, false));
    private static final List<Rule> AFTER_TRACKS = List.of(CLUSTER);
    private static final List<Rule> BEFORE_TRACKS =
            List.of(CLUSTER, new Rule(MatroskaSignatures::matchHeaderPart, MATROSKA, false, false));

    private final InputFormat format;
    private final long startOffset;

    /** These apply at {@code startOffset} if no header is known. */
    private final List<Rule> inputStarts = new ArrayList<>();

    /** @param isContinuation whether the input starts at a boundary of a stream */
    SignatureMatcher(InputFormat format, long startOffset, boolean isContinuation) {
        this.format = format;
        this.startOffset = startOffset;
        inputStarts.add(new Rule(Mp4Signatures::matchTopLevelBox, MP4, true, true));
        inputStarts.add(CLUSTER);
        if (isContinuation) {
            inputStarts.add(new Rule(MatroskaSignatures::matchBlock, MATROSKA, false, false));
        }
    }

    boolean allowsContainer(ContainerFormat containerFormat) {
        return format.allowsContainer(containerFormat);
    }

    /** Returns the first index from {@code firstIndex} on whose bytes do not rule out a signature, or {@code limit}. */
    int skipToCandidate(byte[] window, int firstIndex, int limit, long windowOffset, boolean isInContainer) {
        if (!isInContainer && windowOffset + firstIndex == startOffset) {
            return firstIndex;
        }
        for (int index = firstIndex; index < limit - MAX_SYNC_DISTANCE; index++) {
            if (isInContainer && (index - firstIndex) % Long.BYTES == 0) {
                index = skipWordsWithoutStreamStart(window, index, limit);
            }
            int kinds = KINDS_BY_FIRST_BYTE[window[index] & 0xFF]
                    & KINDS_BY_FIFTH_BYTE[window[index + MAX_SYNC_DISTANCE] & 0xFF];
            if (kinds != 0 && mayMatch(kinds, window, index, isInContainer)) {
                return index;
            }
        }
        return Math.max(firstIndex, limit - MAX_SYNC_DISTANCE);
    }

    /** Returns null if no stream starts at {@code index}. */
    static @Nullable Signature matchStreamStart(ByteBuffer bytes, int index, boolean hasInputEnded) {
        return matchRules(STREAM_STARTS, bytes, index, hasInputEnded);
    }

    /** Returns null if parsing cannot start at {@code index}, which is the input's {@code offset}. */
    @Nullable
    Signature matchAnySignature(
            ByteBuffer bytes, int index, long offset, @Nullable ContainerParser lastParser, boolean hasInputEnded) {
        Signature signature = matchStreamStart(bytes, index, hasInputEnded);
        if (signature == null) {
            signature = matchRules(getRules(lastParser, offset), bytes, index, hasInputEnded);
        }
        return signature != null ? signature : matchRules(RESUMPTIONS, bytes, index, hasInputEnded);
    }

    /** Returns a parser for the header of a file, or null if that is empty or not of an allowed format. */
    @Nullable
    ContainerParser createHeaderParser(ByteBuffer header, ParserListener listener) {
        if (!header.hasRemaining()) {
            return null;
        }
        PacketLayout layout = PacketLayout.findHeaderLayout(header);
        Signature signature =
                layout != null ? createPacketRule(layout, true).signature : matchStreamStart(header, 0, true);
        if (signature == null) {
            signature = matchRules(BEFORE_MOVIE, header, 0, true);
        }
        return signature == null || !allowsContainer(signature.format) ? null : signature.selectParser(null, listener);
    }

    /** Tests eight offsets per step for two bytes of each of the {@link #STREAM_STARTS}. It leaves at least one word. */
    private static int skipWordsWithoutStreamStart(byte[] window, int firstIndex, int limit) {
        int index = firstIndex;
        for (; index + 2 * Long.BYTES <= limit; index += Long.BYTES) {
            long first = (long) WORDS.get(window, index);
            long next = (long) WORDS.get(window, index + Long.BYTES);
            long second = first >>> Byte.SIZE | next << (Long.SIZE - Byte.SIZE);
            long fifth = first >>> Integer.SIZE | next << Integer.SIZE;
            // A byte of these is 0 at an offset that may start a table packet, an EBML header or an ftyp box.
            long table = (first ^ (SYNC_BYTE * LOW_BITS)) | ((second & ~(0x20 * LOW_BITS)) ^ ('@' * LOW_BITS));
            long header = (first ^ (0x1A * LOW_BITS)) | (second ^ (0x45 * LOW_BITS));
            long box = first | (fifth ^ ('f' * LOW_BITS));
            long borrows = ((table - LOW_BITS) & ~table) | ((header - LOW_BITS) & ~header) | ((box - LOW_BITS) & ~box);
            if ((borrows & (LOW_BITS << (Byte.SIZE - 1))) != 0) {
                break;
            }
        }
        return index;
    }

    private static boolean mayMatch(int kinds, byte[] window, int index, boolean isInContainer) {
        // The second byte of each long Matroska id is a capital letter, and that of a table packet is "@" or "`".
        return (kinds & BOX_KIND) != 0
                || ((kinds & ELEMENT_KIND) != 0 && window[index + 1] >= 'C' && window[index + 1] <= 'T')
                || ((kinds & PACKET_KIND) != 0 && (!isInContainer || (window[index + 1] & 0xDF) == '@'))
                || ((kinds & PREFIXED_PACKET_KIND) != 0 && !isInContainer);
    }

    private static byte[] createKindTable(IntUnaryOperator kindsOfByte) {
        byte[] table = new byte[256];
        for (int value = 0; value < table.length; value++) {
            table[value] = (byte) kindsOfByte.applyAsInt(value);
        }
        return table;
    }

    private List<Rule> getRules(@Nullable ContainerParser lastParser, long offset) {
        if (lastParser instanceof FragmentedMp4Parser mp4) {
            return mp4.hasMovie() ? AFTER_MOVIE : BEFORE_MOVIE;
        }
        if (lastParser instanceof MatroskaParser matroska) {
            return matroska.hasTracks() ? AFTER_TRACKS : BEFORE_TRACKS;
        }
        return lastParser == null && offset == startOffset ? inputStarts : List.of();
    }

    /** An incomplete match hides the later rules, whose result could otherwise depend on the size of a read. */
    private static @Nullable Signature matchRules(
            List<Rule> rules, ByteBuffer bytes, int index, boolean hasInputEnded) {
        for (Rule rule : rules) {
            Match match = rule.test.matchBytes(bytes, index);
            if (match == Match.YES) {
                return rule.signature;
            }
            if (match == Match.NEEDS_MORE_BYTES && !hasInputEnded) {
                return Signature.INCOMPLETE;
            }
        }
        return null;
    }

    private static Rule createPacketRule(PacketLayout layout, boolean isTableStart) {
        return new Rule(
                isTableStart ? layout::matchTableStart : layout::matchPackets,
                new Signature(ContainerFormat.MPEG_TS, isTableStart, false, layout));
    }
}
