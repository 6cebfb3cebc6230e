package io.leasefs.mount;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.leasefs.client.FileStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Fetches a value for the entries that a scan of a directory will reach next, so that a program which handles one file at a
 * time does not wait for each. A value is used at most once. Thread-safe. See journal/mount.md.
 */
final class Prefetcher<T> {
    private static final int MAX_LISTED_ENTRY_COUNT = 100_000;
    private static final int MAX_VALUE_COUNT = 128;
    private static final Duration LISTING_TIMEOUT = Duration.ofMinutes(1);

    interface ValueFetcher<T> {
        T fetchValue(String path) throws IOException;
    }

    private record Listing(int entryCount, Supplier<DirectoryScan> scan) {}

    private final Predicate<FileStatus> entryFilter;
    private final ValueFetcher<T> fetcher;
    private final Cache<String, FutureTask<T>> valuesByPath;
    private final Cache<String, Listing> listingsByPath = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(LISTING_TIMEOUT)
            .maximumWeight(MAX_LISTED_ENTRY_COUNT)
            .weigher((String _, Listing listing) -> 1 + listing.entryCount())
            .build();

    /** Fetches values only for the entries that pass {@code entryFilter}, and drops those that stay unused for {@code maxAge}. */
    Prefetcher(Predicate<FileStatus> entryFilter, Duration maxAge, ValueFetcher<T> fetcher) {
        this.entryFilter = entryFilter;
        this.fetcher = fetcher;
        this.valuesByPath = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .expireAfterWrite(maxAge)
                .maximumSize(MAX_VALUE_COUNT)
                .build();
    }

    void recordListing(String directoryPath, List<FileStatus> entries) {
        List<FileStatus> candidates = entries.stream().filter(entryFilter).toList();
        listingsByPath.put(
                directoryPath, new Listing(candidates.size(), Suppliers.memoize(() -> new DirectoryScan(candidates))));
    }

    /** Records an access of {@code path}, and waits for its value. Returns nothing if no fetch was started, or if it failed. */
    Optional<T> takeValue(String path) {
        FutureTask<T> value = valuesByPath.asMap().remove(path);
        Listing listing = listingsByPath.getIfPresent(path.substring(0, Math.max(1, path.lastIndexOf('/'))));
        if (listing != null) {
            listing.scan().get().recordAccess(path).forEach(entry -> startFetch(entry.path()));
        }
        try {
            return value == null ? Optional.empty() : Optional.ofNullable(Uninterruptibles.getUninterruptibly(value));
        } catch (ExecutionException _) {
            // The caller repeats the request, and reports its error.
            return Optional.empty();
        }
    }

    /** Drops the value of {@code path}, if there is one. */
    void discardValue(String path) {
        valuesByPath.invalidate(path);
    }

    private void startFetch(String path) {
        var value = new FutureTask<>(() -> fetcher.fetchValue(path));
        if (valuesByPath.asMap().putIfAbsent(path, value) == null) {
            Thread.startVirtualThread(value);
        }
    }
}
