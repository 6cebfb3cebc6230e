package io.leasefs.verification.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;

/** A socket for requests that an HTTP client cannot make: malformed, stalled or interrupted ones. */
final class RawConnection implements AutoCloseable {
    private static final int READ_TIMEOUT_MILLIS = 180_000;

    private final Socket socket;
    private final BufferedReader reader;

    RawConnection(String address) throws IOException {
        HostAndPort hostAndPort = HostAndPort.fromString(address);
        socket = new Socket(hostAndPort.getHost(), hostAndPort.getPort());
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }

    void writeText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
    }

    /** An empty chunk ends the body. */
    void writeChunk(byte[] bytes) throws IOException {
        socket.getOutputStream()
                .write(Bytes.concat("%x\r\n".formatted(bytes.length).getBytes(UTF_8), bytes, "\r\n".getBytes(UTF_8)));
    }

    int readStatus() throws IOException {
        return Integer.parseInt(reader.readLine().split(" ", 3)[1]);
    }

    String readToEnd() throws IOException {
        return reader.readAllAsString();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
