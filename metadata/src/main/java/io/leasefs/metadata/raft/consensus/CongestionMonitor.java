package io.leasefs.metadata.raft.consensus;

import com.alipay.sofa.jraft.util.Utils;
import io.grpc.Status;
import io.leasefs.metadata.log.ClientLoad;
import io.leasefs.metadata.raft.jraft.MemberNode;
import io.leasefs.metadata.wire.ProbeRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a congested leader in office. As the leader it applies the timeout of the {@link CongestionDetector} to its own requests,
 * and announces it to the followers. As a follower it waits for that time, unless the leader's process or leadership is known to have
 * ended. Only pre-votes are withheld, and for a bounded time, so safety is not affected.
 *
 * <p>One thread calls {@link #checkCongestion} and {@link #isAfterBurst}. Any thread may call the other methods.
 */
final class CongestionMonitor {
    private static final Logger logger = LoggerFactory.getLogger(CongestionMonitor.class);
    private static final long NOTICE_INTERVAL_MILLIS = 250;

    /** Keeps the connections for the notices open, because a handshake would not pass the congested link. */
    private static final long IDLE_NOTICE_INTERVAL_MILLIS = 2000;

    private static final long PROBE_INTERVAL_MILLIS = 100;

    private record Notice(String leaderAddress, long term, long timeoutMillis, long receiveMillis) {
        static final Notice NONE = new Notice("", 0, 0, 0);
    }

    private final String address;
    private final MemberNode node;
    private final LongSupplier currentTerm;
    private final PeerTransport transport;
    private final Supplier<ClientLoad> clientLoad;
    private final CongestionDetector detector = new CongestionDetector();
    private volatile Notice notice = Notice.NONE;
    private CompletableFuture<?> probe = CompletableFuture.completedFuture(null);
    private long nextNoticeMillis = Long.MIN_VALUE;
    private long nextProbeMillis = Long.MIN_VALUE;

    CongestionMonitor(
            String address,
            MemberNode node,
            LongSupplier currentTerm,
            PeerTransport transport,
            Supplier<ClientLoad> clientLoad) {
        this.address = address;
        this.node = node;
        this.currentTerm = currentTerm;
        this.transport = transport;
        this.clientLoad = clientLoad;
    }

    void checkCongestion(List<String> memberAddresses, long nowMillis) {
        ClientLoad load = clientLoad.get();
        long term = currentTerm.getAsLong();
        boolean isLeader = node.isLeader(false);
        int timeoutMillis =
                isLeader ? detector.checkLoad(term, load, getResponseAgeMillis(memberAddresses), nowMillis) : 0;
        boolean hasChanged = (timeoutMillis == 0) != (transport.getCongestionTimeoutMillis() == 0);
        transport.setCongestionTimeoutMillis(timeoutMillis);
        if (hasChanged || (nowMillis >= nextNoticeMillis && CongestionDetector.computeTimeoutMillis(load) > 0)) {
            nextNoticeMillis = nowMillis + (timeoutMillis > 0 ? NOTICE_INTERVAL_MILLIS : IDLE_NOTICE_INTERVAL_MILLIS);
            ProbeRequest.Builder request = ProbeRequest.newBuilder();
            if (isLeader) {
                request.getCongestionBuilder()
                        .setLeaderAddress(address)
                        .setTerm(term)
                        .setTimeoutMillis(timeoutMillis);
            }
            sendNotices(memberAddresses, request.build());
        }
        if (hasChanged && timeoutMillis > 0) {
            logger.info(
                    "{} clients may congest the link; Raft's timeouts are {} ms meanwhile",
                    load.connectionCount(),
                    timeoutMillis);
        }
        if (!isLeader && isLeaderAwaited()) {
            probeSilentLeader(memberAddresses, nowMillis);
        }
    }

    /** Returns whether the load explains a slow link of this leader. */
    boolean isAfterBurst(long nowMillis) {
        return detector.isAfterBurst(nowMillis);
    }

    synchronized void recordNotice(ProbeRequest.Congestion congestion) {
        var received = new Notice(
                congestion.getLeaderAddress(),
                congestion.getTerm(),
                Math.min(Integer.toUnsignedLong(congestion.getTimeoutMillis()), CongestionDetector.MAX_TIMEOUT_MILLIS),
                Utils.monotonicMs());
        if (received.term() >= notice.term()) {
            notice = received;
        }
    }

    /** Stops waiting for the leader of {@code term}. */
    synchronized void cancelNotice(long term) {
        if (notice.term() == term) {
            notice = Notice.NONE;
        }
    }

    /** Returns whether this follower must neither stand nor support a candidate. Notices do not replace the leader's heartbeats. */
    boolean isLeaderAwaited() {
        Notice current = notice;
        return current.term() >= currentTerm.getAsLong()
                && Utils.monotonicMs() - Math.min(current.receiveMillis(), node.getLastContactMillis())
                        < current.timeoutMillis();
    }

    /** The host of a killed leader refuses the connection, which a congested one never does. The refusal can be lost, so the first follower that gets it tells the others. */
    private void probeSilentLeader(List<String> memberAddresses, long nowMillis) {
        Notice current = notice;
        if (!probe.isDone()
                || current.equals(Notice.NONE)
                || nowMillis < Math.max(nextProbeMillis, node.getLastContactMillis() + PROBE_INTERVAL_MILLIS)) {
            return;
        }
        nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
        probe = transport.probePeer(current.leaderAddress()).whenComplete((response, error) -> {
            if (error == null
                    ? !response.getIsLeader()
                    : Status.fromThrowable(error).getCode() == Status.Code.UNAVAILABLE) {
                cancelNotice(current.term());
                ProbeRequest.Builder request = ProbeRequest.newBuilder();
                request.getCongestionBuilder()
                        .setLeaderAddress(current.leaderAddress())
                        .setTerm(current.term());
                sendNotices(memberAddresses, request.build());
            }
        });
    }

    private void sendNotices(List<String> memberAddresses, ProbeRequest request) {
        memberAddresses.stream()
                .filter(peer -> !peer.equals(address))
                .forEach(peer -> transport.sendNotice(peer, request));
    }

    private long getResponseAgeMillis(List<String> memberAddresses) {
        return TimeUnit.NANOSECONDS.toMillis(memberAddresses.stream()
                .mapToLong(member -> member.equals(address) ? 0 : transport.getResponseAgeNanos(member))
                .sorted()
                .skip(memberAddresses.size() / 2)
                .findFirst()
                .orElse(0));
    }
}
