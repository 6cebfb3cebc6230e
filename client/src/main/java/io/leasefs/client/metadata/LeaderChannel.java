package io.leasefs.client.metadata;

import com.google.common.primitives.Longs;
import io.leasefs.client.runtime.Failures;
import io.leasefs.protocol.Memberships;
import io.leasefs.protocol.Protocols;
import io.leasefs.protocol.config.Units;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.PauseTolerantClock;
import io.leasefs.protocol.security.Token;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.Membership;
import io.leasefs.protocol.wire.MetadataResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Delivers calls to the current leader and retries them. Confined to one loop.
 *
 * <p>Calls go only to a server that has answered a ping as the leader, so an edit that found no leader is known not
 * to have been applied. While a call is late and the leader is silent, all servers are pinged in parallel, and the
 * calls move to whichever answers as the leader; no timeout has to expire first. Without calls only the leader's connection
 * stays open, unless the client is writing, and {@link MembershipWatcher} replaces it if it is lost.
 *
 * <p>Most clients of a failed leader have only a renewal pending, which can wait for a part of the lease timeout. They
 * search after a random delay and one server at a time, because a connection costs as much as hundreds of calls.
 *
 * <p>Servers with many clients name an interval, at which all of them together cannot fill a link. Pings keep it, and repeated
 * attempts back off to it. Only the first ping of a search is exempt, and a client whose followers announce their election needs none.
 */
final class LeaderChannel implements MetadataPeer.Listener {
    private static final long TICK_NANOS = Duration.ofMillis(50).toNanos();
    private static final long RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MAX_SILENCE_NANOS = ProbeDelay.MIN_NANOS;
    private static final long MAX_SLOW_CALL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_PROBE_INTERVAL_NANOS = Duration.ofMillis(300).toNanos();

    private static final long MAX_RECONNECT_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long RENEWAL_PROBE_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long HANDSHAKE_GRACE_NANOS = Duration.ofSeconds(1).toNanos();

    /** A call to a slow leader with many clients waits for others to share its packet, for less than TCP delays an acknowledgement. */
    private static final long HOLD_NANOS = Duration.ofMillis(25).toNanos();

    private static final int MAX_CALL_COUNT = 1 << 18;
    private static final int MAX_PEER_COUNT = 32;

    private final EventLoop loop;
    private final Network network;
    private final Token token;
    private final PauseTolerantClock clock;
    private final Map<String, MetadataPeer> peers = new LinkedHashMap<>();
    private final Set<MetadataCall> calls = new LinkedHashSet<>();
    private final Map<Long, MetadataCall> callsInFlight = new HashMap<>();
    private final List<MetadataCall> heldCalls = new ArrayList<>();
    private final List<String> configuredAddresses;
    private final MembershipWatcher membershipWatcher;
    private final ProbeDelay probeDelay = new ProbeDelay();

    /** Keeps clients that start to wait together from pinging together. It is 0 until the loop has drawn it. */
    private double intervalFactor;

    private Membership membership = Membership.getDefaultInstance();
    private @Nullable MetadataPeer leader;
    private EventLoop.@Nullable Timer tickTimer;
    private long lastCallId;
    private long leaderFoundNanos;

    /** The term in which {@code leader} last answered a ping. */
    private long leaderTerm;

    /** Both times are readings of the loop's clock, because {@code clock} does not advance while there are no calls. */
    private long standbyStartNanos;

    private long standbyEndNanos = Long.MIN_VALUE;

    /** The renewal interval of the latest session. The initial value corresponds to the default lease timeout. */
    private long renewalIntervalNanos = Duration.ofMillis(7500).toNanos();

    private boolean isClosed;
    private volatile boolean isLeaderAbsent;

    LeaderChannel(EventLoop loop, Network network, List<String> addresses, Token token) {
        this.token = token;
        this.loop = loop;
        this.network = network;
        this.clock = new PauseTolerantClock(loop, TICK_NANOS);
        configuredAddresses = addresses;
        addresses.forEach(this::addPeer);
        membershipWatcher = new MembershipWatcher(loop, peers, () -> ++lastCallId);
    }

