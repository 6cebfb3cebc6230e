package io.leasefs.media.mp4;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.leasefs.media.parser.Match;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;

/** Recognizes the boxes at which parsing can begin. */
public final class Mp4Signatures {
    private static final int MIN_FILE_TYPE_BYTES = 16;

    /** Frames of JPEG 2000 and AVIF have an {@code ftyp} box too. */
    private static final Set<String> IMAGE_BRANDS =
            Set.of("jp2 ", "jpx ", "jph ", "jxl ", "avif", "avis", "heic", "mif1");

    private static final List<String> TOP_LEVEL_TYPES = List.of(
            "styp", "moov", "moof", "sidx", "ssix", "emsg", "prft", "free", "skip", "wide", "uuid", "meta", "pdin",
            "mdat", "mfra");

    private Mp4Signatures() {}

    /** Matches the {@code ftyp} box with which a stream starts. Other data has these 12 bytes only by design. */
    public static Match matchFileType(ByteBuffer bytes, int index) {
        for (int count = 0; count < Integer.BYTES && index + count < bytes.limit(); count++) {
            int value = Byte.toUnsignedInt(bytes.get(index + count));
            if (count < 3 ? value != 0 : value < MIN_FILE_TYPE_BYTES || value % Integer.BYTES != 0) {
                return Match.NO;
            }
        }
        Match match = matchBox(bytes, index, "ftyp");
        if (match != Match.YES) {
            return match;
        }
        int brandIndex = index + Mp4Box.HEADER_BYTES;
        return brandIndex + Integer.BYTES > bytes.limit()
                ? Match.NEEDS_MORE_BYTES
                : Match.fromBoolean(!IMAGE_BRANDS.contains(ISO_8859_1
                        .decode(bytes.slice(brandIndex, Integer.BYTES))
                        .toString()));
    }

    /** Matches a {@code moov} box and its first child. */
    public static Match matchMovie(ByteBuffer bytes, int index) {
        Match match = matchBox(bytes, index, "moov");
        int childIndex = index + Mp4Box.HEADER_BYTES;
        if (match != Match.YES) {
            return match;
        }
        return childIndex < bytes.limit() ? matchBox(bytes, childIndex, "mvhd") : Match.NEEDS_MORE_BYTES;
    }

    /** Matches the header of a box of less than 16 MiB. */
    public static Match matchBox(ByteBuffer bytes, int index, String type) {
        if (bytes.get(index) != 0) {
            return Match.NO;
        }
        for (int count = 0; count < Integer.BYTES; count++) {
            int typeIndex = index + Integer.BYTES + count;
            if (typeIndex >= bytes.limit()) {
                return Match.NEEDS_MORE_BYTES;
            }
            if (bytes.get(typeIndex) != type.charAt(count)) {
                return Match.NO;
            }
        }
        return Match.YES;
    }

    /** Matches any box with which a stream without its {@code ftyp} box can start. */
    public static Match matchTopLevelBox(ByteBuffer bytes, int index) {
        return TOP_LEVEL_TYPES.stream()
                .map(type -> matchBox(bytes, index, type))
                .filter(match -> match != Match.NO)
                .findFirst()
                .orElse(Match.NO);
    }
}
