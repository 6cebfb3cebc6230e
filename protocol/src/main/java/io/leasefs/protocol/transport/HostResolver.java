package io.leasefs.protocol.transport;

import com.google.common.cache.CacheBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Resolves host names on threads of its own, and keeps the last known IP address of each. A name server that fails or is
 * late therefore delays no connection to a known host by more than {@link #LOOKUP_GRACE_MILLIS}. Thread-safe.
 */
final class HostResolver implements AutoCloseable {
    static final long LOOKUP_GRACE_MILLIS = 50;

    private static final int THREAD_COUNT = 4;
    private static final int MAX_HOST_COUNT = 65_536;

    /** Resolves a name, and may block. */
    interface NameService {
        InetAddress resolveHost(String host) throws UnknownHostException;
    }

    private final NameService nameService;
    private final Map<String, InetAddress> knownAddresses = CacheBuilder.newBuilder()
            .maximumSize(MAX_HOST_COUNT)
            .<String, InetAddress>build()
            .asMap();
    private final Map<String, CompletableFuture<InetAddress>> pendingLookups = new ConcurrentHashMap<>();
    private final ThreadPoolExecutor executor = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_HOST_COUNT),
            new DefaultThreadFactory("leasefs-resolver", true));

    HostResolver(NameService nameService) {
        this.nameService = nameService;
        executor.allowCoreThreadTimeOut(true);
    }

    /** Records the IP address of {@code host}. Any answer of the name service, earlier or later, takes precedence. */
    void addFallback(String host, InetAddress address) {
        knownAddresses.putIfAbsent(host, address);
    }

    /** Returns the name service's answer, or the last known address if that service fails or is late. */
    CompletableFuture<InetAddress> resolveHost(String host) {
        InetAddress knownAddress = knownAddresses.get(host);
        CompletableFuture<InetAddress> lookup = startLookup(host);
        return knownAddress == null
                ? lookup
                : lookup.exceptionally(error -> knownAddress)
                        .completeOnTimeout(knownAddress, LOOKUP_GRACE_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns the last known address at once, and refreshes it for later calls. */
    @Nullable
    InetAddress findKnownAddress(String host) {
        startLookup(host);
        return knownAddresses.get(host);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private CompletableFuture<InetAddress> startLookup(String host) {
        var lookup = new CompletableFuture<InetAddress>();
        CompletableFuture<InetAddress> pendingLookup = pendingLookups.putIfAbsent(host, lookup);
        if (pendingLookup != null) {
            return pendingLookup;
        }
        try {
            executor.execute(() -> runLookup(host, lookup));
        } catch (RejectedExecutionException error) {
            pendingLookups.remove(host);
            lookup.completeExceptionally(error);
        }
        return lookup;
    }

    private void runLookup(String host, CompletableFuture<InetAddress> lookup) {
        try {
            InetAddress address = nameService.resolveHost(host);
            knownAddresses.put(host, address);
            pendingLookups.remove(host);
            lookup.complete(address);
        } catch (UnknownHostException | RuntimeException error) {
            pendingLookups.remove(host);
            lookup.completeExceptionally(error);
        }
    }
}
