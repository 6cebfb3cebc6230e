package io.leasefs.cli.admin;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.leasefs.cli.common.Deadline;
import io.leasefs.client.ClientConfig;
import io.leasefs.protocol.ClusterVersions;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import io.leasefs.protocol.wire.ClusterStatus;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.MetadataServerStatus;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Sends single requests to chosen metadata servers. Unlike a client, it needs no leader and never retries. */
public final class MetadataProbe implements AutoCloseable {
    /** How long an interactive command waits for an election. */
    public static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(10);

    private static final MetadataRequest STATUS_REQUEST = MetadataRequest.newBuilder()
            .setGetStatus(Empty.getDefaultInstance())
            .build();

    /** A member that takes longer to answer counts as unreachable. */
    static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

    /** How long the other servers may take to answer once a majority has, if the caller does not need their answers. */
    private static final Duration MINORITY_TIMEOUT = Duration.ofMillis(300);

    private final EventLoopPool loopPool = new EventLoopPool("probe", 1);
    private final SocketNetwork network;
    private final Token token;

    public MetadataProbe(ClientConfig config) {
        network = config.createNetwork();
        token = config.token();
    }

    /** Asks all of {@code addresses} for their status at once. A paused minority delays the result only briefly. */
    public GroupStatus fetchGroupStatus(List<String> addresses) {
        return fetchGroupStatus(addresses, MINORITY_TIMEOUT);
    }

    /** Once a majority has answered, waits up to {@code memberTimeout} for the other members that those answers name. */
    GroupStatus fetchGroupStatus(List<String> addresses, Duration memberTimeout) {
        var futures = new LinkedHashMap<String, CompletableFuture<MetadataResponse>>();
        addresses.forEach(address -> futures.put(address, sendRequest(address, STATUS_REQUEST, STATUS_TIMEOUT)));
        Runnable shortenTimeouts = () -> {
            List<MetadataServerStatus> servers = futures.values().stream()
                    .filter(future -> future.isDone() && future.join().hasClusterStatus())
                    .map(future -> future.join().getClusterStatus().getServer())
                    .toList();
            int memberCount = servers.stream()
                    .mapToInt(MetadataServerStatus::getMemberAddressesCount)
                    .map(count -> count == 0 ? addresses.size() : count)
                    .max()
                    .orElse(addresses.size());
            if (servers.size() > Math.min(memberCount, addresses.size()) / 2) {
                futures.forEach((address, future) -> {
                    boolean isMember = servers.stream()
                            .anyMatch(server -> server.getMemberAddressesList().contains(address));
                    setTimeout(future, address, isMember ? memberTimeout : MINORITY_TIMEOUT);
                });
            }
        };
        futures.values().forEach(future -> future.thenRun(shortenTimeouts));
        var responses = new LinkedHashMap<String, MetadataResponse>();
        futures.forEach((address, future) -> responses.put(address, future.join()));
        return new GroupStatus(responses);
    }

    /** Returns the leader's status, after waiting up to {@code timeout} for an election. */
    public ClusterStatus waitForLeader(List<String> addresses, Duration timeout) throws IOException {
        return waitForLeader(memberTimeout -> fetchGroupStatus(addresses, memberTimeout), timeout);
    }

    static ClusterStatus waitForLeader(StatusSource source, Duration timeout) throws IOException {
        var deadline = new Deadline(timeout);
        long startNanos = System.nanoTime();
        while (true) {
            // The silent member may be a paused leader or a distant one, so each poll waits longer for it.
            Duration memberTimeout = MINORITY_TIMEOUT.plusNanos((System.nanoTime() - startNanos) / 2);
            GroupStatus group = source.fetchGroupStatus(memberTimeout);
            Optional<ClusterStatus> status = group.findLeaderStatus();
            if (status.isPresent()) {
                return status.get();
            }
            deadline.waitForNextPoll("there is no leader" + group.describeProblems());
        }
    }

    /** Returns the response. A failed connection or a timeout becomes a response with a failure. */
    public CompletableFuture<MetadataResponse> sendRequest(String address, MetadataRequest request, Duration timeout) {
        var future = new CompletableFuture<MetadataResponse>();
        EventLoop loop = loopPool.getLoops().getFirst();
        loop.execute(() -> {
            Connection<MetadataRequest> connection =
                    network.connect(Protocols.METADATA, address, loop, new ResponseListener(future));
            connection.send(request.toBuilder()
                    .setToken(token.revealBytes())
                    .setSupportedVersion(ClusterVersions.CURRENT_VERSION)
                    .build());
            setTimeout(future, address, timeout);
            future.thenRunAsync(connection::close, loop);
        });
        return future;
    }

    @Override
    public void close() {
        network.close();
        loopPool.close();
    }

    private static void setTimeout(CompletableFuture<MetadataResponse> future, String address, Duration timeout) {
        Failure failure = LeaseFsException.createFailure(
                ErrorCode.TIMEOUT, "%s did not answer within %s", address, Units.formatDuration(timeout));
        future.completeOnTimeout(createFailedResponse(failure), timeout.toNanos(), NANOSECONDS);
    }

    private static MetadataResponse createFailedResponse(Failure failure) {
        return MetadataResponse.newBuilder().setFailure(failure).build();
    }

    interface StatusSource {
        GroupStatus fetchGroupStatus(Duration memberTimeout) throws LeaseFsException;
    }

    private record ResponseListener(CompletableFuture<MetadataResponse> future)
            implements ConnectionListener<MetadataResponse> {
        @Override
        public void onMessage(MetadataResponse response, ByteBuf payload) {
            future.complete(response);
        }

        @Override
        public void onClose(Failure cause) {
            future.complete(createFailedResponse(cause));
        }
    }
}
