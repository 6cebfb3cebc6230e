package io.leasefs.gateway.upload;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.hash.Hashing;
import io.leasefs.client.FeedMembership;
import io.leasefs.media.time.SegmentClock;
import java.time.Duration;
import java.util.regex.Pattern;

/** Has a clock for each series of uploads whose paths differ only by a date or by the last number of their names. Thread-safe. */
final class SegmentClocks {
    private static final int MAX_SERIES_COUNT = 20_000;
    private static final Pattern LAST_NUMBER = Pattern.compile("(?<![0-9])[0-9]++(?=[^0-9/.]*+(\\.[^./]*+)?$)");

    private final LoadingCache<Long, SegmentClock> clocksBySeries = CacheBuilder.newBuilder()
            .maximumSize(MAX_SERIES_COUNT)
            .expireAfterAccess(Duration.ofMinutes(10))
            .build(CacheLoader.from(SegmentClock::new));

    SegmentClock getClock(String path) {
        String name = FeedMembership.deriveFeedName(path);
        String series = name.contains("*") ? name : LAST_NUMBER.matcher(path).replaceFirst("*");
        return clocksBySeries.getUnchecked(
                Hashing.murmur3_128().hashUnencodedChars(series).asLong());
    }
}
