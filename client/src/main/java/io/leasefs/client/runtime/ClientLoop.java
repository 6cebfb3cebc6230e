package io.leasefs.client.runtime;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.pipeline.PipelinePool;
import io.leasefs.protocol.read.ReadPool;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One event loop of a client, with its connections and unfinished operations. Every task that was accepted runs
 * before {@link #close} ends those operations, so no future is left incomplete when the loop's thread stops.
 */
public final class ClientLoop {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

    /** Work that must end when the client closes. */
    public interface Operation {
        void fail(LeaseFsException cause);
    }

    private final EventLoop loop;
    private final ByteBufAllocator allocator;
    private final PipelinePool pipelinePool;
    private final ReadPool demandPool;
    private final ReadPool readAheadPool;
    private final Set<Operation> operations = new LinkedHashSet<>();
    private boolean isClosed;

    public ClientLoop(EventLoop loop, Network network, ByteBufAllocator allocator) {
        this.loop = loop;
        this.allocator = allocator;
        this.pipelinePool = new PipelinePool(loop, network);
        this.demandPool = new ReadPool(loop, network, READ_TIMEOUT);
        this.readAheadPool = new ReadPool(loop, network, READ_TIMEOUT);
    }

    public EventLoop getEventLoop() {
        return loop;
    }

    public ByteBufAllocator getAllocator() {
        return allocator;
    }

    public PipelinePool getPipelinePool() {
        return pipelinePool;
    }

    public ReadPool getReadPool(ReadClass readClass) {
        return readClass == ReadClass.DEMAND ? demandPool : readAheadPool;
    }

    /** Submits {@code task} from any thread, and returns false if the client is closed. */
    public synchronized boolean trySubmit(Runnable task) {
        if (!isClosed) {
            loop.execute(task);
        }
        return !isClosed;
    }

    /** Runs {@code starter} on the loop with the returned future, which fails if the client is closed. */
    public <T> CompletableFuture<T> submit(Consumer<CompletableFuture<T>> starter) {
        var result = new CompletableFuture<T>();
        if (!trySubmit(() -> starter.accept(result))) {
            result.completeExceptionally(Failures.createClientClosed());
        }
        return result;
    }

    /** Passes the outcome of {@code future} to a handler on the loop, unless the client is closed by then. */
    public <T> void handleResult(
            CompletableFuture<T> future, Consumer<T> valueHandler, Consumer<LeaseFsException> errorHandler) {
        future.whenComplete((value, error) -> trySubmit(() -> {
            if (error == null) {
                valueHandler.accept(value);
            } else {
                errorHandler.accept(Failures.unwrapError(error));
            }
        }));
    }

    /** Must be called on the loop. */
    public void addOperation(Operation operation) {
        operations.add(operation);
    }

    /** Must be called on the loop. */
    public void removeOperation(Operation operation) {
        operations.remove(operation);
    }

    /** Refuses further tasks, fails every operation and closes the connections. Called once, from any thread. */
    public synchronized CompletableFuture<Void> close() {
        isClosed = true;
        return CompletableFuture.runAsync(
                () -> {
                    while (!operations.isEmpty()) {
                        Operation operation = operations.iterator().next();
                        operations.remove(operation);
                        operation.fail(Failures.createClientClosed());
                    }
                    pipelinePool.close();
                    demandPool.close();
                    readAheadPool.close();
                },
                loop);
    }
}
