package io.leasefs.metadata.namespace;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.leasefs.metadata.wire.TreeSize;
import io.leasefs.protocol.wire.DeletionCause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TrashUsageTest {
    private final TrashUsage usage = new TrashUsage(_ -> 1);

    @ParameterizedTest
    @ValueSource(ints = {0, 6, 2000})
    void churnEvictsItsOwnEntriesAtAnyDepth(int depth) {
        String parent = "/d".repeat(depth);
        usage.addEntry(createEntry(1, parent + "/door/precious"));
        for (int id = 2; id < 10; id++) {
            usage.addEntry(createEntry(id, parent + "/gate/" + id + "/segment"));
        }

        assertThat(usage.findEntryIdToEvict()).isNotEqualTo(1);
        assertThat(usage.isBelowShare(createEntry(10, parent + "/door/next"), "/", 8))
                .isTrue();
        assertThat(usage.isBelowShare(createEntry(10, parent + "/gate/2/next"), "/", 8))
                .isFalse();
    }

    @Test
    void agreesWithDescentOverAllEntries() {
        var random = new Random(1);
        List<TrashEntry> entries = new ArrayList<>();
        for (int id = 1; id < 3000; id++) {
            var path = new StringBuilder("/");
            random.ints(random.nextInt(9), 0, 8).forEach(draw -> path.append(draw == 0 ? "ab/" : "a/"));
            TrashEntry entry = createEntry(id, path + "file");
            String tree = List.of("/", "/a", "/a/a/a").get(id % 3);
            int share = random.nextInt(40);
            String treeDirectory = tree.equals("/") ? tree : tree + "/";
            if (entry.name().startsWith(treeDirectory)) {
                assertThat(usage.isBelowShare(entry, tree, share))
                        .isEqualTo(isBelowShare(entries, entry, treeDirectory, share));
            }
            entries.add(entry);
            usage.addEntry(entry);
            while (entries.size() > 1 + random.nextInt(60)) {
                usage.removeEntry(entries.remove(random.nextInt(entries.size())));
            }
            assertThat(usage.findEntryIdToEvict()).isEqualTo(findEntryIdToEvict(entries, "/"));
        }
        entries.forEach(usage::removeEntry);
        assertThat(usage.getEntryHeapBytes()).isZero();
    }

    private static long findEntryIdToEvict(List<TrashEntry> entries, String directory) {
        Map.Entry<String, List<TrashEntry>> child = groupByChild(entries, directory).entrySet().stream()
                .max(Comparator.<Map.Entry<String, List<TrashEntry>>>comparingInt(
                                group -> group.getValue().size())
                        .thenComparing(Map.Entry::getKey))
                .orElseThrow();
        return child.getKey().isEmpty()
                ? child.getValue().getFirst().id()
                : findEntryIdToEvict(entries, directory + child.getKey() + "/");
    }

    private static boolean isBelowShare(List<TrashEntry> entries, TrashEntry entry, String directory, double share) {
        Map<String, List<TrashEntry>> children = groupByChild(entries, directory);
        String name = getChildName(entry, directory);
        List<TrashEntry> child = children.get(name);
        double childShare = share / (children.size() + (child == null ? 1 : 0));
        if (children.values().stream().mapToInt(List::size).sum() < share) {
            return true;
        }
        if (child == null) {
            return childShare >= 1;
        }
        return name.isEmpty()
                ? child.size() < childShare
                : isBelowShare(entries, entry, directory + name + "/", childShare);
    }

    private static Map<String, List<TrashEntry>> groupByChild(List<TrashEntry> entries, String directory) {
        return entries.stream()
                .filter(entry -> entry.name().startsWith(directory))
                .collect(groupingBy(entry -> getChildName(entry, directory)));
    }

    private static String getChildName(TrashEntry entry, String directory) {
        String rest = entry.name().substring(directory.length());
        return rest.substring(0, Math.max(0, rest.indexOf('/')));
    }

    private static TrashEntry createEntry(long id, String path) {
        return new TrashEntry(id, path, 0, 0, 0, DeletionCause.EXPIRED, TreeSize.getDefaultInstance());
    }
}
