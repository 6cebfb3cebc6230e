package io.leasefs.metadata.restore;

import static io.leasefs.metadata.alert.Alerts.joinNames;

import io.leasefs.metadata.report.LeaderScope;
import io.leasefs.metadata.report.ServerState;
import io.leasefs.metadata.wire.ChunkServerRecord;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The chunk servers that have accepted this term, and so have seen no edit that the log lacks. That says little if such a server is new,
 * or was down during the lost edits.
 */
public final class LogConfirmations {
    private final LeaderScope scope;

    /** Of the servers that were registered at the start of the term. */
    private final LongSet unconfirmedStorageIds = new LongLinkedOpenHashSet();

    private int confirmedCount;
    private boolean hasAnyConfirmation;

    public LogConfirmations(LeaderScope scope) {
        this.scope = scope;
        scope.state()
                .getChunkServers()
                .getServers()
                .forEach(server -> unconfirmedStorageIds.add(server.getStorageId()));
    }

    public boolean hasAnyConfirmation() {
        return hasAnyConfirmation;
    }

    public boolean hasMajority() {
        return confirmedCount > unconfirmedStorageIds.size();
    }

    /** Must not run after any evidence of lost edits. */
    public void recordConfirmations() {
        if (hasMajority()) {
            return;
        }
        for (ServerState server : scope.directory().getServers()) {
            if (server.getStream().hasAcceptedTerm(scope.term())) {
                hasAnyConfirmation = true;
                confirmedCount += unconfirmedStorageIds.remove(server.getStorageId()) ? 1 : 0;
            }
        }
    }

    /** Returns null once most of the registered servers have confirmed the log. A new log may have replaced a lost one, so it needs one too. */
    public @Nullable String findBackupRefusal() {
        if (!hasAnyConfirmation) {
            return "no chunk server has confirmed this leader's log, so it may be an old copy; start the chunk servers";
        }
        List<String> names = unconfirmedStorageIds
                .longStream()
                .mapToObj(scope.state().getChunkServers()::findServer)
                .filter(Objects::nonNull)
                .map(ChunkServerRecord::getName)
                .toList();
        return names.isEmpty() || confirmedCount > names.size()
                ? null
                : "only %d of %d chunk servers have confirmed this leader's log, so it may be an old copy; start %s, or run `leasefs admin remove-server` for those that are destroyed"
                        .formatted(confirmedCount, confirmedCount + names.size(), joinNames(names));
    }
}
