package io.leasefs.metadata.access;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.S3Signature;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * What an AWS signature permits, taken from the signed bytes alone.
 *
 * @param path the object's file, or else the directory whose keys are listed
 */
record SignedS3Request(FilePath path, boolean isObject, Kind kind, long expiryMillis) {
    enum Kind {
        READ,
        WRITE,
        PRESIGNED_WRITE
    }

    private static final ImmutableList<String> METHODS = ImmutableList.of("GET", "HEAD", "PUT", "POST", "DELETE");
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);
    private static final Duration MAX_PRESIGNED_VALIDITY = Duration.ofDays(7);
    private static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX", Locale.ROOT);

    static boolean isAuthentic(S3Signature signature, String secretAccessKey) {
        if (signature.getIsVersion2()) {
            HashCode hash = Hashing.hmacSha1(secretAccessKey.getBytes(UTF_8))
                    .hashString(signature.getCanonicalRequest(), UTF_8);
            return hasSignature(signature, BaseEncoding.base64().encode(hash.asBytes()));
        }
        List<String> scope = Splitter.on('/').limit(5).splitToList(signature.getCredentialScope());
        // A gateway gets the key of one scope to verify chunks, so that key must not sign the requests of other dates.
        if (scope.size() != 4
                || scope.getFirst().length() != "uuuuMMdd".length()
                || !signature.getRequestTime().startsWith(scope.getFirst() + "T")
                || !scope.subList(2, 4).equals(List.of("s3", "aws4_request"))) {
            return false;
        }
        byte[] key = deriveSigningKey(signature, secretAccessKey);
        String stringToSign = String.join(
                "\n",
                "AWS4-HMAC-SHA256",
                signature.getRequestTime(),
                signature.getCredentialScope(),
                Hashing.sha256()
                        .hashString(signature.getCanonicalRequest(), UTF_8)
                        .toString());
        return hasSignature(
                signature,
                Hashing.hmacSha256(key).hashString(stringToSign, UTF_8).toString());
    }

    static byte[] deriveSigningKey(S3Signature signature, String secretAccessKey) {
        byte[] key = ("AWS4" + secretAccessKey).getBytes(UTF_8);
        for (String part : Splitter.on('/').split(signature.getCredentialScope())) {
            key = Hashing.hmacSha256(key).hashString(part, UTF_8).asBytes();
        }
        return key;
    }

    static boolean hasSignedChunks(S3Signature signature) {
        String request = signature.getCanonicalRequest();
        return request.startsWith(S3Names.SIGNED_CHUNKS_PAYLOAD, request.lastIndexOf('\n') + 1);
    }

    private static boolean hasSignature(S3Signature signature, String expectedSignature) {
        return MessageDigest.isEqual(
                expectedSignature.getBytes(UTF_8), signature.getSignature().getBytes(UTF_8));
    }

    /** Throws {@code NOT_FOUND} if a read names no valid path. */
    static SignedS3Request parseSignature(S3Signature signature, long nowMillis) throws LeaseFsException {
        List<String> lines = Splitter.on('\n').limit(4).splitToList(signature.getCanonicalRequest());
        try {
            checkArgument(lines.size() == 4 && METHODS.contains(lines.get(0)), "the method must be one of %s", METHODS);
            if (signature.getIsVersion2()) {
                return parseVersion2(lines.get(0), lines.get(3), nowMillis);
            }
            Map<String, String> query = Splitter.on('&')
                    .omitEmptyStrings()
                    .withKeyValueSeparator('=')
                    .split(lines.get(2));
            long timeMillis =
                    TIME_FORMAT.parse(signature.getRequestTime(), Instant::from).toEpochMilli();
            if (timeMillis - nowMillis > MAX_CLOCK_SKEW.toMillis()) {
                throw LeaseFsException.create(
                        ErrorCode.PERMISSION_DENIED,
                        "permission denied: the request time %s is more than %d minutes after the leader's time %s",
                        signature.getRequestTime(),
                        MAX_CLOCK_SKEW.toMinutes(),
                        Instant.ofEpochMilli(nowMillis));
            }
            String expires = query.get("X-Amz-Expires");
            long validitySeconds = expires == null ? MAX_CLOCK_SKEW.toSeconds() : Long.parseLong(expires);
            checkArgument(
                    validitySeconds >= 1 && validitySeconds <= MAX_PRESIGNED_VALIDITY.toSeconds(),
                    "X-Amz-Expires must be between 1 and %s",
                    MAX_PRESIGNED_VALIDITY.toSeconds());
            String path = S3Names.decodeComponent(lines.get(1));
            List<String> parts = Splitter.on('/').limit(3).splitToList(path);
            boolean isObject = parts.size() == 3 && !parts.get(2).isEmpty();
            if (!isObject && !path.equals("/")) {
                path = S3Names.getListedDirectory(
                        parts.size() > 1 ? parts.get(1) : "",
                        S3Names.decodeComponent(query.getOrDefault("prefix", "")));
            }
            Kind kind = getKind(lines.get(0), query.keySet(), query.containsKey("X-Amz-Algorithm"));
            return new SignedS3Request(parsePath(path, kind), isObject, kind, timeMillis + 1000 * validitySeconds);
        } catch (IllegalArgumentException | DateTimeParseException | ArithmeticException error) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT, "the signed request is malformed: %s", error.getMessage());
        }
    }

    /** {@code text} holds the expiry in seconds and, in the next line, the path with an optional query. */
    private static SignedS3Request parseVersion2(String method, String text, long nowMillis) throws LeaseFsException {
        List<String> parts = Splitter.on(CharMatcher.anyOf("\n?")).limit(3).splitToList(text);
        long expiryMillis = TimeUnit.SECONDS.toMillis(Long.parseLong(parts.getFirst()));
        checkArgument(
                parts.size() > 1
                        && expiryMillis
                                <= nowMillis
                                        + MAX_PRESIGNED_VALIDITY
                                                .plus(MAX_CLOCK_SKEW)
                                                .toMillis(),
                "Expires must be at most %s days ahead",
                MAX_PRESIGNED_VALIDITY.toDays());
        Set<String> parameterNames = Splitter.on('&')
                .splitToStream(parts.size() > 2 ? parts.get(2) : "")
                .map(parameter -> Iterables.get(Splitter.on('=').split(parameter), 0))
                .collect(Collectors.toSet());
        Kind kind = getKind(method, parameterNames, true);
        return new SignedS3Request(parsePath(S3Names.decodeComponent(parts.get(1)), kind), true, kind, expiryMillis);
    }

    private static Kind getKind(String method, Set<String> parameterNames, boolean isPresigned) {
        if (!S3Names.isWrite(method, parameterNames)) {
            return Kind.READ;
        }
        return isPresigned ? Kind.PRESIGNED_WRITE : Kind.WRITE;
    }

    private static FilePath parsePath(String path, Kind kind) throws LeaseFsException {
        try {
            return FilePath.parse(path);
        } catch (LeaseFsException error) {
            throw kind == Kind.READ ? LeaseFsException.create(ErrorCode.NOT_FOUND, "%s", error.getMessage()) : error;
        }
    }
}
