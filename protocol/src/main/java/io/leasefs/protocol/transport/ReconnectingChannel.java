package io.leasefs.protocol.transport;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A channel whose first call after a failure connects at once, instead of failing until gRPC's back-off ends.
 * Thread-safe.
 *
 * <p>It replaces the failed channel. Resetting it is not enough: gRPC fails a call before it publishes the new state,
 * and may run {@code enterIdle} on another thread after the next call has failed too.
 */
final class ReconnectingChannel extends ManagedChannel {
    private final Supplier<ManagedChannel> channelFactory;

    /** The current channel, and the replaced ones that may still have calls. */
    private final List<ManagedChannel> channels = new ArrayList<>();

    private ManagedChannel currentChannel;
    private boolean hasFailedCall;
    private volatile boolean isShutdown;

    ReconnectingChannel(Supplier<ManagedChannel> channelFactory) {
        this.channelFactory = channelFactory;
        currentChannel = channelFactory.get();
        channels.add(currentChannel);
    }

    @Override
    public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
        // A shutdown may run listeners, so it must not hold the lock.
        replaceFailedChannel().ifPresent(ManagedChannel::shutdown);
        ManagedChannel channel = getCurrentChannel();
        return new SimpleForwardingClientCall<>(channel.newCall(method, options)) {
            @Override
            public void start(Listener<R> listener, Metadata headers) {
                super.start(
                        new SimpleForwardingClientCallListener<>(listener) {
                            @Override
                            public void onClose(Status status, Metadata trailers) {
                                if (status.getCode() == Status.Code.UNAVAILABLE) {
                                    recordFailure(channel);
                                }
                                super.onClose(status, trailers);
                            }
                        },
                        headers);
            }
        };
    }

    /** Returns the channel that was replaced, if any. */
    private synchronized Optional<ManagedChannel> replaceFailedChannel() {
        ManagedChannel channel = currentChannel;
        ConnectivityState state = channel.getState(false);
        boolean hasFailed =
                state == ConnectivityState.TRANSIENT_FAILURE || (hasFailedCall && state != ConnectivityState.READY);
        hasFailedCall = false;
        if (!hasFailed || isShutdown) {
            return Optional.empty();
        }
        currentChannel = channelFactory.get();
        channels.removeIf(ManagedChannel::isTerminated);
        channels.add(currentChannel);
        return Optional.of(channel);
    }

    private synchronized ManagedChannel getCurrentChannel() {
        return currentChannel;
    }

    private synchronized void recordFailure(ManagedChannel channel) {
        hasFailedCall |= channel.equals(currentChannel);
    }

    private synchronized List<ManagedChannel> listChannels() {
        return List.copyOf(channels);
    }

    @Override
    public synchronized String authority() {
        return currentChannel.authority();
    }

    @Override
    public ManagedChannel shutdown() {
        isShutdown = true;
        getCurrentChannel().shutdown();
        return this;
    }

    @Override
    public ManagedChannel shutdownNow() {
        shutdown();
        listChannels().forEach(ManagedChannel::shutdownNow);
        return this;
    }

    @Override
    public boolean isShutdown() {
        return isShutdown;
    }

    @Override
    public boolean isTerminated() {
        return listChannels().stream().allMatch(ManagedChannel::isTerminated);
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + unit.toNanos(timeout);
        for (ManagedChannel channel : listChannels()) {
            channel.awaitTermination(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
        return isTerminated();
    }
}
