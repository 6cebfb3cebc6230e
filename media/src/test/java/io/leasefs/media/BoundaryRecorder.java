package io.leasefs.media;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A {@link BoundaryScanner}, and the boundaries that it has had after its reads. */
final class BoundaryRecorder {
    final BoundaryScanner scanner = new BoundaryScanner();
    final List<Long> boundaries = new ArrayList<>();

    private long offset;

    void scanBytes(byte[]... parts) {
        for (byte[] part : parts) {
            long previousBoundary = scanner.getBoundary();
            scanner.scanBytes(ByteBuffer.wrap(part));
            offset += part.length;
            if (scanner.getBoundary() != previousBoundary) {
                boundaries.add(scanner.getBoundary());
            }
        }
    }

    void scanInPieces(byte[] stream, int pieceBytes) {
        for (int index = 0; index < stream.length; index += pieceBytes) {
            scanBytes(Arrays.copyOfRange(stream, index, Math.min(stream.length, index + pieceBytes)));
        }
    }

    long getOffset() {
        return offset;
    }

    long getBoundary() {
        return scanner.getBoundary();
    }
}
