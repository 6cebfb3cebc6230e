package io.leasefs.metadata.namespace;

import static java.util.Objects.requireNonNull;

import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ListRefusedCreations;
import io.leasefs.protocol.wire.RefusedCreation;
import io.leasefs.protocol.wire.RefusedCreationPage;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.TreeSet;

/**
 * The files that have kept their path against a job's later creation. That job's manifest must not name one, because it means
 * the refused content. A record is obsolete once its path has another file or none. See journal/refused-segments.md.
 */
public final class RefusedCreations {
    /** The oldest records are dropped beyond this sum of {@link #estimateBytes}: about 50,000 segments. */
    private static final int MAX_TOTAL_BYTES = 8 << 20;

    private static final int MAX_PAGE_BYTES = 256 << 10;

    private record Key(long jobId, String path) {}

    private final Namespace namespace;

    /** In the order of the refusals. */
    private final SequencedMap<Key, RefusedCreation> recordsByKey = new LinkedHashMap<>();

    private final TreeSet<Key> sortedKeys =
            new TreeSet<>(Comparator.comparingLong(Key::jobId).thenComparing(Key::path));
    private int totalBytes;

    RefusedCreations(Namespace namespace) {
        this.namespace = namespace;
    }

    /** Returns one page of a job's refused paths in and below a directory. It can be empty and have a successor. */
    public RefusedCreationPage listPaths(ListRefusedCreations request) throws LeaseFsException {
        FilePath directory = FilePath.parse(request.getDirectoryPath());
        String prefix = directory.isRoot() ? "/" : directory + "/";
        String startAfterPath = request.getStartAfterPath().startsWith(prefix) ? request.getStartAfterPath() : prefix;
        RefusedCreationPage.Builder page = RefusedCreationPage.newBuilder();
        int pageBytes = 0;
        for (Key key : sortedKeys.tailSet(new Key(request.getJobId(), startAfterPath), false)) {
            String path = key.path();
            if (key.jobId() != request.getJobId() || !path.startsWith(prefix)) {
                break;
            }
            if (namespace.findPath(FilePath.parse(path)) instanceof FileInode file
                    && file.id() == requireNonNull(recordsByKey.get(key)).getFileId()) {
                page.addPaths(path);
            }
            pageBytes += estimateBytes(path);
            if (pageBytes >= MAX_PAGE_BYTES) {
                return page.setNextStartAfterPath(path).build();
            }
        }
        return page.build();
    }

    void recordRefusal(long jobId, FilePath path, FileInode keptFile) {
        if (jobId != 0) {
            addRecord(RefusedCreation.newBuilder()
                    .setJobId(jobId)
                    .setPath(path.toString())
                    .setFileId(keptFile.id())
                    .build());
        }
    }

    void addRecord(RefusedCreation refusal) {
        var key = new Key(refusal.getJobId(), refusal.getPath());
        recordsByKey.putLast(key, refusal);
        if (sortedKeys.add(key)) {
            totalBytes += estimateBytes(key.path());
        }
        while (totalBytes > MAX_TOTAL_BYTES) {
            Key oldestKey = recordsByKey.pollFirstEntry().getKey();
            sortedKeys.remove(oldestKey);
            totalBytes -= estimateBytes(oldestKey.path());
        }
    }

    Collection<RefusedCreation> getRecords() {
        return recordsByKey.values();
    }

    private static int estimateBytes(String path) {
        return 128 + path.length();
    }
}
