package io.leasefs.verification.blackbox.workload;

import io.leasefs.protocol.wire.ErrorCode;
import io.leasefs.verification.blackbox.history.Operation;
import io.leasefs.verification.blackbox.history.OperationType;
import io.leasefs.verification.blackbox.history.Request;
import io.leasefs.verification.blackbox.history.Response;
import io.leasefs.verification.blackbox.history.Response.Outcome;
import io.leasefs.verification.blackbox.workload.RecordCodec.CorruptContentException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Makes resumable uploads, and continues them after failures. Confined to one worker. */
final class TusWorker {
    private static final int MAX_REQUEST_COUNT = 40;
    private static final int MAX_DELAY_MILLIS = 100;
    private static final int MAX_RESUME_COUNT = 40;
    private static final int RESUME_DELAY_MILLIS = 500;

    private final GatewayClient gateway;
    private final OperationRecorder recorder;
    private final SharedTargets targets;
    private final Random random;
    private String uploadUrl = "";

    TusWorker(GatewayClient gateway, OperationRecorder recorder, SharedTargets targets, Random random) {
        this.gateway = gateway;
        this.recorder = recorder;
        this.targets = targets;
        this.random = random;
    }

    /**
     * Uploads fragmented MP4 that is visible as it grows. Any PATCH may take a new lease, so the history has it as an append
     * by a new writer. A HEAD fences that writer, and so is a lease recovery.
     */
    void runLiveUpload() throws InterruptedException {
        long writerId = targets.allocateWriterId();
        String path = targets.getNewFilePath(writerId) + RecordCodec.MP4_SUFFIX;
        Response response = recorder.recordCall(
                Request.forWriter(OperationType.OPEN_NEW, path, writerId, 0),
                () -> createUpload(path, "Upload-Defer-Length", 1));
        if (response.outcome() != Outcome.OK) {
            return;
        }
        // Other clients soon take over a shared file, which ends the upload.
        if (random.nextBoolean()) {
            targets.addFile(path);
        }
        for (int remainingCount = random.nextInt(MAX_REQUEST_COUNT); remainingCount >= 0; remainingCount--) {
            Thread.sleep(random.nextInt(MAX_DELAY_MILLIS));
            response = appendRecords(path, response.length(), remainingCount == 0);
            if (response.outcome() != Outcome.OK || random.nextInt(8) == 0) {
                response = resumeLiveUpload(path);
            }
            if (response.outcome() != Outcome.OK) {
                return;
            }
        }
    }

    /** Uploads a file of known length in arbitrary pieces. It appears with its last byte, so the history has one create. */
    void runFixedUpload() {
        long writerId = targets.allocateWriterId();
        String path = targets.getNewFilePath(writerId);
        var content = new ByteArrayOutputStream();
        for (int remainingCount = random.nextInt(MAX_REQUEST_COUNT); remainingCount >= 0; remainingCount--) {
            content.writeBytes(RecordCodec.encodeRandomRecord(path, writerId, content.size(), random));
        }
        Operation open = recordInvocation(OperationType.OPEN_NEW, path, writerId, 0);
        Response response = recorder.recordCall(
                Request.forWriter(OperationType.CLOSE, path, writerId, content.size()),
                () -> uploadContent(path, content.toByteArray()));
        recorder.history().recordCompletion(open, response);
        if (response.outcome() == Outcome.OK) {
            targets.addFile(path);
        }
    }

    private Response uploadContent(String path, byte[] content) throws IOException {
        createUpload(path, "Upload-Length", content.length);
        int acknowledgedOffset = 0;
        boolean needsResume = false;
        for (int failureCount = 0; acknowledgedOffset < content.length; ) {
            int sizeBytes = Math.min(content.length - acknowledgedOffset, 1 + random.nextInt(content.length / 2));
            long offset;
            try {
                Thread.sleep(failureCount > 0 && needsResume ? RESUME_DELAY_MILLIS : random.nextInt(MAX_DELAY_MILLIS));
                offset = fetchOffset(
                        needsResume
                                ? createRequest().HEAD()
                                : createPatch(acknowledgedOffset, content, acknowledgedOffset, sizeBytes));
            } catch (IOException error) {
                if (error instanceof RejectedException || ++failureCount > MAX_RESUME_COUNT) {
                    throw error;
                }
                needsResume = true;
                continue;
            } catch (InterruptedException error) {
                throw new IOException(error);
            }
            if (offset < acknowledgedOffset || offset > content.length) {
                throw new CorruptContentException(
                        "Upload-Offset is %d after %d was acknowledged".formatted(offset, acknowledgedOffset));
            }
            acknowledgedOffset = (int) offset;
            needsResume = random.nextInt(4) == 0;
        }
        return Response.OK;
    }

