package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.chunkserver.store.ReplicaStore;
import io.leasefs.testkit.SimulatedDisk;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.SimulatedChunkServer;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read error that has ended costs no byte, also without a restart. */
class TransientReadErrorTest extends ScenarioFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairsChunkWhoseOpenReplicasWereUnreadableAtStart(boolean endsAfterSeal) throws IOException {
        Recording recording = startRecording(10_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        // The checkpoint of the first start keeps the second one from replaying the segment.
        pipeline.forEach(SimulatedNode::restartProcess);
        recording.getClient().pauseProcess();
        runForSeconds(1);
        pipeline.forEach(member -> restartWithReadErrors(member, recording));
        runForSeconds(1);
        if (!endsAfterSeal) {
            endReadErrors();
        }

        recording.getClient().resumeProcess();
        recording.closeFile();
        runForSeconds(5);
        endReadErrors();

        waitForReplication(PATH);
        assertThat(client.readFile(PATH)).isEqualTo(recording.getWrittenBytes());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryWaitsForUnreadableReplicaBesideRolledBackOne(boolean isCheckpointed) throws IOException {
        Recording recording = startRecording(10_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        SimulatedDisk.Snapshot snapshot = getDisk(pipeline.get(1)).takeSnapshot();
        recording.flushBytes(10_000);
        recording.getClient().crashProcess();
        if (isCheckpointed) {
            pipeline.getFirst().restartProcess();
            runForSeconds(1);
        }
        restartWithReadErrors(pipeline.getFirst(), recording);
        pipeline.get(1).crashProcess();
        getDisk(pipeline.get(1)).restoreSnapshot(snapshot);
        pipeline.get(1).startProcess();
        pipeline.getLast().replaceDisks(pipeline.getLast().getDisks());
        pipeline.getLast().startProcess();

        cluster.runFor(SETTINGS.leaseTimeout().plusSeconds(30));
        endReadErrors();

        assertThat(client.recoverLease(PATH)).isEqualTo(20_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void recoveryEndsAfterErrorsThatCountAsBadSectors(int unreadableCount) throws IOException {
        Recording recording = startRecording(10_000);
        List<SimulatedChunkServer> pipeline = recording.getPipeline();
        recording.getClient().crashProcess();
        pipeline.forEach(SimulatedNode::restartProcess);
        runForSeconds(1);
        pipeline.subList(0, unreadableCount).forEach(member -> restartWithReadErrors(member, recording));

        cluster.runFor(ReplicaStore.MAX_ERROR_DURATION.plusSeconds(30));
        assertThat(recording.getFile().isRecovering()).isEqualTo(unreadableCount == 3);
        endReadErrors();

        assertThat(client.recoverLease(PATH)).isEqualTo(10_000);
    }

    private static void restartWithReadErrors(SimulatedChunkServer member, Recording recording) {
        String unreadablePath = findStoredBytes(member, Arrays.copyOf(recording.getWrittenBytes(), 32))
                .orElseThrow();
        member.crashProcess();
        // A fence changes the version and the extension in the name of a replica file, but not its pipeline id.
        String pathPart = unreadablePath.replaceAll(".*_|open$", "");
        getDisk(member).setOpenFault(path -> path.contains(pathPart) ? new IOException("Input/output error") : null);
        member.startProcess();
    }

    private void endReadErrors() {
        cluster.getChunkServers().forEach(server -> getDisk(server).setOpenFault(_ -> null));
    }
}
