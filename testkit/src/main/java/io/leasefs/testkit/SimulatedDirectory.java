package io.leasefs.testkit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The entries of one directory, and the changes to them that are not yet durable. */
final class SimulatedDirectory {
    /** The target of a directory entry. */
    sealed interface Inode permits SimulatedFile, Subdirectory {}

    record Subdirectory(SimulatedDirectory directory) implements Inode {}

    /** An atomic creation, deletion or rename. */
    private record Change(
            @Nullable String removedName, @Nullable String addedName, Inode inode) {
        void applyTo(Map<String, Inode> entries) {
            if (removedName != null) {
                entries.remove(removedName, inode);
            }
            if (addedName != null) {
                entries.put(addedName, inode);
            }
        }
    }

    private final TreeMap<String, Inode> cachedEntries = new TreeMap<>();
    private final TreeMap<String, Inode> durableEntries = new TreeMap<>();
    private final List<Change> unsyncedChanges = new ArrayList<>();

    @Nullable
    Inode findEntry(String name) {
        return cachedEntries.get(name);
    }

    List<String> listNames() {
        return List.copyOf(cachedEntries.keySet());
    }

    /** Unlinks {@code inode} from {@code removedName} and links it at {@code addedName}. Either may be null. */
    void changeEntry(@Nullable String removedName, @Nullable String addedName, Inode inode) {
        var change = new Change(removedName, addedName, inode);
        change.applyTo(cachedEntries);
        unsyncedChanges.add(change);
    }

    void sync() {
        unsyncedChanges.forEach(change -> change.applyTo(durableEntries));
        unsyncedChanges.clear();
    }

    /** Keeps a random subset of the unsynced changes in this tree. */
    void losePower(SplittableRandom random) {
        double lossProbability = random.nextInt(3) / 2.0;
        unsyncedChanges.removeIf(_ -> random.nextDouble() < lossProbability);
        sync();
        cachedEntries.clear();
        cachedEntries.putAll(durableEntries);
        for (Inode inode : cachedEntries.values()) {
            switch (inode) {
                case SimulatedFile file -> file.losePower(random);
                case Subdirectory(SimulatedDirectory directory) -> directory.losePower(random);
            }
        }
    }

    /** Removes the files of this tree that were never synced, although their names may be durable. */
    void removeUnsyncedFiles() {
        for (Map<String, Inode> entries : List.of(cachedEntries, durableEntries)) {
            entries.values().removeIf(inode -> inode instanceof SimulatedFile file && !file.wasSynced());
        }
        for (Inode inode : cachedEntries.values()) {
            if (inode instanceof Subdirectory(SimulatedDirectory directory)) {
                directory.removeUnsyncedFiles();
            }
        }
    }

    /** Returns a fully synced copy of this tree. */
    SimulatedDirectory copyTree() {
        var copy = new SimulatedDirectory();
        cachedEntries.forEach((name, inode) -> copy.changeEntry(
                null,
                name,
                switch (inode) {
                    case SimulatedFile file -> file.copyFile();
                    case Subdirectory(SimulatedDirectory directory) -> new Subdirectory(directory.copyTree());
                }));
        copy.sync();
        return copy;
    }

    void visitFiles(String pathPrefix, BiConsumer<String, SimulatedFile> visitor) {
        cachedEntries.forEach((name, inode) -> {
            switch (inode) {
                case SimulatedFile file -> visitor.accept(pathPrefix + name, file);
                case Subdirectory(SimulatedDirectory directory) ->
                    directory.visitFiles(pathPrefix + name + "/", visitor);
            }
        });
    }
}
