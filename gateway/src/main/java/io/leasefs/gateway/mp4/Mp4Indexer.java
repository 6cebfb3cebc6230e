package io.leasefs.gateway.mp4;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.leasefs.media.mp4.MalformedMp4Exception;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;

/** Indexes fragmented MP4 files. Visible bytes never change, so a cached index only needs extending. Thread-safe. */
public final class Mp4Indexer {
    /** This many fragments occupy about 80 MB, and cover 140 hours of one-second fragments with video and audio. */
    private static final int MAX_CACHED_FRAGMENT_COUNT = 500_000;

    /** A scan holds about 4 MiB. */
    private static final int MAX_SCAN_COUNT = 32;

    /** Thread-safe positional reads. */
    public interface FileReader {
        /** Fills {@code target}, which does not reach beyond the indexed length. */
        void readBytes(long offset, ByteBuffer target) throws IOException;
    }

    private final Cache<Object, Mp4Index> indexesByContentKey = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_FRAGMENT_COUNT)
            .weigher((Object _, Mp4Index index) ->
                    10 + index.getFragments().size() + index.getEmptiedMovie().size() / 160)
            .build();

    /** Requests for one file take turns, so that all but the first find its index in the cache. */
    private final LoadingCache<Object, ReentrantLock> locksByContentKey =
            CacheBuilder.newBuilder().weakValues().build(CacheLoader.from(() -> new ReentrantLock()));

    private final Semaphore scanPermits = new Semaphore(MAX_SCAN_COUNT, /* fair= */ true);

    /** Returns the index of the first {@code length} bytes, or nothing if they are not a fragmented MP4 with relative offsets.
     * The files of equal {@code contentKey}s must be prefixes of each other. */
    public Optional<Mp4Index> findIndex(Object contentKey, long length, FileReader file) throws IOException {
        Mp4Index cachedIndex = indexesByContentKey.getIfPresent(contentKey);
        if (cachedIndex != null && cachedIndex.getHeaderLength() <= length && cachedIndex.getEndOffset() >= length) {
            return Optional.of(cachedIndex.truncateTo(length));
        }
        ReentrantLock lock = locksByContentKey.getUnchecked(contentKey);
        lock.lock();
        scanPermits.acquireUninterruptibly();
        try {
            return scanFile(contentKey, length, file);
        } finally {
            scanPermits.release();
            lock.unlock();
        }
    }

    /** Returns an index of only the fragments in a range, which starts at one. It is not cached. */
    public Optional<Mp4Index> findPartialIndex(long startOffset, long endOffset, FileReader file) throws IOException {
        var scanner = new FragmentScanner(file, endOffset);
        scanPermits.acquireUninterruptibly();
        try {
            return Optional.of(scanner.extendIndex(scanner.scanHeader(), startOffset));
        } catch (MalformedMp4Exception _) {
            return Optional.empty();
        } finally {
            scanPermits.release();
        }
    }

    private Optional<Mp4Index> scanFile(Object contentKey, long length, FileReader file) throws IOException {
        var scanner = new FragmentScanner(file, length);
        try {
            Mp4Index index = indexesByContentKey.getIfPresent(contentKey);
            if (index == null || index.getHeaderLength() > length) {
                index = scanner.scanHeader();
            }
            if (index.getEndOffset() < length) {
                index = scanner.extendIndex(index, index.getEndOffset());
                indexesByContentKey.put(contentKey, index);
            }
            return Optional.of(index.truncateTo(length));
        } catch (MalformedMp4Exception _) {
            return Optional.empty();
        }
    }
}
