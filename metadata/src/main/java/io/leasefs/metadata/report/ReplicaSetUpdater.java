package io.leasefs.metadata.report;

import io.leasefs.metadata.placement.ReplicaSets;
import io.leasefs.metadata.placement.Topology;
import io.leasefs.metadata.work.WorkerTasks;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes the {@link ReplicaSets} on a worker after the logged servers have changed. Until then the previous ones stay
 * in use. Followers compute them too, so that a new leader has them at once.
 */
public final class ReplicaSetUpdater {
    private final EventLoop loop;
    private final Executor workerPool;
    private final ServerDirectory directory;
    private final int setsPerServer;
    private @Nullable Topology lastTopology;
    private ReplicaSets.@Nullable Layout lastLayout;
    private boolean isRunning;

    public ReplicaSetUpdater(EventLoop loop, Executor workerPool, ServerDirectory directory, int setsPerServer) {
        this.loop = loop;
        this.workerPool = workerPool;
        this.directory = directory;
        this.setsPerServer = setsPerServer;
    }

    public void startPendingUpdate() {
        if (isRunning || directory.getTopology().equals(lastTopology)) {
            return;
        }
        lastTopology = directory.getTopology();
        ReplicaSets.Layout layout = lastTopology.createSetLayout(setsPerServer);
        if (layout == null) {
            directory.setReplicaSets(null);
        } else if (!layout.equals(lastLayout)) {
            isRunning = true;
            WorkerTasks.runOnWorker(workerPool, loop, () -> new ReplicaSets(layout), sets -> {
                isRunning = false;
                directory.setReplicaSets(sets);
            });
        }
        lastLayout = layout;
    }
}