    private MetadataPeer addPeer(String address) {
        return peers.computeIfAbsent(address, key -> new MetadataPeer(loop, network, key, token, clock, this));
    }

    /** Completes the call with the leader's response, which may hold a failure, or fails it. */
    void startCall(MetadataCall call) {
        if (isClosed) {
            call.fail(Failures.createClientClosed());
            return;
        }
        // Each session has at most one renewal pending, and its leases depend on it.
        if (calls.size() >= MAX_CALL_COUNT && !call.isRenewal()) {
            call.fail(createOverload(calls.size()));
            return;
        }
        // A message that the transport refuses would fail the shared connection at each attempt.
        Failure sizeFailure = Protocols.findSizeFailure(call.request.build());
        if (sizeFailure != null) {
            call.fail(LeaseFsException.fromFailure(sizeFailure));
            return;
        }
        call.startNanos = clock.getNanos();
        calls.add(call);
        if (tickTimer == null) {
            tickTimer = loop.schedule(TICK_NANOS, this::handleTick);
        }
        if (leader == null) {
            probePeers(call);
        } else if (!heldCalls.isEmpty()) {
            heldCalls.add(call);
        } else if (getRequestedIntervalNanos() > 0 && probeDelay.isLeaderSlow(loop.getNanoTime())) {
            heldCalls.add(call);
            loop.schedule(HOLD_NANOS, this::sendHeldCalls);
        } else {
            sendCall(leader, call);
        }
    }

    /** A tick or a new leader may have sent them. */
    private void sendHeldCalls() {
        for (MetadataCall call : heldCalls) {
            if (leader != null && call.attemptCount == 0 && calls.contains(call)) {
                sendCall(leader, call);
            }
        }
        heldCalls.clear();
    }

    /**
     * Keeps idle connections to the followers until after the next renewal, and opens at most one. A follower announces
     * its election there, so a failover costs this client no search and the new leader no handshake. The client waits
     * longer before it connects if it has just found the leader or if the follower has failed, because the servers may
     * then be starting.
     */
    void keepStandbyConnections() {
        standbyEndNanos = loop.getNanoTime() + 2 * renewalIntervalNanos;
        if (loop.getNanoTime() >= standbyStartNanos) {
            peers.values().stream()
                    .filter(peer -> !peer.hasConnection()
                            && (!peer.hasFailed() || loop.getRandom().nextBoolean()))
                    .findFirst()
                    .ifPresent(peer -> peer.sendPing(++lastCallId, 0));
        }
    }

    /** Leaves the connections unchecked until the next renewal. */
    void recordSkippedRenewal() {
        membershipWatcher.recordCall();
    }

    /** Any thread may call it. */
    boolean isLeaderAbsent() {
        return isLeaderAbsent;
    }

    static LeaseFsException createOverload(int callCount) {
        return LeaseFsException.create(ErrorCode.UNAVAILABLE, "the client has %d pending metadata calls", callCount);
    }

    void close() {
        isClosed = true;
        membershipWatcher.stop();
        peers.values().forEach(MetadataPeer::disconnect);
        List<MetadataCall> pendingCalls = List.copyOf(calls);
        calls.clear();
        pendingCalls.forEach(call -> call.fail(Failures.createClientClosed()));
    }

    @Override
    public void onPingResponse(MetadataPeer peer, MetadataResponse response) {
        if (response.hasFailure()) {
            handleNotLeader(peer, response.getLeaderAddress());
            return;
        }
        leaderTerm = response.getLeaderTerm();
        if (!peer.equals(leader)) {
            if (leader != null) {
                leader.disconnect();
            }
            forgetLeader();
            leader = peer;
            leaderFoundNanos = clock.getNanos();
            standbyStartNanos = loop.getNanoTime() + renewalIntervalNanos;
            // The leader may stop reading within a burst of edits.
            calls.stream().filter(MetadataCall::isRenewal).forEach(call -> sendCall(peer, call));
            calls.stream().filter(call -> !call.isRenewal()).forEach(call -> sendCall(peer, call));
            if (tickTimer == null) {
                disconnectFollowers();
            }
        }
    }

