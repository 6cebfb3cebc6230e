package io.leasefs.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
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

final class S3Requests {
    private S3Requests() {}

    /** Returns a GET request with a signature of version 4. {@code query} must be canonical: encoded and sorted. */
    static HttpRequest.Builder createSignedRequest(
            EmbeddedGateways gateway, S3Credentials credentials, String path, String query) {
        String time = DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX", Locale.ROOT)
                .format(Instant.now().atOffset(ZoneOffset.UTC));
        String scope = time.substring(0, 8) + "/us-east-1/s3/aws4_request";
        String request =
                String.join("\n", "GET", path, query, "host:" + gateway.address + "\n", "host", "UNSIGNED-PAYLOAD");
        byte[] key = ("AWS4" + credentials.getSecretAccessKey()).getBytes(UTF_8);
        for (String part : Splitter.on('/').split(scope)) {
            key = Hashing.hmacSha256(key).hashString(part, UTF_8).asBytes();
        }
        String signedText = String.join(
                "\n",
                "AWS4-HMAC-SHA256",
                time,
                scope,
                Hashing.sha256().hashString(request, UTF_8).toString());
        return HttpRequest.newBuilder(
                        URI.create(gateway.getScheme() + gateway.address + path + (query.isEmpty() ? "" : "?" + query)))
                .header("X-Amz-Date", time)
                .header("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
                .header(
                        "Authorization",
                        "AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=host, Signature=%s"
                                .formatted(
                                        credentials.getAccessKeyId(),
                                        scope,
                                        Hashing.hmacSha256(key).hashString(signedText, UTF_8)));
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
