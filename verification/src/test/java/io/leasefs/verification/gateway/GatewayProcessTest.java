package io.leasefs.verification.gateway;

import static io.leasefs.gateway.GatewayClient.getHeader;
import static io.leasefs.gateway.TusRequests.getOffset;
import static io.leasefs.media.SyntheticContainers.createFragment;
import static io.leasefs.media.SyntheticContainers.createMp4Header;
import static io.leasefs.testkit.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.leasefs.cli.cluster.LocalNode;
import io.leasefs.cli.cluster.ProcessSignals;
import io.leasefs.gateway.RawConnection;
import io.leasefs.gateway.TusRequests;
import io.leasefs.testkit.SeededContent;
import io.leasefs.verification.recording.Ffmpeg;
import io.tus.java.client.TusClient;
import io.tus.java.client.TusUpload;
import io.tus.java.client.TusUploader;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plain and resumable uploads while processes are signalled, and the settings of the gateway command. */
class GatewayProcessTest extends GatewayTestCase {
    private static final SeededContent CONTENT = new SeededContent(1);
    private static final byte[] FILE_BYTES = CONTENT.generateBytes(0, 5_000_000);

    private static int pathCount;

    private final String path = "/uploads of " + ++pathCount + "/clip";
    private final TusRequests tus = new TusRequests(gateway, path);
    private final LocalNode first = gateway.node;
    private final LocalNode second = gateway.cluster.nodes().getGateways().getLast();

