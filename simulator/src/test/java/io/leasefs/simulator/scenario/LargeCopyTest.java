package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.config.MetadataSettings;
import io.leasefs.protocol.wire.AdminRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.ReadRequest;
import io.leasefs.protocol.wire.ReportMessage;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** The copy of a chunk that is longer than its read-ahead. The fixture compares the bytes of every replica afterwards. */
class LargeCopyTest extends ScenarioFixture {
    private static final int MEBIBYTE = 1 << 20;
    private static final int FILE_BYTES = 12 * MEBIBYTE + 1;
    private static final Predicate<Envelope> COPY_READ =
            Envelope.matchMessage(ReadRequest.class, request -> request.getPurpose() != ReadRequest.ReadPurpose.CLIENT);

    private Recording recording;
    private List<SimulatedChunkServer> survivors;

    @Test
    void readsAheadWithinItsWindow() throws IOException {
        destroyOneHolder();
        List<Envelope> reads = recordSends(COPY_READ);
        network.holdMessages(COPY_READ);

        declareServerDead();
        waitForElement(reads);
        runForSeconds(1);

        assertThat(reads).hasSize(8);
    }

    @Test
    void combinesSourcesThatAreDamagedWithinOneWindow() throws IOException {
        destroyOneHolder();
        damageByte(survivors.getFirst(), MEBIBYTE / 2);
        damageByte(survivors.getLast(), MEBIBYTE + MEBIBYTE / 2);
        damageByte(survivors.getFirst(), 3 * MEBIBYTE);
        damageByte(survivors.getLast(), FILE_BYTES - 100);

        assertFirstCopySucceeds(() -> {});
    }

    @Test
    void continuesAtOtherSourceWhenOneCrashesWithReadsPending() throws IOException {
        destroyOneHolder();
        List<Envelope> reads = recordSends(COPY_READ);

        assertFirstCopySucceeds(() -> {
            waitUntil(() -> reads.size() >= 4, 10);
            cluster.getNode(reads.getFirst().destination()).crashProcess();
        });
    }

    private void assertFirstCopySucceeds(Runnable fault) throws IOException {
        List<Envelope> results = recordSends(Messages.matchReport(report -> report.hasCopyResult()));
        declareServerDead();
        fault.run();
        waitForElement(results);
        assertThat(((ReportMessage) results.getFirst().message())
                        .getCopyResult()
                        .hasFailure())
                .isFalse();
    }

    private void destroyOneHolder() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withSettings(
                new MetadataSettings(
                        16 * MEBIBYTE,
                        SETTINGS.leaseTimeout(),
                        SETTINGS.deadServerTimeout(),
                        SETTINGS.partitionHoldTimeout()),
                ClusterOptions.DEFAULT.chunkServerSettings()));
        recording = writeFile(PATH, FILE_BYTES);
        assertThat(recording.getFile().extents().getCount()).isOne();
        List<SimulatedChunkServer> holders = cluster.listSealedReplicaHolders(recording.getChunkId(0));
        holders.getFirst().destroyHost();
        survivors = holders.subList(1, 3);
        runForSeconds(3);
    }

    private void declareServerDead() throws IOException {
        runAdminCommand(AdminRequest.newBuilder().setDeclareSilentServersDead(Empty.getDefaultInstance()));
    }

    private void damageByte(SimulatedChunkServer server, int offset) {
        flipBit(server, Arrays.copyOfRange(recording.getWrittenBytes(), offset + 10, offset + 42), 0);
    }
}
