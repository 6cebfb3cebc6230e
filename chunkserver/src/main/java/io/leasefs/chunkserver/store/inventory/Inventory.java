package io.leasefs.chunkserver.store.inventory;

import static java.util.Objects.requireNonNull;

import io.leasefs.chunkserver.disk.DiskTasks;
import io.leasefs.chunkserver.wire.InventoryBatch;
import io.leasefs.protocol.disk.DirectoryListing;
import io.leasefs.protocol.disk.Disk;
import io.leasefs.protocol.disk.DiskFile;
import io.leasefs.protocol.disk.ResourceLimitException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A write-ahead log of the names in one directory, which a hard disk reads in a hundredth of the time of a listing. Thread-safe.
 * Methods block, unless they say otherwise.
 *
 * <p>Invariant: before a name is created, renamed or deleted, either the file states durably that the name is uncertain, or the file
 * is durably deleted. It states that a name is present or absent only after a sync of the directory. A load looks the uncertain names
 * up, and so returns exactly what a listing would.
 */
public final class Inventory {
    private static final Logger LOG = LoggerFactory.getLogger(Inventory.class);

    /** Bounds the lookups of a load, each of which can cost a seek. */
    private static final int MAX_BATCH_NAME_COUNT = 128;

    /** Receives the names of a load. */
    public interface NameVisitor {
        void visitName(String name) throws IOException;
    }

    private enum State {
        UNREAD,
        ACTIVE,
        /** A file may exist that the next change would make wrong. */
        STALE,
        ABSENT
    }

    /** A name that this process has changed or is about to change. */
    private static final class Entry {
        /** Null until a change has succeeded, and after one has failed. */
        @Nullable
        Boolean isPresent;

        int runningChangeCount;
        long changeNumber;

        /** Whether the file states durably that the name is uncertain. */
        boolean isUncertainInFile;
    }

    final Disk disk;
    final String directory;

    /** Guarded by its own monitor, which nobody holds during I/O. */
    private final SequencedSet<String> announcedNames = new LinkedHashSet<>();

    private final Map<String, Entry> entries = new LinkedHashMap<>();

    /** The entries that have left {@link #entries} since a scan has started, or null if none runs or is due. */
    private @Nullable Map<String, Boolean> settledNames;

    private volatile State state = State.UNREAD;
    private final AtomicLong nameCount = new AtomicLong();
    private final AtomicLong recordCount = new AtomicLong();
    private long fileBytes;
    private long changeCount;

    /** The changes up to this number are durable. */
    private long syncedChangeCount;

    private volatile @Nullable NameVerifier verifier;

    /** Every change of {@code directory} must pass through {@link #runChange}. */
    public Inventory(Disk disk, String directory) {
        this.disk = disk;
        this.directory = directory;
    }

    /** Passes the names in the directory, which are durable, to {@code visitor}, and retains none. No change may run meanwhile. */
    public synchronized void loadNames(NameVisitor visitor) throws IOException {
        // The previous process may have ended between a change and its sync, in either directory.
        disk.syncDirectory("");
        syncDirectory();
        state = state == State.UNREAD ? State.ACTIVE : state;
        nameCount.set(0);
        NameVisitor countingVisitor = name -> {
            nameCount.incrementAndGet();
            visitor.visitName(name);
        };
        InventoryFile content = state == State.ACTIVE ? tryReadFile() : null;
        if (content == null) {
            listNames(countingVisitor);
        } else {
            visitStoredNames(content, countingVisitor);
        }
    }

    /** Lets a change of {@code name} that will follow share the sync of an earlier one. Does not block. */
    void announceChange(String name) {
        synchronized (announcedNames) {
            if (state == State.ACTIVE) {
                announcedNames.add(name);
            }
        }
    }

    /** Runs {@code change}, which removes {@code removedName} and adds {@code addedName}. Either may be null. */
    void runChange(@Nullable String removedName, @Nullable String addedName, DiskTasks.Action change)
            throws IOException {
        Map<String, Boolean> results = new LinkedHashMap<>();
        if (removedName != null) {
            results.put(removedName, false);
        }
        if (addedName != null) {
            results.put(addedName, true);
        }
        beginChange(results.keySet());
        boolean hasSucceeded = false;
        try {
            change.run();
            hasSucceeded = true;
        } finally {
            finishChange(results, hasSucceeded);
        }
    }

