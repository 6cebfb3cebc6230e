package io.leasefs.gateway.s3;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import io.leasefs.http.HttpExchange;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.wire.ObjectChecksum;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.jetty.util.BufferUtil;

/** The body of a write, without {@code aws-chunked}. Reading it verifies its length and every digest that the request has. */
final class RequestBody {
    private static final String DECODED_LENGTH_HEADER = "x-amz-decoded-content-length";
    private static final Pattern SHA256_HEX = Pattern.compile("[0-9a-fA-F]{64}");
    private static final Set<String> CHUNKED_PAYLOADS = Set.of(
            "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
            S3Names.SIGNED_CHUNKS_PAYLOAD,
            S3Names.SIGNED_CHUNKS_PAYLOAD + "-TRAILER");

    private final WriteRequest request;
    private final boolean isChunked;
    private final long declaredLength;
    private final ByteString expectedSha256;
    private final ByteString expectedMd5;

    /** Its value is empty until the trailer has been read. */
    private ObjectChecksum checksum;

    private long receivedLength;

    RequestBody(WriteRequest request) throws S3Exception {
        this(request, request.parseChecksumHeader());
    }

    /** {@code headerChecksum} is the empty message if the request has none, or if that describes something else than the body. */
    RequestBody(WriteRequest request, ObjectChecksum headerChecksum) throws S3Exception {
        this.request = request;
        String payloadHash = SignatureParser.getPayloadHash(request.signature());
        isChunked = CHUNKED_PAYLOADS.contains(payloadHash);
        boolean isHash = SHA256_HEX.matcher(payloadHash).matches();
        if (!isChunked && !isHash && !payloadHash.equals(SignatureParser.UNSIGNED_PAYLOAD)) {
            throw S3Exception.createInvalidArgument(
                    "x-amz-content-sha256 must be a SHA-256 hash, UNSIGNED-PAYLOAD or one of "
                            + new TreeSet<>(CHUNKED_PAYLOADS));
        }
        String decodedLength = request.getHeader(DECODED_LENGTH_HEADER);
        String trailerName = Ascii.toLowerCase(request.getHeader("x-amz-trailer"));
        if (!isChunked && !(decodedLength.isEmpty() && trailerName.isEmpty())) {
            // The chunks' framing would be stored as data.
            throw S3Exception.createBadRequest(
                    "InvalidRequest",
                    "an aws-chunked body needs a signed x-amz-content-sha256 that starts with STREAMING-");
        }
        if (payloadHash.startsWith(S3Names.SIGNED_CHUNKS_PAYLOAD)
                && request.access().getChunkSigningKey().isEmpty()) {
            throw S3Exception.createBadRequest("InvalidRequest", "a presigned request cannot have signed chunks");
        }
        long bodyLength = isChunked ? -1 : request.exchange().getContentLength();
        declaredLength = decodedLength.isEmpty()
                ? bodyLength
                : WriteRequest.parseNumber(DECODED_LENGTH_HEADER, decodedLength, 0, Long.MAX_VALUE);
        expectedSha256 = isHash ? ByteString.fromHex(payloadHash) : ByteString.EMPTY;
        expectedMd5 = parseMd5(request.exchange());
        checksum = headerChecksum;
        if (!trailerName.isEmpty()) {
            if (!trailerName.startsWith(ChecksumAlgorithm.HEADER_PREFIX)
                    || !headerChecksum.getAlgorithm().isEmpty()) {
                throw S3Exception.createBadRequest(
                        "InvalidRequest", "x-amz-trailer must name the request's only checksum");
            }
            checksum = ChecksumAlgorithm.parseName(trailerName.substring(ChecksumAlgorithm.HEADER_PREFIX.length()))
                    .createChecksum(ByteString.EMPTY);
        }
    }

    /** Returns the length without the framing, or -1 if it is not declared. */
    long getDeclaredLength() {
        return declaredLength;
    }

    /** Returns the empty message without a checksum. That of a trailer has its value once the body has been read. */
    ObjectChecksum getChecksum() {
        return checksum;
    }

