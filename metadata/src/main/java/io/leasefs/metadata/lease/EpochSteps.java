package io.leasefs.metadata.lease;

import io.leasefs.metadata.log.EditBatcher;
import io.leasefs.metadata.namespace.FileInode;
import io.leasefs.metadata.namespace.MetadataState;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Makes the lease epochs of one term differ from those of any other continuation of its log.
 *
 * <p>A log that is an old copy issues the lost file ids and chunk indexes again, but always in a new term. So a new file's epoch,
 * and the step at each other file's first grant in a term, derive from a random number of that term. A step at every grant would
 * use up the epochs. One number serves all files, so that the chance of a collision does not grow with their count.
 */
public final class EpochSteps {
    private static final int MAX_FILE_COUNT = 1 << 20;

    private final MetadataState state;
    private final EditBatcher editBatcher;
    private final int termNonce;

    /** The generation to which the next two fields apply, or -1 before the first grant. */
    private int generation = -1;

    /** The files from this id on were created with {@link #termNonce}. */
    private long startInodeId;

    /** The other files that have had a grant with {@link #termNonce}, least recent first. */
    private final LongLinkedOpenHashSet steppedFileIds = new LongLinkedOpenHashSet();

    public EpochSteps(MetadataState state, EditBatcher editBatcher, RandomGenerator random) {
        this.state = state;
        this.editBatcher = editBatcher;
        termNonce = random.nextInt() | 1;
    }

    /** Proposes {@code request}, with the term's nonce if it grants a lease. */
    public void proposeClientEdit(EditRequest request, Consumer<MetadataResponse> callback) {
        Edit.Builder edit = Edit.newBuilder().setClientEdit(request);
        // A recorded response may hold the grant of an earlier term.
        if (!(request.hasCreate() || request.hasAppendPath() || request.hasResumeUpload())
                || state.getSessions().hasResponse(request)) {
            editBatcher.proposeEdit(edit.build(), callback);
            return;
        }
        if (generation != state.getIdAllocator().getGeneration()) {
            generation = state.getIdAllocator().getGeneration();
            startInodeId = state.getIdAllocator().getNextInodeId();
            steppedFileIds.clear();
        }
        // The edit names the file, because its path may lead to another one when the edit is applied.
        long fileId = request.hasCreate() ? 0 : findFileId(request);
        if (fileId >= startInodeId || steppedFileIds.contains(fileId)) {
            edit.setSteppedFileId(fileId);
        }
        editBatcher.proposeEdit(edit.setTermNonce(termNonce).build(), response -> {
            recordGrant(response.getEditResult().getLease().getLease().getFileId());
            callback.accept(response);
        });
    }

    private void recordGrant(long fileId) {
        if (fileId != 0
                && fileId < startInodeId
                && steppedFileIds.addAndMoveToLast(fileId)
                && steppedFileIds.size() > MAX_FILE_COUNT) {
            steppedFileIds.removeFirstLong();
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
