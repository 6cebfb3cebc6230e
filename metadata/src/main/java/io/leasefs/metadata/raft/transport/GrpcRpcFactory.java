package io.leasefs.metadata.raft.transport;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Connects JRaft's JVM-wide transport extension point to the {@link RequestSender} of each member. */
@SPI(priority = 10)
public final class GrpcRpcFactory implements RaftRpcFactory {
    @Override
    public RpcClient createRpcClient(@Nullable ConfigHelper<RpcClient> helper) {
        return new MemberRpcClient();
    }

    @Override
    public RpcServer createRpcServer(Endpoint endpoint, @Nullable ConfigHelper<RpcServer> helper) {
        throw new UnsupportedOperationException("MemberService passes requests to the node directly");
    }

    /** Has no effect: {@link MemberMessages} lists the accepted types. */
    @Override
    public void registerProtobufSerializer(String className, Object... arguments) {}

    @Override
    public boolean isReplicatorPipelineEnabled() {
        return false;
    }

    /**
     * Reports every peer as connected. Otherwise JRaft pings the peer synchronously while it holds the node's lock,
     * and a paused peer delays an election and the new leader's first commit.
     */
    private static final class MemberRpcClient implements RpcClient {
        /**
         * The heartbeats of a ReadIndex round share one closure with one response field. On JRaft's threads, one per
         * peer, an acceptance could overwrite a rejection and count twice.
         */
        private final ExecutorService heartbeatExecutor = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name("raft-heartbeat").factory());

        private volatile @Nullable RequestSender transport;

        @Override
        public boolean init(RpcOptions options) {
            transport = (RequestSender) options;
            return true;
        }

        @Override
        public void invokeAsync(
                Endpoint endpoint,
                Object request,
                @Nullable InvokeContext context,
                InvokeCallback callback,
                long timeoutMillis) {
            Objects.requireNonNull(transport)
                    .sendRequest(endpoint.toString(), (Message) request, timeoutMillis)
                    .whenCompleteAsync(
                            callback::complete,
                            MemberMessages.isHeartbeat((Message) request) ? heartbeatExecutor : callback.executor());
        }

        @Override
        public Object invokeSync(
                Endpoint endpoint, Object request, @Nullable InvokeContext context, long timeoutMillis) {
            throw new UnsupportedOperationException("synchronous request to " + endpoint);
        }

        @Override
        public boolean checkConnection(Endpoint endpoint) {
            return true;
        }

        @Override
        public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
            return true;
        }

        @Override
        public void closeConnection(Endpoint endpoint) {}

        @Override
        public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

        @Override
        public void shutdown() {
            heartbeatExecutor.shutdown();
        }
    }
}
