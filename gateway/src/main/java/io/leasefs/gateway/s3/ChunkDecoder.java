package io.leasefs.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.leasefs.http.HttpExchange;
import io.leasefs.protocol.wire.S3Signature;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/** Decodes a body with the content coding {@code aws-chunked}, and verifies the signatures of its chunks and its trailer. */
final class ChunkDecoder implements HttpExchange.BodyConsumer {
    private static final int MAX_LINE_LENGTH = 256;
    private static final int MAX_TRAILER_LINE_COUNT = 8;
    private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";
    private static final Pattern CHUNK_HEADER =
            Pattern.compile("([0-9a-fA-F]{1,15})(?:;chunk-signature=([0-9a-f]{64}))?");

    private enum State {
        HEADER,
        DATA,
        DATA_END,
        TRAILER
    }

    private final S3Signature requestSignature;
    private final HttpExchange.BodyConsumer consumer;

    /** Null if the chunks are not signed. */
    private final @Nullable HashFunction signer;

    private final StringBuilder line = new StringBuilder();
    private final Map<String, String> trailers = new TreeMap<>();
    private final ChecksumAlgorithm.Digest chunkHash = ChecksumAlgorithm.SHA256.createDigest();
    private State state = State.HEADER;
    private long remainingBytes;
    private int trailerLineCount;
    private String previousSignature;
    private String chunkSignature = "";

    /** {@code signingKey} is empty if the chunks are not signed. */
    ChunkDecoder(S3Signature requestSignature, ByteString signingKey, HttpExchange.BodyConsumer consumer) {
        this.requestSignature = requestSignature;
        this.signer = signingKey.isEmpty() ? null : Hashing.hmacSha256(signingKey.toByteArray());
        this.consumer = consumer;
        this.previousSignature = requestSignature.getSignature();
    }

    @Override
    public void consumeBytes(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            if (state == State.DATA) {
                consumeData(bytes);
                continue;
            }
            char character = (char) Byte.toUnsignedInt(bytes.get());
            if (character == '\n') {
                consumeLine(CharMatcher.is('\r').trimTrailingFrom(line));
                line.setLength(0);
            } else if (line.append(character).length() > MAX_LINE_LENGTH) {
                throw createMalformed("a line exceeds " + MAX_LINE_LENGTH + " bytes");
            }
        }
    }

    /** Returns the trailer's fields by their lowercase names. Throws unless the body was complete. */
    Map<String, String> finishBody() throws IOException {
        if (state != State.TRAILER || !line.isEmpty()) {
            throw S3Exception.createBadRequest(
                    "IncompleteBody", "the aws-chunked body ends before its last chunk and trailer");
        }
        String trailerSignature = trailers.remove(TRAILER_SIGNATURE);
        if (signer != null && !trailers.isEmpty()) {
            String text = Joiner.on('\n').withKeyValueSeparator(':').join(trailers) + "\n";
            verifySignature(
                    signer,
                    "TRAILER",
                    Hashing.sha256().hashString(text, ISO_8859_1).toString(),
                    Strings.nullToEmpty(trailerSignature));
        }
        return trailers;
    }

    private void consumeData(ByteBuffer bytes) throws IOException {
        int length = (int) Math.min(remainingBytes, bytes.remaining());
        ByteBuffer data = bytes.slice(bytes.position(), length);
        bytes.position(bytes.position() + length);
        if (signer != null) {
            chunkHash.addBytes(data);
        }
        consumer.consumeBytes(data);
        remainingBytes -= length;
        if (remainingBytes == 0) {
            verifyChunk();
            state = State.DATA_END;
        }
    }

    private void consumeLine(String text) throws IOException {
        if (state == State.HEADER) {
            Matcher header = CHUNK_HEADER.matcher(text);
            if (!header.matches()) {
                throw createMalformed("a chunk does not start with its size");
            }
            remainingBytes = Long.parseLong(header.group(1), 16);
            chunkSignature = Strings.nullToEmpty(header.group(2));
            state = remainingBytes == 0 ? State.TRAILER : State.DATA;
            if (remainingBytes == 0) {
                verifyChunk();
            }
        } else if (state == State.DATA_END) {
            if (!text.isEmpty()) {
                throw createMalformed("a chunk is longer than its size");
            }
            state = State.HEADER;
        } else {
            // MinIO's clients send an empty line before the trailer's signature too.
            List<String> field = Splitter.on(':').limit(2).trimResults().splitToList(text);
            if (++trailerLineCount > MAX_TRAILER_LINE_COUNT
                    || (!text.isEmpty()
                            && (field.size() != 2
                                    || trailers.put(Ascii.toLowerCase(field.get(0)), field.get(1)) != null))) {
                throw createMalformed("the trailer must have at most %d lines, with distinct fields"
                        .formatted(MAX_TRAILER_LINE_COUNT));
            }
        }
    }

    private void verifyChunk() throws S3Exception {
        if (signer != null) {
            String hash = HexFormat.of().formatHex(chunkHash.finishValue().toByteArray());
            verifySignature(signer, "PAYLOAD", SignatureParser.EMPTY_BODY_HASH + "\n" + hash, chunkSignature);
        }
    }

    private void verifySignature(HashFunction key, String kind, String hashLines, String signature) throws S3Exception {
        String text = String.join(
                "\n",
                SignatureParser.ALGORITHM + "-" + kind,
                requestSignature.getRequestTime(),
                requestSignature.getCredentialScope(),
                previousSignature,
                hashLines);
        if (!MessageDigest.isEqual(key.hashString(text, UTF_8).toString().getBytes(UTF_8), signature.getBytes(UTF_8))) {
            throw new S3Exception(
                    HttpStatus.FORBIDDEN_403,
                    "SignatureDoesNotMatch",
                    "the signature of a chunk or of the trailer is not valid");
        }
        previousSignature = signature;
    }

    private static S3Exception createMalformed(String reason) {
        return S3Exception.createBadRequest("InvalidRequest", "the aws-chunked body is malformed: " + reason);
    }
}
