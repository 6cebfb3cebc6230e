package io.leasefs.metadata.report;

import com.google.common.base.Suppliers;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import io.leasefs.metadata.location.SliceCursor;
import io.leasefs.metadata.location.SliceQueue;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.work.WorkQueue;
import io.leasefs.protocol.ChunkId;
import io.leasefs.protocol.LogOrders;
import io.leasefs.protocol.report.HeartbeatSchedule;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.CommittedFlushes;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.ReplicaReport;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.protocol.wire.ServerHello;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the report streams, on followers as on the leader.
 *
 * <p>One server's messages are applied in order, and each only once the log has reached its position. Slices run on the
 * worker pool, one per server at a time, so different servers' full reports are applied in parallel. A server counts as
 * responsive as soon as a message arrives. Any inconsistency closes the connection, and the server reports again from
 * nothing.
 *
 * <p>The exception is a full report at a follower, which is applied <em>early</em>, so that it overlaps with the replay
 * of the log. A replica whose seal is not applied yet is tracked until it is. A slice with many of those is aborted,
 * and applied again once the log has reached its position.
 */
public final class ReportReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(ReportReceiver.class);

    /** A server is silent once its heartbeat is this late. */
    private static final long MAX_HEARTBEAT_DELAY_NANOS = 1_500_000_000L;

    /** This timeout is far longer than the time that a commit needs to reach a healthy follower. */
    private static final long MAX_LOG_LAG_NANOS = 1_000_000_000L;

    private static final long CONNECTION_TIMEOUT_NANOS = 30_000_000_000L;

    /** Above this many held bytes a connection is no longer read. */
    private static final long MAX_HELD_BYTES = 1 << 20;

    private static final long HELD_MESSAGE_OVERHEAD_BYTES = 256;
    private static final int MAX_EARLY_UNMATCHED_COUNT = 256;

    /** A message with more replicas waits for a turn of the loop of its own. A building that returns sends a million at once. */
    private static final int MAX_INLINE_REPLICA_COUNT = 64;

    private final SliceQueue sliceQueue;
    private final MetadataState state;
    private final ServerDirectory directory;
    private final ReplicaIndex replicas;

    /** The streams whose first held message waits for the log, in the order of that message's position. */
    private final SetMultimap<LogPosition, ReportStream> streamsAwaitingLog = MultimapBuilder.treeKeys(
                    LogOrders.POSITION_ORDER)
            .linkedHashSetValues()
            .build();

    private final WorkQueue<ReportStream> streamsAwaitingTurn;
    private final SlicePuller slicePuller = new SlicePuller();
    private ReportListener listener = ReportListener.FOLLOWER;
    private Consumer<CommittedFlushes> flushObserver = _ -> {};
    private Supplier<Membership> membershipSource = Membership::getDefaultInstance;
    private Supplier<String> ownAddressSource = () -> "";
    private long nowNanos;

    /** The first reported position that was ahead of the log since the log last reached this field. */
    private LogPosition awaitedPosition = LogPosition.getDefaultInstance();

    private long awaitedSinceNanos;
    private boolean isClosed;

    public ReportReceiver(
            EventLoop loop,
            Executor workerPool,
            MetadataState state,
            ServerDirectory directory,
            ReplicaIndex replicas) {
        this.sliceQueue = new SliceQueue(loop, workerPool, replicas.locations);
        this.state = state;
        this.directory = directory;
        this.replicas = replicas;
        streamsAwaitingTurn = new WorkQueue<>(loop, 1, stream -> drainMessages(stream, true));
    }

    public void setMembershipSource(Supplier<Membership> source, Supplier<String> addressSource) {
        membershipSource = source;
        ownAddressSource = Suppliers.memoize(addressSource::get);
    }

    /** Unlike the listener, {@code observer} does not change with the leadership. */
    public void observeFlushes(Consumer<CommittedFlushes> observer) {
        flushObserver = observer;
    }

    /** Sets the listener, and tells it of the open streams and of the positions that they wait for. */
    public void setListener(ReportListener newListener) {
        listener = newListener;
        for (ServerState server : directory.getServers()) {
            ReportStream stream = server.getStream();
            if (stream.isOpen) {
                checkPosition(stream);
                listener.onStreamOpened(stream);
            }
        }
    }

    public ConnectionListener<ReportMessage> acceptConnection(Connection<ReportCommand> connection) {
        return new ConnectionListener<>() {
            private @Nullable ReportStream stream;

            @Override
            public void onMessage(ReportMessage message, ByteBuf payload) {
                String violation = ReportValidator.findViolation(message, stream == null);
                if (violation != null || isClosed) {
                    if (violation != null) {
                        LOG.warn("Closing a report connection: {}", violation);
                    }
                    closeConnection();
                } else if (stream == null) {
                    stream = openStream(connection, message);
                } else {
                    receiveMessage(stream, message);
                }
            }

            @Override
            public void onClose(Failure cause) {
                closeConnection();
            }

            private void closeConnection() {
                if (stream == null) {
                    connection.close();
                } else {
                    closeStream(stream);
                }
            }
        };
    }

    /** Applies the messages that waited for the log. */
    public void releaseHeldMessages() {
        while (!streamsAwaitingLog.isEmpty()) {
            LogPosition position = streamsAwaitingLog.keySet().iterator().next();
            if (isAhead(position)) {
                return;
            }
            streamsAwaitingLog.removeAll(position).forEach(this::drainMessages);
        }
    }

    /** Returns whether the state lacks a position that a chunk server reported over {@link #MAX_LOG_LAG_NANOS} ago. */
    public boolean isLogBehind() {
        return isAhead(awaitedPosition) && nowNanos - awaitedSinceNanos > MAX_LOG_LAG_NANOS;
    }

    /** Detects silent servers. The caller caps {@code elapsedNanos}, so that its own pause is not their silence. */
    public void advanceClock(long elapsedNanos) {
        nowNanos += elapsedNanos;
        for (ServerState server : directory.getServers()) {
            ReportStream stream = server.getStream();
            long silenceNanos = nowNanos - stream.lastMessageNanos;
            if (silenceNanos > CONNECTION_TIMEOUT_NANOS) {
                closeStream(stream);
            } else if (silenceNanos > stream.heartbeatIntervalNanos + MAX_HEARTBEAT_DELAY_NANOS) {
                directory.setResponsive(server, false);
            }
        }
        directory.retireStreams();
        slicePuller.expirePulls(nowNanos);
    }

    public void close() {
        isClosed = true;
        directory.getServers().forEach(server -> closeStream(server.getStream()));
    }

    private @Nullable ReportStream openStream(Connection<ReportCommand> connection, ReportMessage message) {
        ServerHello hello = message.getHello();
        ServerState server = directory.findServer(hello.getEndpoint().getStorageId());
        if (server != null && server.getStream().isOpen) {
            // The chunk server may know this member under two addresses.
            String ownAddress = ownAddressSource.get();
            connection.send(
                    ReportCommand.newBuilder().setMemberAddress(ownAddress).build());
            if (hello.getConnectedMemberAddressesList().contains(ownAddress)) {
                // The chunk server closes this second connection.
                return null;
            }
        }
        if (server != null) {
            closeStream(server.getStream());
        }
        ReportStream stream = directory.openStream(connection, hello);
        if (stream == null) {
            LOG.warn("Refusing the report of chunk server {}: all stream slots are in use", hello.getName());
            connection.close();
            return null;
        }
        receiveMessage(stream, message);
        if (isAhead(stream.seenPosition)) {
            // The first pull may wait for the log, and the server sends no heartbeat until it has an answer.
            answerHeartbeat(stream);
        }
        listener.onStreamOpened(stream);
        return stream;
    }

    private void receiveMessage(ReportStream stream, ReportMessage message) {
        stream.lastMessageNanos = nowNanos;
        directory.setResponsive(stream.getServer(), true);
        stream.seenPosition = message.getSeenPosition();
        checkPosition(stream);
        if (message.hasHeartbeat()) {
            directory.updateUsage(stream.getServer(), message.getHeartbeat().getUsage());
            message.getHeartbeat().getActiveLeasesList().forEach(listener::onLeaseActive);
            flushObserver.accept(message.getHeartbeat().getFlushes());
            stream.heartbeatIntervalNanos = TimeUnit.MILLISECONDS.toNanos(
                    HeartbeatSchedule.clampIntervalMillis(message.getHeartbeat().getIntervalMillis()));
        }
        stream.heldMessages.add(message);
        updateHeldBytes(stream, computeHeldBytes(message));
        drainMessages(stream);
        // The commands that the changes have caused share the packet of the answer, as does TCP's acknowledgement.
        if (message.hasHeartbeat() && stream.isOpen) {
            listener.onHeartbeat(stream);
            if (stream.isWritable()) {
                answerHeartbeat(stream);
            }
        }
    }

    private void answerHeartbeat(ReportStream stream) {
        stream.answerHeartbeat(membershipSource.get(), directory.getTiming().getInterval());
    }

    private void checkPosition(ReportStream stream) {
        if (isAhead(stream.seenPosition)) {
            if (!isAhead(awaitedPosition)) {
                awaitedPosition = stream.seenPosition;
                awaitedSinceNanos = nowNanos;
            }
            listener.onPositionAhead(stream, stream.seenPosition);
        }
    }

    private boolean isAhead(LogPosition position) {
        return LogOrders.POSITION_ORDER.compare(position, state.getAppliedPosition()) > 0;
    }

    private void drainMessages(ReportStream stream) {
        drainMessages(stream, false);
    }

    private void drainMessages(ReportStream stream, boolean hasOwnTurn) {
        boolean mayApplyLargeMessage = hasOwnTurn;
        while (!stream.getServer().isSliceInFlight && !stream.heldMessages.isEmpty()) {
            LogPosition position = stream.heldMessages.element().getSeenPosition();
            if (isAhead(position)) {
                if (!canApplyEarly(stream, position)) {
                    streamsAwaitingLog.put(position, stream);
                    return;
                }
                streamsAwaitingLog.remove(position, stream);
            }
            if (stream.heldMessages.element().getChanges().getReplicasCount() > MAX_INLINE_REPLICA_COUNT) {
                if (!mayApplyLargeMessage) {
                    streamsAwaitingTurn.addItem(stream);
                    return;
                }
                mayApplyLargeMessage = false;
            }
            ReportMessage message = stream.heldMessages.remove();
            updateHeldBytes(stream, -computeHeldBytes(message));
            applyMessage(stream, message);
        }
    }

    /** An empty state confirms no replica, and an image is about to replace it. */
    private boolean canApplyEarly(ReportStream stream, LogPosition position) {
        return listener.equals(ReportListener.FOLLOWER)
                && !stream.isReportComplete
                && !stream.hasAbortedSlice
                && state.getAppliedIndex() > 0
                && position.getGeneration() == state.getIdAllocator().getGeneration()
                && replicas.hasRoomForEarlyReports();
    }

    private static long computeHeldBytes(ReportMessage message) {
        return HELD_MESSAGE_OVERHEAD_BYTES + message.getSerializedSize();
    }

    private static void updateHeldBytes(ReportStream stream, long byteCountChange) {
        boolean wasReadEnabled = stream.heldByteCount <= MAX_HELD_BYTES;
        stream.heldByteCount += byteCountChange;
        if (wasReadEnabled != (stream.heldByteCount <= MAX_HELD_BYTES)) {
            stream.connection.setReadEnabled(!wasReadEnabled);
        }
    }

    private void applyMessage(ReportStream stream, ReportMessage message) {
        switch (message.getBodyCase()) {
            case CHANGES -> applyReports(stream, message.getChanges().getReplicasList());
            case SLICE -> startSlice(stream, message);
            case TERM_ACCEPTED -> stream.acceptedTerm = message.getTermAccepted();
            case TERM_REJECTED -> listener.onTermRejected(stream, message.getTermRejected());
            case FENCE_RESULTS -> listener.onFenceResults(stream, message.getFenceResults());
            case COPY_RESULT -> listener.onCopyResult(message.getCopyResult());
            case SCAN_RESULT -> listener.onScanResult(message.getScanResult());
            case HELLO -> slicePuller.requestSlice(stream, 0);
            case BODY_NOT_SET -> {}
        }
        if (message.hasHeartbeat() && stream.isOpen) {
            replicas.pendingReports.recordHeartbeat(stream, message.getSeenPosition());
            if (stream.isReportComplete && message.getHeartbeat().getSealedDigest() != stream.sealedDigest) {
                rejectStream(stream, "its sealed_digest differs from the digest of its reported replicas");
            }
        }
    }

    private void applyReports(ReportStream stream, List<ReplicaReport> reports) {
        for (ReplicaReport report : reports) {
            switch (replicas.applyReport(stream, report)) {
                // A command that fails is answered by the same report. Reacting to it would repeat the command at once.
                case NONE, CREATED -> {}
                case CHANGED ->
                    listener.onReplicaReported(
                            stream, new ChunkId(report.getFileId(), report.getChunkIndex()), report.getState());
                case REFUSED -> {
                    rejectStream(stream, "the limit of unsealed, stale and corrupt replicas is reached");
                    return;
                }
            }
        }
    }

    private void startSlice(ReportStream stream, ReportMessage message) {
        stream.getServer().isSliceInFlight = true;
        slicePuller.recordArrival(stream);
        LogPosition position = message.getSeenPosition();
        SliceCursor cursor = sliceQueue.createCursor(
                message.getSlice(), stream.slot, isAhead(position) ? MAX_EARLY_UNMATCHED_COUNT : Integer.MAX_VALUE);
        sliceQueue.submitSlice(cursor, () -> finishSlice(stream, position, cursor));
    }

    private void finishSlice(ReportStream stream, LogPosition position, SliceCursor cursor) {
        ServerState server = stream.getServer();
        server.isSliceInFlight = false;
        slicePuller.finishPull(stream);
        if (cursor.isMalformed()) {
            rejectStream(stream, "a slice has an invalid varint or a chunk index above 2^31 - 1");
        }
        stream.sealedDigest ^= cursor.getDigestChange();
        if (stream.isOpen && cursor.isAborted()) {
            // Recording a replica again changes neither the table nor the digest.
            stream.hasAbortedSlice = true;
            ReportMessage message = ReportMessage.newBuilder()
                    .setSeenPosition(position)
                    .setSlice(cursor.copySlice())
                    .build();
            stream.heldMessages.addFirst(message);
            updateHeldBytes(stream, computeHeldBytes(message));
        } else if (stream.isOpen) {
            applyReports(stream, cursor.getUnmatchedReplicas());
            continueReport(stream, cursor.isLast(), cursor.getFileId());
        }
        sliceQueue.releaseCursor(cursor, slicePuller.getPullCount());
        drainMessages(server.getStream());
    }

    private void continueReport(ReportStream stream, boolean wasLastSlice, long lastSlicedFileId) {
        if (stream.isOpen && wasLastSlice) {
            stream.isReportComplete = true;
            listener.onReportComplete();
        } else if (stream.isOpen) {
            slicePuller.requestSlice(stream, lastSlicedFileId);
        }
    }

    private void rejectStream(ReportStream stream, String reason) {
        LOG.warn(
                "Closing the report connection of chunk server {}: {}",
                stream.getServer().getHello().getName(),
                reason);
        closeStream(stream);
    }

    private void closeStream(ReportStream stream) {
        if (!stream.isOpen) {
            return;
        }
        if (!stream.heldMessages.isEmpty()) {
            streamsAwaitingLog.remove(stream.heldMessages.element().getSeenPosition(), stream);
        }
        directory.closeStream(stream);
        replicas.pendingReports.removeStream(stream, listener::onFirstReportLost);
        listener.onStreamClosed(stream);
        slicePuller.finishPull(stream);
    }
}
