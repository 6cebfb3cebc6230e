package io.leasefs.media;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.Problem;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells text from other data, and explains data that is no supported container. A format's name only improves the message. */
final class ForeignData {
    /** The number of bytes from which {@link #createProblem} names a format. */
    static final int PREFIX_BYTES = 16;

    private record KnownFormat(Pattern signature, String name, String remedy) {
        KnownFormat(String signature, String name, String remedy) {
            this(Pattern.compile(signature, Pattern.DOTALL), name, remedy);
        }
    }

    private static final String TO_MPEG_TS = "use ffmpeg's -f mpegts";
    private static final String TO_MATROSKA = "use ffmpeg's -f matroska";
    private static final String QUIET_ENCODER =
            "an encoder must print nothing else to its stdout, so gst-launch-1.0 needs -q";

    private static final List<KnownFormat> KNOWN_FORMATS = List.of(
            new KnownFormat("FLV\\x01", "FLV", TO_MATROSKA),
            new KnownFormat("\\x00\\x00\\x01\\xBA", "MPEG-PS", TO_MPEG_TS),
            new KnownFormat("\\x00?\\x00\\x00\\x01[\\x40\\x42\\x46]\\x01", "raw H.265", TO_MPEG_TS),
            new KnownFormat("\\x00?\\x00\\x00\\x01[\\x06\\x09\\x27\\x47\\x67]", "raw H.264", TO_MPEG_TS),
            new KnownFormat("\\x00\\x00\\x01[\\xB0\\xB3]", "raw MPEG video", TO_MPEG_TS),
            new KnownFormat("\\xFF\\xD8\\xFF", "raw MJPEG", TO_MATROSKA),
            new KnownFormat("--ffmpeg\\r\\n", "multipart MJPEG", TO_MATROSKA),
            new KnownFormat("RIFF....AVI ", "AVI", TO_MATROSKA),
            new KnownFormat("RIFF....WAVE", "WAV", TO_MATROSKA),
            new KnownFormat("OggS\\x00", "Ogg", TO_MATROSKA),
            new KnownFormat("DKIF\\x00", "IVF", TO_MATROSKA),
            new KnownFormat("nut/multimedia", "NUT", TO_MATROSKA),
            new KnownFormat("\\x30\\x26\\xB2\\x75", "ASF", TO_MATROSKA),
            new KnownFormat("\\x06\\x0E\\x2B\\x34", "MXF", TO_MATROSKA),
            new KnownFormat("YUV4MPEG2 ", "Y4M", TO_MATROSKA),
            new KnownFormat("ID3[\\x02-\\x04]|\\xFF[\\xF0-\\xFB].[^\\x00]", "raw MP3 or AAC", TO_MPEG_TS));

    private ForeignData() {}

    /** Text in any 8-bit encoding has no control characters except those from BEL to CR, and ESC. */
    static boolean isText(byte value) {
        return value < 0 || value >= ' ' || (value >= 0x07 && value <= '\r') || value == 0x1B;
    }

    static boolean isText(ByteBuffer bytes) {
        for (int index = bytes.position(); index < bytes.limit(); index++) {
            if (!isText(bytes.get(index))) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether {@code prefix} starts media, some of which begin with a line of text. */
    static boolean startsMedia(ByteBuffer prefix) {
        return findFormat(prefix) != null;
    }

    static Problem createProblem(long offset, ByteBuffer prefix, InputFormat statedFormat, boolean followsContainer) {
        KnownFormat format = findFormat(prefix);
        if (followsContainer && format == null) {
            return new Problem(
                    Problem.Kind.FOREIGN_BYTES,
                    offset,
                    "the input has bytes that are not part of its container; " + QUIET_ENCODER);
        }
        String message;
        if (statedFormat != InputFormat.AUTO) {
            String name = statedFormat.name().toLowerCase(Locale.ROOT);
            message = "the input does not have the stated format %s; use ffmpeg's -f %s%s; %s"
                    .formatted(
                            name,
                            name,
                            statedFormat == InputFormat.MP4
                                    ? " -movflags frag_keyframe+empty_moov+default_base_moof"
                                    : "",
                            QUIET_ENCODER);
        } else if (format != null) {
            message = "the input is %s, which cannot be cut into files that play; %s"
                    .formatted(format.name, format.remedy);
        } else {
            message = "the input is neither text nor MPEG-TS, fragmented MP4 or Matroska with its header; for media, "
                    + TO_MATROSKA + "; for other data, use --format raw";
        }
        return new Problem(Problem.Kind.UNSUPPORTED_FORMAT, offset, message);
    }

    static Problem createTextProblem(long containerOffset) {
        return new Problem(
                Problem.Kind.TEXT_BEFORE_CONTAINER,
                containerOffset,
                "the input has text before its container; " + QUIET_ENCODER);
    }

    private static @Nullable KnownFormat findFormat(ByteBuffer prefix) {
        CharSequence characters = ISO_8859_1.decode(prefix.duplicate());
        return KNOWN_FORMATS.stream()
                .filter(format -> format.signature.matcher(characters).lookingAt())
                .findFirst()
                .orElse(null);
    }
}
