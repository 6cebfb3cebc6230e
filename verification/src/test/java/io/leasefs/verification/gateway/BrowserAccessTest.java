package io.leasefs.verification.gateway;

import static io.leasefs.gateway.GatewayClient.getHeader;
import static io.leasefs.testkit.Conditions.waitUntil;
import static io.leasefs.verification.recording.Ffmpeg.FRAGMENTED_MP4;
import static io.leasefs.verification.recording.Ffmpeg.H264_AND_AAC;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.recording.RecordingWriter;
import io.leasefs.http.UrlPaths;
import io.leasefs.protocol.security.Permission;
import io.leasefs.verification.monitoring.Browser;
import io.leasefs.verification.recording.Ffmpeg;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Signed links, CORS, directory pages and docs/examples/player.html, in Chromium. */
class BrowserAccessTest extends GatewayTestCase {
    private static final String VIDEO = "document.querySelector('video')";

    private static Browser browser;
    private static HttpServer playerServer;
    private static HttpServer otherServer;
    private static byte[] shortClip;
    private static byte[] longClip;

    @BeforeAll
    static void startBrowserAndEncodeClips(@TempDir Path directory) throws Exception {
        browser = new Browser();
        playerServer = startPageServer();
        otherServer = startPageServer();
        shortClip = Ffmpeg.encodeClip(30, H264_AND_AAC + " -b:v 100k -b:a 32k" + FRAGMENTED_MP4);
        Path clipFile = Files.write(directory.resolve("clip.mp4"), shortClip);
        longClip = Ffmpeg.runCommand("-stream_loop 59 -i " + clipFile + " -c copy" + FRAGMENTED_MP4 + " -")
                .assertSuccess()
                .stdout()
                .toByteArray();
    }

    @BeforeParameterizedClassInvocation(injectArguments = false)
    static void allowPlayerOrigin() throws Exception {
        var _ = gateway.overrideSettings(
                "cors.allowed.origins=https://player.example.com, " + getOrigin(playerServer) + "\n");
    }

