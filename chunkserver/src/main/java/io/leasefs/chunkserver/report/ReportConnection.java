package io.leasefs.chunkserver.report;

import io.leasefs.chunkserver.replica.ReplicaTable;
import io.leasefs.chunkserver.store.SealedReplica;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.report.HeartbeatSchedule;
import io.leasefs.protocol.report.SliceWriter;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.PauseTolerantClock;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.FenceResult;
import io.leasefs.protocol.wire.FenceResults;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.ReplicaChanges;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ServerHeartbeat;
import io.leasefs.protocol.wire.ServerUsage;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection to one metadata server.
 *
 * <p>It queues the ids of changed chunks, and reads their state when it sends them, so that a slow receiver gets only
 * the latest state. No other message is sent while a change is queued; results, digests and slices therefore never
 * precede the changes that they reflect. A routine change waits for the next message, which is usually a heartbeat. A connection whose queues overflow closes, and the next one starts anew.
 *
 * <p>Only the hello is sent before the peer has answered. Describing every open replica takes milliseconds of the loop,
 * and the attempts to reach a failed peer would repeat that several times per second.
 */
final class ReportConnection implements ConnectionListener<ReportCommand> {
    private static final int MAX_ITEMS_PER_MESSAGE = 512;
    private static final Duration STEP_DELAY = Duration.ofMillis(1);
    private static final int MAX_QUEUED_COUNT = 1 << 17;
    private static final Duration BATCH_DELAY = Duration.ofMillis(10);

