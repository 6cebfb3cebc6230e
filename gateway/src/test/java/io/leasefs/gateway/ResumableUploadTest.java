package io.leasefs.gateway;

import static io.leasefs.gateway.GatewayClient.getHeader;
import static io.leasefs.gateway.TusRequests.getOffset;
import static io.leasefs.media.SyntheticContainers.createFragment;
import static io.leasefs.media.SyntheticContainers.createMp4Header;
import static io.leasefs.media.SyntheticContainers.createPacket;
import static io.leasefs.media.SyntheticContainers.createPesPackets;
import static io.leasefs.media.SyntheticContainers.createTablePacket;
import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.leasefs.http.PauseDetector;
import io.leasefs.protocol.security.Permission;
import io.leasefs.testkit.SeededContent;
import java.io.ByteArrayOutputStream;
import java.net.SocketException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Uploads by the tus protocol, through two gateways. */
class ResumableUploadTest extends EmbeddedGatewayTestCase {
    private static final byte[] BYTES = new SeededContent(1).generateBytes(0, 300_000);
    private static final byte[] TEXT = "0123456789".repeat(100).getBytes(UTF_8);

    private static int pathCount;

    private final String path = "/uploads of " + ++pathCount + "/clip";
    private final TusRequests tus = new TusRequests(gateway, path);
    private final String first = gateway.address;
    private final String second = gateway.secondAddress;

    @Test
    void requestsToOneGatewayShareOneLeaseAndChunk() throws Exception {
        byte[] fragment = createFragment(BYTES);
        byte[] content = Bytes.concat(createMp4Header(), fragment, fragment, fragment);
        String location = tus.createUpload("Upload-Defer-Length: 1");
        int offset = 0;
        for (int endOffset = 50_000; endOffset < content.length; endOffset += 50_000) {
            offset = getOffset(
                    tus.sendPatch(first, location, offset, Arrays.copyOfRange(content, offset, endOffset), ""));
            assertThat(gateway.client.getStatus(path).isOpen()).isTrue();
        }
        assertThat(gateway.readFile(path)).isEqualTo(Bytes.concat(createMp4Header(), fragment, fragment));
        assertThat(tus.sendPatch(first, location, offset, Arrays.copyOfRange(content, offset, offset + 10), "")
                        .statusCode())
                .as("a request that can never complete a frame")
                .isEqualTo(409);
    }

    /** Sends requests of a fixed size, as the stock client does. The stream has no boundary in its last 2 MB. */
    @ParameterizedTest
    @ValueSource(strings = {"overlapping frames", "stop inside a PES packet", "pause after a full packet"})
    void advancesThroughTransportStreamWithoutBoundary(String cause) throws Exception {
        var stream = new ByteArrayOutputStream();
        stream.writeBytes(createTablePacket());
        List<byte[]> audio = createPesPackets(258, 300, true);
        for (int frameIndex = 0; frameIndex < 40; frameIndex++) {
            boolean isPaused = cause.startsWith("pause") && frameIndex > 1;
            for (int index = 0; index < 300; index++) {
                byte[] payload = ByteBuffer.allocate(184).putInt(0x1E0).array();
                byte[] packet = createPacket(isPaused ? 0x1FFF : 256, index == 0 && !isPaused, payload);
                packet[3] |= (byte) ((300 * frameIndex + index) % 16);
                stream.writeBytes(packet);
                if (index == 1 && cause.startsWith("overlapping")) {
                    stream.writeBytes(Bytes.concat(audio.getLast(), audio.getFirst()));
                } else if (index == 1 && frameIndex == 1 && cause.startsWith("stop")) {
                    stream.writeBytes(audio.getFirst());
                }
            }
        }
        byte[] content = stream.toByteArray();
        int requestBytes = 256 << 10;
        String location = tus.createUpload("Upload-Defer-Length: 1");
        int offset = 0;
        for (int requestCount = 0; offset + requestBytes < content.length; requestCount++) {
            byte[] body = Arrays.copyOfRange(content, offset, offset + requestBytes);
            offset = getOffset(tus.sendPatch(requestCount < 7 ? first : second, location, offset, body, ""));
            if (offset > 0 && !cause.startsWith("pause")) {
                assertThat(ByteBuffer.wrap(content).getShort(offset + 1))
                        .as("the packet at offset %d starts a video frame", offset)
                        .isEqualTo((short) (0x4000 | 256));
            }
        }
        byte[] lastBody = Arrays.copyOfRange(content, offset, content.length);
        getOffset(tus.sendPatch(second, location, offset, lastBody, "Upload-Length: " + content.length));

        assertThat(gateway.readWhenClosed(path)).isEqualTo(content);
    }

