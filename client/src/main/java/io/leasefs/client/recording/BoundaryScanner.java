package io.leasefs.client.recording;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the boundaries of a stream: the offsets at which it can end without a partial frame. It recognizes MPEG-TS
 * and fragmented MP4 by their content. In other data every offset is a boundary. Not thread-safe.
 */
public final class BoundaryScanner {
    /** A boundary is reported at the latest when this many bytes after it have been scanned. */
    public static final int MAX_LOOKAHEAD_BYTES = TransportStreamParser.PACKET_BYTES;

    private static final int SIGNATURE_BYTES = 8;
    private static final Pattern MP4_SIGNATURE = Pattern.compile("(?s)\\x00\\x00..(ftyp|styp|moof)");

    /** The header of a packet that starts a table. Any other start is recognized only after several packets. */
    private static final Pattern TRANSPORT_STREAM_SIGNATURE = Pattern.compile("\\x47\\x40[\\x00-\\x1f][\\x10-\\x3f]");

    private final ByteBuffer signature = ByteBuffer.allocate(SIGNATURE_BYTES);
    private @Nullable ContainerParser parser;

    /** Scans the remaining bytes of {@code bytes}, and does not change its position. */
    public void scanBytes(ByteBuffer bytes) {
        ByteBuffer unscanned = bytes.slice();
        while (parser == null && unscanned.hasRemaining()) {
            signature.put(unscanned.get());
            parser =
                    selectParser(ISO_8859_1.decode(signature.duplicate().flip()).toString());
            if (parser != null) {
                parser.parseBytes(signature.flip());
            }
        }
        if (parser != null) {
            parser.parseBytes(unscanned);
        }
    }

    /** Returns the last boundary among the scanned bytes, or 0. It never decreases. */
    public long getBoundary() {
        return parser == null ? 0 : parser.getBoundary();
    }

    /** Returns whether the scanned bytes end inside a packet or fragment, where no complete stream can end. */
    public boolean isTruncated() {
        return parser != null && parser.isTruncated();
    }

    /** Returns null if {@code prefix} is a proper prefix of a signature. */
    @SuppressWarnings("JdkObsolete") // Only hitEnd tells whether more input could match.
    private static @Nullable ContainerParser selectParser(String prefix) {
        Matcher mp4 = MP4_SIGNATURE.matcher(prefix);
        if (mp4.matches()) {
            return new FragmentedMp4Parser();
        }
        Matcher transportStream = TRANSPORT_STREAM_SIGNATURE.matcher(prefix);
        if (transportStream.matches()) {
            return new TransportStreamParser(true);
        }
        return mp4.hitEnd() || transportStream.hitEnd() ? null : new TransportStreamParser(false);
    }
}
