package io.leasefs.metadata.rpc;

import io.leasefs.metadata.log.EditLog;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.Membership;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Tells idle clients of a change of the members, because all servers that they know may be gone at their next call. */
public final class MembershipAnnouncer {
    private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    private final EventLoop loop;
    private final EditLog editLog;
    private final Set<ClientConnection> connections = new LinkedHashSet<>();
    private Membership membership = Membership.getDefaultInstance();
    private boolean isCheckScheduled;

    public MembershipAnnouncer(EventLoop loop, EditLog editLog) {
        this.loop = loop;
        this.editLog = editLog;
    }

    void addConnection(ClientConnection connection) {
        connections.add(connection);
        scheduleCheck();
    }

    void removeConnection(ClientConnection connection) {
        connections.remove(connection);
    }

    private void scheduleCheck() {
        if (!isCheckScheduled && !connections.isEmpty()) {
            isCheckScheduled = true;
            loop.schedule(CHECK_INTERVAL_NANOS, this::announceChange);
        }
    }

    private void announceChange() {
        isCheckScheduled = false;
        if (!editLog.getMembership().equals(membership)) {
            membership = editLog.getMembership();
            List.copyOf(connections).forEach(connection -> connection.announceMembership(membership));
        }
        scheduleCheck();
    }
}