    @Override
    public void onCallResponse(MetadataPeer peer, MetadataResponse response) {
        MetadataCall call = callsInFlight.remove(response.getCallId());
        if (call == null) {
            return;
        }
        call.callId = 0;
        if (!call.isLongPoll()) {
            probeDelay.recordResponse(clock.getNanos() - call.sendNanos, loop.getNanoTime());
        }
        if (!ResponseValidator.isValidResponse(call.request, response)) {
            // As after a lost response, the call is repeated on a new connection.
            peer.onClose(LeaseFsException.createFailure(
                    ErrorCode.UNAVAILABLE, "sent a malformed response to %s", call.request.getBodyCase()));
            return;
        }
        ErrorCode code = response.getFailure().getCode();
        if (code == ErrorCode.NOT_LEADER) {
            handleNotLeader(peer, response.getLeaderAddress());
            probePeers(call);
        } else if (response.hasClusterStatus()
                && !response.getClusterStatus().getServer().getIsLeader()) {
            // Any server answers a status request, but only a leader's answer describes the cluster.
            handleNotLeader(peer, response.getClusterStatus().getServer().getLeaderAddress());
            probePeers(call);
        } else if (code != ErrorCode.UNAVAILABLE && !isInconclusiveRefusal(call, response)) {
            calls.remove(call);
            if (response.hasSession()) {
                renewalIntervalNanos = Session.getRenewalIntervalNanos(response.getSession());
            }
            if (!call.result.complete(response) && call.lateResultHandler != null) {
                call.lateResultHandler.accept(response);
            }
        }
    }

    @Override
    public void onDisconnect(MetadataPeer peer) {
        membershipWatcher.recordDisconnect();
        if (peer.equals(leader)) {
            forgetLeader();
        }
        if (peers.values().stream().anyMatch(MetadataPeer::hasRejectedHandshake)
                && peers.values().stream().noneMatch(MetadataPeer::hasResponded)) {
            failRejectedCalls();
        }
    }

    /** Keeps the configured servers, the latest members, and a removed leader until it has stepped down. */
    @Override
    public void onMembership(Membership announcedMembership) {
        if (Memberships.ORDER.compare(announcedMembership, membership) <= 0) {
            return;
        }
        membership = announcedMembership;
        List<String> members = Memberships.listAddresses(membership);
        members.forEach(this::addPeer);
        peers.entrySet().removeIf(entry -> {
            boolean isObsolete = !members.contains(entry.getKey())
                    && !configuredAddresses.contains(entry.getKey())
                    && !entry.getValue().equals(leader);
            if (isObsolete) {
                entry.getValue().disconnect();
            }
            return isObsolete;
        });
        membershipWatcher.updateMembers(members);
    }

    /**
     * One wrong address must not fail calls that the other servers would serve, so the other servers get time to
     * respond.
     */
    private void failRejectedCalls() {
        boolean haveAllFailed = peers.values().stream().allMatch(MetadataPeer::hasFailed);
        for (MetadataCall call : List.copyOf(calls)) {
            if (call.timeoutNanos != MetadataCall.NO_TIMEOUT
                    && (haveAllFailed || clock.getNanos() - call.startNanos > HANDSHAKE_GRACE_NANOS)) {
                call.fail(LeaseFsException.create(
                        ErrorCode.HANDSHAKE_REJECTED,
                        "the metadata servers reject this client; check cluster.id, metadata.addresses and tls.ca.file: %s",
                        describePeers()));
            }
        }
    }

    private void handleNotLeader(MetadataPeer peer, String leaderAddress) {
        if (peer.equals(leader)) {
            forgetLeader();
        }
        if (peers.containsKey(leaderAddress) || (!leaderAddress.isEmpty() && peers.size() < MAX_PEER_COUNT)) {
            MetadataPeer namedPeer = addPeer(leaderAddress);
            if (!namedPeer.hasConnection()) {
                namedPeer.sendPing(++lastCallId, 0);
            }
        }
    }

    private void forgetLeader() {
        leader = null;
        probeDelay.reset();
        callsInFlight.clear();
        for (MetadataCall call : calls) {
            call.callId = 0;
            call.searchDelayNanos = 0;
        }
    }

