package io.leasefs.verification.blackbox.workload;

import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;

/** Uploads fragmented MP4 files, which the other clients read, take over and append to. */
record UploadWorker(GatewayClient client, OperationRecorder recorder, SharedTargets targets, Random random) {
    private static final int MAX_RECORD_COUNT = 60;
    private static final int MAX_DELAY_MILLIS = 150;

    /** Pauses inside each record, so that the gateway flushes while it holds a partial fragment. */
    void runUpload() throws IOException, InterruptedException {
        long writerId = targets.allocateWriterId();
        String path = targets.getNewFilePath(writerId) + RecordCodec.MP4_SUFFIX;
        Optional<WriterClient.Output> opened = recorder.recordOpen(
                Request.forWriter(OperationType.OPEN_NEW, path, writerId, 0), () -> client.createFile(path));
        if (opened.isEmpty()) {
            return;
        }
        targets.addFile(path);
        WriterClient.Output upload = opened.get();
        try {
            long offset = 0;
            for (int remainingCount = random.nextInt(MAX_RECORD_COUNT); remainingCount > 0; remainingCount--) {
                byte[] record = RecordCodec.encodeRandomRecord(path, writerId, offset, random);
                int splitIndex = random.nextInt(1, record.length);
                upload.writeBytes(Arrays.copyOf(record, splitIndex));
                Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
                if (random.nextInt(2 * MAX_RECORD_COUNT) == 0) {
                    return;
                }
                offset += record.length;
                recorder.recordAsyncCall(
                        Request.forWriter(OperationType.FLUSH, path, writerId, offset), upload::flushBytes);
                upload.writeBytes(Arrays.copyOfRange(record, splitIndex, record.length));
            }
            recorder.recordAsyncCall(Request.forWriter(OperationType.CLOSE, path, writerId, offset), upload::closeFile);
        } finally {
            upload.abortFile();
        }
    }
}
