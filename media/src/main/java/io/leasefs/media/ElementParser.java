package io.leasefs.media;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;

/**
 * Reads a stream of elements that each have a header with their size. A size never causes an allocation: a body is
 * skipped, or collected as it arrives. After an invalid element, the data is unstructured up to the next signature.
 */
abstract class ElementParser implements ContainerParser {
    /** Bounds the bytes that stay unflushed because of a corrupt element size. */
    static final long MAX_UNCONFIRMED_BYTES = 256 << 20;

    private static final int MAX_HEADER_BYTES = 16;

    final ScanResults results;

    /** The stream offset of the first byte that this parser gets. */
    final long startOffset;

    private final ByteBuffer header = ByteBuffer.allocate(MAX_HEADER_BYTES);
    private final ByteString.Output collectedBytes = ByteString.newOutput();
    private long offset;
    private long bodyEndOffset;
    private long collectionEndOffset;
    private boolean isInBody;
    private boolean isSearching;
    private long lastEightBytes;

    ElementParser(ScanResults results, long startOffset) {
        this.results = results;
        this.startOffset = startOffset;
        this.offset = startOffset;
    }

    @Override
    public final void parseBytes(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            if (isSearching) {
                searchSignature(bytes);
            } else if (isInBody) {
                consumeBody(bytes);
            } else {
                offset++;
                parseHeader(header.put(bytes.get()).duplicate().flip());
            }
            if (isInBody && offset == bodyEndOffset) {
                isInBody = false;
                ByteString element = collectedBytes.toByteString();
                collectedBytes.reset();
                endElement(element);
            }
        }
    }

    @Override
    public void resumeAtBoundary(long boundary) {
        offset = boundary;
        isInBody = false;
        header.clear();
        collectedBytes.reset();
    }

    /** Called for each further byte of a header, until it calls {@link #readBody} or {@link #startSearch}. */
    abstract void parseHeader(ByteBuffer headerBytes);

    /** Receives the header and the collected part of the body. */
    abstract void endElement(ByteString element);

    /** Returns how many of the last eight bytes begin an element at which parsing can continue, or 0. */
    abstract int matchSignature(long lastBytes);

    /** Forgets the current element, and calls {@link #startSearch}. */
    abstract void skipDamage();

    /** Skips {@code bodyBytes}, except that the first {@code collectedByteCount} go to {@link #endElement}. */
    final void readBody(long bodyBytes, long collectedByteCount) {
        collectedBytes.write(header.array(), 0, header.position());
        header.clear();
        isInBody = true;
        bodyEndOffset = offset + bodyBytes;
        collectionEndOffset = offset + collectedByteCount;
    }

    final void skipInvalidElement() {
        results.addInvalidElement();
        skipDamage();
    }

    final void startSearch() {
        header.clear();
        isSearching = true;
        lastEightBytes = -1;
    }

    /** Makes the last eight consumed bytes part of the search, so that a signature can begin among them. */
    final void setSearchedBytes(long lastBytes) {
        lastEightBytes = lastBytes;
    }

    final long getOffset() {
        return offset;
    }

    final boolean isSearching() {
        return isSearching;
    }

    final boolean isInsideElement() {
        return isInBody || header.position() > 0;
    }

    private void consumeBody(ByteBuffer bytes) {
        int byteCount = (int) Math.min(bytes.remaining(), bodyEndOffset - offset);
        if (offset < collectionEndOffset) {
            byte[] copy = new byte[(int) Math.min(byteCount, collectionEndOffset - offset)];
            bytes.get(bytes.position(), copy);
            collectedBytes.write(copy, 0, copy.length);
        }
        bytes.position(bytes.position() + byteCount);
        offset += byteCount;
    }

    private void searchSignature(ByteBuffer bytes) {
        int startIndex = bytes.position();
        int index = startIndex;
        int signatureBytes = 0;
        long lastBytes = lastEightBytes;
        while (signatureBytes == 0 && index < bytes.limit()) {
            lastBytes = lastBytes << Byte.SIZE | Byte.toUnsignedLong(bytes.get(index++));
            signatureBytes = matchSignature(lastBytes);
        }
        lastEightBytes = lastBytes;
        bytes.position(index);
        offset += index - startIndex - signatureBytes;
        if (signatureBytes > 0) {
            isSearching = false;
            results.addBoundary(offset);
            parseBytes(ByteBuffer.allocate(Long.BYTES).putLong(lastBytes).position(Long.BYTES - signatureBytes));
        }
    }
}