    private void sendCall(MetadataPeer peer, MetadataCall call) {
        if (isAbandoned(call)) {
            return;
        }
        call.callId = ++lastCallId;
        call.request.setIsRetry(call.isPossiblyApplied());
        call.attemptCount++;
        call.attemptPreparer.run();
        if (call.request.hasAdmin()) {
            call.request.setCommandTerm(leaderTerm);
        }
        call.sendNanos = clock.getNanos();
        callsInFlight.put(call.callId, call);
        peer.send(call.request.setCallId(call.callId).build());
    }

    /** Unless it is recorded, NO_SPACE refuses one attempt of an edit, and an earlier attempt may have committed. */
    private static boolean isInconclusiveRefusal(MetadataCall call, MetadataResponse response) {
        return response.getFailure().getCode() == ErrorCode.NO_SPACE
                && call.request.getIsRetry()
                && !response.getIsRecordedResult();
    }

    private static boolean isAbandoned(MetadataCall call) {
        return call.result.isDone() && (call.lateResultHandler == null || !call.isPossiblyApplied());
    }

    /** Looks for a leader, immediately or after a delay, depending on the urgency of {@code call}. */
    private void probePeers(MetadataCall call) {
        long nowNanos = clock.getNanos();
        long waitNanos = nowNanos - call.startNanos;
        long pingIntervalNanos = Math.max(getPingIntervalNanos(call, waitNanos), getRequestedIntervalNanos());
        if (leader != null && shouldProbeOnlyLeader(leader, call, nowNanos)) {
            leader.sendPing(++lastCallId, pingIntervalNanos);
            return;
        }
        List<MetadataPeer> newPeers = choosePeersToConnect(call, nowNanos);
        for (MetadataPeer peer : peers.values()) {
            if (peer.hasConnection() || newPeers.contains(peer)) {
                peer.sendPing(++lastCallId, pingIntervalNanos);
            }
        }
    }

    /** A new leader has few connections yet, so the interval is the longest of any server. */
    private long getRequestedIntervalNanos() {
        long intervalNanos = 0;
        for (MetadataPeer peer : peers.values()) {
            intervalNanos = Math.max(intervalNanos, peer.getRequestedPingIntervalNanos());
        }
        if (intervalNanos > 0 && intervalFactor == 0) {
            intervalFactor = loop.getRandom().nextDouble(0.75, 1.25);
        }
        return (long) (intervalFactor * intervalNanos);
    }

    /** Returns the least time between two attempts after a wait of {@code waitNanos}. */
    private long getRequestedBackoffNanos(long waitNanos) {
        return Math.min(waitNanos / 2, getRequestedIntervalNanos());
    }

    private long getPingIntervalNanos(MetadataCall call, long waitNanos) {
        if (call.isRenewal()) {
            return Math.max(RENEWAL_PROBE_DELAY_NANOS, Math.min(waitNanos, renewalIntervalNanos) / 2);
        }
        return leader == null
                ? Longs.constrainToRange(waitNanos / 8, TICK_NANOS, MAX_PROBE_INTERVAL_NANOS)
                : probeDelay.getPingIntervalNanos(waitNanos, loop.getNanoTime());
    }

    private List<MetadataPeer> choosePeersToConnect(MetadataCall call, long nowNanos) {
        long waitNanos = nowNanos - call.startNanos;
        long backoffNanos = call.isRenewal() ? waitNanos : Math.min(waitNanos / 8, MAX_RECONNECT_DELAY_NANOS);
        long delayNanos = Longs.max(
                TICK_NANOS, getRequestedBackoffNanos(waitNanos), Math.min(backoffNanos, renewalIntervalNanos / 2));
        List<MetadataPeer> duePeers = peers.values().stream()
                .filter(peer -> peer.isConnectDue(nowNanos, delayNanos))
                .toList();
        if (!call.isRenewal() || duePeers.isEmpty()) {
            return duePeers;
        }
        if (peers.values().stream().anyMatch(peer -> peer.isConnectingSince(nowNanos - renewalIntervalNanos / 4))) {
            return List.of();
        }
        // Without the preference, unreachable servers could take every turn.
        List<MetadataPeer> untriedPeers =
                duePeers.stream().filter(peer -> !peer.hasFailed()).toList();
        List<MetadataPeer> candidates = untriedPeers.isEmpty() ? duePeers : untriedPeers;
        return List.of(candidates.get(loop.getRandom().nextInt(candidates.size())));
    }

