package io.leasefs.metadata.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.log.Responses;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.wire.AllocatePipeline;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.Pipeline;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class AllocationQueueTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final EventLoop loop =
            new SimulatedNetwork(scheduler).addHost("metadata").startProcess().createLoop();
    private final List<String> servedNames = new ArrayList<>();
    private final List<MetadataResponse> refusals = new ArrayList<>();
    private boolean hasEditBacklog;
    private final AllocationQueue queue = new AllocationQueue(loop, () -> hasEditBacklog);

    @Test
    void servesTheWritersWithTheFewestChunksFirst() {
        addAllocation("standby", createRequest(1).setOmittedZone("a"));
        addAllocation("third", createRequest(2));
        addAllocation("second", createRequest(1));
        addAllocation("first", createRequest(0));
        addAllocation("stalled", createRequest(3).addSilentStorageIds(1));

        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(servedNames).containsExactly("first", "stalled", "second", "third", "standby");
    }

    @Test
    void otherTasksRunDuringBurst() {
        for (int count = 0; count < 1000; count++) {
            addAllocation("reserve", createRequest(1));
        }
        loop.execute(() -> addAllocation("first", createRequest(0)));

        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(servedNames).hasSize(1001);
        assertThat(servedNames.indexOf("first")).isLessThan(100);
    }

    @Test
    void editBacklogSlowsOnlyReserves() {
        hasEditBacklog = true;
        for (int count = 0; count < 1000; count++) {
            addAllocation("reserve", createRequest(1));
            addAllocation("first", createRequest(0));
        }

        scheduler.runFor(Duration.ofMillis(100));
        assertThat(Collections.frequency(servedNames, "first")).isEqualTo(1000);
        assertThat(Collections.frequency(servedNames, "reserve")).isBetween(1, 500);

        scheduler.runFor(Duration.ofSeconds(1));
        assertThat(servedNames).hasSize(2000);
    }

    @Test
    void endOfTermRedirectsWaitingAllocations() {
        addAllocation("first", createRequest(0));

        queue.close();
        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(servedNames).isEmpty();
        assertThat(refusals).containsExactly(Responses.NOT_LEADER);
    }

    private void addAllocation(String name, AllocatePipeline.Builder request) {
        queue.addAllocation(request.build(), () -> servedNames.add(name), refusals::add);
    }

    private static AllocatePipeline.Builder createRequest(int openPipelineCount) {
        return AllocatePipeline.newBuilder()
                .addAllOpenPipelines(Collections.nCopies(openPipelineCount, Pipeline.getDefaultInstance()));
    }
}
