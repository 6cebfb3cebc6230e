package io.leasefs.media;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A scanner, and everything that it has received and reported. */
final class ScannedStream implements SplitListener {
    final BoundaryScanner scanner = new BoundaryScanner(this);
    final List<Long> boundaries = new ArrayList<>();
    final List<EntryPoint> entryPoints = new ArrayList<>();
    final List<Long> requiredSplitOffsets = new ArrayList<>();

    final List<Warning> warnings = new ArrayList<>();

    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final Map<Long, ByteString> replacementsByOffset = new LinkedHashMap<>();

    @Override
    public void addEntryPoint(EntryPoint entryPoint) {
        assertThat(entryPoint.getFlushOffset()
                        + (entryPoint.isStreamStart() ? BoundaryScanner.MAX_STREAM_SIGNATURE_BYTES : 0))
                .isGreaterThanOrEqualTo(scanner.getBoundary());
        entryPoints.add(entryPoint);
    }

    @Override
    public void requireSplit(long offset) {
        requiredSplitOffsets.add(offset);
    }

    @Override
    public boolean allowsOverlap() {
        return true;
    }

    @Override
    public void addWarning(Warning warning, long offset) {
        warnings.add(warning);
    }

    @Override
    public void replaceBytes(long offset, ByteString replacement) {
        assertThat(offset).isGreaterThanOrEqualTo(scanner.getBoundary());
        replacementsByOffset.put(offset, replacement);
    }

    void scanBytes(byte[]... parts) {
        for (byte[] part : parts) {
            long previousBoundary = scanner.getBoundary();
            scanner.scanBytes(ByteBuffer.wrap(part));
            bytes.writeBytes(part);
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
        return bytes.size();
    }

    long getBoundary() {
        return scanner.getBoundary();
    }

    /** Returns the files that result from a split at every entry point. */
    List<byte[]> splitAtEntryPoints() {
        byte[] stream = bytes.toByteArray();
        replacementsByOffset.forEach((offset, replacement) -> replacement.copyTo(stream, offset.intValue()));
        var files = new ArrayList<byte[]>();
        var start = new EntryPoint(0, ByteString.EMPTY, true);
        var ends = new ArrayList<>(entryPoints);
        ends.add(new EntryPoint(stream.length, ByteString.EMPTY, true));
        for (EntryPoint end : ends) {
            EntryPoint.Replacement replacement = end.previousEndReplacement();
            if (replacement != null) {
                replacement.bytes().copyTo(stream, (int) replacement.offset());
            }
            files.add(start.header()
                    .concat(ByteString.copyFrom(
                            stream, (int) start.offset(), (int) (end.previousEndOffset() - start.offset())))
                    .toByteArray());
            start = end;
        }
        return files;
    }
}
