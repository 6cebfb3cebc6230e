package io.leasefs.verification.blackbox.workload;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.protobuf.Message;
import io.leasefs.client.AsyncClient;
import io.leasefs.client.ClientConfig;
import io.leasefs.protocol.runtime.Connection;
import io.leasefs.protocol.runtime.ConnectionListener;
import io.leasefs.protocol.runtime.EventLoop;
import io.leasefs.protocol.runtime.Network;
import io.leasefs.protocol.runtime.Protocol;
import io.leasefs.protocol.transport.EventLoopPool;
import io.leasefs.protocol.transport.SocketNetwork;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A client that shares no thread, socket or session with another, and so behaves like a separate process. */
final class ClientProcess implements AutoCloseable {
    /** Shorter than many faults, so that histories contain unknown outcomes. */
    private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    private final EventLoopPool loopPool = new EventLoopPool("client", 1);
    private final SocketNetwork network;
    private final AsyncClient client;

    ClientProcess(ClientConfig config, UnaryOperator<String> addressResolver) {
        network = config.createNetwork();
        client = new AsyncClient(
                loopPool.getLoops(),
                new RedirectingNetwork(network, addressResolver),
                config.withOperationTimeout(OPERATION_TIMEOUT));
    }

    AsyncClient getClient() {
        return client;
    }

    /** Blocks for the result of a call. The call's own failure is the cause of the exception. */
    static <T> T waitForResult(CompletableFuture<T> future) throws IOException {
        try {
            return future.get(CALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException e) {
            future.cancel(false);
            if (isBug(e)) {
                throw new UncheckedExecutionException(e.getCause());
            }
            throw new IOException(e);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the load has ended");
        }
    }

    /** Returns whether a future's {@code error} is an unchecked exception that no fault explains. */
    static boolean isBug(Throwable error) {
        return Throwables.getCausalChain(error).stream()
                .noneMatch(cause -> cause instanceof IOException
                        || cause instanceof TimeoutException
                        || cause instanceof CancellationException);
    }

    /** Drops the connections without closing the session, as a killed process does. */
    @Override
    public void close() {
        network.close();
        // No message leaves any more. This frees the writers' pooled buffers, which outlive an emulated process.
        client.close();
        loopPool.close();
    }

    private record RedirectingNetwork(Network delegate, UnaryOperator<String> addressResolver) implements Network {
        @Override
        public <Q extends Message, R extends Message> Connection<Q> connect(
                Protocol<Q, R> protocol, String address, EventLoop loop, ConnectionListener<R> listener) {
            return delegate.connect(protocol, addressResolver.apply(address), loop, listener);
        }

        @Override
        public <Q extends Message, R extends Message> void listen(
                Protocol<Q, R> protocol,
                Supplier<EventLoop> loopSupplier,
                Function<Connection<R>, ConnectionListener<Q>> acceptor) {
            delegate.listen(protocol, loopSupplier, acceptor);
        }
    }
}
