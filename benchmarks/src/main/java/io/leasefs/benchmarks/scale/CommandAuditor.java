package io.leasefs.benchmarks.scale;

import io.leasefs.benchmarks.emulation.CommandObserver;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.ReportCommand;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the deletes and copies that a leader issues before its view can be complete. It judges by what the emulated
 * servers have sent, and takes nothing from the leader's status. Thread-safe.
 */
final class CommandAuditor implements CommandObserver {
    private final int serverCount;
    private final Map<LeaderTerm, BitSet> awaitedServersByTerm = new HashMap<>();
    private final BitSet deadServers = new BitSet();
    private long prematureCount;
    private long deleteCount;
    private long copyCount;

    CommandAuditor(int serverCount) {
        this.serverCount = serverCount;
    }

    @Override
    public synchronized void onServerReported(int serverIndex, LeaderTerm term) {
        getAwaitedServers(term).clear(serverIndex);
    }

    @Override
    public synchronized void onCommand(ReportCommand command) {
        deleteCount += command.getDeletesCount();
        copyCount += command.getCopiesCount();
        if (!getAwaitedServers(command.getTerm()).isEmpty()) {
            prematureCount += command.getDeletesCount() + command.getCopiesCount();
        }
    }

    /** Records that no view needs the servers from {@code startIndex} up to {@code endIndex}, exclusive, any more. */
    synchronized void markServersDead(int startIndex, int endIndex) {
        deadServers.set(startIndex, endIndex);
        awaitedServersByTerm.values().forEach(servers -> servers.andNot(deadServers));
    }

    /** Returns the number of terms whose leader has sent a command. */
    synchronized int getTermCount() {
        return awaitedServersByTerm.size();
    }

    synchronized long getPrematureCount() {
        return prematureCount;
    }

    synchronized long getDeleteCount() {
        return deleteCount;
    }

    synchronized long getCopyCount() {
        return copyCount;
    }

    private BitSet getAwaitedServers(LeaderTerm term) {
        return awaitedServersByTerm.computeIfAbsent(term, _ -> {
            var servers = new BitSet();
            servers.set(0, serverCount);
            servers.andNot(deadServers);
            return servers;
        });
    }
}
