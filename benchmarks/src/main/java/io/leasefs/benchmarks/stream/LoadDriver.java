package io.leasefs.benchmarks.stream;

import io.leasefs.benchmarks.fault.Fault;
import io.leasefs.benchmarks.measurement.Measurement;
import io.leasefs.benchmarks.measurement.ProcessMonitor;
import io.leasefs.benchmarks.measurement.ServerProcesses;
import io.leasefs.benchmarks.measurement.StartTime;
import io.leasefs.benchmarks.measurement.WaitLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/** Runs each of a list of workers on its own thread, and measures the operations that are due after the warm-up. */
public record LoadDriver(
        StartTime startTime,
        Duration warmUpTime,
        Duration duration,
        List<Fault> faults,
        ServerProcesses serverProcesses,
        WaitLog readLog) {
    public LoadDriver(
            StartTime startTime,
            Duration warmUpTime,
            Duration duration,
            List<Fault> faults,
            ServerProcesses serverProcesses) {
        this(startTime, warmUpTime, duration, faults, serverProcesses, WaitLog.NONE);
    }

    public LoadDriver(Duration warmUpTime, Duration duration, List<Fault> faults, ServerProcesses serverProcesses) {
        this(StartTime.IMMEDIATE, warmUpTime, duration, faults, serverProcesses);
    }

    LoadDriver withoutWarmUp() {
        return new LoadDriver(Duration.ZERO, duration, faults, serverProcesses);
    }

    /**
     * Runs and closes {@code workers}, and injects the faults meanwhile.
     *
     * @param operationsPerSecond the total rate of an open loop, in which a latency counts from when the operation was
     *     due; 0 for a closed loop
     */
    Measurement measureWorkers(String name, List<? extends Worker> workers, int operationsPerSecond)
            throws IOException, InterruptedException {
        List<Long> serverPids = serverProcesses.listPids();
        var run = new Run(workers.size(), operationsPerSecond, startTime.waitForStart());
        return Parallel.runBeside(() -> run.observeRun(name, serverPids), workers, run::runWorker);
    }

    /** Runs {@code task} beside the faults, whose start times count from now, and returns when all have ended. */
    public <R> R runBesideFaults(Callable<R> task) throws IOException, InterruptedException {
        long originNanos = System.nanoTime();
        return Parallel.runBeside(
                task, faults, fault -> fault.injectOnSchedule(originNanos, new ProcessMonitor(List.of()), List::of));
    }

    private final class Run {
        private final int threadCount;
        private final int operationsPerSecond;
        private final long startNanos;
        private final long originNanos;
        private final AtomicLong startedCount = new AtomicLong();
        private final CountDownLatch runningWorkers;
        private final Histogram latencies = new Histogram(3);
        private long transferredBytes;

        Run(int threadCount, int operationsPerSecond, long startNanos) {
            this.startNanos = startNanos;
            this.originNanos = startNanos + warmUpTime.toNanos();
            this.threadCount = threadCount;
            this.operationsPerSecond = operationsPerSecond;
            this.runningWorkers = new CountDownLatch(threadCount);
        }

        void runWorker(Worker worker) throws IOException, InterruptedException {
            Histogram workerLatencies = new Histogram(3);
            long workerBytes = 0;
            try (worker) {
                for (long dueNanos = waitUntilDue();
                        dueNanos - originNanos < duration.toNanos();
                        dueNanos = waitUntilDue()) {
                    long byteCount = worker.runOperation();
                    if (byteCount == Worker.FINISHED) {
                        break;
                    }
                    if (dueNanos - originNanos >= 0) {
                        long completeNanos = System.nanoTime();
                        workerLatencies.recordValue((completeNanos - dueNanos) / 1000);
                        readLog.recordWait("read", dueNanos - originNanos, completeNanos - originNanos);
                        workerBytes += byteCount;
                    }
                }
            }
            synchronized (this) {
                latencies.add(workerLatencies);
                transferredBytes += workerBytes;
            }
            runningWorkers.countDown();
        }

        Measurement observeRun(String name, List<Long> serverPids) throws IOException, InterruptedException {
            TimeUnit.NANOSECONDS.sleep(originNanos - System.nanoTime());
            var servers = new ProcessMonitor(serverPids);
            var client = ProcessMonitor.startForCurrentProcess();
            return Parallel.runBeside(
                    () -> summarizeRun(name, servers, client),
                    faults,
                    fault -> fault.injectOnSchedule(originNanos, servers, serverProcesses));
        }

        private Measurement summarizeRun(String name, ProcessMonitor servers, ProcessMonitor client)
                throws InterruptedException {
            while (!runningWorkers.await(500, TimeUnit.MILLISECONDS)) {
                servers.takeSample();
            }
            synchronized (this) {
                return Measurement.finishMeasurement(
                        name, threadCount, originNanos, transferredBytes, latencies, servers, client);
            }
        }

        /** Returns when the next operation was due. */
        private long waitUntilDue() throws InterruptedException {
            long dueNanos = operationsPerSecond == 0
                    ? System.nanoTime()
                    : startNanos + (long) (startedCount.getAndIncrement() * 1e9 / operationsPerSecond);
            while (!Thread.interrupted()) {
                long remainingNanos = dueNanos - System.nanoTime();
                if (remainingNanos <= 0) {
                    return dueNanos;
                }
                LockSupport.parkNanos(remainingNanos);
            }
            throw new InterruptedException();
        }
    }
}