    /** The first creation stands for one whose response was lost, and its {@code HEAD} for the expiry of its lease. */
    @Test
    void creationReplacesSuspendedEmptyUploadOfSameToken() throws Exception {
        String lostLocation = tus.createUpload("Upload-Defer-Length: 1");
        assertThat(repeatCreation(gateway.token)).as("while it has a writer").isEqualTo(409);
        assertThat(getOffset(tus.sendHead(first, lostLocation))).isZero();
        String otherToken = gateway.client
                .createToken("other" + System.nanoTime(), Set.of(Permission.RECORD), List.of("/"))
                .revealText();
        assertThat(repeatCreation(otherToken)).as("with another token").isEqualTo(409);
        gateway.client.placeHold(path, "evidence");
        assertThat(repeatCreation(gateway.token)).as("under a hold").isEqualTo(409);
        gateway.client.liftHold(path);

        String location = tus.createUpload("Upload-Defer-Length: 1");
        assertThat(getOffset(tus.sendPatch(second, location, 0, TEXT, ""))).isEqualTo(TEXT.length);

        assertThat(tus.sendPatch(first, lostLocation, 0, TEXT, "").statusCode()).isEqualTo(404);
        assertThat(getOffset(tus.sendHead(first, location))).isEqualTo(TEXT.length);
        assertThat(repeatCreation(gateway.token)).as("once it has bytes").isEqualTo(409);
        assertThat(gateway.readFile(path)).isEqualTo(TEXT);
    }

    @Test
    void creationReplacesUnusedUploadOfSameGateway() throws Exception {
        String usedTarget = tus.getCreationTarget() + "-used";
        String usedLocation = sendCreation(first, usedTarget, gateway.token)
                .headers()
                .firstValue("Location")
                .orElseThrow();
        assertThat(getOffset(tus.sendPatch(first, usedLocation, 0, new byte[0], "")))
                .isZero();
        String lostLocation = tus.createUpload("Upload-Defer-Length: 1");
        waitForFirstRequestTimeout();

        assertThat(sendCreation(first, usedTarget, gateway.token).statusCode()).isEqualTo(409);
        String location = tus.createUpload("Upload-Defer-Length: 1");
        assertThat(tus.sendPatch(first, lostLocation, 0, TEXT, "").statusCode()).isEqualTo(404);
        waitForFirstRequestTimeout();

        assertThat(sendCreation(first, tus.getCreationTarget(), gateway.token).statusCode())
                .as("two clients must not replace each other in turn")
                .isEqualTo(409);
        assertThat(getOffset(tus.sendPatch(first, location, 0, TEXT, ""))).isEqualTo(TEXT.length);
        assertThat(gateway.readFile(path)).isEqualTo(TEXT);
    }

    /** The gateway runs in this process, and its timeout of 3 s excludes a stall of the process. */
    private static void waitForFirstRequestTimeout() throws InterruptedException {
        var expiry = new CountDownLatch(1);
        PauseDetector.PROCESS.scheduleTimeout(expiry::countDown, Duration.ofMillis(3100));
        expiry.await();
    }

    /** Each frame of the two video streams has 600 KB, so no request of 1 MiB holds the start and the end of one. */
    @ParameterizedTest
    @ValueSource(ints = {1, Integer.MAX_VALUE})
    void advancesThroughOverlappingFramesAboveHalfOfRequest(int requestCountPerGateway) throws Exception {
        var stream = new ByteArrayOutputStream();
        stream.writeBytes(createTablePacket());
        int framePacketCount = 3200;
        for (int index = 0; index < 5 * framePacketCount; index++) {
            for (int streamIndex = 0; streamIndex < 2; streamIndex++) {
                int packetIndex = index - streamIndex * framePacketCount / 2;
                byte[] packet = createPacket(
                        packetIndex < 0 ? 0x1FFF : 256 + streamIndex,
                        packetIndex >= 0 && packetIndex % framePacketCount == 0,
                        ByteBuffer.allocate(184).putInt(0x1E0).array());
                packet[3] |= (byte) (index % 16);
                stream.writeBytes(packet);
            }
        }
        byte[] content = stream.toByteArray();
        int requestBytes = 1 << 20;
        String location = tus.createUpload("Upload-Defer-Length: 1");
        int offset = 0;
        for (int requestCount = 0; offset + requestBytes < content.length; requestCount++) {
            assertThat(requestCount).isLessThan(40);
            boolean isFirstGateway = requestCount / 2 / requestCountPerGateway % 2 == 0;
            byte[] body = Arrays.copyOfRange(content, offset, offset + requestBytes);
            offset = getOffset(tus.sendPatch(isFirstGateway ? first : second, location, offset, body, ""));
        }
        byte[] lastBody = Arrays.copyOfRange(content, offset, content.length);
        getOffset(tus.sendPatch(first, location, offset, lastBody, "Upload-Length: " + content.length));

        assertThat(gateway.readWhenClosed(path)).isEqualTo(content);
    }

