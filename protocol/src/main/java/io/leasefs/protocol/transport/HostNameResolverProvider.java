package io.leasefs.protocol.transport;

import io.grpc.EquivalentAddressGroup;
import io.grpc.NameResolver;
import io.grpc.NameResolverProvider;
import io.grpc.Status;
import io.grpc.StatusOr;
import io.leasefs.protocol.security.NodeRole;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Resolves one host name for gRPC through a {@link HostResolver}. gRPC's own resolver parses the name as a {@link URI},
 * and so rejects names that the name service accepts, such as those with an underscore.
 */
final class HostNameResolverProvider extends NameResolverProvider {
    private static final String SCHEME = "leasefs";
    static final String TARGET = SCHEME + ":///server";

    private final HostResolver hostResolver;
    private final InetSocketAddress unresolvedAddress;

    HostNameResolverProvider(HostResolver hostResolver, InetSocketAddress unresolvedAddress) {
        this.hostResolver = hostResolver;
        this.unresolvedAddress = unresolvedAddress;
    }

    @Override
    protected boolean isAvailable() {
        return true;
    }

    @Override
    protected int priority() {
        return 0;
    }

    @Override
    public String getDefaultScheme() {
        return SCHEME;
    }

    @Override
    public NameResolver newNameResolver(URI target, NameResolver.Args arguments) {
        return new NameResolver() {
            private @Nullable Listener2 listener;

            @Override
            public String getServiceAuthority() {
                return NodeRole.METADATA_SERVER.getDnsName();
            }

            @Override
            public void start(Listener2 newListener) {
                listener = newListener;
                refresh();
            }

            @Override
            public void refresh() {
                Listener2 currentListener = Objects.requireNonNull(listener);
                String host = unresolvedAddress.getHostString();
                InetAddress knownAddress = hostResolver.findKnownAddress(host);
                (knownAddress == null
                                ? hostResolver.resolveHost(host)
                                : CompletableFuture.completedFuture(knownAddress))
                        .thenApply(ipAddress -> new InetSocketAddress(ipAddress, unresolvedAddress.getPort()))
                        .thenApply(address -> StatusOr.fromValue(List.of(new EquivalentAddressGroup(address))))
                        .exceptionally(error -> StatusOr.fromStatus(Status.UNAVAILABLE
                                .withDescription("cannot resolve host " + host)
                                .withCause(error)))
                        .thenAcceptAsync(
                                addresses -> currentListener.onResult2(ResolutionResult.newBuilder()
                                        .setAddressesOrError(addresses)
                                        .build()),
                                arguments.getSynchronizationContext());
            }

            @Override
            public void shutdown() {}
        };
    }
}
