package io.leasefs.metadata.raft.consensus;

import static io.leasefs.metadata.raft.consensus.TestGroup.waitUntil;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.raft.MemberContext;
import io.leasefs.metadata.raft.StorageDevice;
import io.leasefs.metadata.raft.jraft.MemberNode;
import io.leasefs.metadata.raft.storage.ImageStore;
import io.leasefs.metadata.raft.transport.MemberMessages;
import io.leasefs.metadata.wire.MemberMessage;
import io.leasefs.protocol.io.DurableFiles;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import io.leasefs.protocol.transport.TransportSecurity;
import io.leasefs.protocol.wire.Alert;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.MetadataServerStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.commons.io.FileUtils;

/** A real member on a loopback port, with a disk and a network that a test can break. It can be restarted. */
final class TestMember implements StorageDevice {
    final String address;
    final Path directory;
    List<String> configuredAddresses;
    volatile ListStateMachine stateMachine = new ListStateMachine();
    volatile Throwable fatalError;
    volatile boolean isIsolated;

    /** Selects the members to which this member's requests time out. */
    volatile Predicate<TestMember> isCutOffFrom = _ -> false;

    /** Selects, by receiver and body, the requests of this member that fail without any effect. */
    volatile BiPredicate<TestMember, Message> dropsRequest = (_, _) -> false;

    /** Runs after this member has handled a peer's response, with the peer and the body of the request. */
    volatile BiConsumer<TestMember, Message> onResponse = (_, _) -> {};

    /** The log format version in this member's messages, which identifies its release. */
    volatile int logFormatVersion = LogFormat.CURRENT_VERSION;

    /** Delays each response to a request of this member, as a slow link does. */
    volatile long responseDelayMillis;

    /** Delays each write of the term file, as a slow disk does. */
    volatile long termWriteDelayMillis;

    final AtomicBoolean failsNextTermWrite = new AtomicBoolean();

    /** The members that this member's new connections reach in place of those at the given addresses. */
    final Map<String, TestMember> misroutedAddresses = new ConcurrentHashMap<>();

    volatile long usableBytes = Long.MAX_VALUE;
    volatile Runnable onSpaceMeasured = () -> {};
    /** Runs in place of the next sync of the log. */
    final AtomicReference<StorageDevice> nextSync = new AtomicReference<>();

    /** The last boot id sent to each peer. A dropped request repeats it, so that it reveals no restart. */
    private final Map<TestMember, Long> sentBootIds = new ConcurrentHashMap<>();

    private final TestGroup group;
    private EventLoopPool loopPool;
    private SocketNetwork network;
    private RaftEditLog log;

    TestMember(TestGroup group, String address, Path directory) {
        this.group = group;
        this.address = address;
        this.directory = directory;
    }

    /** Returns a directory for {@link #stopAndReplaceDisk}: a copy of the present disk, unless {@code isEmpty}. */
    Path createSpareDisk(boolean isEmpty) throws IOException {
        Path spareDisk = Files.createDirectory(directory.resolveSibling(directory.getFileName() + "-spare"));
        if (!isEmpty) {
            FileUtils.copyDirectory(directory.toFile(), spareDisk.toFile());
        }
        return spareDisk;
    }

    void stopAndReplaceDisk(Path spareDisk) throws IOException {
        stop();
        DurableFiles.deletePath(directory);
        Files.move(spareDisk, directory);
    }

    void start() throws IOException {
        Files.createDirectories(directory);
        stateMachine = new ListStateMachine();
        fatalError = null;
        loopPool = new EventLoopPool("test-loop", 1, (_, failure) -> recordFatalError(failure));
        network = new SocketNetwork(
                group.clusterId, TransportSecurity.createLoopbackNode(ByteString.copyFromUtf8("node secret")));
        log = new RaftEditLog(new MemberContext(
                address,
                configuredAddresses,
                directory,
                group.limits,
                getLoop(),
                this::createChannel,
                this,
                ListStateMachine::parseImage,
                this::recordFatalError));
        network.bindControlPlane(address, List.of(log.createService()));
        log.start(stateMachine);
    }

    private ManagedChannel createChannel(String peerAddress) {
        TestMember peer =
                Objects.requireNonNullElseGet(misroutedAddresses.get(peerAddress), () -> group.getMember(peerAddress));
        return new PartitionedChannel(network.createControlChannel(peer.address), peer);
    }

    /** Keeps the first failure, at which a server process halts. */
    private synchronized void recordFatalError(Throwable failure) {
        if (fatalError == null) {
            fatalError = failure;
        }
    }

