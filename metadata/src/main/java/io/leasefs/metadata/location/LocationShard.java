package io.leasefs.metadata.location;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One shard of a {@link LocationTable}. Callers hold its monitor.
 *
 * <p>File ids are issued in sequence, so it keeps pages of 64 consecutive ids. The map of the
 * pages fits in the processor's cache, where a map of the files would not. An empty page is dropped.
 */
final class LocationShard {
    private static final int PAGE_SHIFT = 6;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
    private static final @Nullable FileLocations[] EMPTY_PAGE = new FileLocations[PAGE_SIZE];

    private final Long2ObjectOpenHashMap<@Nullable FileLocations[]> pages =
            new Long2ObjectOpenHashMap<>(0, Hash.VERY_FAST_LOAD_FACTOR);

    @Nullable
    FileLocations findFile(long fileId) {
        return findFile(findPage(fileId), fileId);
    }

    /** Returns the page of {@code fileId}, which the caller must not change. */
    private @Nullable FileLocations[] findPage(long fileId) {
        return pages.getOrDefault(fileId >>> PAGE_SHIFT, EMPTY_PAGE);
    }

    private static @Nullable FileLocations findFile(@Nullable FileLocations[] page, long fileId) {
        return page[getIndex(fileId)];
    }

    /** Fills {@code files} with those from {@code firstFileId} on. Both are aligned to pages. */
    void copyFiles(long firstFileId, @Nullable FileLocations[] files) {
        for (int index = 0; index < files.length; index += PAGE_SIZE) {
            System.arraycopy(findPage(firstFileId + index), 0, files, index, PAGE_SIZE);
        }
    }

    FileLocations getOrCreateFile(long fileId) {
        @Nullable
        FileLocations[] page = pages.computeIfAbsent(fileId >>> PAGE_SHIFT, _ -> new FileLocations[PAGE_SIZE]);
        FileLocations locations = findFile(page, fileId);
        if (locations == null) {
            locations = new FileLocations();
            page[getIndex(fileId)] = locations;
        }
        return locations;
    }

    void dropIfObsolete(long fileId, FileLocations locations) {
        if (!locations.isObsolete()) {
            return;
        }
        @Nullable FileLocations[] page = findPage(fileId);
        page[getIndex(fileId)] = null;
        if (Arrays.equals(page, EMPTY_PAGE)) {
            pages.remove(fileId >>> PAGE_SHIFT);
        }
    }

    long[] listFileIds() {
        var fileIds = new LongArrayList();
        pages.forEach((pageNumber, page) -> {
            for (int index = 0; index < PAGE_SIZE; index++) {
                if (page[index] != null) {
                    fileIds.add((pageNumber << PAGE_SHIFT) + index);
                }
            }
        });
        return fileIds.toLongArray();
    }

    private static int getIndex(long fileId) {
        return (int) fileId & (PAGE_SIZE - 1);
    }
}
