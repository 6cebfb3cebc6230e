package io.leasefs.benchmarks.emulation;

import com.google.common.collect.Lists;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.report.HeartbeatSchedule;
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
import io.leasefs.protocol.wire.ServerUsage;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** An emulated chunk server's report stream to one metadata server, with a real server's timeouts. Confined to its loop. */
final class EmulatedReportConnection implements ConnectionListener<ReportCommand> {
    private static final int MAX_UNANSWERED_TICK_COUNT = 120;
    private static final int MAX_REPLICAS_PER_MESSAGE = 512;
    private static final long MIN_RECONNECT_DELAY_NANOS = 50_000_000;
    private static final long BATCH_DELAY_NANOS = 10_000_000;

    private final EmulatedChunkServer server;
    private final String address;
    private final SequencedMap<ChunkId, ReplicaReport> unsentChanges = new LinkedHashMap<>();
    private @Nullable Connection<ReportMessage> connection;
    private @Nullable LeaderTerm acknowledgedTerm;
    private HeartbeatSchedule heartbeats;
    private long maxReconnectDelayNanos;
    private boolean isSendScheduled;
    private boolean hasReceived;
    private int sentSliceCount;
    private int unansweredTickCount;

    EmulatedReportConnection(EmulatedChunkServer server, String address) {
        this.server = server;
        this.address = address;
        heartbeats = new HeartbeatSchedule(server.loop.getRandom());
        maxReconnectDelayNanos = heartbeats.getMaxReconnectDelayNanos();
    }

    void connect() {
        if (connection != null || !server.isRunning()) {
            return;
        }
        connection = server.network.connect(Protocols.REPORT, address, server.loop, this);
        heartbeats = new HeartbeatSchedule(server.loop.getRandom());
        acknowledgedTerm = null;
        sentSliceCount = 0;
        unansweredTickCount = 0;
        hasReceived = false;
        sendMessage(ReportMessage.newBuilder().setHello(server.describeServer()));
    }

    /** Closes the connection, and opens the next one after a delay if the server is running then. */
    void disconnect() {
        if (connection != null) {
            connection.close();
            connection = null;
            unsentChanges.clear();
            maxReconnectDelayNanos = hasReceived ? heartbeats.getMaxReconnectDelayNanos() : maxReconnectDelayNanos;
            long delayNanos = hasReceived ? MIN_RECONNECT_DELAY_NANOS : maxReconnectDelayNanos;
            server.loop.schedule(server.loop.getRandom().nextLong(delayNanos / 2, delayNanos), this::connect);
        }
    }

    void queueChange(ReplicaReport replica) {
        if (connection != null && hasReceived) {
            unsentChanges.put(new ChunkId(replica.getFileId(), replica.getChunkIndex()), replica);
            if (!HeartbeatSchedule.isRoutine(replica)
                    || !heartbeats.carriesChanges()
                    || unsentChanges.size() >= MAX_REPLICAS_PER_MESSAGE) {
                expediteChanges();
            }
        }
    }

    void expediteChanges() {
        if (!isSendScheduled && !unsentChanges.isEmpty()) {
            isSendScheduled = true;
            server.loop.schedule(BATCH_DELAY_NANOS, () -> {
                isSendScheduled = false;
                sendChanges();
            });
        }
    }

    /** Sends the queued changes first. */
    void sendMessage(ReportMessage.Builder message) {
        sendChanges();
        writeMessage(message);
    }

    private void sendChanges() {
        while (!unsentChanges.isEmpty()) {
            writeMessage(ReportMessage.newBuilder().setChanges(takeChanges()));
        }
    }

    private ReplicaChanges takeChanges() {
        ReplicaChanges.Builder changes = ReplicaChanges.newBuilder();
        while (!unsentChanges.isEmpty() && changes.getReplicasCount() < MAX_REPLICAS_PER_MESSAGE) {
            changes.addReplicas(server.pipelines.addFlushedBytes(
                    unsentChanges.pollFirstEntry().getValue()));
        }
        return changes.build();
    }

    private void writeMessage(ReportMessage.Builder message) {
        if (connection != null && (hasReceived || message.hasHello())) {
            connection.send(message.setSeenPosition(server.getSeenPosition()).build());
        }
    }

    void addTick(ServerHeartbeat activity, ServerUsage usage) {
        if (++unansweredTickCount > MAX_UNANSWERED_TICK_COUNT) {
            disconnect();
        }
        heartbeats.addTick(activity, usage);
        if (hasReceived && heartbeats.isDue()) {
            ReportMessage.Builder message = ReportMessage.newBuilder()
                    .setHeartbeat(
                            heartbeats.createHeartbeat(usage).setSealedDigest(server.inventory.getSealedDigest()));
            if (heartbeats.carriesChanges()
                    && !unsentChanges.isEmpty()
                    && unsentChanges.size() <= MAX_REPLICAS_PER_MESSAGE) {
                message.setChanges(takeChanges());
            }
            sendMessage(message);
        }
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
        unansweredTickCount = 0;
        if (!hasReceived) {
            hasReceived = true;
            for (List<ReplicaReport> replicas :
                    Lists.partition(server.listNonCurrentReplicas(), MAX_REPLICAS_PER_MESSAGE)) {
                sendMessage(ReportMessage.newBuilder()
                        .setChanges(ReplicaChanges.newBuilder().addAllReplicas(replicas)));
            }
        }
        heartbeats.recordCommand(command);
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
