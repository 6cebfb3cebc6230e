package io.leasefs.ingest.ffmpeg;

import static io.leasefs.ingest.ffmpeg.TestVideo.LARGE;
import static io.leasefs.ingest.ffmpeg.TestVideo.SMALL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.leasefs.testkit.Clips;
import io.leasefs.testkit.ExpectedFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@MethodSource("listExecutables")
class HttpSourceTest extends FfmpegFixture {
    private static final InetSocketAddress ADDRESS = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final byte[] FLV_HEADER = HexFormat.of().parseHex("464c5601010000000900000000");
    private static final String H264 = " -c:v libx264 -preset ultrafast -g 10";
    private static final String PLAYLIST_HEADER = "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-TARGETDURATION:1\n";
    private static final String CHANGE = "the camera has changed its decoder configuration";

    private HttpServer server = HttpServer.create();

    HttpSourceTest(String executable) throws IOException {
        super(executable);
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource({"/live.flv, true", "/live.flv, false", "/live, true"})
    void needsNewConnectionOnlyAfterAnotherSequenceHeader(String path, boolean isChanged) throws Exception {
        TestVideo first = TestVideo.encodeH264(SMALL, "");
        TestVideo second = isChanged ? TestVideo.encodeH264(LARGE, "") : first;
        byte[] stream = Bytes.concat(FLV_HEADER, first.formatFlvTags(0), second.formatFlvTags(4000));

        Recording recording = recordCamera(startServer(_ -> stream) + path);

        assertThat(decodeFrames(recording.getContent())).containsAll(decodeFrames(first.getContent()));
        assertThat(recording.getDefectMessage()).isEqualTo(isChanged ? CHANGE : "");
    }

    /** Each reload adds a segment. The signature, if the URL has one, differs in each reload. */
    @ParameterizedTest
    @CsvSource({
        "first.mp4, first.mp4, false",
        "first.mp4, second.mp4, true",
        "first.mp4?v=1, first.mp4?v=2, true",
        "first.mp4?SIGNATURE, first.mp4?SIGNATURE, false"
    })
    void needsNewConnectionOnlyAfterAnotherInitializationSection(String firstUrl, String lastUrl, boolean isChanged)
            throws Exception {
        Clips.runFfmpeg(TestVideo.formatSource(SMALL) + H264 + " -f hls -hls_time 1 -hls_segment_type fmp4"
                + " -hls_fmp4_init_filename first.mp4 " + directory.resolve("segment.m3u8"));
        Files.copy(directory.resolve("first.mp4"), directory.resolve("second.mp4"));
        var reloadCount = new AtomicInteger();
        String url = startServer(path -> {
            if (!path.endsWith(".m3u8")) {
                return readFile(path);
            }
            int segmentCount = Math.min(4, 2 + reloadCount.getAndIncrement());
            var playlist = new StringBuilder(PLAYLIST_HEADER + "#EXT-X-MAP:URI=\"" + firstUrl + "\"\n");
            for (int index = 0; index < segmentCount; index++) {
                playlist.append(index == 3 ? "#EXT-X-MAP:URI=\"" + lastUrl + "\"\n" : "");
                playlist.append("#EXTINF:1,\nsegment" + index + ".m4s\n");
            }
            playlist.append(segmentCount == 4 ? "#EXT-X-ENDLIST\n" : "");
            return playlist.toString().replace("SIGNATURE", "s=" + reloadCount).getBytes(UTF_8);
        });

        Recording recording = recordCamera(url + "/live.m3u8");

        assertThat(decodeFrames(recording.getContent())).hasSize(TestVideo.FRAME_COUNT);
        assertThat(recording.getDefectMessage()).isEqualTo(isChanged ? CHANGE : "");
    }

    /** The first part outlasts the analysis of the stream. */
    @ParameterizedTest
    @CsvSource({
        "-c:v libx264 -c:a aac, the camera has added a stream of audio",
        "-c:v mpeg2video -an, the camera has changed its video codec",
        "-c:v libx265 -x265-params log-level=none:pools=none -an, the camera has changed its video codec"
    })
    void needsNewConnectionAfterAnotherProgramMap(String encoder, String expectedDefect) throws Exception {
        byte[] stream = Bytes.concat(
                Clips.runFfmpeg("-f lavfi -i testsrc2=s=64x64:r=10 -t 30 -pix_fmt yuv420p" + H264 + " -f mpegts -"),
                Clips.encodeClip(2, " " + encoder + " -g 10 -output_ts_offset 30.2 -tables_version 1 -f mpegts"));

        Recording recording = recordCamera(startServer(_ -> stream) + "/live.ts");

        assertThat(recording.getDefectMessage()).isEqualTo(expectedDefect);
    }

    @Test
    void keepsFrameDurationsAfterRestartOfTimestamps() throws Exception {
        byte[] stream = Bytes.concat(encodeSegment(), encodeSegment());
        Path file = Files.write(
                directory.resolve("recording"),
                recordCamera(startServer(_ -> stream) + "/live.ts").getContent());

        byte[] framesAtOriginalRate = Clips.runFfmpeg("-i " + file + " -vf fps=10 -f framecrc -");

        assertThat(Clips.parseFrames(new String(framesAtOriginalRate, UTF_8))).hasSize(2 * TestVideo.FRAME_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " -bf 2"})
    void keepsAudioAndVideoTogetherAfterRestartOfTimestamps(String videoOptions) throws Exception {
        byte[] part = Clips.runFfmpeg("-f lavfi -i sine=r=16000:d=4 " + TestVideo.formatSource(SMALL) + H264
                + videoOptions + " -c:a aac -f mpegts -");
        byte[] stream = Bytes.concat(part, part);

        Recording recording = recordCamera(startServer(_ -> stream) + "/live.ts");

        assertThat(recording.getDefectMessage()).isEqualTo("the camera's timestamps have restarted");
        assertThat(decodeFrames(recording.getContent())).isEqualTo(decodeFrames(stream));
        assertThat(measureLastTimeSeconds(recording, "v")).isBetween(7.5, 8.5);
        assertThat(measureLastTimeSeconds(recording, "a")).isBetween(7.0, 8.5);
    }

    @Test
    @ExpectedFailure(
            "until the next connection, the frames after a restart of the timestamps have equal times in Matroska")
    void keepsFrameDurationsOfMatroskaAfterRestartOfTimestamps() throws Exception {
        byte[] part = Clips.runFfmpeg(TestVideo.formatSource(SMALL) + " -c:v mpeg4 -g 10 -f mpegts -");
        byte[] stream = Bytes.concat(part, part);

        Recording recording = recordCamera(startServer(_ -> stream) + "/live.ts");

        assertThat(measureLastTimeSeconds(recording, "v")).isBetween(7.5, 8.5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/without-extension.m3u8", "/with-subtitles.m3u8"})
    void recordsHls(String path) throws Exception {
        byte[] segment = encodeSegment();
        Map<String, String> textsByPath = Map.of(
                "/without-extension.m3u8", formatPlaylist("segment?number=1"),
                "/video.m3u8", formatPlaylist("segment.ts"),
                "/text.m3u8", formatPlaylist("text.vtt"),
                "/text.vtt", "WEBVTT\n\n00:00:00.000 --> 00:00:00.900\ntext\n",
                "/with-subtitles.m3u8", """
                        #EXTM3U
                        #EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="en",URI="text.m3u8"
                        #EXT-X-STREAM-INF:BANDWIDTH=1000000,SUBTITLES="text"
                        video.m3u8
                        """);

        String url = startServer(
                name -> textsByPath.containsKey(name) ? textsByPath.get(name).getBytes(UTF_8) : segment);

        assertThat(decodeFrames(recordCamera(url + path).getContent())).isEqualTo(decodeFrames(segment));
    }

    @Test
    void readsNoLocalFileThatPlaylistNames() throws Exception {
        Path file = Files.write(directory.resolve("local"), encodeSegment());

        String url = startServer(_ -> formatPlaylist("file://" + file).getBytes(UTF_8));

        assertThat(recordCamera(url + "/live.m3u8").getContent()).isEmpty();
    }

    @Test
    void recordsCameraWithSelfSignedCertificate() throws Exception {
        byte[] segment = encodeSegment();
        HttpsServer secureServer = HttpsServer.create();
        secureServer.setHttpsConfigurator(new HttpsConfigurator(createTlsContext()));
        server.stop(0);
        server = secureServer;

        String url = startServer(_ -> segment);

        assertThat(decodeFrames(recordCamera(url.replace("http:", "https:") + "/live.ts")
                        .getContent()))
                .isEqualTo(decodeFrames(segment));
    }

    @Test
    void keepsCopyingAacAfterLostPackets() throws Exception {
        byte[] stream = encodeStreamWithLostAudio();

        Recording recording = recordCamera(startServer(_ -> stream) + "/live.ts");

        assertThat(recording.getDefectMessage()).isEmpty();
        // The encoder would change the undamaged first frames.
        assertThat(readFirstAudioFrames(recording.getContent())).isEqualTo(readFirstAudioFrames(stream));
    }

    @Test
    void noticesAudioThatStartsAfterAnalysis() throws Exception {
        // The connections start at 0 s, at 0 s again, and when the audio has started.
        List<byte[]> streams = List.of(encodeStreamWithAudioFrom(25), encodeStreamWithAudioFrom(0));
        var connectionCount = new AtomicInteger();
        String url = startServer(_ -> streams.get(connectionCount.getAndIncrement() / 2)) + "/live.ts";

        Recording first = recordCamera(url);
        assertThat(connectionCount).hasValue(1);
        assertThat(decodeFrames(first.getContent())).hasSize(300);
        Recording second = recordCamera(url, first.defect().requiredOptions());
        assertThat(decodeFrames(second.getContent())).hasSize(300);
        assertThat(second.getDefectMessage()).isEqualTo("the camera's audio has started");
        Recording third = recordCamera(url, second.defect().requiredOptions());

        assertThat(measureAudioSeconds(third.getContent())).isGreaterThan(3);
        assertThat(third.getDefectMessage()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsSecondConnectionUnlessAudioStartsWithinIt(boolean hasAudioStarted) throws Exception {
        byte[] silentStream = removeAudioPackets(encodeStreamWithAudioFrom(0));
        byte[] laterStream = hasAudioStarted ? encodeStreamWithAudioFrom(0) : silentStream;
        var connectionCount = new AtomicInteger();
        String url = startServer(_ -> connectionCount.getAndIncrement() == 0 ? silentStream : laterStream) + "/live.ts";

        Recording recording = recordCamera(url, recordCamera(url).defect().requiredOptions());

        assertThat(decodeFrames(recording.getContent())).hasSize(300);
        assertThat(measureAudioSeconds(recording.getContent()) > 3).isEqualTo(hasAudioStarted);
        assertThat(recording.getDefectMessage()).isEmpty();
    }

    private static byte[] encodeStreamWithAudioFrom(int startSeconds) throws Exception {
        return Clips.runFfmpeg("-itsoffset " + startSeconds + " -f lavfi -i sine=r=16000:d=4"
                + " -f lavfi -i testsrc2=s=160x96:r=10:d=30 -pix_fmt yuv420p" + H264 + " -c:a aac -f mpegts -");
    }

    private static byte[] removeAudioPackets(byte[] stream) {
        var output = new ByteArrayOutputStream();
        for (int offset = 0; offset < stream.length; offset += 188) {
            if ((ByteBuffer.wrap(stream).getShort(offset + 1) & 0x1FFF) != 0x101) {
                output.write(stream, offset, 188);
            }
        }
        return output.toByteArray();
    }

    /** Returns the decoding time of the last frame of the stream with that type, from the start of the recording. */
    private double measureLastTimeSeconds(Recording recording, String streamType) throws Exception {
        List<String> lines = new String(
                        decodeContent(recording.getContent(), "-map 0:" + streamType + " -c copy -f framecrc"), UTF_8)
                .lines()
                .toList();
        double ticksPerSecond = lines.stream()
                .filter(line -> line.startsWith("#tb"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf('/') + 1)))
                .sum();
        return Long.parseLong(Splitter.on(',')
                        .trimResults()
                        .splitToList(lines.getLast())
                        .get(1))
                / ticksPerSecond;
    }

    private byte[] readFirstAudioFrames(byte[] content) throws Exception {
        Path file = Files.write(directory.resolve("audio.ts"), content);
        return Clips.runFfmpeg("-i " + file + " -vn -frames:a 16 -c:a copy -f adts -");
    }

    /** The second half lacks one in seven packets of the audio. */
    private static byte[] encodeStreamWithLostAudio() throws Exception {
        byte[] stream = Clips.runFfmpeg(
                "-f lavfi -i sine=r=16000:d=4 " + TestVideo.formatSource(SMALL) + H264 + " -c:a aac -f mpegts -");
        var output = new ByteArrayOutputStream();
        int packetCount = stream.length / 188;
        for (int index = 0; index < packetCount; index++) {
            boolean isAudio = (ByteBuffer.wrap(stream).getShort(index * 188 + 1) & 0x1FFF) == 0x101;
            if (!isAudio || index < packetCount / 2 || index % 7 != 0) {
                output.write(stream, index * 188, 188);
            }
        }
        return output.toByteArray();
    }

    private static byte[] encodeSegment() throws Exception {
        return Clips.runFfmpeg(TestVideo.formatSource(SMALL) + H264 + " -f mpegts -");
    }

    private static String formatPlaylist(String segmentUrl) {
        return PLAYLIST_HEADER + "#EXTINF:1,\n" + segmentUrl + "\n#EXT-X-ENDLIST\n";
    }

    private byte[] readFile(String path) {
        try {
            return Files.readAllBytes(directory.resolve(path.substring(1)));
        } catch (IOException error) {
            throw new AssertionError(error);
        }
    }

    private SSLContext createTlsContext() throws Exception {
        Path store = directory.resolve("keys");
        char[] password = "password".toCharArray();
        List<String> command = Splitter.on(' ')
                .splitToList("%s/bin/keytool -genkeypair -keyalg EC -dname CN=camera -storepass password -keystore %s"
                        .formatted(System.getProperty("java.home"), store));
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(KeyStore.getInstance(store.toFile(), password), password);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        return context;
    }

    /** Returns the base URL. */
    private String startServer(Function<String, byte[]> contentByPath) throws IOException {
        server.bind(ADDRESS, 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                byte[] content = contentByPath.apply(exchange.getRequestURI().getPath());
                exchange.getResponseHeaders().add("Connection", "close");
                exchange.sendResponseHeaders(200, content.length);
                exchange.getResponseBody().write(content);
            }
        });
        server.setExecutor(Thread::startVirtualThread);
        server.start();
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }
}
