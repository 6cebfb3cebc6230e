package io.leasefs.client.metadata;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.Message;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedHost;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.SimulatedProcess;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedMetadataServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataAccessTest extends SimulatedClientFixture {
    private final AsyncClient client = writerClient.getAsyncClient();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void editsWhoseRepliesAreLostTakeEffectOnce(boolean hasFailover) throws IOException {
        loseNextEditReply(hasFailover);
        AsyncWriter writer = cluster.waitForResult(client.createFile(PATH));
        loseNextEditReply(hasFailover);
        writeNext(writer, 1000);
        cluster.runFor(Duration.ofSeconds(10));
        loseNextEditReply(hasFailover);
        cluster.waitForResult(writer.close());
        loseNextEditReply(hasFailover);
        cluster.waitForResult(client.renamePath(PATH, "/renamed", false));

        assertThat(readerClient.getStatus("/renamed").chunkCount()).isEqualTo(1);
        assertContent("/renamed", 1000);

        loseNextEditReply(hasFailover);
        cluster.waitForResult(client.deletePath("/renamed", false));
        assertFailure(client.getStatus("/renamed"), ErrorCode.NOT_FOUND);
    }

    @Test
    void editsThatWaitForTheSessionKeepTheirOrder() throws IOException {
        List<CompletableFuture<Void>> edits = Stream.of("/a", "/a/b", "/a/b/c")
                .map(path -> client.createDirectory(path, false))
                .toList();

        for (CompletableFuture<Void> edit : edits) {
            cluster.waitForResult(edit);
        }
        assertThat(readerClient.getStatus("/a/b/c").isDirectory()).isTrue();
    }

    @Test
    void oversizedRequestFailsAlone() throws IOException {
        CompletableFuture<?> oversizedCall = client.runAdminCommand(AdminRequest.newBuilder()
                .setRemoveServerName("x".repeat(Protocols.MAX_MESSAGE_BYTES))
                .build());
        CompletableFuture<?> otherCall = client.getStatus("/");

        cluster.waitUntil(() -> oversizedCall.isDone() && otherCall.isDone(), Duration.ofSeconds(1));
        assertFailure(oversizedCall, ErrorCode.INVALID_ARGUMENT);
        assertThat(otherCall).isCompleted();
    }

    @Test
    void callMovesFromPausedLeaderToItsSuccessor() throws IOException {
        cluster.waitForResult(client.createDirectory("/first", false));
        cluster.waitForLeader().pauseProcess();

        CompletableFuture<Void> edit = client.createDirectory("/second", false);
        cluster.waitForLeader();

        cluster.waitUntil(edit::isDone, Duration.ofMillis(500));
        assertThat(edit).isCompleted();
    }

    @Test
    void slowLeaderCausesNoRequestToFollowers() throws IOException {
        cluster.waitForResult(client.createDirectory("/first", false));
        var destinations = new HashSet<SimulatedHost>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.source().equals(writerClient.getHost())) {
                destinations.add(envelope.destination());
            }
        });
        cluster.getNetwork().setLatency(Duration.ofMillis(110), Duration.ofMillis(120));

        cluster.waitForResult(client.createDirectory("/second", false));

        assertThat(destinations).containsExactly(cluster.waitForLeader().getHost());
    }

    @Test
    void newLeaderAnnouncesItselfToClientsThatItRefused() throws IOException {
        cluster.waitForResult(client.createDirectory("/first", false));
        SimulatedMetadataServer leader = cluster.waitForLeader();
        cluster.runFor(Duration.ofSeconds(1));
        int[] followerPingCount = {0};
        cluster.getNetwork().observeSends(envelope -> {
            if (!envelope.destination().equals(leader.getHost())
                    && envelope.message() instanceof MetadataRequest request
                    && request.hasPing()) {
                followerPingCount[0]++;
            }
        });

        leader.crashProcess();
        long crashNanos = cluster.getScheduler().getNanoTime();
        CompletableFuture<?> status = client.getStatus("/first");
        cluster.waitForLeader();
        cluster.waitUntil(status::isDone, Duration.ofMillis(20));

        long outageSeconds = Duration.ofNanos(cluster.getScheduler().getNanoTime() - crashNanos)
                .toSeconds();
        assertThat(status).isCompleted();
        assertThat((long) followerPingCount[0]).isBetween(2L, 2 * (1 + outageSeconds));
    }

    @Test
    void idleClientsSpreadTheirConnectionsToANewLeaderAndKeepTheirLeases() throws IOException {
        int clientCount = 40;
        for (int index = 0; index < clientCount; index++) {
            cluster.createClient().createFile("/" + index);
        }
        cluster.runFor(Duration.ofSeconds(1));
        SimulatedMetadataServer leader = cluster.waitForLeader();
        var connectTimesNanos = new HashMap<Long, Long>();
        cluster.getNetwork().observeSends(envelope -> {
            if (!envelope.destination().equals(leader.getHost()) && envelope.message() instanceof MetadataRequest) {
                connectTimesNanos.putIfAbsent(
                        envelope.connectionId(), cluster.getScheduler().getNanoTime());
            }
        });
        Duration leaseTimeout = ClusterOptions.DEFAULT.metadataSettings().leaseTimeout();

        leader.pauseProcess();
        cluster.runFor(leaseTimeout.multipliedBy(3));

        assertThat(connectTimesNanos).hasSizeBetween(clientCount, 2 * clientCount - 1);
        assertThat(Collections.max(connectTimesNanos.values()) - Collections.min(connectTimesNanos.values()))
                .isGreaterThan(leaseTimeout.dividedBy(8).toNanos());
        for (int index = 0; index < clientCount; index++) {
            assertThat(cluster.isFileClosed("/" + index)).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"true, 20, 3, 3", "true, 40, 6, 6", "false, 20, 9, 12"})
    void replacesSilentConnectionLaterIfTransportDetectsUnreachableHosts(
            boolean detectsUnreachableHost, int pauseSeconds, int expectedMinCount, int expectedMaxCount)
            throws IOException {
        SimulatedProcess process = requireNonNull(writerClient.getHost().getProcess());
        var network = new CountingNetwork(process, detectsUnreachableHost, new AtomicInteger());
        var metadata = new MetadataClient(
                new ClientLoop(process.createLoop(), network, process.getAllocator()),
                network,
                cluster.getMetadataServers().stream()
                        .map(server -> server.getHost().getAddress())
                        .toList(),
                Token.NONE,
                Duration.ofMinutes(1),
                _ -> {});
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);

        var ping = metadata.callLeader(MetadataRequest.newBuilder().setPing(Empty.getDefaultInstance()));
        cluster.runFor(Duration.ofSeconds(pauseSeconds));

        assertThat(network.connectionCount()).hasValueBetween(expectedMinCount, expectedMaxCount);
        cluster.getMetadataServers().forEach(SimulatedNode::resumeProcess);
        assertThat(cluster.waitForResult(ping).hasFailure()).isFalse();
    }

    @Test
    void repeatsUnansweredPingSoThatRestartedHostResetsTheConnection() throws IOException {
        cluster.waitForResult(client.createDirectory("/first", false));
        SimulatedMetadataServer leader = cluster.waitForLeader();
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);
        int[] pingCount = {0};
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.destination().equals(leader.getHost())
                    && envelope.message() instanceof MetadataRequest request
                    && request.hasPing()) {
                pingCount[0]++;
            }
        });

        client.createDirectory("/second", false);
        cluster.runFor(Duration.ofSeconds(3));

        assertThat(pingCount[0]).isBetween(3, 7);
    }

    @Test
    void editThatFindsNoLeaderTimesOutAndNamesAddresses() throws IOException {
        cluster.waitForResult(client.createDirectory("/first", false));
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        cluster.runFor(Duration.ofSeconds(1));

        CompletableFuture<Void> edit = client.createDirectory("/second", false);

        assertFailure(edit, ErrorCode.TIMEOUT);
        assertThat(edit.exceptionNow()).hasMessageContainingAll("metadata-1", "metadata-2", "metadata-3");
    }

    @Test
    void editTimesOutWhileWindowOfRequestIdsIsFull() throws IOException {
        AsyncClient shortTimeoutClient = cluster.createClient(
                        config -> config.withOperationTimeout(Duration.ofSeconds(1)))
                .getAsyncClient();
        AsyncWriter writer = cluster.waitForResult(shortTimeoutClient.createFile(PATH));
        cluster.getMetadataServers().forEach(SimulatedNode::crashProcess);
        // The edit that abandons the lease has no timeout, so the window cannot advance.
        writer.abort();
        cluster.runFor(Duration.ofSeconds(1));
        for (int index = 0; index < Protocols.MAX_PENDING_EDITS; index++) {
            shortTimeoutClient.createDirectory("/" + index, false);
        }

        CompletableFuture<Void> edit = shortTimeoutClient.createDirectory("/queued", false);

        cluster.waitUntil(edit::isDone, Duration.ofMillis(1500));
        assertFailure(edit, ErrorCode.TIMEOUT);
        cluster.getMetadataServers().forEach(SimulatedNode::startProcess);
        cluster.waitUntil(() -> cluster.isFileClosed(PATH));
        cluster.waitForResult(shortTimeoutClient.createDirectory("/later", false));
        assertFailure(client.getStatus("/queued"), ErrorCode.NOT_FOUND);
    }

    @Test
    void editsKeepTheirOrderWhenTheyMoveToNewSession() throws IOException {
        startRecording(writerClient, PATH);
        MessageRule renewalHold = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(MetadataRequest.class, MetadataRequest::hasRenewSessionId));
        cluster.waitUntil(() -> cluster.isFileClosed(PATH));
        cluster.getNetwork().setLatency(Duration.ofMillis(5), Duration.ofMillis(6));
        var edits = new ArrayList<CompletableFuture<Void>>();

        renewalHold.removeRule();
        for (int depth = 1; depth <= 40; depth++) {
            edits.add(client.createDirectory("/a".repeat(depth), false));
            cluster.runFor(Duration.ofMillis(1));
        }

        cluster.waitUntil(() -> edits.stream().allMatch(CompletableFuture::isDone));
        assertThat(edits).allSatisfy(edit -> assertThat(edit).isCompleted());
    }

    @Test
    void createWithUnknownOutcomeLeavesNoLease() throws IOException {
        SimulatedClient shortTimeoutClient =
                cluster.createClient(config -> config.withOperationTimeout(Duration.ofSeconds(1)));
        AsyncWriter otherWriter = startRecording(shortTimeoutClient, "/other");
        MessageRule hold = cluster.getNetwork()
                .holdMessages(Envelope.matchMessage(MetadataResponse.class, MetadataResponse::hasEditResult));

        assertFailure(shortTimeoutClient.getAsyncClient().createFile(PATH), ErrorCode.OUTCOME_UNKNOWN);
        hold.removeRule();

        cluster.waitUntil(() -> cluster.isFileClosed(PATH));
        assertThat(cluster.waitForResult(otherWriter.close())).isEqualTo(1000);
    }

    @Test
    void cancelledCreateLeavesNoLease() {
        CompletableFuture<AsyncWriter> create = client.createFile(PATH);
        cluster.waitUntil(() -> !cluster.listFiles().isEmpty());

        assertThat(create.cancel(false)).isTrue();

        cluster.waitUntil(() -> cluster.isFileClosed(PATH));
    }

    @Test
    void editRetriedAfterSessionExpiryHasUnknownOutcome() throws IOException {
        cluster.waitForResult(client.createDirectory("/first", false));
        cluster.observeEdits((edit, response) -> cluster.isolateNode(writerClient));
        CompletableFuture<Void> edit = client.createDirectory("/second", false);
        cluster.runFor(Duration.ofSeconds(30));

        cluster.removePartitions();

        assertFailure(edit, ErrorCode.OUTCOME_UNKNOWN);
    }

    @Test
    void expiredSessionFailsItsWritersAndIsReplaced() throws IOException {
        AsyncWriter writer = startRecording(writerClient, PATH);
        writerClient.pauseProcess();
        cluster.waitUntil(() -> cluster.isFileClosed(PATH));
        writerClient.resumeProcess();

        CompletableFuture<AsyncWriter> append = client.appendFile(PATH);
        writeNext(writer, 500);

        assertFailure(writer.flush(), ErrorCode.LEASE_LOST);
        assertThat(flushNext(cluster.waitForResult(append), 2000)).isEqualTo(3000);
        assertContent(PATH, 3000);
    }

    @Test
    void sessionKeepsItsLeaseTimeoutAfterRestartWithLowerOne() throws IOException {
        cluster.runFor(Duration.ofSeconds(5));
        AsyncWriter writer = startRecording(writerClient, PATH);
        var settings = new MetadataSettings(
                CHUNK_BYTES, Duration.ofSeconds(1), Duration.ofSeconds(30), Duration.ofSeconds(120));
        for (SimulatedMetadataServer server : cluster.getMetadataServers()) {
            server.crashProcess();
            server.setSettings(settings);
            server.startProcess();
        }

        cluster.runFor(Duration.ofSeconds(60));

        assertThat(flushNext(writer, 1000)).isEqualTo(2000);
        startRecording(readerClient, "/new");
        List.of(writerClient, readerClient).forEach(SimulatedNode::crashProcess);
        cluster.waitUntil(() -> cluster.isFileClosed("/new"), Duration.ofSeconds(4));
        assertThat(cluster.isFileClosed(PATH)).isFalse();
        cluster.waitUntil(() -> cluster.isFileClosed(PATH), Duration.ofSeconds(12));
    }

    @Test
    void idleClientKeepsItsLeaseWithRenewalsAlone() throws IOException {
        AsyncWriter writer = writerClient.createFile(PATH).getAsyncWriter();
        var requests = new ArrayList<MetadataRequest>();
        cluster.getNetwork().observeSends(envelope -> {
            if (envelope.source().equals(writerClient.getHost())
                    && envelope.message() instanceof MetadataRequest request) {
                requests.add(request);
            }
        });

        cluster.runFor(Duration.ofSeconds(100));

        assertThat(requests).allMatch(MetadataRequest::hasRenewSessionId).hasSizeLessThan(60);
        assertThat(flushNext(writer, 10)).isEqualTo(10);
    }

    @Test
    void expiresNobodyWhileSessionsAreStillReturningToANewLeader() throws IOException {
        List<SimulatedClient> clients =
                Stream.generate(cluster::createClient).limit(10).toList();
        for (int index = 0; index < clients.size(); index++) {
            clients.get(index).createFile("/" + index);
        }
        writerClient.createFile(PATH);
        writerClient.crashProcess();
        clients.forEach(SimulatedClient::pauseProcess);
        cluster.waitForLeader().crashProcess();

        // The last client returns after more than three lease timeouts.
        for (SimulatedClient returningClient : clients) {
            cluster.runFor(
                    ClusterOptions.DEFAULT.metadataSettings().leaseTimeout().dividedBy(3));
            returningClient.resumeProcess();
        }
        cluster.waitUntil(() -> cluster.isFileClosed(PATH));

        for (int index = 0; index < clients.size(); index++) {
            assertThat(cluster.isFileClosed("/" + index)).isFalse();
        }
    }

    @Test
    void namedServerAnswersWithoutLeader() throws IOException {
        cluster.getMetadataServers().subList(1, 3).forEach(SimulatedNode::crashProcess);
        cluster.runFor(Duration.ofSeconds(10));
        String address = cluster.getMetadataServers().get(0).getHost().getAddress();

        assertThat(cluster.waitForResult(client.getServerStatus(address))
                        .getServer()
                        .getIsLeader())
                .isFalse();
    }

    private record CountingNetwork(Network delegate, boolean detectsUnreachableHost, AtomicInteger connectionCount)
            implements Network {
        @Override
        @SuppressWarnings("unchecked") // The proxy forwards to a connection of that type.
        public <Q extends Message, R extends Message> Connection<Q> connect(
                Protocol<Q, R> protocol, String address, EventLoop loop, ConnectionListener<R> listener) {
            connectionCount.incrementAndGet();
            Connection<Q> connection = delegate.connect(protocol, address, loop, listener);
            return Reflection.newProxy(
                    Connection.class,
                    (_, method, arguments) -> method.getName().equals("detectsUnreachableHost")
                            ? detectsUnreachableHost
                            : method.invoke(connection, arguments));
        }

        @Override
        public <Q extends Message, R extends Message> void listen(
                Protocol<Q, R> protocol,
                Supplier<EventLoop> loopSupplier,
                Function<Connection<R>, ConnectionListener<Q>> acceptor) {
            delegate.listen(protocol, loopSupplier, acceptor);
        }
    }

    /** The leader releases recorded responses only below that id, and refuses edits while it keeps too many. */
    @Test
    void retriedEditCarriesCurrentLowestPendingId() throws IOException {
        AsyncClient client = writerClient.getAsyncClient();
        cluster.waitForResult(client.createDirectory("/session", false));
        MessageRule drop = cluster.getNetwork()
                .dropMessages(Envelope.matchMessage(
                        MetadataRequest.class, request -> request.toString().contains("/second")));
        CompletableFuture<?> first = client.createDirectory("/first", false);
        CompletableFuture<?> second = client.createDirectory("/second", false);
        cluster.waitForResult(first);
        var lagCounts = new ArrayList<Long>();
        cluster.observeEdits((edit, response) -> {
            if (edit.hasClientEdit()) {
                lagCounts.add(edit.getClientEdit().getRequestId()
                        - edit.getClientEdit().getLowestPendingRequestId());
            }
        });

        drop.removeRule();
        cluster.getNetwork()
                .resetConnections(
                        writerClient.getHost(), cluster.waitForLeader().getHost());
        cluster.waitForResult(second);

        assertThat(lagCounts).endsWith(0L);
    }

    /** They would count against the limit of the client's token for as long as the client stays idle. */
    @Test
    void idleClientReleasesTheResponsesOfItsLastBurst() throws IOException {
        AsyncClient client = writerClient.getAsyncClient();
        cluster.waitForResult(client.createDirectory("/session", false));
        var recordedCounts = new ArrayList<Long>();
        cluster.observeEdits((edit, response) -> {
            if (edit.hasClientEdit()) {
                recordedCounts.add(edit.getClientEdit().getRequestId()
                        - edit.getClientEdit().getLowestPendingRequestId()
                        + 1);
            }
        });

        cluster.waitForResult(CompletableFuture.allOf(IntStream.range(0, 200)
                .mapToObj(index -> client.createDirectory("/session/" + index, false))
                .toArray(CompletableFuture[]::new)));
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(recordedCounts).hasSize(201).endsWith(200L, 1L);
    }

    private void loseNextEditReply(boolean hasFailover) {
        var isArmed = new AtomicBoolean(true);
        cluster.observeEdits((edit, response) -> {
            if (!response.hasSession() && isArmed.getAndSet(false)) {
                SimulatedNode leader = cluster.findLeader().orElseThrow();
                MessageRule drop = cluster.getNetwork()
                        .dropMessages(envelope -> envelope.destination().equals(writerClient.getHost())
                                && envelope.source().equals(leader.getHost()));
                cluster.getScheduler().schedule(Duration.ofMillis(100).toNanos(), () -> {
                    drop.removeRule();
                    if (hasFailover) {
                        leader.restartProcess();
                    }
                });
            }
        });
    }
}
