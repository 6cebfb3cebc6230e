package io.leasefs.metadata.liveness;

import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ReportStream;
import io.leasefs.metadata.work.PacedWork;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Tells the chunk servers the leader's term, and how far its log has grown, so that they notice a later leader that
 * lacks those entries. The work is paced: a new leader runs it in uncompiled code, and thousands of messages would
 * otherwise precede the edits that waited for the election.
 */
public final class PositionAnnouncer {
    private static final long INTERVAL_NANOS = 1_000_000_000;

    /** The acceptances of a new term share the link with all clients' retries. 2,500 servers take a second. */
    private static final int MAX_MESSAGES_PER_TICK = 256;

    private final LeaderScope scope;
    private final SequencedSet<ReportStream> pendingStreams = new LinkedHashSet<>();
    private final PacedWork announcements;
    private long nextRoundNanos;
    private int sentCountInTick;

    public PositionAnnouncer(LeaderScope scope) {
        this.scope = scope;
        announcements = new PacedWork(scope.loop(), this::announceToStreams);
    }

    public void addStream(ReportStream stream) {
        pendingStreams.add(stream);
        announcements.handleItems(pendingStreams.size());
    }

    public void runPeriodicWork() {
        if (scope.getNanos() >= nextRoundNanos && pendingStreams.isEmpty()) {
            nextRoundNanos = scope.getNanos() + INTERVAL_NANOS;
            scope.directory().getServers().forEach(server -> pendingStreams.add(server.getStream()));
        }
        sentCountInTick = 0;
        announcements.handleItems(pendingStreams.size());
    }

    /** A server that has accepted the term gets the position with the answer to its next heartbeat. */
    private boolean announceToStreams(int streamCount) {
        for (int count = 0; count < streamCount && sentCountInTick < MAX_MESSAGES_PER_TICK; count++) {
            ReportStream stream = pendingStreams.removeFirst();
            if (stream.isResponsive() && !stream.hasAcceptedTerm(scope.term())) {
                sentCountInTick++;
                scope.commands().sendPosition(stream);
            } else {
                scope.commands().addDeferredCommand(stream, _ -> {});
            }
        }
        return sentCountInTick < MAX_MESSAGES_PER_TICK;
    }
}
