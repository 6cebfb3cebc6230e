package io.leasefs.metadata.raft.consensus;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class TestGroupTest {
    @Test
    void keepsThePortOfAStoppedMemberReserved(@TempDir Path directory) throws IOException {
        try (var group = new TestGroup(directory, 1, TestGroup.NO_IMAGES)) {
            group.members.getFirst().stop();
            HostAndPort address = HostAndPort.fromString(group.members.getFirst().address);

            assertThatThrownBy(() ->
                            new DatagramSocket(new InetSocketAddress(address.getHost(), address.getPort())).close())
                    .isInstanceOf(BindException.class);
        }
    }
}
