package io.leasefs.mount;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** A TCP proxy that runs a hook before it forwards each part of a client's requests. */
final class RequestProxy implements AutoCloseable {
    interface Hook {
        void runHook() throws IOException;
    }

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

    RequestProxy(String serverAddress, Hook hook) throws IOException {
        HostAndPort address = HostAndPort.fromString(serverAddress);
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    var server = new Socket(address.getHost(), address.getPort());
                    Thread.startVirtualThread(() -> forwardBytes(client, server, hook));
                    Thread.startVirtualThread(() -> forwardBytes(server, client, () -> {}));
                }
            } catch (IOException _) {
                // The listener is closed.
            }
        });
    }

    String getAddress() {
        return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private static void forwardBytes(Socket source, Socket target, Hook hook) {
        try (source;
                target) {
            var buffer = new byte[1 << 16];
            int byteCount;
            while ((byteCount = source.getInputStream().read(buffer)) >= 0) {
                hook.runHook();
                target.getOutputStream().write(buffer, 0, byteCount);
            }
        } catch (IOException _) {
            // The other direction has closed the sockets.
        }
    }
}
