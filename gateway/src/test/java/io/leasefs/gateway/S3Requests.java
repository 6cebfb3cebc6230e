package io.leasefs.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import io.leasefs.protocol.S3Names;
import io.leasefs.protocol.wire.S3Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;

final class S3Requests {
    private S3Requests() {}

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
