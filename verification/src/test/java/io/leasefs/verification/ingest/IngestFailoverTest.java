package io.leasefs.verification.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.benchmarks.ingest.IngestReport;
import io.leasefs.benchmarks.ingest.IngestTrial;
import io.leasefs.benchmarks.ingest.IngestTrial.Event;
import io.leasefs.benchmarks.ingest.LiveCamera;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the decoded frames of an RTSP camera. The simulator checks the bound of the loss with one receiver, which is a time. */
class IngestFailoverTest extends IngestFixture {
    @ParameterizedTest
    @CsvSource({"KILL, 2, aac", "PAUSE, 2, pcm_mulaw", "STOP, 1, aac", "KILL, 1, pcm_mulaw"})
    void continuesOnAnotherServer(Event event, int receiverCount, String audioCodec) throws Exception {
        try (var server = new MediaMtx(directory);
                LiveCamera _ = LiveCamera.publishToRtsp(
                        server.formatRtspUrl(MediaMtx.PUBLISHER, "gate"),
                        25,
                        500_000,
                        List.of("-c:a", audioCodec, "-ar", "8000"))) {
            startCluster(2);

            IngestReport report = new IngestTrial(2, receiverCount, event, Duration.ofSeconds(4), 2)
                    .runTrial(cluster.nodes(), server.formatRtspUrl(MediaMtx.READER, "gate"));

            assertThat(report.errors()).isEmpty();
            assertThat(report.decodedFrames()).isGreaterThan(100);
            if (event == Event.KILL && receiverCount == 1) {
                assertThat(report.lostFrames()).as("the count detects a loss").isPositive();
            } else {
                assertThat(report.lostFrames()).isZero();
            }
        }
    }
}
