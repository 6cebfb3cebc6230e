package io.leasefs.metadata.access;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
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
import java.util.concurrent.TimeUnit;

/**
 * What an AWS signature permits, taken from the signed bytes alone.
 *
 * @param path the object's file, or else the directory whose keys are listed
 */
record SignedS3Request(FilePath path, boolean isObject, long expiryMillis) {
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
        if (scope.size() != 4 || !scope.subList(2, 4).equals(List.of("s3", "aws4_request"))) {
            return false;
        }
        byte[] key = ("AWS4" + secretAccessKey).getBytes(UTF_8);
        for (String part : scope) {
            key = Hashing.hmacSha256(key).hashString(part, UTF_8).asBytes();
        }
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

    private static boolean hasSignature(S3Signature signature, String expectedSignature) {
        return MessageDigest.isEqual(
                expectedSignature.getBytes(UTF_8), signature.getSignature().getBytes(UTF_8));
    }

    /** Throws {@code NOT_FOUND} if the request names no valid path. */
    static SignedS3Request parseSignature(S3Signature signature, long nowMillis) throws LeaseFsException {
        List<String> lines = Splitter.on('\n').limit(4).splitToList(signature.getCanonicalRequest());
        try {
            checkArgument(
                    lines.size() == 4 && List.of("GET", "HEAD").contains(lines.get(0)),
                    "the method must be GET or HEAD");
            if (signature.getIsVersion2()) {
                return parseVersion2(lines.get(3), nowMillis);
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
            return new SignedS3Request(parsePath(path), isObject, timeMillis + 1000 * validitySeconds);
        } catch (IllegalArgumentException | DateTimeParseException | ArithmeticException error) {
            throw LeaseFsException.create(
                    ErrorCode.INVALID_ARGUMENT, "the signed request is malformed: %s", error.getMessage());
        }
    }

    /** {@code text} holds the expiry in seconds and, in the next line, the path with an optional query. */
    private static SignedS3Request parseVersion2(String text, long nowMillis) throws LeaseFsException {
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
        return new SignedS3Request(parsePath(S3Names.decodeComponent(parts.get(1))), true, expiryMillis);
    }

    private static FilePath parsePath(String path) throws LeaseFsException {
        try {
            return FilePath.parse(path);
        } catch (LeaseFsException error) {
            throw LeaseFsException.create(ErrorCode.NOT_FOUND, "%s", error.getMessage());
        }
    }
}
