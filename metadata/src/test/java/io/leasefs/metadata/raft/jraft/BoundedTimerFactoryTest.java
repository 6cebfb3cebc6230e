package io.leasefs.metadata.raft.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Scheduler;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class BoundedTimerFactoryTest {
    @Test
    void boundsTheDelaysOfTheNodeScheduler() {
        Scheduler scheduler = NodeImpl.TIMER_FACTORY.getRaftScheduler(false, 1, "test-scheduler");
        try {
            assertThat(scheduler.schedule(() -> {}, 1, TimeUnit.HOURS).getDelay(TimeUnit.MILLISECONDS))
                    .isLessThanOrEqualTo(1000);
        } finally {
            scheduler.shutdown();
        }
    }
}