    /** Ends a message of fence results. It leaves room for one more result of a heavily damaged replica. */
    private static final int TARGET_RESULT_BYTES = Protocols.MAX_MESSAGE_BYTES / 4;

    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);

    /**
     * The timeout for a silent peer whose host is reachable. It is long, because after a pause of the peer every new
     * connection would start with a full report.
     */
    private static final Duration REACHABLE_SILENCE_TIMEOUT = Duration.ofSeconds(60);

    private final ReportService service;
    private final PauseTolerantClock clock;
    private final ReplicaTable table;
    private final Consumer<String> closeHandler;
    private final Connection<ReportMessage> connection;
    private final SequencedSet<ChunkId> changedChunkIds = new LinkedHashSet<>();
    private final Queue<FenceResult> fenceResults = new ArrayDeque<>();
    private final Queue<ReportMessage.Builder> queuedMessages = new ArrayDeque<>();
    private final List<String> otherMemberAddresses;
    private final HeartbeatSchedule heartbeats;
    private String memberAddress = "";
    private @Nullable LeaderTerm acknowledgedTerm;

    private @Nullable ChunkId lastSlicedChunkId;
    private int maxChangedCount = MAX_QUEUED_COUNT;
    private long pulledSliceCount;
    private long lastReceiveNanos;
    private boolean isLastSliceSent;
    private boolean isSendScheduled;
    private boolean hasReceived;
    private boolean isClosed;

    /** @param closeHandler gets the reason when the connection ends */
    ReportConnection(ReportService service, String address, Consumer<String> closeHandler) {
        this.service = service;
        this.clock = new PauseTolerantClock(service.loop, Protocols.REPORT_HEARTBEAT_INTERVAL.toNanos());
        this.table = service.table;
        this.heartbeats = new HeartbeatSchedule(service.loop.getRandom());
        this.closeHandler = closeHandler;
        this.connection = service.network.connect(Protocols.REPORT, address, service.loop, this);
        this.otherMemberAddresses = service.listConnectedMembers(address);
        sendMessage(ReportMessage.newBuilder()
                .setHello(service.describeServer().toBuilder().addAllConnectedMemberAddresses(otherMemberAddresses)));
    }

    /** Returns the address by which the peer has named itself, or an empty string. */
    String getMemberAddress() {
        return memberAddress;
    }

    /** Returns whether the peer was already connected under another address. */
    boolean isDuplicate() {
        return otherMemberAddresses.contains(memberAddress);
    }

    boolean isLastSliceSent() {
        return isLastSliceSent;
    }

    boolean hasReceived() {
        return hasReceived;
    }

    long getMaxReconnectDelayNanos() {
        return heartbeats.getMaxReconnectDelayNanos();
    }

    void queueChange(ChunkId chunkId, boolean isRoutine) {
        if (hasReceived && !isClosed) {
            changedChunkIds.add(chunkId);
            if (!isRoutine || !heartbeats.carriesChanges() || changedChunkIds.size() >= MAX_ITEMS_PER_MESSAGE) {
                scheduleSend(BATCH_DELAY);
            }
        }
    }

    /** Sends the routine changes without waiting for a heartbeat. */
    void expediteChanges() {
        if (!changedChunkIds.isEmpty() && !isClosed) {
            scheduleSend(BATCH_DELAY);
        }
    }

    void queueFenceResult(FenceResult result) {
        if (!isClosed) {
            fenceResults.add(result);
            scheduleSend(BATCH_DELAY);
        }
    }

    void queueMessage(ReportMessage.Builder message) {
        if (!isClosed) {
            queuedMessages.add(message);
            scheduleSend(BATCH_DELAY);
        }
    }

    /** See {@link HeartbeatSchedule#addTick}. */
    void addTick(ServerHeartbeat activity, ServerUsage usage) {
        Duration timeout = connection.detectsUnreachableHost() ? REACHABLE_SILENCE_TIMEOUT : SILENCE_TIMEOUT;
        if (clock.getNanos() - lastReceiveNanos > timeout.toNanos()) {
            close("it left heartbeats unanswered for " + timeout.toSeconds() + " s");
            return;
        }
        heartbeats.addTick(activity, usage);
        if (heartbeats.isDue()) {
            sendQueued();
        }
    }

    /** Sends the queued changes and a heartbeat, also above the high watermark, so that later changes follow it. */
    void sendUsageNow() {
        if (hasReceived && !isClosed) {
            while (!changedChunkIds.isEmpty()) {
                sendChanges();
            }
            sendHeartbeat(ReportMessage.newBuilder());
        }
    }

    /** Queues {@code term_accepted}, unless this connection already has for {@code term}. */
    void acknowledgeTerm(LeaderTerm term) {
        if (!term.equals(acknowledgedTerm)) {
            acknowledgedTerm = term;
            queueMessage(ReportMessage.newBuilder().setTermAccepted(term));
        }
    }

    @Override
    public void onMessage(ReportCommand command, ByteBuf payload) {
        if (!command.getMemberAddress().isEmpty()) {
            memberAddress = command.getMemberAddress();
            if (isDuplicate()) {
                close("it is another address of " + memberAddress);
            }
            return;
        }
        if (!hasReceived) {
            startReport();
        }
        lastReceiveNanos = clock.getNanos();
        heartbeats.recordCommand(command);
        if (command.hasMembership()) {
            service.updateMembership(command.getMembership());
        }
        if (command.hasTerm()) {
            service.commandProcessor.processCommand(this, command);
        }
        if (command.getPullSliceCount() != 0) {
            pulledSliceCount += Integer.toUnsignedLong(command.getPullSliceCount());
            sendQueued();
        }
    }

    @Override
    public void onWritable() {
        sendQueued();
    }

    @Override
    public void onClose(Failure cause) {
        close(cause.getMessage());
    }

    private void startReport() {
        hasReceived = true;
        changedChunkIds.addAll(table.listNonCurrentChunkIds());
        maxChangedCount += changedChunkIds.size();
        sendChanges();
        scheduleSend(STEP_DELAY);
    }

    private void scheduleSend(Duration delay) {
        if (changedChunkIds.size() > maxChangedCount
                || fenceResults.size() + queuedMessages.size() > MAX_QUEUED_COUNT) {
            close("its report queue overflowed");
        } else if (!isSendScheduled) {
            isSendScheduled = true;
            service.loop.schedule(delay.toNanos(), () -> {
                isSendScheduled = false;
                sendQueued();
            });
        }
    }

    private void sendQueued() {
        while (hasReceived && !isClosed && connection.isWritable()) {
            if (canSendChangesWithHeartbeat()) {
                sendHeartbeat(ReportMessage.newBuilder().setChanges(takeChanges()));
            } else if (!changedChunkIds.isEmpty()) {
                sendChanges();
                if (!changedChunkIds.isEmpty()) {
                    // Packets are served between the steps of a long report.
                    scheduleSend(STEP_DELAY);
                    return;
                }
            } else if (!queuedMessages.isEmpty()) {
                sendMessage(queuedMessages.remove());
            } else if (!fenceResults.isEmpty()) {
                sendFenceResults();
            } else if (heartbeats.isDue()) {
                sendHeartbeat(ReportMessage.newBuilder());
            } else if (pulledSliceCount > 0 && !isLastSliceSent) {
                sendSlice();
            } else {
                return;
            }
        }
    }

    /** A heartbeat must not precede the result of a copy that it no longer lists as running. */
    private boolean canSendChangesWithHeartbeat() {
        return heartbeats.isDue()
                && heartbeats.carriesChanges()
                && queuedMessages.isEmpty()
                && !changedChunkIds.isEmpty()
                && changedChunkIds.size() <= MAX_ITEMS_PER_MESSAGE;
    }

    private void sendChanges() {
        sendMessage(ReportMessage.newBuilder().setChanges(takeChanges()));
    }

    private ReplicaChanges takeChanges() {
        ReplicaChanges.Builder changes = ReplicaChanges.newBuilder();
        while (!changedChunkIds.isEmpty() && changes.getReplicasCount() < MAX_ITEMS_PER_MESSAGE) {
            changes.addReplicas(table.describeReplica(changedChunkIds.removeFirst()));
        }
        return changes.build();
    }

    private void sendFenceResults() {
        FenceResults.Builder results = FenceResults.newBuilder();
        int resultBytes = 0;
        while (!fenceResults.isEmpty()
                && results.getResultsCount() < MAX_ITEMS_PER_MESSAGE
                && resultBytes < TARGET_RESULT_BYTES) {
            resultBytes += fenceResults.element().getSerializedSize();
            results.addResults(fenceResults.remove());
        }
        sendMessage(ReportMessage.newBuilder().setFenceResults(results));
    }

    private void sendHeartbeat(ReportMessage.Builder message) {
        sendMessage(message.setHeartbeat(
                heartbeats.createHeartbeat(service.describeUsage()).setSealedDigest(table.getSealedDigest())));
    }

    private void sendSlice() {
        pulledSliceCount--;
        List<SealedReplica> replicas = table.listCurrentReplicas(lastSlicedChunkId, service.sliceReplicaCount);
        isLastSliceSent = replicas.size() < service.sliceReplicaCount;
        var slice = new SliceWriter();
        for (SealedReplica replica : replicas) {
            ChunkId chunkId = replica.getChunkId();
            slice.addReplica(chunkId.fileId(), chunkId.chunkIndex(), replica.getVersion());
            lastSlicedChunkId = chunkId;
        }
        sendMessage(ReportMessage.newBuilder().setSlice(slice.buildSlice(isLastSliceSent)));
    }

    private void sendMessage(ReportMessage.Builder message) {
        connection.send(message.setSeenPosition(service.volumes.getState().seenPosition())
                .build());
    }

    void close(String reason) {
        if (!isClosed) {
            isClosed = true;

            connection.close();
            closeHandler.accept(reason);
        }
    }
}
