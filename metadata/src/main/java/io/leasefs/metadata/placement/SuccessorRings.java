package io.leasefs.metadata.placement;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The few servers that preferably follow each server in a pipeline. With random members, every chunk of a large
 * cluster opens two connections between servers, and its reserve keeps them alive with heartbeats.
 *
 * <p>A server's successors are its next neighbors on two rings, which are ordered by a hash of the storage id. So every
 * server has equally many predecessors, a failure changes only its neighbors' successors, and a new leader computes
 * the same ones. Each period replaces one ring, so that in time every server shares chunks with every other, and all
 * of them take part in a repair.
 */
final class SuccessorRings<C extends PlacementCandidate> {
    private static final Duration PERIOD = Duration.ofMinutes(5);
    private static final int RING_COUNT = 2;
    private static final int SUCCESSORS_PER_RING = 3;

    private record Ring<C>(List<C> servers, Comparator<C> order) {}

    private final List<C> candidates;
    private List<Ring<C>> rings = List.of();
    private long periodIndex;

    SuccessorRings(List<C> candidates) {
        this.candidates = candidates;
    }

    /** Requires that {@code server} is one of the candidates. */
    List<C> listSuccessors(C server, long wallClockMillis) {
        long currentPeriodIndex = wallClockMillis / PERIOD.toMillis();
        if (rings.isEmpty() || periodIndex != currentPeriodIndex) {
            periodIndex = currentPeriodIndex;
            rings = LongStream.range(periodIndex, periodIndex + RING_COUNT)
                    .mapToObj(this::createRing)
                    .toList();
        }
        List<C> successors = new ArrayList<>(RING_COUNT * SUCCESSORS_PER_RING);
        for (Ring<C> ring : rings) {
            int index = Collections.binarySearch(ring.servers(), server, ring.order());
            for (int distance = 1; distance <= SUCCESSORS_PER_RING; distance++) {
                successors.add(ring.servers().get((index + distance) % candidates.size()));
            }
        }
        return successors;
    }

    private Ring<C> createRing(long seed) {
        long salt = HashCommon.murmurHash3(seed);
        Comparator<C> order = Comparator.comparingLong(server -> HashCommon.murmurHash3(server.getStorageId() ^ salt));
        return new Ring<>(candidates.stream().sorted(order).toList(), order);
    }
}
