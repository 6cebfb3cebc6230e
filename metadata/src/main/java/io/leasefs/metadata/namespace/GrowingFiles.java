package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.ImageHeader;
import io.leasefs.metadata.wire.RecordGrowth;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * The open files that are being flushed. They share one logged time, so a single small edit advances the modification time
 * of all, and names only those that have started or stopped to grow.
 *
 * <p>Invariant: a file takes the shared time as its own before it leaves the set. So its modification time never decreases,
 * whatever the leaders' clocks say.
 */
public final class GrowingFiles implements StateListener {
    private final Namespace namespace;
    private final LongSet fileIds;
    private long growthTimeMillis;

    GrowingFiles(Namespace namespace, ImageHeader header) {
        this.namespace = namespace;
        fileIds = new LongOpenHashSet(header.getGrowingFileIdsList());
        growthTimeMillis = header.getGrowthTimeMillis();
    }

    public boolean isGrowing(long fileId) {
        return fileIds.contains(fileId);
    }

    public long getModificationTimeMillis(Inode inode) {
        return inode instanceof FileInode file && file.isOpen() && isGrowing(file.id())
                ? Math.max(inode.modificationTimeMillis(), growthTimeMillis)
                : inode.modificationTimeMillis();
    }

    /** Returns the modification time that an edit at {@code timeMillis} gives the open {@code file}. */
    long advanceModificationTime(FileInode file, long timeMillis) {
        return namespace.getLogFormatVersion() < LogFormat.VERSION_8
                ? timeMillis
                : Math.max(timeMillis, getModificationTimeMillis(file));
    }

    void recordGrowth(RecordGrowth edit, long timeMillis) {
        if (timeMillis < growthTimeMillis) {
            // Keeping the later time would give it to files that start to grow from now on.
            for (long fileId : listFileIds()) {
                stopGrowth(fileId);
            }
        }
        edit.getStoppedFileIdsList().forEach(this::stopGrowth);
        for (long fileId : edit.getStartedFileIdsList()) {
            if (namespace.findInode(fileId) instanceof FileInode file && file.isOpen()) {
                fileIds.add(fileId);
            }
        }
        growthTimeMillis = timeMillis;
    }

    /** Lets a time that was set on request stand until the next flush. */
    void removeFile(long fileId) {
        fileIds.remove(fileId);
    }

    ImageHeader encodeFields() {
        return ImageHeader.newBuilder()
                .addAllGrowingFileIds(LongArrayList.wrap(listFileIds()))
                .setGrowthTimeMillis(growthTimeMillis)
                .build();
    }

    @Override
    public void onFileChanged(@Nullable FileInode before, @Nullable FileInode after) {
        if (before != null && (after == null || !after.isOpen())) {
            removeFile(before.id());
        }
    }

    /** Sorted, so that all members write equal images. */
    private long[] listFileIds() {
        long[] sortedIds = fileIds.toLongArray();
        LongArrays.radixSort(sortedIds);
        return sortedIds;
    }

    private void stopGrowth(long fileId) {
        if (isGrowing(fileId) && namespace.findInode(fileId) instanceof FileInode file) {
            namespace.putFile(
                    file.withContent(getModificationTimeMillis(file), file.flushPoint(), file.extents(), file.lease()));
        }
        removeFile(fileId);
    }
}
