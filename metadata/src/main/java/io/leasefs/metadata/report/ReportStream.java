package io.leasefs.metadata.report;

import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * One report connection of one chunk server. It outlives the connection: the replicas that it reported are presumed
 * to exist until it is retired, which happens when a later stream has delivered a full report or the server is
 * declared dead or removed.
 */
public final class ReportStream {
    /** More frequent heartbeats are not all answered. A chunk server tolerates 10 s without an answer. */
    private static final long ANSWER_INTERVAL_NANOS = 2_000_000_000L;

    final Connection<ReportCommand> connection;

    /** Messages that wait for the log to reach their position, or for a slice to be applied. */
    final Deque<ReportMessage> heldMessages = new ArrayDeque<>();

    long heldByteCount;
    int slot = SlotTable.NO_SLOT;
    long sealedDigest;
    long lastSlicedFileId;
    long lastMessageNanos;

    /** The interval that the last heartbeat has stated. */
    long heartbeatIntervalNanos = Protocols.REPORT_HEARTBEAT_INTERVAL.toNanos();

    boolean isOpen = true;
    boolean isRetired;
    boolean isReportComplete;
    boolean hasAbortedSlice;
    LogPosition seenPosition = LogPosition.getDefaultInstance();
    LeaderTerm acceptedTerm = LeaderTerm.getDefaultInstance();

    /** Sealed replicas of unknown chunks that exceeded the limit of the tracked replicas. */
    long untrackedReplicaCount;

    /** Both belong to the {@link EmptyReplicaTable}. */
    int emptyReplicaCount;

    int emptyReplicaStreamNumber;

    private final ServerState server;

    private long nanosUntilAnswer;
    private Duration announcedInterval = Duration.ZERO;
    private Membership announcedMembership = Membership.getDefaultInstance();

    ReportStream(Connection<ReportCommand> connection, ServerState server) {
        this.connection = connection;
        this.server = server;
    }

    public ServerState getServer() {
        return server;
    }

    public long getStorageId() {
        return server.getStorageId();
    }

    public boolean isOpen() {
        return isOpen;
    }

    /** Returns whether the connection is open and has recently delivered a message. */
    public boolean isResponsive() {
        return isOpen && server.isResponsive();
    }

    /**
     * Returns whether this stream shows the server's whole inventory, after the effects of all commands of terms
     * below {@code term}.
     */
    public boolean isCaughtUp(LeaderTerm term) {
        return isResponsive() && isReportComplete && acceptedTerm.equals(term);
    }

    public LogPosition getSeenPosition() {
        return seenPosition;
    }

    public boolean isReportComplete() {
        return isReportComplete;
    }

    public boolean hasAcceptedTerm(LeaderTerm term) {
        return acceptedTerm.equals(term);
    }

    public long getUntrackedReplicaCount() {
        return untrackedReplicaCount;
    }

    boolean isWritable() {
        return isOpen && connection.isWritable();
    }

    void answerHeartbeat(Membership membership, Duration interval) {
        ReportCommand.Builder answer = ReportCommand.newBuilder();
        if (!membership.equals(announcedMembership)) {
            announcedMembership = membership;
            answer.setMembership(membership);
        }
        if (!interval.equals(announcedInterval)) {
            announcedInterval = interval;
            answer.setHeartbeatIntervalMillis((int) interval.toMillis());
        }
        nanosUntilAnswer -= heartbeatIntervalNanos;
        if (nanosUntilAnswer <= 0 || answer.hasMembership() || answer.getHeartbeatIntervalMillis() != 0) {
            nanosUntilAnswer = ANSWER_INTERVAL_NANOS;
            sendCommand(answer.build());
        }
    }

    void sendCommand(ReportCommand command) {
        connection.send(command);
    }
}
