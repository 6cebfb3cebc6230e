package io.leasefs.metadata.report;

import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.LogPosition;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.ReportCommand;
import io.leasefs.protocol.wire.ReportMessage;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * One report connection of one chunk server. It outlives the connection: the replicas that it reported are presumed
 * to exist until it is retired, which happens when a later stream has delivered a full report or the server is
 * declared dead or removed.
 */
public final class ReportStream {
    /**
     * Not every heartbeat is answered: a chunk server tolerates 20 unanswered ones, and in a large cluster the answers
     * would be most of all messages.
     */
    private static final int HEARTBEATS_PER_ANSWER = 4;

    final Connection<ReportCommand> connection;

    /** Messages that wait for the log to reach their position, or for a slice to be applied. */
    final Deque<ReportMessage> heldMessages = new ArrayDeque<>();

    long heldByteCount;
    int slot = SlotTable.NO_SLOT;
    long sealedDigest;
    long lastSlicedFileId;
    long lastMessageNanos;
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

    private int heartbeatCount;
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

    void answerHeartbeat(Membership membership) {
        ReportCommand.Builder answer = ReportCommand.newBuilder();
        if (!membership.equals(announcedMembership)) {
            announcedMembership = membership;
            answer.setMembership(membership);
        }
        if (heartbeatCount++ % HEARTBEATS_PER_ANSWER == 0 || answer.hasMembership()) {
            sendCommand(answer.build());
        }
    }

    void sendCommand(ReportCommand command) {
        connection.send(command);
    }
}
