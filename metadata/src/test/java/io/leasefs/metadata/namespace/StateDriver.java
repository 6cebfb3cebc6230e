package io.leasefs.metadata.namespace;

import io.leasefs.metadata.image.ImageReader;
import io.leasefs.metadata.image.ImageWriter;
import io.leasefs.metadata.wire.Edit;
import io.leasefs.metadata.wire.LogEntry;
import io.leasefs.protocol.FilePath;
import io.leasefs.protocol.error.LeaseFsException;
import io.leasefs.protocol.wire.AddChunk;
import io.leasefs.protocol.wire.AddChunks;
import io.leasefs.protocol.wire.ChunkSeal;
import io.leasefs.protocol.wire.CreateFile;
import io.leasefs.protocol.wire.EditRequest;
import io.leasefs.protocol.wire.Empty;
import io.leasefs.protocol.wire.FileLease;
import io.leasefs.protocol.wire.MetadataResponse;
import io.leasefs.protocol.wire.SealChunks;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;

/** Applies edits to a state, one per log entry, on behalf of one session. */
public final class StateDriver {
    private int formatVersion;
    private MetadataState state = MetadataState.createEmpty();
    private LongSupplier clock = () -> state.getAppliedIndex() + 1;
    private long sessionId;
    private long nextRequestId = 1;

    public StateDriver() throws IOException {
        this(LogFormat.CURRENT_VERSION);
    }

    public StateDriver(int formatVersion) throws IOException {
        this.formatVersion = formatVersion;
        openSession();
    }

    /** Replaces the default time of an entry, which is its index. */
    public void setClock(LongSupplier clock) {
        this.clock = clock;
    }

    public void setFormatVersion(int formatVersion) {
        this.formatVersion = formatVersion;
    }

    public MetadataState getState() {
        return state;
    }

    public long getSessionId() {
        return sessionId;
    }

    public void openSession() throws IOException {
        sessionId = applyEdit(Edit.newBuilder().setOpenSession(Empty.getDefaultInstance()))
                .getSession()
                .getSessionId();
    }

    public MetadataResponse applyEdit(Edit.Builder edit) throws IOException {
        return applyEntry(createEntry(edit).build()).getFirst();
    }

    LogEntry.Builder createEntry(Edit.Builder edit) {
        long index = state.getAppliedIndex() + 1;
        return LogEntry.newBuilder()
                .setFormatVersion(formatVersion)
                .setTimeMillis(clock.getAsLong())
                .setExpiryClockMillis(100 * index)
                .addEdits(edit);
    }

    List<MetadataResponse> applyEntry(LogEntry entry) throws IOException {
        return state.applyEntry(state.getAppliedIndex() + 1, entry);
    }

    /** Gives {@code request} the next request id, and acknowledges all earlier ones. */
    public Edit.Builder createEdit(EditRequest.Builder request) {
        long requestId = nextRequestId++;
        return Edit.newBuilder()
                .setClientEdit(
                        request.setSessionId(sessionId).setRequestId(requestId).setLowestPendingRequestId(requestId));
    }

    public MetadataResponse applyRequest(EditRequest.Builder request) throws IOException {
        return applyEdit(createEdit(request));
    }

    public EditRequest.Builder createFileRequest(String path) {
        return EditRequest.newBuilder()
                .setCreate(CreateFile.newBuilder().setPath(path).setCreateParents(true));
    }

    /** Creates a file with {@code chunkCount} open chunks. */
    public FileLease createFile(String path, int chunkCount) throws IOException {
        FileLease lease =
                applyRequest(createFileRequest(path)).getEditResult().getLease().getLease();
        for (int chunkIndex = 0; chunkIndex < chunkCount; chunkIndex++) {
            addChunk(lease, chunkIndex);
        }
        return lease;
    }

    public MetadataResponse addChunk(FileLease lease, int chunkIndex) throws IOException {
        return applyRequest(EditRequest.newBuilder()
                .setAddChunks(AddChunks.newBuilder()
                        .setLease(lease)
                        .addChunks(AddChunk.newBuilder()
                                .setChunkIndex(chunkIndex)
                                .setPipelineId(chunkIndex + 100L)
                                .addAllMemberStorageIds(List.of(1L, 2L, 3L)))));
    }

    public MetadataResponse sealChunks(FileLease lease, long flushPoint, ChunkSeal... seals) throws IOException {
        return applyRequest(EditRequest.newBuilder().setSealChunks(createSeals(lease, flushPoint, seals)));
    }

    public MetadataResponse closeFile(FileLease lease, long flushPoint, ChunkSeal... seals) throws IOException {
        return applyRequest(EditRequest.newBuilder().setClose(createSeals(lease, flushPoint, seals)));
    }

    public FileInode getFile(String path) throws LeaseFsException {
        return state.getNamespace().resolveFile(FilePath.parse(path));
    }

    public byte[] writeImage() throws IOException {
        return writeImage(state.takeSnapshot());
    }

    /** Replaces the state with one that is loaded from its image. */
    public void reloadState() throws IOException {
        state = ImageReader.readImage(new ByteArrayInputStream(writeImage()));
    }

    public static byte[] writeImage(StateSnapshot snapshot) throws IOException {
        var output = new ByteArrayOutputStream();
        ImageWriter.writeImage(snapshot, output);
        return output.toByteArray();
    }

    public static ChunkSeal createSeal(int chunkIndex, long startOffset, long endOffset) {
        return ChunkSeal.newBuilder()
                .setChunkIndex(chunkIndex)
                .setStartOffset(startOffset)
                .setEndOffset(endOffset)
                .build();
    }

    private static SealChunks.Builder createSeals(FileLease lease, long flushPoint, ChunkSeal... seals) {
        return SealChunks.newBuilder().setLease(lease).setFlushPoint(flushPoint).addAllSeals(List.of(seals));
    }
}