    @AfterAll
    static void stopBrowser() {
        playerServer.stop(0);
        otherServer.stop(0);
        browser.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"example player", "video element with the plain URL", "directory link"})
    void playsAndSeeksThirtyMinutesWithFewRequests(String entryPoint) throws Exception {
        String directory = "/" + entryPoint.replace(' ', '-');
        gateway.putFile(directory + "/finished.mp4", longClip);
        String directoryUrl = createLink(directory);
        String url = directoryUrl + "/finished.mp4";
        double previousRequestCount = countRequests();

        switch (entryPoint) {
            case "example player" -> browser.openUrl(getOrigin(playerServer) + "/player.html#" + url);
            case "directory link" -> {
                browser.openUrl(directoryUrl);
                browser.clickElement("tr:nth-child(3) a");
                waitUntil("the video has opened", () -> browser.evaluateCondition(VIDEO + " != null"));
                browser.evaluateExpression(VIDEO + ".muted = true, void " + VIDEO + ".play()");
            }
            default -> {
                browser.openUrl(getOrigin(otherServer) + "/");
                browser.evaluateExpression("document.body.innerHTML = '<video autoplay muted src=\"" + url + "\">'");
            }
        }
        waitForVideo("currentTime > 0");
        assertThat(countRequests() - previousRequestCount)
                .as("requests for 1,800 fragments")
                .isLessThan(10);
        assertThat(browser.evaluateCondition(VIDEO + ".duration > 1795 && " + VIDEO + ".duration < 1815"))
                .isTrue();
        seekAndPlay(1500);
        seekAndPlay(200);
        assertThat(countRequests() - previousRequestCount).isLessThan(30);
        if (entryPoint.equals("directory link")) {
            assertThat(browser.evaluateExpression("fetch(location).then(r => r.blob()).then(b => '' + b.size)"))
                    .as("length of a download after playback")
                    .isEqualTo(Integer.toString(longClip.length));
        }
    }

    @Test
    void playsSeeksAndFollowsLiveRecording() throws Exception {
        var writer = new RecordingWriter(gateway.cluster.client().createFile("/live.mp4"), _ -> {});
        int partBytes = shortClip.length / 3;
        writer.write(ByteBuffer.wrap(shortClip, 0, partBytes));
        writer.startFlush();
        gateway.waitForLength("/live.mp4", partBytes / 2);

        browser.openUrl(getOrigin(playerServer) + "/player.html#" + createLink("/live.mp4"));
        waitForVideo("currentTime > 0");
        // The file grows while the player uses the index of its first part.
        writer.write(ByteBuffer.wrap(shortClip, partBytes, partBytes));
        writer.startFlush();
        browser.evaluateExpression(VIDEO + ".defaultPlaybackRate = " + VIDEO + ".playbackRate = 4");
        seekAndPlay(6);

        browser.waitForText("output", "Following");
        waitForVideo("currentTime > 12");
        writer.write(ByteBuffer.wrap(shortClip, 2 * partBytes, shortClip.length - 2 * partBytes));
        writer.closeAtEnd();
        waitForVideo("ended");
        assertThat(browser.evaluateCondition(VIDEO + ".currentTime > 29")).isTrue();
    }

    @Test
    void otherOriginCannotReadAndNoOriginCanWrite() throws Exception {
        gateway.putFile("/cors.txt", "text".getBytes(UTF_8));
        String link = createLink("/cors.txt");
        String url = gateway.createRequest("/cors.txt").build().uri().toString();
        String withToken = "headers: {Authorization: 'Bearer " + gateway.token + "', Range: 'bytes=1-'}";

        browser.openUrl(getOrigin(playerServer) + "/player.html");
        assertThat(fetchText(link, "")).isEqualTo("text");
        assertThat(fetchText(url, withToken)).isEqualTo("ext");
        assertThat(fetchText(link, "credentials: 'include'")).isEqualTo("blocked");
        assertThat(fetchText(url, withToken + ", method: 'DELETE'")).isEqualTo("blocked");
        browser.openUrl(getOrigin(otherServer) + "/player.html");
        assertThat(fetchText(link, "")).isEqualTo("blocked");
        assertThat(fetchText(url, withToken)).isEqualTo("blocked");
        assertThat(gateway.readFile("/cors.txt")).hasSize(4);
    }

    @Test
    void directoryPageLinksNamesAsText() throws Exception {
        String name = "<img src=x onerror=alert(1)>\"'&amp; javascript:#?%41 門.txt";
        gateway.putFile(UrlPaths.encodePath("/pages/a: b/" + name), "content".getBytes(UTF_8));
        gateway.putFile("/pages/clip.mp4", shortClip);

        try (var _ = gateway.cluster.client().createFile("/pages/live.ts", CreateOptions.DEFAULT)) {
            browser.openUrl(createLink("/pages"));
        }
        browser.saveScreenshot("directory-page");
        assertThat(browser.getTexts("a"))
                .containsExactly("Play by time", "../", "a: b/", "clip.mp4", "play", "live.ts", "follow");
        browser.clickElement("tr:nth-child(3) a");
        browser.waitForText("h1", "^/pages/a: b$");
        assertThat(browser.getTexts("a")).containsExactly("Play by time", "../", name);
        browser.clickElement("tr:nth-child(3) a");
        browser.waitForText("body", "^content$");
    }

    @Test
    void linkReadsOnlyItsSubtreeUntilItExpiresOrItsTokenIsRevoked() throws Exception {
        for (String path : List.of("/shared/a", "/shared/b/c", "/shared2")) {
            gateway.putFile(path, new byte[1]);
        }
        String token = gateway.cluster
                .client()
                .createToken("viewer", Set.of(Permission.READ), List.of("/"))
                .revealText();
        var creation = gateway.createRequest("/shared?link=1h").setHeader("Authorization", "Bearer " + token);
        String link = new ObjectMapper()
                .readTree(gateway.sendRequest(creation).body())
                .get("link")
                .asText();
        String url = gateway.getScheme()
                + gateway.cluster.nodes().getGateways().getLast().getAddress()
                + link;

        assertThat(link).doesNotContain(token.substring(token.length() - 16));
        assertThat(sendRequest("GET", url + "/b/c").statusCode()).isEqualTo(200);
        assertThat(sendRequest("GET", url + "2").statusCode()).isEqualTo(403);
        assertThat(sendRequest("GET", url + "/%2e%2e/shared2").statusCode()).isEqualTo(400);
        assertThat(sendRequest("GET", url + "?link=1h").statusCode()).isEqualTo(400);
        assertThat(sendRequest("GET", url.replace("/links/", "/links/A")).statusCode())
                .isEqualTo(403);
        assertThat(sendRequest("DELETE", url + "/a").statusCode()).isEqualTo(405);
        assertThat(sendRequest("PUT", url + "/new").statusCode()).isEqualTo(405);

        String shortUrl = createLink("/shared/a", "--expires=1s");
        waitUntil("the link has expired", () -> sendRequest("GET", shortUrl).statusCode() == 403);
        assertThat(sendRequest("GET", url).statusCode()).isEqualTo(200);
        gateway.cluster.client().revokeToken("viewer");
        assertThat(sendRequest("GET", url).statusCode()).isEqualTo(403);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                FRAGMENTED_MP4,
                FRAGMENTED_MP4 + " -frag_duration 300000",
                " -f mp4 -movflags cmaf+frag_keyframe+separate_moof",
                " -f mp4 -movflags frag_keyframe+empty_moov",
                Ffmpeg.MPEG_TS
            })
    void indexedFileHasSameFrames(String format) throws Exception {
        String path = "/indexed/" + format.hashCode();
        gateway.putFile(path, Ffmpeg.encodeClip(6, H264_AND_AAC + format));
        List<String> frames = Ffmpeg.decodeFrames("-i " + gateway.getFileUrl(path));
        String input = "-i " + gateway.getFileUrl(path) + "?indexed";

        assertThat(Ffmpeg.decodeFrames(input)).hasSize(150).isEqualTo(frames);
        for (String destination : List.of("empty", "document")) {
            var download = gateway.createRequest(path)
                    .headers("Range", "bytes=0-", "Sec-CH-UA", "\"Chromium\"", "Sec-Fetch-Dest", destination);
            assertThat(gateway.sendRequest(download).body()).isEqualTo(gateway.readFile(path));
        }
        byte[] content = gateway.getPath(path + "?indexed").body();
        if (format.contains("default_base_moof") || format.contains("cmaf")) {
            List<String> lines = decodeAfterSeek(input);
            List<String> expectedLines = decodeAfterSeek("-i " + gateway.getFileUrl(path));
            // The audio decoder's state, and so its checksums, depend on where it started.
            assertThat(lines).hasSameSizeAs(expectedLines);
            assertThat(lines)
                    .filteredOn(line -> line.startsWith("0,"))
                    .hasSizeGreaterThan(35)
                    .isSubsetOf(expectedLines);
            assertThat(new String(content, 0, 2000, ISO_8859_1)).contains("sidx");
        } else {
            assertThat(content).isEqualTo(gateway.readFile(path));
        }
        for (int offset = 0; offset < 2000; offset += 97) {
            var response = gateway.sendRequest(
                    gateway.createRequest(path + "?indexed").header("Range", "bytes=" + offset + "-" + (offset + 149)));
            assertThat(response.body()).isEqualTo(Arrays.copyOfRange(content, offset, offset + 150));
            assertThat(getHeader(response, "Content-Range")).endsWith("/" + content.length);
        }
    }

    private static List<String> decodeAfterSeek(String input) throws Exception {
        return Ffmpeg.runCommand("-v fatal -ss 4.4 " + input + " -vsync passthrough -f framecrc -")
                .assertSuccess()
                .getLines();
    }

    private static HttpServer startPageServer() {
        HttpServer server = SimpleFileServer.createFileServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Path.of("../docs/examples").toAbsolutePath().normalize(),
                SimpleFileServer.OutputLevel.NONE);
        server.start();
        return server;
    }

    private static String getOrigin(HttpServer server) {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private static String createLink(String path) throws Exception {
        return createLink(path, "--expires=1h");
    }

    private static String createLink(String path, String option) throws Exception {
        return gateway.cluster
                .commands()
                .runCommand("link", path, option, "--gateway", gateway.getScheme() + gateway.node.getAddress())
                .assertSuccess()
                .getLines()
                .getFirst();
    }

    private static HttpResponse<byte[]> sendRequest(String method, String url) throws Exception {
        return gateway.sendRequest(HttpRequest.newBuilder(URI.create(url)).method(method, BodyPublishers.noBody()));
    }

    private static double countRequests() throws Exception {
        return gateway.readMetric("requests_total{outcome=\"success\"}")
                + gateway.readMetric("requests_total{outcome=\"interrupted\"}");
    }

    private static String fetchText(String url, String options) {
        return browser.evaluateExpression(
                "fetch('%s', {%s}).then(response => response.text(), () => 'blocked')".formatted(url, options));
    }

    private static void seekAndPlay(int seconds) throws Exception {
        browser.evaluateExpression(VIDEO + ".currentTime = " + seconds);
        waitForVideo("currentTime > " + (seconds + 0.2));
    }

    private static void waitForVideo(String condition) throws Exception {
        waitUntil("video." + condition, () -> {
            assertThat(browser.evaluateExpression(VIDEO + ".error?.message ?? ''"))
                    .isEmpty();
            return browser.evaluateCondition(VIDEO + "." + condition);
        });
    }
}
