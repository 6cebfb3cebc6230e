package io.leasefs.media;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tracks which elementary streams the current programs of MPEG-TS list, and which ones they no longer list. A program is identified
 * by its entry in the program association table: the program number and the PID of its program map table.
 */
final class ListedStreams {
    record Entry(int pid, Codec codec) {}

    private static final int MAX_PROGRAM_COUNT = 256;

    private final Map<Integer, Set<Entry>> entriesByProgram = new HashMap<>();
    private final Set<Entry> removedEntries = new HashSet<>();
    private Set<Integer> programs = Set.of();
    private boolean isKnown;

    void setPrograms(Set<Integer> newPrograms) {
        programs = newPrograms;
    }

    /** Replaces the streams of {@code program}, and returns whether that has removed a stream. */
    boolean setEntries(int program, Set<Entry> entries) {
        if (!programs.contains(program)
                || (entriesByProgram.size() >= MAX_PROGRAM_COUNT && !entriesByProgram.containsKey(program))) {
            return false;
        }
        var previousEntries = new HashSet<>(entriesByProgram.getOrDefault(program, Set.of()));
        boolean isRepeated = entriesByProgram.put(program, entries) != null;
        isKnown |= isRepeated || entriesByProgram.keySet().containsAll(programs);
        // The streams of a former program may reappear in a program whose table has not arrived yet.
        if (entriesByProgram.size() > programs.size()
                && entriesByProgram.keySet().containsAll(programs)) {
            for (int knownProgram : List.copyOf(entriesByProgram.keySet())) {
                if (!programs.contains(knownProgram)) {
                    previousEntries.addAll(entriesByProgram.remove(knownProgram));
                }
            }
        }
        entriesByProgram.values().forEach(previousEntries::removeAll);
        removedEntries.removeAll(entries);
        removedEntries.addAll(previousEntries);
        return !previousEntries.isEmpty();
    }

    boolean isRemoved(int pid, Codec codec) {
        return !removedEntries.isEmpty() && removedEntries.contains(new Entry(pid, codec));
    }

    /** Returns whether the first tables have arrived: one of each program at some time, or two of one program. */
    boolean isKnown() {
        return isKnown;
    }

    boolean hasVideo() {
        return entriesByProgram.values().stream().flatMap(Set::stream).anyMatch(entry -> entry.codec.isVideo);
    }
}