    /** Passes the bytes to {@code consumer} as they arrive. They are valid only if this method returns. */
    void readBody(HttpExchange.BodyConsumer consumer) throws IOException {
        ChecksumAlgorithm algorithm = ChecksumAlgorithm.parseOptionalName(checksum.getAlgorithm());
        var digests = new EnumMap<ChecksumAlgorithm, ChecksumAlgorithm.Digest>(ChecksumAlgorithm.class);
        Stream.of(
                        algorithm,
                        expectedSha256.isEmpty() ? null : ChecksumAlgorithm.SHA256,
                        expectedMd5.isEmpty() ? null : ChecksumAlgorithm.MD5)
                .filter(Objects::nonNull)
                .forEach(key -> digests.computeIfAbsent(key, ChecksumAlgorithm::createDigest));
        HttpExchange.BodyConsumer verifier = bytes -> {
            receivedLength += bytes.remaining();
            if (declaredLength >= 0 && receivedLength > declaredLength) {
                throw createLengthMismatch();
            }
            digests.values().forEach(digest -> digest.addBytes(bytes));
            consumer.consumeBytes(bytes);
        };
        if (isChunked) {
            var decoder = new ChunkDecoder(request.signature(), request.access().getChunkSigningKey(), verifier);
            request.exchange().readBody(decoder);
            applyTrailer(decoder.finishBody());
        } else {
            request.exchange().readBody(verifier);
        }
        if (declaredLength >= 0 && receivedLength != declaredLength) {
            throw createLengthMismatch();
        }
        Map<ChecksumAlgorithm, ByteString> values =
                Map.copyOf(Maps.transformValues(digests, ChecksumAlgorithm.Digest::finishValue));
        if (!expectedSha256.isEmpty() && !expectedSha256.equals(values.get(ChecksumAlgorithm.SHA256))) {
            throw S3Exception.createBadRequest(
                    "XAmzContentSHA256Mismatch", "x-amz-content-sha256 does not match the body");
        }
        if (!expectedMd5.isEmpty() && !expectedMd5.equals(values.get(ChecksumAlgorithm.MD5))) {
            throw S3Exception.createBadRequest("BadDigest", "Content-MD5 does not match the body");
        }
        if (algorithm != null
                && (checksum.getIsComposite() || !checksum.getValue().equals(values.get(algorithm)))) {
            throw S3Exception.createBadRequest(
                    "BadDigest", ChecksumAlgorithm.getHeaderName(checksum) + " does not match the body");
        }
    }

    /** Refuses a body above {@code maxLength} bytes. */
    byte[] readAllBytes(int maxLength) throws IOException {
        return readAllBytes(maxLength, 0);
    }

    /** Like {@link #readAllBytes(int)}, but reserves {@code heapBytesPerByte} for each byte as it arrives. */
    byte[] readAllBytes(int maxLength, int heapBytesPerByte) throws IOException {
        var output = new ByteArrayOutputStream();
        checkLength(declaredLength, maxLength);
        readBody(bytes -> {
            checkLength(receivedLength, maxLength);
            request.exchange().reserveMemory((long) heapBytesPerByte * bytes.remaining());
            output.writeBytes(BufferUtil.toArray(bytes));
        });
        return output.toByteArray();
    }

    /** Reads a body that must be empty, as that of a copy. */
    void readEmptyBody() throws IOException {
        byte[] _ = readAllBytes(0);
    }

    private static void checkLength(long length, int maxLength) throws S3Exception {
        if (length > maxLength) {
            throw S3Exception.createBadRequest(
                    "MaxMessageLengthExceeded", "the body of this request has at most " + maxLength + " bytes");
        }
    }

    private void applyTrailer(Map<String, String> trailers) throws S3Exception {
        boolean expectsTrailer =
                !checksum.getAlgorithm().isEmpty() && checksum.getValue().isEmpty();
        String name = ChecksumAlgorithm.getHeaderName(checksum);
        if (!trailers.keySet().equals(expectsTrailer ? Set.of(name) : Set.of())) {
            throw S3Exception.createBadRequest(
                    "MalformedTrailerError", "the trailer must have exactly the field that x-amz-trailer names");
        }
        if (expectsTrailer) {
            checksum = WriteRequest.parseChecksum(checksum.getAlgorithm(), trailers.getOrDefault(name, ""));
        }
    }

    private S3Exception createLengthMismatch() {
        return S3Exception.createBadRequest(
                "IncompleteBody", "the body does not have its declared length of " + declaredLength + " bytes");
    }

    private static ByteString parseMd5(HttpExchange exchange) throws S3Exception {
        String text = exchange.getHeader("Content-MD5");
        byte[] hash =
                BaseEncoding.base64().canDecode(text) ? BaseEncoding.base64().decode(text) : new byte[0];
        if (hash.length != 16 && exchange.getHeaderNames().contains("content-md5")) {
            throw S3Exception.createBadRequest("InvalidDigest", "Content-MD5 must be 16 bytes in Base64");
        }
        return ByteString.copyFrom(hash);
    }
}
