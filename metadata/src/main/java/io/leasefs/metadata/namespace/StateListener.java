package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.ChunkServerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Observes committed changes on every member. Calls come in the middle of an edit, so a listener may look up files
 * by id and servers, but must leave anything else until the entry is applied.
 */
public interface StateListener {
    /**
     * Reports a change of a file's lease or chunks. A rename is not reported.
     *
     * <p>A recovery may cut sealed chunks too: {@code after} then has a shorter last extent, or fewer extents.
     *
     * @param before null for a new file
     * @param after null for a deleted file; the files of a deleted tree are reported as they are reclaimed
     */
    default void onFileChanged(@Nullable FileInode before, @Nullable FileInode after) {}

    /** Reports that a file or tree, which is still whole, is about to be deleted, replaced or purged from the trash. */
    default void onTreeRemoved(Inode root) {}

    /** Reports a registration ({@code before} is null), an update, or a removal ({@code after} is null). */
    default void onServerChanged(@Nullable ChunkServerRecord before, @Nullable ChunkServerRecord after) {}
}