    @Test
    void refusesPartOfConcatenatedUpload() throws Exception {
        HttpResponse<byte[]> response = gateway.sendRequest(
                tus.createTusRequest(first, tus.getCreationTarget(), "Upload-Length: 10; Upload-Concat: partial")
                        .POST(BodyPublishers.noBody()));

        assertThat(response.statusCode()).isEqualTo(400);
    }

    private int repeatCreation(String token) throws Exception {
        return sendCreation(second, tus.getCreationTarget(), token).statusCode();
    }

    private HttpResponse<byte[]> sendCreation(String address, String target, String token) throws Exception {
        String headers = "Upload-Defer-Length: 1; Authorization: Bearer " + token;
        return gateway.sendRequest(
                tus.createTusRequest(address, target, headers).POST(BodyPublishers.noBody()));
    }

    @Test
    void refusesRepeatedRequestInsideOneTransportStreamFrame() throws Exception {
        var stream = new ByteArrayOutputStream();
        stream.writeBytes(createTablePacket());
        createPesPackets(256, 100_000, false).forEach(stream::writeBytes);
        byte[] body = Arrays.copyOf(stream.toByteArray(), 50_000);
        String location = tus.createUpload("Upload-Defer-Length: 1");

        assertThat(getOffset(tus.sendPatch(first, location, 0, body, ""))).isZero();
        assertThat(tus.sendPatch(first, location, 0, body, "").statusCode()).isEqualTo(409);
    }

    @Test
    void declaringTheLengthUnderHoldKeepsTheUploadOpen() throws Exception {
        String location = tus.createUpload("Upload-Defer-Length: 1");
        gateway.client.placeHold(path, "evidence");

        assertThat(getOffset(tus.sendPatch(first, location, 0, TEXT, "Upload-Length: " + 2 * TEXT.length)))
                .isEqualTo(TEXT.length);
        assertThat(getOffset(tus.sendPatch(first, location, TEXT.length, TEXT, "")))
                .isEqualTo(2 * TEXT.length);
        assertThat(gateway.readWhenClosed(path)).isEqualTo(Bytes.concat(TEXT, TEXT));
    }

    /** Such an upload has no name yet, so it is a new file in the held directory. */
    @Test
    void uploadOfKnownLengthResumesInHeldDirectory() throws Exception {
        String directory = path.substring(0, path.lastIndexOf('/'));
        gateway.client.createDirectory(directory, true);
        gateway.client.placeHold(directory, "evidence");
        String location = tus.createUpload("Upload-Length: " + 2 * TEXT.length);
        assertThat(getOffset(tus.sendPatch(first, location, 0, TEXT, ""))).isEqualTo(TEXT.length);
        assertThat(getOffset(tus.sendHead(second, location))).isEqualTo(TEXT.length);

        assertThat(getOffset(tus.sendPatch(second, location, TEXT.length, TEXT, "")))
                .isEqualTo(2 * TEXT.length);
        assertThat(gateway.readWhenClosed(path)).isEqualTo(Bytes.concat(TEXT, TEXT));
    }

    @Test
    void headGetsRetryableStatusAtTheRequestLimit() throws Exception {
        try (AutoCloseable _ = gateway.overrideSettings("max.requests=1");
                RawConnection _ = gateway.startUpload(path.replace(" ", "-"))) {
            gateway.waitForLength(path.replace(" ", "-"), 0);

            assertThat(tus.sendHead(first, tus.getCreationTarget()).statusCode())
                    .isEqualTo(423);
        }
    }

