package io.leasefs.verification.gateway;

import static io.leasefs.gateway.GatewayClient.getHeader;
import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.credentials.CredentialsDirectory;
import io.leasefs.client.FileStatus;
import io.leasefs.verification.acceptance.CommandResult;
import io.leasefs.verification.acceptance.RunningCommand;
import io.leasefs.verification.recording.Ffmpeg;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs docs/guides/recipes.md against two gateways with TLS. A file with H.264 and G.711 replaces the camera. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RecipeTest {
    private static final String OLD_MANIFEST = "/old.m3u8";
    private static final String DIRECTORY = "/cameras/door";
    private static final int FRAME_RATE = 25;
    private static final int CLIP_SECONDS = 12;

    @AutoClose
    private static GatewayFixture gateway;

    private static Path clip;
    private static List<String> clipFrames;

    @TempDir
    private Path directory;

    @AutoClose
    private RecipeRunner recipes;

    @BeforeAll
    static void startCluster(@TempDir Path clipDirectory) throws Exception {
        gateway = new GatewayFixture(true);
        assertThat(gateway.putFile(OLD_MANIFEST, "#EXTM3U\n".getBytes(UTF_8)).statusCode())
                .isEqualTo(201);
        clip = clipDirectory.resolve("camera.nut");
        Ffmpeg.runCommand(Ffmpeg.SOURCE + " -t " + CLIP_SECONDS
                        + " -c:v libx264 -preset ultrafast -g 25 -tag:v avc1 -c:a pcm_mulaw -ar 8000 " + clip)
                .assertSuccess();
        clipFrames = Ffmpeg.decodeFrames("-i " + clip);
    }

    @BeforeEach
    void prepareRecipes() throws Exception {
        gateway.cluster.client().createDirectory(DIRECTORY, true);
        gateway.cluster.client().deletePathPermanently(DIRECTORY, true);
        gateway.cluster.client().createDirectory(DIRECTORY, true);
        recipes = new RecipeRunner(gateway, directory);
        recipes.variables.put("CAMERA", "-i " + clip);
    }

    @Test
    void makesProxyOfEachRecordingAlsoAfterRestart() throws Exception {
        Path recording = directory.resolve("recording.ts");
        Ffmpeg.runCommand("-i " + clip + " -t 1 -an -c copy " + recording).assertSuccess();
        recipes.startRecipe("Make a proxy of each recording");
        waitUntil(
                "the first cursor is stored",
                () -> directory.resolve("cursor").toFile().length() > 0);
        recipes.close();

        gateway.putFile(DIRECTORY + "/unplayable.ts", new byte[100]);
        Path matroska = directory.resolve("recording.mkv");
        Ffmpeg.runCommand("-i " + recording + " -c copy " + matroska).assertSuccess();
        gateway.putFile(DIRECTORY + "/first.mkv", Files.readAllBytes(matroska));
        gateway.putFile(DIRECTORY + "/second%20one.ts", Files.readAllBytes(recording));
        recipes.startRecipe("Make a proxy of each recording");

        String proxyPath = "/proxies" + DIRECTORY + "/second one.mp4";
        gateway.waitForLength(proxyPath, 1);
        assertThat(Ffmpeg.decodeFrames(
                        "-i " + Files.write(directory.resolve("result.mp4"), gateway.readFile(proxyPath))))
                .hasSameSizeAs(Ffmpeg.decodeFrames("-i " + recording));
        assertThat(gateway.getPath("/proxies" + DIRECTORY + "/first.mp4").statusCode())
                .isEqualTo(200);
        assertThat(Files.readAllLines(directory.resolve("failed"))).containsOnly(DIRECTORY + "/unplayable.ts");
    }

    @Test
    void recordsEveryFrameWithSpool() throws Exception {
        runRecipe("With leasefs record").assertSuccess();

        assertThat(decodeRecordings()).isEqualTo(clipFrames);
    }

    @Test
    void recordsPlayableVideoOfMjpegCamera() throws Exception {
        Path source = directory.resolve("mjpeg.nut");
        Ffmpeg.runCommand("-i " + clip + " -c:v mjpeg -c:a copy " + source).assertSuccess();
        recipes.variables.put("CAMERA", "-i " + source);

        runRecipe("From an MJPEG camera").assertSuccess();

        assertThat(decodeRecordings())
                .hasSize(CLIP_SECONDS * FRAME_RATE)
                .isEqualTo(Ffmpeg.decodeFrames("-i " + source));
    }

    @Test
    void recordsReadsAndUploads() throws Exception {
        runRecipe("Record one file").assertSuccess();
        for (String name : List.of("/first.ts", "/second.mp4")) {
            gateway.readWhenClosed(DIRECTORY + name);
            assertWholeClip(gateway.getFileUrl(DIRECTORY + name));
        }
        assertThat(runRecipe("Read").assertSuccess().getLines().getFirst()).contains("first.ts");
        assertWholeClip(directory.resolve("door.ts").toString());
        runRecipe("Upload a finished file").assertSuccess();
        assertThat(directory.resolve("door.jpg"))
                .isNotEmptyFile()
                .hasBinaryContent(gateway.readFile(DIRECTORY + "/door.jpg"));

        Files.delete(directory.resolve("door.jpg"));
        Files.delete(directory.resolve("door.ts"));
        trustAnotherAuthority();
        RunningCommand reader = recipes.startRecipe("Read");
        waitUntil("the follower is refused", () -> reader.getErrorText().contains("Will reconnect"));
        assertThat(directory).isDirectoryNotContaining("glob:**/door.*");
    }

    @ParameterizedTest
    @CsvSource({
        "Stream live DASH and HLS,/live/media_1.m3u8,/live/master.m3u8",
        "As HLS with MPEG-TS segments,/hls/stream.m3u8,/hls/stream.m3u8"
    })
    void streamsLive(String heading, String finalPlaylist, String playerPlaylist) throws Exception {
        recipes.startProxy();
        runRecipe(heading).assertSuccess();
        waitUntil(
                "the playlist ends",
                () -> new String(gateway.getPath(DIRECTORY + finalPlaylist).body(), UTF_8).contains("ENDLIST"));
        gateway.waitForLength(DIRECTORY + playerPlaylist, 1);
        waitUntil("all uploads have ended", () -> gateway.readMetric("active_requests") == 0);
        assertWholeClip(gateway.getFileUrl(DIRECTORY + playerPlaylist));
    }

    /** Without encoding, ffmpeg closes its connection while its last segments are still in the kernel's buffer. */
    @Test
    void storesEverySegmentOfPersistentConnectionThroughProxy() throws Exception {
        Path largeClip =
                Files.write(directory.resolve("large.ts"), Ffmpeg.encodeClip(20, Ffmpeg.LARGE_FRAMES + Ffmpeg.MPEG_TS));
        recipes.startProxy();
        Ffmpeg.runCommand(
                        "-i %s -c copy -f hls -hls_time 1 -hls_list_size 0 -http_persistent 1 http://door:%s@%s/files%s/a.m3u8"
                                .formatted(
                                        largeClip,
                                        recipes.variables.get("TOKEN"),
                                        recipes.variables.get("PROXY"),
                                        DIRECTORY))
                .assertSuccess();

        waitUntil(
                "the playlist ends",
                () -> new String(gateway.getPath(DIRECTORY + "/a.m3u8").body(), UTF_8).contains("ENDLIST"));
        assertThat(Ffmpeg.decodeFrames("-i " + gateway.getFileUrl(DIRECTORY + "/a.m3u8")))
                .isEqualTo(Ffmpeg.decodeFrames("-i " + largeClip));
    }

    @Test
    void recordsSeriesOfFiles() throws Exception {
        recipes.startProxy();
        runRecipe("With plain ffmpeg").assertSuccess();
        waitUntil("a file exists", () -> !listRecordings().isEmpty());
        List<FileStatus> files = listRecordings();
        gateway.readWhenClosed(files.getFirst().path());
        // The clip may span a full minute.
        assertThat(decodeRecordings()).isEqualTo(clipFrames);
        assertThat(countAudioFrames(gateway.getFileUrl(files.getFirst().path())))
                .isPositive();
    }

    /** Matroska stores H.264 with length prefixes, as MP4 and RTMP do, and NUT with start codes. */
    @ParameterizedTest
    @CsvSource({"false,nut", "true,nut", "true,mkv"})
    void seriesContinuesOnAnotherGateway(boolean isKilled, String extension) throws Exception {
        Path source = directory.resolve("source." + extension);
        Ffmpeg.runCommand("-i " + clip + " -c copy " + source).assertSuccess();
        recipes.variables.put("CAMERA", "-re -i " + source);
        recipes.startProxy();
        RunningCommand ffmpeg = recipes.startRecipe("With plain ffmpeg");
        waitUntil("the recording grows", () -> listRecordings().stream().anyMatch(file -> file.length() > 0));
        LocalNode activeGateway = hasUpload()
                ? gateway.node
                : gateway.cluster.nodes().getGateways().getLast();
        if (isKilled) {
            activeGateway.kill();
        } else {
            activeGateway.stop();
        }
        ffmpeg.waitForExit().assertSuccess();
        gateway.cluster.nodes().startNode(activeGateway);

        assertThat(listRecordings()).hasSizeGreaterThan(1);
        List<String> frames = decodeRecordings();
        assertThat(frames)
                .doesNotHaveDuplicates()
                .startsWith(clipFrames.getFirst())
                .endsWith(clipFrames.getLast());
        assertThat(clipFrames).containsSubsequence(frames);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Record one file",
                "Stream live DASH and HLS",
                "With plain ffmpeg",
                "As HLS with MPEG-TS segments",
                "Upload a finished file"
            })
    void sendsNothingToServerOfAnotherAuthority(String heading) throws Exception {
        Files.writeString(directory.resolve("door.jpg"), "picture");
        trustAnotherAuthority();
        recipes.startProxy();
        RunningCommand recipe = recipes.startRecipe(heading);
        if (heading.equals("With plain ffmpeg")) {
            // It retries forever, unless its whole input fits into the buffers of the connection.
            waitUntil(
                    "ffmpeg has tried",
                    () -> recipe.getErrorText().matches("(?s).*(Recovery|muxing overhead|Error).*"));
        } else {
            recipe.waitForExit();
        }
        assertThat(listRecordings()).isEmpty();
    }

    /** Returns whether HAProxy has selected the first gateway. */
    private static boolean hasUpload() throws Exception {
        double receivedBytes = gateway.readMetric("received_bytes_total");
        long length = listRecordings().getLast().length();
        waitUntil("the recording grows", () -> listRecordings().getLast().length() > length);
        return gateway.readMetric("received_bytes_total") > receivedBytes;
    }

    /** A manifest gets a date one minute after its upload. The other tests of the class take that long. */
    @Order(Integer.MAX_VALUE)
    @ParameterizedTest
    @ValueSource(strings = {"", "?follow", "?indexed"})
    void dateOfOldManifestValidatesIt(String query) throws Exception {
        waitUntil(
                "the manifest has a date",
                () -> gateway.getPath(OLD_MANIFEST)
                        .headers()
                        .firstValue("Last-Modified")
                        .isPresent());
        String date = getHeader(gateway.getPath(OLD_MANIFEST + query), "Last-Modified");

        var request = gateway.createRequest(OLD_MANIFEST + query).header("If-Modified-Since", date);

        assertThat(gateway.sendRequest(request).statusCode()).isEqualTo(304);
    }

    private void trustAnotherAuthority() throws Exception {
        var credentials = new CredentialsDirectory(directory.resolve("other"));
        credentials.createWithTls(List.of("127.0.0.1"), CredentialsDirectory.DEFAULT_VALIDITY);
        recipes.variables.put("CA", credentials.getAuthorityFile().toString());
    }

    private CommandResult runRecipe(String heading) throws Exception {
        return recipes.startRecipe(heading).waitForExit();
    }

    private static List<FileStatus> listRecordings() throws Exception {
        return gateway.cluster.client().listDirectory(DIRECTORY);
    }

    /** A file that starts after a failure is decodable from its first key frame on. */
    private static List<String> decodeRecordings() throws Exception {
        var frames = new ArrayList<String>();
        for (FileStatus file : listRecordings()) {
            if (gateway.readWhenClosed(file.path()).length > 0) {
                frames.addAll(Ffmpeg.parseFrames(Ffmpeg.runCommand(
                        "-v fatal -i " + gateway.getFileUrl(file.path()) + " -vsync passthrough -f framecrc -")));
            }
        }
        return frames;
    }

    private static void assertWholeClip(String url) throws Exception {
        assertThat(Ffmpeg.decodeFrames("-i " + url))
                .hasSize(CLIP_SECONDS * FRAME_RATE)
                .isEqualTo(clipFrames);
        assertThat(countAudioFrames(url)).isGreaterThanOrEqualTo(CLIP_SECONDS * 8000 / 1024);
    }

    private static long countAudioFrames(String url) throws Exception {
        return Ffmpeg.runCommand("-i " + url + " -map 0:a:0 -f framecrc -").assertSuccess().getLines().stream()
                .filter(line -> line.startsWith("0,"))
                .count();
    }
}
