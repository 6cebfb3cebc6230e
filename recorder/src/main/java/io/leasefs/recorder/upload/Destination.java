package io.leasefs.recorder.upload;

import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.FeedAlert;
import io.leasefs.recorder.split.PlannedFile;
import io.leasefs.recorder.wire.OpenFileRecord;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The files of the cluster that a recorder writes, and their feed. Confined to the recorder's loop. */
public interface Destination {
    String getFeedName();

    /** Obtains the right to write. After a failure it also revokes the leases of this recorder's earlier files. */
    CompletableFuture<?> acquireAccess();

    /** Returns whether {@link #acquireAccess} is to be called again after {@code error}. */
    boolean canRecover(LeaseFsException error, boolean isAcquired);

    /** Returns whether {@code error} lasts until an operator acts. */
    default boolean isPermanent(LeaseFsException error) {
        return false;
    }

    /** Waits for the lease recovery of an earlier file, and returns its length, or nothing if that stays unknown. */
    CompletableFuture<OptionalLong> fetchRecoveredLength(OpenFileRecord file);

    /**
     * Opens a file ahead of its first byte.
     *
     * @param liveFile the recording that is being written, whose successor may be opened
     * @throws LeaseFsException if a file that was opened ahead shows that the access is lost
     */
    void prepareFile(@Nullable PlannedFile liveFile) throws LeaseFsException;

    CompletableFuture<OpenFile> openFile(PlannedFile file);

    /** Closes {@code file} in the background. */
    void startClose(OpenFile file);

    /** Closes the file that was opened ahead, and completes after all closes. */
    CompletableFuture<?> closeFiles();

    void abortFiles();

    /** Raises the alert, or clears it if {@code message} is empty. */
    CompletableFuture<?> setAlert(FeedAlert.Kind kind, String message);

    /** Tells the cluster that the source has ended. It precedes the close of the last file. */
    CompletableFuture<?> markSourceEnded(boolean isTruncated);
}
