package io.leasefs.chunkserver.store.journal;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.wire.JournalState;
import io.leasefs.protocol.disk.AttachedDisk;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs the updates of the {@link JournalStateFile} one at a time. Confined to the store's loop. */
final class JournalStateWriter {
    private final EventLoop loop;
    private final AttachedDisk dataDisk;
    private final Supplier<JournalState> stateSupplier;
    private final Consumer<JournalState> listener;
    private long sequenceNumber;

    /** What the slots hold, without their sequence numbers. The older one is unknown after a load. */
    private JournalState newerState;

    private JournalState olderState = JournalState.getDefaultInstance();
    private CompletableFuture<?> lastUpdate = CompletableFuture.completedFuture(null);
    private long lastUpdateNanoTime;

    /** @param listener gets the state of the older slot, so what it permits is safe although one slot may become damaged */
    JournalStateWriter(
            EventLoop loop,
            AttachedDisk dataDisk,
            JournalState loadedState,
            Supplier<JournalState> stateSupplier,
            Consumer<JournalState> listener) {
        this.loop = loop;
        this.dataDisk = dataDisk;
        this.sequenceNumber = loadedState.getSequenceNumber();
        this.newerState = loadedState.toBuilder().clearSequenceNumber().build();
        this.stateSupplier = stateSupplier;
        this.listener = listener;
        this.lastUpdateNanoTime = loop.getNanoTime();
    }

    boolean isIdle() {
        return lastUpdate.isDone();
    }

    long getIdleNanos() {
        return isIdle() ? loop.getNanoTime() - lastUpdateNanoTime : 0;
    }

    /** Writes the present state to the older slot, unless both slots have it. */
    CompletableFuture<Void> updateOneSlot(boolean isUrgent) {
        return updateSlot(isUrgent ? dataDisk.writeExecutor() : dataDisk.destageExecutor());
    }

    /** @param isUrgent whether writers or the start of the server wait for the result */
    CompletableFuture<Void> updateBothSlots(boolean isUrgent) {
        CompletableFuture<Void> first = updateOneSlot(isUrgent);
        return CompletableFuture.allOf(first, updateOneSlot(isUrgent));
    }

    /** Starts in a task of its own, in which no batch has completed without its clients having retained their records. */
    private CompletableFuture<Void> updateSlot(Executor executor) {
        CompletableFuture<Void> update = lastUpdate
                .handleAsync((_, _) -> stateSupplier.get(), loop)
                .thenCompose(state -> {
                    lastUpdateNanoTime = loop.getNanoTime();
                    return state.equals(newerState) && state.equals(olderState)
                            ? CompletableFuture.completedFuture(null)
                            : writeSlot(executor, state);
                });
        lastUpdate = update;
        return update;
    }

    private CompletableFuture<Void> writeSlot(Executor executor, JournalState state) {
        JournalState slot =
                state.toBuilder().setSequenceNumber(sequenceNumber + 1).build();
        return DiskTasks.submitAction(executor, loop, () -> JournalStateFile.writeState(dataDisk.disk(), slot))
                .thenRun(() -> {
                    olderState = ++sequenceNumber == 1 ? state : newerState;
                    newerState = state;
                    listener.accept(olderState);
                });
    }
}