    /** Sends whole records and sometimes the start of another, which the next request replaces with different bytes. */
    private Response appendRecords(String path, long offset, boolean isLast) {
        long writerId = targets.allocateWriterId();
        Operation open = recordInvocation(OperationType.OPEN_APPEND, path, writerId, 0);
        List<Operation> flushes = new ArrayList<>();
        var body = new ByteArrayOutputStream();
        for (int remainingCount = random.nextInt(4); remainingCount >= 0; remainingCount--) {
            body.writeBytes(RecordCodec.encodeRandomRecord(path, writerId, offset + body.size(), random));
            OperationType type = isLast && remainingCount == 0 ? OperationType.CLOSE : OperationType.FLUSH;
            flushes.add(recordInvocation(type, path, writerId, offset + body.size()));
        }
        if (!isLast && random.nextInt(4) == 0) {
            byte[] record = RecordCodec.encodeRandomRecord(path, writerId, offset + body.size(), random);
            body.write(record, 0, random.nextInt(1, record.length));
        }
        HttpRequest.Builder patch = createPatch(offset, body.toByteArray(), 0, body.size());
        if (isLast) {
            patch.header("Upload-Length", Long.toString(offset + body.size()));
        }
        try {
            long acknowledgedOffset = fetchOffset(patch);
            recorder.history().recordCompletion(open, Response.ofLength(offset, false));
            flushes.stream()
                    .filter(flush -> flush.request().offset() <= acknowledgedOffset)
                    .forEach(flush -> recorder.history().recordCompletion(flush, Response.OK));
            return Response.ofLength(acknowledgedOffset, false);
        } catch (IOException error) {
            // A request that fails may have stored records first.
            Response response = Response.ofError(Outcome.UNKNOWN, error.toString());
            return recorder.history().recordCompletion(open, response).response();
        }
    }

    private Response resumeLiveUpload(String path) throws InterruptedException {
        for (int attemptCount = 1; ; attemptCount++) {
            Response response = recorder.recordCall(
                    Request.forScope(OperationType.RECOVER_LEASE, path),
                    () -> Response.ofLength(fetchOffset(createRequest().HEAD()), false));
            if (response.outcome() != Outcome.UNKNOWN || attemptCount == MAX_RESUME_COUNT) {
                return response;
            }
            Thread.sleep(RESUME_DELAY_MILLIS);
        }
    }

    private Operation recordInvocation(OperationType type, String path, long writerId, long offset) {
        return recorder.history()
                .recordInvocation(recorder.clientName(), Request.forWriter(type, path, writerId, offset));
    }

    private Response createUpload(String path, String lengthHeader, long value) throws IOException {
        uploadUrl = "/uploads" + path;
        HttpResponse<byte[]> response = gateway.exchangeRequest(
                createRequest().header(lengthHeader, Long.toString(value)).POST(BodyPublishers.noBody()));
        if (response.statusCode() != 201) {
            throw new IOException("HTTP status " + response.statusCode());
        }
        uploadUrl = URI.create(uploadUrl)
                .resolve(response.headers().firstValue("Location").orElseThrow())
                .toString();
        return Response.OK;
    }

    private HttpRequest.Builder createRequest() {
        return gateway.createAuthorizedRequest(uploadUrl).header("Tus-Resumable", "1.0.0");
    }

    private HttpRequest.Builder createPatch(long offset, byte[] bytes, int startIndex, int sizeBytes) {
        return createRequest()
                .header("Upload-Offset", Long.toString(offset))
                .header("Content-Type", "application/offset+octet-stream")
                .method("PATCH", BodyPublishers.ofByteArray(bytes, startIndex, sizeBytes));
    }

    private long fetchOffset(HttpRequest.Builder request) throws IOException {
        HttpResponse<byte[]> response = gateway.exchangeRequest(request);
        return switch (response.statusCode()) {
            case 200, 204 ->
                response.headers().firstValueAsLong("Upload-Offset").orElseThrow();
            case 404 -> throw new RejectedException(ErrorCode.NOT_FOUND);
            case 410 -> throw new RejectedException(ErrorCode.LEASE_LOST);
            default -> throw new IOException("HTTP status " + response.statusCode());
        };
    }
}
