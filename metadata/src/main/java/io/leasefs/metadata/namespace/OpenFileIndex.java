package io.leasefs.metadata.namespace;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The ids of the open files by session. It is derived from the inodes, and is not part of an image. */
public final class OpenFileIndex implements StateListener {
    private final Long2ObjectOpenHashMap<LongSortedSet> fileIdsBySessionId = new Long2ObjectOpenHashMap<>();

    /** In the order of opening, which is nearly sorted. */
    private final Long2LongLinkedOpenHashMap sessionIdsByFileId = new Long2LongLinkedOpenHashMap();

    OpenFileIndex() {}

    /** Returns the number of files that have a writer or are in recovery. */
    public int getOpenFileCount() {
        return sessionIdsByFileId.size();
    }

    /** Returns the session that holds the lease of a file, or {@link Lease#NO_SESSION_ID}. It costs one cache miss. */
    public long getSessionId(long fileId) {
        return sessionIdsByFileId.getOrDefault(fileId, Lease.NO_SESSION_ID);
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
        long[] fileIds = sessionIdsByFileId.keySet().toLongArray();
        Arrays.sort(fileIds);
        return fileIds;
    }

    @Override
    public void onFileChanged(@Nullable FileInode before, @Nullable FileInode after) {
        if (before != null
                && after != null
                && before.lease() != null
                && after.lease() != null
                && before.lease().sessionId() == after.lease().sessionId()) {
            return;
        }
        if (before != null && before.lease() != null) {
            LongSortedSet fileIds = fileIdsBySessionId.get(before.lease().sessionId());
            fileIds.remove(before.id());
            if (fileIds.isEmpty()) {
                fileIdsBySessionId.remove(before.lease().sessionId());
            }
            sessionIdsByFileId.remove(before.id());
        }
        if (after != null && after.lease() != null) {
            fileIdsBySessionId
                    .computeIfAbsent(after.lease().sessionId(), _ -> new LongAVLTreeSet())
                    .add(after.id());
            sessionIdsByFileId.put(after.id(), after.lease().sessionId());
        }
    }
}
