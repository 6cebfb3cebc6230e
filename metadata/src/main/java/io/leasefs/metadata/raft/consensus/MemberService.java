package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.Connection;
import com.alipay.sofa.jraft.rpc.RpcContext;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.leasefs.metadata.raft.MemberContext;
import io.leasefs.metadata.raft.storage.ImageStore;
import io.leasefs.metadata.raft.transport.MemberMessages;
import io.leasefs.metadata.raft.transport.RestartTracker;
import io.leasefs.metadata.wire.MemberMessage;
import io.leasefs.metadata.wire.ProbeRequest;
import io.leasefs.metadata.wire.ProbeResponse;
import java.io.IOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The gRPC service for requests from other members. It filters them by the vote gate and passes them to JRaft. */
final class MemberService implements AutoCloseable {
    private static final int QUEUE_CAPACITY = 1024;

    // The node's lock can be held across a sync, so no request runs on a network thread.
    private final ExecutorService consensusExecutor;
    // One thread, so that pipelined appends reach the log in the order of their arrival.
    private final ExecutorService appendExecutor;
    // An image installation holds its thread until the download ends.
    private final ExecutorService imageExecutor;
    private final String address;
    private volatile @Nullable RaftMember member;

    MemberService(MemberContext context) {
        address = context.address();
        consensusExecutor = createBoundedExecutor(2, context.createThreadFactory("raft-request"));
        appendExecutor = createBoundedExecutor(1, context.createThreadFactory("raft-append"));
        imageExecutor = new ThreadPoolExecutor(
                0,
                16,
                10,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                context.createThreadFactory("raft-image-request"));
    }

    private static ExecutorService createBoundedExecutor(int threadCount, ThreadFactory threadFactory) {
        return new ThreadPoolExecutor(
                threadCount, threadCount, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(QUEUE_CAPACITY), threadFactory);
    }

    /** Starts to accept requests, which are refused while the member loads its state. */
    void setMember(RaftMember startedMember) {
        member = startedMember;
    }

    ServerServiceDefinition createDefinition() {
        return ServerServiceDefinition.builder(MemberMessages.SERVICE_NAME)
                .addMethod(MemberMessages.EXCHANGE_METHOD, ServerCalls.asyncUnaryCall(this::receiveMessage))
                .build();
    }

    @Override
    public void close() {
        member = null;
        consensusExecutor.shutdown();
        appendExecutor.shutdown();
        imageExecutor.shutdown();
    }

    private void receiveMessage(MemberMessage message, StreamObserver<MemberMessage> observer) {
        // With a handler installed, a response to a cancelled call is dropped instead of throwing.
        ((ServerCallStreamObserver<MemberMessage>) observer).setOnCancelHandler(() -> {});
        RaftMember target = member;
        if (target == null) {
            observer.onError(io.grpc.Status.UNAVAILABLE
                    .withDescription("the member is not running")
                    .asException());
            return;
        }
        target.getRestartTracker().recordRequest(message);
        var reply = new RpcRequestClosure(new ReplyContext(observer, target.getRestartTracker(), address));
        try {
            Message request = MemberMessages.decodeMessage(message);
            MemberMessages.checkRelease(message, "the sender");
            if (message.getMemberAddress().equals(address)) {
                selectExecutor(request).execute(() -> serveRequest(target, request, reply));
            } else {
                reply.sendResponse(createRefusal("the request is not meant for metadata server " + address));
            }
        } catch (IOException | RejectedExecutionException e) {
            reply.run(new Status(RaftError.EREQUEST, "%s", e.getMessage()));
        }
    }

    private ExecutorService selectExecutor(Message request) {
        return switch (request) {
            case InstallSnapshotRequest _, GetFileRequest _ -> imageExecutor;
            case AppendEntriesRequest append when !MemberMessages.isHeartbeat(append) -> appendExecutor;
            default -> consensusExecutor;
        };
    }

    private static void serveRequest(RaftMember member, Message request, RpcRequestClosure reply) {
        try {
            Message response = dispatchRequest(member, request, reply);
            if (response != null) {
                reply.sendResponse(response);
            }
        } catch (RuntimeException e) {
            // JRaft throws on a malformed request, and on any request during its shutdown.
            LoggerFactory.getLogger(MemberService.class)
                    .warn("Cannot serve {}", request.getClass().getSimpleName(), e);
            reply.run(new Status(RaftError.EINTERNAL, "%s", e));
        }
    }

