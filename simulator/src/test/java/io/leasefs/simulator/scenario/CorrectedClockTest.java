package io.leasefs.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.testkit.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A gateway sends {@code Last-Modified} only once the leader's time is 2 s past the change time of the path. */
class CorrectedClockTest extends ScenarioFixture {
    @Test
    void newPathGetsFinalDateIfClockWasAlwaysRight() throws IOException {
        assertNewPathGetsFinalDate(Duration.ZERO);
    }

    @Test
    @ExpectedFailure("a clock that was ahead dates all later changes in the future, also those of new paths")
    void newPathGetsFinalDateAfterClockWasAhead() throws IOException {
        assertNewPathGetsFinalDate(Duration.ofDays(1));
    }

    private void assertNewPathGetsFinalDate(Duration clockError) throws IOException {
        shiftClocks(clockError);
        writeFile("/earlier", 100);
        shiftClocks(clockError.negated());
        runForSeconds(60);

        writeFile(PATH, 100);
        runForSeconds(5);

        InodeStatus status = cluster.waitForResult(new DirectConnection(cluster, cluster.waitForLeader())
                        .sendRequest(MetadataRequest.newBuilder().setStatPath(PATH)))
                .getStatus();
        assertThat(Duration.ofMillis(status.getLeaderTimeMillis() - status.getPathChangeTimeMillis()))
                .isGreaterThan(Duration.ofSeconds(2));
    }

    private void shiftClocks(Duration offset) {
        cluster.getMetadataServers().forEach(server -> server.getHost().shiftWallClock(offset));
    }
}
