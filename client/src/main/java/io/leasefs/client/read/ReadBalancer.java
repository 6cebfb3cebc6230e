package io.leasefs.client.read;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.ReadClass;
import io.leasefs.protocol.read.ReadListener;
import io.leasefs.protocol.read.VerifiedPackets;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReadRequest;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Moves reads from a loop with a backlog to an idler one, so that several threads receive and verify the read-ahead of
 * one stream. Any loop of the client may call it.
 */
public final class ReadBalancer {
    /** The least difference in pending bytes that justifies two thread switches. */
    private static final long MIN_IMBALANCE_BYTES = 1 << 20;

    private final ImmutableMap<ClientLoop, AtomicLong> pendingBytesByLoop;

    public ReadBalancer(List<ClientLoop> loops) {
        pendingBytesByLoop = Maps.toMap(loops, loop -> new AtomicLong());
    }

    /** Must be called on {@code callerLoop}, where {@code listener} then runs unless the client closes first. */
    void readPackets(
            ClientLoop callerLoop,
            ReadClass readClass,
            String address,
            ReadRequest.Builder request,
            ReadListener listener) {
        ClientLoop readLoop = selectLoop(callerLoop);
        var pendingRead = new PendingRead(callerLoop, readLoop, request.getLength(), listener);
        runOnLoop(
                callerLoop, readLoop, () -> readLoop.getReadPool(readClass).readPackets(address, request, pendingRead));
    }

    private ClientLoop selectLoop(ClientLoop callerLoop) {
        long callerBytes = getPendingBytes(callerLoop).get();
        if (callerBytes < MIN_IMBALANCE_BYTES) {
            return callerLoop;
        }
        ClientLoop leastLoadedLoop = Collections.min(
                pendingBytesByLoop.keySet(),
                Comparator.comparingLong(loop -> getPendingBytes(loop).get()));
        return callerBytes - getPendingBytes(leastLoadedLoop).get() >= MIN_IMBALANCE_BYTES
                ? leastLoadedLoop
                : callerLoop;
    }

    private AtomicLong getPendingBytes(ClientLoop loop) {
        return Objects.requireNonNull(pendingBytesByLoop.get(loop));
    }

    /** Returns false if the client is closed. */
    private static boolean runOnLoop(ClientLoop currentLoop, ClientLoop targetLoop, Runnable task) {
        if (!currentLoop.equals(targetLoop)) {
            return targetLoop.trySubmit(task);
        }
        task.run();
        return true;
    }

    private final class PendingRead implements ReadListener {
        private final ClientLoop callerLoop;
        private final ClientLoop readLoop;
        private final int byteCount;
        private final ReadListener listener;

        PendingRead(ClientLoop callerLoop, ClientLoop readLoop, int byteCount, ReadListener listener) {
            this.callerLoop = callerLoop;
            this.readLoop = readLoop;
            this.byteCount = byteCount;
            this.listener = listener;
            getPendingBytes(readLoop).addAndGet(byteCount);
        }

        @Override
        public void onPackets(VerifiedPackets packets) {
            getPendingBytes(readLoop).addAndGet(-byteCount);
            packets.buffer().retain();
            boolean isAccepted = runOnLoop(readLoop, callerLoop, () -> {
                listener.onPackets(packets);
                packets.buffer().release();
            });
            if (!isAccepted) {
                packets.buffer().release();
            }
        }

        @Override
        public void onFailure(Failure failure) {
            getPendingBytes(readLoop).addAndGet(-byteCount);
            runOnLoop(readLoop, callerLoop, () -> listener.onFailure(failure));
        }
    }
}
