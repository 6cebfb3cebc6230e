package io.leasefs.metadata.recovery;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.StuckRecovery;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Open files without a writer that cannot close until an operator provides their bytes or accepts the loss. */
public interface StuckFiles {
    LongStream streamStuckFileIds();

    /** Returns what {@link #acceptDataLoss} would keep of a file that {@link #streamStuckFileIds} lists. */
    StuckRecovery previewDataLoss(long fileId);

    /** Lets a stuck file close with the available bytes, if they are at least {@code minLength}. */
    void acceptDataLoss(FileInode file, long minLength, Consumer<MetadataResponse> callback) throws LeaseFsException;

    static void checkAcceptable(StuckRecovery preview, long minLength) throws LeaseFsException {
        if (!preview.getRefusal().isEmpty()) {
            throw LeaseFsException.create(
                    ErrorCode.REPLICA_UNAVAILABLE,
                    "%s cannot be closed now. %s",
                    preview.getPath(),
                    preview.getRefusal());
        }
        if (preview.getAvailableLength() < minLength) {
            throw LeaseFsException.create(
                    ErrorCode.REPLICA_UNAVAILABLE,
                    "%s was not closed, because only %d of the expected %d bytes are available now",
                    preview.getPath(),
                    preview.getAvailableLength(),
                    minLength);
        }
    }

    static String describeRemedy(String path) {
        // An operator may paste the command into a shell.
        String argument = path.matches("[\\w./-]+") ? path : "'" + path.replace("'", "'\\''") + "'";
        return "`leasefs admin accept-data-loss " + argument
                + "` closes the file with the available bytes, and `--dry-run` shows how many. `leasefs cat --prefix` reads the proven ones meanwhile.";
    }
}
