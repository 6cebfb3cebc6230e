package io.leasefs.metadata.rpc;

import io.leasefs.metadata.log.EditLog;
import io.leasefs.metadata.log.Responses;
import io.leasefs.protocol.Memberships;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One client's connection. It stops reading while too many calls are pending, the client does not read, or other connections have their turn. */
public final class ClientConnection implements ConnectionListener<MetadataRequest> {
    private static final int MAX_PENDING_CALLS = 4096;

    /**
     * The limit on pending calls whose response may have hundreds of kilobytes. It is needed because all calls that
     * share a read barrier are answered at once.
     */
    private static final int MAX_RUNNING_PAGE_CALLS = 64;

    private final Connection<MetadataResponse> connection;
    private final EditLog editLog;
    private final BiConsumer<MetadataRequest, Consumer<MetadataResponse>> requestHandler;
    private final Set<ClientConnection> refusedConnections;
    private final MembershipAnnouncer membershipAnnouncer;
    private final Runnable closeListener;
    private final RequestScheduler scheduler;
    private final RequestScheduler.Share share;
    private final ClientLoadMeter loadMeter;
    private final ClientLoadMeter.Caller caller;
    private final Queue<MetadataRequest> queuedPageCalls = new ArrayDeque<>();
    private Membership announcedMembership = Membership.getDefaultInstance();
    private int pendingCallCount;
    private int pendingEditCount;
    private int runningPageCallCount;
    private boolean isStartingPageCalls;
    private boolean isReadEnabled = true;
    private boolean isThrottled;
    private boolean isClosed;

    /**
     * Creates the listener of {@code connection}.
     *
     * @param refusedConnections holds this connection from a refused ping until it closes
     * @param requestHandler answers each request exactly once, inline or later
     */
    public ClientConnection(
            Connection<MetadataResponse> connection,
            EditLog editLog,
            Set<ClientConnection> refusedConnections,
            MembershipAnnouncer membershipAnnouncer,
            RequestScheduler scheduler,
            ClientLoadMeter loadMeter,
            Runnable closeListener,
            BiConsumer<MetadataRequest, Consumer<MetadataResponse>> requestHandler) {
        this.connection = connection;
        this.editLog = editLog;
        this.refusedConnections = refusedConnections;
        this.membershipAnnouncer = membershipAnnouncer;
        this.closeListener = closeListener;
        this.scheduler = scheduler;
        share = scheduler.new Share(this::updateReadState);
        this.loadMeter = loadMeter;
        caller = loadMeter.new Caller();
        this.requestHandler = requestHandler;
    }

    @Override
    public void onMessage(MetadataRequest message, ByteBuf payload) {
        MetadataRequest request = unwrapRequest(message);
        long callId = request.getCallId();
        pendingCallCount++;
        share.recordRequest();
        caller.recordRequest();
        Failure sizeFailure = Protocols.findSizeFailure(request);
        if (sizeFailure != null) {
            sendResponse(callId, Responses.wrapFailure(sizeFailure));
        } else if (request.hasList()
                || request.hasListFootage()
                || request.hasListChunks()
                || request.hasListTrash()
                || request.hasGetStatus()) {
            queuedPageCalls.add(request);
            startPageCalls();
        } else {
            boolean isPing = request.hasPing();
            int editCount = request.hasEdit() ? 1 : 0;
            pendingEditCount += editCount;
            if (isPing) {
                membershipAnnouncer.addConnection(this);
            }
            requestHandler.accept(request, response -> {
                pendingEditCount -= editCount;
                if (isPing && response.hasFailure()) {
                    refusedConnections.add(this);
                }
                sendResponse(callId, response);
            });
        }
        updateReadState();
    }

    /** A client of release 0.3.0 nests some requests in {@code extended_request}. */
    private static MetadataRequest unwrapRequest(MetadataRequest message) {
        return message.hasExtendedRequest()
                ? message.getExtendedRequest().toBuilder()
                        .setCallId(message.getCallId())
                        .setToken(message.getToken())
                        .build()
                : message;
    }

