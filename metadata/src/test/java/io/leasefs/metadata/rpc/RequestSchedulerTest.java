package io.leasefs.metadata.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestSchedulerTest {
    private final Scheduler scheduler = new Scheduler(1);
    private final EventLoop loop =
            new SimulatedNetwork(scheduler).addHost("metadata").startProcess().createLoop();
    private boolean isEditQueueLong;
    private final RequestScheduler requestScheduler = new RequestScheduler(loop, () -> isEditQueueLong);
    private final List<String> servedNames = new ArrayList<>();

    @Test
    void fewRequestsOvertakeTheBurstsOfOtherConnections() {
        for (int index = 0; index < 20; index++) {
            new Sender("burst-" + index, 5000).scheduleDelivery();
        }
        new Sender("small", 3).scheduleDelivery();

        scheduler.runFor(Duration.ofSeconds(1));

        assertThat(servedNames).hasSize(20 * 5000 + 3);
        assertThat(servedNames.lastIndexOf("small")).isLessThan(1000);
        assertThat(servedNames.indexOf("burst-19")).isLessThan(1000);
        assertThat(servedNames.lastIndexOf("burst-0")).isGreaterThan(15 * 5000);
    }

    @Test
    void longEditQueueStopsOnlyConnectionsWithManyPendingEdits() {
        RequestScheduler.Share share = requestScheduler.new Share(() -> {});
        assertThat(share.mayRead(1000)).isTrue();

        isEditQueueLong = true;

        assertThat(share.mayRead(1000)).isFalse();
        assertThat(share.mayRead(1)).isTrue();
    }

    /** Delivers its requests as a connection does: all at once, unless it is suspended. */
    private final class Sender {
        private final RequestScheduler.Share share = requestScheduler.new Share(this::scheduleDelivery);
        private final String name;
        private int remainingCount;

        Sender(String name, int requestCount) {
            this.name = name;
            remainingCount = requestCount;
        }

        void scheduleDelivery() {
            loop.execute(() -> {
                for (; remainingCount > 0 && share.mayRead(0); remainingCount--) {
                    share.recordRequest();
                    servedNames.add(name);
                }
            });
        }
    }
}
