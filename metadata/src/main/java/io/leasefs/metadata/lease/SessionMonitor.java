package io.leasefs.metadata.lease;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.leasefs.metadata.log.EditBatcher;
import io.leasefs.metadata.namespace.SessionTable;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.runtime.Connection;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the sessions that stay silent for a lease timeout of lease clock time. Renewals are not logged, so each term
 * starts by giving every session a full period. Expiry only decides when to fence; no promise depends on it.
 *
 * <p>A session is not silent while the leader leaves its connection unread, because a renewal may be waiting there.
 *
 * <p>A client renews by the timeout that its session was granted, so a lower setting applies only to new sessions.
 *
 * <p>After an outage all clients reconnect at once, which can take longer than a period. No session expires until half
 * a lease timeout has passed in which no session reconnected.
 */
public final class SessionMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(SessionMonitor.class);
    private static final int MAX_EXPIRIES_PER_TICK = 2000;

    /** The lease timeouts from the start of a term for which returning sessions can delay expiry. */
    private static final int MAX_RECONNECT_PERIOD_COUNT = 6;

    private final SessionTable sessions;
    private final LeaseClock clock;
    private final EditBatcher editBatcher;
    private final long timeoutNanos;

    /** For each timeout in nanoseconds, the deadlines by session id, in ascending deadline order. */
    private final Map<Long, Long2LongLinkedOpenHashMap> deadlinesByTimeout = new TreeMap<>();

    /** The sessions of earlier terms that have not been renewed in this one. */
    private final LongOpenHashSet absentSessionIds = new LongOpenHashSet();

    /** The sessions of earlier terms that have sent no request in this one, whether or not a chunk server has renewed them. */
    private final LongOpenHashSet searchingSessionIds;

    /** The sessions that were renewed at the clock reading {@code renewalTickNanos}. */
    private LongOpenHashSet renewedSessionIds = new LongOpenHashSet();

    /** The connection of each session's last request. */
    private final Long2ObjectOpenHashMap<Connection<?>> connectionsBySessionId = new Long2ObjectOpenHashMap<>();

    /** The clock reading at which a chunk server last renewed each session. */
    private final Long2LongOpenHashMap reportNanosBySessionId = new Long2LongOpenHashMap();

    private final Predicate<Connection<?>> wasThrottled;
    private long renewalTickNanos;
    private long expiryStartNanos;

    /** @param wasThrottled tells whether the leader has recently left requests of a connection unread */
    public SessionMonitor(
            SessionTable sessions,
            LeaseClock clock,
            EditBatcher editBatcher,
            Duration leaseTimeout,
            Predicate<Connection<?>> wasThrottled) {
        this.wasThrottled = wasThrottled;
        this.sessions = sessions;
        this.clock = clock;
        this.editBatcher = editBatcher;
        this.timeoutNanos = leaseTimeout.toNanos();
        renewAllSessions();
        deadlinesByTimeout.values().forEach(deadlines -> absentSessionIds.addAll(deadlines.keySet()));
        searchingSessionIds = absentSessionIds.clone();
        renewedSessionIds.clear();
    }

    /** Renews a session whose own client has reached this leader. */
    public void recordRequest(long sessionId, Connection<?> connection) {
        if (sessions.hasSession(sessionId)) {
            connectionsBySessionId.put(sessionId, connection);
        }
        searchingSessionIds.remove(sessionId);
        renewSession(sessionId);
    }

    /** Renews a session whose writer a chunk server has heard from. */
    public void recordReport(long sessionId) {
        if (sessions.hasSession(sessionId)) {
            reportNanosBySessionId.put(sessionId, clock.getNanos());
        }
        renewSession(sessionId);
    }

    /** Returns whether chunk servers renew this session at least as often as its client does. */
    public boolean isRenewedByReports(long sessionId) {
        return reportNanosBySessionId.getOrDefault(sessionId, Long.MIN_VALUE) > clock.getNanos() - timeoutNanos / 4;
    }

    /** Returns whether {@link #renewSession} has run for this session since the clock last advanced. */
    public boolean isRenewedInTick(long sessionId) {
        return renewalTickNanos == clock.getNanos() && renewedSessionIds.contains(sessionId);
    }

    public boolean hasSearchingSession() {
        return !searchingSessionIds.isEmpty();
    }

    public boolean isSearchingForLeader(long sessionId) {
        return searchingSessionIds.contains(sessionId);
    }

    /** Starts a full period for a session, if it is open. */
    public void renewSession(long sessionId) {
        if (absentSessionIds.remove(sessionId)) {
            expiryStartNanos = Math.min(clock.getNanos() + timeoutNanos / 2, MAX_RECONNECT_PERIOD_COUNT * timeoutNanos);
        }
        if (!sessions.hasSession(sessionId)) {
            return;
        }
        if (renewalTickNanos != clock.getNanos()) {
            renewalTickNanos = clock.getNanos();
            renewedSessionIds = new LongOpenHashSet();
        }
        renewedSessionIds.add(sessionId);
        long sessionTimeoutNanos =
                Math.max(timeoutNanos, MILLISECONDS.toNanos(sessions.getLeaseTimeoutMillis(sessionId)));
        Long2LongLinkedOpenHashMap deadlinesBySessionId =
                deadlinesByTimeout.computeIfAbsent(sessionTimeoutNanos, _ -> new Long2LongLinkedOpenHashMap());
        long deadlineNanos = clock.getNanos() + sessionTimeoutNanos;
        if (deadlinesBySessionId.get(sessionId) != deadlineNanos) {
            deadlinesBySessionId.putAndMoveToLast(sessionId, deadlineNanos);
        }
    }

    /**
     * Returns whether a renewal may succeed without a read barrier of its own. A successor gives each session a full period
     * that starts after this leader's last confirmation, so the client's next renewal is in time there too.
     */
    public boolean canConfirmRenewal(long sessionId) {
        return clock.isRecentlyConfirmed() && sessions.hasSession(sessionId);
    }

    public void renewAllSessions() {
        for (long sessionId : sessions.listSessionIds()) {
            renewSession(sessionId);
        }
    }

    /** Ends each session whose deadline has passed. */
    public void expireSessions() {
        if (clock.getNanos() >= expiryStartNanos) {
            deadlinesByTimeout.values().forEach(this::expireSessions);
        }
    }

    private void expireSessions(Long2LongLinkedOpenHashMap deadlinesBySessionId) {
        int expiredCount = 0;
        while (expiredCount < MAX_EXPIRIES_PER_TICK
                && !deadlinesBySessionId.isEmpty()
                && deadlinesBySessionId.get(deadlinesBySessionId.firstLongKey()) <= clock.getNanos()) {
            long sessionId = deadlinesBySessionId.firstLongKey();
            deadlinesBySessionId.removeFirstLong();
            searchingSessionIds.remove(sessionId);
            reportNanosBySessionId.remove(sessionId);
            Connection<?> connection = connectionsBySessionId.remove(sessionId);
            if (connection != null && wasThrottled.test(connection)) {
                recordRequest(sessionId, connection);
            } else if (sessions.hasSession(sessionId)) {
                expiredCount++;
                editBatcher.proposeEdit(
                        Edit.newBuilder().setEndSessionId(sessionId).build(),
                        _ -> retryExpiry(deadlinesBySessionId, sessionId));
            }
        }
        if (expiredCount > 0) {
            LOG.info("Ending {} sessions whose lease timeout has passed", expiredCount);
        }
    }

    private void retryExpiry(Long2LongLinkedOpenHashMap deadlinesBySessionId, long sessionId) {
        if (sessions.hasSession(sessionId) && !deadlinesBySessionId.containsKey(sessionId)) {
            deadlinesBySessionId.putAndMoveToFirst(sessionId, 0);
        }
    }
}
