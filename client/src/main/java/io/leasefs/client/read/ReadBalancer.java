package io.leasefs.client.read;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.client.runtime.ReadClass;
import io.leasefs.protocol.read.ReadListener;
import io.leasefs.protocol.read.VerifiedPackets;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.ReadRequest;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves reads from a loop with a backlog to an idler one, so that several threads receive and verify the read-ahead of
 * one stream. Any loop of the client may call it.
 */
public final class ReadBalancer {
    /** The least difference in pending bytes that justifies two thread switches. */
    private static final long MIN_IMBALANCE_BYTES = 1 << 20;

    private final ImmutableMap<ClientLoop, AtomicLong> pendingBytesByLoop;

    /** Read-ahead has its own limit, so that it does not delay a caller that waits. */
    private final ImmutableMap<ReadClass, ReadLimiter<PendingRead>> limitersByClass;

    private final AtomicLong responseCount = new AtomicLong();

    public ReadBalancer(List<ClientLoop> loops) {
        pendingBytesByLoop = Maps.toMap(loops, loop -> new AtomicLong());
        limitersByClass = Maps.toMap(
                List.of(ReadClass.values()),
                readClass -> new ReadLimiter<>(loops.get(0).getEventLoop()::getNanoTime));
    }

    /**
     * Must be called on {@code callerLoop}, where the callbacks then run unless the client closes first.
     *
     * @param requestSupplier returns the request when the {@link ReadLimiter} admits it, or null if it is no longer needed
     */
    void readPackets(
            ClientLoop callerLoop,
            ReadClass readClass,
            String address,
            int byteCount,
            Supplier<ReadRequest.@Nullable Builder> requestSupplier,
            ReadListener listener) {
        var read = new PendingRead(callerLoop, readClass, address, byteCount, requestSupplier, listener);
        for (PendingRead admittedRead : read.limiter.addRead(read)) {
            if (admittedRead.equals(read)) {
                read.sendRequest();
            } else {
                admittedRead.callerLoop.trySubmit(admittedRead::sendRequest);
            }
        }
    }

    /** Returns how many reads of the client have received their packets. */
    long getResponseCount() {
        return responseCount.get();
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

    private final class PendingRead implements ReadListener, ReadLimiter.Read {
        private final ClientLoop callerLoop;
        private final ReadClass readClass;
        private final ReadLimiter<PendingRead> limiter;
        private final String address;
        private final int byteCount;
        private final Supplier<ReadRequest.@Nullable Builder> requestSupplier;
        private final ReadListener listener;
        private ClientLoop readLoop;

        PendingRead(
                ClientLoop callerLoop,
                ReadClass readClass,
                String address,
                int byteCount,
                Supplier<ReadRequest.@Nullable Builder> requestSupplier,
                ReadListener listener) {
            this.callerLoop = callerLoop;
            this.readLoop = callerLoop;
            this.readClass = readClass;
            this.limiter = Objects.requireNonNull(limitersByClass.get(readClass));
            this.address = address;
            this.byteCount = byteCount;
            this.requestSupplier = requestSupplier;
            this.listener = listener;
        }

        @Override
        public String getAddress() {
            return address;
        }

        @Override
        public int getByteCount() {
            return byteCount;
        }

        @Override
        public void onPackets(VerifiedPackets packets) {
            getPendingBytes(readLoop).addAndGet(-byteCount);
            responseCount.incrementAndGet();
            releaseLimit(packets.buffer().readableBytes());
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
            // Otherwise each group of queued reads would wait for a timeout of its own.
            if (failure.getCode() == ErrorCode.TIMEOUT || failure.getCode() == ErrorCode.UNAVAILABLE) {
                limiter.removeQueuedReads(this)
                        .forEach(read -> read.callerLoop.trySubmit(() -> read.listener.onFailure(failure)));
            }
            releaseLimit(0);
            runOnLoop(readLoop, callerLoop, () -> listener.onFailure(failure));
        }

        private void sendRequest() {
            ReadRequest.Builder request = requestSupplier.get();
            if (request == null) {
                releaseLimit(0);
                return;
            }
            readLoop = selectLoop(callerLoop);
            getPendingBytes(readLoop).addAndGet(byteCount);
            runOnLoop(
                    callerLoop, readLoop, () -> readLoop.getReadPool(readClass).readPackets(address, request, this));
        }

        private void releaseLimit(long receivedBytes) {
            limiter.finishRead(this, receivedBytes).forEach(read -> read.callerLoop.trySubmit(read::sendRequest));
        }
    }
}
