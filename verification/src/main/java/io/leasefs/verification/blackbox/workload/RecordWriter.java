package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.ClientProcess.waitForResult;

import io.leasefs.client.AsyncClient;
import io.leasefs.client.CreateOptions;
import io.leasefs.client.write.AsyncWriter;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** One lease on one file. It writes self-identifying records, and records its flushes and its close. */
final class RecordWriter {
    private static final int MAX_SIZE_EXPONENT = 17;

    private final OperationRecorder recorder;
    private final AsyncWriter writer;
    private final String path;
    private final long writerId;
    private long offset;

    private RecordWriter(OperationRecorder recorder, AsyncWriter writer, Request request) {
        this.recorder = recorder;
        this.writer = writer;
        path = request.scope();
        writerId = request.writerId();
        offset = writer.getPosition();
    }

    /** Creates a new file, and offers it to the other clients. */
    static Optional<RecordWriter> createFile(AsyncClient client, OperationRecorder recorder, SharedTargets targets) {
        long writerId = targets.allocateWriterId();
        String path = targets.getNewFilePath(writerId);
        Optional<RecordWriter> created = openFile(
                recorder,
                Request.forWriter(OperationType.OPEN_NEW, path, writerId, 0),
                () -> client.createFile(path, CreateOptions.DEFAULT.withCreateParents(true)));
        created.ifPresent(_ -> targets.addFile(path));
        return created;
    }

    static Optional<RecordWriter> appendFile(
            AsyncClient client, OperationRecorder recorder, String path, long writerId) {
        return openFile(
                recorder,
                Request.forWriter(OperationType.OPEN_APPEND, path, writerId, 0),
                () -> client.appendFile(path));
    }

    private static Optional<RecordWriter> openFile(
            OperationRecorder recorder, Request request, OperationRecorder.Call<CompletableFuture<AsyncWriter>> call) {
        CompletableFuture<RecordWriter> opened = new CompletableFuture<>();
        recorder.recordCall(request, () -> {
            AsyncWriter writer = waitForResult(call.makeCall());
            opened.complete(new RecordWriter(recorder, writer, request));
            return Response.ofLength(writer.getPosition(), false);
        });
        return opened.isDone() ? Optional.of(opened.join()) : Optional.empty();
    }

    /** Writes one to three records, whose sizes are spread over four orders of magnitude. */
    void writeRecords(Random random) throws IOException {
        for (int remainingCount = random.nextInt(1, 4); remainingCount > 0; remainingCount--) {
            int sizeBytes = RecordCodec.MIN_RECORD_BYTES + random.nextInt(1 << random.nextInt(MAX_SIZE_EXPONENT + 1));
            try {
                waitForResult(
                        writer.write(ByteBuffer.wrap(RecordCodec.encodeRecord(path, writerId, offset, sizeBytes))));
            } catch (IOException e) {
                // The position is now unknown, so no later flush point may be made.
                writer.abort();
                throw e;
            }
            offset += sizeBytes;
        }
    }

    CompletableFuture<Operation> flushRecords() {
        return recorder.recordAsyncCall(Request.forWriter(OperationType.FLUSH, path, writerId, offset), writer::flush);
    }

    CompletableFuture<Operation> closeFile() {
        return recorder.recordAsyncCall(Request.forWriter(OperationType.CLOSE, path, writerId, offset), writer::close);
    }

    void abortFile() {
        writer.abort();
    }
}
