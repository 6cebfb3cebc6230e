package io.leasefs.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.netty.NettyChannelBuilder;
import io.netty.util.Version;
import org.junit.jupiter.api.Test;

/** An internal API can change its meaning in any release, so an upgrade of either library must fail here first. */
class LibraryInternalsTest {
    @Test
    void grpcHasCheckedVersion() {
        assertThat(NettyChannelBuilder.class.getPackage().getImplementationVersion())
                .as("Compare GrpcInternals with the new source of gRPC, then update this version")
                .isEqualTo("1.85.1");
    }

    @Test
    void nettyHasCheckedVersion() {
        assertThat(Version.identify().get("netty-common").artifactVersion())
                .as("Compare FrameLogRedirector with the new source of Netty, then update this version")
                .isEqualTo("4.2.21.Final");
    }
}
