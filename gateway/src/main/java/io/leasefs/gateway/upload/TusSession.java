package io.leasefs.gateway.upload;

import io.leasefs.http.HttpExchange;
import io.leasefs.http.HttpStatusException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import org.eclipse.jetty.http.HttpStatus;

/**
 * A resumable upload whose lease this gateway holds. One request at a time uses it.
 *
 * <p>A request is acknowledged up to the last flush point. The client sends the bytes after it again, and the session
 * verifies and skips the bytes that it has already received, so that its container parser sees each byte once.
 *
 * @param uploadLength the length that the cluster has recorded for the complete file
 */
record TusSession(UploadWriter writer, OptionalLong uploadLength) {
    /** Appends a body that starts at the flushed length, and refuses bytes beyond {@code maxLength}. */
    void appendBody(HttpExchange exchange, long maxLength) throws IOException {
        long startOffset = writer.getFlushedLength();
        long previousLength = writer.getReceivedLength();
        var consumer = new HttpExchange.BodyConsumer() {
            final CRC32C repeatedChecksum = new CRC32C();
            long offset = startOffset;

            @Override
            public void consumeBytes(ByteBuffer bytes) throws IOException {
                if (bytes.remaining() > maxLength - offset) {
                    throw createLengthError(maxLength);
                }
                int repeatedBytes = Math.clamp(writer.getReceivedLength() - offset, 0, bytes.remaining());
                repeatedChecksum.update(bytes.slice(bytes.position(), repeatedBytes));
                if (repeatedBytes > 0
                        && offset + repeatedBytes == previousLength
                        && repeatedChecksum.getValue() != writer.getTailChecksum()) {
                    throw new HttpStatusException(
                            HttpStatus.CONFLICT_409,
                            "the bytes after offset %d differ from those of the previous request, which are now discarded; repeat the request"
                                    .formatted(startOffset));
                }
                offset += bytes.remaining();
                writer.writeBytes(bytes.position(bytes.position() + repeatedBytes));
            }
        };
        writer.receiveBody(exchange, consumer);
        boolean isRepetition =
                consumer.offset > startOffset && consumer.offset <= previousLength && consumer.offset < maxLength;
        // A client with a fixed request size sends no further byte until the offset advances.
        if (isRepetition && !(consumer.offset == previousLength && writer.tryForceBoundary())) {
            throw new HttpStatusException(
                    HttpStatus.CONFLICT_409,
                    "the request repeats %d bytes that end inside a frame; a request of a live upload must complete one"
                            .formatted(consumer.offset - startOffset));
        }
    }

    static HttpStatusException createLengthError(long uploadLength) {
        return new HttpStatusException(
                HttpStatus.PAYLOAD_TOO_LARGE_413, "the request exceeds the Upload-Length " + uploadLength);
    }
}
