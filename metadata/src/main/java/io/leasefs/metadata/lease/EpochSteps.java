package io.leasefs.metadata.lease;

import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.LogFormat;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.random.RandomGenerator;

/**
 * Chooses {@code Edit.epoch_step} for one term. A log that is an old copy continues in a new term, so a random step at each
 * file's first grant in a term keeps its epochs apart from the lost ones. A step at every grant would use up the epochs.
 */
public final class EpochSteps {
    /** Exceeds the number of grants by which two logs can plausibly differ at one chunk index. */
    private static final int MIN_STEP = 1 << 15;

    private static final int MAX_FILE_COUNT = 1 << 20;

    private final MetadataState state;
    private final RandomGenerator random;
    private final long startInodeId;

    /** The files from earlier terms that have had a grant in this one, least recent first. */
    private final LongLinkedOpenHashSet grantedFileIds = new LongLinkedOpenHashSet();

    public EpochSteps(MetadataState state, RandomGenerator random) {
        this.state = state;
        this.random = random;
        startInodeId = state.getIdAllocator().getNextInodeId();
    }

    public int chooseStep(EditRequest request) {
        if (!(request.hasAppendPath() || request.hasResumeUpload())
                || state.getLogFormatVersion() < LogFormat.VERSION_6) {
            return 0;
        }
        long fileId = findFileId(request);
        return fileId == 0 || fileId >= startInodeId || grantedFileIds.contains(fileId)
                ? 0
                : random.nextInt(MIN_STEP, 2 * MIN_STEP);
    }

    public void recordResponse(MetadataResponse response) {
        long fileId = response.getEditResult().getLease().getLease().getFileId();
        if (fileId != 0
                && fileId < startInodeId
                && grantedFileIds.addAndMoveToLast(fileId)
                && grantedFileIds.size() > MAX_FILE_COUNT) {
            grantedFileIds.removeFirstLong();
        }
    }

    private long findFileId(EditRequest request) {
        if (request.hasResumeUpload()) {
            return request.getResumeUpload().getUpload().getFileId();
        }
        try {
            return state.getNamespace().findPath(FilePath.parse(request.getAppendPath())) instanceof FileInode file
                    ? file.id()
                    : 0;
        } catch (LeaseFsException _) {
            return 0;
        }
    }
}
