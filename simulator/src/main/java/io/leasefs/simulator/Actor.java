package io.leasefs.simulator;

import static io.leasefs.testkit.InvariantViolation.checkInvariant;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.simulation.SimulatedClient;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.testkit.Envelope;
import io.leasefs.testkit.Scheduler;
import io.leasefs.testkit.SimulatedProcess;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One thread of an application: it runs jobs on a client until the workload stops or its process ends. */
abstract class Actor {
    final Workload workload;
    final Scheduler scheduler;
    final AsyncClient client;
    private final SimulatedProcess process;
    private final boolean hasShortTimeouts;
    private final long maxThinkNanos;
    private String lastCallName = "";
    private int pendingCallCount;
    private boolean isFinished;

    Actor(Workload workload, SimulatedClient node, SimulatedProcess process) {
        this.workload = workload;
        this.process = process;
        scheduler = workload.getScheduler();
        client = node.getAsyncClient();
        hasShortTimeouts = node.getConfig().operationTimeout().compareTo(Workload.LONG_TIMEOUT) < 0;
        maxThinkNanos = scheduler.drawLogUniform(200_000_000, 3_000_000_000L);
    }

    /** Starts a job, which ends with a call of {@link #finishJob}. */
    abstract void startJob();

    final void finishJob() {
        scheduleStep(() -> {
            if (workload.isStopping()) {
                isFinished = true;
            } else {
                startJob();
            }
        });
    }

    final boolean isBusy() {
        return process.isAlive() && (!isFinished || pendingCallCount > 0);
    }

    /** Runs {@code step} after a random think time. */
    final void scheduleStep(Runnable step) {
        scheduleTask(scheduler.drawLogUniform(500_000, maxThinkNanos), () -> {
            if (workload.isSuspended()) {
                scheduleStep(step);
            } else {
                step.run();
            }
        });
    }

    final void scheduleTask(long delayNanos, Runnable task) {
        process.scheduleTask(delayNanos, task);
    }

    /** Passes the outcome of a call to a handler, outside the future, which would swallow a violation. */
    final <T> void awaitCall(
            String name,
            Object subject,
            CompletableFuture<T> future,
            Consumer<T> onValue,
            Consumer<ErrorCode> onFailure) {
        scheduler.writeTrace("CALL %s %s", name, subject);
        lastCallName = name + " " + subject;
        pendingCallCount++;
        future.whenComplete((value, error) -> scheduleTask(0, () -> {
            pendingCallCount--;
            if (error == null) {
                scheduler.writeTrace(
                        "RETURN %s %s: %s",
                        name, subject, value instanceof Number || value instanceof Record ? value : "ok");
                workload.getStatistics().countEvent("call " + name);
                onValue.accept(value);
            } else if (future.isCancelled()) {
                onFailure.accept(ErrorCode.TIMEOUT);
            } else {
                LeaseFsException failure = SimulatedClient.unwrapFailure(error);
                scheduler.writeTrace("RETURN %s %s: %s %s", name, subject, failure.getCode(), failure.getMessage());
                workload.getStatistics().countEvent("call " + name + " failed with " + failure.getCode());
                checkAvailability(name, subject, failure);
                onFailure.accept(failure.getCode());
            }
        }));
    }

    /** Runs a namespace edit under the check of P2. A failure ends the job. */
    final <T> void callEdit(
            EditRequest.Builder edit, Supplier<CompletableFuture<T>> starter, BiConsumer<T, EditResult> onSuccess) {
        EditRequest operation = edit.build();
        NamespaceChecker.EditCall call = workload.getNamespaceChecker().beginEdit(process, operation);
        if (call == null) {
            finishJob();
            return;
        }
        awaitCall(
                operation.getOperationCase().name(),
                scheduler.isTracing() ? Envelope.formatMessage(operation) : "",
                starter.get(),
                value -> onSuccess.accept(value, call.checkSuccess()),
                code -> {
                    call.checkFailure(code);
                    finishJob();
                });
    }

    @Override
    public final String toString() {
        return getClass().getSimpleName() + " on " + process.getHost() + " after " + lastCallName;
    }

    /** The faults end long before a long timeout, so a client that has one must not fail because of them. */
    private void checkAvailability(String name, Object subject, LeaseFsException failure) {
        ErrorCode code = failure.getCode();
        checkInvariant(
                hasShortTimeouts
                        || NamespaceChecker.NAMESPACE_ERRORS.contains(code)
                        || code == ErrorCode.LEASE_LOST
                        || code == ErrorCode.NO_SPACE
                        || code == ErrorCode.OUTCOME_UNKNOWN,
                "availability",
                "%s %s failed with %s: %s",
                name,
                subject,
                code,
                failure.getMessage());
    }
}
