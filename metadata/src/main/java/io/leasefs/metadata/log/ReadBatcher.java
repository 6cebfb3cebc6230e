package io.leasefs.metadata.log;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.leasefs.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Shares one read barrier among all reads that arrived before it began, during one term. A read that arrives
 * later waits for the next barrier, or it could miss an edit that was acknowledged in between.
 */
public final class ReadBatcher {
    private static final int MAX_WAITING_READS = 1 << 17;

    /** Confirmed reads run in slices of this length, so that large listings do not delay edits, and the next barrier starts
     * before the loop runs out of reads. */
    private static final long SLICE_NANOS = 250_000;

    private final EventLoop loop;
    private final EditLog editLog;
    private final ArrayDeque<Consumer<Boolean>> confirmedReads = new ArrayDeque<>();
    private ListMultimap<Object, Consumer<Boolean>> waitingReads = createReadMap();
    private boolean isBarrierInFlight;
    private boolean isClosed;

    public ReadBatcher(EventLoop loop, EditLog editLog) {
        this.loop = loop;
        this.editLog = editLog;
    }

    /** Calls back exactly once, never inline, and passes true only while the term lasts. */
    public void awaitReadBarrier(Consumer<Boolean> callback) {
        awaitReadBarrier(this, callback);
    }

    /**
     * Like {@link #awaitReadBarrier(Consumer)}. A barrier's reads of one {@code connection} run consecutively, so that a slice
     * sends few and large batches of responses. Each batch costs as much as several reads.
     */
    public void awaitReadBarrier(Object connection, Consumer<Boolean> callback) {
        if (isClosed || waitingReads.size() + confirmedReads.size() >= MAX_WAITING_READS) {
            loop.execute(() -> callback.accept(false));
            return;
        }
        waitingReads.put(connection, callback);
        startBarrier();
    }

    public void close() {
        isClosed = true;
        List<Consumer<Boolean>> reads = takeWaitingReads();
        loop.execute(() -> failReads(reads));
    }

    private void startBarrier() {
        if (isBarrierInFlight || waitingReads.isEmpty()) {
            return;
        }
        isBarrierInFlight = true;
        List<Consumer<Boolean>> reads = takeWaitingReads();
        editLog.awaitReadBarrier(isConfirmed -> {
            isBarrierInFlight = false;
            startBarrier();
            if (!isConfirmed) {
                failReads(reads);
                return;
            }
            boolean isSliceScheduled = !confirmedReads.isEmpty();
            confirmedReads.addAll(reads);
            if (!isSliceScheduled) {
                runConfirmedReads();
            }
        });
    }

    private void runConfirmedReads() {
        long startNanos = loop.getNanoTime();
        while (!confirmedReads.isEmpty()) {
            if (loop.getNanoTime() - startNanos > SLICE_NANOS) {
                loop.execute(this::runConfirmedReads);
                return;
            }
            confirmedReads.remove().accept(!isClosed);
        }
    }

    private List<Consumer<Boolean>> takeWaitingReads() {
        List<Consumer<Boolean>> reads = new ArrayList<>(waitingReads.values());
        waitingReads = createReadMap();
        return reads;
    }

    private static ListMultimap<Object, Consumer<Boolean>> createReadMap() {
        return MultimapBuilder.linkedHashKeys().arrayListValues().build();
    }

    private static void failReads(List<Consumer<Boolean>> reads) {
        reads.forEach(read -> read.accept(false));
    }
}
