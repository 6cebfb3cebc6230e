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
    static final int MAX_LISTED_ENTRY_COUNT = 100_000;
    private static final int MAX_VALUE_COUNT = 128;
    private static final Duration LISTING_TIMEOUT = Duration.ofMinutes(1);

    interface ValueFetcher<T> {
        T fetchValue(long inodeId) throws IOException;
    }

    private record Listing(int entryCount, Supplier<DirectoryScan> scan) {}

    private final Predicate<FileStatus> entryFilter;
    private final ValueFetcher<T> fetcher;
    private final Cache<Long, FutureTask<T>> valuesById;
    private final Cache<Long, Listing> listingsById = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .expireAfterAccess(LISTING_TIMEOUT)
            .maximumWeight(MAX_LISTED_ENTRY_COUNT)
            .weigher((Long _, Listing listing) -> 1 + listing.entryCount())
            .build();

    /** Fetches values only for the entries that pass {@code entryFilter}, and drops those that stay unused for {@code maxAge}. */
    Prefetcher(Predicate<FileStatus> entryFilter, Duration maxAge, ValueFetcher<T> fetcher) {
        this.entryFilter = entryFilter;
        this.fetcher = fetcher;
        this.valuesById = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .expireAfterWrite(maxAge)
                .maximumSize(MAX_VALUE_COUNT)
                .build();
    }

    void recordListing(long directoryId, List<FileStatus> entries) {
        List<FileStatus> candidates = entries.stream().filter(entryFilter).toList();
        listingsById.put(
                directoryId, new Listing(candidates.size(), Suppliers.memoize(() -> new DirectoryScan(candidates))));
    }

    /** Records an access of {@code inodeId}, and waits for its value. Returns nothing if no fetch was started, or if it failed. */
    Optional<T> takeValue(long directoryId, long inodeId) {
        FutureTask<T> value = valuesById.asMap().remove(inodeId);
        Listing listing = listingsById.getIfPresent(directoryId);
        if (listing != null) {
            listing.scan().get().recordAccess(inodeId).forEach(entry -> startFetch(entry.inodeId()));
        }
        try {
            return value == null ? Optional.empty() : Optional.ofNullable(Uninterruptibles.getUninterruptibly(value));
        } catch (ExecutionException _) {
            // The caller repeats the request, and reports its error.
            return Optional.empty();
        }
    }

    private void startFetch(long inodeId) {
        var value = new FutureTask<>(() -> fetcher.fetchValue(inodeId));
        if (valuesById.asMap().putIfAbsent(inodeId, value) == null) {
            Thread.startVirtualThread(value);
        }
    }
}
