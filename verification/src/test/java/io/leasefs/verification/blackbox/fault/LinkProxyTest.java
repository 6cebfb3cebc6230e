package io.leasefs.verification.blackbox.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leasefs.verification.blackbox.fault.LinkProxy.Link;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LinkProxyTest {
    @Test
    void holdsBytesAndCloseOfOneDirectionUntilItIsUnblocked() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                LinkProxy proxy = new LinkProxy(List.of(listener.getLocalPort()), 2);
                Socket client = new Socket(LinkProxy.getSourceHost(1), listener.getLocalPort());
                Socket server = listener.accept()) {
            proxy.setBlockedLinks(Set.of(new Link(1, 0)));
            client.getOutputStream().write(7);
            client.shutdownOutput();
            server.getOutputStream().write(8);

            assertThat(client.getInputStream().read()).isEqualTo(8);
            server.setSoTimeout(200);
            assertThatThrownBy(() -> server.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

            proxy.setBlockedLinks(Set.of());
            server.setSoTimeout(0);
            assertThat(server.getInputStream().readAllBytes()).containsExactly(7);
        }
    }
}
