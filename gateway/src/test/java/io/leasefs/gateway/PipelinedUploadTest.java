package io.leasefs.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Uploads as ffmpeg sends them: one after the other, without waiting for a response. */
class PipelinedUploadTest extends EmbeddedGatewayTestCase {
    static final String FFMPEG_HEADERS =
            "User-Agent: Lavf/59.27.100\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n";

    private static final int PROXIED_SEGMENT_COUNT = 10;

    @Test
    void sendsNoByteToPersistentUploader() throws Exception {
        int segmentCount = 30;
        try (RawConnection connection = gateway.openConnection()) {
            for (int index = 0; index < segmentCount; index++) {
                connection.writeText(formatUpload("/persistent/" + index, FFMPEG_HEADERS, "segment " + index));
            }
            connection.writeText("GET /files/persistent/0 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer "
                    + gateway.token + "\r\n\r\n");

            assertThat(connection.readStatus())
                    .as("the status of the first response")
                    .isEqualTo(200);
        }
        for (int index = 0; index < segmentCount; index++) {
            assertThat(gateway.readFile("/persistent/" + index)).asString(UTF_8).isEqualTo("segment " + index);
        }
    }

    @Test
    void respondsToProxyOfPersistentUploader() throws Exception {
        try (RawConnection connection = gateway.openConnection()) {
            connection.writeText(formatUpload("/proxied", FFMPEG_HEADERS + "X-Forwarded-For: 127.0.0.1\r\n", "a"));

            assertThat(connection.readStatus()).isEqualTo(201);
        }
    }

    @Test
    void keepsLastSegmentsBehindProxyThatRelaysNoResponse() throws Exception {
        assertThat(uploadThroughProxy("/unanswered", false)).hasSize(PROXIED_SEGMENT_COUNT);
    }

    @Test
    void storesOnlyTheSegmentsThatLeftTheUploaderBehindProxyThatRelaysResponses() throws Exception {
        int segmentCount = uploadThroughProxy("/answered", true).size();

        assertThat(segmentCount).isBetween(1, PROXIED_SEGMENT_COUNT - 1);
        for (int index = 0; index < segmentCount; index++) {
            assertThat(gateway.readFile("/answered/" + index)).hasSize(4000);
        }
    }

    /**
     * Sends more segments than the proxy's receive buffer holds, and closes without reading after the first is stored.
     * Returns the entries of {@code directoryPath}.
     */
    private static List<?> uploadThroughProxy(String directoryPath, boolean relaysResponse) throws Exception {
        List<byte[]> requests = IntStream.range(0, PROXIED_SEGMENT_COUNT)
                .mapToObj(index -> formatUpload(
                                directoryPath + "/" + index,
                                FFMPEG_HEADERS + "X-Forwarded-For: 127.0.0.1\r\n",
                                "x".repeat(4000))
                        .getBytes(UTF_8))
                .toList();
        try (var listener = new ServerSocket()) {
            listener.setReceiveBufferSize(4096);
            listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            try (var uploader = new Socket(listener.getInetAddress(), listener.getLocalPort());
                    Socket proxy = listener.accept()) {
                uploader.setSendBufferSize(200_000);
                uploader.getOutputStream().write(Bytes.concat(requests.toArray(byte[][]::new)));
                for (byte[] request : requests) {
                    int status = forwardRequest(proxy, request.length);
                    if (relaysResponse && !uploader.isClosed()) {
                        proxy.getOutputStream()
                                .write("HTTP/1.1 %d\r\n\r\n".formatted(status).getBytes(UTF_8));
                        waitUntil(
                                "the response arrives",
                                () -> uploader.getInputStream().available() > 0);
                    }
                    uploader.close();
                }
            } catch (SocketException _) {
                // The uploader's kernel has reset the connection.
            }
        }
        return gateway.client.listDirectory(directoryPath);
    }

    private static int forwardRequest(Socket proxy, int requestBytes) throws IOException {
        byte[] request = proxy.getInputStream().readNBytes(requestBytes);
        if (request.length < requestBytes) {
            throw new SocketException("the connection ended inside a request");
        }
        try (RawConnection connection = gateway.openConnection()) {
            connection.writeBytes(request);
            return connection.readStatus();
        }
    }

    @Test
    void keepsManifestThatArrivedLastIfAProxyReordersTheConnections() throws Exception {
        String livePlaylist = "#EXTM3U\n#EXTINF:2,\n0.ts\n";
        String finalPlaylist = livePlaylist + "#EXTINF:2,\n1.ts\n#EXT-X-ENDLIST\n";
        try (RawConnection second = gateway.openConnection();
                RawConnection first = gateway.openConnection()) {
            second.writeText(formatUpload("/proxied.m3u8", "Transfer-Encoding: chunked\r\n", finalPlaylist));
            assertThat(second.readStatus()).isEqualTo(201);
            first.writeText(formatUpload("/proxied.m3u8", "Transfer-Encoding: chunked\r\n", livePlaylist));
            assertThat(first.readStatus()).isEqualTo(201);
        }
        assertThat(gateway.readFile("/proxied.m3u8")).asString(UTF_8).isEqualTo(livePlaylist);
    }

    @Test
    void keepsManifestOfLaterRequestOnConnectionThatWasOpenedInAdvance() throws Exception {
        try (RawConnection earlyConnection = gateway.openConnection()) {
            assertThat(gateway.putFile("/pooled.m3u8", "v1".getBytes(UTF_8)).statusCode())
                    .isEqualTo(201);
            earlyConnection.writeText(formatUpload("/pooled.m3u8", "Transfer-Encoding: chunked\r\n", "v2"));

            assertThat(earlyConnection.readStatus()).isEqualTo(201);
        }
        assertThat(gateway.readFile("/pooled.m3u8")).asString(UTF_8).isEqualTo("v2");
    }

    @Test
    void refusesSignedHeadersThatRepeatOneHeaderInOtherLetterCases() throws Exception {
        try (RawConnection connection = gateway.openConnection()) {
            connection.writeText("GET /a/b HTTP/1.1\r\nHost: localhost\r\nAuthorization: AWS4-HMAC-SHA256"
                    + " Credential=a/b, SignedHeaders=host;Host;hOst, Signature=c\r\n\r\n");

            assertThat(connection.readStatus()).isEqualTo(400);
        }
    }

    static String formatUpload(String path, String headers, String body) {
        return formatUpload(gateway.token, path, headers, body);
    }

    static String formatUpload(String token, String path, String headers, String body) {
        return "PUT /files%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n%x\r\n%s\r\n0\r\n\r\n"
                .formatted(path, token, headers, body.length(), body);
    }
}