    /** Stops the member without notifying its peers, as a crash does. */
    void stop() {
        if (isRunning()) {
            stateMachine.imageRelease.complete(null);
            stateMachine.applyRelease.complete(null);
            network.close();
            log.close();
            loopPool.close();
            log = null;
            stateMachine.leaderTerm = 0;
        }
    }

    boolean isRunning() {
        return log != null;
    }

    boolean isLeader() {
        return stateMachine.leaderTerm > 0;
    }

    EventLoop getLoop() {
        return loopPool.getLoops().getFirst();
    }

    /** Proposes {@code entry} without waiting, and returns the holder of its failure. */
    AtomicReference<Failure> submitEntry(long term, String entry) {
        var failure = new AtomicReference<Failure>();
        RaftEditLog runningLog = log;
        getLoop().execute(() -> runningLog.appendEntry(term, ByteString.copyFromUtf8(entry), failure::set));
        return failure;
    }

    /** Returns null once this member has applied {@code entry}, or else the failure. */
    Failure proposeEntry(long term, String entry) {
        AtomicReference<Failure> failure = submitEntry(term, entry);
        waitUntil("the proposal ends", () -> failure.get() != null || stateMachine.entries.contains(entry));
        return failure.get();
    }

    Failure proposeEntry(String entry) {
        return proposeEntry(stateMachine.leaderTerm, entry);
    }

    /** Returns the entries that a linearizable read sees, or nothing if its barrier fails. */
    CompletableFuture<Optional<List<String>>> readEntries() {
        var result = new CompletableFuture<Optional<List<String>>>();
        getLoop()
                .execute(() -> log.awaitReadBarrier(isConfirmed -> result.complete(
                        isConfirmed ? Optional.of(List.copyOf(stateMachine.entries)) : Optional.empty())));
        return result;
    }

    MetadataServerStatus getStatus() {
        return CompletableFuture.supplyAsync(log::getStatus, getLoop()).join();
    }

    Optional<Alert> findAlert(String kind) {
        return getStatus().getAlertsList().stream()
                .filter(alert -> alert.getKind().equals(kind))
                .findAny();
    }

    boolean areAllMembersUpgraded() {
        return log.getCommonFormatVersion() == LogFormat.CURRENT_VERSION;
    }

    Membership getMembership() {
        return log.getMembership();
    }

    /** Returns the message of the failure, or the empty string. */
    String transferLeadership(TestMember successor) {
        var response = new CompletableFuture<MetadataResponse>();
        log.transferLeadership(successor.address, response::complete);
        return response.join().getFailure().getMessage();
    }

    /** Returns the message of the failure, or the empty string. */
    String setMembers(List<TestMember> members) {
        return startSettingMembers(members).join().getFailure().getMessage();
    }

    CompletableFuture<MetadataResponse> startSettingMembers(List<TestMember> members) {
        return startSettingAddresses(
                members.stream().map(member -> member.address).toList());
    }

    CompletableFuture<MetadataResponse> startSettingAddresses(List<String> addresses) {
        var response = new CompletableFuture<MetadataResponse>();
        log.setMembers(addresses, response::complete);
        return response;
    }

    long getMaintenanceRoundCount() {
        return log.getMember().getMaintenanceRoundCount();
    }

    boolean isCandidacyDeferred() {
        return log.getMember().isCandidacyDeferred();
    }

    boolean isLeaderAwaited() {
        return log.getMember().getCongestionMonitor().isLeaderAwaited();
    }

    MemberNode getNode() {
        return log.getMember().getNode();
    }

    /** Does what an election timeout does. */
    void startPreVote() {
        MemberNode node = getNode();
        node.startPreVote(node.getLastContactMillis());
    }

    void overrideVoteGate() {
        log.getMember().overrideVoteGate();
    }

    void fenceLostEntries() {
        log.getMember().fenceLostEntries();
    }

    /** Returns after a whole maintenance round in which no image was written and no entry was applied. */
    void waitUntilNoImageIsDue() {
        waitUntil("no image is due", () -> {
            boolean isCurrent = readEntries().join().isPresent();
            MetadataServerStatus status = getStatus();
            long roundCount = getMaintenanceRoundCount();
            waitUntil("a maintenance round ends", () -> getMaintenanceRoundCount() > roundCount + 1);
            return isCurrent && !status.getIsWritingImage() && getStatus().equals(status);
        });
    }