    /** Makes the finished changes durable. */
    void syncDirectory() throws IOException {
        long coveredChangeCount;
        synchronized (this) {
            coveredChangeCount = changeCount;
        }
        try {
            disk.syncDirectory(directory);
        } catch (ResourceLimitException e) {
            throw e;
        } catch (IOException e) {
            discardResults();
            throw e;
        }
        synchronized (this) {
            syncedChangeCount = Math.max(syncedChangeCount, coveredChangeCount);
            if (state != State.ACTIVE) {
                removeSettledEntries(InventoryBatch.newBuilder(), Set.of());
            } else if (entries.values().stream().filter(this::isSettled).count() >= MAX_BATCH_NAME_COUNT) {
                appendBatch(Set.of());
            }
        }
    }

    /** Returns whether a load would be much faster with a new file. Does not block. */
    boolean needsNewFile(int minNameCount) {
        return state == State.ACTIVE
                ? recordCount.get() > 2 * nameCount.get() + minNameCount + MAX_BATCH_NAME_COUNT
                : nameCount.get() >= minNameCount;
    }

    /** Does not block. */
    boolean isVerificationDue() {
        return verifier != null;
    }

    /** Returns a check of the names that the load has read from the file, once. The scan of those names has then started. */
    synchronized @Nullable NameVerifier takeVerifier() {
        NameVerifier result = verifier;
        verifier = null;
        return result;
    }

    synchronized void startScan() {
        settledNames = new LinkedHashMap<>();
    }

    synchronized void endScan() {
        settledNames = null;
    }

    /** Returns the names that may have changed since the scan has started, so that it may have seen or missed them. */
    synchronized Set<String> listChangedNames() {
        Set<String> names = new LinkedHashSet<>(entries.keySet());
        names.addAll(getSettledNames().keySet());
        return names;
    }

    /** Completes and installs the temporary file, which has {@code listedCount} names of the running scan in {@code position} bytes. */
    synchronized void installFile(long position, long listedCount) throws IOException {
        InventoryBatch.Builder builder = InventoryBatch.newBuilder().setEndsListing(true);
        getSettledNames().forEach((name, isPresent) -> {
            if (!entries.containsKey(name)) {
                addResult(builder, name, isPresent);
            }
        });
        InventoryBatch batch = builder.addAllUncertainNames(entries.keySet()).build();
        ByteBuffer bytes = InventoryFile.encodeBatch(batch, position);
        try (DiskFile file = disk.openFile(InventoryFile.TEMPORARY_PATH)) {
            file.appendDurably(position, bytes);
        }
        state = State.STALE;
        disk.renameFile(InventoryFile.TEMPORARY_PATH, InventoryFile.PATH);
        disk.syncDirectory("");
        entries.values().forEach(entry -> entry.isUncertainInFile = true);
        fileBytes = position + bytes.limit();
        nameCount.set(listedCount);
        recordCount.set(listedCount + InventoryFile.countNames(batch));
        state = State.ACTIVE;
    }

    /** Makes the next load list the directory. After a failure, each change repeats this first. */
    public synchronized void deleteFile() throws IOException {
        state = State.STALE;
        disk.deleteFile(InventoryFile.PATH);
        disk.syncDirectory("");
        // A deletion also succeeds in the mount point of a disk that is unmounted.
        List<String> names = disk.listDirectory("");
        if (!names.contains(directory) || names.contains(InventoryFile.PATH)) {
            throw new NoSuchFileException(disk.getName() + "/" + directory);
        }
        state = State.ABSENT;
    }

    private Map<String, Boolean> getSettledNames() {
        return requireNonNull(settledNames, "no scan runs");
    }

    private void visitStoredNames(InventoryFile content, NameVisitor visitor) throws IOException {
        var newVerifier = new NameVerifier(content.getPresentCount() + content.uncertainNames.size());
        NameVisitor recordingVisitor = name -> {
            newVerifier.addName(name);
            visitor.visitName(name);
        };
        content.visitPresentNames(disk, recordingVisitor);
        for (String name : content.uncertainNames) {
            if (Boolean.TRUE.equals(requireNonNull(entries.get(name)).isPresent)) {
                recordingVisitor.visitName(name);
            }
        }
        verifier = newVerifier;
        startScan();
    }

