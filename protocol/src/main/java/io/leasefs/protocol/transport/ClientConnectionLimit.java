package io.leasefs.protocol.transport;

import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.leasefs.protocol.Protocols;
import java.util.concurrent.Semaphore;

/**
 * Refuses client connections beyond a share of the process's file descriptors. A metadata server that cannot open its
 * next log segment stops, and the same clients would then stop its successor. Thread-safe.
 */
final class ClientConnectionLimit implements ServerCallHandler<byte[], byte[]> {
    private final ServerCallHandler<byte[], byte[]> handler;
    private final int maxCount;
    private final Semaphore permits;

    ClientConnectionLimit(ServerCallHandler<byte[], byte[]> handler) {
        this.handler = handler;
        maxCount = Ints.saturatedCast(Protocols.getClientConnectionLimit(FileDescriptors.getLimit()));
        permits = new Semaphore(maxCount);
    }

    @Override
    public ServerCall.Listener<byte[]> startCall(ServerCall<byte[], byte[]> call, Metadata headers) {
        if (!permits.tryAcquire()) {
            call.close(
                    Status.RESOURCE_EXHAUSTED.withDescription(
                            "the server has its limit of %d client connections; raise its limit on open files"
                                    .formatted(maxCount)),
                    new Metadata());
            return new ServerCall.Listener<>() {};
        }
        // gRPC cancels a call's context however the call ends.
        Context.current().addListener(context -> permits.release(), MoreExecutors.directExecutor());
        return handler.startCall(call, headers);
    }
}
