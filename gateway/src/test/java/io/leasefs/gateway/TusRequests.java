package io.leasefs.gateway;

import static io.leasefs.gateway.GatewayClient.getHeader;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;

/** Sends the tus requests of an upload to {@code path}. A method without an address uses that of {@code gateway}. */
public record TusRequests(GatewayClient gateway, String path) {
    public String getCreationTarget() {
        return "/uploads" + path.replace(" ", "%20");
    }

    public String createUpload(String header) throws Exception {
        return getHeader(
                gateway.sendRequest(createTusRequest(gateway.address, getCreationTarget(), header)
                        .POST(BodyPublishers.noBody())),
                "Location");
    }

    /** Sends {@code bytes} to the first gateway, and leaves the request open. */
    public RawConnection startPatch(String location, int offset, byte[] bytes) throws IOException {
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

    public HttpResponse<byte[]> sendHead(String address, String location) throws Exception {
        return gateway.sendRequest(createTusRequest(address, location, "").HEAD());
    }

    public HttpResponse<byte[]> sendPatch(String address, String location, int offset, byte[] bytes, String headers)
            throws Exception {
        return gateway.sendRequest(createPatch(address, location, offset, bytes, headers));
    }

    public HttpRequest.Builder createPatch(String address, String location, int offset, byte[] bytes, String headers) {
        return createTusRequest(address, location, headers)
                .header("Content-Type", "application/offset+octet-stream")
                .header("Upload-Offset", Integer.toString(offset))
                .method("PATCH", BodyPublishers.ofByteArray(bytes));
    }

    public HttpRequest.Builder createTusRequest(String address, String target, String headers) {
        HttpRequest.Builder request = gateway.createRequest(address, target).header("Tus-Resumable", "1.0.0");
        Splitter.on("; ")
                .omitEmptyStrings()
                .withKeyValueSeparator(": ")
                .split(headers)
                .forEach(request::setHeader);
        return request;
    }

    public static int getOffset(HttpResponse<byte[]> response) {
        assertThat(response.statusCode()).as(new String(response.body(), UTF_8)).isEqualTo(204);
        return Integer.parseInt(getHeader(response, "Upload-Offset"));
    }
}
