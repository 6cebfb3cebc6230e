package io.leasefs.protocol.transport;

import io.grpc.netty.InternalNettyChannelBuilder;
import io.grpc.netty.NettyChannelBuilder;

/** The only use of gRPC's internal API. {@code LibraryInternalsTest} names the version that it was checked against. */
final class GrpcInternals {
    private GrpcInternals() {}

    /**
     * Disables statistics and tracing. Otherwise each channel searches every jar for OpenCensus, which is over a third
     * of the cost of a connection attempt.
     */
    static void disableCensus(NettyChannelBuilder builder) {
        InternalNettyChannelBuilder.setStatsEnabled(builder, false);
        InternalNettyChannelBuilder.setTracingEnabled(builder, false);
    }
}
