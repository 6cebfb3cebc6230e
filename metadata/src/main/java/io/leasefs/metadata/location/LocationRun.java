package io.leasefs.metadata.location;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The files of a {@link LocationTable} with one range of consecutive ids. Callers hold its monitor.
 *
 * <p>It keeps them in pages, and drops an empty page, so that a few old files do not retain an array of the whole range.
 */
final class LocationRun {
    static final int SHIFT = 10;
    static final int SIZE = 1 << SHIFT;

    private static final int PAGE_SHIFT = 6;
    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;
    private static final @Nullable FileLocations[] EMPTY_PAGE = new FileLocations[PAGE_SIZE];

    private final @Nullable FileLocations[][] pages = new FileLocations[SIZE / PAGE_SIZE][];
    private int fileCount;

    LocationRun() {
        Arrays.fill(pages, EMPTY_PAGE);
    }

    boolean isEmpty() {
        return fileCount == 0;
    }

    /** Uses only the low {@link #SHIFT} bits of {@code fileId}. */
    @Nullable
    FileLocations findFile(long fileId) {
        return pages[getPageIndex(fileId)][getIndex(fileId)];
    }

    FileLocations getOrCreateFile(long fileId) {
        FileLocations locations = findFile(fileId);
        if (locations == null) {
            if (isInEmptyPage(fileId)) {
                pages[getPageIndex(fileId)] = new FileLocations[PAGE_SIZE];
            }
            locations = new FileLocations();
            pages[getPageIndex(fileId)][getIndex(fileId)] = locations;
            fileCount++;
        }
        return locations;
    }

    void dropIfObsolete(long fileId, FileLocations locations) {
        if (!locations.isObsolete()) {
            return;
        }
        @Nullable FileLocations[] page = pages[getPageIndex(fileId)];
        page[getIndex(fileId)] = null;
        fileCount--;
        if (Arrays.equals(page, EMPTY_PAGE)) {
            pages[getPageIndex(fileId)] = EMPTY_PAGE;
        }
    }

    void addFileIds(long runNumber, LongList fileIds) {
        for (int index = 0; index < SIZE; index += isInEmptyPage(index) ? PAGE_SIZE : 1) {
            if (findFile(index) != null) {
                fileIds.add((runNumber << SHIFT) + index);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // All runs share that one array.
    private boolean isInEmptyPage(long fileId) {
        return pages[getPageIndex(fileId)] == EMPTY_PAGE;
    }

    private static int getPageIndex(long fileId) {
        return ((int) fileId & (SIZE - 1)) >> PAGE_SHIFT;
    }

    private static int getIndex(long fileId) {
        return (int) fileId & (PAGE_SIZE - 1);
    }
}
