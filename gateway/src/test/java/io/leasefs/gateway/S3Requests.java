package io.leasefs.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.wire.S3Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

final class S3Requests {
    private S3Requests() {}

    /** Returns a GET request with a signature of version 4. {@code query} must be canonical: encoded and sorted. */
    static HttpRequest.Builder createSignedRequest(
            EmbeddedGateways gateway, S3Credentials credentials, String path, String query) {
        return signRequest(gateway.getScheme() + gateway.address, credentials, "GET", path + "?" + query, Map.of())
                .builder();
    }

    /** A request without a body yet, with what signs the chunks of one. */
    record SignedRequest(HttpRequest.Builder builder, HashFunction signer, String timeAndScope, String signature) {}

    /** Signs all {@code headers}, whose names must be in lower case. The query of {@code target} must be encoded. */
    static SignedRequest signRequest(
            String endpoint, S3Credentials credentials, String method, String target, Map<String, String> headers) {
        String time = DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX", Locale.ROOT)
                .format(Instant.now().atOffset(ZoneOffset.UTC));
        String scope = time.substring(0, 8) + "/us-east-1/s3/aws4_request";
        URI uri = URI.create(endpoint + target);
        var signedHeaders = new TreeMap<>(Map.of("x-amz-date", time, "x-amz-content-sha256", "UNSIGNED-PAYLOAD"));
        signedHeaders.putAll(headers);
        HttpRequest.Builder builder = HttpRequest.newBuilder(uri);
        signedHeaders.forEach(builder::header);
        signedHeaders.put("host", uri.getAuthority());
        String names = String.join(";", signedHeaders.keySet());
        String query = Splitter.on('&')
                .omitEmptyStrings()
                .splitToStream(Strings.nullToEmpty(uri.getRawQuery()))
                .map(parameter -> parameter.contains("=") ? parameter : parameter + "=")
                .sorted()
                .collect(Collectors.joining("&"));
        String request = String.join(
                "\n",
                method,
                uri.getRawPath(),
                query,
                Joiner.on('\n').withKeyValueSeparator(':').join(signedHeaders) + "\n",
                names,
                signedHeaders.get("x-amz-content-sha256"));
        byte[] key = ("AWS4" + credentials.getSecretAccessKey()).getBytes(UTF_8);
        for (String part : Splitter.on('/').split(scope)) {
            key = Hashing.hmacSha256(key).hashString(part, UTF_8).asBytes();
        }
        HashFunction signer = Hashing.hmacSha256(key);
        String timeAndScope = time + "\n" + scope;
        String signature = signer.hashString(
                        "AWS4-HMAC-SHA256\n" + timeAndScope + "\n"
                                + Hashing.sha256().hashString(request, UTF_8),
                        UTF_8)
                .toString();
        builder.header(
                "Authorization",
                "AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s"
                        .formatted(credentials.getAccessKeyId(), scope, names, signature));
        return new SignedRequest(builder, signer, timeAndScope, signature);
    }

    /** Returns a GetObject request whose URL has a signature of version 2. */
    static HttpRequest.Builder createSignedRead(EmbeddedGateways gateway, String path, Map<String, String> parameters)
            throws IOException {
        S3Credentials credentials = gateway.client.getS3Credentials();
        long expirySeconds = Instant.now().getEpochSecond() + 3600;
        String resource = parameters.isEmpty()
                ? path
                : path + "?" + Joiner.on('&').withKeyValueSeparator('=').join(new TreeMap<>(parameters));
        byte[] signature = Hashing.hmacSha1(credentials.getSecretAccessKey().getBytes(UTF_8))
                .hashString("GET\n\n\n" + expirySeconds + "\n" + resource, UTF_8)
                .asBytes();
        var url = new StringBuilder("%s%s%s?AWSAccessKeyId=%s&Expires=%d&Signature=%s"
                .formatted(
                        gateway.getScheme(),
                        gateway.address,
                        path,
                        credentials.getAccessKeyId(),
                        expirySeconds,
                        S3Names.encodeComponent(BaseEncoding.base64().encode(signature))));
        parameters.forEach((name, value) -> url.append("&" + name + "=" + S3Names.encodeComponent(value)));
        return HttpRequest.newBuilder(URI.create(url.toString()));
    }
}
