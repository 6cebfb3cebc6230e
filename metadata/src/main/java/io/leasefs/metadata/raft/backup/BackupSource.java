package io.leasefs.metadata.raft.backup;

import io.leasefs.metadata.log.LogStateMachine.FrozenImage;
import io.leasefs.protocol.wire.Failure;
import io.leasefs.protocol.wire.LogPosition;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The metadata server, as a {@link BackupScheduler} uses it. Confined to the metadata loop. */
public interface BackupSource {
    boolean isLeader();

    /** Calls {@code onImage} with an image that has every acknowledged edit, or else {@code onFailure}. */
    void freezeBackup(BiConsumer<LogPosition, FrozenImage> onImage, Consumer<Failure> onFailure);
}
