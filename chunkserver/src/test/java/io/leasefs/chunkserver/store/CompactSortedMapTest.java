package io.leasefs.chunkserver.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class CompactSortedMapTest {
    private record Value(int key, int step) {}

    @Test
    void behavesLikeTreeMapWhileItGrowsAndShrinks() {
        var random = new SplittableRandom(1);
        var map = new CompactSortedMap<>(Value::key);
        var expected = new TreeMap<Integer, Value>();
        for (int step = 0; step < 120_000; step++) {
            int key = random.nextInt(-1500, 1500);
            double putProbability = step / 20_000 % 2 == 0 ? 0.9 : 0.002;
            if (random.nextDouble() < putProbability) {
                var value = new Value(key, step);
                assertThat(map.putValue(value)).isEqualTo(expected.put(key, value));
            } else {
                assertThat(map.removeValue(key)).isEqualTo(expected.remove(key));
            }
            assertThat(map.findValue(-key)).isEqualTo(expected.get(-key));
            assertThat(map.getSize()).isEqualTo(expected.size());
            if (step % 50 == 0) {
                int limit = random.nextInt(300);
                assertThat(map.listValues(key, limit))
                        .isEqualTo(expected.tailMap(key, false).values().stream()
                                .limit(limit)
                                .toList());
                assertThat(map.listValues(null, Integer.MAX_VALUE))
                        .isEqualTo(expected.values().stream().toList());
            }
        }
    }
}
