package io.leasefs.client;

import static io.leasefs.client.BlockingCalls.waitForResult;

import io.leasefs.client.write.WriterRole;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.DeclareUploadLength;
import io.leasefs.protocol.wire.Delete;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.FenceUpload;
import io.leasefs.protocol.wire.ListRefusedCreations;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.Precondition;
import io.leasefs.protocol.wire.RefusedCreationPage;
import io.leasefs.protocol.wire.ResumeUpload;
import io.leasefs.protocol.wire.UploadId;
import io.leasefs.protocol.wire.UploadStatus;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The blocking operations behind HTTP uploads and preconditions. {@code metadata.proto} describes the requests. */
public final class UploadClient {
    private final AsyncClient client;

    UploadClient(AsyncClient client) {
        this.client = client;
    }

    public LeaseFsOutputStream createFile(CreateFile request) throws IOException {
        return openWriter(
                request.getPath(), EditRequest.newBuilder().setCreate(request), WriterRole.forCreation(request));
    }

    /** Revokes the lease of a resumable file, and returns without waiting for the recovery. */
    public UploadStatus fenceUpload(FenceUpload request) throws IOException {
        return applyEdit(EditRequest.newBuilder().setFenceUpload(request)).getUpload();
    }

    /** Opens a suspended upload at its end. Closing the stream completes the upload, and aborting it suspends it. */
    public LeaseFsOutputStream resumeUpload(ResumeUpload request, WriterRole role) throws IOException {
        return openWriter(
                request.getUpload().getPath(), EditRequest.newBuilder().setResumeUpload(request), role);
    }

    /** Records the final length of an upload that this client is writing, unless it is known. */
    public void declareLength(UploadId upload, long uploadLength) throws IOException {
        applyEdit(EditRequest.newBuilder()
                .setDeclareUploadLength(
                        DeclareUploadLength.newBuilder().setUpload(upload).setUploadLength(uploadLength)));
    }

    /** Moves a file to the trash or removes an empty directory, if it satisfies {@code precondition}. */
    public void deletePath(String path, Precondition precondition) throws IOException {
        applyEdit(EditRequest.newBuilder()
                .setDelete(Delete.newBuilder().setPath(path).setPrecondition(precondition)));
    }

    /** Returns the paths in and below a directory whose present file has caused the refusal of a creation with {@code jobId}. */
    public List<String> listRefusedCreations(long jobId, String directoryPath) throws IOException {
        var paths = new ArrayList<String>();
        ListRefusedCreations.Builder request =
                ListRefusedCreations.newBuilder().setJobId(jobId).setDirectoryPath(directoryPath);
        do {
            RefusedCreationPage page = waitForResult(client.getMetadata()
                            .callLeader(MetadataRequest.newBuilder().setListRefusedCreations(request)))
                    .getRefusedCreationPage();
            paths.addAll(page.getPathsList());
            request.setStartAfterPath(page.getNextStartAfterPath());
        } while (!request.getStartAfterPath().isEmpty());
        return paths;
    }

    private LeaseFsOutputStream openWriter(String path, EditRequest.Builder edit, WriterRole role) throws IOException {
        return new LeaseFsOutputStream(
                waitForResult(client.openWriter(FilePath.parse(path).toString(), edit, role)));
    }

    private EditResult applyEdit(EditRequest.Builder edit) throws IOException {
        return waitForResult(client.getMetadata().applyEdit(edit)).result();
    }

    /** Waits for asynchronous writes of {@code output}. They read the caller's buffer, so an interrupt aborts the stream, and waits until they have failed. */
    public static void waitForWrites(LeaseFsOutputStream output, CompletableFuture<?> lastWrite) throws IOException {
        try {
            var unused = BlockingCalls.waitForResult(lastWrite.copy());
        } catch (InterruptedIOException interruption) {
            output.abort();
            lastWrite.exceptionally(error -> null).join();
            throw interruption;
        }
    }
}
