package io.leasefs.client.recording;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;

/**
 * Finds the ends of the fragments of an ISO base media file. It reads box headers only, so a box's size never causes
 * an allocation. An MP4 that is not fragmented, or that has an invalid or oversized box, is unstructured from there on.
 */
final class FragmentedMp4Parser implements ContainerParser {
    /** Bounds the bytes that a false box size can keep from being flushed. */
    private static final long MAX_FRAGMENT_BYTES = 256 << 20;

    private static final int TYPE_OFFSET = 4;
    private static final int HEADER_BYTES = 8;
    private static final int LARGE_HEADER_BYTES = 16;

    /** This value of the 32-bit size means that a 64-bit size follows the type. */
    private static final int LARGE_SIZE_MARKER = 1;

    private final ByteBuffer header = ByteBuffer.allocate(LARGE_HEADER_BYTES);
    private long offset;
    private long nextHeaderOffset;
    private long boundary;
    private boolean isNextHeaderAtBoundary;
    private boolean isFragmented;
    private boolean isMediaDataExpected;
    private boolean isUnstructured;

    @Override
    public void parseBytes(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            if (isUnstructured || offset < nextHeaderOffset) {
                int skippedBytes = isUnstructured
                        ? bytes.remaining()
                        : (int) Math.min(bytes.remaining(), nextHeaderOffset - offset);
                bytes.position(bytes.position() + skippedBytes);
                offset += skippedBytes;
            } else {
                header.put(bytes.get());
                offset++;
                parseHeaderIfComplete();
            }
            if (isUnstructured || (offset == nextHeaderOffset && isNextHeaderAtBoundary)) {
                boundary = offset;
            }
        }
    }

    @Override
    public long getBoundary() {
        return boundary;
    }

    @Override
    public boolean isTruncated() {
        return isFragmented
                && !isUnstructured
                && (offset < nextHeaderOffset || header.position() > 0 || isMediaDataExpected);
    }

    private void parseHeaderIfComplete() {
        boolean isLarge = header.getInt(0) == LARGE_SIZE_MARKER;
        int headerBytes = isLarge ? LARGE_HEADER_BYTES : HEADER_BYTES;
        if (header.position() < headerBytes) {
            return;
        }
        long boxBytes = isLarge ? header.getLong(HEADER_BYTES) : Integer.toUnsignedLong(header.getInt(0));
        long boxOffset = offset - headerBytes;
        String type = ISO_8859_1
                .decode(header.slice(TYPE_OFFSET, HEADER_BYTES - TYPE_OFFSET))
                .toString();
        header.clear();
        isFragmented |= type.equals("mvex") || type.equals("moof");
        isMediaDataExpected = type.equals("moof");
        isUnstructured = boxBytes < headerBytes
                || boxBytes > MAX_FRAGMENT_BYTES - (boxOffset - boundary)
                || (type.equals("mdat") && !isFragmented);
        // The children of moov are parsed like top-level boxes, because its mvex announces the fragments.
        nextHeaderOffset = type.equals("moov") ? offset : boxOffset + boxBytes;
        isNextHeaderAtBoundary = type.equals("mdat") || type.equals("mfra");
    }
}
