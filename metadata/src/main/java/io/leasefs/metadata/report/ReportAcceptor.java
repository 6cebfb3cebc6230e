package io.leasefs.metadata.report;

import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Leaves new report connections unread while an image is loaded. Installing the image would close them, and each chunk
 * server would repeat its TLS handshake. Confined to the metadata loop.
 */
public final class ReportAcceptor {
    private final Function<Connection<ReportCommand>, ConnectionListener<ReportMessage>> receiver;
    private final SequencedSet<DeferredConnection> deferredConnections = new LinkedHashSet<>();
    private boolean isSuspended;

    public ReportAcceptor(Function<Connection<ReportCommand>, ConnectionListener<ReportMessage>> receiver) {
        this.receiver = receiver;
    }

    public ConnectionListener<ReportMessage> acceptConnection(Connection<ReportCommand> connection) {
        if (!isSuspended) {
            return receiver.apply(connection);
        }
        connection.setReadEnabled(false);
        var deferredConnection = new DeferredConnection(connection);
        deferredConnections.add(deferredConnection);
        return deferredConnection;
    }

    public void suspendAccepting() {
        isSuspended = true;
    }

    /** Passes the deferred connections to the receiver. Idempotent. */
    public void resumeAccepting() {
        isSuspended = false;
        while (!deferredConnections.isEmpty()) {
            DeferredConnection deferred = deferredConnections.removeFirst();
            deferred.listener = receiver.apply(deferred.connection);
            deferred.connection.setReadEnabled(true);
            deferred.earlyMessages.forEach(message -> deferred.onMessage(message, Unpooled.EMPTY_BUFFER));
            deferred.earlyMessages.clear();
        }
    }

    private final class DeferredConnection implements ConnectionListener<ReportMessage> {
        final Connection<ReportCommand> connection;

        /** The messages that the connection had read before reading stopped. */
        final List<ReportMessage> earlyMessages = new ArrayList<>();

        @Nullable
        ConnectionListener<ReportMessage> listener;

        DeferredConnection(Connection<ReportCommand> connection) {
            this.connection = connection;
        }

        @Override
        public void onMessage(ReportMessage message, ByteBuf payload) {
            if (listener != null) {
                listener.onMessage(message, payload);
            } else {
                earlyMessages.add(message);
            }
        }

        @Override
        public void onClose(Failure cause) {
            deferredConnections.remove(this);
            if (listener != null) {
                listener.onClose(cause);
            }
        }
    }
}
