package io.leasefs.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FaultInjectorTest {
    /** A rollback includes the journal disk in half of the seeds. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void rollbackToBlankJournalDiskEndsWithItsFormat(long seed) {
        var cluster = SimulatedCluster.startCluster(seed, ClusterOptions.DEFAULT.withJournalDisk(true));
        var injector = new FaultInjector(cluster, new FaultBudget(cluster), new RunStatistics());
        SimulatedChunkServer server = cluster.getChunkServers().getFirst();
        SimulatedDisk journalDisk = requireNonNull(server.findJournalDisk());
        server.crashProcess();
        journalDisk.wipeDisk();
        injector.takeSnapshot(server);
        server.formatJournalDisk();
        Set<String> formatPaths = Set.copyOf(journalDisk.listFileSizes().keySet());

        injector.injectFault(FaultKind.DISK_ROLLBACK, server, Duration.ofSeconds(1));
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(journalDisk.listFileSizes().keySet()).isNotEmpty().containsAll(formatPaths);
    }
}