    /** Returns the response, or null if it is sent later through {@code reply}. */
    private static @Nullable Message dispatchRequest(RaftMember member, Message request, RpcRequestClosure reply) {
        if (request instanceof ProbeRequest probe) {
            if (member.getGate().isOpen()) {
                member.recordLogState(probe);
            }
            if (probe.hasCongestion()) {
                member.getCongestionMonitor().recordNotice(probe.getCongestion());
            }
            if (probe.getYieldedTerm() != 0) {
                member.onLeaderYielded(probe.getYieldedTerm());
            }
            if (probe.getExcludedAddress().isEmpty()) {
                return member.answerProbe();
            }
            ProbeResponse.Builder response = member.answerProbe().toBuilder();
            var _ = member.measureRoundTrip(probe.getExcludedAddress())
                    .thenAccept(nanos -> reply.sendResponse(
                            response.setMajorityRoundTripNanos(nanos).build()));
            return null;
        }
        VoteGate gate = member.getGate();
        if (!gate.isOpen()) {
            return createRefusal("the vote gate is closed");
        }
        NodeImpl node = member.getNode();
        long termFloor = gate.getTermFloor();
        return switch (request) {
            // The higher term makes the old leader step down. After a refusal it would retry forever.
            case AppendEntriesRequest append
            when append.getTerm() < termFloor ->
                AppendEntriesResponse.newBuilder()
                        .setSuccess(false)
                        .setTerm(termFloor)
                        .build();
            case AppendEntriesRequest append
            when member.stopIfDiverged(append.getTerm(), append.getPrevLogIndex(), append.getPrevLogTerm())
                    || (append.getEntriesCount() > 0
                            && member.stopIfDiverged(
                                    append.getTerm(),
                                    append.getPrevLogIndex() + 1,
                                    append.getEntries(0).getTerm())) -> createRefusal("this member has diverged");
            // Heartbeats and the first entry of a term have no data, so the member still takes part in elections and
            // reads.
            case AppendEntriesRequest append
            when !append.getData().isEmpty() && member.getAdmissionControl().isLogFull() ->
                createRefusal("the log of this member is full until it has stored an image");
            case AppendEntriesRequest append -> node.handleAppendEntriesRequest(append, reply);
            case InstallSnapshotRequest install
            when install.getTerm() < termFloor -> createRefusal("the term has ended");
            case InstallSnapshotRequest install
            when member.stopIfDiverged(
                    install.getTerm(),
                    install.getMeta().getLastIncludedIndex(),
                    install.getMeta().getLastIncludedTerm()) -> createRefusal("this member has diverged");
            case InstallSnapshotRequest install -> node.handleInstallSnapshot(install, reply);
            case RequestVoteRequest vote
            when !gate.allowsVoteRequest(vote) -> createRefusal("the candidate is below the floor of the vote gate");
            case RequestVoteRequest vote when !vote.getPreVote() -> node.handleRequestVoteRequest(vote);
            // JRaft would grant it whenever one follower lags by an election timeout, though the quorum is intact.
            case RequestVoteRequest _ when node.isLeader(false) -> createRefusal("this member leads");
            case RequestVoteRequest _
            when member.getCongestionMonitor().isLeaderAwaited() -> createRefusal("the leader is congested");
            case RequestVoteRequest preVote -> answerPreVote(node, member.getArbiter(), preVote);
            case TimeoutNowRequest timeoutNow -> node.handleTimeoutNowRequest(timeoutNow, reply);
            case GetFileRequest getFile -> {
                Message response = FileService.getInstance().handleGetFile(getFile, reply);
                if (MemberMessages.isDiskError(response)
                        || (getFile.getOffset() == 0 && getFile.getFilename().equals(ImageStore.IMAGE_FILE))) {
                    member.requestImageVerification();
                }
                yield response;
            }
            case ReadIndexRequest readIndex -> {
                node.handleReadIndexRequest(readIndex, new ReadIndexReply(reply));
                yield null;
            }
            default -> createRefusal("the message is not a request");
        };
    }

    private static Message answerPreVote(NodeImpl node, PreVoteArbiter arbiter, RequestVoteRequest request) {
        Message response = node.handlePreVoteRequest(request);
        if (response instanceof RequestVoteResponse vote
                && vote.getGranted()
                && !arbiter.tryGrantPreVote(
                        request.getServerId(), LogPosition.fromCandidate(request), System.nanoTime())) {
            return createRefusal("this member is a better candidate");
        }
        return response;
    }

    private static Message createRefusal(String reason) {
        return ErrorResponse.newBuilder()
                .setErrorCode(RaftError.EPERM.getNumber())
                .setErrorMsg(reason)
                .build();
    }

    private static final class ReadIndexReply extends RpcResponseClosureAdapter<ReadIndexResponse> {
        private final RpcRequestClosure reply;

        ReadIndexReply(RpcRequestClosure reply) {
            this.reply = reply;
        }

        @Override
        public void run(Status status) {
            if (status.isOk()) {
                reply.sendResponse(getResponse());
            } else {
                reply.run(status);
            }
        }
    }

    private record ReplyContext(StreamObserver<MemberMessage> observer, RestartTracker restartTracker, String address)
            implements RpcContext {
        @Override
        public void sendResponse(Object response) {
            try {
                observer.onNext(restartTracker.encodeMessage((Message) response, address));
                observer.onCompleted();
            } catch (RejectedExecutionException _) {
                // The network is closed. After an exception JRaft would never count an image installation as finished.
            }
        }

        @Override
        public Connection getConnection() {
            throw new UnsupportedOperationException("only JRaft's replicator pipeline needs the connection");
        }

        @Override
        public String getRemoteAddress() {
            // JRaft only logs it.
            return "another member";
        }
    }
}
