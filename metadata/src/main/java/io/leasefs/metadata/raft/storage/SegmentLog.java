package io.leasefs.metadata.raft.storage;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.leasefs.metadata.raft.StorageDevice;
import io.leasefs.protocol.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * JRaft's log storage, as a directory of {@link LogSegment} files.
 *
 * <p>JRaft modifies it on one thread and reads it on many. Segments are deleted from one end, each durably before
 * the next, so a crash never leaves a gap. Any I/O failure is fatal, and no later append succeeds.
 */
public final class SegmentLog implements LogStorage {
    /** Freeing many blocks at once delays the syncs of appends; see {@link ObsoleteFile}. */
    private static final long PURGE_STEP_BYTES = 8 << 20;

    private final Path directory;
    private final long segmentSizeBytes;
    private final StorageDevice device;
    private final Consumer<Throwable> onFatalError;
    private final ConcurrentNavigableMap<Long, LogSegment> segmentsByFirstIndex = new ConcurrentSkipListMap<>();
    private final List<ConfigurationEntry> loadedConfigurations = new ArrayList<>();
    // JRaft reads the last entry's term for every heartbeat and read barrier.
    private volatile @Nullable LogEntry lastAppendedEntry;
    private volatile long firstIndexKept;
    private volatile boolean hasFailed;
    private long purgeableIndex;

    /** Opens and verifies every segment, and throws if the log is damaged. */
    SegmentLog(Path directory, long segmentSizeBytes, StorageDevice device, Consumer<Throwable> onFatalError)
            throws IOException {
        this.directory = directory;
        this.segmentSizeBytes = segmentSizeBytes;
        this.device = device;
        this.onFatalError = onFatalError;
        try {
            loadSegments();
        } catch (IOException e) {
            shutdown();
            throw e;
        }
    }

    private void loadSegments() throws IOException {
        List<Path> files = DurableFiles.listDirectory(directory);
        for (Path file : files) {
            LogSegment previous = findLastSegment();
            LogSegment segment = LogSegment.openSegment(file);
            segmentsByFirstIndex.put(segment.getFirstIndex(), segment);
            if (previous != null && previous.getNextIndex() != segment.getFirstIndex()) {
                throw new DamagedStateException(
                        "%s does not continue at log index %d".formatted(file, previous.getNextIndex()));
            }
            segment.loadEntries(file.equals(files.getLast()), device, this::collectConfiguration);
            if (segment.getSizeBytes() == 0 && file.equals(files.getLast())) {
                deleteSegment(segment);
            }
        }
        DurableFiles.syncPath(directory);
    }

