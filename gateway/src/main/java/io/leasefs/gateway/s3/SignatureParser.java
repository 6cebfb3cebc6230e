package io.leasefs.gateway.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.leasefs.http.HttpExchange;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.wire.S3Signature;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jetty.http.HttpStatus;

/** Rebuilds the canonical request of AWS Signature Version 4. The gateway has no key, so the leader verifies it. */
final class SignatureParser {
    static final String ALGORITHM = "AWS4-HMAC-SHA256";

    static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
    static final String VERSION_2_KEY_PARAMETER = "AWSAccessKeyId";

    /** Version 2 signs only these parameters, and those that start with "response-". */
    private static final Set<String> VERSION_2_SUBRESOURCES =
            Set.of("delete", "partNumber", "tagging", "uploadId", "uploads", "versionId");

    private static final String SIGNATURE_PARAMETER = "X-Amz-Signature";
    static final String EMPTY_BODY_HASH =
            Hashing.sha256().hashBytes(new byte[0]).toString();
    private static final Pattern AUTHORIZATION =
            Pattern.compile(ALGORITHM + " +Credential=([^, ]+), *SignedHeaders=([^, ]+), *Signature=([^, ]+)");

    private SignatureParser() {}

    static S3Signature parseSignature(HttpExchange exchange, Map<String, String> parameters) throws IOException {
        if (parameters.containsKey(VERSION_2_KEY_PARAMETER)) {
            return parseVersion2(exchange, parameters);
        }
        Matcher header = AUTHORIZATION.matcher(exchange.getHeader("Authorization"));
        boolean isPresigned = !header.matches();
        if (isPresigned && !ALGORITHM.equals(parameters.get("X-Amz-Algorithm"))) {
            throw exchange.getHeader("Authorization").isEmpty()
                    ? new S3Exception(
                            HttpStatus.FORBIDDEN_403,
                            "AccessDenied",
                            "the request is not signed; `leasefs s3-credentials` prints the keys of a token")
                    : new S3Exception(
                            HttpStatus.BAD_REQUEST_400,
                            "InvalidRequest",
                            "the request must be signed with " + ALGORITHM + " (Signature Version 4)");
        }
        List<String> credential = Splitter.on('/')
                .limit(2)
                .splitToList(isPresigned ? parameters.getOrDefault("X-Amz-Credential", "") : header.group(1));
        String signedHeaders = isPresigned ? parameters.getOrDefault("X-Amz-SignedHeaders", "") : header.group(2);
        List<String> headerNames = Splitter.on(';').splitToList(signedHeaders);
        if (credential.size() != 2
                || !headerNames.contains("host")
                || !Ascii.toLowerCase(signedHeaders).equals(signedHeaders)
                || Set.copyOf(headerNames).size() != headerNames.size()) {
            throw S3Exception.createInvalidArgument(
                    "the signature needs a credential with a scope, and distinct, lowercase signed headers that include host");
        }
        var canonicalHeaders = new StringBuilder();
        for (String name : headerNames) {
            canonicalHeaders
                    .append(name)
                    .append(':')
                    .append(CharMatcher.anyOf(" \t")
                            .trimAndCollapseFrom(decodeHeaderValue(exchange.getHeaderList(name)), ' '))
                    .append('\n');
        }
        String bodyHash = exchange.getHeader("X-Amz-Content-Sha256");
        if (isPresigned || bodyHash.isEmpty()) {
            bodyHash = isPresigned ? UNSIGNED_PAYLOAD : EMPTY_BODY_HASH;
        }
        return S3Signature.newBuilder()
                .setAccessKeyId(credential.get(0))
                .setCredentialScope(credential.get(1))
                .setRequestTime(
                        isPresigned ? parameters.getOrDefault("X-Amz-Date", "") : exchange.getHeader("X-Amz-Date"))
                .setCanonicalRequest(String.join(
                        "\n",
                        exchange.getMethod(),
                        S3Names.encodePath(exchange.getPath()),
                        formatCanonicalQuery(parameters),
                        canonicalHeaders,
                        signedHeaders,
                        bodyHash))
                .setSignature(isPresigned ? parameters.getOrDefault(SIGNATURE_PARAMETER, "") : header.group(3))
                .build();
    }

    /** aws-cli 1 and boto3 presign a URL with Signature Version 2 by default. */
    private static S3Signature parseVersion2(HttpExchange exchange, Map<String, String> parameters) throws IOException {
        String query = new TreeMap<>(parameters)
                .entrySet().stream()
                        .filter(entry -> entry.getKey().startsWith("response-")
                                || VERSION_2_SUBRESOURCES.contains(entry.getKey()))
                        .map(entry -> entry.getValue().isEmpty() && VERSION_2_SUBRESOURCES.contains(entry.getKey())
                                ? entry.getKey()
                                : entry.getKey() + "=" + entry.getValue())
                        .collect(Collectors.joining("&"));
        boolean isWrite = S3Names.isWrite(exchange.getMethod(), parameters.keySet());
        String resource = S3Names.encodePath(exchange.getPath()) + (query.isEmpty() ? "" : "?" + query);
        // The signed text has one field per line, so a value with a line break could be taken for several fields.
        long expirySeconds = Objects.requireNonNullElse(Longs.tryParse(parameters.getOrDefault("Expires", "")), 0L);
        return S3Signature.newBuilder()
                .setIsVersion2(true)
                .setAccessKeyId(parameters.getOrDefault(VERSION_2_KEY_PARAMETER, ""))
                .setCanonicalRequest(String.join(
                        "\n",
                        exchange.getMethod(),
                        isWrite ? exchange.getHeader("Content-MD5") : "",
                        isWrite ? exchange.getHeader("Content-Type") : "",
                        Long.toString(expirySeconds),
                        resource))
                .setSignature(parameters.getOrDefault("Signature", ""))
                .build();
    }

    /** Returns the lowercase names of the headers that {@code signature} covers, apart from the fixed ones of version 2. */
    static List<String> listSignedHeaders(S3Signature signature) {
        List<String> lines = Splitter.on('\n').splitToList(signature.getCanonicalRequest());
        return signature.getIsVersion2() ? List.of() : Splitter.on(';').splitToList(lines.get(lines.size() - 2));
    }

    /** Returns the payload hash that {@code signature} covers, which may also name a kind of unsigned or chunked body. */
    static String getPayloadHash(S3Signature signature) {
        String request = signature.getCanonicalRequest();
        return signature.getIsVersion2() ? UNSIGNED_PAYLOAD : request.substring(request.lastIndexOf('\n') + 1);
    }

    /** Jetty reads a header as Latin-1. Clients sign UTF-8, and send either. */
    private static String decodeHeaderValue(String value) {
        byte[] bytes = value.getBytes(ISO_8859_1);
        return Utf8.isWellFormed(bytes) ? new String(bytes, UTF_8) : value;
    }

    private static String formatCanonicalQuery(Map<String, String> parameters) {
        var encodedParameters = new TreeMap<String, String>();
        parameters.forEach(
                (name, value) -> encodedParameters.put(S3Names.encodeComponent(name), S3Names.encodeComponent(value)));
        encodedParameters.remove(SIGNATURE_PARAMETER);
        return Joiner.on('&').withKeyValueSeparator('=').join(encodedParameters);
    }
}
