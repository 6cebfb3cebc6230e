package io.leasefs.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.leasefs.client.metadata.MetadataClient;
import io.leasefs.client.read.CaptureMarkPage;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.EditResult;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.InodeStatus;
import io.leasefs.protocol.wire.ListMultipartUploads;
import io.leasefs.protocol.wire.ListParts;
import io.leasefs.protocol.wire.MetadataRequest;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.MultipartUploadPage;
import io.leasefs.protocol.wire.ObjectEdit;
import io.leasefs.protocol.wire.PartPage;
import io.leasefs.protocol.wire.PartStatus;
import io.leasefs.protocol.wire.S3Credentials;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** The operations behind S3's writes. {@code object.proto} describes the requests. */
public final class ObjectClient {
    private final AsyncClient client;

    public ObjectClient(LeaseFsClient client) {
        this(client.getAsyncClient());
    }

    public ObjectClient(AsyncClient client) {
        this.client = client;
    }

    /** Like {@link UploadClient#createFile}, without blocking. */
    public CompletableFuture<AsyncWriter> startCreation(CreateFile request) {
        return client.openWriter(request.getPath(), EditRequest.newBuilder().setCreate(request));
    }

    /** Returns the keys with which an S3 client reads and writes what this token may read and write. */
    public S3Credentials getWriteCredentials() throws IOException {
        return callLeader(MetadataRequest.newBuilder().setGetS3WriteCredentials(Empty.getDefaultInstance()))
                .getS3Credentials();
    }

    @CanIgnoreReturnValue
    public EditResult applyEdit(ObjectEdit.Builder edit) throws IOException {
        return waitForEdit(startEdit(edit));
    }

    /** The edits that one thread starts are applied in that order, unless one of them is retried. */
    public CompletableFuture<EditResult> startEdit(ObjectEdit.Builder edit) {
        return client.getMetadata()
                .applyEdit(EditRequest.newBuilder().setObject(edit))
                .thenApply(MetadataClient.EditOutcome::result);
    }

    @CanIgnoreReturnValue
    public EditResult waitForEdit(CompletableFuture<EditResult> edit) throws IOException {
        return BlockingCalls.waitForResult(edit);
    }

    public MultipartUploadPage listUploads(ListMultipartUploads.Builder request) throws IOException {
        return callLeader(MetadataRequest.newBuilder().setListMultipartUploads(request))
                .getMultipartUploadPage();
    }

    public PartPage listParts(ListParts.Builder request) throws IOException {
        return callLeader(MetadataRequest.newBuilder().setListParts(request)).getPartPage();
    }

    public LeaseFsInputStream openPart(PartStatus part) throws IOException {
        return new LeaseFsInputStream(
                BlockingCalls.waitForResult(client.pickReaderGroup().openReader(part.getFileId(), true)), true);
    }

    /** Returns the logged status of a path, with the attributes of an object. */
    public InodeStatus getStatus(String path) throws IOException {
        return callLeader(MetadataRequest.newBuilder().setStatPath(path)).getStatus();
    }

    /** Returns the status at the open of {@code input}, which has the attributes of an object that was opened by its path. */
    public static InodeStatus getStatusAtOpen(LeaseFsInputStream input) {
        return input.getReader().getFirstStatus();
    }

    /** Returns the first capture marks of a nonempty range of {@code input}, which a copy must store again. */
    public static CaptureMarkPage readCaptureMarkPage(LeaseFsInputStream input, long startOffset, long endOffset)
            throws IOException {
        return BlockingCalls.waitForResult(input.getReader().readCaptureMarkPage(startOffset, endOffset));
    }

    /** Returns the {@link FileStatus#writerEpoch} that the file of {@code output} has after its close. */
    public static long getWriterEpoch(LeaseFsOutputStream output) {
        return output.getLease().getEpoch();
    }

    private MetadataResponse callLeader(MetadataRequest.Builder request) throws IOException {
        return BlockingCalls.waitForResult(client.getMetadata().callLeader(request));
    }
}