    @Override
    public void onWritable() {
        startPageCalls();
        updateReadState();
    }

    /** A session outlives its connections, and the connection drops the responses of the pending calls. */
    @Override
    public void onClose(Failure cause) {
        isClosed = true;
        caller.close();
        setThrottled(false);
        queuedPageCalls.clear();
        refusedConnections.remove(this);
        membershipAnnouncer.removeConnection(this);
        closeListener.run();
    }

    /** Tells the client that this server leads now, which spares it polling. */
    public void announceElection(long term) {
        connection.send(MetadataResponse.newBuilder()
                .setCallId(Protocols.ELECTION_CALL_ID)
                .setLeaderTerm(term)
                .build());
    }

    /**
     * Sends nothing before the first response, which a connection for a single call would take it for. Each new leader logs the
     * same members again, and announcing that would double the packets of a failover.
     */
    void announceMembership(Membership membership) {
        if (!announcedMembership.equals(Membership.getDefaultInstance())
                && !Memberships.listAddresses(announcedMembership).equals(Memberships.listAddresses(membership))) {
            announcedMembership = membership;
            connection.send(MetadataResponse.newBuilder()
                    .setCallId(Protocols.MEMBERSHIP_CALL_ID)
                    .setMembership(membership)
                    .build());
        }
    }

    private void startPageCalls() {
        // A call that is answered inline returns here.
        if (isStartingPageCalls) {
            return;
        }
        isStartingPageCalls = true;
        while (runningPageCallCount < MAX_RUNNING_PAGE_CALLS && connection.isWritable() && !queuedPageCalls.isEmpty()) {
            MetadataRequest request = queuedPageCalls.remove();
            runningPageCallCount++;
            requestHandler.accept(request, response -> {
                runningPageCallCount--;
                sendResponse(request.getCallId(), response);
                startPageCalls();
            });
        }
        isStartingPageCalls = false;
    }

    private void sendResponse(long callId, MetadataResponse response) {
        MetadataResponse.Builder message =
                response.toBuilder().setCallId(callId).setPingIntervalMillis(loadMeter.getPingIntervalMillis());
        if (response.getFailure().getCode() == ErrorCode.NOT_LEADER) {
            message.setLeaderAddress(editLog.getLeaderAddress());
        }
        Membership membership = editLog.getMembership();
        if (!membership.equals(announcedMembership)) {
            announcedMembership = membership;
            message.setMembership(membership);
        }
        connection.send(limitSize(message.build()));
        pendingCallCount--;
        updateReadState();
    }

    /** An oversized message would fail the connection, with all of its calls, and the client would repeat the call. */
    private static MetadataResponse limitSize(MetadataResponse message) {
        if (message.getSerializedSize() <= Protocols.MAX_MESSAGE_BYTES) {
            return message;
        }
        MetadataResponse.Builder failure = MetadataResponse.newBuilder()
                .setCallId(message.getCallId())
                .setFailure(LeaseFsException.createFailure(
                        ErrorCode.IO_ERROR,
                        "the response has %d bytes, and the limit is %d",
                        message.getSerializedSize(),
                        Protocols.MAX_MESSAGE_BYTES));
        return (message.hasMembership() ? failure.setMembership(message.getMembership()) : failure).build();
    }

    private void updateReadState() {
        boolean shouldRead =
                pendingCallCount < MAX_PENDING_CALLS && share.mayRead(pendingEditCount) && connection.isWritable();
        // A client that does not read its responses may be dead.
        setThrottled(!shouldRead && connection.isWritable() && !isClosed);
        if (shouldRead != isReadEnabled) {
            isReadEnabled = shouldRead;
            connection.setReadEnabled(shouldRead);
        }
    }

    private void setThrottled(boolean isNowThrottled) {
        if (isNowThrottled != isThrottled) {
            isThrottled = isNowThrottled;
            scheduler.setThrottled(connection, isThrottled);
        }
    }
}
