package io.leasefs.benchmarks.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.CopyReplica;
import io.leasefs.protocol.wire.DeleteReplica;
import io.leasefs.protocol.wire.LeaderTerm;
import io.leasefs.protocol.wire.ReportCommand;
import org.junit.jupiter.api.Test;

class CommandAuditorTest {
    private final CommandAuditor auditor = new CommandAuditor(2);

    @Test
    void commandIsPrematureUntilEveryServerHasReportedInItsTermOrIsDead() {
        auditor.onServerReported(0, createTerm(1));
        assertThat(countPrematureCommands(1)).isEqualTo(2);

        auditor.onServerReported(1, createTerm(1));
        assertThat(countPrematureCommands(1)).isZero();

        auditor.onServerReported(0, createTerm(2));
        assertThat(countPrematureCommands(2)).isEqualTo(2);

        auditor.markServersDead(1, 2);
        assertThat(countPrematureCommands(2)).isZero();
        assertThat(countPrematureCommands(3)).isEqualTo(2);
    }

    /** Issues one delete and one copy. */
    private long countPrematureCommands(long term) {
        long initialCount = auditor.getPrematureCount();
        auditor.onCommand(ReportCommand.newBuilder()
                .setTerm(createTerm(term))
                .addDeletes(DeleteReplica.getDefaultInstance())
                .addCopies(CopyReplica.getDefaultInstance())
                .build());
        return auditor.getPrematureCount() - initialCount;
    }

    private static LeaderTerm createTerm(long term) {
        return LeaderTerm.newBuilder().setTerm(term).build();
    }
}
