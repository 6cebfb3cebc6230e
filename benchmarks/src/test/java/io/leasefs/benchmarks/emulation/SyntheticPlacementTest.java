package io.leasefs.benchmarks.emulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.Protocols;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SyntheticPlacementTest {
    @ParameterizedTest
    @ValueSource(ints = {5, 6, 29, 2500})
    void replicasAreInDistinctRacksAndEachServerFindsItsOwn(int serverCount) {
        var placement = new SyntheticPlacement(serverCount, false);
        for (long chunkNumber = 0; chunkNumber < 20_000; chunkNumber++) {
            Set<Integer> racks = new HashSet<>();
            for (int replicaIndex = 0; replicaIndex < Protocols.REPLICA_COUNT; replicaIndex++) {
                int serverIndex = placement.findServer(chunkNumber, replicaIndex);
                racks.add(serverIndex / placement.getRackSize());
                assertThat(placement.findChunkNumber(serverIndex, chunkNumber / serverCount, replicaIndex))
                        .isEqualTo(chunkNumber);
            }
            assertThat(racks).hasSize(Protocols.REPLICA_COUNT);
        }
    }
}
