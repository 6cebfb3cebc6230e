package io.leasefs.gateway;

import static io.leasefs.gateway.GatewayClient.getHeader;
import static io.leasefs.media.SyntheticContainers.createFragment;
import static io.leasefs.media.SyntheticContainers.createMp4Header;
import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.net.UrlEscapers;
import com.google.common.primitives.Bytes;
import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.security.Permission;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.DeletionCause;
import io.leasefs.testkit.SeededContent;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.SocketException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayHttpTest extends EmbeddedGatewayTestCase {
    private static final SeededContent CONTENT = new SeededContent(1);
    private static final byte[] FILE_BYTES = CONTENT.generateBytes(0, 5_000_000);

    @BeforeParameterizedClassInvocation(injectArguments = false)
    static void storeFile() throws Exception {
        assertThat(gateway.putFile("/stored/file.ts", FILE_BYTES).statusCode()).isEqualTo(201);
    }

    @ParameterizedTest
    @CsvSource({"PUT,true,0", "PUT,false,0", "POST,true,5000000", "POST,false,1"})
    void storesAndReturnsBody(String method, boolean isChunked, int length) throws Exception {
        String path = "/round-trip/" + method + isChunked;
        byte[] body = Arrays.copyOf(FILE_BYTES, length);
        var response = gateway.sendRequest(gateway.createRequest(path)
                .method(
                        method,
                        isChunked
                                ? BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body))
                                : BodyPublishers.ofByteArray(body)));

        assertThat(response.statusCode()).isEqualTo(201);
        assertThat(parseJson(response).get("length").asInt()).isEqualTo(length);
        assertThat(gateway.client.getStatus(path).isOpen()).isFalse();
        assertThat(gateway.getPath(path).body()).isEqualTo(body);
        assertThat(getHeader(gateway.sendRequest(gateway.createRequest(path).HEAD()), "Content-Length"))
                .isEqualTo(Integer.toString(length));
        assertThat(gateway.sendRequest(gateway.createRequest(path).DELETE()).statusCode())
                .isEqualTo(204);
        assertThat(gateway.getPath(path).statusCode()).isEqualTo(404);
    }

    @ParameterizedTest
    @CsvSource({
        "0-0,0,0",
        "0-,0,4999999",
        "4194000-4195000,4194000,4195000",
        "-10,4999990,4999999",
        "-9000000,0,4999999",
        "4999999-9000000,4999999,4999999"
    })
    void servesRange(String range, int firstOffset, int lastOffset) throws Exception {
        var response =
                gateway.sendRequest(gateway.createRequest("/stored/file.ts").header("Range", "bytes=" + range));

        assertThat(response.statusCode()).isEqualTo(206);
        assertThat(getHeader(response, "Content-Range")).isEqualTo("bytes %d-%d/5000000", firstOffset, lastOffset);
        assertThat(getHeader(response, "Content-Type")).isEqualTo("video/mp2t");
        assertThat(response.body()).isEqualTo(Arrays.copyOfRange(FILE_BYTES, firstOffset, lastOffset + 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"5000000-", "9-1", "-0", "x", "", "99999999999999999999-"})
    void refusesUnsatisfiableRange(String range) throws Exception {
        var response =
                gateway.sendRequest(gateway.createRequest("/stored/file.ts").header("Range", "bytes=" + range));

        assertThat(response.statusCode()).isEqualTo(416);
        assertThat(getHeader(response, "Content-Range")).isEqualTo("bytes */5000000");
    }

    @Test
    void resumesDownloadOnlyOfSameFile() throws Exception {
        gateway.putFile("/replaced", "first".getBytes(UTF_8));
        var request = gateway.createRequest("/replaced")
                .header("Range", "bytes=2-")
                .header("If-Range", getHeader(gateway.getPath("/replaced"), "ETag"));
        assertThat(gateway.sendRequest(request).body()).asString(UTF_8).isEqualTo("rst");

        gateway.client.deletePath("/replaced", false);
        gateway.putFile("/replaced", "other".getBytes(UTF_8));
        assertThat(gateway.sendRequest(request).body()).asString(UTF_8).isEqualTo("other");
    }

    @ParameterizedTest
    @CsvSource({
        "GET,/missing,,404",
        "GET,/stored/file.ts/child,,404",
        "GET,-other,,404",
        "DELETE,/missing,,404",
        "DELETE,/stored,,409",
        "PUT,/stored/file.ts,Content-Length: 0,409",
        "PUT,/stored,Content-Length: 0,409",
        "PUT,/stored/file.ts/child,Content-Length: 0,409",
        "PATCH,/stored/file.ts,,405",
        "PUT,/new/,,400",
        "PUT,/new?append,,400",
        "PUT,/new,Content-Range: bytes 5-9/10,400",
        "POST,/new,Content-Type: multipart/form-data; boundary=x,415",
        "PUT,/unframed,,411",
        "PUT,/compressed,'Transfer-Encoding: gzip, chunked',501",
        "POST,/new,Origin: null,403",
        "GET,/a/../stored,,400",
        "GET,/a/%2e%2e/stored,,400",
        "GET,/a%0d%0aX,,400",
        "GET,/a%00,,400",
        "GET,/%ff,,400",
        "GET,/%z,,400",
        "GET,/stored/file.ts?follow=maybe,,400",
        "GET,/stored/file.ts?offset=1,,400",
        "GET,/stored/file.ts?%ff,,400",
        "GET,/stored/file.ts?follow&offset=-1,,400",
        "GET,/stored/file.ts?follow&offset=5000001,,416",
        "HEAD,/stored,,200"
    })
    void respondsWithStatus(String method, String path, String header, int expectedStatus) throws Exception {
        try (RawConnection connection = gateway.startRequest(method, path, header == null ? "" : header + "\r\n")) {
            assertThat(connection.readStatus()).isEqualTo(expectedStatus);
        }
        assertThat(gateway.client.getStatus("/stored/file.ts").length()).isEqualTo(FILE_BYTES.length);
    }

    @Test
    void refusesOversizedHeader() throws Exception {
        try (RawConnection connection = gateway.startRequest("GET", "/", "X: " + "x".repeat(20_000) + "\r\n")) {
            assertThat(connection.readStatus()).isEqualTo(431);
        }
    }

    @Test
    void requiresBearerOrBasicCredentials() throws Exception {
        var request =
                HttpRequest.newBuilder(gateway.createRequest("/stored").build().uri());
        assertThat(getHeader(gateway.sendRequest(request), "WWW-Authenticate")).startsWith("Basic ");
        for (String value : List.of(
                "",
                "Bearer",
                "Bearer wrong",
                "Bearer " + Token.generateToken().revealText(),
                "Basic !",
                "Digest " + gateway.token)) {
            assertThat(gateway.sendRequest(request.setHeader("Authorization", value))
                            .statusCode())
                    .isEqualTo(401);
        }
        request.setHeader(
                "Authorization",
                "basic " + Base64.getEncoder().encodeToString(("any:" + gateway.token).getBytes(UTF_8)));
        assertThat(gateway.sendRequest(request).statusCode()).isEqualTo(200);
    }

    @Test
    void limitsTokenToItsPrefixAndPermissionUntilRevoked() throws Exception {
        String authorization = "Bearer "
                + gateway.client
                        .createToken("door", Set.of(Permission.WRITE), List.of("/cameras/door"))
                        .revealText();
        Map<String, Integer> expectedStatuses = Map.of(
                "PUT /cameras/door/a",
                201,
                "GET /cameras/door/a",
                403,
                "PUT /cameras/doorway/a",
                403,
                "PUT /cameras/door/..%2Fgate/a",
                400,
                "GET /",
                403,
                "GET /stored/file.ts?follow",
                403,
                "HEAD /missing",
                403,
                "DELETE /stored/file.ts",
                403);
        for (var entry : expectedStatuses.entrySet()) {
            String[] methodAndPath = entry.getKey().split(" ", 2);
            var request = gateway.createRequest(methodAndPath[1])
                    .method(methodAndPath[0], BodyPublishers.noBody())
                    .setHeader("Authorization", authorization);
            assertThat(gateway.sendRequest(request).statusCode())
                    .as(entry.getKey())
                    .isEqualTo(entry.getValue());
        }

        gateway.client.revokeToken("door");
        var request = gateway.createRequest("/cameras/door/b")
                .PUT(BodyPublishers.noBody())
                .setHeader("Authorization", authorization);
        assertThat(gateway.sendRequest(request).statusCode()).isEqualTo(401);
    }

    @Test
    void deleteMovesFileToTrash() throws Exception {
        gateway.putFile("/trashed", FILE_BYTES);
        gateway.sendRequest(gateway.createRequest("/trashed").DELETE());
        gateway.client.restorePath("/trashed", 0, "/trashed");
        assertThat(gateway.getPath("/trashed").body()).isEqualTo(FILE_BYTES);
    }

    @Test
    void preservesUnusualNames() throws Exception {
        List<String> names =
                List.of("a b+c", "100%", "%41", "a;b=c", "?#", "back\\slash", "\"<script>.html", "Tür-門-🎥", "...");
        for (String name : names) {
            String path = "/names/" + UrlEscapers.urlPathSegmentEscaper().escape(name);
            assertThat(gateway.putFile(path, name.getBytes(UTF_8)).statusCode()).isEqualTo(201);
            assertThat(gateway.readFile("/names/" + name)).asString(UTF_8).isEqualTo(name);
            assertThat(getHeader(gateway.getPath(path), "Content-Type")).isEqualTo("application/octet-stream");
        }
        assertThat(parseJson(gateway.getPath("/names/")).findValuesAsText("name"))
                .hasSameElementsAs(names);
        try (RawConnection unescaped = gateway.startRequest("GET", "/names/Tür-門-🎥", "")) {
            assertThat(unescaped.readStatus()).isEqualTo(200);
        }
    }

    @Test
    void listsDirectoryOfSeveralPages() throws Exception {
        List<String> names =
                IntStream.range(0, 2500).mapToObj("%04d"::formatted).toList();
        names.stream()
                .map(name -> gateway.client.getAsyncClient().createDirectory("/large/" + name, true))
                .toList()
                .forEach(CompletableFuture::join);

        assertThat(parseJson(gateway.getPath("/large")).findValuesAsText("name"))
                .isEqualTo(names);
        assertThat(parseJson(gateway.getPath("")).findValuesAsText("path")).contains("/", "/large");
    }

    @Test
    void followsLiveFileUntilItCloses() throws Exception {
        try (RawConnection upload = gateway.startUpload("/live")) {
            upload.writeChunk("one".getBytes(UTF_8));
            gateway.waitForLength("/live", 3);
            assertThat(getHeader(
                            gateway.sendRequest(gateway.createRequest("/live").header("Range", "bytes=0-")),
                            "Content-Range"))
                    .isEqualTo("bytes 0-2/3");
            try (InputStream follower = followFile("/live?follow&offset=1")) {
                assertThat(follower.readNBytes(2)).asString(UTF_8).isEqualTo("ne");
                upload.writeChunk("two".getBytes(UTF_8));
                assertThat(follower.readNBytes(3)).asString(UTF_8).isEqualTo("two");
                upload.writeChunk(new byte[0]);
                assertThat(follower.read()).isEqualTo(-1);
            }
            assertThat(upload.readStatus()).isEqualTo(201);
        }
    }

    @Test
    void deletionFailsUploaderAndFollower() throws Exception {
        try (RawConnection upload = gateway.startUpload("/deleted")) {
            gateway.waitForLength("/deleted", 0);
            try (InputStream follower = followFile("/deleted?follow")) {
                gateway.client.deletePathPermanently("/deleted", false);
                assertThatThrownBy(follower::readAllBytes).isInstanceOf(IOException.class);
            }
            assertReset(upload, "1\r\nx\r\n");
        }
    }

    @Test
    void resetsRefusedUploadWhoseSenderIgnoresStatus() throws Exception {
        try (RawConnection upload = gateway.startUpload("/stored/file.ts")) {
            assertReset(upload, "1\r\nx\r\n");
        }
        assertThat(gateway.putFile("/stored/file.ts", new byte[100_000]).statusCode())
                .isEqualTo(409);
    }

    /** The larger fragments exceed the memory that the gateway has for a partial one. */
    @ParameterizedTest
    @CsvSource({"1000,0", "1000,3", "1000,500", "3000000,100", "3000000,2999999"})
    void interruptedUploadKeepsCompleteFragments(int sampleBytes, int partialBytes) throws Exception {
        String path = "/interrupted/" + sampleBytes + "-" + partialBytes;
        byte[] fragment = createFragment(Arrays.copyOf(FILE_BYTES, sampleBytes));
        byte[] expectedBytes = Bytes.concat(createMp4Header(), fragment, fragment);
        try (RawConnection upload = gateway.startUpload(path)) {
            upload.writeChunk(Bytes.concat(expectedBytes, Arrays.copyOf(fragment, partialBytes)));
        }
        assertThat(gateway.readWhenClosed(path)).isEqualTo(expectedBytes);
    }

    @Test
    void completedUploadKeepsPartialFragment() throws Exception {
        byte[] body = Arrays.copyOf(Bytes.concat(createMp4Header(), createFragment(FILE_BYTES)), 1_000_000);
        gateway.putFile("/partial.mp4", body);
        assertThat(gateway.readFile("/partial.mp4")).isEqualTo(body);
    }

    @Test
    void interruptedUploadKeepsAllUnstructuredBytes() throws Exception {
        try (RawConnection upload = gateway.startUpload("/short")) {
            upload.writeText("64\r\npartial");
        }
        assertThat(gateway.readWhenClosed("/short")).asString(UTF_8).isEqualTo("partial");
        try (RawConnection upload = gateway.startUpload("/malformed")) {
            upload.writeText("2\r\nok\r\nnot a chunk\r\n");
            assertThat(gateway.readWhenClosed("/malformed")).asString(UTF_8).isEqualTo("ok");
        }
    }

    @Test
    void uploadWithLengthAppearsWholeAndItsInterruptedPartGoesToTrash() throws Exception {
        String path = "/whole/file";
        try (RawConnection upload = gateway.startRequest("PUT", path, "Content-Length: 5000000\r\n")) {
            upload.writeBytes(Arrays.copyOf(FILE_BYTES, 4_500_000));
            assertThat(gateway.getPath(path).statusCode()).isEqualTo(404);
        }
        assertThat(gateway.getPath(path).statusCode()).isEqualTo(404);
        assertThat(gateway.putFile(path, FILE_BYTES).statusCode()).isEqualTo(201);
        assertThat(gateway.readFile(path)).isEqualTo(FILE_BYTES);

        LeaseFsClient client = gateway.client;
        waitUntil(
                "the trash has the part", () -> client.listTrashPage(path, null).getEntriesCount() == 1);
        assertThat(client.listTrashPage(path, null).getEntries(0).getCause()).isEqualTo(DeletionCause.INCOMPLETE);
        client.restorePath(path, 0, "/whole/part");
        assertThat(gateway.readWhenClosed("/whole/part")).isEqualTo(Arrays.copyOf(FILE_BYTES, 4_500_000));
        waitForLogLine("Upload failed: PUT /files/whole/file from 127.0.0.1: the request body is incomplete");
    }

    @Test
    void ignoresRangeOfHeadRequest() throws Exception {
        gateway.putFile("/head", new byte[10]);

        var response = gateway.sendRequest(gateway.createRequest("/head").HEAD().header("Range", "bytes=2-3"));

        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.headers().firstValue("Content-Length")).contains("10");
    }

    @Test
    void replacesOnlyManifestsAndOnlyWhenComplete() throws Exception {
        for (String name : List.of("a.m3u8", "a.mpd", "a.m3u8.ts", "a.m4s", "m3u8")) {
            boolean isManifest = name.endsWith(".m3u8") || name.endsWith(".mpd");
            String path = "/manifests/" + name;
            gateway.putFile(path, "first".getBytes(UTF_8));
            if (isManifest) {
                try (RawConnection interrupted = gateway.startUpload(path)) {
                    interrupted.writeChunk("partial".getBytes(UTF_8));
                }
                waitForLogLine("Upload failed: PUT /files" + path);
                assertThat(gateway.readFile(path)).asString(UTF_8).isEqualTo("first");
            }
            assertThat(gateway.putFile(path, "second".getBytes(UTF_8)).statusCode())
                    .isEqualTo(isManifest ? 201 : 409);
            assertThat(gateway.readFile(path)).asString(UTF_8).isEqualTo(isManifest ? "second" : "first");
        }
        assertThat(gateway.client.listTrashPage("/manifests", null).getEntriesList())
                .isEmpty();
    }

    @Test
    void viewersAndIdleConnectionsLeaveCapacityForUploads() throws Exception {
        var connections = new ArrayList<RawConnection>();
        try (var _ = gateway.overrideSettings("max.requests=8\nidle.timeout=10m\n");
                var _ = gateway.client.createFile("/popular")) {
            var statuses = new ArrayList<Integer>();
            for (int index = 0; index < 8; index++) {
                connections.add(gateway.startRequest("GET", "/popular?follow", ""));
                statuses.add(connections.getLast().readStatus());
            }
            assertThat(statuses).containsExactly(200, 200, 200, 200, 503, 503, 503, 503);
            // More than the server accepts at once.
            for (int index = 0; index < 600; index++) {
                connections.add(gateway.openConnection());
            }
            for (int index = 0; index < 4; index++) {
                connections.add(gateway.startUpload("/cameras-with-viewers/" + index));
                connections.getLast().writeChunk(new byte[] {1});
                gateway.waitForLength("/cameras-with-viewers/" + index, 1);
            }
            assertThat(gateway.putFile("/refused", new byte[1]).statusCode()).isEqualTo(503);
            waitForLogLine("Upload failed: PUT /files/refused from 127.0.0.1: gateway is at its limit");
            assertThat(gateway.getNode().getFailedUploadCount()).isOne();
            for (RawConnection connection : connections) {
                connection.close();
            }
        }
    }

    @Test
    void boundsKernelMemoryOfStalledDownload() throws Exception {
        try (RawConnection download = gateway.startRequest("GET", "/stored/file.ts", "")) {
            assertThat(download.readStatus()).isEqualTo(200);
            waitUntil("the download stalls", () -> download.countPeerQueuedBytes() > 100_000);
            Thread.sleep(500);
            // The kernel's own limit is 4 MiB.
            assertThat(download.countPeerQueuedBytes()).isLessThan(600_000);
        }
    }

    @Test
    void timesOutStalledPeersButNotFollowers() throws Exception {
        try (var _ = gateway.overrideSettings("idle.timeout=2s\n");
                OutputStream output = gateway.client.createFile("/quiet");
                InputStream follower = followFile("/quiet?follow");
                RawConnection upload = gateway.startUpload("/idle");
                var slowHeader = gateway.openConnection()) {
            upload.writeChunk("kept".getBytes(UTF_8));
            slowHeader.writeText("GET / HTTP/1.1\r\nX: ");
            assertReset(slowHeader, "x");
            assertThat(gateway.readWhenClosed("/idle")).asString(UTF_8).isEqualTo("kept");
            assertThatThrownBy(upload::readToEnd).isInstanceOf(SocketException.class);

            output.write(7);
            output.flush();
            assertThat(follower.read()).isEqualTo(7);
        }
    }

    @Test
    void refusesRequestsAboveLimitUntilFollowerDisconnects() throws Exception {
        try (var _ = gateway.overrideSettings("max.requests=1\n");
                var _ = gateway.client.createFile("/limited")) {
            try (RawConnection follower = gateway.startRequest("GET", "/limited?follow", "")) {
                assertThat(follower.readStatus()).isEqualTo(200);
                assertThat(gateway.getPath("/").statusCode()).isEqualTo(503);
            }
            waitUntil(
                    "the follower's request has ended",
                    () -> gateway.getPath("/").statusCode() == 200);
        }
    }

    private static InputStream followFile(String target) throws Exception {
        var response = gateway.http.send(gateway.createRequest(target).build(), BodyHandlers.ofInputStream());
        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(getHeader(response, "Transfer-Encoding")).isEqualTo("chunked");
        return response.body();
    }

    private static void waitForLogLine(String text) throws Exception {
        waitUntil("the log has " + text, () -> readLog().contains(text));
    }

    private static void assertReset(RawConnection connection, String repeatedText) {
        assertThatThrownBy(() -> waitUntil("a write fails", () -> {
                    connection.writeText(repeatedText);
                    return false;
                }))
                .isInstanceOf(SocketException.class);
    }

    private static JsonNode parseJson(HttpResponse<byte[]> response) throws IOException {
        assertThat(getHeader(response, "Content-Type")).isEqualTo("application/json");
        return new ObjectMapper().readTree(response.body());
    }
}
