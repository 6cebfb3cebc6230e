package io.leasefs.media.matroska;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.leasefs.media.parser.Match;
import java.nio.ByteBuffer;
import java.util.Set;

/** Recognizes the elements at which parsing can begin. */
public final class MatroskaSignatures {
    private static final int MAX_EBML_BODY_BYTES = 256;
    private static final Set<Integer> CLUSTER_CHILDREN =
            Set.of(Element.TIMESTAMP, Element.CHECKSUM, Element.VOID, Element.POSITION, Element.PREVIOUS_SIZE);
    private static final Set<Integer> TRACKS_CHILDREN = Set.of(Element.TRACK_ENTRY, Element.CHECKSUM, Element.VOID);

    /** The checksum, segment id, timestamp scale, duration, date, title, muxer and writer. */
    private static final Set<Integer> INFO_CHILDREN =
            Set.of(Element.CHECKSUM, 0x73A4, 0x2AD7B1, 0x4489, 0x4461, 0x7BA9, 0x4D80, 0x5741);

    private MatroskaSignatures() {}

    /** Matches the whole EBML header with which a stream starts. */
    public static Match matchStreamStart(ByteBuffer bytes, int index) {
        if (!mayHaveId(bytes, index, Element.EBML)) {
            return Match.NO;
        }
        Element header = Element.parseHeader(bytes, index);
        if (header != null && (header.bodyBytes() <= 0 || header.bodyBytes() > MAX_EBML_BODY_BYTES)) {
            return Match.NO;
        }
        if (header == null || index + header.getTotalBytes() > bytes.limit()) {
            return Match.NEEDS_MORE_BYTES;
        }
        return Match.fromBoolean(
                Element.parseChildren(bytes.slice(index + header.headerBytes(), (int) header.bodyBytes())).stream()
                        .filter(child -> child.id() == Element.DOC_TYPE)
                        .map(child -> ISO_8859_1.decode(child.body()).toString())
                        .anyMatch(type -> type.startsWith("matroska") || type.startsWith("webm")));
    }

    public static Match matchCluster(ByteBuffer bytes, int index) {
        return matchParent(bytes, index, Element.CLUSTER, CLUSTER_CHILDREN);
    }

    /** Matches the elements after the EBML header that a player needs. */
    public static Match matchHeaderPart(ByteBuffer bytes, int index) {
        Match match = matchParent(bytes, index, Element.INFO, INFO_CHILDREN);
        return match != Match.NO ? match : matchParent(bytes, index, Element.TRACKS, TRACKS_CHILDREN);
    }

    /** Matches a block of one of the first eight tracks. Other data has this signature too often for a search. */
    public static Match matchBlock(ByteBuffer bytes, int index) {
        int id = Byte.toUnsignedInt(bytes.get(index));
        if (id != Element.SIMPLE_BLOCK && id != Element.BLOCK_GROUP) {
            return Match.NO;
        }
        Element element = Element.parseHeader(bytes, index);
        if (element == null || index + element.headerBytes() + Integer.BYTES > bytes.limit()) {
            return Match.NEEDS_MORE_BYTES;
        }
        int start = bytes.getInt(index + element.headerBytes());
        return Match.fromBoolean(
                id == Element.BLOCK_GROUP
                        ? start >>> 24 == Element.BLOCK
                        : start >>> 24 > 0x80 && start >>> 24 <= 0x88 && (start & 0x78) == 0);
    }

    /** The id alone also occurs in the seek head and in frames, so the first child must be valid too. */
    private static Match matchParent(ByteBuffer bytes, int index, int id, Set<Integer> childIds) {
        if (!mayHaveId(bytes, index, id)) {
            return Match.NO;
        }
        Element parent = Element.parseHeader(bytes, index);
        Element child = parent == null ? null : Element.parseHeader(bytes, index + parent.headerBytes());
        return child == null ? Match.NEEDS_MORE_BYTES : Match.fromBoolean(childIds.contains(child.id()));
    }

    /** Compares the bytes that have arrived with an id of four bytes. */
    private static boolean mayHaveId(ByteBuffer bytes, int index, int id) {
        for (int count = 0; count < Integer.BYTES && index + count < bytes.limit(); count++) {
            if (bytes.get(index + count) != (byte) (id >> (Integer.SIZE - Byte.SIZE * (count + 1)))) {
                return false;
            }
        }
        return true;
    }
}
