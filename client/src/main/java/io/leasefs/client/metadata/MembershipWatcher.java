package io.leasefs.client.metadata;

import io.leasefs.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Keeps an idle client connected to the leader, or meanwhile to another member, which announces each change of the
 * members there. The checks have a random phase and try one server each, so a failover causes no burst of
 * connections. Confined to one loop.
 */
final class MembershipWatcher {
    /** Above the default renewal interval, so that a client with a session sends nothing extra. */
    private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    /** The interval while the members change, when the known ones may soon be stopped. */
    private static final long URGENT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

    private final EventLoop loop;
    private final Map<String, MetadataPeer> peers;
    private final LongSupplier callIdSource;
    private List<String> memberAddresses;
    private EventLoop.Timer timer = () -> {};
    private long lastCallNanos;
    private boolean hasAnnouncedMembers;
    private boolean isUrgent;
    private boolean isStopped;

    /** Any thread may create it. {@code peers} is the channel's own map, by address. */
    MembershipWatcher(EventLoop loop, Map<String, MetadataPeer> peers, LongSupplier callIdSource) {
        this.loop = loop;
        this.peers = peers;
        this.callIdSource = callIdSource;
        this.memberAddresses = List.copyOf(peers.keySet());
        this.lastCallNanos = loop.getNanoTime();
        loop.execute(() -> scheduleCheck(CHECK_INTERVAL_NANOS));
    }

    /** Records that calls are pending, which find the members by themselves. */
    void recordCall() {
        lastCallNanos = loop.getNanoTime();
    }

    void updateMembers(List<String> addresses) {
        boolean isChange = hasAnnouncedMembers;
        hasAnnouncedMembers = true;
        memberAddresses = addresses;
        if (isChange && listMembers().stream().noneMatch(MetadataPeer::hasConnection)) {
            isUrgent = true;
            scheduleCheck(URGENT_INTERVAL_NANOS);
        }
    }

    /** Tries the next member soon if a connection has failed during a change of the members. */
    void recordDisconnect() {
        if (isUrgent && listMembers().stream().anyMatch(member -> !member.hasFailed())) {
            scheduleCheck(URGENT_INTERVAL_NANOS);
        }
    }

    void stop() {
        isStopped = true;
        timer.cancel();
    }

    private void scheduleCheck(long minDelayNanos) {
        timer.cancel();
        if (!isStopped) {
            timer = loop.schedule(
                    minDelayNanos + loop.getRandom().nextLong(CHECK_INTERVAL_NANOS) / (isUrgent ? 10 : 2),
                    this::checkConnection);
        }
    }

    private void checkConnection() {
        long idleNanos = loop.getNanoTime() - lastCallNanos;
        if (!isUrgent && idleNanos < CHECK_INTERVAL_NANOS) {
            scheduleCheck(CHECK_INTERVAL_NANOS - idleNanos);
            return;
        }
        for (MetadataPeer peer : List.copyOf(peers.values())) {
            if (peer.hasConnection() && !isUrgent) {
                peer.checkIdleConnection(callIdSource.getAsLong());
            }
        }
        List<MetadataPeer> members = listMembers();
        List<MetadataPeer> candidates =
                members.stream().filter(member -> !member.hasFailed()).toList();
        // The configured address of the leader may differ from the one in the list of members.
        boolean isConnected = members.stream().anyMatch(MetadataPeer::hasConnection)
                || (!isUrgent && peers.values().stream().anyMatch(MetadataPeer::isConnectedLeader));
        isUrgent &= !isConnected && !candidates.isEmpty();
        if (!isConnected) {
            candidates = candidates.isEmpty() ? new ArrayList<>(peers.values()) : candidates;
            candidates.get(loop.getRandom().nextInt(candidates.size())).sendPing(callIdSource.getAsLong(), 0);
        }
        scheduleCheck(CHECK_INTERVAL_NANOS);
    }

    private List<MetadataPeer> listMembers() {
        return memberAddresses.stream().map(peers::get).toList();
    }
}
