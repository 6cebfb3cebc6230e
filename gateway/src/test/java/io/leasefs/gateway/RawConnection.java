package io.leasefs.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A socket for requests that an HTTP client cannot make: malformed, stalled or interrupted ones. */
public final class RawConnection implements AutoCloseable {
    private static final int READ_TIMEOUT_MILLIS = 180_000;

    private final Socket socket;
    private final BufferedReader reader;

    public RawConnection(String address, @Nullable SSLContext tlsContext) throws IOException {
        HostAndPort hostAndPort = HostAndPort.fromString(address);
        SocketFactory factory = tlsContext == null ? SocketFactory.getDefault() : tlsContext.getSocketFactory();
        socket = factory.createSocket(hostAndPort.getHost(), hostAndPort.getPort());
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }

    public void writeText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(UTF_8));
    }

    public void writeBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    /** An empty chunk ends the body. */
    public void writeChunk(byte[] bytes) throws IOException {
        socket.getOutputStream()
                .write(Bytes.concat("%x\r\n".formatted(bytes.length).getBytes(UTF_8), bytes, "\r\n".getBytes(UTF_8)));
    }

    public int readStatus() throws IOException {
        String statusLine = reader.readLine();
        if (statusLine == null) {
            throw new EOFException("the connection has ended without a response");
        }
        return Integer.parseInt(statusLine.split(" ", 3)[1]);
    }

    public List<String> readHeaders() {
        return reader.lines().takeWhile(line -> !line.isEmpty()).toList();
    }

    /** Returns the length of the kernel's send queue at the other end, which is on this machine. */
    public long countPeerQueuedBytes() throws IOException {
        Pattern peerRow =
                Pattern.compile(":%04X \\w+:%04X 01 (\\w+):".formatted(socket.getPort(), socket.getLocalPort()));
        String table = Files.readString(Path.of("/proc/net/tcp")) + Files.readString(Path.of("/proc/net/tcp6"));
        return peerRow.matcher(table)
                .results()
                .mapToLong(row -> Long.parseLong(row.group(1), 16))
                .max()
                .orElse(0);
    }

    public String readToEnd() throws IOException {
        return reader.readAllAsString();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
