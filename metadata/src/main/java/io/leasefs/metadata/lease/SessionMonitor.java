package io.leasefs.metadata.lease;

import io.leasefs.metadata.log.EditBatcher;
import io.leasefs.metadata.namespace.SessionTable;
import io.leasefs.metadata.wire.Edit;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the sessions that stay silent for a lease timeout of lease clock time. Renewals are not logged, so each
 * term starts by giving every session a full period. Expiry only decides when to fence; no promise depends on it.
 */
public final class SessionMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(SessionMonitor.class);
    private static final int MAX_EXPIRIES_PER_TICK = 2000;

    private final SessionTable sessions;
    private final LeaseClock clock;
    private final EditBatcher editBatcher;
    private final long timeoutNanos;

    /** In ascending deadline order. */
    private final Long2LongLinkedOpenHashMap deadlinesBySessionId = new Long2LongLinkedOpenHashMap();

    public SessionMonitor(SessionTable sessions, LeaseClock clock, EditBatcher editBatcher, Duration leaseTimeout) {
        this.sessions = sessions;
        this.clock = clock;
        this.editBatcher = editBatcher;
        this.timeoutNanos = leaseTimeout.toNanos();
        renewAllSessions();
    }

    /** Starts a full period for a session, if it is open. */
    public void renewSession(long sessionId) {
        long deadlineNanos = clock.getNanos() + timeoutNanos;
        if (deadlinesBySessionId.get(sessionId) != deadlineNanos && sessions.hasSession(sessionId)) {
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

    public void expireSessions() {
        int expiredCount = 0;
        while (expiredCount < MAX_EXPIRIES_PER_TICK
                && !deadlinesBySessionId.isEmpty()
                && deadlinesBySessionId.get(deadlinesBySessionId.firstLongKey()) <= clock.getNanos()) {
            long sessionId = deadlinesBySessionId.firstLongKey();
            deadlinesBySessionId.removeFirstLong();
            if (sessions.hasSession(sessionId)) {
                expiredCount++;
                editBatcher.proposeEdit(
                        Edit.newBuilder().setEndSessionId(sessionId).build(), _ -> retryExpiry(sessionId));
            }
        }
        if (expiredCount > 0) {
            LOG.info("Ending {} sessions whose lease timeout has passed", expiredCount);
        }
    }

    private void retryExpiry(long sessionId) {
        if (sessions.hasSession(sessionId) && !deadlinesBySessionId.containsKey(sessionId)) {
            deadlinesBySessionId.putAndMoveToFirst(sessionId, 0);
        }
    }
}
