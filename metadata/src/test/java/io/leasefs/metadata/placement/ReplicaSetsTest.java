package io.leasefs.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import io.leasefs.metadata.placement.ReplicaSets.Layout;
import io.leasefs.metadata.placement.ReplicaSets.Member;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** 300 servers in 30 racks and three zones. The sets of 14 and 15 are those of erasure-coded stripes. */
class ReplicaSetsTest {
    private static final int SET_COUNT = 3000;

    private final List<Member> members = IntStream.range(0, 300)
            .mapToObj(index -> new Member(index + 1, index % 30, index % 3, 1))
            .toList();

    @ParameterizedTest
    @CsvSource({"3, 1, 1", "3, 1, 2", "3, 2, 3", "14, 1, 5", "15, 2, 5"})
    void keepsLimitsAndReplacesOnlyTheServerThatLeaves(int setSize, int maxPerRack, int maxPerZone) {
        var sets = new ReplicaSets(new Layout(members, SET_COUNT, setSize, maxPerRack, maxPerZone));
        var nextSets = new ReplicaSets(new Layout(members.subList(1, 300), SET_COUNT, setSize, maxPerRack, maxPerZone));

        for (int setIndex = 0; setIndex < SET_COUNT; setIndex++) {
            Set<Member> set = getMembers(sets, setIndex);
            assertThat(set).hasSize(setSize);
            assertThat(set.stream()
                            .collect(Collectors.groupingBy(Member::rackNumber))
                            .values())
                    .allMatch(group -> group.size() <= maxPerRack);
            assertThat(set.stream()
                            .collect(Collectors.groupingBy(Member::zoneNumber))
                            .values())
                    .allMatch(group -> group.size() <= maxPerZone);
            assertThat(Sets.difference(set, getMembers(nextSets, setIndex))).isSubsetOf(members.getFirst());
        }
    }

    @Test
    void doesNotDependOnOrderOfServers() {
        var sets = new ReplicaSets(new Layout(members, SET_COUNT, 3, 1, 1));
        var reversedSets = new ReplicaSets(new Layout(members.reversed(), SET_COUNT, 3, 1, 1));

        for (int setIndex = 0; setIndex < SET_COUNT; setIndex++) {
            assertThat(getMembers(reversedSets, setIndex)).isEqualTo(getMembers(sets, setIndex));
        }
    }

    @Test
    void givesServersSetsInProportionToTheirWeight() {
        List<Member> weightedMembers = members.stream()
                .map(member -> new Member(
                        member.storageId(),
                        member.rackNumber(),
                        member.zoneNumber(),
                        member.storageId() <= 30 ? 12 : 1))
                .toList();

        var sets = new ReplicaSets(new Layout(weightedMembers, 10 * SET_COUNT, 3, 1, 1));

        double heavyCount = IntStream.rangeClosed(1, 30)
                .map(id -> sets.getSetIndexes(id).length)
                .average()
                .orElseThrow();
        double lightCount = IntStream.rangeClosed(31, 300)
                .map(id -> sets.getSetIndexes(id).length)
                .average()
                .orElseThrow();
        assertThat(heavyCount / lightCount).isBetween(10.0, 13.0);
    }

    @Test
    void refusesLimitsThatNoSetSatisfies() {
        assertThatThrownBy(() -> new ReplicaSets(new Layout(members, SET_COUNT, 14, 1, 4)))
                .hasMessage("no 14 servers have at most 1 in a rack and 4 in a zone");
    }

    private static Set<Member> getMembers(ReplicaSets sets, int setIndex) {
        return IntStream.range(0, sets.getLayout().setSize())
                .mapToObj(position -> sets.getLayout().members().get(sets.getServerIndex(setIndex, position)))
                .collect(Collectors.toSet());
    }
}
