package io.leasefs.metadata.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DirectoryIndexTest {
    /** A supplementary character sorts below U+FFFD in UTF-16, and above it in UTF-8. */
    private static final List<String> CHARACTERS = List.of("a", "b", "0", " ", "é", "\uFFFD", "🎥");

    @Test
    void keepsItsOrderThroughFourLevelsAndBelowRemovedNames() {
        var index = new DirectoryIndex();
        var expectedIds = new TreeSet<Long>();
        List<Long> ids =
                new ArrayList<>(LongStream.range(100_000, 300_000).boxed().toList());
        for (long id : ids) {
            index.putChild(Long.toString(id), id);
            expectedIds.add(id);
        }
        List<Long> lowIds = ids.subList(0, 120_000);
        lowIds.forEach(id -> index.removeChild(id.toString()));
        Collections.shuffle(lowIds, new Random(1));
        lowIds.forEach(id -> assertThat(index.putChild(id.toString(), id)).isZero());

        for (long id : ids) {
            assertThat(index.findId(Long.toString(id))).isEqualTo(id);
            index.removeChild(Long.toString(id));
            expectedIds.remove(id);
            if (id % 20_000 == 0) {
                assertThat(ImmutableList.copyOf(index.iterateIdsAfter(""))).isEqualTo(List.copyOf(expectedIds));
            }
        }
        assertThat(index.isEmpty()).isTrue();
    }

    @Test
    void behavesAsASortedMapWhileItGrowsAndShrinks() {
        var random = new Random(1);
        var index = new DirectoryIndex();
        var expectedIds = new TreeMap<String, Long>();
        for (long id = 1; id <= 60_000; id++) {
            String name = random.ints(1 + random.nextInt(5), 0, CHARACTERS.size())
                    .mapToObj(CHARACTERS::get)
                    .collect(Collectors.joining());
            boolean isGrowing = id / 10_000 % 2 == 0;
            if (random.nextInt(10) < (isGrowing ? 9 : 2)) {
                assertThat(index.putChild(name, id)).isEqualTo(expectedIds.getOrDefault(name, 0L));
                expectedIds.put(name, id);
            } else if (!expectedIds.isEmpty()) {
                String removedName = Objects.requireNonNullElse(expectedIds.floorKey(name), expectedIds.firstKey());
                index.removeChild(removedName);
                expectedIds.remove(removedName);
            }
            assertThat(index.findId(name)).isEqualTo(expectedIds.getOrDefault(name, 0L));
            assertThat(index.isEmpty()).isEqualTo(expectedIds.isEmpty());
            if (id % 100 == 0) {
                for (String startAfterName : List.of("", name)) {
                    assertThat(ImmutableList.copyOf(index.iterateIdsAfter(startAfterName)))
                            .isEqualTo(List.copyOf(
                                    expectedIds.tailMap(startAfterName, false).values()));
                }
            }
        }
    }
}
