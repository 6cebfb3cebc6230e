package io.leasefs.mount;

import io.leasefs.client.FileStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Predicts the next accesses of a program that has listed a directory and visits its entries in one order. Most programs
 * use the order of the names, and {@code cp -r} that of the inode numbers. Thread-safe.
 */
final class DirectoryScan {
    /** The most entries by which the prediction leads the scan. */
    private static final int WINDOW_SIZE = 16;

    private final List<Order> orders;

    DirectoryScan(List<FileStatus> entries) {
        orders = List.of(
                new Order(entries, Comparator.comparing(FileStatus::getName)),
                new Order(entries, Comparator.comparingLong(FileStatus::inodeId)));
    }

    /** Records an access of {@code inodeId}, and returns the entries that probably follow and were not returned before. */
    synchronized List<FileStatus> recordAccess(long inodeId) {
        return orders.stream()
                .flatMap(order -> order.recordAccess(inodeId).stream())
                .toList();
    }

    private static final class Order {
        private final List<FileStatus> entries;
        private final Map<Long, Integer> indexesById;
        private int lastIndex = Integer.MAX_VALUE;
        private int runLength;
        private int predictedEndIndex;

        Order(List<FileStatus> unsortedEntries, Comparator<FileStatus> comparator) {
            entries = unsortedEntries.stream().sorted(comparator).toList();
            indexesById = IntStream.range(0, entries.size())
                    .boxed()
                    .collect(Collectors.toMap(index -> entries.get(index).inodeId(), index -> index, Math::min));
        }

        /** The prediction starts with one entry after three consecutive accesses, and grows with the length of the run. */
        List<FileStatus> recordAccess(long inodeId) {
            Integer index = indexesById.get(inodeId);
            if (index == null || index == lastIndex) {
                return List.of();
            }
            if (index > lastIndex && index <= Math.max(lastIndex + 1, predictedEndIndex)) {
                runLength++;
            } else {
                runLength = 0;
                predictedEndIndex = 0;
            }
            lastIndex = index;
            // Prefetches start in groups, so that most opens do not wait behind one at the leader.
            if (predictedEndIndex - index > WINDOW_SIZE / 4) {
                return List.of();
            }
            int startIndex = Math.max(index + 1, predictedEndIndex);
            int endIndex = Math.min(entries.size(), index + Math.min(runLength, WINDOW_SIZE + 1));
            predictedEndIndex = Math.max(predictedEndIndex, endIndex);
            return startIndex < endIndex ? entries.subList(startIndex, endIndex) : List.of();
        }
    }
}
