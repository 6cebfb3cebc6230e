package io.leasefs.metadata.namespace;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import org.jspecify.annotations.Nullable;

/** The ids of the open files by session. It is derived from the inodes, and is not part of an image. */
public final class OpenFileIndex implements StateListener {
    private final Long2ObjectOpenHashMap<LongSortedSet> fileIdsBySessionId = new Long2ObjectOpenHashMap<>();
    private int openFileCount;

    OpenFileIndex() {}

    /** Returns the number of files that have a writer or are in recovery. */
    public int getOpenFileCount() {
        return openFileCount;
    }

    boolean hasFileInRecovery() {
        return fileIdsBySessionId.containsKey(Lease.NO_SESSION_ID);
    }

    /** Returns the files of a session in id order; {@link Lease#NO_SESSION_ID} gives the files in recovery. */
    public long[] listFileIds(long sessionId) {
        LongSortedSet fileIds = fileIdsBySessionId.get(sessionId);
        return fileIds == null ? new long[0] : fileIds.toLongArray();
    }

    /** Returns all open files in id order. */
    public long[] listAllFileIds() {
        return fileIdsBySessionId.values().stream()
                .flatMapToLong(LongSortedSet::longStream)
                .sorted()
                .toArray();
    }

    @Override
    public void onFileChanged(@Nullable FileInode before, @Nullable FileInode after) {
        if (before != null && before.lease() != null) {
            LongSortedSet fileIds = fileIdsBySessionId.get(before.lease().sessionId());
            fileIds.remove(before.id());
            if (fileIds.isEmpty()) {
                fileIdsBySessionId.remove(before.lease().sessionId());
            }
            openFileCount--;
        }
        if (after != null && after.lease() != null) {
            fileIdsBySessionId
                    .computeIfAbsent(after.lease().sessionId(), _ -> new LongAVLTreeSet())
                    .add(after.id());
            openFileCount++;
        }
    }
}
