package io.leasefs.metadata.raft;

import io.grpc.ManagedChannel;
import io.leasefs.protocol.runtime.EventLoop;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What one member of the group is given.
 *
 * @param channelFactory opens a channel, which reconnects without backoff, to the member at an address
 * @param onFatalError must stop the member; any thread may call it
 */
public record MemberContext(
        String address,
        List<String> memberAddresses,
        Path dataDirectory,
        LogLimits limits,
        EventLoop loop,
        Function<String, ManagedChannel> channelFactory,
        StorageDevice device,
        ImageVerifier imageVerifier,
        Consumer<Throwable> onFatalError) {
    public List<String> getPeerAddresses() {
        return memberAddresses.stream()
                .filter(member -> !member.equals(address))
                .toList();
    }

    public MemberContext withDevice(StorageDevice newDevice) {
        return new MemberContext(
                address,
                memberAddresses,
                dataDirectory,
                limits,
                loop,
                channelFactory,
                newDevice,
                imageVerifier,
                onFatalError);
    }

    /** Creates daemon threads whose uncaught exceptions are fatal. */
    public ThreadFactory createThreadFactory(String name) {
        return Thread.ofPlatform()
                .daemon()
                .name(name + "-", 0)
                .uncaughtExceptionHandler((_, failure) -> onFatalError.accept(failure))
                .factory();
    }
}
