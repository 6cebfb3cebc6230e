package io.leasefs.metadata.namespace;

import static java.util.Objects.requireNonNull;

import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ListRefusedCreations;
import io.leasefs.protocol.wire.RefusedCreation;
import io.leasefs.protocol.wire.RefusedCreationPage;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.TreeSet;

/**
 * The files that have kept their path against a later creation. A manifest must not name one, because its uploader means
 * the refused content. A record is obsolete once its path has another file or none. See journal/refused-segments.md.
 */
public final class RefusedCreations {
    /** The oldest records are dropped beyond this sum of {@link #estimateBytes}: about 50,000 segments. */
    private static final int MAX_TOTAL_BYTES = 8 << 20;

    private static final int MAX_PAGE_BYTES = 256 << 10;

    private final Namespace namespace;

    /** In the order of the refusals. */
    private final SequencedMap<String, RefusedCreation> recordsByPath = new LinkedHashMap<>();

    private final TreeSet<String> sortedPaths = new TreeSet<>();
    private int totalBytes;

    RefusedCreations(Namespace namespace) {
        this.namespace = namespace;
    }

    /** Returns one page of the refused paths in and below a directory. It can be empty and have a successor. */
    public RefusedCreationPage listPaths(ListRefusedCreations request) throws LeaseFsException {
        FilePath directory = FilePath.parse(request.getDirectoryPath());
        String prefix = directory.isRoot() ? "/" : directory + "/";
        String startAfterPath = request.getStartAfterPath().startsWith(prefix) ? request.getStartAfterPath() : prefix;
        RefusedCreationPage.Builder page = RefusedCreationPage.newBuilder();
        int pageBytes = 0;
        for (String path : sortedPaths.tailSet(startAfterPath, false)) {
            if (!path.startsWith(prefix)) {
                break;
            }
            if (namespace.findPath(FilePath.parse(path)) instanceof FileInode file
                    && file.id() == requireNonNull(recordsByPath.get(path)).getFileId()) {
                page.addPaths(path);
            }
            pageBytes += estimateBytes(path);
            if (pageBytes >= MAX_PAGE_BYTES) {
                return page.setNextStartAfterPath(path).build();
            }
        }
        return page.build();
    }

    void addRecord(RefusedCreation refusal) {
        recordsByPath.putLast(refusal.getPath(), refusal);
        if (sortedPaths.add(refusal.getPath())) {
            totalBytes += estimateBytes(refusal.getPath());
        }
        while (totalBytes > MAX_TOTAL_BYTES) {
            String oldestPath = recordsByPath.pollFirstEntry().getKey();
            sortedPaths.remove(oldestPath);
            totalBytes -= estimateBytes(oldestPath);
        }
    }

    Collection<RefusedCreation> getRecords() {
        return recordsByPath.values();
    }

    private static int estimateBytes(String path) {
        return 128 + path.length();
    }
}
