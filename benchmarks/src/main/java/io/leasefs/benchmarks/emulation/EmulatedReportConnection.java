package io.leasefs.benchmarks.emulation;

import com.google.common.collect.Lists;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.ReplicaChanges;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.SealedSlice;
import io.leasefs.protocol.wire.ServerHeartbeat;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An emulated chunk server's report stream to one metadata server, with a real server's timeouts. Confined to its loop. */
final class EmulatedReportConnection implements ConnectionListener<ReportCommand> {
    private static final int MAX_UNANSWERED_HEARTBEAT_COUNT = 120;
    private static final int MAX_REPLICAS_PER_MESSAGE = 512;
    private static final long MAX_RECONNECT_DELAY_NANOS = 1_000_000_000;

    private final EmulatedChunkServer server;
    private final String address;
    private @Nullable Connection<ReportMessage> connection;
    private @Nullable LeaderTerm acknowledgedTerm;
    private boolean hasReceived;
    private int sentSliceCount;
    private int unansweredHeartbeatCount;

    EmulatedReportConnection(EmulatedChunkServer server, String address) {
        this.server = server;
        this.address = address;
    }

    void connect() {
        if (connection != null || !server.isRunning()) {
            return;
        }
        connection = server.network.connect(Protocols.REPORT, address, server.loop, this);
        acknowledgedTerm = null;
        sentSliceCount = 0;
        unansweredHeartbeatCount = 0;
        hasReceived = false;
        sendMessage(ReportMessage.newBuilder().setHello(server.describeServer()));
    }

    /** Closes the connection, and opens the next one after a delay if the server is running then. */
    void disconnect() {
        if (connection != null) {
            connection.close();
            connection = null;
            server.loop.schedule(
                    server.loop.getRandom().nextLong(MAX_RECONNECT_DELAY_NANOS / 2, MAX_RECONNECT_DELAY_NANOS),
                    this::connect);
        }
    }

    void sendMessage(ReportMessage.Builder message) {
        if (connection != null && (hasReceived || message.hasHello())) {
            connection.send(message.setSeenPosition(server.getSeenPosition()).build());
        }
    }

    void sendHeartbeat(ServerHeartbeat heartbeat) {
        if (++unansweredHeartbeatCount > MAX_UNANSWERED_HEARTBEAT_COUNT) {
            disconnect();
        }
        sendMessage(ReportMessage.newBuilder().setHeartbeat(heartbeat));
    }

    void acknowledgeTerm(LeaderTerm term) {
        if (!term.equals(acknowledgedTerm)) {
            acknowledgedTerm = term;
            notifyIfReported();
            sendMessage(ReportMessage.newBuilder().setTermAccepted(term));
        }
    }

    @Override
    public void onMessage(ReportCommand command, ByteBuf payload) {
        unansweredHeartbeatCount = 0;
        if (!hasReceived) {
            hasReceived = true;
            for (List<ReplicaReport> replicas :
                    Lists.partition(server.listNonCurrentReplicas(), MAX_REPLICAS_PER_MESSAGE)) {
                sendMessage(ReportMessage.newBuilder()
                        .setChanges(ReplicaChanges.newBuilder().addAllReplicas(replicas)));
            }
        }
        if (command.hasTerm()) {
            server.runCommand(this, command);
        }
        for (int count = 0;
                count < command.getPullSliceCount() && sentSliceCount < server.inventory.getSliceCount();
                count++) {
            SealedSlice slice = server.inventory.getSlice(sentSliceCount++);
            notifyIfReported();
            sendMessage(ReportMessage.newBuilder().setSlice(slice));
        }
    }

    @Override
    public void onClose(Failure cause) {
        disconnect();
    }

    private void notifyIfReported() {
        if (acknowledgedTerm != null && sentSliceCount == server.inventory.getSliceCount()) {
            server.observer.onServerReported(server.serverIndex, acknowledgedTerm);
        }
    }
}
