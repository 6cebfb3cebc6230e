package io.leasefs.benchmarks.emulation;

import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.ReportCommand;

/** Sees what emulated chunk servers tell a leader, and what it orders. It is called on the servers' loops. */
public interface CommandObserver {
    CommandObserver NONE = new CommandObserver() {};

    /** Reports that a server is about to complete both its report to the leader of {@code term} and its acceptance of that term. */
    default void onServerReported(int serverIndex, LeaderTerm term) {}

    /** Reports a command that has a term, on its arrival. */
    default void onCommand(ReportCommand command) {}
}