    /** Thousands of clients must not connect to the followers whenever the leader is slow. */
    private boolean shouldProbeOnlyLeader(MetadataPeer knownLeader, MetadataCall call, long nowNanos) {
        if (call.isRenewal()) {
            long waitNanos = nowNanos - call.startNanos;
            if (call.searchDelayNanos == 0) {
                call.searchDelayNanos = waitNanos + (long) (loop.getRandom().nextDouble() * renewalIntervalNanos);
            }
            return waitNanos < call.searchDelayNanos;
        }
        return knownLeader.getSilenceNanos(nowNanos) < MAX_SILENCE_NANOS
                && Math.min(nowNanos - leaderFoundNanos, getLongestOverdueNanos(nowNanos)) < MAX_SLOW_CALL_NANOS;
    }

    /** The calls are in the order of their starts, so only long polls precede the one that has waited longest. */
    private long getLongestOverdueNanos(long nowNanos) {
        long longestNanos = 0;
        for (MetadataCall call : calls) {
            longestNanos = Math.max(longestNanos, call.getOverdueNanos(nowNanos));
            if (!call.isLongPoll()) {
                break;
            }
        }
        return longestNanos;
    }

    private void handleTick() {
        membershipWatcher.recordCall();
        long nowNanos = clock.getNanos();
        MetadataCall mostUrgentCall = null;
        for (MetadataCall call : List.copyOf(calls)) {
            long waitNanos = nowNanos - call.startNanos;
            if (waitNanos >= call.timeoutNanos && !call.result.isDone()) {
                call.fail(LeaseFsException.create(
                        ErrorCode.TIMEOUT,
                        "no metadata leader served the request within %s; tried %s",
                        Units.formatDuration(Duration.ofNanos(call.timeoutNanos)),
                        describePeers()));
            }
            if (isAbandoned(call)) {
                calls.remove(call);
                callsInFlight.remove(call.callId);
                continue;
            }
            if (leader != null
                    && call.callId == 0
                    && nowNanos - call.sendNanos >= Math.max(RETRY_DELAY_NANOS, getRequestedBackoffNanos(waitNanos))) {
                sendCall(leader, call);
            }
            if (needsProbe(call, call.getOverdueNanos(nowNanos)) && (mostUrgentCall == null || !call.isRenewal())) {
                mostUrgentCall = call;
            }
        }
        if (mostUrgentCall != null && calls.contains(mostUrgentCall)) {
            probePeers(mostUrgentCall);
        }
        isLeaderAbsent = getLongestOverdueNanos(nowNanos) >= MAX_SLOW_CALL_NANOS
                && (leader == null || leader.getSilenceNanos(nowNanos) >= MAX_SILENCE_NANOS);
        if (calls.isEmpty()) {
            tickTimer = null;
            disconnectFollowers();
        } else {
            tickTimer = loop.schedule(TICK_NANOS, this::handleTick);
        }
    }

    private void disconnectFollowers() {
        if (loop.getNanoTime() >= standbyEndNanos) {
            peers.values().stream().filter(peer -> !peer.equals(leader)).forEach(MetadataPeer::disconnect);
        }
    }

    private boolean needsProbe(MetadataCall call, long overdueNanos) {
        long delayNanos = call.isRenewal()
                ? Math.min(RENEWAL_PROBE_DELAY_NANOS, renewalIntervalNanos / 4)
                : probeDelay.getNanos(loop.getNanoTime());
        if (leader == null || overdueNanos < delayNanos) {
            return leader == null;
        }
        return Math.min(overdueNanos, clock.getNanos() - leaderFoundNanos) >= getRequestedIntervalNanos()
                || !isElectionAnnounced();
    }

    private boolean isElectionAnnounced() {
        return peers.values().stream().allMatch(peer -> peer.equals(leader) || peer.isFollowerOrDown());
    }

    private String describePeers() {
        return peers.values().stream().map(MetadataPeer::describeState).collect(Collectors.joining(", "));
    }
}
