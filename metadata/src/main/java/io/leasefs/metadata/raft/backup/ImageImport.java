package io.leasefs.metadata.raft.backup;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.metadata.raft.storage.MetadataDirectory;
import io.leasefs.metadata.raft.storage.StoredState;
import java.io.IOException;
import java.util.List;

/** Creates the stored state of a member from an image instead of from a log. */
public final class ImageImport {
    private static final long TERM = 1;

    private ImageImport() {}

    /**
     * Stores {@code image} as the state at {@code logIndex} in a directory that no server has run on. Every member
     * must get the same image.
     */
    public static void importImage(
            MetadataDirectory directory, List<String> memberAddresses, long logIndex, FrozenImage image)
            throws IOException {
        StoredState.createStateFromImage(
                directory.getPath(),
                SnapshotMeta.newBuilder()
                        .setLastIncludedIndex(logIndex)
                        .setLastIncludedTerm(TERM)
                        .addAllPeers(memberAddresses)
                        .build(),
                image);
    }
}
