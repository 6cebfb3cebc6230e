package io.leasefs.gateway;

import static io.leasefs.testkit.Conditions.waitUntil;

import io.leasefs.client.LeaseFsClient;
import io.leasefs.protocol.error.NotFoundException;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** An HTTP client of the gateway at {@code address}, and a Java client that checks what the gateway stored. */
public class GatewayClient {
    public final LeaseFsClient client;
    public final String address;
    public final String token;
    public final HttpClient http;
    public final @Nullable SSLContext tlsContext;

    /** Uses plain HTTP if {@code authorityFile} is null. */
    public GatewayClient(LeaseFsClient client, String address, String token, @Nullable Path authorityFile)
            throws IOException {
        this.client = client;
        this.address = address;
        this.token = token;
        tlsContext = authorityFile == null ? null : createTlsContext(authorityFile);
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        http = (tlsContext == null ? builder : builder.sslContext(tlsContext)).build();
    }

    public HttpRequest.Builder createRequest(String path) {
        return createRequest(address, "/files" + path);
    }

    public HttpRequest.Builder createRequest(String serverAddress, String target) {
        return HttpRequest.newBuilder(URI.create(getScheme() + serverAddress + target))
                .header("Authorization", "Bearer " + token);
    }

    public String getScheme() {
        return tlsContext == null ? "http://" : "https://";
    }

    /** Returns a URL with credentials, as ffmpeg takes it. */
    public String getFileUrl(String path) {
        return getScheme() + "camera:" + token + "@" + address + "/files" + path;
    }

    public RawConnection openConnection() throws IOException {
        return new RawConnection(address, tlsContext);
    }

    public static String getHeader(HttpResponse<?> response, String name) {
        return response.headers().firstValue(name).orElseThrow();
    }

    public HttpResponse<byte[]> sendRequest(HttpRequest.Builder request) throws Exception {
        return http.send(request.build(), BodyHandlers.ofByteArray());
    }

    public HttpResponse<byte[]> getPath(String path) throws Exception {
        return sendRequest(createRequest(path));
    }

    public HttpResponse<byte[]> putFile(String path, byte[] content) throws Exception {
        return sendRequest(createRequest(path).PUT(BodyPublishers.ofByteArray(content)));
    }

    public RawConnection startRequest(String method, String path, String headers) throws IOException {
        RawConnection connection = openConnection();
        connection.writeText("%s /files%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s\r\n"
                .formatted(method, path, token, headers));
        return connection;
    }

    public RawConnection startUpload(String path) throws IOException {
        return startRequest("PUT", path, "Transfer-Encoding: chunked\r\n");
    }

    public byte[] readFile(String path) throws IOException {
        try (InputStream input = client.openFile(path)) {
            return input.readAllBytes();
        }
    }

    public byte[] readWhenClosed(String path) throws Exception {
        waitForLength(path, 0);
        waitUntil(path + " is closed", () -> !client.getStatus(path).isOpen());
        return readFile(path);
    }

    public void waitForLength(String path, long minLength) throws Exception {
        waitUntil(path + " has " + minLength + " bytes", () -> {
            try {
                return client.getStatus(path).length() >= minLength;
            } catch (NotFoundException _) {
                return false;
            }
        });
    }

    private static SSLContext createTlsContext(Path authorityFile) throws IOException {
        return ((JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(authorityFile.toFile())
                        .build())
                .context();
    }
}
