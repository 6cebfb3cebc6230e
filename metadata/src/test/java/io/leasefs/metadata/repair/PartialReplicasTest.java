package io.leasefs.metadata.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.protocol.wire.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class PartialReplicasTest {
    @Test
    void limitKeepsTheSourcesThatReachFurthest() {
        List<Progress> sources = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            sources.add(createExtent(100, 110 + index));
        }
        sources.add(createExtent(150, 300));
        sources.add(createExtent(0, 200));

        assertThat(PartialReplicas.limitSources(sources, Function.identity(), 100))
                .hasSize(9)
                .contains(createExtent(0, 200), createExtent(150, 300));
    }

    private static Progress createExtent(long startOffset, long endOffset) {
        return Progress.newBuilder()
                .setStartOffset(startOffset)
                .setEndOffset(endOffset)
                .build();
    }
}
