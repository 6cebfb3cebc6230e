package io.leasefs.verification.gateway;

import static io.leasefs.client.recording.SyntheticContainers.createFragment;
import static io.leasefs.client.recording.SyntheticContainers.createMp4Header;
import static io.leasefs.verification.acceptance.Conditions.waitUntil;
import static io.leasefs.verification.gateway.GatewayFixture.getHeader;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.protocol.security.Permission;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.recording.Ffmpeg;
import io.tus.java.client.TusClient;
import io.tus.java.client.TusUpload;
import io.tus.java.client.TusUploader;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads by the tus protocol, through two gateways. */
class ResumableUploadTest extends GatewayTestCase {
    private static final byte[] BYTES = new SeededContent(1).generateBytes(0, 300_000);
    private static final byte[] TEXT = "0123456789".repeat(100).getBytes(UTF_8);

    private static int pathCount;

    private final String path = "/uploads of " + ++pathCount + "/clip";
    private final LocalNode first = gateway.node;
    private final LocalNode second = gateway.cluster.nodes().getGateways().getLast();

    @Test
    void stockClientResumesOnAnotherGatewayAfterKill(@TempDir Path directory) throws Exception {
        byte[] content =
                Bytes.concat(createMp4Header(), createFragment(new SeededContent(2).generateBytes(0, 6_000_000)));
        Path file = Files.write(directory.resolve("clip.mp4"), content);
        TusClient client = createStockClient();
        client.setUploadCreationURL(
                gateway.createRequest(first, getCreationTarget()).build().uri().toURL());
        TusUploader uploader = client.createUpload(new TusUpload(file.toFile()));
        uploader.setChunkSize(500_000);
        uploader.setRequestPayloadSize(1_000_000);
        for (int index = 0; index < 5; index++) {
            uploader.uploadChunk();
        }
        first.kill();
        assertThatThrownBy(uploader::finish).isInstanceOf(Exception.class);
        gateway.cluster.nodes().startNode(first);
        assertThat(gateway.getPath(path.replace(" ", "%20")).statusCode()).isEqualTo(404);

        URI location = gateway.createRequest(second, uploader.getUploadURL().getFile())
                .build()
                .uri();
        TusUploader resumed = client.beginOrResumeUploadFromURL(new TusUpload(file.toFile()), location.toURL());
        assertThat(resumed.getOffset()).isBetween(2_000_000L, 2_500_000L);
        while (resumed.uploadChunk() >= 0) {
            assertThat(resumed.getOffset()).isLessThanOrEqualTo(content.length);
        }
        resumed.finish();

        assertThat(gateway.readFile(path)).isEqualTo(content);
        assertThat(gateway.cluster.client().listTrashPage(path, null).getEntriesList())
                .isEmpty();
        assertThat(getHeader(sendHead(first, uploader.getUploadURL().getFile()), "Upload-Metadata"))
                .startsWith("filename ");
    }

    /** Each request ends inside a frame. Every third one goes to the other gateway, and one gateway is stopped. */
    @ParameterizedTest
    @CsvSource({Ffmpeg.MPEG_TS + ",KILL", Ffmpeg.FRAGMENTED_MP4 + ",TERM", "-f matroska,"})
    void liveUploadLosesNoFrameAndExposesNoPartialOne(String format, String signal) throws Exception {
        byte[] clip = Ffmpeg.encodeClip(10, Ffmpeg.H264_AND_AAC + " " + format);
        String location = createUpload("Upload-Defer-Length: 1");
        int requestCount = 12;
        int offset = 0;
        for (int index = 1; index < requestCount; index++) {
            LocalNode node = index / 3 % 2 == 0 ? first : second;
            int endOffset = clip.length * index / requestCount | 1;
            if (index == 8 && signal != null) {
                try (RawConnection _ = startPatch(location, offset, Arrays.copyOfRange(clip, offset, endOffset))) {
                    if (signal.equals("KILL")) {
                        first.kill();
                    } else {
                        first.stop();
                    }
                }
                int durableOffset = getOffset(sendHead(second, location));
                assertThat(durableOffset).isBetween(offset, endOffset);
                offset = durableOffset;
                gateway.cluster.nodes().startNode(first);
            }
            offset = getOffset(sendPatch(node, location, offset, Arrays.copyOfRange(clip, offset, endOffset), ""));
            assertThat(gateway.readFile(path)).isEqualTo(Arrays.copyOf(clip, offset));
            if (index % 3 == 0) {
                assertThat(offset).isBetween(1, endOffset - 1);
                assertThat(Ffmpeg.decodeFrames("-i " + gateway.getFileUrl(path.replace(" ", "%20"))))
                        .isNotEmpty();
            }
        }
        var last = sendPatch(
                first,
                location,
                offset,
                Arrays.copyOfRange(clip, offset, clip.length),
                "Upload-Length: " + clip.length);

        assertThat(getOffset(last)).isEqualTo(clip.length);
        assertThat(gateway.cluster.client().getStatus(path).isOpen()).isFalse();
        assertThat(gateway.readFile(path)).isEqualTo(clip);
    }

