package io.leasefs.metadata.namespace;

import io.leasefs.metadata.wire.ChunkServerRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes each change on to {@code listeners}, a list that may grow. */
record StateBroadcaster(List<StateListener> listeners) implements StateListener {
    @Override
    public void onFileChanged(@Nullable FileInode before, @Nullable FileInode after) {
        for (StateListener listener : listeners) {
            listener.onFileChanged(before, after);
        }
    }

    @Override
    public void onTreeRemoved(Inode root) {
        for (StateListener listener : listeners) {
            listener.onTreeRemoved(root);
        }
    }

    @Override
    public void onServerChanged(@Nullable ChunkServerRecord before, @Nullable ChunkServerRecord after) {
        for (StateListener listener : listeners) {
            listener.onServerChanged(before, after);
        }
    }
}
