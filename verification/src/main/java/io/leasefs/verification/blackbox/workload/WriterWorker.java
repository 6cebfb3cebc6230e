package io.leasefs.verification.blackbox.workload;

import static io.leasefs.verification.blackbox.workload.ClientProcess.waitForResult;

import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** Competes for the leases of the current files, and writes to those that it gets. */
final class WriterWorker {
    private static final double CREATE_PROBABILITY = 0.1;
    private static final double TAKEOVER_PROBABILITY = 0.3;
    private static final int MAX_FLUSH_COUNT = 60;
    private static final int MAX_COPY_WRITE_COUNT = 120;
    private static final int MAX_DELAY_MILLIS = 20;
    private static final int MAX_ABANDONED_WRITER_COUNT = 2;

    private final WriterClient client;
    private final OperationRecorder recorder;
    private final SharedTargets targets;
    private final Random random;
    private final Queue<RecordWriter> abandonedWriters = new ArrayDeque<>();

    WriterWorker(WriterClient client, OperationRecorder recorder, SharedTargets targets, Random random) {
        this.client = client;
        this.recorder = recorder;
        this.targets = targets;
        this.random = random;
    }

    /** Holds one lease, from its grant until the writer closes, aborts or is abandoned. */
    void runLease() throws IOException, InterruptedException {
        Optional<RecordWriter> opened = abandonedWriters.size() > MAX_ABANDONED_WRITER_COUNT
                ? Optional.of(abandonedWriters.remove())
                : acquireLease();
        if (opened.isEmpty()) {
            return;
        }
        RecordWriter writer = opened.get();
        try {
            writeAndFlush(writer);
        } catch (IOException e) {
            writer.abortFile();
            throw e;
        }
        switch (random.nextInt(6)) {
            case 0 -> writer.abortFile();
            case 1, 2 -> abandonedWriters.add(writer);
            default -> waitForResult(writer.closeFile().copy());
        }
    }

    /** Leaves a lease held, with a flush in flight, for a caller that then drops the client. */
    void runUntilCrash() throws IOException, InterruptedException {
        Optional<RecordWriter> opened = acquireLease();
        if (opened.isPresent()) {
            writeAndFlush(opened.get());
            opened.get().writeRecords(random);
            opened.get().flushRecords();
        }
    }

    /** Writes up to several small chunks before the first flush point, as a copy of a file does. */
    void runCopy() throws IOException, InterruptedException {
        long writerId = targets.allocateWriterId();
        String path = targets.getNewFilePath(writerId);
        Optional<RecordWriter> created = RecordWriter.createFile(client, recorder, path, writerId);
        if (created.isPresent()) {
            int maxDelayMillis = random.nextInt(1, MAX_DELAY_MILLIS);
            for (int remainingCount = random.nextInt(MAX_COPY_WRITE_COUNT); remainingCount > 0; remainingCount--) {
                created.get().writeRecords(random);
                Thread.sleep(random.nextInt(maxDelayMillis));
            }
            waitForResult(created.get().closeFile().copy());
        }
    }

    private Optional<RecordWriter> acquireLease() {
        Optional<String> path = targets.pickFile(random);
        if (path.isEmpty() || random.nextDouble() < CREATE_PROBABILITY) {
            return RecordWriter.createFile(client, recorder, targets);
        }
        if (random.nextDouble() < TAKEOVER_PROBABILITY) {
            recorder.recordCall(
                    Request.forScope(OperationType.RECOVER_LEASE, path.get()),
                    () -> Response.ofLength(client.recoverLease(path.get()), false));
        }
        return RecordWriter.appendFile(client, recorder, path.get(), targets.allocateWriterId());
    }

    /** Some flushes overlap, some have no new bytes, and the last records may stay unflushed. */
    private void writeAndFlush(RecordWriter writer) throws IOException, InterruptedException {
        for (int remainingCount = random.nextInt(MAX_FLUSH_COUNT); remainingCount > 0; remainingCount--) {
            if (random.nextInt(10) > 0) {
                writer.writeRecords(random);
            }
            Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
            CompletableFuture<Operation> flush = writer.flushRecords();
            if (random.nextInt(4) > 0 && !waitForResult(flush.copy()).hasOutcome(Outcome.OK)) {
                return;
            }
        }
        if (random.nextBoolean()) {
            writer.writeRecords(random);
        }
    }
}
