package io.leasefs.verification.ingest;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.FileStatus;
import io.leasefs.protocol.transport.PortRange;
import io.leasefs.protocol.wire.IngestState;
import io.leasefs.testkit.Clips;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real encoders and a real server, with each protocol and each kind of codec. */
class CameraProtocolTest extends IngestFixture {
    private static final String H264 = " -c:v libx264 -preset ultrafast -threads 1 -g 25";
    private static final String TO_RTSP = " -f rtsp -rtsp_transport tcp ";

    @AutoClose
    private MediaMtx server;

    @BeforeEach
    void startServers() throws Exception {
        server = new MediaMtx(directory);
        startCluster(1);
    }

    @Test
    void recordsCameraThatPushesRtmpOverEachProtocol() throws Exception {
        startEncoder(H264
                + " -c:a aac -f flv rtmp://%s/gate?user=camera&pass=PUBLISH_PASSWORD".formatted(server.rtmpAddress));
        server.waitForPublisher("gate");

        addFeed("/rtsp", server.formatRtspUrl(MediaMtx.READER, "gate"));
        addFeed("/rtmp", "rtmp://%s/gate?user=leasefs&pass=READ_PASSWORD".formatted(server.rtmpAddress));
        addFeed("/srt", "srt://%s?streamid=read:gate:%s".formatted(server.srtAddress, MediaMtx.READER));
        addFeed("/hls", "https://%s@%s/gate/index.m3u8".formatted(MediaMtx.READER, server.hlsAddress));
        addFeed("/rtsps", "rtsps://%s@%s/gate".formatted(MediaMtx.READER, server.rtspsAddress));
        addFeed("/rtmps", "rtmps://%s/gate?user=leasefs&pass=READ_PASSWORD".formatted(server.rtmpsAddress));

        for (String feed : List.of("/rtsp", "/rtmp", "/srt", "/hls", "/rtsps", "/rtmps")) {
            assertRecordingPlays(feed, ".ts", true);
        }
    }

    @Test
    void recordsCameraThatPushesSrtOrUdp() throws Exception {
        startEncoder(H264
                + " -c:a aac -f mpegts srt://%s?streamid=publish:gate:%s&pkt_size=1316"
                        .formatted(server.srtAddress, MediaMtx.PUBLISHER));
        addFeed("/srt", server.formatRtspUrl(MediaMtx.READER, "gate"));
        assertRecordingPlays("/srt", ".ts", true);

        String url = "udp://" + MediaMtx.findUdpAddress();
        startEncoder(H264 + " -c:a mp2 -f mpegts " + url + "?pkt_size=1316");
        addFeed("/udp", url);
        assertRecordingPlays("/udp", ".ts", true);
    }

    /** ffmpeg sees the restart as a step back, or after a long stream as a wrap. */
    @ParameterizedTest
    @ValueSource(ints = {10, 1000})
    void reconnectsAfterRestartOfEncoderWithinOneConnection(int startSeconds) throws Exception {
        String url = "udp://" + MediaMtx.findUdpAddress();
        String output = " -an -f mpegts " + url + "?pkt_size=1316";
        Process encoder = startEncoder(H264 + " -output_ts_offset " + startSeconds + output);
        addFeed("/udp", url);
        waitForState("/udp", IngestState.RECORDING);

        // The probe below must see only the first codec in this file.
        waitUntil(
                "the first file has the probed length",
                () -> findLargestFile("/udp").length() > 100_000);
        encoder.destroyForcibly().waitFor();
        startEncoder(" -c:v mpeg2video -g 25 -b:v 2M" + output);

        waitUntil("a file has the new codec", () -> {
            try (InputStream content =
                    cluster.client().openFile(findLargestFile("/udp").path())) {
                Path file = Files.write(directory.resolve("recording"), content.readNBytes(100_000));
                Process probe = new ProcessBuilder("ffprobe", "-v", "quiet", "-show_streams", file.toString()).start();
                return new String(probe.getInputStream().readAllBytes(), UTF_8).contains("codec_name=mpeg2video");
            }
        });
        assertRecordingPlays("/udp", ".ts", false);
    }

    @Test
    void picksContainerThatCarriesTheCodecs() throws Exception {
        startEncoder(H264 + " -c:a pcm_mulaw -ar 8000" + TO_RTSP + server.formatRtspUrl(MediaMtx.PUBLISHER, "g711"));
        addFeed("/g711", server.formatRtspUrl(MediaMtx.READER, "g711"));
        assertRecordingPlays("/g711", ".mkv", true);

        startEncoder(" -an -c:v mjpeg -huffman default -force_duplicated_matrix 1 -pix_fmt yuvj420p" + TO_RTSP
                + server.formatRtspUrl(MediaMtx.PUBLISHER, "mjpeg"));
        addFeed("/mjpeg", server.formatRtspUrl(MediaMtx.READER, "mjpeg"));
        assertRecordingPlays("/mjpeg", ".mkv", false);

        startEncoder(" -an -c:v libx265 -preset ultrafast -x265-params keyint=25:log-level=none:pools=none:open-gop=0"
                + TO_RTSP + server.formatRtspUrl(MediaMtx.PUBLISHER, "h265"));
        addFeed("/h265", server.formatRtspUrl(MediaMtx.READER, "h265"));
        assertRecordingPlays("/h265", ".ts", false);
    }

    @Test
    void recordsMjpegOverHttp() throws Exception {
        try (PortRange port = PortRange.reservePorts(1)) {
            String url = "http://" + port.getBaseAddress() + "/video";
            addFeed("/mjpeg", url);
            // This server accepts one connection, and the first one only shows the codec.
            var feeds = cluster.client().getIngestClient();
            var encoder = new Process[1];
            waitUntil("the feed is recording", () -> {
                if (encoder[0] == null || !encoder[0].isAlive()) {
                    encoder[0] = startEncoder(" -an -c:v mjpeg -pix_fmt yuvj420p -f mpjpeg -listen 1 " + url);
                }
                return feeds.getFeed("/mjpeg").getState() == IngestState.RECORDING;
            });
            assertRecordingPlays("/mjpeg", ".mkv", false);
        }
    }

    private void assertRecordingPlays(String feed, String extension, boolean hasAudio) throws Exception {
        waitForState(feed, IngestState.RECORDING);
        waitUntil(
                feed + " has two groups of pictures",
                () -> findLargestFile(feed).length() > 300_000);
        cluster.client().getIngestClient().removeFeed(feed);
        String path = findLargestFile(feed).path();
        cluster.waitUntilClosed(path);

        Path file = directory.resolve("recording");
        try (InputStream content = cluster.client().openFile(path)) {
            Files.copy(content, file, StandardCopyOption.REPLACE_EXISTING);
        }
        assertThat(path).endsWith(extension);
        assertThat(Clips.decodeFrames("-i " + file)).hasSizeGreaterThan(20).doesNotHaveDuplicates();
        if (hasAudio) {
            assertThat(Clips.runFfmpeg("-i " + file + " -map 0:a -f s16le -")).isNotEmpty();
        }
    }

    private FileStatus findLargestFile(String feed) throws Exception {
        FileStatus largest = cluster.client().getStatus(feed);
        for (FileStatus day : cluster.client().listDirectory(feed)) {
            for (FileStatus file : cluster.client().listDirectory(day.path())) {
                largest = file.length() > largest.length() ? file : largest;
            }
        }
        return largest;
    }
}
