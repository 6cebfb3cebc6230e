package io.leasefs.client;

import io.leasefs.client.read.ReaderGroup;
import io.leasefs.client.runtime.ClientLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.transport.LendableLoop;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.util.internal.PlatformDependent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Assigns event loops to blocking input streams. One stream uses the shared loops, which receive for it in parallel.
 * Each further stream gets a private loop while one is available, and receives on the thread that reads it, which costs
 * less processor time per byte. Private loops are created on demand, and keep their connections. Thread-safe.
 */
final class StreamLoopPool {
    private final Network network;
    private final Supplier<ReaderGroup> sharedGroups;
    private final int maxLoopCount;
    private final List<PrivateLoop> loops = new ArrayList<>();
    private final Deque<PrivateLoop> idleLoops = new ArrayDeque<>();
    private int sharedStreamCount;
    private boolean isClosed;

    StreamLoopPool(Network network, Supplier<ReaderGroup> sharedGroups, int maxLoopCount) {
        this.network = network;
        this.sharedGroups = sharedGroups;
        this.maxLoopCount = maxLoopCount;
    }

    /** Returns the assignment of a new stream, which must release it. */
    synchronized Assignment assignLoop() {
        // Parallel receiving gains nothing while other streams occupy the processors.
        boolean areMostLoopsBusy = loops.size() - idleLoops.size() > maxLoopCount / 2;
        if ((sharedStreamCount > 0 || areMostLoopsBusy) && !isClosed && canRunLoop()) {
            if (!idleLoops.isEmpty()) {
                return new Assignment(idleLoops.pop());
            }
            if (loops.size() < maxLoopCount) {
                var loop = new PrivateLoop();
                loops.add(loop);
                return new Assignment(loop);
            }
        }
        sharedStreamCount++;
        return new Assignment(null);
    }

    /** Fails the operations of the private loops, and ends their threads. Called once. */
    synchronized void close() {
        isClosed = true;
        for (PrivateLoop loop : loops) {
            loop.clientLoop.close().join();
            loop.lendableLoop.close();
        }
    }

    /** A socket poll would block the carrier of a virtual thread. */
    private static boolean canRunLoop() {
        return !PlatformDependent.isVirtualThread(Thread.currentThread()) && !BlockingCalls.isIoThread();
    }

    private final class PrivateLoop {
        private volatile boolean hasSequentialReader;
        private final LendableLoop lendableLoop = new LendableLoop(BlockingCalls.IO_THREAD_NAME);
        private final ClientLoop clientLoop =
                new ClientLoop(lendableLoop.getEventLoop(), network, PooledByteBufAllocator.DEFAULT);
        private final ReaderGroup group = sharedGroups.get().withPrivateLoop(clientLoop, () -> hasSequentialReader);
    }

    /** The loop of one stream. The stream serializes its calls. */
    final class Assignment {
        private final @Nullable PrivateLoop privateLoop;
        private boolean isReleased;

        private Assignment(@Nullable PrivateLoop privateLoop) {
            this.privateLoop = privateLoop;
        }

        ReaderGroup getGroup() {
            return privateLoop == null ? sharedGroups.get() : privateLoop.group;
        }

        /** Starts a sequential read, and may block to receive its bytes. The returned future need not be done. */
        CompletableFuture<?> runRead(Supplier<CompletableFuture<?>> starter) {
            if (privateLoop == null || !canRunLoop()) {
                return starter.get();
            }
            privateLoop.hasSequentialReader = true;
            return privateLoop.lendableLoop.runUntilDone(starter);
        }

        /** Idempotent. */
        void releaseLoop() {
            if (isReleased) {
                return;
            }
            isReleased = true;
            synchronized (StreamLoopPool.this) {
                if (privateLoop == null) {
                    sharedStreamCount--;
                } else {
                    privateLoop.hasSequentialReader = false;
                    idleLoops.push(privateLoop);
                }
            }
        }
    }
}