    @Test
    void finishesUploadAfterTurningUnreadyOnSigterm() throws Exception {
        var readiness = HttpRequest.newBuilder(
                gateway.createRequest(gateway.address, "/ready").build().uri());
        try (var _ = gateway.overrideSettings("drain.timeout=10m\nidle.timeout=10m\n");
                RawConnection lateSegment = gateway.startRequest("GET", "/", "");
                RawConnection upload = gateway.startUpload("/drained")) {
            assertThat(lateSegment.readStatus()).isEqualTo(200);
            gateway.waitForLength("/drained", 0);
            assertThat(gateway.sendRequest(readiness).statusCode()).isEqualTo(200);
            ProcessSignals.sendSignal(gateway.node.findPid().orElseThrow(), "TERM");
            waitUntil(
                    "the gateway is unready",
                    () -> gateway.sendRequest(readiness).statusCode() == 503);

            lateSegment.writeText(
                    "PUT /files/late-segment HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                            .formatted(gateway.token, FILE_BYTES.length));
            lateSegment.writeBytes(FILE_BYTES);
            gateway.waitForLength("/late-segment", FILE_BYTES.length);
            upload.writeChunk(FILE_BYTES);
            upload.writeChunk(new byte[0]);
            assertThat(upload.readStatus()).isEqualTo(201);
            waitUntil("the gateway has exited", () -> !gateway.node.isRunning());
        }
        assertThat(gateway.readFile("/drained")).isEqualTo(FILE_BYTES);
    }

    @Test
    void restoreOfAllSkipsAnIncompleteUploadAtThePathItself() throws Exception {
        try (RawConnection upload = gateway.startRequest("PUT", "/partial.ts", "Content-Length: 9000000\r\n")) {
            upload.writeBytes(FILE_BYTES);
        }
        waitUntil(
                "the upload is in the trash",
                () -> gateway.client.listTrashPage("/partial.ts", null).getEntriesCount() == 1);

        gateway.cluster
                .commands()
                .runCommand("trash", "restore", "--all", "/partial.ts")
                .assertFailure("only incomplete uploads");
    }

    /** The process has the launcher's heap limit. */
    @Test
    void recordsAndCountsConcurrentUploads() throws Exception {
        // The first upload is idle until the last one has started.
        try (var _ = gateway.overrideSettings("idle.timeout=10m\n")) {
            checkConcurrentUploads(500);
        }
    }

    private void checkConcurrentUploads(int uploadCount) throws Exception {
        var uploads = new ArrayList<RawConnection>();
        for (int index = 0; index < uploadCount; index++) {
            uploads.add(gateway.startUpload("/concurrent/" + index));
            uploads.getLast().writeChunk(new SeededContent(index).generateBytes(0, 3000));
        }
        for (int index = 0; index < uploadCount; index++) {
            gateway.waitForLength("/concurrent/" + index, 3000);
            if (index == 0) {
                assertThat(gateway.readMetric("active_requests")).isPositive();
            }
            uploads.get(index).writeChunk(new byte[0]);
        }
        for (int index = 0; index < uploadCount; index++) {
            try (RawConnection upload = uploads.get(index)) {
                assertThat(upload.readStatus()).isEqualTo(201);
            }
            assertThat(gateway.cluster.verifyFile("/concurrent/" + index, new SeededContent(index)))
                    .isEqualTo(3000);
        }
        waitUntil("all uploads have ended", () -> gateway.readMetric("active_requests") == 0);
    }

    @Test
    void countsUploadThatIsRefusedAtTheRequestLimit() throws Exception {
        try (var _ = gateway.overrideSettings("max.requests=2\nidle.timeout=10m\n");
                RawConnection _ = gateway.startUpload("/limited/0");
                RawConnection _ = gateway.startUpload("/limited/1")) {
            waitUntil("both uploads are counted", () -> gateway.readMetric("active_requests") == 2);

            assertThat(gateway.putFile("/refused", new byte[1]).statusCode()).isEqualTo(503);

            waitUntil("the refusal is counted", () -> gateway.readMetric("failed_uploads_total") == 1);
        }
    }

    @Test
    void stopsReadingWhileClusterStalls() throws Exception {
        int blockBytes = 1 << 20;
        int length = 128 * blockBytes;
        LocalNode server = gateway.cluster.nodes().getChunkServers().getFirst();
        try (RawConnection upload = gateway.startUpload("/stalled")) {
            var sender = new FutureTask<>(() -> {
                for (int offset = 0; offset <= length; offset += blockBytes) {
                    upload.writeChunk(CONTENT.generateBytes(offset, offset < length ? blockBytes : 0));
                }
                return upload;
            });
            server.pause();
            try {
                Thread.ofVirtual().start(sender);
                assertThatThrownBy(() -> sender.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            } finally {
                server.resume();
            }
            assertThat(sender.get().readStatus()).isEqualTo(201);
        }
        assertThat(gateway.cluster.verifyFile("/stalled", CONTENT)).isEqualTo(length);
    }

    @ParameterizedTest
    @CsvSource({
        "max.requests=0,max.requests",
        "max.downloads=5001,max.downloads",
        "flush.interval=0s,flush.interval",
        "port=80,\"port\" is unknown",
        "'',cannot listen"
    })
    void namesInvalidSetting(String setting, String expectedMessage) throws Exception {
        Path configFile = gateway.node.getConfigFile();
        Path copy = Files.writeString(configFile.resolveSibling("copy"), Files.readString(configFile) + setting);
        gateway.cluster
                .commands()
                .runCommand("gateway", "--config", copy.toString())
                .assertFailure(expectedMessage);
    }

    @Test
    void stockClientResumesOnAnotherGatewayAfterKill(@TempDir Path directory) throws Exception {
        byte[] content =
                Bytes.concat(createMp4Header(), createFragment(new SeededContent(2).generateBytes(0, 6_000_000)));
        Path file = Files.write(directory.resolve("clip.mp4"), content);
        TusClient client = createStockClient();
        client.setUploadCreationURL(gateway.createRequest(first.getAddress(), tus.getCreationTarget())
                .build()
                .uri()
                .toURL());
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

        URI location = gateway.createRequest(
                        second.getAddress(), uploader.getUploadURL().getFile())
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
        assertThat(getHeader(
                        tus.sendHead(first.getAddress(), uploader.getUploadURL().getFile()), "Upload-Metadata"))
                .startsWith("filename ");
    }

    /** Each request ends inside a frame. Every third one goes to the other gateway, and one gateway is stopped. */
    @ParameterizedTest
    @CsvSource({Ffmpeg.MPEG_TS + ",KILL", Ffmpeg.FRAGMENTED_MP4 + ",TERM", "-f matroska,"})
    void liveUploadLosesNoFrameAndExposesNoPartialOne(String format, String signal) throws Exception {
        byte[] clip = Ffmpeg.encodeClip(10, Ffmpeg.H264_AND_AAC + " " + format);
        String location = tus.createUpload("Upload-Defer-Length: 1");
        int requestCount = 12;
        int offset = 0;
        for (int index = 1; index < requestCount; index++) {
            LocalNode node = index / 3 % 2 == 0 ? first : second;
            int endOffset = clip.length * index / requestCount | 1;
            if (index == 8 && signal != null) {
                try (RawConnection _ = tus.startPatch(location, offset, Arrays.copyOfRange(clip, offset, endOffset))) {
                    if (signal.equals("KILL")) {
                        first.kill();
                    } else {
                        first.stop();
                    }
                }
                int durableOffset = getOffset(tus.sendHead(second.getAddress(), location));
                assertThat(durableOffset).isBetween(offset, endOffset);
                offset = durableOffset;
                gateway.cluster.nodes().startNode(first);
            }
            offset = getOffset(tus.sendPatch(
                    node.getAddress(), location, offset, Arrays.copyOfRange(clip, offset, endOffset), ""));
            assertThat(gateway.readFile(path)).isEqualTo(Arrays.copyOf(clip, offset));
            if (index % 3 == 0) {
                assertThat(offset).isBetween(1, endOffset - 1);
                assertThat(Ffmpeg.decodeFrames("-i " + gateway.getFileUrl(path.replace(" ", "%20"))))
                        .isNotEmpty();
            }
        }
        var last = tus.sendPatch(
                first.getAddress(),
                location,
                offset,
                Arrays.copyOfRange(clip, offset, clip.length),
                "Upload-Length: " + clip.length);

        assertThat(getOffset(last)).isEqualTo(clip.length);
        assertThat(gateway.cluster.client().getStatus(path).isOpen()).isFalse();
        assertThat(gateway.readFile(path)).isEqualTo(clip);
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
}