    private void collectConfiguration(LogEntry entry) {
        if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
            loadedConfigurations.add(new ConfigurationEntry(
                    entry.getId(),
                    new Configuration(entry.getPeers(), entry.getLearners()),
                    entry.getOldPeers() == null
                            ? new Configuration()
                            : new Configuration(entry.getOldPeers(), entry.getOldLearners())));
        }
    }

    @Override
    public boolean init(LogStorageOptions options) {
        loadedConfigurations.forEach(options.getConfigurationManager()::add);
        return true;
    }

    public long getSizeBytes() {
        return segmentsByFirstIndex.values().stream()
                .mapToLong(LogSegment::getSizeBytes)
                .sum();
    }

    @Override
    public long getFirstLogIndex() {
        Map.Entry<Long, LogSegment> first = segmentsByFirstIndex.firstEntry();
        return first == null ? 1 : first.getKey();
    }

    @Override
    public long getLastLogIndex() {
        LogSegment last = findLastSegment();
        return last == null ? 0 : last.getNextIndex() - 1;
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        LogEntry cachedEntry = lastAppendedEntry;
        if (cachedEntry != null && cachedEntry.getId().getIndex() == index) {
            return cachedEntry;
        }
        Map.Entry<Long, LogSegment> segment = segmentsByFirstIndex.floorEntry(index);
        try {
            return segment == null ? null : segment.getValue().readEntry(index);
        } catch (IOException e) {
            reportFailure(e);
            return null;
        }
    }

    @Override
    @SuppressWarnings("deprecation")
    public long getTerm(long index) {
        LogEntry entry = getEntry(index);
        return entry == null ? 0 : entry.getId().getTerm();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
        return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        return entries.isEmpty() || modifyLog(() -> writeEntries(entries)) ? entries.size() : 0;
    }

    private void writeEntries(List<LogEntry> entries) throws IOException {
        long firstIndex = entries.getFirst().getId().getIndex();
        LogSegment segment = findLastSegment();
        if (segment != null && segment.getNextIndex() != firstIndex) {
            throw new IOException(
                    "cannot append log index %d: expected index %d".formatted(firstIndex, segment.getNextIndex()));
        }
        if (segment == null || segment.getSizeBytes() >= segmentSizeBytes) {
            segment = LogSegment.createSegment(directory, firstIndex);
            segmentsByFirstIndex.put(firstIndex, segment);
        }
        segment.appendEntries(entries, device);
        lastAppendedEntry = entries.getLast();
    }

    /** Leaves the deletion to {@link #purgeSegments}, unless an installed image has replaced the whole log. */
    @Override
    public boolean truncatePrefix(long newFirstIndex) {
        firstIndexKept = newFirstIndex;
        return newFirstIndex <= getLastLogIndex() + 1 || truncateSuffix(0);
    }

    /**
     * Deletes segments that were obsolete at the previous call, and never the last one. The delay lets a read
     * finish that JRaft began before it truncated the prefix; JRaft treats a missing entry as corruption.
     */
    public synchronized void purgeSegments() throws IOException {
        long purgedBytes = 0;
        for (LogSegment segment : segmentsByFirstIndex.values()) {
            if (segment.getNextIndex() > purgeableIndex
                    || segment.equals(findLastSegment())
                    || purgedBytes >= PURGE_STEP_BYTES) {
                break;
            }
            purgedBytes += segment.getSizeBytes();
            deleteSegment(segment);
        }
        purgeableIndex = firstIndexKept;
    }

    /**
     * Deletes the oldest segments that end before {@code imageIndex}, but keeps {@code keptBytes} of them for slow
     * followers. JRaft purges nothing at a start, so a purge that a crash interrupted would wait for the next image.
     */
    synchronized void finishPurge(long imageIndex, long keptBytes) throws IOException {
        List<LogSegment> coveredSegments = segmentsByFirstIndex.values().stream()
                .filter(segment -> segment.getNextIndex() <= imageIndex)
                .toList();
        long remainingBytes =
                coveredSegments.stream().mapToLong(LogSegment::getSizeBytes).sum();
        for (LogSegment segment : coveredSegments) {
            remainingBytes -= segment.getSizeBytes();
            if (remainingBytes < keptBytes) {
                break;
            }
            deleteSegment(segment);
        }
    }

    @Override
    public synchronized boolean truncateSuffix(long lastIndexKept) {
        lastAppendedEntry = null;
        return modifyLog(() -> {
            for (LogSegment segment : segmentsByFirstIndex.descendingMap().values()) {
                if (segment.getFirstIndex() <= lastIndexKept) {
                    segment.truncateSuffix(lastIndexKept);
                    break;
                }
                deleteSegment(segment);
            }
        });
    }

    @Override
    public boolean reset(long nextLogIndex) {
        return truncateSuffix(0);
    }

    @Override
    public synchronized void shutdown() {
        segmentsByFirstIndex.values().forEach(IOUtils::closeQuietly);
        segmentsByFirstIndex.clear();
    }

    private void deleteSegment(LogSegment segment) throws IOException {
        segmentsByFirstIndex.remove(segment.getFirstIndex());
        segment.deleteFile();
    }

    private @Nullable LogSegment findLastSegment() {
        Map.Entry<Long, LogSegment> last = segmentsByFirstIndex.lastEntry();
        return last == null ? null : last.getValue();
    }

    private boolean modifyLog(Modification modification) {
        try {
            if (!hasFailed) {
                modification.applyModification();
            }
        } catch (IOException e) {
            reportFailure(e);
        }
        return !hasFailed;
    }

    private void reportFailure(IOException failure) {
        hasFailed = true;
        onFatalError.accept(failure);
    }

    private interface Modification {
        void applyModification() throws IOException;
    }
}
