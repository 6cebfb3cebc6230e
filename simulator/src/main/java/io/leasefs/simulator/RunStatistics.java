package io.leasefs.simulator;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** Counts faults, operations and protocol steps by name, which shows what a set of seeds has exercised. */
public final class RunStatistics {
    private final TreeMap<String, Long> counts = new TreeMap<>();

    public Map<String, Long> getCounts() {
        return Collections.unmodifiableMap(counts);
    }

    void countEvent(String name) {
        addCount(name, 1);
    }

    void addCount(String name, long count) {
        if (count != 0) {
            counts.merge(name, count, Long::sum);
        }
    }

    void addStatistics(RunStatistics other) {
        other.counts.forEach(this::addCount);
    }
}
