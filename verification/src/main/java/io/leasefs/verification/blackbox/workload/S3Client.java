package io.leasefs.verification.blackbox.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.ObjectClient;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.S3Credentials;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Signs S3 requests, and reads the load's files with GetObject, HeadObject and ListObjectsV2. Confined to one worker. */
final class S3Client {
    static final List<OperationType> READ_TYPES = List.of(OperationType.STAT_LENGTH, OperationType.READ);
    private static final DateTimeFormatter TIME_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmmss'Z'").withZone(ZoneOffset.UTC);
    private static final String SIGNED_HEADERS = "host;x-amz-content-sha256;x-amz-date";
    private static final String PAYLOAD_HASH = "UNSIGNED-PAYLOAD";

    private final GatewayClient gateway;
    private final AsyncClient client;
    private final Random random;
    private @Nullable S3Credentials credentials;

    S3Client(GatewayClient gateway, AsyncClient client, Random random) {
        this.gateway = gateway;
        this.client = client;
        this.random = random;
    }

    Response sendRequest(Request request) throws IOException {
        String path = request.scope();
        if (request.type() == OperationType.READ) {
            return RecordCodec.decodeFile(path, fetchResponse("GET", path, "").body());
        }
        return Response.ofLength(
                random.nextBoolean()
                        ? fetchListedSize(path)
                        : fetchResponse("HEAD", path, "")
                                .headers()
                                .firstValueAsLong("Content-Length")
                                .orElseThrow(),
                false);
    }

    /** {@code path} must have two components, the bucket and the key. */
    private long fetchListedSize(String path) throws IOException {
        int slashIndex = path.lastIndexOf('/');
        String key = path.substring(slashIndex + 1);
        byte[] listing = fetchResponse("GET", path.substring(0, slashIndex), "list-type=2&max-keys=1&prefix=" + key)
                .body();
        Matcher matcher = Pattern.compile("<Key>" + Pattern.quote(key) + "</Key>.*?<Size>(\\d+)</Size>")
                .matcher(new String(listing, UTF_8));
        if (!matcher.find()) {
            throw new RejectedException(ErrorCode.NOT_FOUND);
        }
        return Long.parseLong(matcher.group(1));
    }

    /** Returns the response, whatever its status. The {@code headers} are not signed. */
    HttpResponse<byte[]> exchangeRequest(
            String method, String path, String canonicalQuery, Map<String, String> headers, byte[] body)
            throws IOException {
        if (credentials == null) {
            credentials = new ObjectClient(client).getWriteCredentials();
        }
        URI url = gateway.resolveUrl(path + (canonicalQuery.isEmpty() ? "" : "?" + canonicalQuery));
        HttpRequest.Builder request =
                signRequest(credentials, method, url).method(method, BodyPublishers.ofByteArray(body));
        headers.forEach(request::header);
        return gateway.exchangeRequest(request);
    }

    /** A clock jump invalidates a signature, so status 403 says nothing about the token. */
    private HttpResponse<byte[]> fetchResponse(String method, String path, String canonicalQuery) throws IOException {
        HttpResponse<byte[]> response = exchangeRequest(method, path, canonicalQuery, Map.of(), new byte[0]);
        return switch (response.statusCode()) {
            case 200 -> response;
            case 404 -> throw new RejectedException(ErrorCode.NOT_FOUND);
            default -> throw new IOException("HTTP status " + response.statusCode());
        };
    }

    /** Applies Signature Version 4. */
    private static HttpRequest.Builder signRequest(S3Credentials keys, String method, URI url) {
        String time = TIME_FORMAT.format(Instant.now());
        String scope = time.substring(0, time.indexOf('T')) + "/us-east-1/s3/aws4_request";
        String canonicalRequest = String.join(
                "\n",
                method,
                url.getPath(),
                url.getQuery() == null ? "" : url.getQuery(),
                "host:" + url.getAuthority(),
                "x-amz-content-sha256:" + PAYLOAD_HASH,
                "x-amz-date:" + time,
                "",
                SIGNED_HEADERS,
                PAYLOAD_HASH);
        byte[] key = ("AWS4" + keys.getSecretAccessKey()).getBytes(UTF_8);
        for (String part : Splitter.on('/').split(scope)) {
            key = computeHmac(key, part);
        }
        String signedText = "AWS4-HMAC-SHA256\n%s\n%s\n%s"
                .formatted(time, scope, Hashing.sha256().hashString(canonicalRequest, UTF_8));
        String signature = HexFormat.of().formatHex(computeHmac(key, signedText));
        return HttpRequest.newBuilder(url)
                .header("x-amz-content-sha256", PAYLOAD_HASH)
                .header("x-amz-date", time)
                .header(
                        "Authorization",
                        "AWS4-HMAC-SHA256 Credential=%s/%s, SignedHeaders=%s, Signature=%s"
                                .formatted(keys.getAccessKeyId(), scope, SIGNED_HEADERS, signature));
    }

    private static byte[] computeHmac(byte[] key, String text) {
        return Hashing.hmacSha256(key).hashString(text, UTF_8).asBytes();
    }
}