    List<Path> listFiles(String subdirectory) {
        try {
            return DurableFiles.listDirectory(directory.resolve(subdirectory));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Optional<Path> findImage() {
        return listFiles("raft/images").stream()
                .filter(path -> ImageStore.parseSnapshotIndex(path) > 0)
                .max(Comparator.comparingLong(ImageStore::parseSnapshotIndex))
                .map(snapshot -> snapshot.resolve(ImageStore.IMAGE_FILE));
    }

    long getLogSizeBytes() {
        return listFiles("raft/log").stream()
                .mapToLong(path -> path.toFile().length())
                .sum();
    }

    boolean hasPurgedLog() {
        // A member that lags may not have stored any entry yet.
        List<Path> segments = listFiles("raft/log");
        return !segments.isEmpty() && !segments.getFirst().endsWith("0000000000000000001.log");
    }

    @Override
    public void syncLogSegment(FileChannel channel) throws IOException {
        Objects.requireNonNullElse(nextSync.getAndSet(null), StorageDevice.LOCAL)
                .syncLogSegment(channel);
    }

    @Override
    public void writeTermFile(Path file, byte[] payload) throws IOException {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(termWriteDelayMillis));
        if (failsNextTermWrite.getAndSet(false)) {
            throw new IOException("No space left on device");
        }
        StorageDevice.LOCAL.writeTermFile(file, payload);
    }

    @Override
    public long getUsableBytes(Path path) {
        onSpaceMeasured.run();
        return usableBytes;
    }

    private static InputStream encodeWithVersion(MemberMessage message, int version) {
        return message.toBuilder()
                .setLogFormatVersion(version)
                .build()
                .toByteString()
                .newInput();
    }

    /** Expires every call while either end is isolated, and empties each dropped request. */
    private final class PartitionedChannel extends ManagedChannel {
        private final ManagedChannel channel;
        private final TestMember peer;

        PartitionedChannel(ManagedChannel channel, TestMember peer) {
            this.channel = channel;
            this.peer = peer;
        }

        @Override
        public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
            if (responseDelayMillis > 0) {
                options = options.withExecutor(
                                CompletableFuture.delayedExecutor(responseDelayMillis, TimeUnit.MILLISECONDS))
                        .withDeadline(options.getDeadline().offset(-responseDelayMillis, TimeUnit.MILLISECONDS));
            }
            ClientCall<Q, R> call = channel.newCall(
                    method,
                    isIsolated || peer.isIsolated || isCutOffFrom.test(peer)
                            ? options.withDeadlineAfter(-1, TimeUnit.SECONDS)
                            : options);
            return new SimpleForwardingClientCall<>(call) {
                private volatile Message request;

                @Override
                public void start(Listener<R> listener, Metadata headers) {
                    super.start(
                            new SimpleForwardingClientCallListener<>(listener) {
                                @Override
                                public void onMessage(R message) {
                                    super.onMessage(method.parseResponse(
                                            encodeWithVersion((MemberMessage) message, peer.logFormatVersion)));
                                }

                                @Override
                                public void onClose(Status status, Metadata trailers) {
                                    super.onClose(status, trailers);
                                    if (status.isOk()) {
                                        onResponse.accept(peer, request);
                                    }
                                }
                            },
                            headers);
                }

                @Override
                public void sendMessage(Q message) {
                    try {
                        request = MemberMessages.decodeMessage((MemberMessage) message);
                        long bootId = ((MemberMessage) message).getBootId();
                        if (dropsRequest.test(peer, request)) {
                            var emptyMessage = MemberMessage.newBuilder()
                                    .setBootId(sentBootIds.getOrDefault(peer, bootId))
                                    .build();
                            super.sendMessage(method.parseRequest(
                                    emptyMessage.toByteString().newInput()));
                        } else {
                            sentBootIds.put(peer, bootId);
                            super.sendMessage(
                                    method.parseRequest(encodeWithVersion((MemberMessage) message, logFormatVersion)));
                        }
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }
            };
        }

        @Override
        public String authority() {
            return channel.authority();
        }

        @Override
        public ManagedChannel shutdown() {
            return channel.shutdown();
        }

        @Override
        public ManagedChannel shutdownNow() {
            return channel.shutdownNow();
        }

        @Override
        public boolean isShutdown() {
            return channel.isShutdown();
        }

        @Override
        public boolean isTerminated() {
            return channel.isTerminated();
        }

        @Override
        public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
            return channel.awaitTermination(timeout, unit);
        }
    }
}