    /** Also looks up the uncertain names. */
    private @Nullable InventoryFile tryReadFile() {
        try {
            InventoryFile content = InventoryFile.readFile(disk);
            for (String name : content.uncertainNames) {
                boolean isPresent = hasFile(name);
                entries.computeIfAbsent(name, _ -> new Entry()).isPresent = isPresent;
            }
            fileBytes = content.sizeBytes;
            recordCount.set(content.recordCount);
            return content;
        } catch (NoSuchFileException _) {
            state = State.ABSENT;
        } catch (IOException e) {
            LOG.warn(
                    "Listing the replicas of disk {}, because its inventory is unusable: {}",
                    disk.getName(),
                    e.toString());
            state = State.STALE;
        }
        return null;
    }

    private boolean hasFile(String name) throws IOException {
        try {
            disk.openFile(directory + "/" + name).close();
            return true;
        } catch (NoSuchFileException _) {
            return false;
        }
    }

    /** Each step is a call of its own, so that a long listing does not look like a hung disk. */
    private void listNames(NameVisitor visitor) throws IOException {
        try (DirectoryListing listing = disk.openListing(directory)) {
            for (List<String> step = listing.readNames(); !step.isEmpty(); step = listing.readNames()) {
                for (String name : step) {
                    visitor.visitName(name);
                }
            }
        }
    }

    private synchronized void beginChange(Set<String> names) throws IOException {
        synchronized (announcedNames) {
            names.forEach(announcedNames::remove);
        }
        if (state == State.ACTIVE
                && !names.stream().map(entries::get).allMatch(entry -> entry != null && entry.isUncertainInFile)) {
            appendBatch(names);
        }
        if (state == State.STALE || state == State.UNREAD) {
            deleteFile();
        }
        names.forEach(name -> entries.computeIfAbsent(name, _ -> new Entry()).runningChangeCount++);
    }

    private synchronized void finishChange(Map<String, Boolean> results, boolean hasSucceeded) {
        changeCount++;
        results.forEach((name, isPresent) -> {
            Entry entry = requireNonNull(entries.get(name));
            // The order of two concurrent changes is unknown.
            entry.isPresent = (hasSucceeded && entry.runningChangeCount == 1) ? isPresent : null;
            entry.runningChangeCount--;
            entry.changeNumber = changeCount;
            nameCount.addAndGet(!hasSucceeded ? 0 : isPresent ? 1 : -1);
        });
    }

    /** A failed sync of the directory may have dropped changes that a later one does not repeat. */
    private synchronized void discardResults() {
        entries.values().stream().filter(entry -> !isSettled(entry)).forEach(entry -> entry.isPresent = null);
    }

    private boolean isSettled(Entry entry) {
        return entry.isPresent != null && entry.runningChangeCount == 0 && entry.changeNumber <= syncedChangeCount;
    }

    /** Makes {@code names} and some announced ones uncertain. After a failure the file is stale. */
    private void appendBatch(Set<String> names) {
        Set<String> uncertainNames = new LinkedHashSet<>(names);
        synchronized (announcedNames) {
            while (!announcedNames.isEmpty() && uncertainNames.size() < MAX_BATCH_NAME_COUNT) {
                uncertainNames.add(announcedNames.removeFirst());
            }
        }
        InventoryBatch.Builder builder = InventoryBatch.newBuilder().addAllUncertainNames(uncertainNames);
        removeSettledEntries(builder, uncertainNames);
        InventoryBatch batch = builder.build();
        ByteBuffer bytes = InventoryFile.encodeBatch(batch, fileBytes);
        try (DiskFile file = disk.openFile(InventoryFile.PATH)) {
            file.appendDurably(fileBytes, bytes);
        } catch (IOException e) {
            LOG.warn("Discarding the inventory of disk {}: {}", disk.getName(), e.toString());
            state = State.STALE;
            return;
        }
        fileBytes += bytes.limit();
        recordCount.addAndGet(InventoryFile.countNames(batch));
        uncertainNames.forEach(name -> entries.computeIfAbsent(name, _ -> new Entry()).isUncertainInFile = true);
    }

    private void removeSettledEntries(InventoryBatch.Builder batch, Set<String> keptNames) {
        entries.entrySet().removeIf(pair -> {
            if (!isSettled(pair.getValue()) || keptNames.contains(pair.getKey())) {
                return false;
            }
            boolean isPresent = Boolean.TRUE.equals(pair.getValue().isPresent);
            addResult(batch, pair.getKey(), isPresent);
            if (settledNames != null) {
                settledNames.put(pair.getKey(), isPresent);
            }
            return true;
        });
    }

    private static void addResult(InventoryBatch.Builder batch, String name, boolean isPresent) {
        if (isPresent) {
            batch.addPresentNames(name);
        } else {
            batch.addAbsentNames(name);
        }
    }
}
