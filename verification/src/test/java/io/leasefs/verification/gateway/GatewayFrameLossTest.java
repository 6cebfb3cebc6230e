package io.leasefs.verification.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.benchmarks.gateway.FrameLossTrial;
import io.leasefs.benchmarks.gateway.FrameLossTrial.Client;
import io.leasefs.benchmarks.gateway.FrameLossTrial.FeedResult;
import io.leasefs.benchmarks.gateway.FrameLossTrial.FrameLossReport;
import io.leasefs.benchmarks.video.FrameCount;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class GatewayFrameLossTest {
    @Test
    void resumingClientLosesNoNumberedFrameWhenItsGatewayIsKilled() throws Exception {
        try (var gateway = new GatewayFixture(true);
                var trial = new FrameLossTrial(gateway.cluster.nodes(), Duration.ofSeconds(30))) {
            FrameLossReport report = trial.runTrial(Path.of("../docs/examples/haproxy.cfg"), 1, true);

            assertThat(report.errors()).isEmpty();
            assertThat(report.feeds())
                    .hasSize(2)
                    .contains(new FeedResult(Client.TUS, new FrameCount(750, 0, 0, 1, 0)))
                    .allMatch(feed -> feed.frames().duplicatedFrames() == 0);
        }
    }
}