    /** The gateway holds a short partial fragment in memory, and has already written a long one. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 200_000})
    void clientMayReplaceOrDropUnacknowledgedBytes(int partialBytes) throws Exception {
        byte[] start = Bytes.concat(createMp4Header(), createFragment(TEXT));
        byte[] partialFragment = Arrays.copyOf(createFragment(BYTES), partialBytes);
        byte[] otherFragment = createFragment(new SeededContent(2).generateBytes(0, BYTES.length));
        String location = tus.createUpload("Upload-Defer-Length: 1");
        assertThat(getOffset(tus.sendPatch(first, location, 0, Bytes.concat(start, partialFragment), "")))
                .isEqualTo(start.length);

        byte[] body = Bytes.concat(otherFragment, partialFragment);
        assertThat(tus.sendPatch(first, location, start.length, body, "").statusCode())
                .isEqualTo(409);
        int length = getOffset(tus.sendPatch(first, location, start.length, body, ""));
        assertThat(getOffset(tus.sendPatch(first, location, length, new byte[0], "Upload-Length: " + length)))
                .isEqualTo(length);

        assertThat(gateway.readFile(path)).isEqualTo(Bytes.concat(start, otherFragment));
        assertThat(gateway.client.getStatus(path).isOpen()).isFalse();
    }

    @Test
    void resumptionFencesEarlierRequest() throws Exception {
        String location = tus.createUpload("Upload-Defer-Length: 1");
        try (RawConnection earlier = tus.startPatch(location, 0, TEXT)) {
            gateway.waitForLength(path, TEXT.length);
            assertThat(getOffset(tus.sendHead(second, location))).isEqualTo(TEXT.length);
            assertThatThrownBy(() -> waitUntil("a write fails", () -> {
                        earlier.writeChunk(TEXT);
                        return false;
                    }))
                    .isInstanceOf(SocketException.class);
        }
        assertThat(getOffset(tus.sendPatch(second, location, TEXT.length, TEXT, "")))
                .isEqualTo(2 * TEXT.length);
        assertThat(gateway.readFile(path)).hasSize(2 * TEXT.length);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Upload-Length: 1000", "Upload-Defer-Length: 1"})
    void completesAtDeclaredLengthAndCannotBeReopened(String creationHeader) throws Exception {
        String location = tus.createUpload(creationHeader);
        tus.sendPatch(second, location, 0, Arrays.copyOf(TEXT, 400), "Upload-Length: 1000");
        assertThat(getHeader(tus.sendHead(second, location), "Upload-Length")).isEqualTo("1000");
        assertThat(tus.sendPatch(second, location, 399, TEXT, "").statusCode()).isEqualTo(409);
        assertThat(tus.sendPatch(second, location, 400, TEXT, "").statusCode()).isEqualTo(413);
        assertThat(tus.sendPatch(second, location, 400, new byte[0], "Upload-Length: 999")
                        .statusCode())
                .isEqualTo(400);

        // The gateway receives the last byte, but not the end of the request.
        try (RawConnection _ = tus.startPatch(location, 400, Arrays.copyOfRange(TEXT, 400, 1000))) {
            assertThat(gateway.getNode().getServer().countActiveRequests()).isPositive();
        }
        waitUntil("the request has ended", () -> gateway.getNode().getServer().countActiveRequests() == 0);
        assertThat(getOffset(tus.sendHead(second, location))).isEqualTo(1000);

        assertThat(gateway.readFile(path)).isEqualTo(TEXT);
        assertThat(tus.sendPatch(first, location, 1000, TEXT, "").statusCode()).isEqualTo(413);
        assertThat(getOffset(tus.sendPatch(first, location, 1000, new byte[0], "")))
                .isEqualTo(1000);
        assertThat(gateway.client.getStatus(path).isOpen()).isFalse();
    }

    @Test
    void cannotReopenHeldFile() throws Exception {
        String location = tus.createUpload("Upload-Defer-Length: 1");
        tus.sendPatch(first, location, 0, TEXT, "");
        tus.sendHead(second, location);
        gateway.client.placeHold(path, "evidence");

        assertThat(tus.sendPatch(second, location, TEXT.length, TEXT, "").statusCode())
                .isEqualTo(403);
        assertThat(gateway.readFile(path)).isEqualTo(TEXT);
    }

    @Test
    void urlBindsFileAndToken() throws Exception {
        String location = tus.createUpload("Upload-Defer-Length: 1");
        tus.sendPatch(first, location, 0, TEXT, "");
        String otherToken = gateway.client
                .createToken("other", Set.of(Permission.WRITE), List.of("/"))
                .revealText();
        for (String address : List.of(first, second)) {
            var request = tus.createPatch(address, location, TEXT.length, TEXT, "")
                    .setHeader("Authorization", "Bearer " + otherToken);
            assertThat(gateway.sendRequest(request).statusCode()).isEqualTo(403);
        }
        assertThat(gateway.client.getStatus(path).isOpen()).isTrue();

        gateway.client.recoverLease(path);
        assertThat(tus.sendHead(second, location).statusCode()).isEqualTo(410);
        assertThat(tus.sendPatch(second, location, TEXT.length, TEXT, "").statusCode())
                .isEqualTo(410);
        assertThat(gateway.readFile(path)).isEqualTo(TEXT);

        gateway.client.deletePath(path, false);
        tus.createUpload("Upload-Defer-Length: 1");
        assertThat(tus.sendHead(first, location).statusCode()).isEqualTo(404);
        assertThat(gateway.client.getStatus(path).isOpen()).isTrue();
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
        var request = tus.createTusRequest(first, tus.getCreationTarget(), headers == null ? "" : headers)
                .method(method, BodyPublishers.noBody());
        assertThat(gateway.sendRequest(request).statusCode()).isEqualTo(expectedStatus);
        assertThat(gateway.getPath(path.replace(" ", "%20")).statusCode()).isEqualTo(expectedStatus == 201 ? 200 : 404);
    }
}
