package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.ClientProcess.waitForResult;

import io.leasefs.client.AsyncClient;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/** Deletes open and closed files through each of {@code deleters}. It restores half of them, and the verifier the rest. */
record TrashWorker(
        AsyncClient client,
        List<RequestSender> deleters,
        OperationRecorder recorder,
        SharedTargets targets,
        Random random) {
    void runDeletion() throws IOException {
        long writerId = targets.allocateWriterId();
        String path = targets.getNewFilePath(writerId);
        Optional<RecordWriter> created =
                RecordWriter.createFile(new JavaWriterClient(client), recorder, path, writerId);
        if (created.isEmpty()) {
            return;
        }
        RecordWriter writer = created.get();
        try {
            writer.writeDurably(random);
            if (random.nextBoolean()) {
                waitForResult(writer.closeFile().copy());
            } else {
                writer.writeRecords(random);
                writer.flushRecords();
            }
            Request deletion = Request.forScope(OperationType.TRASH, path);
            if (recorder.recordRequest(deletion, deleters.get(random.nextInt(deleters.size())))
                                    .outcome()
                            == Outcome.OK
                    && random.nextBoolean()
                    && recorder.recordCall(
                                            Request.forScope(OperationType.RESTORE, path),
                                            () -> restoreFile(client, path))
                                    .outcome()
                            == Outcome.OK) {
                targets.addFile(path);
            }
        } finally {
            writer.abortFile();
        }
    }

    static Response restoreFile(AsyncClient client, String path) throws IOException {
        waitForResult(client.restorePath(path, 0, path));
        return Response.OK;
    }
}
