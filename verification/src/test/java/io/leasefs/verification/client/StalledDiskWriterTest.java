package io.leasefs.verification.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.write.AsyncWriter;
import io.leasefs.verification.simulation.SimulatedChunkServer;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledDiskWriterTest extends SimulatedClientFixture {
    @Test
    void skipsLatenessTimeoutOnceOtherWritersHaveBlamedServer() throws IOException {
        SimulatedChunkServer stalledServer = cluster.getChunkServers().getFirst();
        List<AsyncWriter> writers = new ArrayList<>();
        for (int index = 0; writers.size() < 4; index++) {
            AsyncWriter writer = startRecording(writerClient, PATH + index);
            if (cluster.getPipeline(PATH + index).contains(stalledServer)) {
                writers.add(writer);
            }
        }
        stalledServer.getDisks().forEach(disk -> disk.stallFor(Duration.ofHours(1)));

        List<Long> waitMillis = new ArrayList<>();
        for (AsyncWriter writer : writers) {
            Duration startTime = getSimulatedTime();
            assertThat(flushNext(writer, 1000)).isEqualTo(2000);
            waitMillis.add(getSimulatedTime().minus(startTime).toMillis());
        }

        assertThat(waitMillis.getFirst()).isGreaterThanOrEqualTo(200);
        assertThat(waitMillis.getLast()).isLessThan(200);
    }
}
