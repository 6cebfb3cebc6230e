package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The modification time of a growing file, and the change time of a path, while leaders and their clocks change. */
class FileTimeTest extends ScenarioFixture {
    private static final long MAX_LAG_MILLIS = 4000;

    @Test
    void modificationTimeFollowsFlushesWithOneEditPerInterval() throws IOException {
        Recording recording = startRecording(100);
        List<MetadataResponse> edits = recordEdits(Edit::hasRecordGrowth);

        for (int flushCount = 0; flushCount < 100; flushCount++) {
            recording.flushBytes(10);
            cluster.runFor(Duration.ofMillis(200));
            assertThat(getAgeMillis()).isLessThan(MAX_LAG_MILLIS);
        }
        assertThat(edits).hasSizeBetween(5, 15);

        runForSeconds(10);
        edits.clear();
        runForSeconds(50);
        assertThat(getAgeMillis()).isBetween(60_000 - MAX_LAG_MILLIS, 60_000 + MAX_LAG_MILLIS);
        assertThat(edits).isEmpty();
    }

    @Test
    void nextLeaderLogsFlushFromBeforeItsTerm() throws IOException {
        Recording recording = startRecording(100);
        runForSeconds(60);

        cluster.crashLeader();
        recording.flushBytes(10);
        cluster.waitForLeader();
        runForSeconds(5);

        assertThat(getAgeMillis()).isLessThan(10_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {-3600, -3, 0, 3600})
    void modificationTimeNeverDecreasesThroughFailoverAndClose(int offsetSeconds) throws IOException {
        Recording recording = startRecording(100);
        var times = new ArrayList<Long>();
        listFollowers().forEach(server -> server.getHost().shiftWallClock(Duration.ofSeconds(offsetSeconds)));

        for (int second = 0; second < 30; second++) {
            if (second == 10) {
                cluster.crashLeader();
            } else if (second == 20) {
                cluster.waitForLeader().getHost().shiftWallClock(Duration.ofMinutes(-1));
            }
            // Some flushes fill a chunk, whose seal sets the time too.
            recording.flushBytes(CHUNK_BYTES / 5);
            runForSeconds(1);
            times.add(fetchStatus().getModificationTimeMillis());
        }
        recording.closeFile();
        times.add(fetchStatus().getModificationTimeMillis());

        assertThat(times).isSorted();
        assertThat(times.getLast() - times.getFirst()).isGreaterThan(5000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"same leader", "next leader", "restarted leader"})
    void laterContentGetsLaterDateAlthoughClockGoesBack(String leader) throws IOException {
        Recording recording = writeFile(PATH, 100);
        for (int round = 0; round < 2; round++) {
            runForSeconds(180);
            InodeStatus status = fetchStatus();
            long finalSecond = status.getPathChangeTimeMillis() / 1000;
            assertThat(status.getLeaderTimeMillis() / 1000).isGreaterThan(finalSecond + 1);

            shiftClocks(Duration.ofHours(-1));
            switch (leader) {
                case "next leader" -> cluster.waitForLeader().restartProcess();
                case "restarted leader" -> cluster.getMetadataServers().forEach(server -> server.restartProcess());
                default -> {}
            }
            cluster.waitForLeader();
            if (round == 0) {
                recording.appendFrom(client, PATH);
                recording.flushBytes(10);
                recording.closeFile();
            } else {
                writeFile(PATH + ".new", 100);
                cluster.waitForResult(client.getAsyncClient().renamePath(PATH, PATH + ".old", false));
                cluster.waitForResult(client.getAsyncClient().renamePath(PATH + ".new", PATH, false));
            }
            shiftClocks(Duration.ofHours(1));

            assertThat(fetchStatus().getPathChangeTimeMillis() / 1000).isGreaterThan(finalSecond);
        }
    }

    private void shiftClocks(Duration offset) {
        cluster.getMetadataServers().forEach(server -> server.getHost().shiftWallClock(offset));
    }

    private long getAgeMillis() throws IOException {
        InodeStatus status = fetchStatus();
        return status.getLeaderTimeMillis() - status.getModificationTimeMillis();
    }

    private InodeStatus fetchStatus() throws IOException {
        return cluster.waitForResult(new DirectConnection(cluster, cluster.waitForLeader())
                        .sendRequest(MetadataRequest.newBuilder().setStatPath(PATH)))
                .getStatus();
    }
}