    @Test
    void requestsToOneGatewayShareOneLeaseAndChunk() throws Exception {
        byte[] fragment = createFragment(BYTES);
        byte[] content = Bytes.concat(createMp4Header(), fragment, fragment, fragment);
        String location = createUpload("Upload-Defer-Length: 1");
        int offset = 0;
        for (int endOffset = 50_000; endOffset < content.length; endOffset += 50_000) {
            offset = getOffset(sendPatch(first, location, offset, Arrays.copyOfRange(content, offset, endOffset), ""));
            assertThat(gateway.cluster.client().getStatus(path).isOpen()).isTrue();
        }
        assertThat(gateway.readFile(path)).isEqualTo(Bytes.concat(createMp4Header(), fragment, fragment));
        assertThat(sendPatch(first, location, offset, Arrays.copyOfRange(content, offset, offset + 10), "")
                        .statusCode())
                .as("a request that can never complete a frame")
                .isEqualTo(409);
    }

    @Test
    void resumptionFencesEarlierRequest() throws Exception {
        String location = createUpload("Upload-Defer-Length: 1");
        try (RawConnection earlier = startPatch(location, 0, TEXT)) {
            gateway.waitForLength(path, TEXT.length);
            assertThat(getOffset(sendHead(second, location))).isEqualTo(TEXT.length);
            assertThatThrownBy(() -> waitUntil("a write fails", () -> {
                        earlier.writeChunk(TEXT);
                        return false;
                    }))
                    .isInstanceOf(SocketException.class);
        }
        assertThat(getOffset(sendPatch(second, location, TEXT.length, TEXT, "")))
                .isEqualTo(2 * TEXT.length);
        assertThat(gateway.readFile(path)).hasSize(2 * TEXT.length);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Upload-Length: 1000", "Upload-Defer-Length: 1"})
    void completesAtDeclaredLengthAndCannotBeReopened(String creationHeader) throws Exception {
        String location = createUpload(creationHeader);
        sendPatch(second, location, 0, Arrays.copyOf(TEXT, 400), "Upload-Length: 1000");
        assertThat(getHeader(sendHead(second, location), "Upload-Length")).isEqualTo("1000");
        assertThat(sendPatch(second, location, 399, TEXT, "").statusCode()).isEqualTo(409);
        assertThat(sendPatch(second, location, 400, TEXT, "").statusCode()).isEqualTo(413);
        assertThat(sendPatch(second, location, 400, new byte[0], "Upload-Length: 999")
                        .statusCode())
                .isEqualTo(400);

        // The gateway receives the last byte, but not the end of the request.
        try (RawConnection _ = startPatch(location, 400, Arrays.copyOfRange(TEXT, 400, 1000))) {
            assertThat(gateway.readMetric("active_requests")).isPositive();
        }
        waitUntil("the request has ended", () -> gateway.readMetric("active_requests") == 0);
        assertThat(getOffset(sendHead(second, location))).isEqualTo(1000);

        assertThat(gateway.readFile(path)).isEqualTo(TEXT);
        assertThat(sendPatch(first, location, 1000, TEXT, "").statusCode()).isEqualTo(413);
        assertThat(getOffset(sendPatch(first, location, 1000, new byte[0], ""))).isEqualTo(1000);
        assertThat(gateway.cluster.client().getStatus(path).isOpen()).isFalse();
    }

    @Test
    void cannotReopenHeldFile() throws Exception {
        String location = createUpload("Upload-Defer-Length: 1");
        sendPatch(first, location, 0, TEXT, "");
        sendHead(second, location);
        gateway.cluster.client().placeHold(path, "evidence");

        assertThat(sendPatch(second, location, TEXT.length, TEXT, "").statusCode())
                .isEqualTo(403);
        assertThat(gateway.readFile(path)).isEqualTo(TEXT);
    }

    @Test
    void urlBindsFileAndToken() throws Exception {
        String location = createUpload("Upload-Defer-Length: 1");
        sendPatch(first, location, 0, TEXT, "");
        String otherToken = gateway.cluster
                .client()
                .createToken("other", Set.of(Permission.WRITE), List.of("/"))
                .revealText();
        for (LocalNode node : List.of(first, second)) {
            var request = createPatch(node, location, TEXT.length, TEXT, "")
                    .setHeader("Authorization", "Bearer " + otherToken);
            assertThat(gateway.sendRequest(request).statusCode()).isEqualTo(403);
        }
        assertThat(gateway.cluster.client().getStatus(path).isOpen()).isTrue();

        gateway.cluster.client().recoverLease(path);
        assertThat(sendHead(second, location).statusCode()).isEqualTo(410);
        assertThat(sendPatch(second, location, TEXT.length, TEXT, "").statusCode())
                .isEqualTo(410);
        assertThat(gateway.readFile(path)).isEqualTo(TEXT);

        gateway.cluster.client().deletePath(path, false);
        createUpload("Upload-Defer-Length: 1");
        assertThat(sendHead(first, location).statusCode()).isEqualTo(404);
        assertThat(gateway.cluster.client().getStatus(path).isOpen()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "OPTIONS,,204",
        "POST,Upload-Length: 0,201",
        "POST,,400",
        "POST,Upload-Length: -1,400",
        "POST,Upload-Length: 1; Upload-Defer-Length: 1,400",
        "POST,Upload-Length: 1; Tus-Resumable: 0.2.2,412",
        "POST,Upload-Length: 1; Authorization: none,401",
        "HEAD,,404",
        "PATCH,,404",
        "DELETE,,405"
    })
    void respondsWithStatus(String method, String headers, int expectedStatus) throws Exception {
        var request = createTusRequest(first, getCreationTarget(), headers == null ? "" : headers)
                .method(method, BodyPublishers.noBody());
        assertThat(gateway.sendRequest(request).statusCode()).isEqualTo(expectedStatus);
        assertThat(gateway.getPath(path.replace(" ", "%20")).statusCode()).isEqualTo(expectedStatus == 201 ? 200 : 404);
    }

    private static TusClient createStockClient() {
        var client = new TusClient() {
            @Override
            public void prepareConnection(HttpURLConnection connection) {
                super.prepareConnection(connection);
                if (gateway.tlsContext != null) {
                    ((HttpsURLConnection) connection).setSSLSocketFactory(gateway.tlsContext.getSocketFactory());
                }
            }
        };
        client.setHeaders(Map.of("Authorization", "Bearer " + gateway.token));
        return client;
    }

    private String getCreationTarget() {
        return "/uploads" + path.replace(" ", "%20");
    }

    private String createUpload(String header) throws Exception {
        return getHeader(
                gateway.sendRequest(
                        createTusRequest(first, getCreationTarget(), header).POST(BodyPublishers.noBody())),
                "Location");
    }

    /** Sends {@code bytes} to the first gateway, and leaves the request open. */
    private static RawConnection startPatch(String location, int offset, byte[] bytes) throws IOException {
        RawConnection connection = gateway.openConnection();
        connection.writeText("""
                PATCH %s HTTP/1.1\r
                Host: localhost\r
                Authorization: Bearer %s\r
                Tus-Resumable: 1.0.0\r
                Upload-Offset: %d\r
                Content-Type: application/offset+octet-stream\r
                Transfer-Encoding: chunked\r
                Expect: 100-continue\r
                \r
                """.formatted(location, gateway.token, offset));
        assertThat(connection.readStatus()).isEqualTo(100);
        connection.readHeaders();
        connection.writeChunk(bytes);
        return connection;
    }

    private static HttpResponse<byte[]> sendHead(LocalNode node, String location) throws Exception {
        return gateway.sendRequest(createTusRequest(node, location, "").HEAD());
    }

    private static HttpResponse<byte[]> sendPatch(
            LocalNode node, String location, int offset, byte[] bytes, String headers) throws Exception {
        return gateway.sendRequest(createPatch(node, location, offset, bytes, headers));
    }

    private static HttpRequest.Builder createPatch(
            LocalNode node, String location, int offset, byte[] bytes, String headers) {
        return createTusRequest(node, location, headers)
                .header("Content-Type", "application/offset+octet-stream")
                .header("Upload-Offset", Integer.toString(offset))
                .method("PATCH", BodyPublishers.ofByteArray(bytes));
    }

    private static HttpRequest.Builder createTusRequest(LocalNode node, String target, String headers) {
        HttpRequest.Builder request = gateway.createRequest(node, target).header("Tus-Resumable", "1.0.0");
        Splitter.on("; ")
                .omitEmptyStrings()
                .withKeyValueSeparator(": ")
                .split(headers)
                .forEach(request::setHeader);
        return request;
    }

    private static int getOffset(HttpResponse<byte[]> response) {
        assertThat(response.statusCode()).as(new String(response.body(), UTF_8)).isEqualTo(204);
        return Integer.parseInt(getHeader(response, "Upload-Offset"));
    }
}
