package io.leasefs.client.write;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.client.simulation.SimulatedClientFixture;
import io.leasefs.testkit.SimulatedNode;
import io.leasefs.testkit.servers.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class JournalFailureWriterTest extends SimulatedClientFixture {
    JournalFailureWriterTest() {
        super(ClusterOptions.DEFAULT.withServerCounts(3, 3).withJournalDisk(true));
    }

    @Test
    void idleWriterReplacesChunksOfFailedJournalAndThenNeedsNoLeader() throws IOException {
        AsyncWriter idleWriter = startRecording(writerClient, "/idle");
        AsyncWriter busyWriter = startRecording(readerClient, "/busy");
        requireNonNull(cluster.getChunkServers().get(0).findJournalDisk()).setFailed(true);
        flushNext(busyWriter, 1000);
        cluster.runFor(Duration.ofSeconds(30));
        cluster.getMetadataServers().forEach(SimulatedNode::pauseProcess);

        writeNext(idleWriter, 1000);
        CompletableFuture<Long> flush = idleWriter.flush();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(flush).isCompletedWithValue(2000L);
    }
}
