package io.leasefs.simulator.scenario;

import static io.leasefs.simulator.scenario.Messages.ACKNOWLEDGEMENT;
import static io.leasefs.simulator.scenario.Messages.APPEND;
import static io.leasefs.simulator.scenario.Messages.matchDestination;
import static io.leasefs.simulator.scenario.Messages.matchSource;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.MessageRule;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with a flush that chunks 0 and 1 have both committed, and whose two acknowledgements are held. */
class HedgedFlushTest extends ScenarioFixture {
    private Recording recording;
    private List<SimulatedChunkServer> activeMembers;
    private List<SimulatedChunkServer> hedgeMembers;
    private MessageRule heldActive;
    private MessageRule heldHedge;
    private CompletableFuture<Long> flush;

    private void startRace() throws IOException {
        recording = startRecording(100);
        activeMembers = recording.getPipeline();
        hedgeMembers = cluster.getMembers(recording.getFile().getOpenChunks().get(1));
        heldActive = holdAcknowledgements(activeMembers);
        heldHedge = holdAcknowledgements(hedgeMembers);
        flush = recording.startFlush(100);
        waitForMatch(heldHedge);
        assertThat(flush).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void firstPipelineToCommitGetsExtent(boolean isHedgeFirst) throws IOException {
        startRace();

        (isHedgeFirst ? heldHedge : heldActive).removeRule();
        assertThat(cluster.waitForResult(flush)).isEqualTo(200);
        network.removeRules();
        recording.flushBytes(100);
        recording.closeFile();

        assertThat(recording.getFile().extents().getEndOffset(0)).isEqualTo(isHedgeFirst ? 100 : 300);
        assertThat(recording.getFile().extents().isEmpty(1)).isEqualTo(!isHedgeFirst);
    }

    @Test
    void keepsLosingChunkOpenWhileOnlyItHasVisibleFlush() throws IOException {
        startRace();
        network.holdMessages(APPEND.and(matchDestination(activeMembers.getFirst())));
        CompletableFuture<Long> nextFlush = recording.startFlush(100);
        cluster.runFor(Duration.ofMillis(20));

        heldActive.removeRule();
        cluster.runFor(Duration.ofMillis(20));

        assertThat(flush).isCompletedWithValue(200L);
        assertThat(nextFlush).isNotDone();
        assertThat(recording.getFile().findOpenChunk(1)).isNotNull();
        recording.getClient().crashProcess();
        network.removeRules();
        assertThat(client.recoverLease(PATH)).isEqualTo(300);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoversFlushFromOneMemberOfWinner(boolean isHedgeFirst) throws IOException {
        startRace();
        (isHedgeFirst ? heldHedge : heldActive).removeRule();
        cluster.waitForResult(flush);

        recording.getClient().cutPower();
        (isHedgeFirst ? hedgeMembers : activeMembers).subList(0, 2).forEach(SimulatedNode::crashProcess);
        network.removeRules();

        assertThat(client.recoverLease(PATH)).isEqualTo(200);
        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void completesRaceWhenEitherPipelineBreaks(boolean isHedgeBroken) throws IOException {
        startRace();

        network.resetConnections(
                recording.getClient().getHost(),
                (isHedgeBroken ? hedgeMembers : activeMembers).getFirst().getHost());
        network.removeRules();

        assertThat(cluster.waitForResult(flush)).isEqualTo(200);
        recording.closeFile();
    }

    private MessageRule holdAcknowledgements(List<SimulatedChunkServer> members) {
        return network.holdMessages(
                ACKNOWLEDGEMENT.and(matchSource(members.getFirst())).and(matchDestination(recording.getClient())));
    }
}
