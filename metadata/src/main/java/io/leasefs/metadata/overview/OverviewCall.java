package io.leasefs.metadata.overview;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.security.NodeRole;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MemberOverview;
import io.leasefs.protocol.wire.OverviewPage;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Reads the overview of another metadata server, over its own connection. Confined to the loop. */
final class OverviewCall implements ConnectionListener<OverviewPage> {
    static final Protocol<Empty, OverviewPage> PROTOCOL = new Protocol<>(
            "overview",
            Protocol.Plane.CONTROL,
            Empty.getDefaultInstance(),
            OverviewPage.getDefaultInstance(),
            false,
            NodeRole.METADATA_SERVER);

    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final CompletableFuture<MemberOverview> result = new CompletableFuture<>();
    private final MemberOverview.Builder overview;
    private final Connection<Empty> connection;
    private final EventLoop.Timer timer;

    OverviewCall(EventLoop loop, Network network, String address) {
        overview = MemberOverview.newBuilder().setAddress(address);
        connection = network.connect(PROTOCOL, address, loop, this);
        timer = loop.schedule(
                TIMEOUT.toNanos(),
                () -> onClose(LeaseFsException.createFailure(
                        ErrorCode.TIMEOUT, "no answer within %d s", TIMEOUT.toSeconds())));
        connection.send(Empty.getDefaultInstance());
    }

    /** Returns a future that never fails: a failure is part of the overview. */
    CompletableFuture<MemberOverview> getResult() {
        return result;
    }

    @Override
    public void onMessage(OverviewPage page, ByteBuf payload) {
        overview.mergeFrom(page.getContent());
        if (page.getHasMore()) {
            connection.send(Empty.getDefaultInstance());
        } else {
            finishCall();
        }
    }

    @Override
    public void onClose(Failure cause) {
        overview.clearStatus().clearRecordings().clearFeeds().setFailure(cause);
        finishCall();
    }

    private void finishCall() {
        timer.cancel();
        connection.close();
        result.complete(overview.build());
    }
}
