package io.leasefs.media;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.leasefs.media.matroska.MatroskaContainer;
import io.leasefs.media.mp4.Mp4Container;
import io.leasefs.media.mpegts.TransportStreamContainer;
import io.leasefs.media.scan.EntryPoint;
import io.leasefs.media.scan.InputFormat;
import io.leasefs.media.scan.ScanPosition;
import io.leasefs.media.splice.Container;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the {@link Container} of a stored file. */
public final class Containers {
    /** The count of bytes that {@link #startsOtherStream} needs. */
    public static final int SIGNATURE_BYTES = 8;

    private static final int MAX_UNIT_BYTES = 64 << 20;

    private static final Pattern SIGNATURE = Pattern.compile("(?s)\\x00...(ftyp|moov)|\\x1A\\x45\\xDF\\xA3|G");

    private Containers() {}

    /** Returns null unless {@code head}, the start of a file, has the whole header of a supported container. */
    public static @Nullable Container parseHeader(ByteBuffer head) {
        Container container = Mp4Container.parseHeader(head);
        container = container == null ? MatroskaContainer.parseHeader(head) : container;
        if (container != null) {
            return container;
        }
        var scanner = new MediaScanner(InputFormat.MPEGTS, ScanPosition.createStart(0), event -> {});
        scanner.scanBytes(head);
        scanner.endInput(true);
        return TransportStreamContainer.parseHeader(scanner.getPosition().header(), Containers::readFirstKeyFrame);
    }

    /** Returns whether {@code bytes} start another stream, if the bytes before them are MP4 or Matroska. */
    public static boolean startsOtherStream(ByteBuffer bytes) {
        return SIGNATURE.matcher(ISO_8859_1.decode(bytes.duplicate())).lookingAt();
    }

    private static ByteString readFirstKeyFrame(ByteString header, InputStream input, long offset) throws IOException {
        var entryPoints = new ArrayList<EntryPoint>();
        var scanner = new MediaScanner(
                InputFormat.MPEGTS, new ScanPosition(offset, ScanPosition.State.SEARCHING, header, -1), event -> {
                    if (event instanceof EntryPoint entryPoint) {
                        entryPoints.add(entryPoint);
                    }
                });
        byte[] buffer = new byte[64 << 10];
        ByteString unclassifiedBytes = ByteString.EMPTY;
        long keptOffset = offset;
        for (int byteCount = 0; entryPoints.isEmpty() && byteCount >= 0; ) {
            unclassifiedBytes = unclassifiedBytes.substring((int) (scanner.getClassifiedOffset() - keptOffset));
            keptOffset = scanner.getClassifiedOffset();
            byteCount = unclassifiedBytes.size() < MAX_UNIT_BYTES ? input.read(buffer) : -1;
            if (byteCount < 0) {
                scanner.endInput(true);
            } else {
                unclassifiedBytes = unclassifiedBytes.concat(ByteString.copyFrom(buffer, 0, byteCount));
                scanner.scanBytes(ByteBuffer.wrap(buffer, 0, byteCount));
            }
        }
        return entryPoints.isEmpty()
                ? ByteString.EMPTY
                : entryPoints.get(0).header().concat(unclassifiedBytes.substring((int)
                        (entryPoints.get(0).offset() - keptOffset)));
    }
}
