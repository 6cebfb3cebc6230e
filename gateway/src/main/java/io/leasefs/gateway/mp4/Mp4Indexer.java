package io.leasefs.gateway.mp4;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.leasefs.gateway.mp4.Mp4Boxes.UnindexableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Indexes fragmented MP4 files. Visible bytes never change, so a cached index only needs extending. Thread-safe. */
public final class Mp4Indexer {
    /** This many fragments occupy about 80 MB, and cover 140 hours of one-second fragments with video and audio. */
    private static final int MAX_CACHED_FRAGMENT_COUNT = 500_000;

    /** Thread-safe positional reads. */
    public interface FileReader {
        /** Fills {@code target}, which does not reach beyond the indexed length. */
        void readBytes(long offset, ByteBuffer target) throws IOException;
    }

    private final Cache<Long, Mp4Index> indexesByFileId = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_FRAGMENT_COUNT)
            .weigher((Long _, Mp4Index index) -> 10 + index.getFragments().size())
            .build();

    /** Returns the index of the first {@code length} bytes, or nothing if they are not a fragmented MP4 with relative offsets. */
    public Optional<Mp4Index> findIndex(long fileId, long length, FileReader file) throws IOException {
        var scanner = new FragmentScanner(file, length);
        try {
            Mp4Index index = indexesByFileId.getIfPresent(fileId);
            if (index == null || index.getHeaderLength() > length) {
                index = scanner.scanHeader();
            }
            if (index.getEndOffset() < length) {
                index = scanner.extendIndex(index);
                indexesByFileId
                        .asMap()
                        .merge(
                                fileId,
                                index,
                                (first, second) -> first.getEndOffset() > second.getEndOffset() ? first : second);
            }
            return Optional.of(index.truncateTo(length));
        } catch (UnindexableException _) {
            return Optional.empty();
        }
    }
}
