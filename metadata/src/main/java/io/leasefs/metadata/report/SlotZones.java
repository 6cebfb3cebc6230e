package io.leasefs.metadata.report;

import io.leasefs.metadata.location.FileLocations;
import io.leasefs.metadata.placement.Topology;

/** {@link Topology#isConcentrated} for packed slots, so that a sweep resolves no server. Immutable. */
final class SlotZones {
    private final int[][] domainNumbers;

    SlotZones(SlotTable slots, Topology topology) {
        domainNumbers =
                topology.listPartitions().stream().map(slots::numberDomains).toArray(int[][]::new);
    }

    boolean isConcentrated(FileLocations file, int chunkIndex) {
        for (int[] numbersBySlot : domainNumbers) {
            if (file.isInOneDomain(chunkIndex, numbersBySlot)) {
                return true;
            }
        }
        return false;
    }
}
