package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.ClientProcess.waitForResult;

import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import java.io.IOException;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** One lease on one file. It writes self-identifying records, and records its flushes and its close. */
final class RecordWriter {
    private final OperationRecorder recorder;
    private final WriterClient.Output writer;
    private final String path;
    private final long writerId;
    private long offset;

    private RecordWriter(OperationRecorder recorder, WriterClient.Output writer, Request request) {
        this.recorder = recorder;
        this.writer = writer;
        path = request.scope();
        writerId = request.writerId();
        offset = writer.getPosition();
    }

    /** Creates a new file, and offers it to the other clients. */
    static Optional<RecordWriter> createFile(WriterClient client, OperationRecorder recorder, SharedTargets targets) {
        long writerId = targets.allocateWriterId();
        String path = targets.getNewFilePath(writerId);
        Optional<RecordWriter> created = createFile(client, recorder, path, writerId);
        created.ifPresent(_ -> targets.addFile(path));
        return created;
    }

    static Optional<RecordWriter> createFile(
            WriterClient client, OperationRecorder recorder, String path, long writerId) {
        return openFile(
                recorder, Request.forWriter(OperationType.OPEN_NEW, path, writerId, 0), () -> client.createFile(path));
    }

    static Optional<RecordWriter> appendFile(
            WriterClient client, OperationRecorder recorder, String path, long writerId) {
        return openFile(
                recorder,
                Request.forWriter(OperationType.OPEN_APPEND, path, writerId, 0),
                () -> client.appendFile(path));
    }

    private static Optional<RecordWriter> openFile(
            OperationRecorder recorder, Request request, OperationRecorder.Call<WriterClient.Output> call) {
        return recorder.recordOpen(request, call).map(writer -> new RecordWriter(recorder, writer, request));
    }

    /** Writes records, flushes them, and waits for the outcome of the flush. */
    void writeDurably(Random random) throws IOException {
        writeRecords(random);
        waitForResult(flushRecords().copy());
    }

    /** Writes one to three records. */
    void writeRecords(Random random) throws IOException {
        for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; remainingCount--) {
            byte[] record = RecordCodec.encodeRandomRecord(path, writerId, offset, random);
            try {
                writer.writeBytes(record);
            } catch (IOException e) {
                // The position is now unknown, so no later flush point may be made.
                writer.abortFile();
                throw e;
            }
            offset += record.length;
        }
    }

    CompletableFuture<Operation> flushRecords() {
        return recorder.recordAsyncCall(
                Request.forWriter(OperationType.FLUSH, path, writerId, offset), writer::flushBytes);
    }

    CompletableFuture<Operation> closeFile() {
        return recorder.recordAsyncCall(
                Request.forWriter(OperationType.CLOSE, path, writerId, offset), writer::closeFile);
    }

    void abortFile() throws IOException {
        writer.abortFile();
    }
}
