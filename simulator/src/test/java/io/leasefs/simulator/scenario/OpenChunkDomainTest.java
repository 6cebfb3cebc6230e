package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A writer leaves the active and reserved chunks that it created while only one failure domain was available. */
class OpenChunkDomainTest extends ScenarioFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leavesOneDomainAfterOtherDomainResumes(boolean isWriterIdle) throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 8).withLayout(1, 2));
        Recording recording = startRecording(100);
        listServers("rack-2").forEach(SimulatedNode::pauseProcess);
        flushEverySecond(recording, 15);
        assertThat(countDomainsOfOpenChunks(recording)).containsOnly(1L);

        listServers("rack-2").forEach(SimulatedNode::resumeProcess);
        if (isWriterIdle) {
            runForSeconds(25);
        } else {
            flushEverySecond(recording, 25);
        }

        assertRecordingSurvivesLossOfFirstDomain(recording);
    }

    @Test
    void leavesOneDomainAfterSecondDomainJoinsUnderNewLeader() throws IOException {
        startCluster(ClusterOptions.DEFAULT.withServerCounts(3, 4).withLayout(1, 1));
        Recording recording = startRecording(100);
        runForSeconds(60);
        assertThat(recording.getFile().chunkCount()).isLessThanOrEqualTo(4);
        cluster.crashLeader().startProcess();

        for (int index = 0; index < 3; index++) {
            cluster.addChunkServer("rack-2").startProcess();
        }
        runForSeconds(25);

        assertRecordingSurvivesLossOfFirstDomain(recording);
    }

    private void assertRecordingSurvivesLossOfFirstDomain(Recording recording) throws IOException {
        assertThat(countDomainsOfOpenChunks(recording)).hasSizeGreaterThan(1).containsOnly(2L);
        listServers("rack-1").forEach(SimulatedNode::crashProcess);
        recording.flushBytes(100);
        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    private void flushEverySecond(Recording recording, int flushCount) throws IOException {
        for (int index = 0; index < flushCount; index++) {
            recording.flushBytes(100);
            runForSeconds(1);
        }
    }

    private List<Long> countDomainsOfOpenChunks(Recording recording) {
        return recording.getFile().getOpenChunks().stream()
                .map(chunk -> cluster.getMembers(chunk).stream()
                        .map(SimulatedChunkServer::getFailureDomain)
                        .distinct()
                        .count())
                .toList();
    }

    private List<SimulatedChunkServer> listServers(String failureDomain) {
        return cluster.getChunkServers().stream()
                .filter(server -> server.getFailureDomain().equals(failureDomain))
                .toList();
    }
}
