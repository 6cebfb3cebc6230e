package io.leasefs.simulator;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.client.simulation.SimulatedCluster;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Writers that create, take over, rename and delete files, and that outlive a restore. A failed call ends its job. */
final class RestoreWorkload {
    /** Long enough that no two writes start with the same bytes. */
    private static final int MIN_WRITE_BYTES = 16;

    private static final long WRITE_BUDGET_BYTES = 1 << 20;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SalvageChecker checker;
    private long writtenByteCount;
    private int pathCount;

    RestoreWorkload(SimulatedCluster cluster, SalvageChecker checker) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.checker = checker;
    }

    void startWriters() {
        for (int count = scheduler.getRandom().nextInt(2, 5); count > 0; count--) {
            SimulatedClient client = cluster.createClient(config ->
                    config.withOperationTimeout(Duration.ofSeconds(5)).withFlushTimeout(Duration.ofSeconds(10)));
            client.observeStarts(process -> new Writer(client, process).scheduleJob());
        }
    }

    private final class Writer {
        private final AsyncClient client;
        private final SimulatedProcess process;
        private final long maxThinkNanos = scheduler.drawLogUniform(100_000_000, 2_000_000_000);

        Writer(SimulatedClient node, SimulatedProcess process) {
            this.client = node.getAsyncClient();
            this.process = process;
        }

        void scheduleJob() {
            scheduleStep(this::startJob);
        }

        private void startJob() {
            List<String> paths = cluster.listFiles().stream()
                    .map(cluster.getCommittedState().getNamespace()::describeInode)
                    .filter(path -> path.startsWith("/file-"))
                    .toList();
            int choice = paths.isEmpty() ? 0 : scheduler.getRandom().nextInt(20);
            if (choice < 9) {
                awaitCall(
                        client.createFile(
                                drawNewPath(), CreateOptions.DEFAULT.withPublishOnClose(scheduler.drawChance(0.1))),
                        this::startLease);
                return;
            }
            String path = scheduler.drawElement(paths);
            if (choice < 17) {
                awaitCall(client.recoverLease(path), _ -> awaitCall(client.appendFile(path), this::startLease));
            } else if (choice < 19) {
                awaitCall(client.renamePath(path, drawNewPath(), false), _ -> scheduleJob());
            } else {
                awaitCall(client.deletePathPermanently(path, false), _ -> scheduleJob());
            }
        }

        private void startLease(AsyncWriter writer) {
            writeBytes(writer, checker.addLease(process.getHost(), writer), scheduler.drawLogUniform(1, 40));
        }

        private void writeBytes(AsyncWriter writer, SalvageChecker.LeaseModel lease, long remainingCount) {
            int length = (int)
                    scheduler.drawLogUniform(MIN_WRITE_BYTES, writtenByteCount < WRITE_BUDGET_BYTES ? 200_000 : 2000);
            writtenByteCount += length;
            byte[] bytes = cluster.generateBytes(length);
            lease.addBytes(bytes);
            CompletableFuture<?> call = writer.write(ByteBuffer.wrap(bytes));
            if (remainingCount == 0 && scheduler.drawChance(0.2)) {
                scheduleStep(() -> {
                    writer.abort();
                    scheduleJob();
                });
                return;
            }
            if (remainingCount == 0 || scheduler.drawChance(0.7)) {
                lease.addFlushPoint();
                call = (remainingCount == 0 ? writer.close() : writer.flush()).thenAccept(lease::recordAcknowledgement);
            }
            awaitCall(
                    call,
                    _ -> scheduleStep(
                            remainingCount == 0
                                    ? this::startJob
                                    : () -> writeBytes(writer, lease, remainingCount - 1)));
        }

        private <T> void awaitCall(CompletableFuture<T> call, Consumer<T> onValue) {
            call.whenComplete((value, error) -> process.scheduleTask(0, () -> {
                if (error == null) {
                    onValue.accept(value);
                } else {
                    scheduler.writeTrace(
                            "RETURN %s", SimulatedClient.unwrapFailure(error).getMessage());
                    scheduleJob();
                }
            }));
        }

        private void scheduleStep(Runnable step) {
            process.scheduleTask(scheduler.drawLogUniform(1_000_000, maxThinkNanos), step);
        }
    }

    private String drawNewPath() {
        return "/file-" + pathCount++;
    }
}
