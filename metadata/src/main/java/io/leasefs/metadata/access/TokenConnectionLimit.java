package io.leasefs.metadata.access;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one token from taking all client connections. A connection is charged to the first token that it presents. One token
 * may fill all but a reserve. There it must hold fewer connections than remain free, so it takes at most half of what the
 * others have left. Confined to the server's loop.
 */
public final class TokenConnectionLimit {
    /** Lets the refusal be sent, and another token of a gateway's connection be admitted. */
    private static final Duration CLOSE_DELAY = Duration.ofMillis(100);

    private final EventLoop loop;
    private final long maxCount;
    private final long unreservedCount;
    private final Failure refusal;
    private final IdentityHashMap<Connection<?>, TrackedConnection> trackedConnections = new IdentityHashMap<>();
    private final Multiset<String> chargedTokenNames = HashMultiset.create();

    public TokenConnectionLimit(EventLoop loop, long descriptorLimit) {
        this.loop = loop;
        maxCount = Protocols.getClientConnectionLimit(descriptorLimit);
        unreservedCount = descriptorLimit / 4 * 3;
        refusal = LeaseFsException.createFailure(
                ErrorCode.UNAVAILABLE,
                "the server has its limit of %d client connections, and admits only tokens that hold few; close unused clients, or raise its limit on open files",
                unreservedCount);
    }

    /** Returns the listener to install in place of {@code listener}, which also gets the close of a refused connection. */
    public ConnectionListener<MetadataRequest> trackConnection(
            Connection<?> connection, ConnectionListener<MetadataRequest> listener) {
        var tracked = new TrackedConnection(connection, listener);
        trackedConnections.put(connection, tracked);
        return tracked;
    }

    /** Marks {@code connection} as authenticated and returns null, or returns the refusal and closes the connection soon. */
    @Nullable
    Failure admitConnection(Connection<?> connection, String tokenName) {
        TrackedConnection tracked = trackedConnections.get(connection);
        if (tracked == null || tracked.tokenName != null) {
            return null;
        }
        int chargedCount = chargedTokenNames.size();
        if (chargedCount >= unreservedCount && chargedTokenNames.count(tokenName) >= maxCount - chargedCount) {
            tracked.scheduleClose();
            return refusal;
        }
        tracked.tokenName = tokenName;
        chargedTokenNames.add(tokenName);
        connection.markAuthenticated();
        return null;
    }

    private final class TrackedConnection implements ConnectionListener<MetadataRequest> {
        private final Connection<?> connection;
        private final ConnectionListener<MetadataRequest> listener;
        private @Nullable String tokenName;
        private boolean isCloseScheduled;

        TrackedConnection(Connection<?> connection, ConnectionListener<MetadataRequest> listener) {
            this.connection = connection;
            this.listener = listener;
        }

        void scheduleClose() {
            if (!isCloseScheduled) {
                isCloseScheduled = true;
                loop.schedule(CLOSE_DELAY.toNanos(), () -> {
                    if (tokenName == null && trackedConnections.containsKey(connection)) {
                        connection.close();
                        onClose(refusal);
                    }
                });
            }
        }

        @Override
        public void onMessage(MetadataRequest request, ByteBuf payload) {
            listener.onMessage(request, payload);
        }

        @Override
        public void onWritable() {
            listener.onWritable();
        }

        @Override
        public void onClose(Failure cause) {
            trackedConnections.remove(connection);
            if (tokenName != null) {
                chargedTokenNames.remove(tokenName);
            }
            listener.onClose(cause);
        }
    }
}
