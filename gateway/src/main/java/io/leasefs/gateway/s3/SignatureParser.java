package io.leasefs.gateway.s3;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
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
import org.eclipse.jetty.http.HttpStatus;

/** Rebuilds the canonical request of AWS Signature Version 4. The gateway has no key, so the leader verifies it. */
final class SignatureParser {
    static final String ALGORITHM = "AWS4-HMAC-SHA256";

    static final String VERSION_2_KEY_PARAMETER = "AWSAccessKeyId";

    private static final String SIGNATURE_PARAMETER = "X-Amz-Signature";
    private static final String EMPTY_BODY_HASH =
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
                    .append(CharMatcher.anyOf(" \t").trimAndCollapseFrom(exchange.getHeaderList(name), ' '))
                    .append('\n');
        }
        String bodyHash = exchange.getHeader("X-Amz-Content-Sha256");
        if (isPresigned || bodyHash.isEmpty()) {
            bodyHash = isPresigned ? "UNSIGNED-PAYLOAD" : EMPTY_BODY_HASH;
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
        String query = Joiner.on('&')
                .withKeyValueSeparator('=')
                .join(Maps.filterKeys(new TreeMap<>(parameters), name -> name.startsWith("response-")));
        String resource = S3Names.encodePath(exchange.getPath()) + (query.isEmpty() ? "" : "?" + query);
        // The signed text has one field per line, so a value with a line break could be taken for several fields.
        long expirySeconds = Objects.requireNonNullElse(Longs.tryParse(parameters.getOrDefault("Expires", "")), 0L);
        return S3Signature.newBuilder()
                .setIsVersion2(true)
                .setAccessKeyId(parameters.getOrDefault(VERSION_2_KEY_PARAMETER, ""))
                .setCanonicalRequest(exchange.getMethod() + "\n\n\n" + expirySeconds + "\n" + resource)
                .setSignature(parameters.getOrDefault("Signature", ""))
                .build();
    }

    private static String formatCanonicalQuery(Map<String, String> parameters) {
        var encodedParameters = new TreeMap<String, String>();
        parameters.forEach(
                (name, value) -> encodedParameters.put(S3Names.encodeComponent(name), S3Names.encodeComponent(value)));
        encodedParameters.remove(SIGNATURE_PARAMETER);
        return Joiner.on('&').withKeyValueSeparator('=').join(encodedParameters);
    }
}
