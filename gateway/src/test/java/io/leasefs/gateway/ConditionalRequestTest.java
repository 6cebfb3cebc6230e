package io.leasefs.gateway;

import static io.leasefs.gateway.GatewayClient.getHeader;
import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.leasefs.protocol.security.Permission;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The preconditions of RFC 9110, and ranges of live files. */
class ConditionalRequestTest extends EmbeddedGatewayTestCase {
    private static final byte[] CONTENT = "0123456789".getBytes(UTF_8);

    private static int pathCount;

    private final String directory = "/" + ++pathCount;

    @BeforeParameterizedClassInvocation(injectArguments = false)
    static void storeFile() throws Exception {
        gateway.putFile("/file", CONTENT);
        waitUntil(
                "the second of the modification has ended",
                () -> gateway.getPath("/file")
                        .headers()
                        .firstValue("Last-Modified")
                        .isPresent());
    }

    @Test
    void conditionalEditsOutsideThePrefixesAreAudited() throws Exception {
        String token = gateway.client
                .createToken("outsider", Set.of(Permission.WRITE), List.of("/other"))
                .revealText();
        for (String method : List.of("PUT", "DELETE")) {
            var request = gateway.createRequest("/file")
                    .setHeader("Authorization", "Bearer " + token)
                    .header("If-Match", "*")
                    .method(method, BodyPublishers.noBody());
            assertThat(gateway.sendRequest(request).statusCode()).isEqualTo(403);
        }

        Path auditDirectory = gateway.cluster.getDirectory().resolve("metadata-1/audit");
        waitUntil("the audit log exists", () -> Files.exists(auditDirectory));
        waitUntil("both refusals are written", () -> {
            try (Stream<Path> files = Files.list(auditDirectory)) {
                var events = new StringBuilder();
                for (Path file :
                        files.filter(name -> name.toString().endsWith(".jsonl")).toList()) {
                    events.append(Files.readString(file));
                }
                return events.toString()
                                .lines()
                                .filter(line -> line.contains("outsider") && line.contains("permission_denied"))
                                .count()
                        == 2;
            }
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /file        | If-Match: TAG                                | 200
            /file        | If-Match: "a,b", TAG                         | 200
            /file        | If-Match: "other"; If-Match: TAG             | 200
            /file        | If-Match: *                                  | 200
            /file        | If-Match: W/TAG                              | 412
            /file        | If-Match: BARE                               | 200
            /file        | If-None-Match: BARE                          | 304
            /file        | If-Match: unquoted                           | 412
            /file        | If-Match: "other"; If-None-Match: TAG        | 412
            /file        | If-Match: TAG; If-Unmodified-Since: PAST     | 200
            /file        | If-Unmodified-Since: PAST                    | 412
            /file        | If-Unmodified-Since: DATE                    | 200
            /file        | If-Unmodified-Since: invalid                 | 200
            /file        | If-None-Match: W/TAG                         | 304
            /file        | If-None-Match: *                             | 304
            /file        | If-None-Match: TAG; Range: bytes=99-         | 304
            /file        | If-None-Match: "other"; If-Modified-Since: DATE | 200
            /file        | If-Modified-Since: DATE                      | 304
            /file        | If-Modified-Since: PAST                      | 200
            /file        | If-Modified-Since: invalid                   | 200
            /file        | Range: bytes=2-; If-Range: DATE              | 200
            /file        | Range: bytes=2-; If-Range: PAST              | 200
            /file        | Range: bytes=2-; If-Range: W/TAG             | 200
            /file?follow | If-Match: "other"                            | 412
            /file?follow | If-None-Match: TAG                           | 304
            /file?follow | Range: bytes=2-; If-Range: TAG               | 206
            /file?follow | Range: bytes=2-; If-Range: "other"           | 200
            /file?follow | Range: bytes=10-                             | 416
            /missing     | If-Match: *                                  | 404
            /            | If-Match: *                                  | 200
            /            | If-Match: TAG                                | 412
            /            | If-None-Match: *                             | 304
            """)
    void evaluatesConditionsOfRead(String target, String headers, int expectedStatus) throws Exception {
        for (String method : List.of("GET", "HEAD")) {
            var request = addHeaders(gateway.createRequest(target), headers, gateway.getPath("/file"));
            var response = gateway.sendRequest(request.method(method, BodyPublishers.noBody()));
            boolean ignoresRange = method.equals("HEAD") && (expectedStatus == 206 || expectedStatus == 416);
            assertThat(response.statusCode()).isEqualTo(ignoresRange ? 200 : expectedStatus);
            if (expectedStatus == 304) {
                assertThat(response.headers().firstValue("Content-Length")).isEmpty();
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DELETE | a.ts       | If-Match: TAG             | 204
            DELETE | a.ts       | If-Match: *               | 204
            DELETE | a.ts       | If-Match: "other"         | 412
            DELETE | a.ts       | If-Match: W/TAG           | 412
            DELETE | a.ts       | If-None-Match: TAG        | 412
            DELETE | a.ts       | If-None-Match: "other"    | 204
            DELETE | a.ts       | If-Unmodified-Since: PAST | 412
            DELETE | a.ts       | If-Modified-Since: PAST   | 204
            DELETE | missing    | If-Match: *               | 404
            PUT    | a.ts       | If-None-Match: *          | 412
            PUT    | a.ts       | If-Match: TAG             | 409
            PUT    | missing    | If-None-Match: *          | 201
            PUT    | missing    | If-Match: *               | 412
            PUT    | a.m3u8     | If-Match: TAG             | 201
            PUT    | a.m3u8     | If-Match: "other"         | 412
            PUT    | a.m3u8     | If-None-Match: *          | 412
            PUT    | a.m3u8     | If-Unmodified-Since: PAST | 412
            """)
    void evaluatesConditionsOfEdit(String method, String name, String headers, int expectedStatus) throws Exception {
        String path = directory + "/" + name;
        if (!name.equals("missing")) {
            gateway.putFile(path, CONTENT);
        }
        HttpResponse<byte[]> before = gateway.getPath(path);

        var request = addHeaders(gateway.createRequest(path), headers, before)
                .method(method, method.equals("PUT") ? BodyPublishers.ofString("new") : BodyPublishers.noBody());

        assertThat(gateway.sendRequest(request).statusCode()).isEqualTo(expectedStatus);
        assertThat(gateway.getPath(path)
                        .headers()
                        .firstValue("ETag")
                        .equals(before.headers().firstValue("ETag")))
                .isEqualTo(expectedStatus >= 400);
    }

    @ParameterizedTest
    @CsvSource({"false, 201", "true, 412"})
    void entityTagConditionFollowsOnlyTheEntityTag(boolean isReopened, int expectedStatus) throws Exception {
        String path = directory + "/a.m3u8";
        gateway.putFile(path, CONTENT);
        long timeMillis = gateway.client.getStatus(path).modificationTimeMillis();
        String entityTag = getHeader(gateway.getPath(path), "ETag");
        String headers = "If-Match: %s\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n".formatted(entityTag);
        try (RawConnection upload = gateway.startRequest("PUT", path, headers)) {
            assertThat(upload.readStatus()).isEqualTo(100);
            upload.readHeaders();
            if (isReopened) {
                gateway.client.appendFile(path).close();
            }
            gateway.client.setModificationTime(path, isReopened ? timeMillis : 1000);
            assertThat(getHeader(gateway.getPath(path), "ETag").equals(entityTag))
                    .isEqualTo(!isReopened);
            upload.writeChunk(new byte[0]);
            assertThat(upload.readStatus()).isEqualTo(expectedStatus);
        }
    }

    @Test
    void checksConditionAgainWhenUploadCompletes() throws Exception {
        String path = directory + "/a.m3u8";
        gateway.putFile(path, CONTENT);
        String headers = "If-Match: %s\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n"
                .formatted(getHeader(gateway.getPath(path), "ETag"));
        try (RawConnection upload = gateway.startRequest("PUT", path, headers)) {
            assertThat(upload.readStatus()).isEqualTo(100);
            upload.readHeaders();
            gateway.putFile(path, "other".getBytes(UTF_8));
            upload.writeChunk(new byte[0]);
            assertThat(upload.readStatus()).isEqualTo(412);
        }
        assertThat(gateway.readFile(path)).asString(UTF_8).isEqualTo("other");
    }

    @ParameterizedTest
    @CsvSource({"PUT,201", "DELETE,412"})
    void wildcardConditionHoldsWhileAnyVersionExists(String otherMethod, int expectedStatus) throws Exception {
        String path = directory + "/a.m3u8";
        gateway.putFile(path, CONTENT);
        String headers = "If-Match: *\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n";
        try (RawConnection upload = gateway.startRequest("PUT", path, headers)) {
            assertThat(upload.readStatus()).isEqualTo(100);
            upload.readHeaders();
            gateway.sendRequest(gateway.createRequest(path).method(otherMethod, BodyPublishers.noBody()));
            upload.writeChunk(new byte[0]);
            assertThat(upload.readStatus()).isEqualTo(expectedStatus);
        }
    }

    @Test
    void recentManifestFailsIfUnmodifiedSince() throws Exception {
        String path = directory + "/b.m3u8";
        gateway.putFile(path, CONTENT);

        var request = gateway.createRequest(path).header("If-Unmodified-Since", "Sat, 01 Jan 2000 00:00:00 GMT");

        assertThat(gateway.sendRequest(request).statusCode()).isEqualTo(412);
    }

    /** The leader's clock is 2 s behind the gateway's, and gives two versions the same second. */
    @Test
    void dateOfRecentManifestDoesNotValidateItsSuccessor() throws Exception {
        String path = directory + "/a.m3u8";
        long timeMillis = System.currentTimeMillis() - 2000;
        gateway.putFile(path, CONTENT);
        gateway.client.setModificationTime(path, timeMillis);
        var request = addHeaders(gateway.createRequest(path), "If-Modified-Since: DATE", gateway.getPath(path));
        gateway.putFile(path, "other".getBytes(UTF_8));
        gateway.client.setModificationTime(path, timeMillis);

        assertThat(gateway.sendRequest(request).body()).asString(UTF_8).isEqualTo("other");
    }

    @Test
    void oneOfConcurrentEditsWithSameTagSucceeds() throws Exception {
        String path = directory + "/a.m3u8";
        for (int round = 0; round < 20; round++) {
            gateway.putFile(path, CONTENT);
            var request = gateway.createRequest(path).header("If-Match", getHeader(gateway.getPath(path), "ETag"));
            var responses = IntStream.range(0, 6)
                    .mapToObj(index -> index % 2 == 0
                            ? request.copy().PUT(BodyPublishers.noBody())
                            : request.copy().DELETE())
                    .map(edit -> gateway.http.sendAsync(edit.build(), BodyHandlers.discarding()))
                    .toList();
            assertThat(responses.stream().filter(response -> response.join().statusCode() < 300))
                    .hasSize(1);
        }
    }

    @Test
    void refusesDeleteByTagOfOpenFile() throws Exception {
        try (OutputStream output = gateway.client.createFile(directory)) {
            output.write(CONTENT);
            output.flush();
            var request =
                    gateway.createRequest(directory).header("If-Match", getHeader(gateway.getPath(directory), "ETag"));
            assertThat(gateway.sendRequest(request.DELETE()).statusCode()).isEqualTo(409);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "'',4-,4-9007199254740991/*,456789abc",
        "'',10-,10-9007199254740991/*,abc",
        "'',8-11,8-11/*,89ab",
        "'',-2,8-9/*,89",
        "&offset=3,4-,4-9007199254740991/*,789abc"
    })
    void followsRangeOfLiveFile(String query, String range, String expectedRange, String expectedBody)
            throws Exception {
        HttpResponse<InputStream> response;
        var request = gateway.createRequest(directory + "?follow" + query);
        try (OutputStream output = gateway.client.createFile(directory)) {
            output.write(CONTENT);
            output.flush();
            assertThat(gateway.sendRequest(request.setHeader("Range", "bytes=11-"))
                            .statusCode())
                    .isEqualTo(416);
            response = gateway.http.send(
                    request.setHeader("Range", "bytes=" + range).build(), BodyHandlers.ofInputStream());
            output.write("abc".getBytes(UTF_8));
        }
        assertThat(response.statusCode()).isEqualTo(206);
        assertThat(getHeader(response, "Content-Range")).isEqualTo("bytes " + expectedRange);
        assertThat(response.body()).hasContent(expectedBody);
        assertThat(gateway.sendRequest(request.header("If-Range", getHeader(response, "ETag")))
                        .statusCode())
                .isEqualTo(206);
    }

    private static HttpRequest.Builder addHeaders(
            HttpRequest.Builder request, String headers, HttpResponse<?> current) {
        for (String header : Splitter.on("; ").split(headers)) {
            String[] nameAndValue = header.split(": ", 2);
            request.header(
                    nameAndValue[0],
                    nameAndValue[1]
                            .replace(
                                    "BARE",
                                    current.headers()
                                            .firstValue("ETag")
                                            .orElse("")
                                            .replace("\"", ""))
                            .replace("TAG", current.headers().firstValue("ETag").orElse(""))
                            .replace(
                                    "DATE",
                                    current.headers()
                                            .firstValue("Last-Modified")
                                            .orElse(""))
                            .replace("PAST", "Sun, 06 Nov 1994 08:49:37 GMT"));
        }
        return request;
    }
}
