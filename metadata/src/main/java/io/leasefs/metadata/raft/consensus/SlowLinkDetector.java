package io.leasefs.metadata.raft.consensus;

import io.leasefs.metadata.wire.ProbeRequest;
import io.leasefs.metadata.wire.ProbeResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * Tells a leader that its own link is slow: a majority of the members need far longer to answer it than to answer each
 * other. Links that are all slow produce no such evidence, and neither does a majority that lacks a member.
 */
final class SlowLinkDetector {
    static final long SLOW_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(80);
    private static final int MIN_SLOWDOWN_FACTOR = 4;
    private static final long MEASUREMENT_TIMEOUT_MILLIS = 1000;

    private final String address;
    private final PeerTransport transport;

    SlowLinkDetector(String address, PeerTransport transport) {
        this.address = address;
        this.transport = transport;
    }

    /** Returns whether the latest heartbeats of a majority were slow, which costs no request. */
    boolean isLinkSuspected(List<String> members) {
        long slowCount = members.stream()
                .filter(member ->
                        !member.equals(address) && transport.getRoundTripNanos(member) >= SLOW_ROUND_TRIP_NANOS)
                .count();
        return slowCount > members.size() / 2;
    }

    /** Asks the other members to measure their links, and completes with whether a majority confirms the suspicion. */
    CompletableFuture<Boolean> confirmSuspicion(List<String> members) {
        ProbeRequest request =
                ProbeRequest.newBuilder().setExcludedAddress(address).build();
        long startNanos = System.nanoTime();
        return waitForPeers(
                members,
                members.size() / 2 + 1,
                peer -> transport.probePeer(peer, request).thenApply(response -> {
                    long peerNanos = response.getMajorityRoundTripNanos();
                    long ownNanos = System.nanoTime() - startNanos - peerNanos;
                    return peerNanos > 0
                            && ownNanos >= Math.max(SLOW_ROUND_TRIP_NANOS, MIN_SLOWDOWN_FACTOR * peerNanos);
                }));
    }

    /** Completes with the {@code majority_round_trip_nanos} of this follower. */
    CompletableFuture<Long> measureRoundTrip(List<String> members, String excludedAddress) {
        long startNanos = System.nanoTime();
        List<String> otherMembers = members.stream()
                .filter(member -> !member.equals(excludedAddress))
                .toList();
        return waitForPeers(
                        otherMembers,
                        members.size() / 2,
                        peer -> transport
                                .probePeer(peer)
                                .thenApply(response -> response.getCondition() == ProbeResponse.Condition.VERIFIED))
                .thenApply(hasMajority -> hasMajority ? System.nanoTime() - startNanos : 0);
    }

    /** Completes with true once {@code check} has passed for {@code requiredCount} peers, and with false at a timeout. */
    private CompletableFuture<Boolean> waitForPeers(
            List<String> members, int requiredCount, Function<String, CompletableFuture<Boolean>> check) {
        var result = new CompletableFuture<Boolean>();
        var passedCount = new AtomicInteger();
        members.stream()
                .filter(member -> !member.equals(address))
                .forEach(peer -> check.apply(peer).thenAccept(hasPassed -> {
                    if (hasPassed && passedCount.incrementAndGet() == requiredCount) {
                        result.complete(true);
                    }
                }));
        return result.completeOnTimeout(false, MEASUREMENT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
}
